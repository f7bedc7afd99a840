//! One pass over a frozen tree that lets go of each node as it passes, so that the memory which
//! only this view holds is freed along the way.

use reprise_types::{IndexId, Malformed, TableId, probe};

use super::layout::{Layout, Probe};
use super::leaf::Leaf;
use super::{Branch, Generation, Node, Tree};

/// The entries of one index, to be taken once, in order.
///
/// An entry is the bytes that the index keeps for one row. `crates/snapshot/README.md` describes them.
pub struct Sweep {
    layout: Layout,
    born: Generation,
    /// What is left, the lowest keys last.
    nodes: Vec<Node>,
    /// How many entries of the last node have been taken, if it is a leaf.
    taken: usize,
}

/// A leaf that a [`Sweep`] has let go of.
pub(crate) struct SweptLeaf {
    leaf: Leaf,
    layout: Layout,
}

/// A stretch of a [`Sweep`].
#[derive(Clone, Copy, Debug)]
pub enum Span<'a> {
    /// An entry that may be new or different.
    Written {
        /// What orders it.
        key: &'a [u8],
        /// All of it.
        entry: &'a [u8],
    },
    /// Entries that are as they were, with none gone from between them. Nor has any gone from
    /// between two such spans that follow each other.
    Unchanged {
        /// The first one's key.
        first: &'a [u8],
        /// The last one's key.
        last: &'a [u8],
    },
}

impl Tree {
    pub(crate) fn into_sweep(self) -> Sweep {
        let is_empty = matches!(&self.root, Node::Leaf(leaf) if leaf.len() == 0);
        Sweep {
            layout: self.layout,
            born: self.born,
            nodes: if is_empty { vec![] } else { vec![self.root] },
            taken: 0,
        }
    }
}

impl Sweep {
    /// Takes at most a leaf's worth of work, of the entries below the key `until`, and says whether
    /// there was any. Entries are `Unchanged` only if they have been since generation `since` ended.
    pub fn advance(
        &mut self,
        since: Option<Generation>,
        until: Option<&[u8]>,
        mut visit: impl FnMut(Span<'_>),
    ) -> bool {
        let layout = self.layout;
        let since =
            since.filter(|&since| since >= self.born || probe::planted("patch-converted-tree"));
        while let Some(node) = self.nodes.last() {
            let is_old = since.is_some_and(|since| node.written() <= since);
            let is_below = || until.is_none_or(|until| node.last_key(layout) < until);
            if is_old && self.taken == 0 && is_below() {
                let (first, last) = (node.first_key(layout), node.last_key(layout));
                visit(Span::Unchanged { first, last });
                self.nodes.pop();
                return true;
            }

            let Node::Leaf(leaf) = node else {
                self.open_branch();
                continue;
            };
            let start = self.taken;
            let end = until.map_or(leaf.len(), |until| {
                leaf.rank(layout, Probe::new(until)).max(start)
            });
            visit_leaf(leaf, start..end, layout, since, visit);
            self.taken = end;
            if end == leaf.len() {
                self.nodes.pop();
                self.taken = 0;
            }
            return end > start;
        }
        false
    }

    /// Takes the next leaf's entries, checking on the way that a search would find each of them.
    pub(crate) fn inspect(
        &mut self,
        visit: impl FnMut(&[u8]) -> Result<(), Malformed>,
    ) -> Result<bool, Malformed> {
        let leaf = self.next_leaf()?;
        leaf.map_or(Ok(false), |it| it.inspect(visit).map(|()| true))
    }

    /// Takes the next leaf, checking on the way that a search would be led to it.
    pub(crate) fn next_leaf(&mut self) -> Result<Option<SweptLeaf>, Malformed> {
        while let Some(Node::Branch(branch)) = self.nodes.last() {
            if !branch.routes_well(self.layout) {
                return Err(Malformed("a branch leads searches astray"));
            }
            self.open_branch();
        }

        let Some(Node::Leaf(leaf)) = self.nodes.pop() else {
            return Ok(None);
        };
        let layout = self.layout;
        Ok(Some(SweptLeaf { leaf, layout }))
    }

    fn open_branch(&mut self) {
        if let Some(Node::Branch(branch)) = self.nodes.pop() {
            self.nodes.extend(branch.children.iter().rev().cloned());
        }
    }
}

impl SweptLeaf {
    /// Leaves of one index have the same only if they have the same entries, tags and order.
    pub(crate) fn checksum(&self, table: TableId, index: IndexId) -> u64 {
        (self.leaf).checksum(u32::from(table.0) << 16 | u32::from(index.0))
    }

    pub(crate) fn entry_bytes(&self) -> usize {
        self.leaf.entry_bytes()
    }

    /// Its first and last entries.
    pub(crate) fn ends(&self) -> Option<[&[u8]; 2]> {
        let last = self.leaf.len().checked_sub(1)?;
        Some([0, last].map(|place| self.leaf.entry(place)))
    }

    /// Visits its entries, checking that a search of the leaf would find each of them.
    pub(crate) fn inspect(
        &self,
        mut visit: impl FnMut(&[u8]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        for item in self.leaf.items() {
            visit(item.entry)?;
            if item.tag != Probe::new(self.layout.key(item.entry)).tag() {
                return Err(Malformed("a leaf hides an entry from searches"));
            }
        }
        Ok(())
    }
}

impl Branch {
    /// Whether a search for any child's keys is led to that child.
    pub(super) fn routes_well(&self, layout: Layout) -> bool {
        self.children.iter().enumerate().all(|(place, child)| {
            self.route(Probe::new(child.first_key(layout))) == place
                && self.route(Probe::new(child.last_key(layout))) == place
        })
    }
}

fn visit_leaf(
    leaf: &Leaf,
    mut places: std::ops::Range<usize>,
    layout: Layout,
    since: Option<Generation>,
    mut visit: impl FnMut(Span<'_>),
) {
    let is_old = |place| since.is_some_and(|since| leaf.written(place) <= since);
    let key_at = |place| layout.key(leaf.entry(place));
    while let Some(place) = places.next() {
        if is_old(place) {
            places.start += places.clone().take_while(|&next| is_old(next)).count();
            let (first, last) = (key_at(place), key_at(places.start - 1));
            visit(Span::Unchanged { first, last });
        } else {
            let (key, entry) = (key_at(place), leaf.entry(place));
            visit(Span::Written { key, entry });
        }
    }
}
