//! Walking a tree's entries in order, in either direction.

use arrayvec::ArrayVec;
use reprise_types::{IndexId, TableId};

use super::branch::Branch;
use super::layout::Probe;
use super::leaf::Leaf;
use super::{Node, Path, Tree};
use crate::limits::MAX_DEPTH;
use crate::trail::Stop;

/// A gap between two entries.
pub(crate) struct Cursor<'a> {
    path: ArrayVec<(&'a Branch, usize), MAX_DEPTH>,
    leaf: &'a Leaf,
    /// How many of the leaf's entries are before the gap.
    place: usize,
}

impl Tree {
    /// The gap before every entry that is not below `key`. With no key, the gap after them all.
    pub(crate) fn seek(&self, key: Option<&[u8]>) -> Cursor<'_> {
        let key = key.map(Probe::new);
        let mut path = ArrayVec::new();
        let leaf = descend(&mut path, &self.root, |branch| {
            key.map_or(branch.children.len() - 1, |key| branch.route(key))
        });
        let place = match key {
            None => leaf.len(),
            Some(Probe { key: [], .. }) => 0,
            Some(key) => leaf.rank(self.layout, key),
        };
        Cursor { path, leaf, place }
    }
}

impl<'a> Cursor<'a> {
    /// Where it is, for a trail.
    pub(crate) fn stop(&self, table: TableId, index: IndexId) -> Stop {
        let places = self.path.iter().map(|&(_, place)| place).enumerate();
        let path = places.fold(Path::default(), |path, (depth, place)| {
            path.then(depth, place)
        });
        Stop::new(table, index, path, self.path.len(), Stop::WHOLE_LEAF)
    }

    /// Steps over the entry after the gap.
    #[inline]
    pub(crate) fn forward(&mut self) -> Option<&'a [u8]> {
        if self.place == self.leaf.len() {
            self.enter_next_leaf()?;
        }
        self.place += 1;
        Some(self.leaf.entry(self.place - 1))
    }

    /// Steps over the entry before the gap.
    #[inline]
    pub(crate) fn backward(&mut self) -> Option<&'a [u8]> {
        if self.place == 0 {
            self.enter_previous_leaf()?;
        }
        self.place -= 1;
        Some(self.leaf.entry(self.place))
    }

    fn enter_next_leaf(&mut self) -> Option<()> {
        let has_more = |(branch, place): &(&Branch, usize)| place + 1 < branch.children.len();
        let node = self.turn(has_more, |place| place + 1)?;
        self.leaf = descend(&mut self.path, node, |_| 0);
        self.place = 0;
        Some(())
    }

    fn enter_previous_leaf(&mut self) -> Option<()> {
        let node = self.turn(|&(_, place)| place > 0, |place| place - 1)?;
        self.leaf = descend(&mut self.path, node, |branch| branch.children.len() - 1);
        self.place = self.leaf.len();
        Some(())
    }

    /// Climbs to the nearest branch that has a child to move to, and moves to it.
    fn turn(
        &mut self,
        has_more: impl Fn(&(&Branch, usize)) -> bool,
        step: impl Fn(usize) -> usize,
    ) -> Option<&'a Node> {
        let depth = self.path.iter().rposition(has_more)?;
        self.path.truncate(depth + 1);
        let (branch, place) = &mut self.path[depth];
        *place = step(*place);
        Some(&branch.children[*place])
    }
}

fn descend<'a>(
    path: &mut ArrayVec<(&'a Branch, usize), MAX_DEPTH>,
    mut node: &'a Node,
    choose: impl Fn(&Branch) -> usize,
) -> &'a Leaf {
    loop {
        match node {
            Node::Leaf(leaf) => return leaf,
            Node::Branch(branch) => {
                let place = choose(branch);
                path.push((branch, place));
                node = &branch.children[place];
            }
        }
    }
}
