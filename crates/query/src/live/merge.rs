//! Shrinking the updates that have piled up for a client that reads slowly.

use std::borrow::Cow;
use std::collections::BTreeMap;

use reprise_types::protocol::delta::{self, Operation};
use reprise_types::{Field, IndexId, QueryId, Reader, Table};

const OUR_OWN: &str = "the delta was written by this node";

/// A delta with the same effect, and at most one operation for each row of each query. Every event
/// is kept, in order across all queries. The delta must be one that this node made, and `table_of` describes
/// each query's rows.
pub fn merge_delta<'a>(table_of: impl Fn(QueryId) -> &'a Table, delta: &[u8]) -> Vec<u8> {
    let mut queries = BTreeMap::<QueryId, Section<'_>>::new();
    let mut merged = Vec::new();
    for section in delta::sections(delta) {
        let (query, operations) = section.expect(OUR_OWN);
        if Operation::starts_with_event(operations) {
            delta::write_section(&mut merged, query, operations);
            continue;
        }
        let (rows, table) = (queries.entry(query).or_default(), table_of(query));
        delta::operations(operations).for_each(|it| rows.add(table, it.expect(OUR_OWN)));
    }

    for (query, section) in queries {
        delta::write_section(&mut merged, query, &section.into_operations());
    }
    merged
}

#[derive(Default)]
struct Section<'a> {
    rows: BTreeMap<Cow<'a, [u8]>, Fate<'a>>,
}

/// All that has happened to one row.
enum Fate<'a> {
    Put(Cow<'a, [u8]>),
    Patched(u64, Cow<'a, [u8]>),
    Removed,
}

impl<'a> Section<'a> {
    fn add(&mut self, table: &Table, operation: Operation<'a>) {
        let (key, fate) = match operation {
            Operation::Event(_) => unreachable!("no query has both rows and events"),
            Operation::Remove(key) => (key.into(), Fate::Removed),
            Operation::Put(row) => {
                let mut key = Vec::new();
                table.write_key(&mut key, IndexId::PRIMARY, row);
                (key.into(), Fate::Put(row.into()))
            }
            Operation::Patch { key, mask, values } => (
                key.into(),
                patched(self.rows.get(key), &table.columns, mask, values),
            ),
        };
        self.rows.insert(key, fate);
    }

    fn into_operations(self) -> Vec<u8> {
        let mut operations = Vec::new();
        for (key, fate) in &self.rows {
            let operation = match *fate {
                Fate::Put(ref row) => Operation::Put(row),
                Fate::Patched(mask, ref values) => Operation::Patch { key, mask, values },
                Fate::Removed => Operation::Remove(key),
            };
            operation.write(&mut operations);
        }
        operations
    }
}

fn patched<'a>(
    so_far: Option<&Fate<'_>>,
    fields: &[Field],
    mask: u64,
    values: &'a [u8],
) -> Fate<'a> {
    match so_far {
        None => Fate::Patched(mask, values.into()),
        Some(Fate::Put(row)) => {
            Fate::Put(overlay(fields, [(u64::MAX, row), (mask, values)]).into())
        }
        Some(Fate::Patched(old_mask, old)) => Fate::Patched(
            old_mask | mask,
            overlay(fields, [(*old_mask, old), (mask, values)]).into(),
        ),
        Some(Fate::Removed) => unreachable!("only a row that the query has is patched"),
    }
}

/// The values of the columns in either mask, taken from the later layer where both have one.
fn overlay(fields: &[Field], layers: [(u64, &[u8]); 2]) -> Vec<u8> {
    let mut layers = layers.map(|(mask, values)| (mask, Reader::new(values)));
    let mut values = Vec::new();
    for (place, field) in fields.iter().enumerate() {
        let [earlier, later] = layers.each_mut().map(|(mask, reader)| {
            (*mask >> place & 1 == 1).then(|| field.ty.take(reader).expect(OUR_OWN))
        });
        values.extend_from_slice(later.or(earlier).unwrap_or_default());
    }
    values
}
