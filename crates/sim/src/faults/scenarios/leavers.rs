//! Scenarios in which a world moves under its players.

use std::collections::BTreeSet;

use reprise_directory as directory;
use reprise_types::probe;

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Address;
use crate::simulation::Simulation;

impl Simulation {
    /// By the time that a drained node's copy is removed, the players that it had have gone.
    pub(super) fn leaver_sees_its_players_off(&mut self) -> Checked {
        self.gather()?;
        let world = self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        self.until_whole()?;
        self.until("a player", |it| it.host_of(0).is_some())?;
        let leaver = self.host_of(0).expect("it was waited for");
        // Others may come at the last moment.
        let guests = |it: &Self| {
            let here = (0..it.settings.players).filter(|&id| it.host_of(id) == Some(leaver));
            BTreeSet::from_iter(here.filter_map(|id| it.players[id].session()))
        };
        let before = guests(self);

        self.drain(leaver)?;
        self.until("its copy to be removed", |it| {
            directory::copy(it.directory(), world, leaver).is_none()
        })?;
        let left = guests(self).intersection(&before).count();
        require!(
            Promise::Progress,
            left == 0,
            "node {leaver} still has {left} players as its copy is removed"
        );
        self.finish()
    }

    /// The joiner is slow. Meanwhile no replica takes the players that the primary has gathered.
    pub(super) fn gathered_world_moves(&mut self) -> Checked {
        let tuning = &mut self.settings.tuning;
        (tuning.batching_worlds, tuning.spare_players) = (0, 0);
        self.gather()?;
        let world = self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        self.until_whole()?;
        let voters = self.cast(world);
        let joiner = self.settings.node_ids().find(|it| !voters.contains(it));
        let joiner = joiner.expect("there is a fourth node");

        self.machine(joiner).hung.push(Address::Executor(world));
        self.drain(voters[2])?;
        self.run_for(ms(4000))?;
        require!(
            Promise::Upkeep,
            !probe::has_reached("node: a copy invites a peer's players"),
            "a move scatters the players of world {world}"
        );
        self.release_hung_actors();
        self.finish()
    }
}
