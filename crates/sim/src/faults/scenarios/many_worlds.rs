//! Scenarios in which a node has far more worlds than it can give turns to at once.
//!
//! Each review is made so costly that a hundred worlds weigh on a node as ten thousand do on a real one.

use std::time::Duration;

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Address;
use crate::simulation::Simulation;

const SLEEPERS: usize = 100;
const REVIEW_TIME: Duration = ms(3);
/// The longest that players may wait, failover included.
const LONGEST_WAIT: Duration = ms(2000);
/// The longest that the sleepers' work may take.
const TIMEOUT: Duration = ms(20_000);

impl Simulation {
    /// Play goes on, a slow directory is told of each world once, and every sleeper then bears a reboot.
    pub(super) fn machine_dies_beside_many_sleepers(&mut self) -> Checked {
        let world = self.play_beside_sleepers()?;
        let [dead, rebooted, survivor] = self.cast(world);
        let position = |it: &Self| it.checker.histories[0].position().0;
        let before = position(self);
        self.settings.review_time = REVIEW_TIME;
        self.switch_off(dead);
        self.play_until(world, "the directory to miss the machine", |it| {
            directory::node(it.directory(), dead).is_some_and(|it| !it.sighting.is_up)
        })?;

        self.run_for(ms(200))?;
        for node in [rebooted, survivor] {
            (self.machine(node).hung).push(Address::Executor(WorldId::DIRECTORY));
        }
        self.play_until(world, "the sleepers to give up its seats", |it| {
            let mut worlds = it.checker.worlds().map(|(world, _)| world);
            worlds.all(|world| !it.checker.ledger.votes_in(dead, world))
        })?;
        self.run_for(ms(1000))?;
        self.release_hung_actors();
        self.play_until(world, "the directory to list their seats", |it| {
            directory::placements(it.directory()).all(|it| !it.seating.voters.contains(&dead))
        })?;
        let inputs = position(self) - before;
        require!(
            Promise::Upkeep,
            inputs < SLEEPERS as u64 * 5 / 4,
            "the directory has run {inputs} inputs for the seats of {SLEEPERS} worlds"
        );

        let entries =
            |it: &Self| Vec::from_iter(it.checker.histories.iter().map(|it| it.entries()));
        let before = entries(self);
        self.reboot(rebooted, ms(300));
        self.glance_until("every world to commit after the reboot", |it| {
            entries(it)
                .iter()
                .zip(&before)
                .all(|(now, then)| now > then)
        })?;
        self.until_served(world)?;
        self.settings.review_time = Duration::ZERO;
        self.switch_on(dead)?;
        self.finish()
    }

    fn play_beside_sleepers(&mut self) -> Checked<WorldId> {
        let tuning = &mut self.settings.tuning;
        (tuning.sleep_after, tuning.repair_grace) = (Some(ms(500)), ms(3_600_000));
        tuning.reviews_per_poll = 2;
        self.settings.has_quotas = false;
        let world = self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        self.until_whole()?;
        for name in (0..SLEEPERS).map(|it| format!("sleeper-{it}")) {
            while directory::find(self.directory(), &name).is_none() {
                self.give_order(FleetRequest::CreateWorld, name.clone());
                self.run_for(ms(20))?;
            }
        }
        let sleepers = |it: &Self, node: NodeId| {
            let worlds = directory::placements(it.directory()).map(|it| it.world);
            let is_asleep = |&world: &WorldId| {
                it.copy(node, world).is_none() && it.position_at(node, world).is_some()
            };
            worlds.filter(is_asleep).count()
        };
        self.glance_until("the new worlds to sleep", |it| {
            (it.settings.node_ids()).all(|node| sleepers(it, node) >= SLEEPERS)
        })?;
        Ok(world)
    }

    /// For a condition that costs too much to test after every event.
    fn glance_until(&mut self, goal: &str, is_done: impl Fn(&Self) -> bool) -> Checked {
        self.repeat_until(goal, is_done, |it| it.run_for(ms(50)))
    }

    /// Requires that the world's players are never held for long meanwhile.
    fn play_until(
        &mut self,
        world: WorldId,
        goal: &str,
        is_done: impl Fn(&Self) -> bool,
    ) -> Checked {
        self.repeat_until(goal, is_done, |it| {
            let began = it.now();
            it.until_served(world)?;
            let wait = it.now().since(began);
            require!(
                Promise::Progress,
                wait < LONGEST_WAIT,
                "players wait {wait:?} beside sleeping worlds"
            );
            Ok(())
        })
    }

    fn repeat_until(
        &mut self,
        goal: &str,
        is_done: impl Fn(&Self) -> bool,
        step: impl Fn(&mut Self) -> Checked,
    ) -> Checked {
        let deadline = self.now() + TIMEOUT;
        while !is_done(self) {
            require!(
                Promise::Upkeep,
                self.now() < deadline,
                "{TIMEOUT:?} is not enough for {goal}"
            );
            step(self)?;
        }
        Ok(())
    }
}
