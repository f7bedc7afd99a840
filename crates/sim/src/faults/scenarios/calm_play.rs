//! Scenarios in which a world is only played, on nodes that are batching.

use reprise_node::ToReplicator;
use reprise_types::input::Input;
use reprise_types::{NodeId, WorldId, probe};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Address;
use crate::simulation::Simulation;

impl Simulation {
    /// Its entries and its gateway's standing waits come each 20 ms. Neither may bring a review with it.
    pub(super) fn calm_play_takes_few_turns(&mut self) -> Checked {
        let (world, primary) = self.play_calmly()?;
        let before = self.reviews_at(primary);
        for _ in 0..250 {
            self.tell_copy(primary, world, ToReplicator::StandingWait(ms(6)));
            self.log_an_input(primary, world)?;
        }
        self.run_for(ms(50))?;
        let process = self.machine(primary).process.as_ref();
        let shown = process.map(|it| it.shown_position(world));
        require!(
            Promise::Upkeep,
            shown == self.position_at(primary, world),
            "node {primary}'s metrics wait for a review"
        );
        let count = self.reviews_at(primary) - before;
        require!(
            Promise::Upkeep,
            count < 40,
            "node {primary} has {count} reviews in five seconds"
        );
        require!(
            Promise::Upkeep,
            probe::has_reached("node: an executor's report needs no turn"),
            "each of an executor's reports takes a turn"
        );
        self.finish_with_clients()
    }

    /// Its next review may be half a second away.
    pub(super) fn calm_copy_falls_behind(&mut self) -> Checked {
        let (world, primary) = self.play_calmly()?;
        let before = self.reviews_at(primary);
        self.until("a review", |it| it.reviews_at(primary) > before)?;
        self.machine(primary).hung.push(Address::Executor(world));
        self.log_an_input(primary, world)?;
        self.run_for(self.settings.tuning.executor_lag + ms(40))?;
        require!(
            Promise::Upkeep,
            probe::has_reached("node: a copy says that it is slow"),
            "node {primary} has not noticed that its executor is behind"
        );
        self.release_hung_actors();
        self.finish_with_clients()
    }

    /// Returns the world and its primary, once the clients have paused and only the script logs inputs.
    fn play_calmly(&mut self) -> Checked<(WorldId, NodeId)> {
        (self.settings.tuning.batching_worlds, self.backups) = (0, None);
        let world = self.play()?;
        self.run_for(ms(5000))?;
        self.settings.thought = ms(3_600_000);
        self.run_for(ms(3000))?;
        let [primary, ..] = self.cast(world);
        (0..50).try_for_each(|_| self.log_an_input(primary, world))?;
        Ok((world, primary))
    }

    fn finish_with_clients(&mut self) -> Checked {
        self.settings.thought = ms(60);
        self.admit_clients(ms(0));
        self.finish()
    }

    fn log_an_input(&mut self, primary: NodeId, world: WorldId) -> Checked {
        let input = ToReplicator::Propose(vec![Input::Tick.into()]);
        self.tell_copy(primary, world, input);
        self.run_for(ms(20))
    }

    fn reviews_at(&self, node: NodeId) -> u64 {
        let process = self.machines[node.0 as usize - 1].process.as_ref();
        process.map_or(0, |it| it.reviews)
    }
}
