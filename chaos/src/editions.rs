//! The editions of the module, between which an operator switches worlds that are being played.
//!
//! They have the same rules. The later ones put a *stamp*, a column with a constant value, in front of
//! some tables. A client takes it off before it records a row, so the checker knows only the first
//! edition. A stamp with another value stays on, and the row is then found to be wrong.

use reprise_types::{Data, Field, Schema};

pub(crate) const EDITIONS: [&str; 3] = ["witness", "witness-2", "witness-3"];
const STAMPS: [(&str, u64); 2] = [("seal", 7), ("wax", 9)];

/// Every loss that a switch between two editions brings. Each of these names comes back with a later switch.
pub(crate) fn destroyed() -> String {
    let columns = ["deed", "purse", "charm", "letter"]
        .into_iter()
        .flat_map(|table| STAMPS.map(|(stamp, _)| format!(",{table}.{stamp}")));
    format!("abacus{}", String::from_iter(columns))
}

pub(crate) fn is_stamp(column: &str, value: u64) -> bool {
    STAMPS.contains(&(column, value))
}

/// A packed row as the first edition would have it.
pub(crate) fn unstamped<'a>(columns: &[Field], row: &'a [u8]) -> &'a [u8] {
    let is_on = |stamp: &[u8]| {
        let column = columns.first().zip(u64::from_packed(stamp).ok());
        column.is_some_and(|(column, value)| is_stamp(&column.name, value))
    };
    match row.split_at_checked(size_of::<u64>()) {
        Some((stamp, rest)) if is_on(stamp) => rest,
        _ => row,
    }
}

/// Whether a switch converts rows with a function, which alone may cost a client its view.
pub(crate) fn is_converted(before: &Schema, after: &Schema) -> bool {
    let has = |schema: &Schema, stamp| {
        (schema.tables.iter()).any(|table| table.column_place(stamp).is_some())
    };
    has(before, "seal") && has(after, "wax")
}
