//! The client's copy of the rows in its view.
//!
//! Each query keeps its own copy of a row that it shares with another. Part-way through a delta the
//! two may be at different positions, and a patch only means something against its own query's
//! copy. They agree again when the delta ends, so readers are shown the first.

mod apply;
mod changes;
mod outgrown;
mod reshape;
mod result;

use std::collections::BTreeMap;
use std::sync::Arc;

use reprise_types::protocol::RowsHash;
use reprise_types::{Data, Field, KeyPart, Malformed, QueryId, Schema, TableId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use changes::Changes;
pub use changes::RowChange;
use outgrown::Outgrown;
pub use result::LiveResult;

use crate::PackedRow;
use crate::own_types::RowReader;

/// Typical keys and rows are held inline, so that patching a row reads one place in memory.
type Key = SmallVec<[u8; 16]>;
type Row = SmallVec<[u8; 48]>;

/// The rows of every query in the view, all as of one position.
#[derive(Debug, Default)]
pub struct Cache {
    schema: Arc<Schema>,
    /// By [`TableId`].
    tables: Vec<CachedTable>,
    /// The table that each query reads, by [`QueryId`]. Ids are handed out lowest first.
    sources: Vec<Option<TableId>>,
    results: BTreeMap<QueryId, LiveResult>,
    changes: Changes,
    /// The rows that the latest update took from a shape which the schema no longer has.
    outgrown: Vec<Outgrown>,
    /// The same, for the reload that is about to come.
    outgrowing: Vec<Outgrown>,
    scratch: Vec<u8>,
}

/// The rows of one table that are in the view, each once, in no particular order.
#[derive(Debug, Default)]
pub struct CachedTable {
    columns: Vec<Field>,
    rows: FxHashMap<Key, Entry>,
}

#[derive(Debug, Default)]
struct Entry {
    /// Empty only in the middle of an update.
    copies: SmallVec<[(QueryId, Row); 1]>,
    /// Whether the update in progress has noted what this row was before.
    is_touched: bool,
}

impl Entry {
    fn row(&self) -> Option<&[u8]> {
        self.copies.first().map(|(_, row)| &row[..])
    }

    fn place_of(&self, query: QueryId) -> Option<usize> {
        self.copies.iter().position(|(holder, _)| *holder == query)
    }
}

impl Cache {
    /// The schema that the rows follow. It is empty until the client is first welcomed.
    pub fn schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// A table's rows, if the schema has such a table.
    pub fn table(&self, name: &str) -> Option<&CachedTable> {
        self.table_by_id(self.schema.table_id(name)?)
    }

    /// The same without the search for a name. Ids hold until the next publish.
    pub fn table_by_id(&self, table: TableId) -> Option<&CachedTable> {
        self.tables.get(usize::from(table.0))
    }

    /// The rows of a query that names columns or totals, by its text, if it is in the view.
    pub fn result(&self, sql: &str) -> Option<&LiveResult> {
        self.results().find(|result| result.sql == sql)
    }

    /// The rows of each such query.
    pub fn results(&self) -> impl Iterator<Item = &LiveResult> {
        self.results.values()
    }

    /// The table whose whole rows a query of the view gives.
    pub fn source(&self, query: QueryId) -> Option<TableId> {
        *self.sources.get(query.0 as usize)?
    }

    /// One query's packed rows.
    pub fn rows_of(&self, query: QueryId) -> impl Iterator<Item = &[u8]> {
        let table = self.source(query).and_then(|id| self.table_by_id(id));
        let entries = table.into_iter().flat_map(|table| table.rows.values());
        let whole = entries.filter_map(move |it| Some(&it.copies[it.place_of(query)?].1[..]));
        whole.chain(
            self.results
                .get(&query)
                .into_iter()
                .flat_map(LiveResult::packed),
        )
    }

    /// The hash of each of these queries' rows.
    pub(crate) fn hashes(&self, queries: &[QueryId], seed: u32) -> Vec<u64> {
        let (mut hashes, empty) = (FxHashMap::default(), RowsHash::new(seed));
        let entries = self.tables.iter().flat_map(|table| table.rows.values());
        for (query, row) in entries.flat_map(|entry| &entry.copies) {
            hashes.entry(query).or_insert(empty).add(row);
        }
        for (query, result) in &self.results {
            result
                .packed()
                .for_each(|row| hashes.entry(query).or_insert(empty).add(row));
        }
        queries
            .iter()
            .map(|it| hashes.get(it).unwrap_or(&empty).finish())
            .collect()
    }

    /// What the latest update did: each row's net change once, and every event in order.
    ///
    /// Rows that an upgrade has changed the shape of are only in [`all_changes`](Self::all_changes).
    pub fn changes(&self) -> impl Iterator<Item = (TableId, RowChange<PackedRow<'_>>)> {
        self.changes.iter(&self.tables)
    }
}

impl CachedTable {
    /// How many rows there are.
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Every row, packed.
    pub fn packed(&self) -> impl Iterator<Item = &[u8]> {
        self.rows.values().filter_map(Entry::row)
    }

    /// The packed row with this primary key, given in the form that sorts.
    pub fn get_packed(&self, key: &[u8]) -> Option<&[u8]> {
        self.rows.get(key)?.row()
    }

    /// Every row. It is an error unless `T` is laid out as the columns are, or its fields have their names and types.
    pub fn rows<T: Data>(&self) -> Result<Vec<T>, Malformed> {
        let reader = RowReader::new(&self.columns)?;
        self.packed().map(|it| reader.read(it)).collect()
    }

    /// The row with this primary key.
    pub fn get<T: Data>(&self, key: impl KeyPart) -> Result<Option<T>, Malformed> {
        let reader = RowReader::new(&self.columns)?;
        let mut packed_key = Vec::new();
        key.pack_key(&mut packed_key);
        (self.get_packed(&packed_key).map(|it| reader.read(it))).transpose()
    }
}
