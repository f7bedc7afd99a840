//! Looking at the disks behind the nodes' backs: what would a power cut leave, right now?

use std::io;
use std::sync::Arc;

use reprise_directory as directory;
use reprise_snapshot::{self as snapshot, Load, Proof, Snapshot, aside};
use reprise_types::membership::EntryId;
use reprise_types::{LogIndex, NodeId, Position, WorldId};
use reprise_wal::{Folder, WorldLog};
use reprise_world::World;

use crate::checks::{Checked, History, Promise, Realm, require};
use crate::dice::Dice;
use crate::disk::Disk;
use crate::simulation::Simulation;

/// The disks are audited for one in so many of the things that leave a node.
const EXITS_PER_AUDIT: u32 = 300;

impl Simulation {
    /// Something that names a position is leaving a node. An outcome's may be long past, if the call
    /// is a retry; any other is that of the state which was read.
    pub(crate) fn watch_exit(
        &mut self,
        node: NodeId,
        realm: Realm,
        shown: Position,
        is_outcome: bool,
    ) -> Checked {
        let world = self.checker.world(realm)?;
        let reached = match is_outcome {
            true => self.copy(node, world).map(World::position),
            false => Some(shown),
        };
        self.checker.leaving(node, world, shown, reached)?;
        match self.dice.one_in(EXITS_PER_AUDIT) {
            true => self.audit_disks(),
            false => Ok(()),
        }
    }

    pub(crate) fn audit_disks(&mut self) -> Checked {
        for node in self.settings.node_ids() {
            if self.is_in_service(node) {
                self.audit_disk(node)?;
            }
        }
        Ok(())
    }

    /// Recovers a copy of what a disk is certain to keep. It must hold all that the log has synced,
    /// and a good snapshot for all that the log has dropped.
    pub(super) fn audit_disk(&mut self, node: NodeId) -> Checked {
        let disk = Disk::new(self.machine(node).disk.durable(), Dice::new(0));
        let (_, recovered) = self
            .open_log(node, &disk, false, self.trace.hash())
            .map_err(|error| {
                Promise::Survival.broken(format!(
                    "node {node} could not survive a power cut: {error}"
                ))
            })?;
        (self.checker.ledger).disk_keeps_what_it_synced(node, &recovered)?;

        let is_harmed = self.checker.ledger.is_harmed(node) || self.storm.holed.contains(&node);
        for (&world, log) in &recovered.worlds {
            let (base, _) = log.base;
            if self.checker.ledger.is_forfeit(world) {
                continue;
            }
            let last = last_entry(log);
            if self.is_given_up(world, last) {
                take_back_snapshots(&disk, world, last).expect("a copy of a disk has no faults");
            }
            self.audit_proofs(node, &disk, world)?;
            if base > LogIndex(0) && !is_harmed && !self.rot.is_unmended(node, world) {
                self.audit_snapshots(node, &disk, world, base)?;
            }
        }
        Ok(())
    }

    /// Whether an accepted loss has left such a copy behind: its world's, or the directory's of the world's row.
    fn is_given_up(&self, world: WorldId, last: EntryId) -> bool {
        let ledger = &self.checker.ledger;
        ledger.is_before_a_loss(world, last.epoch)
            || ledger.has_begun_an_era() && directory::placement(self.directory(), world).is_none()
    }

    /// Promise 4 rests on this: a copy gives up its log only for a snapshot that a majority has borne
    /// out, since any other could bring it a peer's fault.
    pub(super) fn audit_reset(&self, node: NodeId, world: WorldId, index: LogIndex) -> Checked {
        let history = self.checker.history(world)?;
        require!(
            Promise::SameHash,
            self.checker.ledger.is_forfeit(world) || self.may_be_proven(world, history, index),
            "node {node} takes a snapshot of {} at entry {index} that no majority has borne out",
            history.name
        );
        Ok(())
    }

    /// Once a voter has been declared lost, a copy's own word may have to stand for a majority's. A lone
    /// voter's always does.
    fn may_be_proven(&self, world: WorldId, history: &History, index: LogIndex) -> bool {
        let ledger = &self.checker.ledger;
        history.claimed.contains(&history.position_after(index))
            && (history.is_attested(index)
                || ledger.has_lost_a_voter(world)
                || ledger.has_been_lone_since(world, index))
    }

