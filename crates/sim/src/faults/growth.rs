//! A cluster that fewer than three nodes found, and which faults it can bear until it has grown.
//!
//! A world with one or two voters may crash, reboot, stall and be cut off like any other. It has no copy
//! to spare, so no disk or memory may lose anything, and no fault may last. An image of a disk from that
//! time is outside the fault model for good, so none is taken.

use reprise_types::{NodeId, WorldId, probe};

use crate::clock::Clock;
use crate::simulation::Simulation;

impl Simulation {
    /// Whether some world has yet to be on three voters for the first time.
    pub(crate) fn is_growing(&self) -> bool {
        self.settings.founders < 3 && !self.storm.has_grown
    }

    /// Notes the moment from which the cluster must bear every fault.
    pub(crate) fn review_growth(&mut self) {
        if self.is_growing() && self.has_grown() {
            probe::reached("sim: a cluster grows to three voters");
            self.storm.has_grown = true;
            (self.trace).note(self.agenda.now(), &[], "the cluster has grown".into());
        }
    }

    /// Call this before a calendar is set wrong. The error may reach a world whose only voter the node is,
    /// and none that has had a second voter since.
    pub(super) fn note_former_lone_clock(&mut self, node: NodeId) {
        let (ledger, clock) = (
            &self.checker.ledger,
            self.machines[node.0 as usize - 1].clock,
        );
        for (world, _) in self.checker.worlds() {
            if ledger.lone_voters(world).all(|it| it != node) {
                continue;
            }
            if ledger.is_lone_voter(node, world) {
                self.storm.former_lone_clocks.remove(&(world, node));
            } else {
                self.storm
                    .former_lone_clocks
                    .entry((world, node))
                    .or_insert(clock);
            }
        }
    }

    /// The clocks that a world went by while it had only one voter. That seat may have moved.
    pub(crate) fn lone_clocks(&self, world: WorldId) -> impl Iterator<Item = Clock> {
        let clock = move |node: NodeId| {
            let former = self.storm.former_lone_clocks.get(&(world, node));
            let present = self.machines[node.0 as usize - 1].clock;
            former.map_or(present, |it| present.with_errors_of(it))
        };
        self.checker.ledger.lone_voters(world).map(clock)
    }

    pub(super) fn has_grown(&self) -> bool {
        (self.checker.worlds()).all(|(world, _)| self.is_on_three_voters(world))
    }

    fn is_on_three_voters(&self, world: WorldId) -> bool {
        let (ledger, voters) = (&self.checker.ledger, self.voters(world));
        let knows_all = |&node| ledger.configuration_on(node, world).voters.len() == 3;
        let is_ready = |node| knows_all(node) && ledger.has_caught_up(*node, world);
        ledger.is_deleted(world) || voters.len() == 3 && voters.iter().all(is_ready)
    }
}
