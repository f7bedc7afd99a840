//! Scenarios in which a node comes back to many copies, and must choose which to load.

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Address;
use crate::simulation::Simulation;

const IDLE_WORLDS: usize = 12;
/// Their replays never end, so each keeps its turn for as long as any may.
const SLOW_WORLDS: usize = 3;

impl Simulation {
    /// With a voter gone, every world waits for the node that reboots. None waits for its state, and it loads few at once.
    pub(super) fn rebooted_node_votes_before_it_loads(&mut self) -> Checked {
        let world = self.play_beside_idle_worlds()?;
        let [_, rebooted, absent] = self.cast(world);
        self.switch_off(absent);
        self.until_without_seats(&[absent])?;

        self.switch_off(rebooted);
        let waiting = self.slow_the_first_replays(rebooted, world);
        self.switch_on(rebooted)?;
        self.until_served(world)?;
        self.until("the played world to be loaded", |it| {
            it.copy(rebooted, world).is_some()
        })?;
        self.until("the other copies to be seated", |it| {
            (waiting.iter()).all(|&world| it.checker.ledger.has_caught_up(rebooted, world))
        })?;
        self.require_unloaded(rebooted, &waiting)?;

        self.until("the slow replays to be passed", |it| {
            (waiting.iter()).all(|&world| it.copy(rebooted, world).is_some())
        })?;
        self.release_hung_actors();
        self.switch_on(absent)?;
        self.finish()
    }

    pub(super) fn returning_node_loads_no_moved_copy(&mut self) -> Checked {
        // Otherwise the copies would be sent back to the empty node at once.
        self.settings.tuning.settling_time = ms(120_000);
        self.gather()?;
        let world = self.play_beside_idle_worlds()?;
        let [.., away] = self.cast(world);
        self.switch_off(away);
        let waiting = self.slow_the_first_replays(away, world);
        self.until("its copies to be moved", |it| {
            (waiting.iter()).all(|&world| directory::copy(it.directory(), world, away).is_none())
        })?;

        self.switch_on(away)?;
        self.run_for(ms(1500))?;
        self.release_hung_actors();
        // A world may be sent back to the empty node meanwhile, and is then loaded by right.
        let moved = |it: &Self| {
            let is_moved = |&&world: &&WorldId| {
                directory::copy(it.directory(), world, away).is_none()
                    && it.checker.ledger.holds(away, world)
            };
            Vec::from_iter(waiting.iter().filter(is_moved).copied())
        };
        self.until("them to be dropped", |it| {
            moved(it).is_empty() || it.require_unloaded(away, &moved(it)).is_err()
        })?;
        self.require_unloaded(away, &moved(self))?;
        self.finish()
    }

    fn play_beside_idle_worlds(&mut self) -> Checked<WorldId> {
        self.settings.tuning.start_budget = 1;
        self.settings.has_quotas = false;
        let world = self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        for name in (0..IDLE_WORLDS).map(|it| format!("idle-{it}")) {
            self.insist(
                || FleetRequest::CreateWorld,
                &name,
                |it| directory::find(it.directory(), &name).is_some(),
            )?;
        }
        self.until_whole()?;
        Ok(world)
    }

    /// Returns the node's other idle worlds, which are behind those.
    fn slow_the_first_replays(&mut self, node: NodeId, played: WorldId) -> Vec<WorldId> {
        let held = directory::copies_on(self.directory(), node).into_iter();
        let mut idle = Vec::from_iter(held.map(|it| it.world).filter(|&it| it > played));
        idle.sort();
        let waiting = idle.split_off(SLOW_WORLDS);
        (self.machine(node).hung).extend(idle.into_iter().map(Address::Executor));
        waiting
    }

    fn require_unloaded(&self, node: NodeId, worlds: &[WorldId]) -> Checked {
        let loaded = worlds.iter().find(|&&it| self.copy(node, it).is_some());
        require!(
            Promise::Upkeep,
            loaded.is_none(),
            "node {node} has loaded {loaded:?} out of its turn"
        );
        Ok(())
    }
}
