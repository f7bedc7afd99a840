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
    /// The columns of its primary key. Events have none.
    pub key: &'static [&'static str],
    /// Each one's name and type.
    pub columns: &'static [(&'static str, &'static str)],
}

impl Expected {
    pub(crate) fn check_table(&self, table: &Table) -> Result<(), Error> {
        let shape = self.tables.iter().find(|shape| shape.table == table.name);
        shape.map_or(Ok(()), |shape| {
            shape.places_in(&table.columns)?;
            check_key(shape.key.iter().copied(), table)
        })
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
        let place = |&(name, ty): &(&str, &str)| place_in(self.table, name, ty, live);
        self.columns.iter().map(place).collect()
    }
}

/// Where each column of a table, as a game without bindings came to know it, is in the table now.
pub(crate) fn places_of(known: &Table, live: &Table) -> Result<Vec<usize>, Error> {
    let place = |it: &Field| place_in(&known.name, &it.name, &it.ty.to_string(), &live.columns);
    let places = known.columns.iter().map(place).collect::<Result<_, _>>()?;
    check_key(known.key_columns().map(|it| &it.name[..]), live).map(|()| places)
}

fn place_in(table: &str, name: &str, expected: &str, live: &[Field]) -> Result<usize, Error> {
    let place = live.iter().position(|column| column.name == name);
    let found = place.map(|place| live[place].ty.to_string());
    compare(&format!("{table}.{name}"), expected, found)?;
    Ok(place.unwrap_or_default())
}

/// Under any other key, rows that the game takes for one would displace each other.
fn check_key<'a>(expected: impl Iterator<Item = &'a str>, live: &Table) -> Result<(), Error> {
    let words = |names: Vec<&str>| format!("keyed by ({})", names.join(", "));
    let found = live.key_columns().map(|it| &it.name[..]).collect();
    compare(&live.name, &words(expected.collect()), Some(words(found)))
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
