//! What a disk must still hold when it is read back, and what a copy owes if it does not.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use reprise_types::membership::EntryId;
use reprise_types::{LogIndex, NodeId, WorldId};
use reprise_wal::{DeletedRun, HardState, RecordBody, Recovered, WorldLog};

use super::Ledger;
use super::log::Log;
use super::quorum::describe;
use crate::checks::Promise::{CatchUpFirst, Survival};
use crate::checks::{Checked, require};

impl Ledger {
    /// A node has started with these logs.
    pub(crate) fn recovered(&mut self, node: NodeId, recovered: &Recovered) -> Checked {
        self.disk_keeps_what_it_synced(node, recovered)?;
        self.resume_life(node, recovered)?;
        self.start_after(recovered.life, recovered.predecessor)?;
        (recovered.deleted.runs()).try_for_each(|it| self.names_only_deleted_worlds(node, it))?;
        for (&(_, world), copy) in self.copies.range_mut(on(node)) {
            let committed = self.groups.get(&world).map_or(&[][..], |it| &it.committed);
            copy.owes = copy.owes.max(copy.synced.agreement(committed));
            let found = recovered.worlds.get(&world);
            // A record that drops a copy may outlive a crash before it is synced.
            let dropped = copy.synced.incarnation + 1..=copy.written.incarnation;
            let is_forgotten = found.is_none() && recovered.deleted.incarnation_of(world).is_some();
            if is_forgotten || found.is_some_and(|it| dropped.contains(&it.incarnation)) {
                copy.owes = LogIndex(0);
            }
            (copy.written, copy.synced) = Default::default();
            copy.written.is_forgotten = is_forgotten;
        }
        for (&world, log) in &recovered.worlds {
            let copy = self.copy_mut(node, world);
            (copy.written, copy.synced) = (Log::recovered(log), Log::recovered(log));
            self.is_truly_committed(node, world, log)?;
            if log.is_held {
                self.begin_life(node, world)?;
            }
            self.count_vote(node, world, HardState::default())?;
            self.count_entries(node, world, LogIndex(0))?;
        }
        Ok(())
    }

    /// A vote is forgotten only with a deleted world, and no later copy of that is a life that has been.
    pub(super) fn forgets_safely(
        &self,
        node: NodeId,
        world: WorldId,
        body: &RecordBody,
    ) -> Checked {
        let log = &self.copies[&(node, world)].written;
        let is_safe = match *body {
            RecordBody::Forget => !log.is_held && self.may_be_forgotten(world),
            RecordBody::Deleted(run) => return self.names_only_deleted_worlds(node, run),
            RecordBody::Relist(it) => !log.is_held && it >= log.incarnation.max(1),
            RecordBody::Create { .. } => !log.is_forgotten,
            _ => true,
        };
        require!(
            CatchUpFirst,
            is_safe,
            "node {node} may forget its part in world {world}, by {body:?}"
        );
        Ok(())
    }

    /// A deletion may have been run only in what a forfeit directory has given up.
    fn may_be_forgotten(&self, world: WorldId) -> bool {
        self.unlisted.contains(&world)
            || self.is_forfeit(WorldId::DIRECTORY) && self.groups.contains_key(&world)
    }

    /// Any other would begin its next copy as a harmed one.
    fn names_only_deleted_worlds(&self, node: NodeId, run: DeletedRun) -> Checked {
        let mut worlds = (run.first.0..=run.last.0).map(WorldId);
        require!(
            CatchUpFirst,
            worlds.all(|it| self.may_be_forgotten(it)),
            "node {node} has {run:?}, and not all of those have been deleted"
        );
        Ok(())
    }

    /// Whatever has happened to a disk, what it gives as committed is so, on both sides of any hole.
    fn is_truly_committed(&self, node: NodeId, world: WorldId, log: &WorldLog) -> Checked {
        let earlier = log.earlier.iter().map(|run| (run.base, &run.entries));
        let mut runs = earlier.chain([(log.base, &log.entries)]);
        if self.is_forfeit(world) {
            return Ok(());
        }
        runs.try_for_each(|((base, epoch), entries)| {
            let epochs = [epoch].into_iter().chain(entries.iter().map(|it| it.epoch));
            let mut ids = epochs.zip((base.0..=log.commit.0).map(LogIndex));
            ids.try_for_each(|(epoch, index)| self.relies_on(node, world, EntryId { epoch, index }))
        })
    }

    /// Promise 10 rests on this: a life goes on only if it has forgotten nothing, and is never had twice.
    fn resume_life(&mut self, node: NodeId, recovered: &Recovered) -> Checked {
        let life = recovered.life;
        if self.lives.get(&node).and_then(|it| it.last()) == Some(&life) {
            let has_ended = |world| {
                let before = self.copies[&(node, world)].synced.incarnation;
                (recovered.worlds.get(&world)).is_some_and(|it| it.incarnation > before)
            };
            return self
                .forgotten(node, recovered, has_ended)
                .map_or(Ok(()), |loss| {
                    Err(CatchUpFirst.broken(format!("node {node} keeps its life, though {loss}")))
                });
        }
        require!(
            CatchUpFirst,
            !self.lives.values().flatten().any(|it| *it == life),
            "node {node} takes up the life {}, which has ended",
            describe([life])
        );
        self.lives.entry(node).or_default().push(life);
        Ok(())
    }

