//! What a mirror needs of a tree in order to follow many changes quickly.

use arrayvec::ArrayVec;

use super::hints::Path;
use super::layout::Probe;
use super::{Generation, Node, Tree, leaf};

/// More searches than this would push each other's nodes out of the cache.
const MAX_WARMED: usize = 32;

impl Tree {
    /// Brings what searches for these keys will read into the cache. They go down a level at a time, so
    /// that all of them wait for memory at once.
    pub(crate) fn warm_each<'a>(keys: impl Iterator<Item = (&'a Self, &'a [u8])>) {
        let searches = keys
            .take(MAX_WARMED)
            .map(|(tree, key)| (Probe::new(key), &tree.root));
        let mut searches: ArrayVec<_, MAX_WARMED> = searches.collect();
        let mut has_branch = true;
        while std::mem::take(&mut has_branch) {
            for (probe, node) in &mut searches {
                if let Node::Branch(branch) = node {
                    *node = &branch.children[branch.route(*probe)];
                    node.prefetch();
                    has_branch = true;
                }
            }
        }
        for (probe, node) in &searches {
            node.leaf().prefetch_entry(*probe);
        }
    }

    /// As [`unwritten_bytes`](Self::unwritten_bytes), for the leaf at the end of a path.
    #[inline]
    pub(crate) fn unwritten_bytes_at(&self, mut path: Path, now: Generation) -> usize {
        let mut node = &self.root;
        while let Node::Branch(branch) = node {
            node = &branch.children[path.take_child()];
        }
        let leaf = node.leaf();
        usize::from(leaf.age().marked != now) * leaf::size(leaf.len(), leaf.entry_bytes())
    }
}
