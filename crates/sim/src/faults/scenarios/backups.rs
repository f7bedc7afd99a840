//! Every disk fills or is lost, or the archive is down for long.

use reprise_archive::Spool;
use reprise_directory::is_deleted;
use reprise_types::{LogIndex, NodeId, WorldId};

use super::script::ms;
use crate::backups::Backups;
use crate::checks::{Checked, Promise, require};
use crate::cluster::{Ending, proven_snapshots};
use crate::faults::Fault;
use crate::faults::lasting::NEVER;
use crate::settings::FOUNDERS;
use crate::simulation::Simulation;

impl Simulation {
    /// The disks fill together while each has a snapshot that is newer than the last upload.
    pub(super) fn full_disks_beside_a_working_archive(&mut self) -> Checked {
        self.fill_disks(None)
    }

    pub(super) fn full_disks_beside_a_failing_archive(&mut self) -> Checked {
        self.fill_disks(Some(1))
    }

    pub(super) fn full_disks_beside_a_hung_archive(&mut self) -> Checked {
        self.fill_disks(Some(0))
    }

    /// The archive is down until every copy, for lack of spare disk, has given up some entries. A snapshot must bridge them, long before one is due.
    pub(super) fn archive_outage_leaves_a_gap(&mut self) -> Checked {
        let world = self.outlast_the_backlog(false)?;
        require!(
            Promise::Backup,
            (self.backups.iter())
                .all(|it| FOUNDERS.iter().all(|&node| it.has_given_up(node, world))),
            "some copy has kept more entries than its backlog holds"
        );
        self.finish()
    }

    pub(super) fn archive_outage_is_spooled(&mut self) -> Checked {
        self.outlast_the_backlog(true)?;
        require!(
            Promise::Backup,
            !self.backups.as_ref().is_some_and(Backups::may_lack_entries),
            "entries were given up, though the disks had room for them"
        );
        self.finish()
    }

    pub(super) fn drained_voters_restart_in_debt(&mut self) -> Checked {
        self.restart_in_debt(1 << 30)
    }

    pub(super) fn drained_voters_restart_with_spools(&mut self) -> Checked {
        self.restart_in_debt(1 << 10)
    }

    pub(super) fn deleted_while_drained_voters_are_in_debt(&mut self) -> Checked {
        self.delete_in_debt(1 << 30)
    }

    pub(super) fn deleted_while_drained_voters_have_spools(&mut self) -> Checked {
        self.delete_in_debt(1 << 10)
    }

    /// They hear of the deletion as they start, perhaps before they have learned the world's name.
    pub(super) fn deleted_while_drained_voters_in_debt_are_down(&mut self) -> Checked {
        let (world, leavers) = self.drain_in_debt(1 << 30)?;
        for node in leavers {
            self.inflict(Fault::Stop(Ending::Crash), node, NEVER);
        }
        self.until_deleted(world)?;
        self.run_for(ms(1000))?;
        leavers.into_iter().try_for_each(|it| self.switch_on(it))?;
        self.run_for(ms(15_000))?;

        self.until_paid(world, leavers)
    }

    fn restart_in_debt(&mut self, backlog_bytes: u64) -> Checked {
        let (world, leavers) = self.drain_in_debt(backlog_bytes)?;
        // That is long enough for the world to have trimmed its log past theirs.
        leavers.into_iter().for_each(|it| self.reboot(it, ms(2000)));
        self.run_for(ms(20_000))?;

        self.until_paid(world, leavers)
    }

    fn delete_in_debt(&mut self, backlog_bytes: u64) -> Checked {
        let (world, leavers) = self.drain_in_debt(backlog_bytes)?;
        self.until_deleted(world)?;
        self.run_for(ms(1000))?;
        // The archive stays away through a power cut, and for longer than any copy outlasts its world.
        leavers.into_iter().for_each(|it| self.reboot(it, ms(200)));
        self.run_for(ms(15_000))?;

        self.until_paid(world, leavers)
    }

    /// A voter with a spool is down as its world is deleted by force. It restarts once the archive is back.
    pub(super) fn voter_with_a_spool_misses_a_forced_deletion(&mut self) -> Checked {
        let (world, voters @ [primary, _, absent]) = self.run_up_a_debt(1 << 10)?;
        let history = self.checker.history(world)?;
        let archive = (self.backups.as_ref().and_then(|it| it.archive_of(history)))
            .expect("the world was archived before the outage");
        let end = || archive.end().expect("the checker's reads never fail");
        self.inflict(Fault::Stop(Ending::Crash), absent, NEVER);
        self.run_for(ms(2000))?;
        self.force_deletion_at(primary, world);
        self.until("the deletion", |it| is_deleted(it.directory(), world))?;
        self.run_for(ms(1000))?;
        let before = end();

        (voters.into_iter()).for_each(|it| self.backups().let_back(it));
        self.switch_on(absent)?;
        self.until("the spool to go", |it| {
            let disk = &it.machines[absent.0 as usize - 1].disk;
            Spool::worlds(disk).is_ok_and(|it| !it.contains(&world))
        })?;
        require!(
            Promise::Backup,
            end() == before,
            "a deleted world's archive has grown from entry {before} to {}",
            end()
        );
        self.finish()
    }

