//! The tables and reducers that generated bindings were built for, and whether a world still has them.
//!
//! They are matched by name, so a game goes on working when its world gains new ones, or their types grow.

use std::collections::BTreeMap;
use std::sync::Arc;

use reprise_types::evolution::{
    can_read, can_widen, converted_column, may_overflow, old_row, parse_type, project, translate,
    widen,
};
use reprise_types::{Bytes, Error, ErrorCode, Field, Reducer, Schema, Table, TableId, Type};

use crate::names::{Names, sampled_table};

/// Ends the variants of an enum for which the bindings can hold others too.
const MORE_VARIANTS: &str = " | ..";

/// Each reducer that is not as the bindings know it, with the way to call it or the reason why there is none.
pub(crate) type ChangedReducers = BTreeMap<&'static str, Result<Arc<Adapter>, Error>>;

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
    pub(crate) fn check_table(&self, table: &Table, schema: &Schema) -> Result<(), Error> {
        let shape = self.tables.iter().find(|shape| shape.table == table.name);
        shape.map_or(Ok(()), |shape| {
            shape.places_in(&table.columns)?;
            shape.check_conversion(schema, |_| true)?;
            check_key(shape.key.iter().copied(), table)
        })
    }

    /// Fails if the answer to a query would mislead the game, which takes its rows for those of `shape` if it has one.
    pub fn check_answer(
        &self,
        sql: &str,
        shape: Option<&Shape>,
        schema: &Schema,
    ) -> Result<(), Error> {
        shape.map_or(Ok(()), |it| it.check_conversion(schema, |_| true))?;
        self.check_query(sql, schema)
    }

    /// Fails if a query names a table, and a column of it that the bindings could not read in a whole row. A query that
    /// samples whole rows uses every column.
    pub(crate) fn check_query(&self, sql: &str, schema: &Schema) -> Result<(), Error> {
        if self.tables.is_empty() {
            return Ok(());
        }
        let (names, sampled) = (Names::of(sql), sampled_table(sql));
        for shape in self.tables.iter().filter(|it| names.has(it.table)) {
            let Some(live) = schema.table_id(shape.table).map(|id| schema.table(id)) else {
                continue;
            };
            let is_whole = sampled == Some(shape.table);
            shape.check_conversion(schema, |name| is_whole || names.has(name))?;
            // The node refuses a query that does name a column which has gone.
            let is_used = |name| is_whole || names.has(name) && live.column_place(name).is_some();
            for column in shape.columns.iter().filter(|it| is_used(it.0)) {
                shape.place_of(column, &live.columns)?;
            }
        }
        Ok(())
    }

    /// The table whose rows a query gives, if it is a typed query with `every`.
    pub fn sampled_by(&self, sql: &str) -> Option<&'static Shape> {
        let table = sampled_table(sql)?;
        self.tables.iter().find(|it| it.table == table)
    }

    pub(crate) fn widened_columns(&self, schema: &Schema) -> Vec<Widened> {
        let mut widened = Vec::new();
        for shape in self.tables {
            widened.extend(shape.columns.iter().filter_map(|(name, ty)| {
                let table = schema.table_id(shape.table)?;
                let (place, known) = (schema.table(table).column_place(name)?, growable(ty)?);
                let live = &schema.table(table).columns[usize::from(place)].ty;
                (can_read(&known, live) && may_overflow(&known, live)).then_some(Widened {
                    table,
                    place,
                    known,
                })
            }));
        }
        widened
    }

    pub(crate) fn changed_reducers(&self, schema: &Schema) -> ChangedReducers {
        let changed = |&(name, expected): &(&'static str, &str)| {
            let live = schema.reducer_id(name).map(|id| schema.reducer(id));
            let misfit = compare(name, expected, live.map(Reducer::signature)).err()?;
            let adapter = live.and_then(|it| Adapter::new(expected, it));
            Some((name, adapter.map(Arc::new).ok_or(misfit)))
        };
        self.reducers.iter().filter_map(changed).collect()
    }
}

/// A column that may hold a number which the bindings cannot.
#[derive(Debug)]
pub(crate) struct Widened {
    pub(crate) table: TableId,
    pub(crate) place: u16,
    /// Its type in the bindings.
    pub(crate) known: Type,
}

