//! The background check that a world's rows still match their hash, and its indexes their rows.

use std::collections::{BTreeMap, VecDeque};

use reprise_types::{Digest, IndexId, TableId};

use crate::partial_index::PartialIndexAudit;
use crate::table::Totals;
use crate::{Corruption, Recount, Sweep, Tables, Tally};

/// A check of one frozen view, done in slices. It lets go of the view as it goes.
pub struct Audit {
    recount: Recount,
    /// The indexes still to be read, the current one first.
    indexes: VecDeque<(Tally, Sweep)>,
    /// These are read last.
    partial: BTreeMap<TableId, PartialIndexAudit>,
    /// What the store believed about each table, and its counter.
    claims: Vec<(Totals, u64)>,
    hash: Digest,
}

impl Audit {
    /// Starts on a view.
    pub fn new(mut tables: Tables) -> Self {
        let recount = Recount::new(tables.schema());
        let claims = tables.tables.iter().map(|it| (it.totals, it.counter));
        let (claims, hash) = (claims.collect(), tables.hash());
        let stored = (0..).map(TableId).zip(&mut tables.tables);
        let partial = stored.filter_map(|(id, table)| {
            let audit = PartialIndexAudit::new(table.partial.take()?, table.plan.clone());
            Some((id, audit))
        });
        let partial = partial.collect();
        let sweeps = tables.into_sweeps();
        let indexes = sweeps.map(|(table, index, sweep)| (recount.tally(table, index), sweep));
        Self {
            indexes: indexes.collect(),
            partial,
            recount,
            claims,
            hash,
        }
    }

    /// Reads about `bytes` more. At the end, gives the view's hash, which the rows have confirmed.
    pub fn step(&mut self, bytes: usize) -> Result<Option<Digest>, Corruption> {
        let mut read = 0;
        while let Some((tally, sweep)) = self.indexes.front_mut() {
            let partial = self.partial.get_mut(&tally.table);
            let mut partial = partial.filter(|_| tally.index == IndexId::PRIMARY);
            let inspected = sweep.inspect(|entry| {
                read += entry.len();
                tally.count(entry)?;
                (partial.iter_mut()).for_each(|it| it.expect(tally.layout.value(entry)));
                Ok(())
            });
            let sums = &self.recount.tables[usize::from(tally.table.0)];
            let has_more = inspected.map_err(|problem| sums.corruption(tally.index, problem.0))?;
            if !has_more && let Some((tally, _)) = self.indexes.pop_front() {
                self.recount.add(tally)?;
            }
            if read >= bytes {
                return Ok(None);
            }
        }
        while let Some(mut audit) = self.partial.first_entry() {
            let sums = &self.recount.tables[usize::from(audit.key().0)];
            let stepped = audit.get_mut().step();
            match stepped.map_err(|(index, problem)| sums.corruption(index, problem.0))? {
                Some(leaf_bytes) => read += leaf_bytes,
                None => drop(audit.remove()),
            }
            if read >= bytes {
                return Ok(None);
            }
        }
        self.conclude().map(Some)
    }

    /// Does all that is left.
    pub fn finish(mut self) -> Result<Digest, Corruption> {
        self.step(usize::MAX).map(|_| self.hash)
    }

    fn conclude(&self) -> Result<Digest, Corruption> {
        for ((id, sums), (totals, counter)) in (0..).zip(&self.recount.tables).zip(&self.claims) {
            if !sums.plan.definition.indexes.is_empty() && sums.totals != *totals {
                return Err(sums.corruption(IndexId::PRIMARY, "the rows do not match their hash"));
            }
            self.recount.table_hash(TableId(id), *counter)?;
        }
        Ok(self.hash)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use reprise_types::{Field, Index, Schema, Table, TableKind, Type, Visibility};

    use super::*;
    use crate::Store;
    use crate::tree::{Edit, Generation};

    /// A thousand rows of a two-byte key, an indexed byte and a free byte.
    fn veins() -> Tables {
        let index = |name: &str, column, unique| Index {
            name: name.into(),
            columns: vec![column],
            unique,
        };
        let columns = [("id", Type::U16), ("chunk", Type::U8), ("ore", Type::U8)];
        let table = Table {
            name: "vein".into(),
            kind: TableKind::Rows,
            visibility: Visibility::Public,
            columns: columns.map(|(name, ty)| Field::new(name, ty)).into(),
            indexes: vec![index("id", 0, true), index("chunk", 1, false)],
            auto_increment: Some(0),
        };
        let mut store = Store::new(Arc::new(Schema {
            tables: vec![table],
            reducers: Vec::new(),
        }));
        for _ in 0..1000 {
            store.insert(TableId(0), &[0, 0, 7, 9]).unwrap();
        }
        store.freeze()
    }

    fn audit_after(index: usize, key: &[u8], damage: Edit<'_>) -> String {
        let mut tables = veins();
        tables.tables[0].trees[index].write(key, Generation::RESTORED, |_| damage);
        Audit::new(tables).finish().unwrap_err().to_string()
    }

    #[test]
    fn a_sound_view_is_audited_in_slices() {
        let mut audit = Audit::new(veins());
        let mut steps = std::iter::repeat_with(|| audit.step(1000).unwrap()).enumerate();
        let (slices, hash) = steps.find(|(_, hash)| hash.is_some()).unwrap();

        assert_eq!(hash, Some(veins().hash()));
        assert!(
            (5..=8).contains(&slices),
            "7,000 bytes took {slices} slices"
        );
    }

    #[test]
    fn a_flipped_bit_in_a_row_is_found() {
        let report = audit_after(0, &[1, 1], Edit::Put(&[1, 1, 7, 8]));
        assert_eq!(
            report,
            "table `vein`, index `id`: the rows do not match their hash"
        );
    }

    #[test]
    fn a_flipped_bit_in_a_key_is_found() {
        let report = audit_after(0, &[1, 5], Edit::Put(&[1, 4, 7, 9]));
        assert_eq!(
            report,
            "table `vein`, index `id`: its entries are out of order"
        );
    }

    #[test]
    fn damage_to_a_partial_index_is_found() {
        let mut store = Store::holding(veins());
        store.add_partial_index(TableId(0), Arc::new(|row| row[1] % 2 == 1));
        assert_eq!(Audit::new(store.freeze()).finish(), Ok(veins().hash()));

        for (index, key, damage) in [
            (0, &[1, 1][..], Edit::Remove),
            (0, &[1, 2], Edit::Put(&[1, 2])),
            (1, &[7, 1, 1], Edit::Remove),
            (1, &[8, 1, 1], Edit::Put(&[8, 1, 1])),
        ] {
            let mut tables = store.freeze();
            let trees = &mut tables.tables[0].partial.as_mut().unwrap().trees;
            trees[index].write(key, Generation::RESTORED, |_| damage);
            let report = Audit::new(tables).finish().unwrap_err().to_string();
            assert!(report.contains("its copy for visible rows"), "{report}");
        }
    }

    #[test]
    fn an_index_entry_that_is_missing_or_left_over_is_found() {
        let mismatch = "table `vein`, index `chunk`: it does not match the rows";
        assert_eq!(audit_after(1, &[7, 1, 1], Edit::Remove), mismatch);
        assert_eq!(audit_after(1, &[8, 1, 1], Edit::Put(&[8, 1, 1])), mismatch);
    }
}