    /// Each is away until it has been replaced, and comes back believing that it votes.
    pub(super) fn voters_with_spools_are_replaced_in_turn(&mut self) -> Checked {
        let (world, leavers) = self.run_up_a_debt(1 << 10)?;
        for node in leavers {
            self.drain(node)?;
            self.inflict(Fault::Stop(Ending::Crash), node, NEVER);
            self.until_moved_from(world, &[node])?;
            self.switch_on(node)?;
            self.until_settled()?;
        }
        self.run_for(ms(15_000))?;

        self.until_paid(world, leavers)
    }

    /// The old life is owed the log up to the loss, and the new one its first snapshot, through a power cut.
    pub(super) fn loss_is_accepted_while_the_archive_fails(&mut self) -> Checked {
        let (world, voters) = self.accept_a_loss_in_an_outage(true)?;
        voters.into_iter().for_each(|it| self.reboot(it, ms(200)));
        self.until_served(world)?;

        self.until_every_moment_is_archived(world, voters)?;
        self.finish()
    }

    /// No disk has room to spare for that snapshot, so there is a gap, and an alarm.
    pub(super) fn loss_is_accepted_with_no_disk_to_spare(&mut self) -> Checked {
        let (_, voters) = self.accept_a_loss_in_an_outage(false)?;
        (voters.into_iter()).for_each(|it| self.backups().let_back(it));
        self.finish()
    }

    fn accept_a_loss_in_an_outage(&mut self, spools: bool) -> Checked<(WorldId, [NodeId; 3])> {
        let (world, voters @ [a, b, _]) = self.run_up_a_debt_with(1 << 30, spools)?;
        self.harm_regardless(Fault::Wipe, a);
        self.harm_regardless(Fault::Wipe, b);
        self.storm.has_overstepped = true;
        self.run_for(ms(1000))?;
        self.write_off_what_holds_worlds_up()?;
        self.run_for(ms(10_000))?;
        Ok((world, voters))
    }

    /// A voter is away until the others have spooled and trimmed past its log. It alone then reaches the archive.
    pub(super) fn voter_skips_to_a_snapshot_in_an_outage(&mut self) -> Checked {
        let (world, voters @ [.., absent]) = self.run_up_a_debt(1 << 10)?;
        let committed = self.checker.ledger.last_entry(absent, world);
        // By then the voter has heard of that commit, and logged it.
        self.until("later entries", |it| {
            it.checker.ledger.last_entry(absent, world).0 > committed.0 + 8
        })?;
        self.crash_for_long(absent)?;
        self.switch_on(absent)?;
        self.until_settled()?;
        self.run_for(ms(2000))?;
        self.reboot(absent, ms(200));

        self.backups().let_back(absent);
        self.until_archived(world, committed)?;
        self.until_every_moment_is_archived(world, voters)?;
        self.finish()
    }

    fn until_every_moment_is_archived(&mut self, world: WorldId, voters: [NodeId; 3]) -> Checked {
        let last = LogIndex(self.checker.history(world)?.entries());
        (voters.into_iter()).for_each(|it| self.backups().let_back(it));
        self.until_archived(world, last)
    }

    fn until_archived(&mut self, world: WorldId, last: LogIndex) -> Checked {
        let (deadline, mut reach) = (self.now() + ms(30_000), LogIndex(0));
        while reach < last {
            require!(
                Promise::Backup,
                self.now() < deadline,
                "the moments after entry {reach} of {last} cannot be restored"
            );
            self.run_for(ms(500))?;
            let (backups, history) = (self.backups.as_ref(), self.checker.history(world)?);
            reach = backups
                .and_then(|it| it.unbroken_reach(history).ok())
                .unwrap_or_default();
        }
        Ok(())
    }

    /// Only the drained voters have what fills the archive's gap.
    fn drain_in_debt(&mut self, backlog_bytes: u64) -> Checked<(WorldId, [NodeId; 3])> {
        let (world, leavers) = self.run_up_a_debt(backlog_bytes)?;
        leavers.into_iter().try_for_each(|it| self.drain(it))?;
        self.until_moved_from(world, &leavers)?;
        self.until("a gap", |it| it.has_archive_gap(world))?;
        self.run_for(ms(1000))?;
        Ok((world, leavers))
    }

    /// A world is played while its voters cannot reach the archive.
    fn run_up_a_debt(&mut self, backlog_bytes: u64) -> Checked<(WorldId, [NodeId; 3])> {
        self.run_up_a_debt_with(backlog_bytes, true)
    }

