//! The background check that a world's rows still match their hash, and its indexes their rows.

use std::collections::{BTreeMap, VecDeque};

use reprise_types::probe::reached;
use reprise_types::{Digest, IndexId, Malformed, TableId};

use crate::partial_index::PartialIndexAudit;
use crate::table::Totals;
use crate::tree::SweptLeaf;
use crate::{Corruption, KnownLeaves, Recount, Sweep, Tables, Tally};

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
    leaves: Leaves,
}

struct Leaves {
    /// By the last audit.
    known: KnownLeaves,
    /// By this one.
    found: KnownLeaves,
    /// How many were not known.
    unknown: usize,
}

impl Leaves {
    fn count(&mut self, leaf: &SweptLeaf, tally: &mut Tally) -> Result<(), Malformed> {
        let checksum = leaf.checksum(tally.table, tally.index);
        if let Some(sums) = self.known.get(checksum, tally.sums_len())
            && let Some(ends) = leaf.ends()
        {
            self.found.insert(checksum, sums);
            return tally.count_again(ends, sums);
        }
        let sums = tally.count_apart(|tally| leaf.inspect(|entry| tally.count(entry)))?;
        self.found.insert(checksum, &sums);
        self.unknown += 1;
        Ok(())
    }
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
        let leaves = Leaves {
            known: KnownLeaves::default(),
            found: KnownLeaves::new(tables.schema().clone()),
            unknown: 0,
        };
        let sweeps = tables.into_sweeps();
        let indexes = sweeps.map(|(table, index, sweep)| (recount.tally(table, index), sweep));
        Self {
            indexes: indexes.collect(),
            partial,
            recount,
            claims,
            hash,
            leaves,
        }
    }

    /// Takes over what an earlier audit of the same world found. This makes it quicker, and no less thorough.
    pub fn recall(&mut self, known: KnownLeaves) {
        if self.leaves.found.follow(&known) {
            self.leaves.known = known;
        }
    }

    /// What it has found, for the next to [recall](Self::recall).
    pub fn into_known(self) -> KnownLeaves {
        if self.leaves.found.len() > self.leaves.unknown {
            reached("store: an audit knows a leaf by its checksum");
        }
        self.leaves.found
    }

    /// Reads about `bytes` more. At the end, gives the view's hash, which the rows have confirmed.
    pub fn step(&mut self, bytes: usize) -> Result<Option<Digest>, Corruption> {
        let mut read = 0;
        while let Some((tally, sweep)) = self.indexes.front_mut() {
            let partial = self.partial.get_mut(&tally.table);
            let partial = partial.filter(|_| tally.index == IndexId::PRIMARY);
            let inspected = sweep.next_leaf().and_then(|leaf| {
                let Some(leaf) = leaf else { return Ok(false) };
                read += leaf.entry_bytes();
                match partial {
                    Some(partial) => leaf.inspect(|entry| {
                        tally.count(entry)?;
                        partial.expect(tally.layout.value(entry));
                        Ok(())
                    })?,
                    None => self.leaves.count(&leaf, tally)?,
                }
                Ok(true)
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
        let known = audited(&tables, KnownLeaves::default()).into_known();
        tables.tables[0].trees[index].write(key, Generation::RESTORED, |_| damage);
        let report = Audit::new(tables.clone()).finish().unwrap_err();

        let mut later = Audit::new(tables);
        later.recall(known);
        assert_eq!(later.finish(), Err(report.clone()));
        report.to_string()
    }

    fn audited(tables: &Tables, known: KnownLeaves) -> Audit {
        let mut audit = Audit::new(tables.clone());
        audit.recall(known);
        assert_eq!(audit.step(usize::MAX), Ok(Some(tables.hash())));
        audit
    }

    #[test]
    fn only_the_leaves_that_have_changed_are_counted_again() {
        let mut store = Store::holding(veins());
        let first = audited(&store.freeze(), KnownLeaves::default());
        assert!(first.leaves.unknown > 30);
        let second = audited(&store.freeze(), first.into_known());
        assert_eq!(second.leaves.unknown, 0);

        store.update(TableId(0), &[1, 1, 7, 8]).unwrap();
        store.commit(&mut Vec::new());
        let third = audited(&store.freeze(), second.into_known());
        assert_eq!(third.leaves.unknown, 1);

        let under_another_schema = audited(&veins(), third.into_known());
        assert!(under_another_schema.leaves.unknown > 30);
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
