//! Changing a tree: one descent that edits a leaf, then splits and joins on the way back up.
//!
//! A written entry is marked, and a removed one marks a neighbour. So two entries that are next to
//! each other and both unmarked were next to each other, just as they are, a generation ago.

use std::cell::Cell;

use reprise_types::probe;
use triomphe::Arc;

use super::branch::{Branch, Sibling};
use super::layout::{Layout, Probe};
use super::leaf::{self, Age, Item, Leaf};
use super::{Generation, Node, Path, Tree, spill, weigh};
use crate::limits::{BRANCH_CHILDREN, SPILLED_BYTES};

/// What to do about a key.
pub(crate) enum Edit<'a> {
    Keep,
    /// Store this entry, which has that key.
    Put(&'a [u8]),
    Remove,
}

/// What a node asks of its parent after a write.
enum Request<'a> {
    Nothing,
    /// Adopt these, to my right.
    Adopt(Vec<Sibling>),
    /// Join me to a neighbour.
    Join,
    /// Insert this entry, for which I would have to grow. A neighbour may have room to spare.
    Insert(&'a [u8]),
}

pub(super) struct Write<'a> {
    pub(super) layout: Layout,
    key: Probe<'a>,
    pub(super) now: Generation,
    pub(super) copied_bytes: &'a Cell<u64>,
}

impl Tree {
    /// The value at the end of a path that has just been [found](Self::find), to be overwritten with
    /// one of the same size and key. Most writes are such, and need no way back up.
    #[inline]
    pub(crate) fn overwrite(&mut self, mut path: Path, now: Generation) -> &mut [u8] {
        let mut node = &mut self.root;
        while let Node::Branch(branch) = node {
            let branch = unshare(branch);
            branch.written = now;
            node = &mut branch.children[path.take_child()];
        }
        let leaf = node.leaf_mut();
        leaf.open(now, Cell::from_mut(&mut self.copied_bytes));
        self.layout.value_mut(leaf.overwrite(path.entry()))
    }

    /// Shows `decide` the value that `key` has, if any, and does as it says.
    #[inline]
    pub(crate) fn write<'a>(
        &mut self,
        key: &[u8],
        now: Generation,
        decide: impl FnOnce(Option<&[u8]>) -> Edit<'a>,
    ) {
        let (layout, weight) = (self.layout, &mut self.weight);
        let decide = |found: Option<&[u8]>| {
            let edit = decide(found);
            let before = found.map_or(0, |value| weigh(layout.entry_bytes(key, value)));
            match edit {
                Edit::Keep => {}
                Edit::Put(entry) => *weight = *weight + weigh(entry.len()) - before,
                Edit::Remove => *weight -= before,
            }
            edit
        };
        let key = Probe::new(key);
        let copied_bytes = Cell::from_mut(&mut self.copied_bytes);
        let write = Write {
            layout,
            key,
            now,
            copied_bytes,
        };
        let request = match write.descend(&mut self.root, true, decide) {
            Request::Insert(entry) => write.insert_under(&mut self.root, entry, true),
            request => request,
        };
        match request {
            Request::Nothing | Request::Insert(_) => {}
            Request::Adopt(siblings) => {
                let first = Sibling {
                    separator: Vec::new(),
                    node: self.root.clone(),
                };
                self.root = Branch::over([first].into_iter().chain(siblings)).node;
            }
            Request::Join => {
                if let Node::Branch(branch) = &self.root
                    && let [only] = &branch.children[..]
                {
                    self.root = only.clone();
                }
            }
        }
    }
}

