//! Remembering where in the trees a transaction read, so that the next one like it need not wait.
//!
//! A lookup in a large table is a chain of cache misses, each of which must end before the next can
//! begin. But a player's next move reads much the same rows as their last. So those are fetched for several
//! transactions together, a [`Level`] at a time, and are then found by the same paths with no search.
//!
//! A trail holds paths and not addresses, since every node that is written after a frozen view moves. It is only
//! ever a hint: a path that has gone stale fetches something useless, and nothing that can be observed depends on any.

use std::cell::{Cell, RefCell};

use reprise_types::{IndexId, TableId};

use crate::Tables;
use crate::limits::{PREFETCHED_STOPS, TRAIL_STOPS};
use crate::tree::Path;

/// The places that a transaction's first lookups read.
#[derive(Default)]
#[repr(C)] // Keeps the length beside the stops that are always used.
pub struct Trail {
    length: Cell<usize>,
    stops: [Cell<Stop>; TRAIL_STOPS],
}

/// The places that any number of lookups read.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Lookups(Vec<Stop>);

/// Where a store notes its lookups.
#[derive(Default)]
pub(crate) struct Recorder {
    pub(crate) trail: Box<Trail>,
    /// Only a store that runs calls ahead of their turn keeps them all.
    pub(crate) all: Option<RefCell<Lookups>>,
}

/// A part of the way to a row. To find where it is in memory, the part before it must be read.
#[derive(Clone, Copy)]
pub(crate) enum Level {
    /// The branch above the leaf.
    Branch,
    /// What a search of the leaf reads first.
    Leaf,
    /// The row, or the entry of an index.
    Entry,
}

impl Level {
    const ALL: [Self; 3] = [Self::Branch, Self::Leaf, Self::Entry];
}

/// The end of one lookup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Stop {
    /// The start of the path to its entry, which is all of it under five branches, and reaches the leaf under six.
    path: u32,
    /// The table, and under it the index.
    tree: u16,
    /// How many branches are above the leaf.
    pub(crate) depth: u8,
    /// That of its key, or [`WHOLE_LEAF`](Self::WHOLE_LEAF).
    pub(crate) tag: u8,
}

impl Trail {
    /// Starts to bring all that they read into the cache. They go down a level at a time, and so wait for memory at once.
    pub fn follow_each(trails: &[&Self], tables: &Tables) {
        for level in Level::ALL {
            for trail in trails {
                for stop in &trail.stops[..trail.length.get()] {
                    stop.get().warm(tables, level);
                }
            }
        }
    }

    /// Makes room for the next transaction's reads. Each tries the path of the stop that it replaces, before it searches.
    #[inline]
    pub fn clear(&mut self) {
        self.length.set(0);
    }
}

impl Lookups {
    /// How many there are.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the first of some others, until it has `most`.
    pub fn extend_to(&mut self, most: usize, others: &Self) {
        let room = most.saturating_sub(self.len());
        self.0.extend(others.0.iter().take(room));
    }

    /// Brings all that they read into the cache. Many go down a level at a time, and so wait for memory at once.
    pub fn prefetch(&self, tables: &Tables) {
        for stops in self.0.chunks(PREFETCHED_STOPS) {
            for level in Level::ALL {
                stops.iter().for_each(|stop| stop.warm(tables, level));
            }
        }
    }
}

impl Recorder {
    /// The stop that the next will take the place of.
    #[inline]
    pub(crate) fn upcoming(&self) -> Option<Stop> {
        self.trail.stops.get(self.trail.length.get()).map(Cell::get)
    }

    /// Notes a lookup that needed no search.
    #[inline]
    pub(crate) fn retrace(&self, stop: Stop) {
        let Trail { length, stops } = &*self.trail;
        if let Some(place) = stops.get(length.get()) {
            place.set(stop);
            length.update(|length| length + 1);
        }
    }

    #[inline]
    pub(crate) fn note(&self, stop: Stop) {
        self.retrace(stop);
        if let Some(all) = &self.all {
            Self::keep(all, stop);
        }
    }

    #[cold]
    fn keep(all: &RefCell<Lookups>, stop: Stop) {
        all.borrow_mut().0.push(stop);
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
            tree: Self::tree(table, index),
            depth: depth as u8,
            tag,
        }
    }

    #[inline(always)]
    fn tree(table: TableId, index: IndexId) -> u16 {
        table.0.wrapping_mul(Self::INDEXES) | index.0
    }

    #[inline(always)]
    pub(crate) fn is_for(self, table: TableId, index: IndexId, tag: u8) -> bool {
        (self.tree, self.tag) == (Self::tree(table, index), tag)
    }

    #[inline(always)]
    pub(crate) fn path(self) -> Path {
        Path::starting(self.path)
    }

    #[inline(always)]
    fn warm(self, tables: &Tables, level: Level) {
        let table = tables.tables.get(usize::from(self.tree / Self::INDEXES));
        let index = usize::from(self.tree % Self::INDEXES);
        if let Some(tree) = table.and_then(|it| it.trees.get(index)) {
            tree.warm_stop(self, level);
        }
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
        let (tree, recorder) = (builder.finish(), Recorder::default());
        let aids = Aids {
            hints: &Hints::default(),
            table: TableId(0),
            index: IndexId::PRIMARY,
            recorder: Some(&recorder),
        };
        for key in 1..100_u32 {
            tree.get(&(key * 1000).to_be_bytes(), Some(aids)).unwrap();
        }
        (tree, *recorder.trail)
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
    fn a_trail_has_the_rows_that_a_hint_led_to_and_leads_the_next_reads_with_no_search() {
        let (tree, _) = read_tree();
        let (kept, mut recorder) = (Hints::default(), Recorder::default());
        // Returns how many stops were noted, and how many searches made.
        let read = |hints: &Hints, recorder: &mut Recorder| {
            recorder.trail.clear();
            recorder.all = Some(RefCell::default());
            let aids = Aids {
                hints,
                table: TableId(0),
                index: IndexId::PRIMARY,
                recorder: Some(recorder),
            };
            for key in [10_u32, 70_000, 150_000] {
                tree.get(&key.to_be_bytes(), Some(aids)).unwrap();
            }
            let searches = recorder.all.take().unwrap().into_inner().len();
            (recorder.trail.length.get(), searches)
        };

        assert_eq!(read(&kept, &mut Recorder::default()), (3, 3));
        assert_eq!(read(&kept, &mut recorder), (3, 0));
        assert_eq!(read(&Hints::default(), &mut recorder), (3, 0));
    }

    #[test]
    fn a_trail_can_be_followed_once_its_tree_has_shrunk_or_its_table_has_gone() {
        let (_, trail) = read_tree();
        let no_tables = crate::Store::new(Default::default()).freeze();
        for level in Level::ALL {
            Tree::new(LAYOUT).warm_stop(trail.stops[0].get(), level);
        }
        Trail::follow_each(&[&trail], &no_tables);
        assert!(
            Tree::new(LAYOUT)
                .entries_at_stop(trail.stops[0].get())
                .is_empty()
        );
    }
}
