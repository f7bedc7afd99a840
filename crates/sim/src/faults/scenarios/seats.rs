//! Scenarios in which two sound nodes of three must serve, and three empty ones must not.

use reprise_node::FleetRequest;
use reprise_types::{LogIndex, NodeId, Revision, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::faults::lasting::NEVER;
use crate::settings::FOUNDERS;
use crate::simulation::Simulation;

impl Simulation {
    pub(super) fn any_two_serve_after_a_clean_stop(&mut self) -> Checked {
        let world = self.play()?;
        for missing in FOUNDERS {
            self.until_whole()?;
            FOUNDERS
                .into_iter()
                .try_for_each(|it| self.ask_to_stop(it))?;
            let mut others = FOUNDERS.into_iter().filter(|&it| it != missing);
            others.try_for_each(|it| self.switch_on(it))?;
            self.until_served(world)?;
            self.switch_on(missing)?;
        }
        self.finish()
    }

    pub(super) fn keeper_of_a_note_restarts(&mut self) -> Checked {
        let world = self.play()?;
        self.until_whole()?;
        let stopped = self.stop_two_beside_a_dead_voter(world)?;
        self.serve_again_on(world, stopped)
    }

    /// A voter keeps its seat while only its process is dead, and loses it once its machine is too.
    pub(super) fn machine_falls_silent_after_its_process(&mut self) -> Checked {
        let world = self.play()?;
        let [_, rebooted, dead] = self.cast(world);
        self.inflict(Fault::Stop(Ending::Crash), dead, NEVER);
        self.run_for(ms(6000))?;
        require!(
            Promise::Progress,
            self.voters(world).contains(&dead),
            "its seat is gone"
        );

        self.doom(Fault::Stop(Ending::PowerCut), dead);
        self.until_without_seats(&[dead])?;
        self.reboot(rebooted, ms(500));
        self.until_served(world)?;
        self.finish()
    }

    /// Two machines of six are off, and no repair comes. Each of the other four then reboots in turn.
    pub(super) fn survivors_of_a_lost_zone_reboot(&mut self) -> Checked {
        (self.settings.zones, self.settings.tuning.repair_grace) = (3, ms(3_600_000));
        let (world, _) = self.play_without_failovers()?;
        let zone = self.dice.within(0..3);
        let (lost, survivors): (Vec<_>, Vec<_>) =
            self.settings.node_ids().partition(|it| it.0 % 3 == zone);
        lost.iter().for_each(|&node| self.switch_off(node));
        self.until_without_seats(&lost)?;
        for node in survivors {
            self.reboot(node, ms(300));
            self.run_for(ms(1000))?;
            self.until_settled()?;
            self.until_served(world)?;
        }
        lost.into_iter().try_for_each(|it| self.switch_on(it))?;
        self.finish()
    }

    /// A game's two voters differ. The third machine comes back, and must get its seat again to settle that.
    pub(super) fn game_is_disputed_on_two_seats(&mut self) -> Checked {
        let world = self.play()?;
        self.until_whole()?;
        let [primary, replica, third] = self.cast(world);
        self.switch_off(third);
        self.until_without_seats(&[third])?;
        let odd = *self.dice.pick(&[primary, replica]);
        self.mislead_until_disputed(odd, world)?;
        self.switch_on(third)?;
        self.until("it to be caught", |it| !it.is_tainted(odd))?;
        self.finish()
    }

    /// The directory's two voters differ. The third node must get its seat back to settle that.
    pub(super) fn directory_is_disputed_on_two_seats(&mut self) -> Checked {
        self.play()?;
        self.until_whole()?;
        let [primary, replica, third] = self.cast(WorldId::DIRECTORY);
        let (odd, sound) = *self.dice.pick(&[(primary, replica), (replica, primary)]);
        self.sever(third, &[primary, replica]);
        self.until("its seat to be given up", |it| {
            let voters = it.checker.ledger.voters(WorldId::DIRECTORY);
            !voters.contains(&third)
        })?;
        // The call that goes wrong may be the one that lists the new seats.
        let wait = *self.dice.pick(&[0, 1000, 12_000]);
        self.run_for(ms(wait))?;
        self.mislead_directory(odd);
        self.insist(
            || FleetRequest::CreateWorld,
            "quiet",
            |it| it.is_tainted(odd),
        )?;
        let wait = *self.dice.pick(&[0, 20, 1000]);
        self.run_for(ms(wait))?;

        for node in [sound, third] {
            if self.dice.one_in(2) {
                self.reboot(node, ms(300));
            }
        }
        self.mend(third, &[primary, replica]);
        self.until("it to be caught", |it| !it.is_tainted(odd))?;
        self.finish()
    }

    pub(super) fn directory_is_disputed_and_its_joiner_is_dead(&mut self) -> Checked {
        self.gather()?;
        self.play()?;
        self.dispute_beside_a_dead_joiner(WorldId::DIRECTORY)
    }

    pub(super) fn game_is_disputed_and_its_joiner_is_dead(&mut self) -> Checked {
        let (world, _) = self.play_apart_from_the_directory()?;
        self.dispute_beside_a_dead_joiner(world)
    }

    /// The node that was to have the third seat dies, the two voters differ, and the old third comes back.
    fn dispute_beside_a_dead_joiner(&mut self, world: WorldId) -> Checked {
        self.until_whole()?;
        let voters @ [primary, replica, third] = self.cast(world);
        let others = Vec::from_iter(self.settings.node_ids().filter(|&it| it != third));
        self.sever(third, &others);
        let joiner = |it: &Self| {
            let goal = reprise_directory::placement(it.directory(), world)?.goal;
            goal.into_iter().find(|node| !voters.contains(node))
        };
        self.until("a repair", |it| joiner(it).is_some())?;
        let joiner = joiner(self).expect("it has just been named");
        self.inflict(Fault::Stop(Ending::Crash), joiner, NEVER);
        self.run_for(ms(500))?;

        let odd = *self.dice.pick(&[primary, replica]);
        self.mislead_until_disputed(odd, world)?;
        self.mend(third, &others);
        self.until("it to be caught", |it| !it.is_tainted(odd))?;
        self.switch_on(joiner)?;
        self.finish()
    }

    fn mislead_until_disputed(&mut self, odd: NodeId, world: WorldId) -> Checked {
        // A wrong step may be overwritten before any round has seen it, and changes no row if the call fails either way.
        let serves = |it: &Self| it.machines[odd.0 as usize - 1].serving.contains(&world);
        for attempt in 0..400 {
            if serves(self) && !self.is_astray(odd, world) {
                self.mislead(odd, world);
                if world == WorldId::DIRECTORY {
                    self.give_order(FleetRequest::CreateWorld, format!("quiet-{attempt}"));
                }
                self.run_for(ms(200))?;
            }
        }
        self.until("the dispute", |it| !serves(it))
    }

    /// Two empty founders hear the founding's id from the third, which is then emptied too.
    pub(super) fn empty_founders_have_heard_of_the_founding(&mut self) -> Checked {
        self.play()?;
        let [a, b, c] = FOUNDERS;
        [b, c]
            .into_iter()
            .for_each(|it| self.harm_regardless(Fault::Wipe, it));
        self.run_for(ms(3000))?;
        [b, c].into_iter().for_each(|it| self.reboot(it, ms(500)));
        self.harm_regardless(Fault::Wipe, a);
        self.run_for(ms(5000))?;
        for node in FOUNDERS {
            require!(
                Promise::NoBreakdown,
                self.checker.ledger.last_entry(node, WorldId::DIRECTORY) == LogIndex(0),
                "node {node} has a second directory"
            );
        }
        Ok(())
    }

    pub(super) fn until_without_seats(&mut self, nodes: &[NodeId]) -> Checked {
        self.until("seats to be given up", |it| {
            let mut placements = reprise_directory::placements(it.directory());
            placements.all(|it| nodes.iter().all(|node| !it.seating.voters.contains(node)))
        })
    }

    /// Until every voter is seated, and has had the time to learn the cluster's revision.
    pub(super) fn until_whole(&mut self) -> Checked {
        self.until_settled()?;
        self.until("the newest revision", |it| {
            it.checker.histories[0].revision() == Revision::NEWEST
        })?;
        self.run_for(ms(3000))
    }

    pub(super) fn ask_to_stop(&mut self, node: NodeId) -> Checked {
        self.inflict(Fault::HandOver, node, NEVER);
        self.until("the node to exit", |it| it.life(node).is_none())?;
        self.run_for(ms(400))
    }
}

#[cfg(test)]
mod tests {
    use super::super::play_unlisted;
    use super::*;
    use crate::cluster::Address;

    /// The others lose power just after the order, and so only hear of the founding.
    fn only_the_first_founder_sees_the_order(simulation: &mut Simulation) -> Checked {
        let [first, second, third] = FOUNDERS;
        simulation.start_newcomers()?;
        simulation.until("the order", |it| it.founding_of(first).is_some())?;
        simulation.reboot(second, ms(100));
        simulation.reboot(third, ms(100));
        simulation.until("another to hear of it", |it| {
            it.founding_of(second).or(it.founding_of(third)).is_some()
        })
    }

    #[test]
    fn a_cluster_begins_although_only_one_founder_saw_the_order() {
        let script = |it: &mut Simulation| {
            only_the_first_founder_sees_the_order(it)?;
            it.play()?;
            it.finish()
        };
        play_unlisted(script, 3);
    }

    /// The others saw the life that drew the id, though they hear it from a later one.
    #[test]
    fn a_cluster_begins_although_the_first_founder_dies_with_its_news_and_is_then_wiped() {
        let script = |it: &mut Simulation| {
            let [first, second, third] = FOUNDERS;
            let another_has_heard =
                |it: &Simulation| it.founding_of(second).or(it.founding_of(third)).is_some();
            it.start_newcomers()?;
            it.until("the order", |it| it.founding_of(first).is_some())?;
            it.reboot(first, ms(200));
            it.until("another to hear of it", another_has_heard)?;
            it.harm_regardless(Fault::Wipe, first);
            it.play()?;
            it.finish()
        };
        play_unlisted(script, 3);
    }

    /// What is left of B203: the founders cannot tell this from a cluster whose disks have all been lost.
    #[test]
    #[should_panic(expected = "is not enough for a game")]
    fn a_cluster_begins_although_the_only_founder_that_saw_the_order_is_wiped() {
        let script = |it: &mut Simulation| {
            only_the_first_founder_sees_the_order(it)?;
            it.harm_regardless(Fault::Wipe, FOUNDERS[0]);
            it.play()?;
            it.finish()
        };
        play_unlisted(script, 3);
    }

    /// The directory gives up one founder's seat. Another's disk is then wiped, and the third reboots.
    fn two_seats_meet_a_wipe(simulation: &mut Simulation, is_listed: bool) -> Checked {
        let [absent, wiped, whole] = FOUNDERS;
        simulation.start_newcomers()?;
        if !is_listed {
            for node in FOUNDERS {
                (simulation.machine(node).hung).push(Address::Executor(WorldId::DIRECTORY));
            }
        }
        simulation.run_for(ms(2000))?;
        simulation.switch_off(absent);
        simulation.until("two seats", |it| {
            it.checker.ledger.members(WorldId::DIRECTORY).len() == 2
        })?;
        simulation.run_for(ms(100))?;
        simulation.harm_regardless(Fault::Wipe, wiped);
        simulation.reboot(whole, ms(100));
        (FOUNDERS.into_iter()).for_each(|it| simulation.machine(it).hung.clear());
        simulation.switch_on(absent)?;
        simulation.play()?;
        simulation.finish()
    }

    #[test]
    fn a_directory_of_two_seats_outlives_a_wipe_and_a_reboot() {
        play_unlisted(|it| two_seats_meet_a_wipe(it, true), 3);
    }

    /// B1120: the whole copy waits for the directory to say who its third voter is.
    #[test]
    #[should_panic(expected = "is not enough for a game")]
    fn so_it_does_before_it_has_listed_its_founders() {
        play_unlisted(|it| two_seats_meet_a_wipe(it, false), 3);
    }
}
