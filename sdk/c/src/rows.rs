//! Copying rows out of the core's cache for the game, with the columns that it has declared.

use std::collections::BTreeMap;
use std::iter;
use std::sync::Arc;

use reprise_client::{Cache, Core, Expected, Layout, RowChange, Shape};
use reprise_types::protocol::Rows;
use reprise_types::{Error, Field, Position, Schema, Table, Type, row};

use crate::abi::{self, Bytes, Change, ChangeKind, EventKind, Text};
use crate::event::OwnedEvent;
use crate::input::plain_type;

/// How the rows of one table are shown.
struct Form {
    /// The table's place among those that the game has declared, and where their columns are.
    declared: Option<(usize, Layout)>,
    ty: String,
    /// Where the columns of the primary key are among the `columns`, which are the game's.
    key: Vec<u16>,
    columns: Vec<Field>,
}

impl Form {
    fn of(table: &Table, expected: &Expected) -> Result<Self, Error> {
        let place = expected.tables.iter().position(|it| it.table == table.name);
        let shape = place.map(|place| &expected.tables[place]);
        let columns = shape.map_or_else(|| table.columns.clone(), columns_of);
        let key = (table.key_columns())
            .filter_map(|part| columns.iter().position(|it| it.name == part.name))
            .map(|place| place as u16);
        let layout = shape
            .map(|it| Layout::new(it, &table.columns))
            .transpose()?;
        Ok(Self {
            declared: place.zip(layout),
            ty: Type::Struct(columns.clone()).to_string(),
            key: key.collect(),
            columns,
        })
    }

    fn write(&self, packed: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        out.clear();
        match &self.declared {
            Some((_, layout)) => layout.project(packed, out)?,
            None => out.extend_from_slice(packed),
        }
        Ok(())
    }
}

fn columns_of(shape: &Shape) -> Vec<Field> {
    let parse = |ty: &str| reprise_types::evolution::parse_type(&plain_type(ty));
    let column = |&(name, ty): &(&str, &str)| Field::new(name, parse(ty).expect("it was checked"));
    shape.columns.iter().map(column).collect()
}

/// A query may give a column any name, but the text of a type has only words. One that has to change gets underscores
/// until it differs from the rest.
fn type_of_result(mut columns: Vec<Field>) -> String {
    for place in 0..columns.len() {
        let given = &columns[place].name;
        let mut word = given.replace(|it: char| !it.is_ascii_alphanumeric(), "_");
        while word != *given && columns.iter().any(|it| it.name == word) {
            word.push('_');
        }
        columns[place].name = word;
    }
    Type::Struct(columns).to_string()
}

/// Adds a query's rows to an event. Those of a table that the game has declared get its `shape`.
fn add_rows<'e, 'r>(
    event: &'e mut OwnedEvent,
    (sql, shape): (&str, Option<&Shape>),
    columns: &[Field],
    rows: impl Iterator<Item = &'r [u8]>,
) -> Result<&'e mut abi::Rows, Error> {
    let Some(shape) = shape else {
        return Ok(event.add_result(sql, Some(&type_of_result(columns.to_vec())), rows));
    };
    let layout = Layout::new(shape, columns)?;
    let project = |packed| {
        let mut row = Vec::new();
        layout.project(packed, &mut row).map(|()| row)
    };
    let rows = rows.map(project).collect::<Result<Vec<_>, _>>()?;
    Ok(event.add_result(sql, Some(&type_of_result(columns_of(shape))), rows.iter()))
}

/// A table that an update has changed, with its name and type as that update's event has them.
struct Seen<'a> {
    table: &'a Table,
    form: Arc<Form>,
    texts: [Text; 2],
}

/// Makes the event of each update.
#[derive(Default)]
pub(crate) struct Updates {
    expected: Expected,
    /// The schema whose tables the forms are of.
    schema: Arc<Schema>,
    forms: BTreeMap<String, Arc<Form>>,
    /// The live results that the game has, each with the position of its sample.
    results: BTreeMap<String, Option<Position>>,
    /// The row in hand, as the game knows it: before, after, and its key.
    scratch: [Vec<u8>; 3],
}

impl Updates {
    pub(crate) fn new(expected: Expected) -> Self {
        Self {
            expected,
            ..Self::default()
        }
    }

    /// It fails if a sampled row has a number that the game cannot hold. The core lets in no other such row.
    pub(crate) fn describe(&mut self, cache: &Cache) -> Result<OwnedEvent, Error> {
        if !Arc::ptr_eq(&self.schema, cache.schema()) {
            self.schema = cache.schema().clone();
            self.forms.clear();
        }
        let (mut update, mut seen) = (OwnedEvent::new(EventKind::Updated), Vec::new());
        for change in cache.all_changes() {
            let (before, after) = match change {
                RowChange::Insert(row) | RowChange::Event(row) => (None, Some(row)),
                RowChange::Update { before, after } => (Some(before), Some(after)),
                RowChange::Delete(row) => (Some(row), None),
            };
            let mut places = [None; 2];
            for (side, row) in [before, after].into_iter().enumerate() {
                let Some((table, packed)) = row else { continue };
                let place = self.find(table, &mut seen, &mut update)?;
                seen[place].form.write(packed, &mut self.scratch[side])?;
                places[side] = Some(place);
            }
            let is_event = matches!(change, RowChange::Event(_));
            self.add_change(places.map(|it| Some(&seen[it?])), is_event, &mut update);
        }
        self.add_results(cache, &mut update)?;
        Ok(update)
    }

