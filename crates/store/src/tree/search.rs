//! Finding a key in a tree: by the path that led to it before, or else by a search.

use arrayvec::ArrayVec;

use super::hints::{Aids, Path};
use super::layout::Probe;
use super::{Node, Tree};
use crate::limits::{MAX_DEPTH, SCAN_BATCH_ROWS};

/// An entry, and the way to it. The way is good until an entry is added to the tree or removed.
pub(crate) type Found<'a> = (Path, &'a [u8]);

impl Tree {
    /// The value that goes with `key`.
    pub(crate) fn get(&self, key: &[u8], aids: Option<Aids<'_>>) -> Option<&[u8]> {
        let (_, entry) = self.find(key, aids)?;
        Some(self.layout.value(entry))
    }

    /// The entry that has `key`.
    #[inline(always)]
    pub(crate) fn find(&self, key: &[u8], aids: Option<Aids<'_>>) -> Option<Found<'_>> {
        let probe = Probe::new(key);
        let Some(aids) = aids else {
            return self.search(probe).1;
        };
        let (hint, tag) = (aids.hints.of(aids.table, probe), probe.tag());
        let known = aids.expected(tag).or_else(|| hint.get());
        if let Some((depth, found)) = known.and_then(|path| self.follow(path, probe)) {
            aids.recorder
                .inspect(|it| it.retrace(aids.stop(found.0, depth, tag)));
            hint.set(found.0);
            return Some(found);
        }
        let ((to_leaf, depth), found) = self.search(probe);
        let path = found.map_or(to_leaf, |(path, _)| path);
        aids.recorder
            .inspect(|it| it.note(aids.stop(path, depth, tag)));
        found.inspect(|_| hint.set(path))
    }

    /// Replaces each key, all of which must be there, with its value.
    ///
    /// A search in a large tree is a chain of cache misses. These searches go down a level at a time,
    /// side by side, so that all of them wait for memory at once.
    pub(crate) fn get_each<'a>(&'a self, keys: &mut [&'a [u8]]) {
        let start = |key: &&'a [u8]| (Probe::new(key), &self.root);
        let mut searches: ArrayVec<_, SCAN_BATCH_ROWS> = keys.iter().map(start).collect();
        while let Some((_, Node::Branch(_))) = searches.first() {
            for (probe, node) in &mut searches {
                if let Node::Branch(branch) = node {
                    *node = &branch.children[branch.route(*probe)];
                }
            }
            searches.iter().for_each(|(_, node)| node.prefetch());
        }
        for (probe, node) in &searches {
            node.leaf().prefetch_entry(probe.tag());
        }
        for (key, (probe, node)) in keys.iter_mut().zip(searches) {
            let found = node.leaf().find(self.layout, probe);
            *key = (self.layout).value(found.expect("an index names only rows that exist").1);
        }
    }

    /// The same, and then notes where each was, by a second search that finds everything in the cache.
    #[cold]
    pub(crate) fn get_and_note_each<'a>(&'a self, keys: &mut [&'a [u8]], aids: Aids<'_>) {
        let sought: ArrayVec<_, SCAN_BATCH_ROWS> = keys.iter().copied().collect();
        self.get_each(keys);
        for key in sought {
            self.find(key, Some(aids));
        }
    }

    /// The entry at the end of any path, if there is one and it has the key, and how many branches are above it.
    #[inline(always)]
    fn follow(&self, path: Path, probe: Probe<'_>) -> Option<(usize, Found<'_>)> {
        let (mut node, mut rest, mut depth) = (&self.root, path, 0);
        loop {
            match node {
                Node::Branch(branch) => node = branch.children.get(rest.take_child())?,
                Node::Leaf(leaf) => {
                    let entry = leaf.entry_with(self.layout, rest.entry(), probe)?;
                    return Some((depth, (path, entry)));
                }
            }
            depth += 1;
        }
    }

    /// The way to the leaf that a key belongs in, with its length, and the key's entry.
    #[inline(always)]
    fn search(&self, probe: Probe<'_>) -> ((Path, usize), Option<Found<'_>>) {
        let (mut node, mut path, mut depth) = (&self.root, Path::default(), 0);
        let leaf = loop {
            match node {
                Node::Leaf(leaf) => break leaf,
                Node::Branch(branch) => {
                    let place = branch.route(probe);
                    (node, path) = (&branch.children[place], path.then(depth, place));
                    depth += 1;
                }
            }
        };
        assert!(depth <= MAX_DEPTH, "no memory holds so deep a tree");
        let found = leaf.find(self.layout, probe);
        let found = found.map(|(place, entry)| (path.then(depth, place), entry));
        ((path, depth), found)
    }
}
