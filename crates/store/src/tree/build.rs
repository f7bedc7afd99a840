//! Building a tree from sorted entries, with full leaves and no searching.

use super::branch::{Branch, Sibling};
use super::layout::{Layout, Probe};
use super::leaf::{self, Age, Item, Leaf};
use super::{Generation, Node, Tree, weigh};
use crate::limits::{BRANCH_CHILDREN, LEAF_ENTRIES};

/// Takes entries in rising order of their keys.
pub(crate) struct Builder {
    layout: Layout,
    age: Age,
    leaves: Vec<Sibling>,
    weight: u64,
    /// The entries of the next leaf, and their sizes.
    pending: Vec<u8>,
    sizes: Vec<usize>,
}

impl Builder {
    /// Every entry will count as written in generation `written`.
    pub(crate) fn new(layout: Layout, written: Generation) -> Self {
        Self {
            layout,
            age: Age {
                marked: written,
                unmarked: written,
            },
            leaves: Vec::new(),
            weight: 0,
            pending: Vec::new(),
            sizes: Vec::with_capacity(LEAF_ENTRIES),
        }
    }

    pub(crate) fn push(&mut self, entry: &[u8]) {
        if !leaf::fit(self.sizes.len() + 1, self.pending.len() + entry.len()) {
            self.close_leaf();
        }
        self.pending.extend_from_slice(entry);
        self.sizes.push(entry.len());
        self.weight += weigh(entry.len());
    }

    /// Takes over the entries of a builder whose keys are all higher.
    pub(crate) fn append(&mut self, mut higher: Self) {
        self.close_leaf();
        higher.close_leaf();
        self.weight += higher.weight;
        let mut leaves = higher.leaves.into_iter();
        if let Some(first) = leaves.next() {
            self.push_leaf(first.node);
        }
        self.leaves.extend(leaves);
    }

    pub(crate) fn finish(mut self) -> Tree {
        self.close_leaf();
        let mut level = self.leaves;
        while level.len() > 1 {
            level = parents(level);
        }
        let layout = self.layout;
        level.pop().map_or(Tree::new(layout), |root| Tree {
            root: root.node,
            weight: self.weight,
            ..Tree::new(layout)
        })
    }

    fn close_leaf(&mut self) {
        if self.sizes.is_empty() {
            return;
        }
        let mut rest = &self.pending[..];
        let item = |size| {
            let entry = rest.split_off(..size).expect("the sizes add up");
            Item {
                entry,
                tag: Probe::new(self.layout.key(entry)).tag(),
                is_marked: false,
            }
        };
        let items: Vec<_> = self.sizes.drain(..).map(item).collect();
        let node = Node::Leaf(Leaf::new(&items, self.age));
        self.pending.clear();
        self.push_leaf(node);
    }

    fn push_leaf(&mut self, node: Node) {
        self.leaves.push(match self.leaves.last() {
            Some(left) => Sibling::after(self.layout, &left.node, node),
            None => Sibling {
                separator: Vec::new(),
                node,
            },
        });
    }
}

/// Shares `level` evenly among as few branches as will do.
fn parents(level: Vec<Sibling>) -> Vec<Sibling> {
    let count = level.len().div_ceil(BRANCH_CHILDREN);
    let mut children = level.into_iter();
    let parent = |parents_left| {
        let share = children.len() / parents_left;
        Branch::over(children.by_ref().take(share))
    };
    (1..=count).rev().map(parent).collect()
}
