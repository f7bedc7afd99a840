//! The node's copies, and the table of [rows](Row) that act for those which cruise.
//!
//! A row must be folded into its copy before anything reads or changes that copy. This file is the only way to a copy,
//! and makes sure of that by ownership: a row that has been used *holds its copy*, and gives it up only by folding.
//! A row is void once its copy has been changed, so one that was lent for a change is made afresh before its next use.
//!
//! The copies are divided into one [`Partition`] for each [worker](super::workers), or are all in one.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::ops::{Index, RangeBounds};

use reprise_types::WorldId;
use reprise_types::probe::planted;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::copy::WorldCopy;
use crate::copy::express::CopyRow;
use crate::host::shard::WorldState;

pub(super) struct Copies {
    worlds: BTreeSet<WorldId>,
    partitions: Vec<Partition>,
    /// The worlds for which a worker has mail that it has yet to open. Nothing else may change their copies.
    pub(super) with_mail: FxHashSet<WorldId>,
}

/// Its alignment keeps two threads off one cache line.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Partition {
    places: FxHashMap<WorldId, Place>,
    rows: RefCell<Rows>,
    /// The worlds whose copies may have changed since their rows were made. It may have repeats.
    lent: Vec<WorldId>,
    /// Those whose copies may have changed, come or gone since they were [last taken](Copies::take_changed).
    changed: FxHashSet<WorldId>,
}

struct Place {
    /// It is empty while the world's row holds the copy.
    copy: OnceCell<Box<WorldCopy>>,
    state: WorldState,
}

type Rows = FxHashMap<WorldId, Slot>;

struct Slot {
    row: CopyRow,
    /// The copy, if the row may have news for it.
    unfolded: Option<Box<WorldCopy>>,
}

impl Place {
    fn folded(&self, world: WorldId, rows: &RefCell<Rows>) -> &WorldCopy {
        self.copy.get_or_init(|| {
            let mut rows = rows.borrow_mut();
            let slot = rows.get_mut(&world).expect("a row holds the copy");
            let mut copy = slot.unfolded.take().expect("a row holds the copy");
            copy.fold(&mut slot.row);
            copy
        })
    }

    fn lend(&mut self, world: WorldId, rows: &RefCell<Rows>) -> (&mut WorldCopy, &mut WorldState) {
        self.folded(world, rows);
        let copy = self.copy.get_mut().expect("it has just been folded");
        (copy, &mut self.state)
    }
}

impl Copies {
    pub(super) fn new(workers: usize) -> Self {
        Self {
            worlds: BTreeSet::new(),
            partitions: (0..workers).map(|_| Partition::default()).collect(),
            with_mail: FxHashSet::default(),
        }
    }

    /// Ids are scattered first, so that no pattern in placement or in play gives one worker all the busy worlds.
    pub(super) fn worker_of(&self, world: WorldId) -> usize {
        let scattered = world.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        ((scattered * self.partitions.len() as u64) >> 32) as usize
    }

    /// The partition in which to change this world's copy.
    pub(super) fn partition_mut(&mut self, world: WorldId) -> &mut Partition {
        debug_assert!(
            !self.with_mail.contains(&world),
            "an event has overtaken a worker's mail"
        );
        let worker = self.worker_of(world);
        &mut self.partitions[worker]
    }

    /// In the order of the workers.
    pub(super) fn partitions_mut(&mut self) -> &mut [Partition] {
        debug_assert!(
            self.with_mail.is_empty(),
            "an event has overtaken a worker's mail"
        );
        &mut self.partitions
    }

    pub(super) fn get(&self, world: &WorldId) -> Option<&WorldCopy> {
        self.partitions[self.worker_of(*world)].get(*world)
    }

    pub(super) fn get_mut(&mut self, world: &WorldId) -> Option<&mut WorldCopy> {
        Some(self.partition_mut(*world).lend(*world)?.0)
    }

    pub(super) fn range(
        &self,
        worlds: impl RangeBounds<WorldId>,
    ) -> impl Iterator<Item = (&WorldId, &WorldCopy)> {
        self.worlds.range(worlds).map(|world| (world, &self[world]))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&WorldId, &WorldCopy)> {
        self.range(..)
    }

    pub(super) fn values(&self) -> impl Iterator<Item = &WorldCopy> {
        self.iter().map(|it| it.1)
    }

    /// In no particular order.
    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (&WorldId, &mut WorldCopy)> {
        self.partitions_mut().iter_mut().flat_map(|partition| {
            partition.lent.extend(partition.rows.get_mut().keys());
            partition.changed.extend(partition.places.keys());
            let (places, rows) = (partition.places.iter_mut(), &partition.rows);
            places.map(move |(world, place)| (world, place.lend(*world, rows).0))
        })
    }

