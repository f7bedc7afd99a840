//! Where keys were last found, so that finding them again takes no search.
//!
//! A hint is a [`Path`] through a tree, and is believed only if the entry at its end has the key.
//! So no write, split or frozen view has to keep hints right, and a wrong one costs only time.

use std::cell::Cell;

use reprise_types::{IndexId, TableId};

use super::layout::{MIX, Probe};
use crate::limits::{BRANCH_CHILDREN, HINTS, LEAF_ENTRIES, MAX_DEPTH};
use crate::trail::{Recorder, Stop};

/// The place of a child in each branch from the root down, and then that of an entry in its leaf.
#[derive(Clone, Copy, Default)]
pub(crate) struct Path(u64);

/// A fixed number of paths, each kept under a hash of its tree and its key.
pub(crate) struct Hints([Cell<u64>; HINTS]);

/// The place in [`Hints`] for one key of one tree. Other keys share it.
#[derive(Clone, Copy)]
pub(super) struct Hint<'a> {
    cell: &'a Cell<u64>,
    /// More of the hash, which nearly always tells this key's path from another's.
    check: u16,
}

/// What makes a lookup faster than it would be alone, and learns from it.
#[derive(Clone, Copy)]
pub(crate) struct Aids<'a> {
    pub(crate) hints: &'a Hints,
    /// Whose tree it is, since many tables have the same keys.
    pub(crate) table: TableId,
    pub(crate) index: IndexId,
    pub(crate) recorder: Option<&'a Recorder>,
}

const STEP_BITS: u32 = BRANCH_CHILDREN.ilog2();
const _: () = assert!(MAX_DEPTH as u32 * STEP_BITS + LEAF_ENTRIES.ilog2() <= u64::BITS);

impl Aids<'_> {
    /// Whether every lookup is to be noted, and not only those that a trail is for.
    #[inline]
    pub(crate) fn keeps_all(&self) -> bool {
        self.recorder.is_some_and(|it| it.all.is_some())
    }

    /// Where the last transaction like this one found its key at this point, if that key may be the same.
    #[inline(always)]
    pub(super) fn expected(&self, tag: u8) -> Option<Path> {
        let stop = self.recorder?.upcoming()?;
        stop.is_for(self.table, self.index, tag)
            .then(|| stop.path())
    }

    #[inline(always)]
    pub(super) fn stop(&self, path: Path, depth: usize, tag: u8) -> Stop {
        Stop::new(self.table, self.index, path, depth, tag)
    }
}

impl Path {
    /// Goes on to the child or entry at `place`, from a node that has `depth` branches above it.
    #[inline(always)]
    pub(super) fn then(self, depth: usize, place: usize) -> Self {
        Self(self.0 | (place as u64) << (depth as u32 * STEP_BITS))
    }

    #[inline(always)]
    pub(crate) fn start(self) -> u32 {
        self.0 as u32
    }

    #[inline(always)]
    pub(crate) fn starting(start: u32) -> Self {
        Self(start.into())
    }

    /// Takes off the place of the next child.
    #[inline(always)]
    pub(super) fn take_child(&mut self) -> usize {
        let place = self.0 as usize % BRANCH_CHILDREN;
        self.0 >>= STEP_BITS;
        place
    }

    /// The place of the entry, once every child has been taken.
    #[inline(always)]
    pub(super) fn entry(self) -> usize {
        self.0 as usize
    }
}

impl Default for Hints {
    fn default() -> Self {
        // This path leads nowhere. All zeros would be a good hint for a key that no one has read.
        Self([const { Cell::new(u64::MAX) }; HINTS])
    }
}

impl Hints {
    #[inline(always)]
    pub(super) fn of(&self, table: TableId, probe: Probe<'_>) -> Hint<'_> {
        let hash = probe.hash() ^ u64::from(table.0).wrapping_mul(MIX);
        Hint {
            cell: &self.0[(hash >> 40) as usize % HINTS],
            check: (hash >> 24) as u16,
        }
    }
}

impl Hint<'_> {
    #[inline(always)]
    pub(super) fn get(self) -> Option<Path> {
        let bits = self.cell.get();
        (bits as u16 == self.check).then_some(Path(bits >> u16::BITS))
    }

    /// A path that is too long to keep loses its end, and is then just a wrong hint.
    #[inline(always)]
    pub(super) fn set(self, path: Path) {
        self.cell.set(path.0 << u16::BITS | u64::from(self.check));
    }
}
