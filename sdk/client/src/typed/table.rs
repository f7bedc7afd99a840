//! Unpacked rows with their indexes, and keeping them equal to the cache.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use reprise_types::{Data, Error, ErrorCode, KeyPart, Schema, TableId};

use crate::{Cache, Layout, PackedRow, RowChange, Shape};

/// A row of a table, or an event.
pub trait Row: Data + Clone + Send + Sync + 'static {
    /// The columns that it is unpacked from.
    const SHAPE: Shape;
    /// Its [`key`] in each index, the primary key first.
    const KEYS: &[fn(&Self) -> Vec<u8>];
}

/// These values, in a form that sorts as they do and is the start of no other.
pub fn key(parts: &[&dyn KeyPart]) -> Vec<u8> {
    let mut key = Vec::new();
    parts.iter().for_each(|part| part.pack_key(&mut key));
    key
}

/// The rows of one table that are in the view.
#[derive(Debug)]
pub struct Table<R> {
    /// In each, a row is under its key there and then its primary key.
    indexes: Vec<BTreeMap<Vec<u8>, Arc<R>>>,
}

impl<R: Row> Default for Table<R> {
    fn default() -> Self {
        let indexes = R::KEYS.iter().map(|_| BTreeMap::new()).collect();
        Self { indexes }
    }
}

impl<R: Row> Table<R> {
    /// How many rows there are.
    pub fn len(&self) -> usize {
        self.indexes[0].len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.indexes[0].is_empty()
    }

    /// Every row, in the order of the primary key.
    pub fn iter(&self) -> impl Iterator<Item = &R> {
        self.indexes[0].values().map(Arc::as_ref)
    }

    /// The rows whose key in an index starts with this one.
    pub fn matching(&self, index: usize, key: Vec<u8>) -> impl Iterator<Item = &R> {
        let onward = self.indexes[index].range(key.clone()..);
        (onward.take_while(move |(found, _)| found.starts_with(&key))).map(|(_, row)| &**row)
    }

    fn places(row: &R) -> impl Iterator<Item = Vec<u8>> {
        let primary = R::KEYS[0](row);
        (R::KEYS.iter()).map(move |key| [key(row).as_slice(), &primary].concat())
    }

    fn remove(&mut self, row: &R) -> Option<R> {
        let old = self.matching(0, R::KEYS[0](row)).next()?.clone();
        for (index, place) in self.indexes.iter_mut().zip(Self::places(&old)) {
            index.remove(&place);
        }
        Some(old)
    }

    /// Gives nothing if only columns that the bindings lack have changed.
    fn put(&mut self, after: R) -> Option<RowChange<R>> {
        let (before, shared) = (self.remove(&after), Arc::new(after.clone()));
        for (index, place) in self.indexes.iter_mut().zip(Self::places(&after)) {
            index.insert(place, shared.clone());
        }
        match before {
            None => Some(RowChange::Insert(after)),
            Some(before) if before.to_packed() == after.to_packed() => None,
            Some(before) => Some(RowChange::Update { before, after }),
        }
    }
}

/// Reads a row as the node sends it.
pub(super) fn unpack<R: Row>(layout: &Layout, packed: &[u8]) -> Result<R, Error> {
    let mut known = Vec::with_capacity(packed.len());
    layout.project(packed, &mut known)?;
    R::from_packed(&known).map_err(|problem| ErrorCode::Malformed.because(problem.to_string()))
}

/// What is kept from one update to the next.
#[derive(Default)]
pub(super) struct Follower {
    schema: Arc<Schema>,
    /// A table that does not fit has none, and no rows either: it cannot be in the view.
    layouts: BTreeMap<&'static str, Option<(TableId, Layout)>>,
}

impl Follower {
    pub(super) fn start<'a>(&'a mut self, cache: &'a Cache) -> Update<'a> {
        let is_new_schema = !Arc::ptr_eq(&self.schema, cache.schema());
        if is_new_schema {
            self.layouts.clear();
            self.schema = cache.schema().clone();
        }
        Update {
            cache,
            layouts: &mut self.layouts,
            is_new_schema,
            changes: Vec::new(),
        }
    }
}

/// One update of the cache, on its way to the typed tables.
pub struct Update<'a> {
    cache: &'a Cache,
    layouts: &'a mut BTreeMap<&'static str, Option<(TableId, Layout)>>,
    /// The cache does not say what an upgrade did to its rows, even one that leaves an equal schema.
    is_new_schema: bool,
    /// Each is a `RowChange` of some row type, after its place among the cache's changes.
    changes: Vec<(usize, Box<dyn Any>)>,
}

impl Update<'_> {
    /// Brings a table up to date.
    pub fn write_to<R: Row>(&mut self, table: &mut Table<R>) {
        if self.is_new_schema {
            return self.reconcile(table);
        }
        for (place, change) in self.changes_to::<R>() {
            let change = match change {
                RowChange::Insert(after) | RowChange::Update { after, .. } => table.put(after),
                RowChange::Delete(row) => table.remove(&row).map(RowChange::Delete),
                RowChange::Event(_) => None,
            };
            self.note(place, change);
        }
    }

    /// Keeps a stream's events for the callbacks.
    pub fn note_events<R: Row>(&mut self) {
        for (place, event) in self.changes_to::<R>() {
            self.note(place, Some(event));
        }
    }

    pub(super) fn finish(mut self) -> impl Iterator<Item = Box<dyn Any>> {
        self.changes.sort_by_key(|(place, _)| *place);
        self.changes.into_iter().map(|(_, change)| change)
    }

    fn reconcile<R: Row>(&mut self, table: &mut Table<R>) {
        let cache = self.cache;
        let rows = self.layout::<R>().into_iter().flat_map(|(id, layout)| {
            let packed = cache
                .table_by_id(*id)
                .into_iter()
                .flat_map(|it| it.packed());
            packed.filter_map(|row| unpack::<R>(layout, row).ok())
        });
        let rows: Vec<_> = rows.collect();

        let kept: BTreeSet<_> = rows.iter().map(R::KEYS[0]).collect();
        let gone = table.iter().filter(|row| !kept.contains(&R::KEYS[0](row)));
        for row in gone.cloned().collect::<Vec<_>>() {
            self.note(0, table.remove(&row).map(RowChange::Delete));
        }
        for row in rows {
            self.note(0, table.put(row));
        }
    }

    fn changes_to<R: Row>(&mut self) -> Vec<(usize, RowChange<R>)> {
        let cache = self.cache;
        let Some((id, layout)) = self.layout::<R>() else {
            return Vec::new();
        };
        let own = cache.changes().enumerate().filter(|(_, it)| it.0 == *id);
        let read =
            |change: RowChange<PackedRow<'_>>| change.try_map(|row| unpack(layout, &row)).ok();
        (own.filter_map(|(place, (_, change))| Some((place, read(change)?)))).collect()
    }

    fn layout<R: Row>(&mut self) -> Option<&(TableId, Layout)> {
        let schema = self.cache.schema();
        let find = || {
            let id = schema.table_id(R::SHAPE.table)?;
            Some((id, Layout::new(&R::SHAPE, &schema.table(id).columns).ok()?))
        };
        (self.layouts.entry(R::SHAPE.table).or_insert_with(find)).as_ref()
    }

    fn note<R: Row>(&mut self, place: usize, change: Option<RowChange<R>>) {
        (self.changes).extend(change.map(|change| (place, Box::new(change) as Box<dyn Any>)));
    }
}