    /// Promise 2, for one disk that nothing has harmed.
    pub(crate) fn disk_keeps_what_it_synced(&self, node: NodeId, found: &Recovered) -> Checked {
        match self.forgotten(node, found, |_| false) {
            Some(loss) if !self.is_harmed(node) => {
                Err(Survival.broken(format!("on node {node}, {loss}")))
            }
            _ => Ok(()),
        }
    }

    /// An entry, an epoch or a vote that was synced and has not been found.
    fn forgotten(
        &self,
        node: NodeId,
        found: &Recovered,
        may_lose_entries: impl Fn(WorldId) -> bool,
    ) -> Option<String> {
        let mut copies = self
            .copies
            .range(on(node))
            .filter(|it| !self.is_forfeit(it.0.1));
        copies.find_map(|(&(_, world), copy)| {
            let kept = found.worlds.get(&world).map(Log::recovered);
            // A record that forgets a world may outlive a crash before it is synced. The disk then has
            // nothing of the world, unless that has since been listed again.
            let forgettings = copy.written.forgettings - copy.synced.forgettings;
            let is_relisted = forgettings > u32::from(copy.written.is_forgotten);
            if forgettings > 0
                && (kept.is_none() || is_relisted)
                && found.deleted.incarnation_of(world).is_some()
            {
                return None;
            }
            let (kept, committed) = (kept.unwrap_or_default(), self.committed(world));
            let (before, after) = (copy.synced.hard_state, kept.hard_state);
            let is_same_vote = before.vote.is_none() || before.vote == after.vote;
            if after.epoch < before.epoch || after.epoch == before.epoch && !is_same_vote {
                return Some(format!(
                    "world {world} had synced {before:x?}, and the disk holds {after:x?}"
                ));
            }
            let incarnations = copy.synced.incarnation + 1..=copy.written.incarnation;
            let is_dropped = incarnations.contains(&kept.incarnation);
            if is_dropped || may_lose_entries(world) {
                return None;
            }
            if let Some(last) = copy.last_acknowledged().filter(|&it| !kept.covers(it)) {
                return Some(format!("world {world} had synced {last:?}, which is gone"));
            }
            let (synced, kept) = (copy.synced.agreement(committed), kept.agreement(committed));
            (kept < synced).then(|| {
                format!(
                    "world {world} was synced through entry {synced}, and the disk holds it only \
                     through {kept}"
                )
            })
        })
    }

    /// The committed entries that a copy held before its latest restart, and must hold to answer.
    pub(crate) fn owed_by(&self, node: NodeId, world: WorldId) -> LogIndex {
        let copy = self.copies.get(&(node, world));
        copy.map_or(LogIndex(0), |copy| copy.owes)
    }

    pub(crate) fn last_entry(&self, node: NodeId, world: WorldId) -> LogIndex {
        let copy = self.copies.get(&(node, world));
        copy.map_or(LogIndex(0), |copy| copy.synced.last())
    }

    /// Whether the node's disk has every committed entry of a world.
    pub(crate) fn holds_all(&self, node: NodeId, world: WorldId) -> bool {
        let (copy, committed) = (self.copies.get(&(node, world)), self.committed(world));
        copy.is_some_and(|it| {
            it.synced
                .reaches(LogIndex(committed.len() as u64), committed)
        })
    }

    pub(crate) fn has_ever_held(&self, node: NodeId, world: WorldId) -> bool {
        (self.copies.get(&(node, world))).is_some_and(|it| it.has_had_entries)
    }

    pub(crate) fn has_entries(&self, node: NodeId, world: WorldId) -> bool {
        self.last_entry(node, world) > LogIndex(0)
    }

    /// Whether the node's disk has a copy, if only an empty one.
    pub(crate) fn holds(&self, node: NodeId, world: WorldId) -> bool {
        (self.copies.get(&(node, world))).is_some_and(|it| it.synced.is_held)
    }

    pub(crate) fn harmed(&self) -> &BTreeSet<NodeId> {
        &self.harmed
    }

    pub(crate) fn is_harmed(&self, node: NodeId) -> bool {
        self.harmed.contains(&node)
    }

    /// The node's disk has lost something, while its process is down.
    pub(crate) fn harm(&mut self, node: NodeId) {
        self.harmed.insert(node);
    }

    /// A harmed node has caught up.
    pub(crate) fn heal(&mut self, node: NodeId) {
        self.harmed.remove(&node);
    }

    /// A machine's number is given to another machine, with an empty disk.
    pub(crate) fn clear_machine(&mut self, machine: NodeId) {
        self.copies.retain(|key, _| key.0 != machine);
    }

    /// It is then given the disk of another, and with it that one's life.
    pub(crate) fn copy_machine(&mut self, from: NodeId, to: NodeId) {
        let copies = self.copies.range(on(from));
        let copies: Vec<_> = copies
            .map(|(key, copy)| ((to, key.1), copy.clone()))
            .collect();
        self.copies.extend(copies);
        let life = self.incarnation(from, 0);
        self.lives.entry(to).or_default().push(life);
    }
}

/// The keys of one node's copies.
fn on(node: NodeId) -> RangeInclusive<(NodeId, WorldId)> {
    (node, WorldId(0))..=(node, WorldId(u64::MAX))
}