    fn run_up_a_debt_with(
        &mut self,
        backlog_bytes: u64,
        spools: bool,
    ) -> Checked<(WorldId, [NodeId; 3])> {
        let backups = Backups::reliable(ms(100), self.dice.fork());
        self.backups = Some(backups.with_backlog(backlog_bytes, spools));
        self.settings.tuning.snapshot_log_bytes = 1000;
        self.gather()?;
        let world = self.play_with_snapshots()?;
        let voters = self.cast(world);
        voters
            .into_iter()
            .for_each(|it| self.backups().shut_out(it));
        self.run_for(ms(10_000))?;
        Ok((world, voters))
    }

    fn until_moved_from(&mut self, world: WorldId, leavers: &[NodeId]) -> Checked {
        self.until("the moves", |it| {
            let (members, voters) = (it.checker.ledger.members(world), it.voters(world));
            voters.len() == 3 && members.iter().all(|it| !leavers.contains(it))
        })
    }

    fn until_paid(&mut self, world: WorldId, leavers: [NodeId; 3]) -> Checked {
        leavers
            .into_iter()
            .for_each(|it| self.backups().let_back(it));
        self.until("the old copies' files to go", |it| {
            leavers.iter().all(|node| {
                let disk = &it.machines[node.0 as usize - 1].disk;
                proven_snapshots(disk, world).next().is_none()
                    && Spool::worlds(disk).is_ok_and(|it| !it.contains(&world))
            })
        })?;
        self.run_for(ms(3000))?;
        require!(
            Promise::Backup,
            !self.has_archive_gap(world),
            "the archive keeps a gap that the old voters could have filled"
        );
        self.finish()
    }

    fn has_archive_gap(&self, world: WorldId) -> bool {
        let history = self.checker.history(world).ok();
        let archive = (self.backups.as_ref().zip(history)).and_then(|it| it.0.archive_of(it.1));
        archive.is_some_and(|it| it.coverage(LogIndex(0)).is_ok_and(|it| it.beyond.is_some()))
    }

    fn outlast_the_backlog(&mut self, spools: bool) -> Checked<WorldId> {
        self.backups =
            Some(Backups::reliable(ms(100), self.dice.fork()).with_backlog(1 << 10, spools));
        let world = self.play_with_snapshots()?;
        let outage = self.now()..self.now() + ms(20_000);
        (self.backups.iter_mut()).for_each(|it| it.fail(outage.clone(), 1));
        self.until("the archive to work again", |it| it.now() > outage.end)?;
        Ok(world)
    }

    /// With `odds`, the archive takes nothing until the disks have room again. It must have no gap either way.
    fn fill_disks(&mut self, odds: Option<u32>) -> Checked {
        // That excuses a snapshot that finds no room.
        self.storm.mix.push((Fault::DiskFull, 1));
        self.settings.tuning.snapshot_log_bytes = 1000;
        self.backups = Some(Backups::reliable(ms(5000), self.dice.fork()));
        let world = self.play()?;
        for _ in 0..3 {
            let outage = self.now()..self.now() + ms(20_000);
            if let Some((backups, odds)) = self.backups.as_mut().zip(odds) {
                backups.fail(outage.clone(), odds);
            }
            let before = FOUNDERS.map(|node| self.checker.ledger.last_entry(node, world));
            self.until("a snapshot on every disk", |it| {
                (it.machines.iter().zip(before)).all(|(machine, before)| {
                    proven_snapshots(&machine.disk, world).any(|it| it.label().index > before)
                })
            })?;
            let until = self.now() + ms(3000);
            for node in FOUNDERS {
                self.inflict(Fault::DiskFull, node, until);
            }
            self.run_for(ms(3000))?;
            self.until_served(world)?;
            if let Some(backups) = self.backups.as_ref().filter(|_| odds.is_some()) {
                require!(
                    Promise::Backup,
                    outage.contains(&self.now())
                        && (FOUNDERS.iter()).any(|&node| backups.has_freed_room(node, world)),
                    "the full disks waited for the archive"
                );
                self.until("the archive to work again", |it| it.now() > outage.end)?;
            }
        }
        require!(
            Promise::Backup,
            !self.backups.as_ref().is_some_and(Backups::may_lack_entries),
            "entries were given up, though memory had room for them"
        );
        self.finish()
    }

    /// Every founder comes back empty, as when no volume has been mounted. Nothing follows, since they could
    /// only begin a second cluster.
    pub(super) fn empty_founders_wait_for_an_order(&mut self) -> Checked {
        self.play()?;
        for node in FOUNDERS {
            self.harm_regardless(Fault::Wipe, node);
        }
        let is_running = |it: &Self, node| it.life(node).is_some();
        self.run_for(ms(100))?;
        self.until("them to start", |it| {
            FOUNDERS.iter().all(|&node| is_running(it, node))
        })?;
        self.run_for(ms(5000))?;
        for node in FOUNDERS {
            let process = self.machine(node).process.as_ref();
            require!(
                Promise::NoBreakdown,
                process.is_some_and(|it| !it.replicator().inventory().is_founded),
                "node {node} is of a second cluster"
            );
        }
        Ok(())
    }
}
