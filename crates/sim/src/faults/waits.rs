//! When a world may wait for an operator: beyond the fault model, or in just the cases that are known to be open.
//!
//! The ledger says whether a world has too few seated lives. These checks say that it had a right to come to that.

use reprise_directory as directory;
use reprise_types::membership::Configuration;
use reprise_types::{NodeId, WorldId, probe};
use reprise_wal::Recovered;

use crate::checks::{Checked, Promise, describe_seats, require};
use crate::liveness::RECOVERY_BOUND;
use crate::simulation::Simulation;

impl Simulation {
    /// A life ends only with the machine's memory, with harm to its disk, or by a note. A crash ends none.
    pub(crate) fn watch_new_life(&mut self, node: NodeId, recovered: &Recovered) -> Checked {
        let Some(reason) = &recovered.recovery_reason else {
            return Ok(());
        };
        let had_a_mark = std::mem::take(&mut self.machine(node).has_mark);
        let (ledger, is_twin) = (&self.checker.ledger, self.name_of(node) != node);
        require!(
            Promise::Progress,
            !had_a_mark || is_twin || ledger.is_harmed(node) || ledger.has_left_a_note(node),
            "node {node} gives up its seats with no cause: {reason}"
        );
        Ok(())
    }

    /// Two seats prove nothing if one is harmed and the other's life has ended, since that one may be an image from before
    /// a third was seated. So they wait for the third, if the directory wants one that is gone.
    pub(super) fn awaited_third(&self, world: WorldId, sound: &[NodeId]) -> Option<NodeId> {
        let ledger = &self.checker.ledger;
        let goal = directory::placement(self.directory(), world)?.goal;
        let is_gone = |it: &NodeId| !sound.contains(it) && !ledger.members(world).contains(it);
        let third = goal.into_iter().find(is_gone)?;
        ledger.has_two_doubtful_seats(world).then_some(third)
    }

    /// A world cannot go on until `gone` is declared lost.
    pub(super) fn watch_wait(&self, world: WorldId, gone: NodeId) -> Checked {
        let ledger = &self.checker.ledger;
        let sound = self.sound_machines();
        let possible = ledger.possible_for(world, &sound);
        let has_two_seats = |it: &&Configuration| {
            [it.voters, it.outgoing]
                .iter()
                .any(|seats| seats.len() == 2 && seats.of(gone).is_some())
        };
        let has_lost_a_life = |it: &&Configuration| {
            it.lives()
                .any(|seat| seat.node != gone && !ledger.is_present_life(seat, world))
        };
        let has_second_absence = |it: &&Configuration| {
            it.nodes()
                .any(|node| node != gone && !sound.contains(&node))
        };
        if possible.iter().any(has_two_seats) {
            probe::reached("sim: a world with two seats waits for one of them");
        } else if possible.iter().any(has_lost_a_life) {
            probe::reached(
                "sim: a world waits for an absent voter, since another's life has ended",
            );
        } else {
            require!(
                Promise::Progress,
                possible.iter().any(has_second_absence),
                "world {world} has {}, and waits for node {gone} after one fault",
                describe_seats(&ledger.configuration(world))
            );
        }
        Ok(())
    }

    /// Two voters that have their seats must give up that of a third whose machine is silent, so that either may reboot.
    pub(crate) fn owed_in_absences(&self) -> Option<String> {
        (self.settings.tuning.drop_absent_after < RECOVERY_BOUND).then_some(())?;
        let (ledger, sound) = (&self.checker.ledger, self.sound_machines());
        self.checker.worlds().find_map(|(world, _)| {
            let latest = ledger.configuration(world);
            let is_silent = |it: &NodeId| !self.machines[it.0 as usize - 1].has_power;
            let silent = self.voters(world).into_iter().find(is_silent)?;
            let seated = (latest.voters.lives())
                .filter(|&it| sound.contains(&it.node) && ledger.is_present_life(it, world));
            (seated.count() == 2 && !sound.contains(&silent))
                .then(|| format!("node {silent} is silent, and keeps its seat in world {world}"))
        })
    }
}
