//! What is true of one world across all its copies: its committed entries and its configurations.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::{Epoch, LogIndex, NodeId};

use super::log::Log;
use super::quorum::{WriteOffs, describe, describe_seats, is_forced, is_lone, is_quorum};
use crate::checks::Promise::{DurableFirst, Survival};
use crate::checks::{Checked, require};

pub(super) struct Group {
    name: String,
    /// The epoch of each entry that some node has treated as committed, from the first.
    pub(super) committed: Vec<Epoch>,
    /// The lives that have ever synced each later entry.
    pub(super) holders: BTreeMap<(LogIndex, Epoch), Vec<VoterId>>,
    /// The last entry that was synced while there was one voter. Those behind the entry that seats a second
    /// voter may be committed in the same step as it.
    synced_alone: LogIndex,
    /// The committed configurations, from the founding one.
    pub(super) configurations: Vec<Configuration>,
    /// Those that have been logged and not committed.
    pub(super) proposed: BTreeMap<(LogIndex, Epoch), Configuration>,
    /// The machine and the life that led each epoch.
    pub(super) primaries: BTreeMap<Epoch, (NodeId, VoterId)>,
    /// The votes that have been synced, for the ids of lives.
    pub(super) votes: BTreeMap<Epoch, BTreeMap<VoterId, u64>>,
    /// The last entry that was committed when each life began, until that life has synced it.
    pub(super) catching_up: BTreeMap<VoterId, LogIndex>,
    /// The lives that have.
    pub(super) caught_up: BTreeSet<VoterId>,
    pub(super) write_offs: WriteOffs,
    pub(super) is_loss_accepted: bool,
    pub(super) is_deleted: bool,
    /// The last epoch of its true history, if an operator has given up some of that.
    pub(super) forfeit_after: Option<Epoch>,
}

impl Group {
    pub(super) fn new(name: String, founding: Configuration, write_offs: WriteOffs) -> Self {
        Self {
            name,
            committed: Vec::new(),
            holders: BTreeMap::new(),
            synced_alone: LogIndex(0),
            configurations: vec![founding],
            proposed: BTreeMap::new(),
            primaries: BTreeMap::new(),
            votes: BTreeMap::new(),
            catching_up: BTreeMap::new(),
            caught_up: BTreeSet::new(),
            write_offs,
            is_loss_accepted: false,
            is_deleted: false,
            forfeit_after: None,
        }
    }

    pub(super) fn last_commit(&self) -> LogIndex {
        LogIndex(self.committed.len() as u64)
    }

    pub(super) fn is_committed(&self, EntryId { epoch, index }: EntryId) -> bool {
        let place = (index.0 as usize).checked_sub(1);
        place.is_none_or(|place| self.committed.get(place) == Some(&epoch))
    }

    /// The latest that is committed.
    pub(super) fn configuration(&self) -> &Configuration {
        self.configurations.last().expect("the first always is")
    }

    /// That one, and any that may yet be committed.
    pub(super) fn open(&self) -> impl Iterator<Item = &Configuration> {
        let epoch = self.committed.last().copied().unwrap_or_default();
        let later = self
            .proposed
            .values()
            .filter(move |it| it.at.epoch >= epoch);
        let all = [self.configuration()].into_iter().chain(later);
        all.filter(|_| !self.is_deleted)
    }

    /// Those that a log has, or has a snapshot for, the latest first.
    pub(super) fn configurations_in(&self, log: &Log) -> impl Iterator<Item = &Configuration> {
        let is_in_log = |it: &&Configuration| log.entry(it.at.index) == Some(it.at);
        let is_known =
            move |it: &&Configuration| it.at.index <= log.base.max(log.applied) || is_in_log(it);
        let proposed = self.proposed.values().rev().filter(is_in_log);
        proposed.chain(self.configurations.iter().rev().filter(is_known))
    }

    /// The latest that a log knows to be committed.
    pub(super) fn known_to(&self, log: &Log) -> &Configuration {
        let mut latest_first = self.configurations.iter().rev();
        let known = latest_first.find(|it| it.at.index <= log.commit.max(log.applied));
        known.expect("the first always is")
    }

