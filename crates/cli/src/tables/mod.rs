//! `reprise export` and `reprise import`: a table as CSV, as JSON or as JSON lines.

mod cells;
mod csv_rows;
mod export;
mod import;
mod json_rows;
mod lines;
mod reader;
mod sources;
mod totals;

pub(crate) use self::export::Export;
pub(crate) use self::import::Import;
