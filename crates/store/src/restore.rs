//! Putting tables back together from the entries of their [`Sweep`](crate::Sweep)s: many parts that
//! are built side by side, then a few levels of branches over them.

use std::sync::Arc;

use reprise_types::{Malformed, Schema, TableId};

use crate::table::StoredTable;
use crate::tree::{Builder, Generation};
use crate::{Corruption, Recount, Tables, Tally};

/// The leaves for a run of one index's entries.
pub struct Part(Builder);

/// Tables that are being put together.
pub struct Assembly {
    schema: Arc<Schema>,
    /// For each table, one for each index.
    builders: Vec<Vec<Builder>>,
}

impl Part {
    /// Starts on the run that `tally` is for.
    pub fn new(tally: &Tally) -> Self {
        Self(Builder::new(tally.layout, Generation::RESTORED))
    }

    /// Counts the run's next entry, and keeps it.
    #[inline]
    pub fn push(&mut self, tally: &mut Tally, entry: &[u8]) -> Result<(), Malformed> {
        tally.count(entry)?;
        self.0.push(entry);
        Ok(())
    }
}

impl Assembly {
    /// No rows yet, for the schema that `recount` was made with.
    pub fn new(schema: Arc<Schema>, recount: &Recount) -> Self {
        let builders = recount.tables.iter().map(|sums| {
            let builder = |index| Builder::new(sums.plan.layout(index), Generation::RESTORED);
            sums.plan.indexes().map(builder).collect()
        });
        let builders = builders.collect();
        Self { schema, builders }
    }

    /// Adds a run to the tables and to their recount. An index's runs must come in order.
    pub fn add(
        &mut self,
        recount: &mut Recount,
        tally: Tally,
        part: Part,
    ) -> Result<(), Corruption> {
        let (table, index) = (usize::from(tally.table.0), usize::from(tally.index.0));
        recount.add(tally)?;
        self.builders[table][index].append(part.0);
        Ok(())
    }

    /// Checks the indexes. The tables' hashes are those of the rows that were added.
    pub fn finish(
        self,
        recount: &Recount,
        counter: impl Fn(TableId) -> u64,
    ) -> Result<Tables, Corruption> {
        let parts = (0..).map(TableId).zip(&recount.tables).zip(self.builders);
        let tables = parts.map(|((id, sums), builders)| {
            recount.table_hash(id, counter(id))?;
            Ok(StoredTable {
                plan: sums.plan.clone(),
                trees: builders.into_iter().map(Builder::finish).collect(),
                partial: None,
                totals: sums.totals,
                counter: counter(id),
            })
        });
        Ok(Tables {
            tables: tables.collect::<Result<_, _>>()?,
            schema: self.schema,
            lineage: Arc::default(),
            generation: Generation::RESTORED,
            undone_bytes: 0,
        })
    }
}