    /// A life has synced a log, of which the entries after an index are new.
    pub(super) fn synced(&mut self, life: VoterId, log: &Log, after: LogIndex) {
        for EntryId { epoch, index } in log.after(after.max(self.last_commit())) {
            let holders = self.holders.entry((index, epoch)).or_default();
            if !holders.contains(&life) {
                holders.push(life);
            }
        }
        if (self.catching_up.get(&life)).is_some_and(|&due| log.reaches(due, &self.committed)) {
            self.catching_up.remove(&life);
            self.caught_up.insert(life);
        }
    }

    /// A node treats an entry as committed: it executes it, or writes down that it may.
    pub(super) fn commit(&mut self, node: NodeId, entry: EntryId) -> Checked {
        let (EntryId { epoch, index }, name) = (entry, &self.name);
        if index.0 != self.last_commit().0 + 1 {
            require!(
                Survival,
                self.is_committed(entry),
                "node {node} takes entry {index} of epoch {epoch} to be committed in {name}, where \
                 {} are, and that one is of epoch {:?}",
                self.last_commit(),
                self.committed.get(index.0 as usize - 1)
            );
            return Ok(());
        }
        require!(
            DurableFirst,
            self.is_durable(entry),
            "node {node} takes entry {index} of {name} to be committed when it is durable on {}, the \
             primary of its epoch {epoch} is {}, and the voters are {}",
            describe(self.holders_of(entry).iter().copied()),
            describe(self.primaries.get(&epoch).map(|it| it.1)),
            describe_seats(self.configuration())
        );

        if is_lone(self.configuration()) {
            self.synced_alone = self.holders.keys().last().map_or(index, |it| it.0);
        }
        self.committed.push(epoch);
        (self.configurations).extend(self.proposed.get(&(index, epoch)));
        let next = (LogIndex(index.0 + 1), Epoch(0));
        self.holders = self.holders.split_off(&next);
        self.proposed = self.proposed.split_off(&next);
        Ok(())
    }

    /// Promise 1. An entry from an earlier epoch is committed along with a later one, by that one's
    /// primary. A primary may be one configuration behind its log, unless it is proposing the next.
    fn is_durable(&self, entry: EntryId) -> bool {
        let is_configuration = self.proposed.contains_key(&(entry.index, entry.epoch));
        let is_from_alone = is_lone(self.configuration()) || entry.index <= self.synced_alone;
        let holders = self.holders_of(entry);
        let mut later = self.holders.range((entry.index, entry.epoch)..);
        later.any(|(&(_, epoch), later_holders)| {
            let is_enough = |configuration: &Configuration, lives: &[VoterId]| {
                // A lone voter's disk is all that there is, whichever of its lives has synced it.
                if is_lone(configuration) && is_from_alone && !self.is_forcing(epoch) {
                    return is_quorum(configuration, lives, &self.write_offs);
                }
                self.primaries.get(&epoch).is_some_and(|(_, primary)| {
                    lives.contains(primary)
                        && lives.iter().any(|it| it.node != primary.node)
                        && match self.is_forcing(epoch) {
                            true => self.has_most_backers(epoch, *primary, lives),
                            false => is_quorum(configuration, lives, &self.write_offs),
                        }
                })
            };
            let latest_first = self.configurations.iter().rev();
            let mut in_force = latest_first.take(if is_configuration { 1 } else { 2 });
            epoch >= entry.epoch
                && in_force.any(|it| is_enough(it, holders) && is_enough(it, later_holders))
        })
    }

    /// Whether an epoch's primary goes by a forced configuration, which is not committed yet.
    pub(super) fn is_forcing(&self, epoch: Epoch) -> bool {
        is_forced(epoch) && self.configuration().at.epoch < epoch
    }

    /// The lives that have synced a vote for a candidate.
    pub(super) fn backers(&self, epoch: Epoch, candidate: VoterId) -> Vec<VoterId> {
        let votes = self.votes.get(&epoch).into_iter().flatten();
        let votes = votes.filter(|it| *it.1 == candidate.id());
        votes.map(|it| *it.0).collect()
    }

    fn has_most_backers(&self, epoch: Epoch, primary: VoterId, lives: &[VoterId]) -> bool {
        let backers = self.backers(epoch, primary);
        2 * backers.iter().filter(|it| lives.contains(it)).count() > backers.len()
    }

    fn holders_of(&self, entry: EntryId) -> &[VoterId] {
        (self.holders.get(&(entry.index, entry.epoch))).map_or(&[], Vec::as_slice)
    }
}
