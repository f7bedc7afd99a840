//! What each disk durably holds, and has ever held: the evidence for promises 1, 2, 6 and 10.
//!
//! It follows the records that each log has synced. That the disks really hold them is checked by
//! recovering the disks, at every restart and at a sample of the moments when something leaves a node.

use std::collections::{BTreeMap, BTreeSet};

use reprise_disk::{Entry, Record, RecordBody, Recovered, Standing};
use reprise_types::{Epoch, LogIndex, NodeId, WorldId};

use super::Promise::{CatchUpFirst, DurableFirst, OnePrimary, Survival};
use super::{Checked, require};
use crate::settings::{VOTERS, is_voter};

#[derive(Default)]
pub(crate) struct Ledger {
    copies: BTreeMap<(NodeId, WorldId), Copy>,
    /// The voters on which each entry has ever been durable.
    holders: BTreeMap<(WorldId, LogIndex, Epoch), BTreeSet<NodeId>>,
    /// The epoch of each committed entry, from the first.
    committed: BTreeMap<WorldId, Vec<Epoch>>,
    primaries: BTreeMap<(WorldId, Epoch), NodeId>,
    votes: BTreeMap<(NodeId, WorldId, Epoch), NodeId>,
    /// The copies that the directory has taken away, though it may have given them back since.
    removed: BTreeSet<(NodeId, WorldId)>,
    /// The one node whose disk has lost something, until it has caught up.
    harmed: Option<NodeId>,
}

/// One world's log on one disk.
#[derive(Clone, Default)]
struct Copy {
    /// There is none until the disk has heard of the world.
    standing: Option<Standing>,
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

    fn is_dropped(&self, node: NodeId, world: WorldId) -> bool {
        !is_voter(node) && world != WorldId::DIRECTORY && self.last() == LogIndex(0)
    }

    fn is_trusted(&self) -> bool {
        self.standing.is_some_and(|standing| !standing.suspect)
    }
}

impl Ledger {
    /// A node asks for these to be logged. Whoever is first with an epoch's entries is its primary,
    /// even if it has lost its state and so does not call itself that.
    pub(crate) fn appended(&mut self, node: NodeId, records: &[Record]) -> Checked {
        for Record { world, body } in records {
            if let RecordBody::Entries { entries, .. } = body
                && let Some(&Entry { epoch, .. }) = entries.last()
                && !self.primaries.contains_key(&(*world, epoch))
            {
                self.elected(node, *world, epoch)?;
            }
            if let RecordBody::Reset {
                index: LogIndex(0), ..
            } = body
            {
                require!(
                    Survival,
                    self.removed.contains(&(node, *world)),
                    "node {node} empties its log of world {world}, and has not been told to"
                );
                self.copies
                    .entry((node, *world))
                    .or_default()
                    .is_being_dropped = true;
            }
        }
        Ok(())
    }

    /// The directory no longer wants a copy that it did.
    pub(crate) fn remove(&mut self, node: NodeId, world: WorldId) {
        self.removed.insert((node, world));
    }

    /// A node has met a peer's present process. If that has lost an entry, then the node must not
    /// count it as a holder when its own flush of that entry comes.
    pub(crate) fn has_met(&mut self, node: NodeId, peer: NodeId) {
        for (&world, committed) in &self.committed {
            let copy = self.copies.get(&(peer, world));
            let next = LogIndex(committed.len() as u64 + 1);
            let open = (world, next, Epoch(0))..=(world, LogIndex(u64::MAX), Epoch(u64::MAX));
            for (&(_, index, epoch), holders) in self.holders.range_mut(open) {
                if self.primaries.get(&(world, epoch)) == Some(&node)
                    && !holders.contains(&node)
                    && copy.is_none_or(|it| it.last() < index)
                {
                    holders.remove(&peer);
                }
            }
        }
    }

