//! Scenarios in which logs are damaged, and nothing may be lost.

use reprise_snapshot::{self as snapshot, Snapshot};
use reprise_types::WorldId;
use reprise_wal::Folder;

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::proven_snapshots;
use crate::faults::Fault;
use crate::settings::FOUNDERS;
use crate::simulation::Simulation;

impl Simulation {
    /// The power is cut, and each log loses entries that the others keep. No operator helps.
    pub(super) fn a_hole_in_every_log(&mut self) -> Checked {
        let world = self.play()?;
        let mut most = 0;
        for _ in 0..3 {
            self.run_for(ms(2000))?;
            self.inflict(
                Fault::EveryLogRots,
                self.cast(world)[0],
                self.now() + ms(500),
            );
            most = most.max(self.storm.holed.len());
            self.until("the holes to be filled", |it| it.storm.holed.is_empty())?;
            self.until_served(world)?;
        }
        require!(Promise::Progress, most == 3, "only {most} logs had holes");
        self.finish()
    }

    /// The same when the directory has left its founders, and is all that the logs hold. No node then has a
    /// listing, or was started with the address of a voter.
    pub(super) fn holes_in_a_moved_directory(&mut self) -> Checked {
        self.gather()?;
        FOUNDERS.into_iter().try_for_each(|node| self.drain(node))?;
        self.until("the directory to move", |it| {
            let voters = it.voters(WorldId::DIRECTORY);
            !FOUNDERS.iter().any(|node| voters.contains(node))
        })?;
        self.until_settled()?;

        for _ in 0..3 {
            self.run_for(ms(1000))?;
            let until = self.now() + ms(500);
            let blow = self.make_holes(until);
            self.record(Fault::EveryLogRots, blow, until);
            self.until("the holes to be filled", |it| it.storm.holed.is_empty())?;
        }
        self.play()?;
        self.finish()
    }

    /// A scrub finds a snapshot damaged while the next is being written. That one must not be finished.
    pub(super) fn rot_under_the_next_snapshot(&mut self) -> Checked {
        let tuning = &mut self.settings.tuning;
        (tuning.snapshot_log_bytes, tuning.snapshots.step_bytes) = (20_000, 32);
        tuning.snapshot_scrub = ms(10);
        let world = self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        let [_, node, _] = self.cast(world);
        let disk = self.machine(node).disk.clone();
        let packs = || {
            let (mut names, prefix) = (
                disk.list().unwrap_or_default(),
                format!("snapshot-{world}-"),
            );
            names.retain(|it| it.starts_with(&prefix) && it.ends_with(".pack"));
            names
        };
        let newest = || snapshot::list(&disk).ok()?.remove(&world)?.pop();

        self.until("a snapshot", |_| {
            proven_snapshots(&disk, world).next().is_some()
        })?;
        let old = packs();
        self.until("the next to be begun", |_| {
            packs().iter().any(|it| !old.contains(it))
        })?;
        let (old, damaged) = (packs(), newest());
        self.spoil_snapshot_of(node, world).expect("it has one");

        self.until("another to be finished", |_| newest() > damaged)?;
        let next = newest().and_then(|it| Snapshot::open(&disk, world, it).ok());
        let next = next.expect("it has just been written");
        let mut pieces = (0..next.piece_count()).flat_map(|it| next.piece_extent(it));
        require!(
            Promise::Upkeep,
            pieces.all(|(pack, _)| !old.contains(&pack)),
            "node {node} has finished a snapshot that builds on a damaged one"
        );
        self.finish()
    }

    /// Each log in turn is damaged while its node runs. Then the power is cut.
    pub(super) fn rot_under_each_node(&mut self) -> Checked {
        let world = self.play()?;
        let nodes = self.cast(world);
        for node in nodes {
            self.inflict(Fault::Rot, node, self.now());
            self.until("a scrub", |it| it.checker.ledger.harmed().is_empty())?;
        }
        self.inflict(Fault::Blackout, nodes[0], self.now() + ms(500));
        self.until_served(world)?;
        self.finish()
    }

    /// A sector of the log's padding becomes unreadable. A scrub must have the log leave that file.
    pub(super) fn sector_goes_bad_ahead_of_the_log(&mut self) -> Checked {
        self.settings.segment_bytes |= 1;
        let [node, ..] = self.play().map(|world| self.cast(world))?;
        let disk = self.machine(node).disk.clone();
        self.until("fresh padding", |_| disk.end_of_long_padding().is_some())?;
        let (name, end) = disk.end_of_long_padding().expect("it was waited for");
        disk.spoil_sector(&name, end - 1);
        self.await_scrub(node);
        self.until("a scrub", |it| it.checker.ledger.harmed().is_empty())?;
        require!(
            Promise::Survival,
            disk.open(&name).is_err(),
            "node {node} keeps {name}, which has a bad sector"
        );
        self.finish()
    }
}