impl Write<'_> {
    /// `is_last` says that the node is on the tree's right edge.
    fn descend<'a>(
        &self,
        node: &mut Node,
        is_last: bool,
        decide: impl FnOnce(Option<&[u8]>) -> Edit<'a>,
    ) -> Request<'a> {
        let branch = match node {
            Node::Leaf(leaf) => return self.edit(leaf, is_last, decide),
            Node::Branch(branch) => unshare(branch),
        };
        branch.written = self.now;

        let place = branch.route(self.key);
        let is_child_last = is_last && place + 1 == branch.children.len();
        match self.descend(&mut branch.children[place], is_child_last, decide) {
            Request::Nothing => Request::Nothing,
            request => self.grant(branch, place, request, is_child_last),
        }
    }

    /// Does what the child at `place` asks. `is_last` says that it is on the tree's right edge.
    fn grant(
        &self,
        parent: &mut Branch,
        place: usize,
        request: Request<'_>,
        is_last: bool,
    ) -> Request<'static> {
        match request {
            Request::Nothing => Request::Nothing,
            Request::Adopt(siblings) => adopt(parent, place, siblings, is_last),
            Request::Join => self.join(parent, place),
            Request::Insert(entry) => {
                spill::make_room(parent, place, entry.len(), self);
                let home = parent.route(self.key);
                let is_last = is_last && home == place;
                let request = self.insert_under(&mut parent.children[home], entry, is_last);
                self.grant(parent, home, request, is_last)
            }
        }
    }

    #[inline]
    fn edit<'a>(
        &self,
        leaf: &mut Leaf,
        is_last: bool,
        decide: impl FnOnce(Option<&[u8]>) -> Edit<'a>,
    ) -> Request<'a> {
        let found = leaf.find(self.layout, self.key);
        let edit = decide(found.map(|(_, entry)| self.layout.value(entry)));
        let found = found.map(|(place, _)| place);
        if matches!((&edit, found), (Edit::Keep, _) | (Edit::Remove, None)) {
            return Request::Nothing;
        }

        leaf.open(self.now, self.copied_bytes);
        match (edit, found) {
            (Edit::Put(entry), Some(place)) => {
                leaf.remove(place);
                let request = self.insert(leaf, place, entry, is_last);
                leaf.trim();
                request
            }
            (Edit::Put(entry), None)
                if entry.len() >= SPILLED_BYTES && !leaf.has_room(entry.len()) =>
            {
                Request::Insert(entry)
            }
            (Edit::Put(entry), None) => {
                self.insert(leaf, leaf.rank(self.layout, self.key), entry, is_last)
            }
            (_, found) => remove(leaf, found.expect("there is something to remove")),
        }
    }

    fn insert_under(&self, node: &mut Node, entry: &[u8], is_last: bool) -> Request<'static> {
        let leaf = node.leaf_mut();
        leaf.open(self.now, self.copied_bytes);
        self.insert(leaf, leaf.rank(self.layout, self.key), entry, is_last)
    }

    fn insert(
        &self,
        leaf: &mut Leaf,
        place: usize,
        entry: &[u8],
        is_last: bool,
    ) -> Request<'static> {
        let item = Item {
            entry,
            tag: self.key.tag(),
            is_marked: true,
        };
        if leaf::fit(leaf.len() + 1, leaf.entry_bytes() + entry.len()) {
            leaf.insert(place, item);
            return Request::Nothing;
        }

        let mut leaves = Vec::new();
        if is_last && place == leaf.len() {
            // Keys that only rise would otherwise leave every leaf half full.
            leaves.extend([leaf.clone(), leaf.successor(item)]);
        } else {
            let mut items: Vec<_> = leaf.items().collect();
            items.insert(place, item);
            divide(&items, leaf.age(), &mut leaves);
        }

        let nodes: Vec<_> = leaves.iter().cloned().map(Node::Leaf).collect();
        *leaf = leaves.swap_remove(0);
        let sibling = |pair: &[Node]| Sibling::after(self.layout, &pair[0], pair[1].clone());
        Request::Adopt(nodes.windows(2).map(sibling).collect())
    }

    /// Joins the child at `place` to a neighbour, if they fit together.
    fn join(&self, parent: &mut Branch, place: usize) -> Request<'static> {
        let left = place.saturating_sub(1);
        let (joined, rest) = match &parent.children[left..=left + 1] {
            [Node::Leaf(first), Node::Leaf(second)] => match self.join_leaves(first, second) {
                Some(leaf) => (Node::Leaf(leaf), None),
                None => return Request::Nothing,
            },
            [Node::Branch(first), Node::Branch(second)] => {
                join_branches(first, parent.separator(left), second)
            }
            _ => unreachable!("all leaves are at the same depth"),
        };

        parent.children[left] = joined;
        parent.remove(left + 1);
        if let Some(rest) = rest {
            parent.insert(left + 1, rest);
        }
        match parent.children.len() < BRANCH_CHILDREN / 4 {
            true => Request::Join,
            false => Request::Nothing,
        }
    }

    fn join_leaves(&self, first: &Leaf, second: &Leaf) -> Option<Leaf> {
        let entry_bytes = first.entry_bytes() + second.entry_bytes();
        if !leaf::fit(first.len() + second.len(), entry_bytes) {
            return None;
        }

        // Marks mean the same in both only once they are of the same generation.
        let mut pair = [first.clone(), second.clone()];
        pair.iter_mut()
            .for_each(|leaf| leaf.open(self.now, self.copied_bytes));
        let age = Age {
            marked: self.now,
            unmarked: pair[0].age().unmarked.max(pair[1].age().unmarked),
        };
        let items: Vec<_> = pair.iter().flat_map(Leaf::items).collect();
        let mut joined = Leaf::new(&items, age);
        if first.len() == 0 || second.len() == 0 {
            // The last entry to leave had no neighbour to mark.
            joined.mark(first.len().saturating_sub(1));
        }
        Some(joined)
    }
}

