//! The threes of nodes in which worlds are kept, so that each node has few partners.
//!
//! All that two nodes have to say to each other in one pass shares a packet. So a node with six partners sends far fewer
//! than one with thirty, and costs the same in a fleet of any size. No list of cells is stored: they are the threes that
//! have most worlds now, as far as each node has room for the partners. A world that is in none is a *stray*.
//!
//! Evenness comes first, and a [`Detour`] is only a price. `journal/decisions/cells.md` has the other designs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use reprise_types::NodeId;
use reprise_types::membership::MAX_SEATS;

use super::Planner;
use crate::Placement;
use crate::limits::{
    CELL_PARTNERS, MOST_CELL_PARTNERS, NEW_PARTNER_IMBALANCE, STRAY_IMBALANCE, TOLERATED_IMBALANCE,
};

/// What it takes for a node to vote beside some others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Detour {
    /// They are in a cell, or there is room for one.
    None,
    /// They already share other strays.
    Stray,
    /// Two of them share nothing yet.
    NewPartner,
}

impl Detour {
    /// How many times one node's load another's may be, before this is worth it.
    pub(super) fn tolerance(self) -> f64 {
        match self {
            Self::None => TOLERATED_IMBALANCE,
            Self::Stray => STRAY_IMBALANCE,
            Self::NewPartner => NEW_PARTNER_IMBALANCE,
        }
    }
}

type Pair = (NodeId, NodeId);

/// Each node's partners in its cells.
#[derive(Default)]
pub(super) struct Cells(BTreeMap<NodeId, BTreeSet<NodeId>>);

impl Cells {
    /// Those that leave every node its usual number come first. A node that then has too few, as a new one has, may
    /// give others a few more.
    fn of(groups: &[Vec<Pair>]) -> Self {
        let mut cells = Self::default();
        for most in [CELL_PARTNERS, MOST_CELL_PARTNERS] {
            groups.iter().for_each(|it| cells.add_if_room(it, most));
        }
        cells
    }

    pub(super) fn partners(&self, node: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        self.0.get(&node).into_iter().flatten().copied()
    }

    pub(super) fn joins(&self, (one, other): Pair) -> bool {
        self.0.get(&one).is_some_and(|it| it.contains(&other))
    }

    fn has_room(&self, pairs: &[Pair], most: usize) -> bool {
        let new = || pairs.iter().filter(|it| !self.joins(**it));
        let count = |node| {
            let more = new().filter(|it| it.0 == node || it.1 == node).count();
            self.0.get(&node).map_or(0, BTreeSet::len) + more
        };
        new().all(|&(one, other)| {
            let (one, other) = (count(one), count(other));
            one.min(other) <= CELL_PARTNERS && one.max(other) <= most
        })
    }

    fn add_if_room(&mut self, pairs: &[Pair], most: usize) {
        if self.has_room(pairs, most) {
            for &(one, other) in pairs {
                self.0.entry(one).or_default().insert(other);
                self.0.entry(other).or_default().insert(one);
            }
        }
    }
}

impl Planner<'_> {
    /// A partnership that a repair is about to end takes no room.
    pub(super) fn find_cells(&self, placements: &[Placement]) -> Cells {
        let mut counts = BTreeMap::<Vec<NodeId>, u64>::new();
        for placement in placements {
            let mut nodes = placement.goal.clone();
            nodes.sort_unstable();
            *counts.entry(nodes).or_default() += 1;
        }
        let mut groups = Vec::from_iter(counts);
        groups.sort_by_key(|it| Reverse(it.1));

        let has_every_zone = self.open_zones().len() >= MAX_SEATS;
        let will_last = |&(one, other): &Pair| {
            let shares_zone = || self.placer.neighbours(&self.placer.nodes[&one], &[other]) > 0;
            !(self.must_empty(one) || self.must_empty(other) || has_every_zone && shares_zone())
        };
        let lasting = |(nodes, _): &(Vec<NodeId>, u64)| pairs(nodes).filter(will_last).collect();
        Cells::of(&Vec::from_iter(groups.iter().map(lasting)))
    }

    pub(super) fn detour(&self, node: NodeId, others: &[NodeId]) -> Detour {
        let pairs = self.pairs_with(node, others);
        let burden = &self.placer.nodes[&node].burden;
        if self.cells.has_room(&pairs, MOST_CELL_PARTNERS) {
            Detour::None
        } else if pairs.iter().all(|it| burden.shared_with(it.1) > 0) {
            Detour::Stray
        } else {
            Detour::NewPartner
        }
    }

    /// The rest of this plan must know of a cell that one of its moves has begun.
    pub(super) fn note_partners(&mut self, node: NodeId, others: &[NodeId]) {
        let pairs = self.pairs_with(node, others);
        self.cells.add_if_room(&pairs, MOST_CELL_PARTNERS);
    }

    fn pairs_with(&self, node: NodeId, others: &[NodeId]) -> Vec<Pair> {
        let staying = others.iter().filter(|it| !self.must_empty(**it));
        staying.map(|&it| (node, it)).collect()
    }

    pub(super) fn is_stray(&self, placement: &Placement) -> bool {
        !pairs(&placement.goal).all(|it| self.cells.joins(it))
    }
}

pub(super) fn pairs(nodes: &[NodeId]) -> impl Iterator<Item = Pair> {
    let with_later = |(place, &one)| nodes[place + 1..].iter().map(move |&other| (one, other));
    nodes.iter().enumerate().flat_map(with_later)
}
