//! A branch: a run of children, and the keys that separate them.

use std::ops::Range;

use arrayvec::ArrayVec;

use super::layout::{Probe, compare, head};
use super::{Generation, Node};
use crate::limits::{BRANCH_CHILDREN, CACHE_LINE_BYTES};
use crate::prefetch::{prefetch, prefetch_lines};

/// A search first chooses a group of this many heads, which is a cache line.
const GROUP: usize = 8;
/// Stands where there is no separator, and is below no key.
const NO_HEAD: u64 = u64::MAX;

/// Every key under child `n` is below separator `n`, and none under child `n + 1` is.
///
/// The fields are laid out so that a search reads three cache lines: the first, which also has the
/// reference count and the number of children; one group of heads; and a child.
#[derive(Clone)]
#[repr(C)]
pub(crate) struct Branch {
    /// When anything below was last written.
    pub(super) written: Generation,
    /// The last head of each group but the last.
    pivots: [u64; BRANCH_CHILDREN / GROUP - 1],
    pub(super) children: ArrayVec<Node, BRANCH_CHILDREN>,
    /// Starts the heads on a cache line.
    padding: [u64; 2],
    /// The separators' heads, which settle most searches. The last is always [`NO_HEAD`].
    heads: [u64; BRANCH_CHILDREN],
    /// Where each separator ends in `separators`.
    ends: ArrayVec<u32, BRANCH_CHILDREN>,
    separators: Vec<u8>,
}

/// A node, with a key that separates it from its left neighbour.
pub(super) struct Sibling {
    pub(super) separator: Vec<u8>,
    pub(super) node: Node,
}

impl Branch {
    /// Adopts `children`. The first one's separator is not needed here, and goes with the result.
    pub(super) fn over(mut children: impl Iterator<Item = Sibling>) -> Sibling {
        let first = children.next().expect("a branch has children");
        let mut branch = Self {
            written: first.node.written(),
            pivots: [NO_HEAD; _],
            padding: [0; _],
            heads: [NO_HEAD; BRANCH_CHILDREN],
            children: ArrayVec::from_iter([first.node]),
            ends: ArrayVec::new(),
            separators: Vec::new(),
        };
        for child in children {
            branch.written = branch.written.max(child.node.written());
            branch.insert(branch.children.len(), child);
        }
        branch.separators.shrink_to_fit();
        Sibling {
            separator: first.separator,
            node: Node::Branch(branch.into()),
        }
    }

    /// The children, the first of them with the separator that is given.
    pub(super) fn siblings<'a>(&'a self, first: &'a [u8]) -> impl Iterator<Item = Sibling> {
        let separators = (0..self.ends.len()).map(|place| self.separator(place));
        let pairs = [first].into_iter().chain(separators).zip(&self.children);
        pairs.map(|(separator, node)| Sibling {
            separator: separator.to_vec(),
            node: node.clone(),
        })
    }

    /// The place of the child that a key belongs under.
    #[inline(always)]
    pub(super) fn route(&self, Probe { key, head, .. }: Probe<'_>) -> usize {
        // Always the same ten comparisons, so the processor has no branch to guess.
        let start = GROUP * count_below(&self.pivots, head);
        // Whichever child it is, it comes from memory along with the heads and not after them.
        let children = self.children.as_ptr().wrapping_add(start);
        prefetch_lines(children, GROUP * size_of::<Node>() / CACHE_LINE_BYTES);
        let below = start + count_below(&self.heads[start..][..GROUP - 1], head);
        match self.heads[below] == head {
            true => self.route_among_ties(below, key),
            false => below,
        }
    }

    /// Starts to fetch what a search may read before it chooses a child.
    #[inline]
    pub(super) fn prefetch(&self) {
        prefetch(&self.pivots);
        prefetch(&self.heads);
    }

    /// Starts to fetch what a search reads on its way to the child at `place`.
    #[inline]
    pub(super) fn prefetch_way_to(&self, place: usize) {
        prefetch_lines(&raw const self.pivots, 1);
        prefetch_lines(self.heads.as_ptr().wrapping_add(place), 1);
        prefetch_lines(self.children.as_ptr().wrapping_add(place), 1);
    }

    fn route_among_ties(&self, mut low: usize, key: &[u8]) -> usize {
        let rest = &self.heads[low..self.ends.len()];
        let mut high = low + rest.partition_point(|&other| other == self.heads[low]);
        while low < high {
            let middle = (low + high) / 2;
            match compare(self.separator(middle), key).is_le() {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low
    }

    pub(super) fn separator(&self, place: usize) -> &[u8] {
        &self.separators[self.start(place)..self.ends[place] as usize]
    }

    /// Adds a child anywhere but first.
    pub(super) fn insert(&mut self, place: usize, Sibling { separator, node }: Sibling) {
        let start = self.start(place - 1);
        self.heads
            .copy_within(place - 1..BRANCH_CHILDREN - 1, place);
        self.heads[place - 1] = head(&separator);
        self.renew_pivots();
        self.ends.insert(place - 1, start as u32);
        for end in &mut self.ends[place - 1..] {
            *end += separator.len() as u32;
        }
        self.separators.splice(start..start, separator);
        self.children.insert(place, node);
    }

    /// Takes out any child but the first.
    pub(super) fn remove(&mut self, place: usize) -> Sibling {
        let extent: Range<usize> = self.start(place - 1)..self.ends.remove(place - 1) as usize;
        self.heads.copy_within(place.., place - 1);
        self.renew_pivots();
        for end in &mut self.ends[place - 1..] {
            *end -= extent.len() as u32;
        }
        Sibling {
            separator: self.separators.drain(extent).collect(),
            node: self.children.remove(place),
        }
    }

    fn renew_pivots(&mut self) {
        self.pivots = std::array::from_fn(|group| self.heads[(group + 1) * GROUP - 1]);
    }

    fn start(&self, place: usize) -> usize {
        self.ends[..place].last().map_or(0, |&end| end as usize)
    }
}

#[inline(always)]
fn count_below(heads: &[u64], head: u64) -> usize {
    heads.iter().map(|&other| usize::from(other < head)).sum()
}
