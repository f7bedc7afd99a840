//! What this node has heard from the copies of each world that it is deleting by force.

use std::collections::{BTreeMap, BTreeSet};

use reprise_directory as directory;
use reprise_types::{Moment, NodeId, Position, WorldId};

use crate::host::Host;
use crate::peers::reports::Answer;

#[derive(Default)]
pub(crate) struct Abandonments {
    pub tallies: BTreeMap<WorldId, Tally>,
    /// The worlds that this node has abandoned, and when it next sees to each.
    pub own: BTreeMap<WorldId, Moment>,
}

#[derive(Default)]
pub(crate) struct Tally {
    pub until: Moment,
    pub answers: BTreeMap<NodeId, Answer>,
    pub reach: Position,
}

impl Abandonments {
    pub(crate) fn worlds(&self) -> impl Iterator<Item = WorldId> {
        self.tallies.keys().copied()
    }

    pub(crate) fn finish_at(&mut self, world: WorldId, at: Moment) {
        self.own.insert(world, at);
    }

    pub(crate) fn hear(&mut self, world: WorldId, from: NodeId, answer: Answer) {
        if let Some(tally) = self.tallies.get_mut(&world) {
            tally.reach = tally.reach.max(answer.reach);
            tally.answers.insert(from, answer);
        }
    }
}

impl Host {
    /// Until a world has carried out its last order, any of its copies may have a seat.
    pub(crate) fn possible_voters(&self, world: WorldId) -> BTreeSet<NodeId> {
        let tables = self.directory.tables();
        let Some(placement) = directory::placement(tables, world) else {
            return BTreeSet::new();
        };
        let holders = directory::copies_of(tables, world).into_iter();
        let holders = holders.map(|copy| copy.node);
        (holders.filter(|&node| placement.involves(node) || !placement.is_settled())).collect()
    }
}
