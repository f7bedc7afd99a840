//! Which machines are in service, and what the directory wants of each.

mod deletions;
mod founding;
mod matches;
mod operator;
mod orders;
mod upkeep;

use std::collections::BTreeSet;

use reprise_directory as directory;
use reprise_store::Tables;
use reprise_types::{NodeId, WorldId};

pub(crate) use self::founding::INIT;
pub(crate) use self::orders::{Order, is_operators};
use crate::checks::{Checked, Promise, Realm, require};
use crate::simulation::Simulation;

#[derive(Default)]
pub(crate) struct Fleet {
    /// The nodes that have exited because they were retired.
    retired: BTreeSet<NodeId>,
    /// The machines that are gone for good, with their disks.
    pub(crate) lost: BTreeSet<NodeId>,
    /// How many orders the operator has given.
    orders: u64,
    pub(crate) deletions: deletions::Deletions,
    pub(crate) matches: matches::Matches,
}

impl Simulation {
    pub(crate) fn directory(&self) -> &Tables {
        self.checker.directory().tables()
    }

    /// Whatever the calendars have said, steady time has not gained on the simulation's by more than a clock drifts.
    pub(crate) fn audit_steady_time(&self) -> crate::checks::Checked {
        let (steady, passed) = (
            directory::steady_time(self.directory()),
            self.now().since(reprise_types::Moment(0)) + self.storm.frozen_for,
        );
        crate::checks::require!(
            crate::checks::Promise::RunOnce,
            steady <= passed + passed / 10,
            "the cluster's steady time is {steady:?} after only {passed:?}"
        );
        Ok(())
    }

    pub(crate) fn has_joined(&self, node: NodeId) -> bool {
        self.settings.founders().contains(&node)
            || directory::node(self.directory(), node).is_some()
            || directory::is_retired(self.directory(), node)
    }

    /// Whether a machine has a node to run.
    pub(crate) fn is_in_service(&self, node: NodeId) -> bool {
        let is_gone = self.fleet.retired.contains(&node) || self.fleet.lost.contains(&node);
        self.settings.has_machine(node) && self.has_joined(node) && !is_gone
    }

    /// Whether a node should serve a world: as a voter, or as a read copy that was asked for.
    pub(crate) fn is_placed(&self, node: NodeId, world: WorldId) -> bool {
        self.checker.ledger.votes_in(node, world)
            || match world {
                WorldId::DIRECTORY => directory::node(self.directory(), node).is_some(),
                _ => {
                    directory::copy(self.directory(), world, node).is_some_and(|it| it.is_read_copy)
                }
            }
    }

    /// The same, or on its way to or from a vote.
    pub(crate) fn is_involved(&self, node: NodeId, world: WorldId) -> bool {
        self.is_placed(node, world)
            || self.checker.ledger.members(world).contains(&node)
            || directory::copy(self.directory(), world, node).is_some()
    }

    pub(crate) fn read_copies(&self, world: WorldId) -> Vec<NodeId> {
        let is_one = |&node: &NodeId| {
            self.is_placed(node, world) && !self.checker.ledger.votes_in(node, world)
        };
        self.settings.node_ids().filter(is_one).collect()
    }

    /// A world's voters, as far as they have machines.
    pub(crate) fn voters(&self, world: WorldId) -> Vec<NodeId> {
        let mut voters = self.checker.ledger.voters(world);
        voters.retain(|node| self.settings.has_machine(*node));
        voters
    }

    /// The worlds that have players, and have not been deleted.
    pub(crate) fn played_worlds(&self) -> Vec<WorldId> {
        let is_played = |&(_, realm): &(WorldId, Realm)| {
            self.checker.histories[realm].is_played() && !self.is_deleted(realm)
        };
        (self.checker.worlds().filter(is_played).map(|it| it.0)).collect()
    }

    pub(crate) fn is_deleted(&self, realm: Realm) -> bool {
        (self.checker.world(realm)).is_ok_and(|world| self.checker.ledger.is_deleted(world))
    }

    /// Whether a later world has a game's name.
    pub(crate) fn has_successor(&self, realm: Realm) -> bool {
        let histories = &self.checker.histories;
        (histories[realm + 1..].iter()).any(|it| it.name == histories[realm].name)
    }

    pub(crate) fn has_retired(&mut self, node: NodeId) -> Checked {
        require!(
            Promise::NoBreakdown,
            directory::is_retired(self.directory(), node),
            "node {node} exits, though it has not been retired"
        );
        for (world, _) in self.checker.worlds() {
            require!(
                Promise::ThreeCopies,
                !self.checker.ledger.votes_in(node, world),
                "node {node} retires, and has a vote in world {world}"
            );
        }
        self.fleet.retired.insert(node);
        self.exit_at(node, self.now());
        Ok(())
    }
}
