//! The node's copies, and the table of [rows](Row) that act for those which cruise.
//!
//! A row must be folded into its copy before anything reads or changes that copy. This file is the only way to a copy,
//! and makes sure of that by ownership: a row that has been used *holds its copy*, and gives it up only by folding.
//! A row is void once its copy has been changed, so one that was lent for a change is made afresh before its next use.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::{Index, RangeBounds};

use reprise_types::WorldId;
use reprise_types::probe::planted;
use rustc_hash::FxHashMap;

use crate::copy::WorldCopy;
use crate::copy::express::CopyRow;

#[derive(Default)]
pub(super) struct Copies {
    /// A place is empty while the world's row holds the copy.
    places: BTreeMap<WorldId, Place>,
    rows: RefCell<Rows>,
    /// The worlds whose copies may have changed since their rows were made. It may have repeats.
    lent: Vec<WorldId>,
}

type Place = OnceCell<Box<WorldCopy>>;
type Rows = FxHashMap<WorldId, Slot>;

struct Slot {
    row: CopyRow,
    /// The copy, if the row may have news for it.
    unfolded: Option<Box<WorldCopy>>,
}

fn folded<'a>(world: WorldId, place: &'a Place, rows: &RefCell<Rows>) -> &'a WorldCopy {
    place.get_or_init(|| {
        let mut rows = rows.borrow_mut();
        let slot = rows.get_mut(&world).expect("a row holds the copy");
        let mut copy = slot.unfolded.take().expect("a row holds the copy");
        copy.fold(&mut slot.row);
        copy
    })
}

fn folded_mut<'a>(world: WorldId, place: &'a mut Place, rows: &RefCell<Rows>) -> &'a mut WorldCopy {
    folded(world, place, rows);
    place.get_mut().expect("it has just been folded")
}

impl Copies {
    pub(super) fn get(&self, world: &WorldId) -> Option<&WorldCopy> {
        Some(folded(*world, self.places.get(world)?, &self.rows))
    }

    pub(super) fn get_mut(&mut self, world: &WorldId) -> Option<&mut WorldCopy> {
        let place = self.places.get_mut(world)?;
        if self.lent.last() != Some(world) {
            self.lent.push(*world);
        }
        Some(folded_mut(*world, place, &self.rows))
    }

    pub(super) fn range(
        &self,
        worlds: impl RangeBounds<WorldId>,
    ) -> impl Iterator<Item = (&WorldId, &WorldCopy)> {
        let places = self.places.range(worlds);
        places.map(|(world, place)| (world, folded(*world, place, &self.rows)))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&WorldId, &WorldCopy)> {
        self.range(..)
    }

    pub(super) fn values(&self) -> impl Iterator<Item = &WorldCopy> {
        self.iter().map(|it| it.1)
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (&WorldId, &mut WorldCopy)> {
        self.lent.extend(self.rows.get_mut().keys());
        let (places, rows) = (self.places.iter_mut(), &self.rows);
        places.map(move |(world, place)| (world, folded_mut(*world, place, rows)))
    }

    pub(super) fn values_mut(&mut self) -> impl Iterator<Item = &mut WorldCopy> {
        self.iter_mut().map(|it| it.1)
    }

    /// The worlds that have copies, with no way to those.
    pub(super) fn worlds(&self) -> &BTreeMap<WorldId, impl Sized + use<>> {
        &self.places
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = &WorldId> {
        self.places.keys()
    }

    pub(super) fn contains_key(&self, world: &WorldId) -> bool {
        self.places.contains_key(world)
    }

    pub(super) fn len(&self) -> usize {
        self.places.len()
    }

    pub(super) fn insert(&mut self, world: WorldId, copy: Box<WorldCopy>) {
        let earlier = self.places.insert(world, copy.into());
        assert!(earlier.is_none(), "a node has one copy of a world");
    }

    pub(super) fn remove(&mut self, world: &WorldId) -> Option<Box<WorldCopy>> {
        self.get(world)?;
        self.rows.get_mut().remove(world);
        self.places.remove(world)?.into_inner()
    }

    /// The world's row, if it cruises. The copy cannot be reached again but by a fold.
    pub(super) fn row(&mut self, world: WorldId) -> Option<&mut CopyRow> {
        self.renew_rows();
        let slot = self.rows.get_mut().get_mut(&world)?;
        if slot.unfolded.is_none() {
            slot.unfolded = self.places.get_mut(&world).and_then(OnceCell::take);
        }
        Some(&mut slot.row)
    }

    /// Replaces the rows of the copies that have been lent. It costs least while those are still in the cache.
    pub(super) fn renew_rows(&mut self) {
        while let Some(world) = self.lent.pop() {
            let (row, unfolded) = (self.get(&world).and_then(WorldCopy::row), None);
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

    /// For a planted bug: takes every copy back without what its row has done.
    pub(super) fn skip_folds(&mut self) {
        for (world, slot) in self.rows.get_mut().drain() {
            (self.places).extend(slot.unfolded.map(|copy| (world, copy.into())));
        }
    }
}

impl Index<&WorldId> for Copies {
    type Output = WorldCopy;

    fn index(&self, world: &WorldId) -> &WorldCopy {
        self.get(world).expect("the world has a copy")
    }
}
