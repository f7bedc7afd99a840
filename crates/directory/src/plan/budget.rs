//! How much each node may be fetching and lending at once.
//!
//! A large copy takes one of a node's `moves_per_node` places, and a small one a part of a place. Played worlds are
//! counted apart, so that they never wait for a sleeper's move to end.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::NodeId;

use super::{Observed, Survey};
use crate::Weight;
use crate::limits::{
    LARGE_MOVE_BYTES, LEAST_MOVE_BYTES, LENDING_FACTOR, REPLAY_BYTES_PER_WORK_US,
    STRUGGLING_DIVISOR,
};

/// The bytes that one copy's move counts for.
pub fn move_cost(weight: Weight) -> u64 {
    let replay = weight
        .work_us_per_s
        .saturating_mul(REPLAY_BYTES_PER_WORK_US);
    (weight.bytes.saturating_add(replay)).clamp(LEAST_MOVE_BYTES, LARGE_MOVE_BYTES)
}

/// No move to a node begins while those that are under way count for this much.
pub fn move_budget(moves_per_node: usize) -> u64 {
    moves_per_node as u64 * LARGE_MOVE_BYTES
}

/// What one move takes.
#[derive(Clone, Copy)]
pub(super) struct Cargo {
    bytes: u64,
    /// It sends the log, and changes the voters.
    primary: NodeId,
    is_played: bool,
}

impl Cargo {
    pub(super) fn new(Observed { primary, weight }: Observed, is_played: bool) -> Self {
        Self {
            bytes: move_cost(weight),
            primary,
            is_played,
        }
    }
}

/// The bytes of the moves that are under way.
#[derive(Clone, Copy, Default)]
struct Spent {
    played: u64,
    all: u64,
}

pub(super) struct Budget {
    bytes_per_node: u64,
    struggling: BTreeSet<NodeId>,
    fetching: BTreeMap<NodeId, Spent>,
    lending: BTreeMap<NodeId, Spent>,
}

impl Budget {
    pub(super) fn new(survey: &Survey) -> Self {
        Self {
            bytes_per_node: move_budget(survey.moves_per_node),
            struggling: survey.struggling.clone(),
            fetching: BTreeMap::new(),
            lending: BTreeMap::new(),
        }
    }

    /// A node that has nothing under way always has room.
    pub(super) fn has_room(&self, cargo: Cargo, to: NodeId) -> bool {
        let has_room = |spent: &BTreeMap<NodeId, Spent>, node, factor| {
            let Spent { played, all } = spent.get(&node).copied().unwrap_or_default();
            let most = match self.struggling.contains(&node) {
                true => self.bytes_per_node / STRUGGLING_DIVISOR,
                false => self.bytes_per_node,
            };
            (if cargo.is_played { played } else { all }) < most * factor
        };
        has_room(&self.fetching, to, 1) && has_room(&self.lending, cargo.primary, LENDING_FACTOR)
    }

    pub(super) fn is_idle(&self, node: NodeId) -> bool {
        !self.fetching.contains_key(&node)
    }

    pub(super) fn spend(&mut self, cargo: Cargo, to: NodeId) {
        for (spent, node) in [(&mut self.fetching, to), (&mut self.lending, cargo.primary)] {
            let spent = spent.entry(node).or_default();
            spent.all += cargo.bytes;
            spent.played += if cargo.is_played { cargo.bytes } else { 0 };
        }
    }
}
