//! What each disk durably holds, and has ever held: the evidence for promises 1, 2, 6 and 10.
//!
//! It follows the records that each log has synced. That the disks really hold them is checked by
//! recovering the disks, at every restart and at a sample of the moments when something leaves a node.

mod moves;
mod quorums;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use reprise_disk::{Entry, Record, RecordBody, Recovered, Standing};
use reprise_types::roster::Roster;
use reprise_types::{Epoch, LogIndex, NodeId, WorldId};

use super::Promise::{CatchUpFirst, Survival};
use super::seats::{Seats, Slot};
use super::{Checked, require};

#[derive(Default)]
pub(crate) struct Ledger {
    copies: BTreeMap<(NodeId, WorldId), Copy>,
    /// The nodes on which each entry has ever been durable.
    holders: BTreeMap<(WorldId, LogIndex, Epoch), BTreeSet<NodeId>>,
    /// The epoch of each committed entry, from the first.
    committed: BTreeMap<WorldId, Vec<Epoch>>,
    /// Of the worlds that have ever been listed.
    seats: BTreeMap<WorldId, Seats>,
    deleted: BTreeSet<WorldId>,
    primaries: BTreeMap<(WorldId, Epoch), NodeId>,
    votes: BTreeMap<(NodeId, WorldId, Epoch), NodeId>,
    /// The copies that the directory has ever taken away, and whether it has given each back.
    removed: BTreeMap<(NodeId, WorldId), bool>,
    /// The one node whose disk has lost something, until it has caught up.
    harmed: Option<NodeId>,
}

/// One world's log on one disk.
#[derive(Clone, Default)]
struct Copy {
    /// There is none until the disk has heard of the world.
    standing: Option<Standing>,
    /// The latest that it knows to be committed.
    roster: Roster,
    base: u64,
    epochs: Vec<Epoch>,
    /// It once held the committed entries up to here, whatever has happened to the disk since.
    owes: LogIndex,
    /// The latest epoch that it has ever synced.
    highest_epoch: Epoch,
    /// The present process has asked for the log to be emptied, and that has not been synced.
    is_being_dropped: bool,
}

impl Copy {
    fn last(&self) -> LogIndex {
        LogIndex(self.base + self.epochs.len() as u64)
    }

    /// It still has whatever was trimmed since it was last recovered or reset.
    fn prepend(&mut self, base: LogIndex, entries: &[Entry]) {
        let missing = self.base.saturating_sub(base.0) as usize;
        let epochs = entries.iter().take(missing).map(|entry| entry.epoch);
        self.epochs.splice(..0, epochs);
        self.base = self.base.min(base.0);
    }

    /// How far it agrees with the committed entries.
    fn agreement(&self, committed: &[Epoch]) -> LogIndex {
        let rest = committed.iter().skip(self.base as usize);
        let same = self.epochs.iter().zip(rest).take_while(|(a, b)| a == b);
        LogIndex(self.base + same.count() as u64)
    }

    fn holds(&self, (index, epoch): Slot) -> bool {
        let place = index.0.checked_sub(self.base + 1);
        place.and_then(|place| self.epochs.get(place as usize)) == Some(&epoch)
    }

    fn is_trusted(&self) -> bool {
        self.standing.is_some_and(|standing| !standing.suspect)
    }
}

impl Ledger {
    /// A node asks for these to be logged. Returns the rosters among them that no one had yet.
    pub(crate) fn appended(
        &mut self,
        node: NodeId,
        records: &[Record],
    ) -> Checked<Vec<(WorldId, Roster)>> {
        let mut rosters = Vec::new();
        for &Record { world, ref body } in records {
            match *body {
                RecordBody::Entries { first, ref entries } => {
                    self.credit_author(node, world, entries)?;
                    let news = self.read_rosters(world, first, entries)?;
                    rosters.extend(news.into_iter().map(|roster| (world, roster)));
                }
                RecordBody::Reset {
                    index: LogIndex(0), ..
                } => self.begin_drop(node, world)?,
                _ => {}
            }
        }
        Ok(rosters)
    }

    /// A log has synced these.
    pub(crate) fn synced(&mut self, node: NodeId, records: &[Record]) -> Checked {
        for Record { world, body } in records {
            let copy = self.copies.entry((node, *world)).or_default();
            match *body {
                RecordBody::Entries { first, ref entries } => {
                    self.add(node, *world, first, entries)
                }
                RecordBody::Standing(standing) => {
                    copy.standing = Some(standing);
                    copy.highest_epoch = copy.highest_epoch.max(standing.epoch);
                    self.count_vote(node, *world, standing)?;
                }
                RecordBody::Reset { index, .. } => {
                    (copy.base, copy.epochs) = (index.0, Vec::new());
                    if index == LogIndex(0) {
                        (copy.is_being_dropped, copy.owes) = (false, index);
                    }
                }
                RecordBody::Earlier { base, ref entries } => copy.prepend(base.0, entries),
                RecordBody::Roster(roster) => copy.roster = roster,
                RecordBody::Commit(_) | RecordBody::Trim { .. } => {}
            }
        }
        self.catches_up_before_voting(node)
    }