    pub(super) fn values_mut(&mut self) -> impl Iterator<Item = &mut WorldCopy> {
        self.iter_mut().map(|it| it.1)
    }

    /// The worlds that have copies.
    pub(super) fn worlds(&self) -> &BTreeSet<WorldId> {
        &self.worlds
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = &WorldId> {
        self.worlds.iter()
    }

    pub(super) fn contains_key(&self, world: &WorldId) -> bool {
        self.worlds.contains(world)
    }

    pub(super) fn len(&self) -> usize {
        self.worlds.len()
    }

    pub(super) fn insert(&mut self, world: WorldId, copy: Box<WorldCopy>, state: WorldState) {
        assert!(self.worlds.insert(world), "a node has one copy of a world");
        let copy = copy.into();
        let partition = self.partition_mut(world);
        partition.places.insert(world, Place { copy, state });
        partition.changed.insert(world);
    }

    pub(super) fn remove(&mut self, world: &WorldId) -> Option<Box<WorldCopy>> {
        self.get(world)?;
        self.worlds.remove(world);
        let partition = self.partition_mut(*world);
        partition.rows.get_mut().remove(world);
        partition.changed.insert(*world);
        partition.places.remove(world)?.copy.into_inner()
    }

    /// The worlds whose copies may have changed, come or gone since the last call, in no particular order. The entries
    /// that a row takes do not count until its copy's next turn.
    pub(super) fn take_changed(&mut self) -> Vec<WorldId> {
        let partitions = self.partitions.iter_mut();
        partitions.flat_map(|it| it.changed.drain()).collect()
    }

    /// For a planted bug: takes every copy back without what its row has done.
    pub(super) fn skip_folds(&mut self) {
        for Partition { places, rows, .. } in &mut self.partitions {
            for (world, slot) in rows.get_mut().drain() {
                if let Some((place, copy)) = places.get_mut(&world).zip(slot.unfolded) {
                    place.copy = copy.into();
                }
            }
        }
    }
}

impl Partition {
    pub(super) fn get(&self, world: WorldId) -> Option<&WorldCopy> {
        Some(self.places.get(&world)?.folded(world, &self.rows))
    }

    pub(super) fn lend(&mut self, world: WorldId) -> Option<(&mut WorldCopy, &mut WorldState)> {
        let place = self.places.get_mut(&world)?;
        if self.lent.last() != Some(&world) {
            self.lent.push(world);
        }
        self.changed.insert(world);
        Some(place.lend(world, &self.rows))
    }

    /// The world's row, if it cruises. The copy cannot be reached again but by a fold.
    pub(super) fn row(&mut self, world: WorldId) -> Option<&mut CopyRow> {
        self.renew_rows();
        let slot = self.rows.get_mut().get_mut(&world)?;
        if slot.unfolded.is_none() {
            slot.unfolded = self.places.get_mut(&world).and_then(|it| it.copy.take());
        }
        Some(&mut slot.row)
    }

    /// Replaces the rows of the copies that have been lent. It costs least while those are still in the cache.
    pub(super) fn renew_rows(&mut self) {
        while let Some(world) = self.lent.pop() {
            let (row, unfolded) = (self.get(world).and_then(WorldCopy::row), None);
            let rows = self.rows.get_mut();
            let earlier = match row {
                Some(row) => rows.insert(world, Slot { row, unfolded }),
                None if planted("row-outlives-its-cruise") => None,
                None if planted("row-trusts-an-earlier-life") => None,
                None => rows.remove(&world),
            };
            if planted("row-trusts-an-earlier-life")
                && let Some((slot, earlier)) = rows.get_mut(&world).zip(earlier)
            {
                slot.row.inherit(earlier.row);
            }
        }
    }
}

impl Index<&WorldId> for Copies {
    type Output = WorldCopy;

    fn index(&self, world: &WorldId) -> &WorldCopy {
        self.get(world).expect("the world has a copy")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copy::lifecycle::Lifecycle;
    use crate::fixture::with_context;

    #[test]
    fn only_a_copy_that_has_come_gone_or_been_lent_counts_as_changed() {
        with_context(|context| {
            let mut copies = Copies::new(2);
            for world in (1..=4).map(WorldId) {
                let copy = WorldCopy::new(Default::default(), Lifecycle::vacant(), context);
                copies.insert(world, Box::new(copy), WorldState::default());
            }
            let changed = |it: &mut Copies| BTreeSet::from_iter(it.take_changed());
            assert_eq!(changed(&mut copies).len(), 4);

            copies.get(&WorldId(1));
            copies.get_mut(&WorldId(2));
            copies.remove(&WorldId(3));
            assert_eq!(changed(&mut copies), [2, 3].map(WorldId).into());

            copies.values_mut().for_each(|_| {});
            assert_eq!(changed(&mut copies).len(), 3);
        });
    }
}
