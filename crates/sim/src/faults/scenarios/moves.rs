//! Scenarios in which seats change hands.

use reprise_directory as directory;
use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::faults::lasting::NEVER;
use crate::settings::FOUNDERS;
use crate::simulation::Simulation;

impl Simulation {
    /// A primary logs a move and some calls that reach no one. Its successor commits the same move. The
    /// first then hears of that from the joiner and the leaver, and must not take it for its own.
    pub(super) fn deposed_primary_in_a_move(&mut self) -> Checked {
        self.gather()?;
        let world = self.play()?;
        let voters = self.cast(world);
        let leaver = voters[2];
        self.drain(leaver)?;
        self.until("a move", |it| it.checker.ledger.members(world).len() == 4)?;

        let primary = self
            .checker
            .ledger
            .primary(world)
            .expect("it logged the move");
        let everyone: Vec<_> = self.settings.node_ids().collect();
        self.sever(primary, &everyone);
        self.run_for(ms(80))?;
        self.inflict(Fault::Pause, primary, self.now() + ms(3000));
        self.until("another to commit the move", |it| {
            it.voters(world).len() == 4
        })?;
        self.until_served(world)?;

        let joiner = everyone.iter().find(|it| !voters.contains(it));
        self.mend(primary, &[leaver, *joiner.expect("there is a fourth node")]);
        self.run_for(ms(4000))?;
        self.mend(primary, &everyone);
        self.finish()
    }

    /// The primary is drained, and one of the voters that stay stalls for good in the middle of the move.
    pub(super) fn leaver_is_primary(&mut self) -> Checked {
        self.gather()?;
        let world = self.play()?;
        let [leaver, one, other] = self.cast(world);
        self.drain(leaver)?;
        self.until("a joint configuration", |it| it.voters(world).len() == 4)?;

        let is_primary = self.checker.ledger.primary(world) == Some(one);
        self.doom(Fault::DiskStall, if is_primary { other } else { one });
        self.until("the move to end", |it| {
            !it.checker.ledger.members(world).contains(&leaver)
        })?;
        self.finish()
    }

    /// A joiner dies before it has a seat, and all three voters reboot. They need no word from it.
    pub(super) fn silent_joiner(&mut self) -> Checked {
        let (world, voters) = self.play_apart_from_the_directory()?;
        self.drain(voters[2])?;
        let joiner = |it: &Self| {
            let goal = directory::placement(it.directory(), world)?.goal;
            goal.into_iter().find(|node| !voters.contains(node))
        };
        self.until("a joiner to have a copy", |it| {
            joiner(it).is_some_and(|node| it.checker.ledger.holds(node, world))
        })?;

        self.doom(
            Fault::Stop(Ending::PowerCut),
            joiner(self).expect("it has a copy"),
        );
        voters
            .into_iter()
            .for_each(|node| self.reboot(node, ms(300)));
        self.until_served(world)?;
        self.finish()
    }

    /// A leaver dies as soon as one voter's disk knows that it has left, and all three voters reboot.
    pub(super) fn silent_leaver(&mut self) -> Checked {
        let (world, [.., leaver]) = self.play_apart_from_the_directory()?;
        self.drain(leaver)?;
        self.until("a voter to know that the leaver has left", |it| {
            let knows = |&node: &NodeId| {
                !it.checker
                    .ledger
                    .configuration_on(node, world)
                    .names(leaver)
            };
            let voters = it.voters(world);
            !voters.contains(&leaver) && voters.iter().any(knows)
        })?;

        self.doom(Fault::Stop(Ending::PowerCut), leaver);
        (self.voters(world).into_iter()).for_each(|node| self.reboot(node, ms(300)));
        self.until_served(world)?;
        self.finish()
    }

    /// Everything moves off the founders while one of them is off. The other two get new disks, and the
    /// three boot before anyone else. They must not serve the world as it was.
    pub(super) fn old_voters_boot_first(&mut self) -> Checked {
        let world = self.play()?;
        let [a, b, c] = FOUNDERS;
        self.switch_off(c);
        self.gather()?;
        FOUNDERS.into_iter().try_for_each(|node| self.drain(node))?;
        self.until("everything to move", |it| {
            let members = [WorldId::DIRECTORY, world].map(|world| it.checker.ledger.members(world));
            members
                .iter()
                .flatten()
                .all(|node| !FOUNDERS.contains(node))
        })?;
        self.until_settled()?;
        self.until_served(world)?;

        self.settings
            .node_ids()
            .for_each(|node| self.switch_off(node));
        for node in [a, b] {
            let blow = self.spoil_disk(Fault::Wipe, node, Ending::PowerCut, NEVER);
            self.record(Fault::Wipe, blow, NEVER);
        }
        FOUNDERS
            .into_iter()
            .try_for_each(|node| self.switch_on(node))?;
        self.stays_down(world)?;
        self.settings
            .node_ids()
            .try_for_each(|node| self.switch_on(node))?;
        self.finish()
    }

    /// A voter is off while both of its peers are replaced. One of the new voters then dies and the other
    /// reboots, so the world needs the operator's word, and a voter that has never met either.
    pub(super) fn old_stand_in_meets_new_voters(&mut self) -> Checked {
        self.settings.tuning.repair_grace = ms(600_000);
        let (world, [a, b, away]) = self.play_without_failovers()?;
        self.switch_off(away);
        [a, b].into_iter().try_for_each(|node| self.drain(node))?;
        self.until("both peers to be replaced", |it| {
            let members = it.checker.ledger.members(world);
            !members.contains(&a) && !members.contains(&b)
        })?;
        self.run_for(ms(1000))?;

        let mut others = self.voters(world).into_iter().filter(|it| *it != away);
        let (dead, rebooted) = (others.next().zip(others.next())).expect("there are three");
        self.doom(Fault::Stop(Ending::PowerCut), dead);
        self.reboot(rebooted, ms(300));
        self.switch_on(away)?;
        self.run_for(ms(3000))?;
        self.declare_lost(dead);
        self.until_served(world)
    }

    /// Every voter is wiped just after a leaver has given up its seat. The leaver wins the forced election,
    /// and must keep its copy until the voters have had its snapshot.
    pub(super) fn leaver_alone_has_the_log(&mut self) -> Checked {
        self.settings.tuning.snapshot_log_bytes = 1000;
        // A copy is dropped this long after it is told to go, which is just after the operator acts.
        self.settings.tuning.request_timeout = ms(2050);
        let (world, [.., leaver]) = self.play_without_failovers()?;
        self.run_for(ms(4000))?;
        self.drain(leaver)?;
        self.until("the leaver to be told to drop its copy", |it| {
            it.copy(leaver, WorldId::DIRECTORY)
                .is_some_and(|it| directory::copy(it.tables(), world, leaver).is_none())
        })?;

        for voter in self.voters(world) {
            self.harm_regardless(Fault::Wipe, voter);
        }
        self.finish_by_accepting_loss()
    }

    /// Has a game played on three nodes that have no seat in the directory.
    pub(super) fn play_apart_from_the_directory(&mut self) -> Checked<(WorldId, [NodeId; 3])> {
        self.gather()?;
        let world = self.play()?;
        self.until("the game and the directory to be apart", |it| {
            let (game, directory) = (it.voters(world), it.voters(WorldId::DIRECTORY));
            game.len() == 3 && game.iter().all(|node| !directory.contains(node))
        })?;
        Ok((world, self.cast(world)))
    }
}
