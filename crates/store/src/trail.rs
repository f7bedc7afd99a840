//! Remembering where in the trees a transaction read, so that the next one like it need not wait.
//!
//! A lookup in a large table is a chain of cache misses, each of which must end before the next can
//! begin. But a player's next move reads much the same rows as their last. So those are fetched while earlier
//! transactions run, a [`Level`] during each.
//!
//! A trail holds paths and not addresses, since every node that is written after a frozen view moves. It is only
//! ever a hint: a path that has gone stale fetches something useless, and nothing that can be observed depends on any.

use std::cell::Cell;

use reprise_types::{IndexId, TableId};

use crate::Tables;
use crate::limits::TRAIL_STOPS;
use crate::tree::Path;

/// The places that a transaction's first lookups read.
#[derive(Clone, Default)]
#[repr(C)] // Keeps the length beside the stops that are always used.
pub struct Trail {
    length: Cell<usize>,
    stops: [Cell<Stop>; TRAIL_STOPS],
}

/// A part of the way to a row. To find where it is in memory, the part before it must be read.
#[derive(Clone, Copy)]
pub enum Level {
    /// The branch above the leaf.
    Branch,
    /// What a search of the leaf reads first.
    Leaf,
    /// The row, or the entry of an index.
    Entry,
}

/// The end of one lookup.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stop {
    /// The start of the path to its leaf, which is all of it in a tree of up to a billion leaves.
    path: u32,
    /// The table, and under it the index.
    tree: u16,
    /// How many branches are above the leaf.
    pub(crate) depth: u8,
    /// That of its key, or [`WHOLE_LEAF`](Self::WHOLE_LEAF).
    pub(crate) tag: u8,
}

impl Trail {
    /// Starts to bring one level of all that was read into the cache.
    #[inline(always)]
    pub fn follow(&self, tables: &Tables, level: Level) {
        for stop in self.stops[..self.length.get()].iter().map(Cell::get) {
            let table = tables.tables.get(usize::from(stop.tree / Stop::INDEXES));
            let index = usize::from(stop.tree % Stop::INDEXES);
            if let Some(tree) = table.and_then(|it| it.trees.get(index)) {
                tree.warm_stop(stop, level);
            }
        }
    }

    /// Makes room for the next transaction's reads.
    #[inline]
    pub fn clear(&mut self) {
        self.length.set(0);
    }

    #[inline]
    pub(crate) fn note(&self, stop: Stop) {
        if let Some(place) = self.stops.get(self.length.get()) {
            place.set(stop);
            self.length.update(|length| length + 1);
        }
    }
}

impl Stop {
    /// For a scan, which may look anywhere in its leaf. The few keys that have this tag fetch more than they need.
    pub(crate) const WHOLE_LEAF: u8 = u8::MAX;
    const INDEXES: u16 = 32;

    #[inline(always)]
    pub(crate) fn new(table: TableId, index: IndexId, path: Path, depth: usize, tag: u8) -> Self {
        Self {
            path: path.start(),
            tree: table.0.wrapping_mul(Self::INDEXES) | index.0,
            depth: depth as u8,
            tag,
        }
    }

    #[inline(always)]
    pub(crate) fn path(self) -> Path {
        Path::starting(self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tree::{Aids, Builder, Edit, Generation, Hints, Layout, Tree};

    const LAYOUT: Layout = Layout::Fixed {
        key_end: 4,
        value_start: 0,
    };

    /// A tree of even keys, and the trail of reading every thousandth number.
    fn read_tree() -> (Tree, Trail) {
        let mut builder = Builder::new(LAYOUT, Generation::RESTORED);
        (0..100_000_u32).for_each(|key| builder.push(&(2 * key).to_be_bytes()));
        let (tree, trail) = (builder.finish(), Trail::default());
        let aids = Aids {
            hints: &Hints::default(),
            table: TableId(0),
            index: IndexId::PRIMARY,
            trail: Some(&trail),
        };
        for key in 1..100_u32 {
            tree.get(&(key * 1000).to_be_bytes(), Some(aids)).unwrap();
        }
        (tree, trail)
    }

    #[test]
    fn a_trail_leads_to_the_first_rows_that_were_read_even_once_their_leaves_have_been_copied() {
        let (mut tree, trail) = read_tree();
        let _frozen = tree.clone();
        for (key, stop) in (1000_u32..).step_by(1000).zip(&trail.stops) {
            tree.write(&(key - 2).to_be_bytes(), Generation::RESTORED, |_| {
                Edit::Remove
            });
            assert!(
                tree.entries_at_stop(stop.get())
                    .contains(&&key.to_be_bytes()[..])
            );
        }
    }

    #[test]
    fn a_trail_can_be_followed_once_its_tree_has_shrunk_or_its_table_has_gone() {
        let (_, trail) = read_tree();
        let no_tables = crate::Store::new(Default::default()).freeze();
        for level in [Level::Branch, Level::Leaf, Level::Entry] {
            Tree::new(LAYOUT).warm_stop(trail.stops[0].get(), level);
            trail.follow(&no_tables, level);
        }
        assert!(
            Tree::new(LAYOUT)
                .entries_at_stop(trail.stops[0].get())
                .is_empty()
        );
    }
}
