//! `reprise export` and `reprise import`: a table as JSON lines, one row to a line.

mod export;
mod import;
mod reader;

pub(crate) use self::export::Export;
pub(crate) use self::import::Import;