    /// Whatever a disk calls proven has the right hashes, and a majority's word for them.
    fn audit_proofs(&self, node: NodeId, disk: &Disk, world: WorldId) -> Checked {
        let history = self.checker.history(world)?;
        for snapshot in proven_snapshots(disk, world) {
            let (index, position) = (snapshot.label().index, snapshot.position());
            let is_right = position == history.position_after(index)
                && history.hashes_at(position) == Some(snapshot.hashes());
            require!(
                Promise::SameHash,
                is_right && self.may_be_proven(world, history, index),
                "node {node} has a proven snapshot of {} at entry {index} that is {}",
                history.name,
                if is_right {
                    "only its own word"
                } else {
                    "of a wrong state"
                }
            );
        }
        Ok(())
    }

    /// A snapshot that exists is whole, wherever the work on it was cut short.
    pub(super) fn audit_interrupted_work(&mut self, node: NodeId) -> Checked {
        if self.stray.as_ref().is_some_and(|it| it.node == node) {
            return Ok(());
        }
        let disk = Disk::new(self.machine(node).disk.durable(), Dice::new(0));
        for (world, indexes) in snapshot::list(&disk).unwrap_or_default() {
            let is_spoiled = self.machine(node).has_spoiled(world);
            for index in indexes.into_iter().filter(|_| !is_spoiled) {
                self.load(&disk, world, index).map_err(|problem| {
                    let snapshot = format!("a snapshot of world {world} at entry {index}");
                    Promise::Survival.broken(format!("node {node} has {snapshot}, but {problem}"))
                })?;
            }
        }
        Ok(())
    }

    /// Promises 2 and 4.
    fn audit_snapshots(
        &mut self,
        node: NodeId,
        disk: &Disk,
        world: WorldId,
        base: LogIndex,
    ) -> Checked {
        let listed = snapshot::list(disk)
            .ok()
            .and_then(|mut it| it.remove(&world));
        let mut problems = Vec::new();
        let mut promise = Promise::Survival;
        for index in listed.into_iter().flatten().filter(|index| *index >= base) {
            let loaded = self.load(disk, world, index);
            let history = self.checker.history_mut(world)?;
            match loaded.map(|copy| history.is_right(&copy, index)) {
                Ok(true) => return Ok(()),
                Ok(false) => {
                    promise = Promise::SameHash;
                    problems.push(format!("the one at {index} is of a wrong state"));
                }
                Err(problem) => problems.push(format!("the one at {index}: {problem}")),
            }
        }
        Err(promise.broken(format!(
            "node {node} has dropped the log of {} through entry {base}, and has no durable \
             snapshot to stand for it: {problems:?}",
            self.checker.history(world)?.name
        )))
    }

    pub(crate) fn load(
        &self,
        disk: &Disk,
        world: WorldId,
        index: LogIndex,
    ) -> anyhow::Result<World> {
        let snapshot = Snapshot::open(disk, world, index)?;
        let (frozen, _) = Load::run(Arc::new(disk.clone()), snapshot)?;
        Ok(World::restore(self.runtime.clone(), frozen)?)
    }
}

fn last_entry(log: &WorldLog) -> EntryId {
    EntryId {
        epoch: log.entries.last().map_or(log.base.1, |it| it.epoch),
        index: LogIndex(log.base.0.0 + log.entries.len() as u64),
    }
}

/// A copy's snapshots are set aside before its log is dropped. In between, they must stand for it from there.
fn take_back_snapshots(disk: &Disk, world: WorldId, last: EntryId) -> io::Result<()> {
    let (prefix, names) = (aside::prefix(world, last), disk.list()?);
    for name in &names {
        if let Some(former) = name.strip_prefix(&prefix)
            && former.starts_with("snapshot-")
            && !names.iter().any(|it| it == former)
        {
            disk.rename(name, former)?;
        }
    }
    Ok(())
}

/// Those whose manifests can be read, the oldest first.
pub(crate) fn proven_snapshots(disk: &Disk, world: WorldId) -> impl Iterator<Item = Snapshot> {
    let indexes = snapshot::list(disk).unwrap_or_default().remove(&world);
    let opened =
        (indexes.into_iter().flatten()).filter_map(move |it| Snapshot::open(disk, world, it).ok());
    opened.filter(|it| it.proof() == Proof::Proven)
}