impl Sibling {
    /// Finds the shortest key that separates `node` from `left`.
    pub(super) fn after(layout: Layout, left: &Node, node: Node) -> Self {
        let (below, above) = (left.last_key(layout), node.first_key(layout));
        let shared = below.iter().zip(above).take_while(|(a, b)| a == b).count();
        let separator = above[..=shared].to_vec();
        Self { separator, node }
    }
}

/// The branch to write to, which is a copy if a frozen view shares it.
#[inline(always)]
fn unshare(branch: &mut Arc<Branch>) -> &mut Branch {
    #[cold]
    #[inline(never)]
    fn copy(branch: &mut Arc<Branch>) -> &mut Branch {
        Arc::make_mut(branch)
    }
    match branch.is_unique() {
        true => Arc::get_mut(branch).expect("no one else has it"),
        false => copy(branch),
    }
}

fn remove(leaf: &mut Leaf, place: usize) -> Request<'static> {
    leaf.remove(place);
    leaf.trim();
    if leaf.len() > 0 {
        leaf.mark(place.saturating_sub(1));
    }
    match leaf.is_sparse() {
        true => Request::Join,
        false => Request::Nothing,
    }
}

/// Cuts near the middle, at a point where the left part fills one of the allocator's sizes.
fn divide(items: &[Item<'_>], age: Age, leaves: &mut Vec<Leaf>) {
    let entry_bytes = items.iter().map(|item| item.entry.len()).sum();
    if leaf::fit(items.len(), entry_bytes) {
        return leaves.push(Leaf::new(items, age));
    }

    let half = leaf::size(items.len() / 2, entry_bytes / 2);
    let target = half - half % leaf::size_step(half);
    let mut taken = 0;
    let past_target = items.iter().zip(1..).position(|(item, count)| {
        taken += item.entry.len();
        leaf::size(count, taken) > target
    });
    // With no cut of that kind, the first entry is the large one.
    let (left, right) = items.split_at(past_target.unwrap_or(0).max(1));
    divide(left, age, leaves);
    divide(right, age, leaves);
}

/// Puts `siblings` after the child at `place`, and splits the branch if they are too many for it.
fn adopt(
    branch: &mut Branch,
    place: usize,
    siblings: Vec<Sibling>,
    is_last: bool,
) -> Request<'static> {
    if siblings.len() > 1 {
        probe::reached("store: a leaf split in three");
    }
    let count = branch.children.len() + siblings.len();
    if count <= BRANCH_CHILDREN {
        (siblings.into_iter().rev()).for_each(|sibling| branch.insert(place + 1, sibling));
        return Request::Nothing;
    }

    // The children are lined up outside the branch, so that it never holds more than it may.
    let mut others: Vec<_> = (1..branch.children.len())
        .map(|_| branch.remove(1))
        .collect();
    others.splice(place..place, siblings);
    let kept = if is_last { count - 2 } else { count / 2 };
    let mut others = others.into_iter();
    for child in others.by_ref().take(kept.min(BRANCH_CHILDREN) - 1) {
        branch.insert(branch.children.len(), child);
    }
    Request::Adopt(vec![Branch::over(others)])
}

/// Makes one branch of two, or two even ones if there are too many children for one.
fn join_branches(first: &Branch, separator: &[u8], second: &Branch) -> (Node, Option<Sibling>) {
    let count = first.children.len() + second.children.len();
    let mut children = first.siblings(&[]).chain(second.siblings(separator));
    if count <= BRANCH_CHILDREN {
        return (Branch::over(children).node, None);
    }
    let left = Branch::over(children.by_ref().take(count / 2));
    (left.node, Some(Branch::over(children)))
}