    /// A node has started with these logs.
    pub(crate) fn recovered(&mut self, node: NodeId, recovered: &Recovered) -> Checked {
        self.disk_keeps_what_it_synced(node, recovered)?;
        for (&(_, world), copy) in self.copies.range_mut(on(node)) {
            let committed = self.committed.get(&world).map_or(&[][..], Vec::as_slice);
            *copy = Copy {
                owes: copy.owes.max(copy.agreement(committed)),
                highest_epoch: copy.highest_epoch,
                ..Copy::default()
            };
        }
        for (&world, log) in &recovered.worlds {
            let copy = self.copies.entry((node, world)).or_default();
            (copy.standing, copy.base) = (Some(log.standing), log.base.0.0);
            copy.roster = log.roster;
            copy.highest_epoch = copy.highest_epoch.max(log.standing.epoch);
            self.add(node, world, LogIndex(log.base.0.0 + 1), &log.entries);
        }
        self.catches_up_before_voting(node)
    }

    /// Promise 2, for one disk that nothing has harmed.
    pub(crate) fn disk_keeps_what_it_synced(&self, node: NodeId, found: &Recovered) -> Checked {
        for (&(_, world), copy) in self.copies.range(on(node)) {
            let committed = self.committed.get(&world).map_or(&[][..], Vec::as_slice);
            let kept = found.worlds.get(&world).map(|log| Copy {
                base: log.base.0.0,
                epochs: log.entries.iter().map(|entry| entry.epoch).collect(),
                ..Copy::default()
            });
            let kept = kept.unwrap_or_default();
            // A record that drops a copy may outlive a crash before it is synced.
            let is_dropped = copy.is_being_dropped
                && kept.last() == LogIndex(0)
                && found.worlds.contains_key(&world);
            let kept = kept.agreement(committed);
            let synced = copy.agreement(committed);
            require!(
                Survival,
                kept >= synced || is_dropped || self.harmed == Some(node),
                "node {node} had synced world {world} through entry {synced}, and its disk holds \
                 it only through {kept}"
            );
        }
        Ok(())
    }

    /// The committed entries that a copy held before its latest restart, and must hold to answer.
    pub(crate) fn owed_by(&self, node: NodeId, world: WorldId) -> LogIndex {
        let copy = self.copies.get(&(node, world));
        copy.map_or(LogIndex(0), |copy| copy.owes)
    }

    pub(crate) fn last_entry(&self, node: NodeId, world: WorldId) -> LogIndex {
        self.copies
            .get(&(node, world))
            .map_or(LogIndex(0), Copy::last)
    }

    /// Whether the node's disk has every committed entry of a world.
    pub(crate) fn holds_all(&self, node: NodeId, world: WorldId) -> bool {
        let committed = self.committed.get(&world).map_or(&[][..], Vec::as_slice);
        let copy = self.copies.get(&(node, world));
        copy.is_some_and(|it| it.agreement(committed).0 >= committed.len() as u64)
    }

    /// A disk that has never heard of a world may have forgotten it.
    pub(crate) fn is_suspect(&self, node: NodeId, world: WorldId) -> bool {
        !(self.copies.get(&(node, world))).is_some_and(Copy::is_trusted)
    }

    pub(crate) fn has_ever_held(&self, node: NodeId, world: WorldId) -> bool {
        let all = (world, LogIndex(0), Epoch(0))..=(world, LogIndex(u64::MAX), Epoch(u64::MAX));
        self.holders.range(all).any(|(_, it)| it.contains(&node))
    }

    pub(crate) fn has_entries(&self, node: NodeId, world: WorldId) -> bool {
        let copy = self.copies.get(&(node, world));
        copy.is_some_and(|copy| copy.last() > LogIndex(0))
    }

    pub(crate) fn harmed(&self) -> Option<NodeId> {
        self.harmed
    }

    /// The node's disk has lost something, while its process is down. If that was a campaign which no
    /// one had heard of, it is free to vote in that epoch after all.
    pub(crate) fn harm(&mut self, node: NodeId) {
        self.harmed = Some(node);
        let has_won = |world, epoch| self.primaries.get(&(world, epoch)) == Some(&node);
        (self.votes).retain(|&(voter, world, epoch), vote| {
            (voter, *vote) != (node, node) || has_won(world, epoch)
        });
    }

    /// The harmed node has caught up, so another may be harmed.
    pub(crate) fn heal(&mut self) {
        self.harmed = None;
    }

    fn add(&mut self, node: NodeId, world: WorldId, first: LogIndex, entries: &[Entry]) {
        let copy = self.copies.entry((node, world)).or_default();
        copy.standing.get_or_insert_default();
        copy.epochs
            .truncate(first.0.saturating_sub(copy.base + 1) as usize);
        for (index, entry) in (first.0..).map(LogIndex).zip(entries) {
            copy.epochs.push(entry.epoch);
            let holders = self.holders.entry((world, index, entry.epoch));
            holders.or_default().insert(node);
        }
    }

    /// Promise 10.
    fn catches_up_before_voting(&self, node: NodeId) -> Checked {
        for (&(_, world), copy) in self.copies.range(on(node)) {
            require!(
                CatchUpFirst,
                !copy.is_trusted()
                    || copy.last() >= copy.owes
                    || !self.votes_in(node, world)
                    || self.has_been_unseated(node, world, copy.roster),
                "node {node} trusts its copy of world {world}, which ends at entry {} but once \
                 held the committed entry {}",
                copy.last(),
                copy.owes
            );
        }
        Ok(())
    }
}

/// The keys of one node's copies.
fn on(node: NodeId) -> RangeInclusive<(NodeId, WorldId)> {
    (node, WorldId(0))..=(node, WorldId(u64::MAX))
}
