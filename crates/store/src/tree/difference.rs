//! What differs between two versions of a tree, found without reading the nodes that they share.

use std::collections::BTreeSet;

use super::{Node, Tree};

impl Tree {
    /// The entries that only one of the two has.
    pub(crate) fn difference<'a>(&'a self, other: &'a Self) -> Vec<&'a [u8]> {
        if self.root.address() == other.root.address() {
            return Vec::new();
        }
        let mut sides = [vec![&self.root], vec![&other.root]];
        loop {
            let [ours, theirs] = sides
                .each_ref()
                .map(|side| BTreeSet::from_iter(side.iter().map(|it| it.address())));
            sides[0].retain(|it| !theirs.contains(&it.address()));
            sides[1].retain(|it| !ours.contains(&it.address()));
            if sides.iter().flatten().all(|it| matches!(it, Node::Leaf(_))) {
                break;
            }
            sides = sides.map(|side| side.into_iter().flat_map(Node::children_or_self).collect());
        }
        let [ours, theirs] = sides.map(|leaves| {
            let items = leaves.into_iter().flat_map(|it| it.leaf().items());
            BTreeSet::from_iter(items.map(|it| it.entry))
        });
        ours.symmetric_difference(&theirs).copied().collect()
    }
}

impl Node {
    fn address(&self) -> usize {
        match self {
            Self::Leaf(leaf) if leaf.len() == 0 => 0,
            Self::Leaf(leaf) => leaf.entry(0).as_ptr().addr(),
            Self::Branch(branch) => std::ptr::from_ref(&**branch).addr(),
        }
    }

    fn children_or_self(&self) -> &[Self] {
        match self {
            Self::Leaf(_) => std::slice::from_ref(self),
            Self::Branch(branch) => &branch.children,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use reprise_types::{Field, Index, Schema, Table, TableId, TableKind, Type, Visibility};

    use super::*;
    use crate::Store;

    #[test]
    fn the_changed_rows_are_those_that_a_comparison_of_every_row_finds() {
        let table = Table {
            name: "vein".into(),
            kind: TableKind::Rows,
            visibility: Visibility::Public,
            columns: vec![Field::new("id", Type::U16), Field::new("ore", Type::U8)],
            indexes: vec![Index {
                name: "id".into(),
                columns: vec![0],
                unique: true,
            }],
            auto_increment: None,
        };
        let mut store = Store::new(Arc::new(Schema {
            tables: vec![table],
            reducers: Vec::new(),
        }));
        let (table, mut id) = (TableId(0), 0_u16);

        for round in 0..40_u8 {
            let old = store.freeze();
            for step in 0..u32::from(round).pow(2) {
                id = (id + 7919) % 15_013;
                let [high, low] = id.to_be_bytes();
                match step % 4 {
                    0 => _ = store.delete(table, &[high, low]),
                    _ => _ = store.upsert(table, &[high, low, round]).unwrap(),
                }
            }
            store.commit(&mut Vec::new());

            let [before, after] =
                [&old, store.tables()].map(|it| BTreeSet::from_iter(it.rows(table)));
            assert_eq!(
                BTreeSet::from_iter(store.tables().changed_rows(&old, table)),
                &before ^ &after
            );
        }
    }
}
