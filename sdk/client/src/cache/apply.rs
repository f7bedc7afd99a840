//! Writing what a node sends into the cache.

use std::sync::Arc;

use reprise_types::protocol::ResultShape;
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::{IndexId, Malformed, Position, QueryId, Schema, Table, TableId, row};

use super::{Cache, CachedTable, Changes, Key, Outgrown, Row};

pub(super) const NO_SUCH_ROW: Malformed =
    Malformed("a patch names a row that its query does not have");

impl Cache {
    /// Drops the rows of the `dropped` queries, starts the `added` ones and applies `delta`, as one
    /// update. A query that is both starts empty, so a reload shows only as what differs.
    pub(crate) fn update(
        &mut self,
        dropped: &[QueryId],
        added: &[(QueryId, TableId, &str)],
        delta: &[u8],
    ) -> Result<(), Malformed> {
        self.forget_changes();
        if !dropped.is_empty() {
            self.drop_queries(dropped);
        }
        let result = self.add_queries(added).and_then(|()| self.apply(delta));
        self.changes.finish(&mut self.tables);
        result
    }

    /// Replaces the rows of a query that has `EVERY`, as one update.
    pub(crate) fn resample(
        &mut self,
        query: QueryId,
        position: Position,
        pieces: &[u8],
    ) -> Result<(), Malformed> {
        self.forget_changes();
        let result = self.results.get_mut(&query).filter(|it| it.is_sampled);
        result
            .ok_or(Malformed("a sample is of a query that has no rate"))?
            .resample(position, pieces)
    }

    /// Moves to another schema, before a reload. Tables that keep their name and shape keep their
    /// rows; the rest are set aside, until the reload has told what became of them.
    pub(crate) fn adopt(&mut self, schema: Arc<Schema>) {
        let carry_over = |table: &Table| {
            let id = self.schema.table_id(&table.name)?;
            let old = self.schema.table(id);
            let is_alike = old.columns == table.columns && have_one_key(old, table);
            is_alike.then(|| std::mem::take(&mut self.tables[usize::from(id.0)]))
        };
        let tables = schema.tables.iter().map(carry_over);
        let tables = tables.map(Option::unwrap_or_default).collect();
        self.forget_changes();

        let left = std::mem::replace(&mut self.tables, tables);
        let left = self.schema.tables.iter().zip(left);
        for (old, cached) in left.filter(|(_, cached)| !cached.is_empty()) {
            let heir = schema.table_id(&old.name);
            let heir = heir.filter(|&id| have_one_key(old, schema.table(id)));
            self.outgrowing.push(Outgrown::of(old, &cached, heir));
        }
        self.set_schema(schema);
    }

    /// The tables must already be in its order.
    pub(super) fn set_schema(&mut self, schema: Arc<Schema>) {
        for (cached, table) in self.tables.iter_mut().zip(&schema.tables) {
            cached.columns.clone_from(&table.columns);
        }
        self.schema = schema;
    }

    pub(super) fn forget_changes(&mut self) {
        self.changes.clear();
        self.outgrown = std::mem::take(&mut self.outgrowing);
        (self.results.values_mut()).for_each(|result| result.has_changed = false);
    }

    fn drop_queries(&mut self, dropped: &[QueryId]) {
        for (place, table) in self.tables.iter_mut().enumerate() {
            for (key, entry) in &mut table.rows {
                if entry.copies.iter().any(|(it, _)| dropped.contains(it)) {
                    self.changes.touch(TableId(place as u16), key, entry);
                    entry.copies.retain(|(it, _)| !dropped.contains(it));
                }
            }
        }
        for query in dropped {
            if self.results.remove(query).is_none() {
                self.sources[query.0 as usize] = None;
            }
        }
    }

    fn add_queries(&mut self, added: &[(QueryId, TableId, &str)]) -> Result<(), Malformed> {
        for &(query, table, sql) in added {
            if [ResultShape::TABLE, ResultShape::SAMPLED_TABLE].contains(&table) {
                let result = self.results.entry(query).or_default();
                sql.clone_into(&mut result.sql);
                result.is_sampled = table == ResultShape::SAMPLED_TABLE;
                continue;
            }
            self.table_by_id(table)
                .ok_or(Malformed("a query reads a table that the schema lacks"))?;
            let place = query.0 as usize;
            self.sources.resize(self.sources.len().max(place + 1), None);
            self.sources[place] = Some(table);
        }
        Ok(())
    }

    fn apply(&mut self, delta: &[u8]) -> Result<(), Malformed> {
        for section in delta::sections(delta) {
            let (query, operations) = section?;
            if let Some(result) = self.results.get_mut(&query) {
                delta::operations(operations).try_for_each(|it| result.apply(it?))?;
                continue;
            }
            let id = self.source(query);
            let id = id.ok_or(Malformed("a delta names a query that is not in the view"))?;
            let mut section = Section {
                query,
                id,
                table: self.schema.table(id),
                cached: &mut self.tables[usize::from(id.0)],
                changes: &mut self.changes,
                scratch: &mut self.scratch,
            };
            for operation in delta::operations(operations) {
                section.apply(operation?)?;
            }
        }
        Ok(())
    }
}

fn have_one_key(old: &Table, new: &Table) -> bool {
    old.key_columns().eq(new.key_columns())
}

/// Where one query's operations go.
struct Section<'a> {
    query: QueryId,
    id: TableId,
    table: &'a Table,
    cached: &'a mut CachedTable,
    changes: &'a mut Changes,
    scratch: &'a mut Vec<u8>,
}

impl Section<'_> {
    fn apply(&mut self, operation: Operation<'_>) -> Result<(), Malformed> {
        self.scratch.clear();
        match operation {
            Operation::Put(row) => self.put(row)?,
            Operation::Patch { key, mask, values } => self.patch(key, mask, values)?,
            Operation::Remove(key) => self.remove(key),
            Operation::Event(event) => {
                row::check(&self.table.columns, event)?;
                self.changes.event(self.id, event);
            }
        }
        Ok(())
    }

    fn put(&mut self, row: &[u8]) -> Result<(), Malformed> {
        if self.table.indexes.is_empty() {
            return Err(Malformed("a table of events was given a row"));
        }
        row::check(&self.table.columns, row)?;
        self.table.write_key(self.scratch, IndexId::PRIMARY, row);

        let key = Key::from_slice(self.scratch);
        let entry = self.cached.rows.entry(key).or_default();
        self.changes.touch(self.id, self.scratch, entry);
        match entry.place_of(self.query) {
            Some(place) => entry.copies[place].1 = Row::from_slice(row),
            None => entry.copies.push((self.query, Row::from_slice(row))),
        }
        Ok(())
    }

    fn patch(&mut self, key: &[u8], mask: u64, values: &[u8]) -> Result<(), Malformed> {
        let entry = self.cached.rows.get_mut(key).ok_or(NO_SUCH_ROW)?;
        let place = entry.place_of(self.query).ok_or(NO_SUCH_ROW)?;
        self.changes.touch(self.id, key, entry);

        let row = &mut entry.copies[place].1;
        delta::patch(self.scratch, &self.table.columns, row, mask, values)?;
        row.clear();
        row.extend_from_slice(self.scratch);
        Ok(())
    }

    fn remove(&mut self, key: &[u8]) {
        if let Some(entry) = self.cached.rows.get_mut(key)
            && let Some(place) = entry.place_of(self.query)
        {
            self.changes.touch(self.id, key, entry);
            entry.copies.swap_remove(place);
        }
    }
}
