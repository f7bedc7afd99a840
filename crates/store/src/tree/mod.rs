//! A copy-on-write B+tree of byte entries, ordered by a key inside each.
//!
//! A clone shares every node, and a write copies only the shared nodes on its way down. Writes also
//! leave their [`Generation`] behind, which is how a snapshot finds what changed since the last one
//! without keeping the old tree to compare with.

mod branch;
mod build;
mod comparison;
mod cursor;
mod difference;
mod hints;
mod layout;
mod leaf;
mod search;
mod spill;
mod sweep;
mod warming;
mod write;

use triomphe::Arc;

use self::branch::Branch;
pub(crate) use self::build::Builder;
pub(crate) use self::cursor::Cursor;
pub(crate) use self::hints::{Aids, Hints, Path};
use self::layout::Probe;
pub(crate) use self::layout::{Layout, compare};
use self::leaf::{Age, Leaf};
pub(crate) use self::sweep::SweptLeaf;
pub use self::sweep::{Span, Sweep};
pub(crate) use self::write::Edit;
use crate::limits::ENTRY_WEIGHT;

/// The span between two checkpoints of one store. It means nothing to any other store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Generation(u32);

impl Generation {
    /// The generation of everything that a store was restored with.
    pub(crate) const RESTORED: Self = Self(0);

    pub(crate) fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

#[derive(Clone)]
pub(crate) struct Tree {
    pub(crate) layout: Layout,
    /// When a migration put it in place. No snapshot from before then has any of it.
    pub(crate) born: Generation,
    /// What its entries take in their leaves. It follows from them alone, and not from its shape.
    pub(crate) weight: u64,
    /// The size of all the leaves that it has copied because a clone shared them.
    pub(crate) copied_bytes: u64,
    root: Node,
}

/// All leaves are at the same depth. Only a root leaf is ever empty.
#[derive(Clone)]
enum Node {
    Leaf(Leaf),
    Branch(Arc<Branch>),
}

impl Tree {
    pub(crate) fn new(layout: Layout) -> Self {
        let root = Node::Leaf(Leaf::new(&[], Age::default()));
        let born = Generation::RESTORED;
        Self {
            layout,
            born,
            weight: 0,
            copied_bytes: 0,
            root,
        }
    }

    /// The lowest key, if there is any.
    #[inline]
    pub(crate) fn first_key(&self) -> Option<&[u8]> {
        (self.weight > 0).then(|| self.root.first_key(self.layout))
    }

    /// The size of the leaf that `key` belongs in.
    pub(crate) fn leaf_bytes(&self, key: &[u8]) -> usize {
        let probe = Probe::new(key);
        let leaf = self.root.descend(|branch| branch.route(probe));
        leaf::size(leaf.len(), leaf.entry_bytes())
    }

    /// The same, unless that has been written in this generation.
    #[inline]
    pub(crate) fn unwritten_bytes(&self, key: &[u8], now: Generation) -> usize {
        let probe = Probe::new(key);
        let leaf = self.root.descend(|branch| branch.route(probe));
        match leaf.age().marked == now {
            true => 0,
            false => leaf::size(leaf.len(), leaf.entry_bytes()),
        }
    }
}

#[inline]
pub(crate) fn weigh(entry_bytes: usize) -> u64 {
    (entry_bytes + ENTRY_WEIGHT) as u64
}

impl Node {
    #[inline]
    fn descend(&self, choose: impl Fn(&Branch) -> usize) -> &Leaf {
        let mut node = self;
        loop {
            match node {
                Self::Leaf(leaf) => return leaf,
                Self::Branch(branch) => node = &branch.children[choose(branch)],
            }
        }
    }

    /// Starts to fetch what a search of it reads first.
    #[inline]
    fn prefetch(&self) {
        match self {
            Self::Leaf(leaf) => leaf.prefetch(),
            Self::Branch(branch) => branch.prefetch(),
        }
    }

    fn leaf(&self) -> &Leaf {
        match self {
            Self::Leaf(leaf) => leaf,
            Self::Branch(_) => unreachable!("all leaves are at the same depth"),
        }
    }

    fn leaf_mut(&mut self) -> &mut Leaf {
        match self {
            Self::Leaf(leaf) => leaf,
            Self::Branch(_) => unreachable!("all leaves are at the same depth"),
        }
    }

    fn first_key(&self, layout: Layout) -> &[u8] {
        layout.key(self.descend(|_| 0).entry(0))
    }

    fn last_key(&self, layout: Layout) -> &[u8] {
        let leaf = self.descend(|branch| branch.children.len() - 1);
        layout.key(leaf.entry(leaf.len() - 1))
    }

    /// When anything in or under the node was last written.
    fn written(&self) -> Generation {
        match self {
            Self::Leaf(leaf) => leaf.age().marked,
            Self::Branch(branch) => branch.written,
        }
    }
}
