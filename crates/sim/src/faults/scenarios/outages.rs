//! Scenarios in which every disk is sound, and the world must not stay down.

use std::time::Duration;

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_types::{NodeId, WorldId};
use reprise_wal::Folder;

use super::script::ms;
use crate::backups::Backups;
use crate::checks::{Checked, Promise, require};
use crate::clients::{Caller, CallerEvent};
use crate::cluster::{Ending, proven_snapshots};
use crate::faults::{Fault, FaultEvent};
use crate::network::Cut;
use crate::simulation::{Event, Simulation};

impl Simulation {
    /// A bit flips in one node's directory, so that it lists the world no more. Then the nodes reboot in
    /// turn. No copy may be dropped.
    pub(super) fn flipped_directory(&mut self) -> Checked {
        let world = self.play()?;
        let [a, b, c] = self.cast(world);
        self.flip_until(a, |tables| directory::world(tables, world).is_none());
        for node in [b, b, c, a] {
            self.reboot(node, ms(500));
            self.run_for(ms(3000))?;
        }
        self.finish()
    }

    /// A fleet loses power, and one of the directory's voters never returns. One command cures every world.
    pub(super) fn blackout_and_a_lost_machine(&mut self) -> Checked {
        self.gather()?;
        let world = self.play()?;
        for number in 1..=8 {
            self.give_order(FleetRequest::CreateWorld, format!("quiet-{number}"));
        }
        self.until("nine worlds", |it| {
            directory::worlds(it.directory()).count() == 9
        })?;
        self.until_settled()?;

        let [lost, ..] = self.cast(WorldId::DIRECTORY);
        self.doom(Fault::Stop(Ending::PowerCut), lost);
        self.settings
            .node_ids()
            .for_each(|node| self.reboot(node, ms(500)));
        self.run_for(ms(3000))?;
        self.declare_lost(lost);
        self.until_served(world)?;
        self.finish()
    }

    /// One machine dies and another reboots. The dead one's last messages arrive just before the operator looks.
    pub(super) fn last_words_come_late(&mut self) -> Checked {
        let world = self.play()?;
        let [dead, rebooted, listener] = self.cast(world);
        let held = self.now()..self.now() + ms(2000);
        self.network.cut(dead, listener, Cut::Holds, held);
        self.run_for(ms(60))?;
        self.doom(Fault::Stop(Ending::PowerCut), dead);
        self.reboot(rebooted, ms(500));
        self.run_for(ms(1960))?;
        (self.agenda).at(self.now(), Event::Fault(FaultEvent::Inspect));
        self.finish()
    }

    /// An impatient owner asks for one publish sixty times at once, of a primary that has room for one at a time.
    pub(super) fn publishes_in_step(&mut self) -> Checked {
        let module = &self.checker.histories[1].model().game.modules()[0];
        let tuning = &mut self.settings.tuning;
        (tuning.message_bytes, tuning.uncommitted_bytes) = (module.len(), 2 * module.len());
        self.start_newcomers()?;
        self.admit_clients(Duration::ZERO);
        let owner = |it: &Self| it.callers.iter().position(Caller::is_publishing);
        self.until("a publish of a world that is listed", |it| {
            owner(it).is_some() && directory::worlds(it.directory()).count() > 0
        })?;
        let owner = owner(self).expect("it was just found");
        (0..60).try_for_each(|_| self.caller_event(owner, CallerEvent::Act))?;
        self.finish()
    }

    /// Every machine is frozen for ten minutes, just as one has written the first part of a snapshot.
    pub(super) fn frozen_in_a_snapshot(&mut self) -> Checked {
        self.settings.tuning.snapshot_log_bytes = 20_000;
        self.settings.tuning.snapshots.step_bytes = 4096;
        let world = self.play()?;
        let [node, ..] = self.cast(world);
        let disk = self.machine(node).disk.clone();
        let has_file = |ending: &str| {
            let is_it = |name: &String| {
                name.starts_with(&format!("snapshot-{world}-")) && name.ends_with(ending)
            };
            disk.list().is_ok_and(|names| names.iter().any(is_it))
        };
        self.until("a snapshot to begin", |_| has_file(".pack"))?;
        require!(Promise::Progress, !has_file(".manifest"), "it has ended");

        let until = self.now() + ms(100);
        let blow = self.leap(ms(600_000), true, until);
        self.record(Fault::LongOutage, blow, until);
        self.until("the snapshot to end", |_| has_file(".manifest"))?;
        self.finish()
    }