    /// A node speaks to a peer as the primary of an epoch.
    pub(crate) fn claimed(&mut self, node: NodeId, world: WorldId, epoch: Epoch) -> Checked {
        match self.primaries.get(&(world, epoch)) == Some(&node) {
            true => Ok(()),
            false => self.elected(node, world, epoch),
        }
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
                    copy.is_being_dropped &= index > LogIndex(0);
                }
                RecordBody::Earlier { base, ref entries } => copy.prepend(base.0, entries),
                RecordBody::Commit(_) | RecordBody::Trim { .. } | RecordBody::Roster(_) => {}
            }
        }
        self.catches_up_before_voting(node)
    }

    /// A node has started with these logs.
    pub(crate) fn recovered(&mut self, node: NodeId, recovered: &Recovered) -> Checked {
        self.disk_keeps_what_it_synced(node, recovered)?;
        for (&(_, world), copy) in self.copies.iter_mut().filter(|((it, _), _)| *it == node) {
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
            copy.highest_epoch = copy.highest_epoch.max(log.standing.epoch);
            self.add(node, world, LogIndex(log.base.0.0 + 1), &log.entries);
        }
        self.catches_up_before_voting(node)
    }

    /// Promise 2, for one disk that nothing has harmed.
    pub(crate) fn disk_keeps_what_it_synced(&self, node: NodeId, found: &Recovered) -> Checked {
        let copies = self.copies.iter();
        for (&(_, world), copy) in copies.filter(|((it, _), _)| *it == node) {
            let committed = self.committed.get(&world).map_or(&[][..], Vec::as_slice);
            let kept = found.worlds.get(&world).map(|log| Copy {
                base: log.base.0.0,
                epochs: log.entries.iter().map(|entry| entry.epoch).collect(),
                ..Copy::default()
            });
            let kept = kept.unwrap_or_default();
            // A record that drops a read copy may outlive a crash before it is synced.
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

    /// Promise 1, for the next entry of a world, which some copy is about to execute.
    ///
    /// An entry from an earlier epoch is committed along with a later one, by that one's primary.
    pub(crate) fn commit(&mut self, world: WorldId, epoch: Epoch) -> Checked {
        let committed = self.committed.entry(world).or_default();
        committed.push(epoch);
        let index = LogIndex(committed.len() as u64);

        let holders = self.holders.get(&(world, index, epoch));
        let holders = holders.cloned().unwrap_or_default();
        let later = (world, index, epoch)..=(world, LogIndex(u64::MAX), Epoch(u64::MAX));
        let is_with_primary = self.holders.range(later).any(|((_, _, epoch), nodes)| {
            let primary = self.primaries.get(&(world, *epoch));
            nodes.len() >= 2 && primary.is_some_and(|it| nodes.contains(it) && holders.contains(it))
        });
        require!(
            DurableFirst,
            holders.len() >= 2 && is_with_primary,
            "entry {index} of world {world} is executed when it is durable on {holders:?}, and the \
             primary of its epoch {epoch} is {:?}",
            self.primaries.get(&(world, epoch))
        );
        Ok(())
    }

    /// Promise 6.
    pub(crate) fn elected(&mut self, node: NodeId, world: WorldId, epoch: Epoch) -> Checked {
        let first = *self.primaries.entry((world, epoch)).or_insert(node);
        require!(
            OnePrimary,
            first == node,
            "nodes {first} and {node} are both primary of world {world} in epoch {epoch}"
        );

        // A voter that has moved on to a later epoch has no more need to remember its vote.
        let is_backer = |&voter: &NodeId| {
            let copy = self.copies.get(&(voter, world));
            match self.votes.get(&(voter, world, epoch)) {
                Some(vote) => *vote == node,
                None => copy.is_some_and(|it| it.highest_epoch > epoch),
            }
        };
        let backers: Vec<NodeId> = VOTERS.into_iter().filter(is_backer).collect();
        require!(
            OnePrimary,
            backers.len() >= 2,
            "node {node} is primary of world {world} in epoch {epoch}, and only {backers:?} would \
             remember voting for it after a restart"
        );
        Ok(())
    }

    /// The node that was last elected in a world.
    pub(crate) fn primary(&self, world: WorldId) -> Option<NodeId> {
        let mut epochs = (self.primaries).range((world, Epoch(0))..=(world, Epoch(u64::MAX)));
        epochs.next_back().map(|(_, node)| *node)
    }

    /// The committed entries that a copy held before its latest restart, and must hold to answer.
    pub(crate) fn owed_by(&self, node: NodeId, world: WorldId) -> LogIndex {
        let copy = self.copies.get(&(node, world));
        copy.map_or(LogIndex(0), |copy| copy.owes)
    }

    /// Whether the node's disk says that it is a suspect in no world.
    pub(crate) fn is_trusted(&self, node: NodeId) -> bool {
        (self.primaries.keys()).all(|(world, _)| !self.is_suspect(node, *world))
    }

    pub(crate) fn last_entry(&self, node: NodeId, world: WorldId) -> LogIndex {
        self.copies
            .get(&(node, world))
            .map_or(LogIndex(0), Copy::last)
    }

    /// Whether the node's disk has every committed entry of every world.
    pub(crate) fn holds_all(&self, node: NodeId) -> bool {
        self.committed.iter().all(|(world, committed)| {
            let copy = self.copies.get(&(node, *world));
            copy.is_some_and(|it| it.agreement(committed).0 >= committed.len() as u64)
        })
    }

    pub(crate) fn knows_every_world(&self, node: NodeId) -> bool {
        let knows = |world| {
            self.copies
                .get(&(node, world))
                .is_some_and(|it| it.standing.is_some())
        };
        self.primaries.keys().all(|(world, _)| knows(*world))
    }

    /// A disk that has never heard of a world may have forgotten it.
    pub(crate) fn is_suspect(&self, node: NodeId, world: WorldId) -> bool {
        let absent = Copy::default();
        let copy = self.copies.get(&(node, world)).unwrap_or(&absent);
        !copy.is_trusted() && !copy.is_dropped(node, world)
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
            holders.or_default().extend(is_voter(node).then_some(node));
        }
    }

    /// Promise 6 rests on this. A copy that marks an epoch as spent names itself.
    fn count_vote(&mut self, node: NodeId, world: WorldId, standing: Standing) -> Checked {
        let (Some(vote), epoch) = (standing.vote, standing.epoch) else {
            return Ok(());
        };
        let first = *self.votes.entry((node, world, epoch)).or_insert(vote);
        require!(
            OnePrimary,
            vote == first || vote == node,
            "node {node} votes for {first} and for {vote} in epoch {epoch} of world {world}"
        );
        Ok(())
    }

    /// Promise 10.
    fn catches_up_before_voting(&self, node: NodeId) -> Checked {
        let copies = self.copies.iter();
        for (&(_, world), copy) in copies.filter(|((it, _), _)| *it == node) {
            require!(
                CatchUpFirst,
                !is_voter(node) || !copy.is_trusted() || copy.last() >= copy.owes,
                "node {node} trusts its copy of world {world}, which ends at entry {} but once \
                 held the committed entry {}",
                copy.last(),
                copy.owes
            );
        }
        Ok(())
    }
}
