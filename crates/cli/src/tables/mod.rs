//! `reprise export` and `reprise import`: a table as CSV, as JSON or as JSON lines.

mod cells;
mod csv_rows;
mod csv_writer;
mod decimals;
mod export;
mod fragile_text;
mod import;
mod json_rows;
mod lines;
mod long_numbers;
mod marks;
mod reader;
mod records;
#[cfg(test)]
mod round_trips;
mod sources;
mod totals;
#[cfg(test)]
mod untouched_exports;

pub(crate) use self::export::Export;
pub(crate) use self::import::Import;
