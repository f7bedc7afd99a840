//! The model. It orders rows by their unpacked values, so it also checks that keys sort as they should.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use reprise_store::WriteError;
use reprise_types::{Index, IndexId, Schema, TableId, Value};

use crate::tables::pack;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Write {
    Insert,
    Update,
    Upsert,
    Delete,
}

#[derive(Clone)]
pub(crate) struct Model {
    pub(crate) schema: Arc<Schema>,
    tables: Vec<Contents>,
}

#[derive(Clone, Default)]
struct Contents {
    rows: BTreeMap<Key, Rc<Vec<Value>>>,
    counter: u64,
}

#[derive(Clone, PartialEq)]
struct Key(Vec<Value>);

impl Eq for Key {}

impl Ord for Key {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.partial_cmp(&other.0).expect("keys hold no floats")
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

fn columns<'a>(index: &'a Index, row: &'a [Value]) -> impl Iterator<Item = &'a Value> {
    index.columns.iter().map(|&place| &row[usize::from(place)])
}

fn key(index: &Index, row: &[Value]) -> Key {
    Key(columns(index, row).cloned().collect())
}

impl Model {
    pub(crate) fn new(schema: Arc<Schema>) -> Self {
        let tables = vec![Contents::default(); schema.tables.len()];
        Self { schema, tables }
    }

    pub(crate) fn counter(&self, id: TableId) -> u64 {
        self.tables[usize::from(id.0)].counter
    }

    /// The row that has the same primary key as `row`.
    pub(crate) fn get(&self, id: TableId, row: &[Value]) -> Option<&[Value]> {
        let primary_key = key(&self.schema.table(id).indexes[0], row);
        (self.tables[usize::from(id.0)].rows.get(&primary_key)).map(|row| &row[..])
    }

    /// A delete gives `Some` if there was a row.
    pub(crate) fn write(
        &mut self,
        write: Write,
        id: TableId,
        mut row: Vec<Value>,
    ) -> Result<Option<u64>, WriteError> {
        let (table, contents) = (self.schema.table(id), &mut self.tables[usize::from(id.0)]);
        if write == Write::Delete {
            return Ok(contents
                .rows
                .remove(&key(&table.indexes[0], &row))
                .map(|_| 0));
        }

        let (mut counter, mut given) = (contents.counter, None);
        if let Some(Value::Integer(number)) =
            table.auto_increment.map(|it| &mut row[usize::from(it)])
        {
            if *number == 0 && write != Write::Update {
                given = Some(counter + 1);
                *number = i128::from(counter + 1);
            }
            counter = counter.max(*number as u64);
        }

        let primary_key = key(&table.indexes[0], &row);
        match (write, contents.rows.contains_key(&primary_key)) {
            (Write::Insert, true) => return Err(WriteError::Duplicate { index: IndexId(0) }),
            (Write::Update, false) => return Err(WriteError::Missing),
            _ => {}
        }
        for (index, definition) in (0..).map(IndexId).zip(&table.indexes).skip(1) {
            let is_rival = |(other_key, other): (&Key, &Rc<Vec<Value>>)| {
                columns(definition, other).eq(columns(definition, &row))
                    && *other_key != primary_key
            };
            let covers_key = definition.columns.contains(&table.indexes[0].columns[0]);
            if definition.unique && !covers_key && contents.rows.iter().any(is_rival) {
                return Err(WriteError::Duplicate { index });
            }
        }
        contents.rows.insert(primary_key, Rc::new(row));
        contents.counter = counter;
        Ok(given)
    }

    /// Says whether the rows allow the new schema's unique indexes.
    pub(crate) fn migrate(&mut self, schema: Arc<Schema>) -> bool {
        let is_allowed = schema
            .tables
            .iter()
            .zip(&self.tables)
            .all(|(table, contents)| {
                (table.indexes.iter().filter(|index| index.unique)).all(|index| {
                    let keyed = contents.rows.values().map(|row| (key(index, row), ()));
                    keyed.collect::<BTreeMap<_, _>>().len() == contents.rows.len()
                })
            });
        if is_allowed {
            self.schema = schema;
        }
        is_allowed
    }

    /// The packed rows between two bounds, each a row and how many of its key's columns count.
    pub(crate) fn scan(
        &self,
        id: TableId,
        index: IndexId,
        [lower, upper]: [Bound<(Vec<Value>, usize)>; 2],
    ) -> Vec<Vec<u8>> {
        let table = self.schema.table(id);
        let index = &table.indexes[usize::from(index.0)];
        let is_within = |row: &[Value], bound: &Bound<(Vec<Value>, usize)>, inward| {
            let (Bound::Included((edge, count)) | Bound::Excluded((edge, count))) = bound else {
                return true;
            };
            let order =
                (columns(index, row).take(*count)).partial_cmp(columns(index, edge).take(*count));
            order == Some(inward)
                || (order == Some(Ordering::Equal) && matches!(bound, Bound::Included(_)))
        };

        let mut rows: Vec<_> = self.tables[usize::from(id.0)].rows.values().collect();
        rows.retain(|row| {
            is_within(row, &lower, Ordering::Greater) && is_within(row, &upper, Ordering::Less)
        });
        rows.sort_by_cached_key(|row| key(index, row));
        rows.iter().map(|row| pack(table, row)).collect()
    }
}
