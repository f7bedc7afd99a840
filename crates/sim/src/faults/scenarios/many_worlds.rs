//! Scenarios in which a node has far more worlds than it can give turns to at once.
//!
//! Each turn is made so costly that a few hundred worlds weigh on a node as tens of thousands do on a real one.

use std::time::Duration;

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::simulation::Simulation;

const SLEEPERS: usize = 200;
const REVIEW_TIME: Duration = ms(2);
/// Several times what a failover takes beside no other world.
const LONGEST_WAIT: Duration = ms(2000);

impl Simulation {
    /// Play goes on, the directory is told of each world about once, and every sleeper then bears a reboot.
    pub(super) fn machine_dies_beside_many_sleepers(&mut self) -> Checked {
        let world = self.play_beside_sleepers()?;
        let [dead, rebooted, _] = self.cast(world);
        let position = |it: &Self| it.checker.histories[0].position().0;
        let before = position(self);
        self.switch_off(dead);
        self.keep_playing(world, |it| {
            directory::placements(it.directory()).all(|it| !it.seating.voters.contains(&dead))
        })?;
        self.run_for(ms(1000))?;
        let calls = position(self) - before;
        require!(
            Promise::Upkeep,
            calls < SLEEPERS as u64 * 5 / 4,
            "the directory has run {calls} inputs for the seats of {SLEEPERS} worlds"
        );

        let entries =
            |it: &Self| Vec::from_iter(it.checker.histories.iter().map(|it| it.entries()));
        let before = entries(self);
        self.reboot(rebooted, ms(300));
        self.until("every world to commit again", |it| {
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
        tuning.reviews_per_poll = 4;
        self.settings.has_quotas = false;
        let world = self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        for number in 0..SLEEPERS {
            let name = format!("sleeper-{number}");
            while directory::find(self.directory(), &name).is_none() {
                self.give_order(FleetRequest::CreateWorld, name.clone());
                self.run_for(ms(20))?;
            }
        }
        self.until_whole()?;
        let is_asleep = |it: &Self, node: NodeId| {
            let worlds = directory::placements(it.directory()).map(|it| it.world);
            worlds
                .filter(|&world| it.copy(node, world).is_none())
                .count()
                >= SLEEPERS
        };
        self.until("the new worlds to sleep", |it| {
            it.settings.node_ids().all(|node| is_asleep(it, node))
        })?;
        self.settings.review_time = REVIEW_TIME;
        Ok(world)
    }

    /// Requires that the world's players are never held for long, until the condition is true.
    fn keep_playing(&mut self, world: WorldId, is_done: impl Fn(&Self) -> bool) -> Checked {
        let deadline = self.now() + ms(20_000);
        while !is_done(self) {
            let began = self.now();
            require!(
                Promise::Upkeep,
                began < deadline,
                "sleepers still have a dead machine's seats"
            );
            self.until_served(world)?;
            let wait = self.now().since(began);
            require!(
                Promise::Progress,
                wait < LONGEST_WAIT,
                "players wait {wait:?} beside sleeping worlds"
            );
        }
        Ok(())
    }
}