    fn find<'a>(
        &mut self,
        table: &'a Table,
        seen: &mut Vec<Seen<'a>>,
        update: &mut OwnedEvent,
    ) -> Result<usize, Error> {
        if let Some(place) = seen.iter().rposition(|it| std::ptr::eq(it.table, table)) {
            return Ok(place);
        }
        // An update that crosses an upgrade also has rows of the earlier schema.
        let is_current = (self.schema.tables.as_ptr_range()).contains(&std::ptr::from_ref(table));
        let form = match self.forms.get(&table.name).filter(|_| is_current) {
            Some(form) => form.clone(),
            None => Arc::new(Form::of(table, &self.expected)?),
        };
        if is_current && !self.forms.contains_key(&table.name) {
            self.forms.insert(table.name.clone(), form.clone());
        }
        let texts = [&table.name, &form.ty].map(|it| update.arena.text(it));
        seen.push(Seen { table, form, texts });
        Ok(seen.len() - 1)
    }

    /// Takes the tables of the row as it was and as it is.
    fn add_change(
        &mut self,
        sides: [Option<&Seen<'_>>; 2],
        is_event: bool,
        update: &mut OwnedEvent,
    ) {
        let [before, after, key] = &mut self.scratch;
        let mut add = |kind, Seen { form, texts, .. }: &Seen<'_>, rows: [&[u8]; 2]| {
            let latest = rows[usize::from(kind != ChangeKind::Delete)];
            key.clear();
            for &place in &form.key {
                key.extend_from_slice(row::column(&form.columns, latest, place));
            }
            let [key, before, after]: [Bytes; 3] =
                [key, rows[0], rows[1]].map(|it| update.arena.bytes(it));
            update.changes.push(Change {
                kind,
                declared: form.declared.as_ref().map_or(-1, |it| it.0 as i32),
                table: texts[0],
                ty: texts[1],
                key,
                before,
                after,
            });
        };
        let is_alike = |old: &Seen<'_>, new: &Seen<'_>| {
            std::ptr::eq(old, new) || old.table.name == new.table.name && old.form.ty == new.form.ty
        };
        match sides {
            // Only columns that the game lacks may have changed.
            [Some(old), Some(new)] if is_alike(old, new) && before == after => {}
            [Some(old), Some(new)] if is_alike(old, new) => {
                add(ChangeKind::Update, new, [before, after])
            }
            [_, Some(new)] if is_event => add(ChangeKind::Event, new, [&[], after]),
            [old, new] => {
                old.into_iter()
                    .for_each(|it| add(ChangeKind::Delete, it, [before, &[]]));
                new.into_iter()
                    .for_each(|it| add(ChangeKind::Insert, it, [&[], after]));
            }
        }
    }

    fn add_results(&mut self, cache: &Cache, update: &mut OwnedEvent) -> Result<(), Error> {
        self.results.retain(|sql, _| {
            let is_kept = cache.result(sql).is_some();
            if !is_kept {
                update.add_result(sql, None, iter::empty::<&[u8]>());
            }
            is_kept
        });
        for result in cache.results() {
            let (sql, sampled_at) = (result.sql(), result.sampled_at());
            if !result.has_changed() && self.results.get(sql) == Some(&sampled_at) {
                continue;
            }
            self.results.insert(sql.to_owned(), sampled_at);
            let shape = sampled_at.and_then(|_| self.expected.sampled_by(sql));
            let shown = add_rows(update, (sql, shape), result.columns(), result.packed())?;
            (shown.is_sampled, shown.sampled_at) =
                (sampled_at.is_some(), sampled_at.unwrap_or_default().0);
        }
        Ok(())
    }
}

/// The answer to a query, whose rows are to be those of `shape` if there is one.
pub(crate) fn describe_answer(
    found: &Rows,
    (sql, shape): (&str, Option<&Shape>),
    expected: &Expected,
    core: &Core,
) -> Result<OwnedEvent, Error> {
    expected.check_answer(sql, shape, core.schema())?;
    let mut settled = OwnedEvent::new(EventKind::Settled);
    settled.event.position = found.position.0;
    let rows = found.rows.iter().map(|it| &it[..]);
    add_rows(&mut settled, (sql, shape), &found.columns, rows)?;
    Ok(settled)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_columns_of_a_result_keep_different_names() {
        let columns = ["金貨", "宝石", "a b", "a_b"].map(|it| Field::new(it, Type::U8));

        assert_eq!(
            type_of_result(columns.into()),
            "{__: u8, ___: u8, a_b_: u8, a_b: u8}"
        );
    }
}
