//! Scenarios in which a world falls asleep before its upkeep can be done, and must wake for it with no client's help.

use reprise_types::{NodeId, Revision, WorldId};

use super::script::ms;
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::faults::{Binary, Fault};
use crate::simulation::Simulation;

impl Simulation {
    /// A voter is rolled back from just after the directory's revision rises, until the world has gone back to sleep.
    pub(super) fn revision_rises_after_a_world_sleeps_again(&mut self) -> Checked {
        for node in self.settings.node_ids() {
            self.machine(node).binary = Binary::of(Revision::FIRST);
        }
        let (world, _) = self.put_a_world_to_sleep()?;
        let is_newest = |it: &Self, world| {
            let history = it.checker.history(world);
            history.is_ok_and(|it| it.revision() == Revision::NEWEST)
        };
        for node in self.settings.node_ids() {
            self.run_for(ms(3000))?;
            self.restart_with(node, Revision::NEWEST);
        }
        self.until("the directory's revision to rise", |it| {
            is_newest(it, WorldId::DIRECTORY)
        })?;

        let [primary, _, replica] = self.cast(world);
        // Otherwise the primary may wake before it hears that the replica has gone, and use its pledge.
        self.inflict(Fault::Pause, primary, self.now() + ms(20));
        self.restart_with(replica, Revision::FIRST);
        self.run_for(ms(10_000))?;
        self.until("the world to sleep at its old revision", |it| {
            it.copy(it.leading_voter(world), world).is_none() && !is_newest(it, world)
        })?;

        self.restart_with(replica, Revision::NEWEST);
        self.until("the world's revision to rise", |it| is_newest(it, world))
    }

    fn restart_with(&mut self, node: NodeId, revision: Revision) {
        self.machine(node).binary.installed = revision;
        self.inflict(Fault::Stop(Ending::Crash), node, self.now());
    }
}