    /// A busy world is asked to compare hashes far oftener than its copies attest, and one voter is gone. The
    /// other two must still come to agree on a round, or they could never prove a snapshot.
    pub(super) fn two_voters_out_of_step(&mut self) -> Checked {
        let tuning = &mut self.settings.tuning;
        (tuning.check_interval, tuning.peer_retry) = (ms(1), ms(150));
        (tuning.snapshot_log_bytes, self.settings.thought) = (20_000, ms(10));
        let world = self.play()?;
        // The owner would order failovers, and each puts the copies in step by chance.
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        let [primary, replica, gone] = self.cast(world);
        self.inflict(Fault::Stop(Ending::Crash), replica, self.now() + ms(75));
        self.doom(Fault::Stop(Ending::Crash), gone);
        self.run_for(ms(1000))?;

        let before = self.checker.ledger.last_entry(primary, world);
        self.run_for(ms(2000))?;
        let newest = proven_snapshots(&self.machine(primary).disk, world).last();
        require!(
            Promise::Progress,
            newest.is_some_and(|it| it.label().index > before),
            "no snapshot has been proven since entry {before}"
        );
        self.callers.iter_mut().for_each(|it| it.set_idle(false));
        self.finish()
    }

    /// Many of the archive's writes fail, for every node at once. It must be left with no gap.
    pub(super) fn unreliable_archive(&mut self) -> Checked {
        let outage = self.now()..self.now() + ms(15_000);
        self.backups = Some(Backups::unreliable(outage.clone(), self.dice.fork()));
        self.play()?;
        self.until("the outage to end", |it| it.now() >= outage.end)?;
        self.finish()
    }

    /// A replica needs a snapshot, and the first to offer one has a disk that has stalled for good. Nothing
    /// can be committed until it has turned to the primary.
    pub(super) fn stalled_lender(&mut self) -> Checked {
        self.settings.tuning.snapshot_log_bytes = 1000;
        let world = self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        self.run_for(ms(1000))?;
        let [_, lender, behind] = self.cast(world);
        self.crash_for_long(behind)?;

        self.doom(Fault::DiskStall, lender);
        self.run_for(ms(500))?;
        self.switch_on(behind)?;
        self.until_served(world)?;
        self.finish()
    }

    /// The same, for a replica that is still running, and so must replace its state.
    pub(super) fn stalled_lender_after_a_cut(&mut self) -> Checked {
        self.keep_absent_voters();
        self.settings.tuning.snapshot_log_bytes = 1000;
        let world = self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        self.run_for(ms(1000))?;
        let [primary, lender, behind] = self.cast(world);
        self.sever(behind, &[primary, lender]);
        self.run_for(ms(8000))?;

        self.doom(Fault::DiskStall, lender);
        self.run_for(ms(500))?;
        self.mend(behind, &[primary, lender]);
        self.until_served(world)?;
        self.finish()
    }

    /// The primary's executor gets no thread, while its node answers every ping.
    pub(super) fn hung_executor(&mut self) -> Checked {
        self.hang_on_primary(Fault::HungExecutor)
    }

    /// Its executor must stop for them, so that the copy is seen to be behind.
    pub(super) fn hung_view_actors(&mut self) -> Checked {
        self.hang_on_primary(Fault::HungViews)
    }

    fn hang_on_primary(&mut self, fault: fn(WorldId) -> Fault) -> Checked {
        let world = self.play()?;
        let [primary, ..] = self.cast(world);
        self.doom(fault(world), primary);
        self.until("another primary", |it| {
            it.checker.ledger.primary(world) != Some(primary)
        })?;
        self.until_served(world)?;
        self.finish()
    }

    /// With the directory down for good, each of a world's voters in turn dies as primary and returns.
    pub(super) fn failover_without_the_directory(&mut self) -> Checked {
        let (world, _) = self.play_apart_from_the_directory()?;
        let [a, b, _] = self.cast(WorldId::DIRECTORY);
        [a, b]
            .into_iter()
            .for_each(|node| self.doom(Fault::Stop(Ending::Crash), node));
        (self.storm.has_felled_directory, self.storm.stranded) = (true, vec![WorldId::DIRECTORY]);

        for ending in [Ending::Crash, Ending::PowerCut, Ending::Crash] {
            let [primary, ..] = self.cast(world);
            self.inflict(Fault::Stop(ending), primary, self.now() + ms(1000));
            self.run_for(ms(100))?;
            self.until_served(world)?;
            self.until("the old primary to serve again", |it| {
                it.is_back(primary, world)
            })?;
        }
        self.finish()
    }

    fn is_back(&self, node: NodeId, world: WorldId) -> bool {
        self.life(node).is_some()
            && self.machines[node.0 as usize - 1].serving.contains(&world)
            && self.checker.ledger.has_caught_up(node, world)
    }
}
