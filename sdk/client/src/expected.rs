//! The tables and reducers that generated bindings were built for, and whether a world still has them.
//!
//! They are matched by name, so a game goes on working when its world gains new ones, or new columns.

use reprise_types::{Error, ErrorCode, Field, Schema, Table};

/// What a game relies on. Types are in the words of [`Type`](reprise_types::Type)'s `Display`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Expected {
    /// If one that is in the view does not fit, the client closes.
    pub tables: &'static [Shape],
    /// Each one's name and signature. A call of one that does not fit is refused.
    pub reducers: &'static [(&'static str, &'static str)],
}

/// A table as the bindings know it.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Its name.
    pub table: &'static str,
    /// Each one's name and type.
    pub columns: &'static [(&'static str, &'static str)],
}

impl Expected {
    pub(crate) fn check_table(&self, table: &Table) -> Result<(), Error> {
        let shape = self.tables.iter().find(|shape| shape.table == table.name);
        shape.map_or(Ok(()), |shape| shape.places_in(&table.columns).map(drop))
    }

    /// The reducers that must not be called under this schema, and why.
    pub(crate) fn misfits(&self, schema: &Schema) -> Vec<(&'static str, Error)> {
        let misfit = |&(name, expected): &(&'static str, &str)| {
            let found = (schema.reducer_id(name)).map(|id| schema.reducer(id).signature());
            Some((name, compare(name, expected, found).err()?))
        };
        self.reducers.iter().filter_map(misfit).collect()
    }
}

impl Shape {
    /// Where each of its columns is among these.
    pub(crate) fn places_in(&self, live: &[Field]) -> Result<Vec<usize>, Error> {
        let place = |&(name, expected): &(&str, &str)| {
            let place = live.iter().position(|column| column.name == name);
            let found = place.map(|place| live[place].ty.to_string());
            compare(&format!("{}.{name}", self.table), expected, found)?;
            Ok(place.unwrap_or_default())
        };
        self.columns.iter().map(place).collect()
    }
}

fn compare(name: &str, expected: &str, found: Option<String>) -> Result<(), Error> {
    match found.as_deref().unwrap_or("gone") {
        found if found == expected => Ok(()),
        found => Err(ErrorCode::OutdatedClient.because(format!(
            "`{name}` was {expected} when this client was built, and is now {found}: \
             run `reprise generate` again"
        ))),
    }
}
