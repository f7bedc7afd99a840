//! Scenarios in which nodes are asked to stop, and the notes that they leave must not keep a world from serving.

use reprise_types::{NodeId, Revision, WorldId};

use super::script::ms;
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::faults::lasting::NEVER;
use crate::faults::{Binary, Fault};
use crate::simulation::Simulation;

impl Simulation {
    /// The heir's process crashes before the keeper is back to confirm its claim.
    pub(super) fn heir_restarts_before_its_keeper(&mut self) -> Checked {
        let world = self.play()?;
        self.until_whole()?;
        let [leaver, keeper] = self.stop_two_beside_a_dead_voter(world)?;
        self.switch_on(leaver)?;
        self.run_for(ms(500))?;
        self.inflict(Fault::Stop(Ending::Crash), leaver, NEVER);
        self.serve_again_on(world, [leaver, keeper])
    }

    /// Before revision 7 a keeper forgets a note when it restarts, so none may be left.
    pub(super) fn two_restart_beside_a_dead_voter_at_revision_6(&mut self) -> Checked {
        for node in self.settings.node_ids() {
            self.machine(node).binary = Binary::of(Revision(6));
        }
        let world = self.play()?;
        self.run_for(ms(3000))?;
        let stopped = self.stop_two_beside_a_dead_voter(world)?;
        self.serve_again_on(world, stopped)
    }

    /// A process that started after the third was asked to stop must not take that one for failed.
    pub(super) fn stop_follows_one_that_it_has_not_seen(&mut self) -> Checked {
        let world = self.play()?;
        self.until_whole()?;
        let [first, second, third] = self.cast(world);
        self.ask_to_stop(first)?;
        self.ask_to_stop(second)?;
        self.switch_on(second)?;
        self.until_served(world)?;
        self.run_for(ms(1000))?;
        self.ask_to_stop(second)?;
        self.ask_to_stop(third)?;
        [first, second]
            .into_iter()
            .try_for_each(|it| self.switch_on(it))?;
        self.until_served(world)?;
        self.switch_on(third)?;
        self.finish()
    }

    /// Returns the two in the order in which they were asked to stop.
    pub(super) fn stop_two_beside_a_dead_voter(&mut self, world: WorldId) -> Checked<[NodeId; 2]> {
        let [keeper, leaver, dead] = self.cast(world);
        self.doom(Fault::Stop(Ending::Crash), dead);
        self.run_for(ms(1000))?;
        self.ask_to_stop(leaver)?;
        self.ask_to_stop(keeper)?;
        Ok([leaver, keeper])
    }

    pub(super) fn serve_again_on(&mut self, world: WorldId, nodes: [NodeId; 2]) -> Checked {
        nodes.into_iter().try_for_each(|it| self.switch_on(it))?;
        self.until_served(world)?;
        self.finish()
    }
}
