//! Counting disks and votes, by whoever the world's voters were at the time: promises 1 and 6.

use std::collections::BTreeSet;

use reprise_disk::{Entry, Standing};
use reprise_types::roster::Roster;
use reprise_types::{Epoch, LogIndex, NodeId, WorldId};

use super::Ledger;
use crate::checks::Promise::{DurableFirst, OnePrimary};
use crate::checks::seats::is_quorum;
use crate::checks::{Checked, require};

impl Ledger {
    /// Promise 1, for the next entry of a world, which some copy is about to execute.
    ///
    /// An entry from an earlier epoch is committed along with a later one, by that one's primary.
    pub(crate) fn commit(&mut self, world: WorldId, epoch: Epoch) -> Checked {
        let committed = self.committed.entry(world).or_default();
        committed.push(epoch);
        let index = LogIndex(committed.len() as u64);
        self.seats_mut(world)?.commit((index, epoch));

        let is_enough = |nodes| {
            self.seats[&world]
                .since_commit()
                .any(|it| is_quorum(it, nodes))
        };
        let holders = self.holders.get(&(world, index, epoch));
        let holders = holders.cloned().unwrap_or_default();
        let later = (world, index, epoch)..=(world, LogIndex(u64::MAX), Epoch(u64::MAX));
        let is_with_primary = self.holders.range(later).any(|((_, _, epoch), nodes)| {
            let primary = self.primaries.get(&(world, *epoch));
            is_enough(nodes) && primary.is_some_and(|it| nodes.contains(it) && holders.contains(it))
        });
        require!(
            DurableFirst,
            is_enough(&holders) && is_with_primary,
            "entry {index} of world {world} is executed when it is durable on {holders:?}, the \
             primary of its epoch {epoch} is {:?}, and the voters are {:?}",
            self.primaries.get(&(world, epoch)),
            self.seats[&world].roster()
        );
        Ok(())
    }

    /// Whether a node is right that a roster has taken its vote, though no copy has run that far, as
    /// when a poison input has stopped them all. Its primary and a quorum must have synced it, and no
    /// later roster may give the vote back.
    pub(super) fn has_been_unseated(&self, node: NodeId, world: WorldId, known: Roster) -> bool {
        let mut pending = self.seats[&world].pending().skip_while(|it| it.1 != known);
        pending.next().is_some_and(|((index, epoch), roster)| {
            let holders = self.holders.get(&(world, index, epoch));
            let is_durable = (holders.zip(self.primaries.get(&(world, epoch)))).is_some_and(
                |(nodes, primary)| nodes.contains(primary) && is_quorum(roster, nodes),
            );
            is_durable && !roster.is_voter(node) && pending.all(|(_, it)| !it.is_voter(node))
        })
    }

    /// A node has met a peer's present process. If that one's disk has lost an entry, and the node is
    /// still the primary, then it must not count the peer when its own flush of that entry comes.
    pub(crate) fn has_met(&mut self, node: NodeId, peer: NodeId) {
        if self.harmed != Some(peer) {
            return;
        }
        for (&world, committed) in &self.committed {
            if self.primary(world) != Some(node) || self.is_deleted(world) {
                continue;
            }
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

    /// Whoever is first to log an epoch's entries is its primary, even if it has lost its state and
    /// so does not call itself that.
    pub(super) fn credit_author(
        &mut self,
        node: NodeId,
        world: WorldId,
        entries: &[Entry],
    ) -> Checked {
        match entries.last() {
            Some(&Entry { epoch, .. }) if !self.primaries.contains_key(&(world, epoch)) => {
                self.elected(node, world, epoch)
            }
            _ => Ok(()),
        }
    }

    /// Promise 6, as a node speaks or acts as the primary of an epoch.
    pub(crate) fn elected(&mut self, node: NodeId, world: WorldId, epoch: Epoch) -> Checked {
        if let Some(first) = self.primaries.insert((world, epoch), node) {
            require!(
                OnePrimary,
                first == node,
                "nodes {first} and {node} are both primary of world {world} in epoch {epoch}"
            );
            return Ok(());
        }

        // A voter that has moved on to a later epoch has no more need to remember its vote.
        let is_backer = |&voter: &NodeId| {
            let copy = self.copies.get(&(voter, world));
            match self.votes.get(&(voter, world, epoch)) {
                Some(vote) => *vote == node,
                None => copy.is_some_and(|it| it.highest_epoch > epoch),
            }
        };
        let log = self.copies.get(&(node, world)).cloned().unwrap_or_default();
        let rosters = (self.seats(world)?).for_log(LogIndex(log.base), |slot| log.holds(slot));
        let voters = rosters.iter().flat_map(|roster| roster.voters());
        let backers: BTreeSet<NodeId> = voters.filter(is_backer).collect();
        require!(
            OnePrimary,
            (rosters.iter()).any(|&it: &Roster| it.is_voter(node) && is_quorum(it, &backers)),
            "node {node} is primary of world {world} in epoch {epoch}, and only {backers:?} would \
             remember voting for it after a restart; its log has {:?}",
            rosters[0]
        );
        Ok(())
    }

    /// Whether the latest primary has committed an entry of its own.
    pub(crate) fn is_established(&self, world: WorldId) -> bool {
        let last = self.committed.get(&world).and_then(|epochs| epochs.last());
        last.is_some_and(|epoch| {
            let later = (world, Epoch(epoch.0 + 1))..=(world, Epoch(u64::MAX));
            self.primaries.range(later).next().is_none()
        })
    }

    /// The node that was last elected in a world.
    pub(crate) fn primary(&self, world: WorldId) -> Option<NodeId> {
        let mut epochs = (self.primaries).range((world, Epoch(0))..=(world, Epoch(u64::MAX)));
        epochs.next_back().map(|(_, node)| *node)
    }

    /// Promise 6 rests on this. A copy that marks an epoch as spent names itself.
    pub(super) fn count_vote(
        &mut self,
        node: NodeId,
        world: WorldId,
        standing: Standing,
    ) -> Checked {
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
}
