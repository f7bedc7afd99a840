//! What a mirror and a trail need of a tree in order to fetch its nodes ahead of time.

use arrayvec::ArrayVec;

use super::hints::Path;
use super::layout::Probe;
use super::{Generation, Node, Tree, leaf};
use crate::trail::{Level, Stop};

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
            node.leaf().prefetch_entry(probe.tag());
        }
    }

    /// Starts to fetch the lowest entry.
    #[inline]
    pub(crate) fn warm_first(&self) {
        if self.weight > 0 {
            self.root.descend(|_| 0).prefetch_first();
        }
    }

    /// Starts to fetch one level of the way to a stop, which may be of another tree.
    #[inline(always)]
    pub(crate) fn warm_stop(&self, stop: Stop, level: Level) {
        let depth = stop
            .depth
            .saturating_sub(matches!(level, Level::Branch).into());
        match (level, self.node_at(stop.path(), depth)) {
            (Level::Branch, Some((Node::Branch(branch), mut rest))) => {
                branch.prefetch_way_to(rest.take_child());
            }
            (Level::Leaf, Some((Node::Leaf(leaf), _))) => leaf.prefetch(),
            (Level::Entry, Some((Node::Leaf(leaf), rest))) => match stop.tag {
                Stop::WHOLE_LEAF => leaf.prefetch_all(),
                tag => leaf.prefetch_entry_near(rest.entry(), tag),
            },
            _ => {}
        }
    }

    #[cfg(test)]
    pub(crate) fn entries_at_stop(&self, stop: Stop) -> Vec<&[u8]> {
        let leaves = self.node_at(stop.path(), stop.depth).into_iter();
        Vec::from_iter(leaves.flat_map(|(node, _)| node.leaf().entries_tagged(stop.tag)))
    }

    /// The node that is so far along a path, and the rest of the path.
    #[inline(always)]
    fn node_at(&self, mut path: Path, depth: u8) -> Option<(&Node, Path)> {
        let mut node = &self.root;
        for _ in 0..depth {
            let Node::Branch(branch) = node else {
                return None;
            };
            node = branch.children.get(path.take_child())?;
        }
        Some((node, path))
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