/// Translates the calls of a reducer whose types have grown since the bindings were written.
#[derive(Debug)]
pub(crate) struct Adapter {
    known_parameters: Type,
    pub(crate) known_result: Arc<Type>,
    parameters: Type,
    result: Type,
}

impl Adapter {
    fn new(signature: &str, live: &Reducer) -> Option<Self> {
        let (takes, returns) = signature.split_once(" -> ")?;
        let (known_parameters, known_result) = (growable(takes)?, growable(returns)?);
        let (parameters, result) = (Type::Struct(live.parameters.clone()), live.returns.clone());
        let fits = can_widen(&known_parameters, &parameters) && can_read(&known_result, &result);
        fits.then_some(Self {
            known_parameters,
            known_result: Arc::new(known_result),
            parameters,
            result,
        })
    }

    pub(crate) fn arguments(&self, packed: &[u8]) -> Result<Bytes, Error> {
        translate(widen, &self.known_parameters, &self.parameters, packed)
            .map_err(|problem| ErrorCode::BadArguments.because(problem.0))
    }

    /// Whether a result reads the same under this adapter as under an earlier one, or under none.
    pub(crate) fn has_same_result(&self, earlier: Option<&Self>) -> bool {
        self.result == *earlier.map_or(&*self.known_result, |it| &it.result)
    }

    pub(crate) fn result(&self, packed: &[u8]) -> Option<Bytes> {
        translate(project, &self.known_result, &self.result, packed).ok()
    }
}

/// The type that bindings describe, unless it has an enum with no room for an unrecognized variant.
pub(crate) fn growable(description: &str) -> Option<Type> {
    let has_room = description.contains(MORE_VARIANTS) || !description.contains('(');
    parse_type(&description.replace(MORE_VARIANTS, "")).filter(|_| has_room)
}

impl Shape {
    /// Fails if a migration function has converted one of its used columns since the bindings were written.
    pub(crate) fn check_conversion(
        &self,
        schema: &Schema,
        is_used: impl Fn(&str) -> bool,
    ) -> Result<(), Error> {
        let live = schema.table_id(self.table).map(|id| schema.table(id));
        let is_converted =
            (schema.reducers.iter().filter_map(old_row)).any(|it| it.0 == self.table);
        let Some(live) = live.filter(|_| is_converted) else {
            return Ok(());
        };
        let field = |(name, ty): &(&str, &str)| {
            Some(Field::new(
                name,
                parse_type(&ty.replace(MORE_VARIANTS, ""))?,
            ))
        };
        let known = Vec::from_iter(self.columns.iter().filter_map(field));
        // It takes every column to tell whether the bindings are older than the function.
        let used = Vec::from_iter(known.iter().filter(|it| is_used(&it.name)).cloned());
        let converted =
            converted_column(&known, live, schema).and(converted_column(&used, live, schema));
        converted.map_or(Ok(()), |Field { name, ty }| {
            let now = "converted by a migration".to_owned();
            compare(
                &format!("{}.{name}", self.table),
                &ty.to_string(),
                Some(now),
            )
        })
    }

    /// Where each of its columns is among these.
    pub(crate) fn places_in(&self, live: &[Field]) -> Result<Vec<usize>, Error> {
        (self.columns.iter().map(|it| self.place_of(it, live))).collect()
    }

    fn place_of(&self, &(name, ty): &(&str, &str), live: &[Field]) -> Result<usize, Error> {
        let has_grown = |it: &Field| {
            it.name == name && growable(ty).is_some_and(|known| can_read(&known, &it.ty))
        };
        place_in(self.table, name, ty, live)
            .or_else(|misfit| live.iter().position(has_grown).ok_or(misfit))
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
    let expected = expected.replace(MORE_VARIANTS, "");
    match found.as_deref().unwrap_or("gone") {
        found if found == expected => Ok(()),
        found => Err(ErrorCode::OutdatedClient.because(format!(
            "`{name}` was {expected} when this client was built, and is now {found}: \
             run `reprise generate` again"
        ))),
    }
}
