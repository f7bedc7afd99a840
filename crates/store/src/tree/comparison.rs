//! Comparing the nodes that a mirror has made for itself with the tree that it mirrors.

use super::layout::Probe;
use super::{Generation, Node, Tree};

impl Tree {
    /// Whether each node that was written in generation `own` says what `original` does. The others are
    /// shared with it, and so are audited with it.
    pub(crate) fn mirrors(&self, original: &Self, own: Generation) -> bool {
        self.root.mirrors(original, own)
    }
}

impl Node {
    fn mirrors(&self, original: &Tree, own: Generation) -> bool {
        let layout = original.layout;
        match self {
            _ if self.written() < own => true,
            Self::Branch(branch) => {
                branch.routes_well(layout)
                    && branch.children.iter().all(|it| it.mirrors(original, own))
            }
            Self::Leaf(leaf) if leaf.len() == 0 => original.first_key().is_none(),
            Self::Leaf(leaf) => {
                let mut cursor = original.seek(Some(layout.key(leaf.entry(0))));
                leaf.items().all(|item| {
                    cursor.forward() == Some(item.entry)
                        && item.tag == Probe::new(layout.key(item.entry)).tag()
                })
            }
        }
    }
}
