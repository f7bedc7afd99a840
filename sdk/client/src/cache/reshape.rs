//! Keeping the cache across an upgrade that the view survives.

use std::sync::Arc;

use reprise_types::upgrade::{self, Source};
use reprise_types::{Field, Malformed, Schema, row};

use super::{Cache, CachedTable, Outgrown, Row};

impl Cache {
    /// Moves each table's rows to its new number and shape. `kept` is by new table.
    pub(crate) fn carry_over(
        &mut self,
        schema: Arc<Schema>,
        kept: &[Vec<Source>],
    ) -> Result<(), Malformed> {
        if kept.len() != schema.tables.len() {
            return Err(Malformed("an upgrade does not speak of each table"));
        }
        let mut tables = Vec::from_iter(kept.iter().map(|_| CachedTable::default()));
        let mut sources = self.sources.clone();
        for source in sources.iter_mut().flatten() {
            let (old, place) = (self.schema.table(*source), usize::from(source.0));
            *source = (schema.table_id(&old.name))
                .ok_or(Malformed("a view outlives one of its tables"))?;

            // A table that several queries read is moved by the first of them.
            let mut cached = std::mem::take(&mut self.tables[place]);
            if !cached.is_empty() {
                let (new, place) = (schema.table(*source), usize::from(source.0));
                if !kept[place].is_empty() || old.columns != new.columns {
                    (self.outgrowing).push(Outgrown::of(old, &cached, Some(*source)));
                }
                cached.reshape(&old.columns, &kept[place], &new.columns, &mut self.scratch)?;
                tables[place] = cached;
            }
        }
        (self.tables, self.sources) = (tables, sources);
        self.set_schema(schema);
        self.forget_changes();
        Ok(())
    }
}

impl CachedTable {
    fn reshape(
        &mut self,
        old: &[Field],
        sources: &[Source],
        new: &[Field],
        scratch: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let is_absent =
            |it: &Source| matches!(*it, Source::Column(it) if usize::from(it) >= old.len());
        if sources.iter().any(is_absent) {
            return Err(Malformed("an upgrade names a column that is not there"));
        }
        if sources.is_empty() && old == new {
            return Ok(());
        }
        for (_, row) in self.rows.values_mut().flat_map(|entry| &mut entry.copies) {
            if !sources.is_empty() {
                scratch.clear();
                upgrade::reshape(scratch, sources, old, row);
                *row = Row::from_slice(scratch);
            }
            row::check(new, row)?;
        }
        Ok(())
    }
}
