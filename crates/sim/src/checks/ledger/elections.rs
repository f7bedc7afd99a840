//! Votes and primaries: promise 6.

use reprise_types::{Epoch, NodeId, WorldId};
use reprise_wal::{Entry, HardState};

use super::Ledger;
use super::quorum::{describe, describe_seats, is_forced, is_lone, is_quorum};
use crate::checks::Promise::{OnePrimary, Survival};
use crate::checks::{Checked, require};

impl Ledger {
    /// A life votes once in an epoch, and never goes back on what it said `before`. A new life inherits a vote.
    pub(super) fn count_vote(
        &mut self,
        node: NodeId,
        world: WorldId,
        before: HardState,
    ) -> Checked {
        let HardState { epoch, vote } = self.copies[&(node, world)].synced.hard_state;
        if epoch == Epoch(0)
            && before.epoch > epoch
            && std::mem::take(&mut self.copy_mut(node, world).may_forget_epoch)
        {
            return Ok(());
        }
        require!(
            OnePrimary,
            (epoch, vote.is_some()) >= (before.epoch, before.vote.is_some()),
            "node {node} goes back from {before:x?} to epoch {epoch} and {vote:x?} in world {world}"
        );
        let (life, Some(vote)) = (self.durable_life(node, world), vote) else {
            return Ok(());
        };
        let votes = self.group_mut(world)?.votes.entry(epoch).or_default();
        let first = *votes.entry(life).or_insert(vote);
        require!(
            OnePrimary,
            vote == first,
            "node {node} votes for {first:x} and for {vote:x} in epoch {epoch} of world {world}"
        );
        Ok(())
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
            Some(&Entry { epoch, .. }) if !self.group(world)?.primaries.contains_key(&epoch) => {
                self.elected(node, world, epoch)
            }
            _ => Ok(()),
        }
    }

    /// A node speaks or acts as the primary of an epoch.
    pub(crate) fn elected(&mut self, node: NodeId, world: WorldId, epoch: Epoch) -> Checked {
        let life = self.life(node, world);
        if self.is_forfeit(world) {
            return Ok(());
        }
        if let Some(&(machine, first)) = self.group(world)?.primaries.get(&epoch) {
            require!(
                OnePrimary,
                (machine, first.nonce) == (node, life.nonce),
                "{} are both primary of world {world} in epoch {epoch}",
                describe([first, life])
            );
            return Ok(());
        }
        self.has_the_votes(node, world, epoch)?;
        self.has_the_log(node, world, epoch)?;
        self.group_mut(world)?.primaries.insert(epoch, (node, life));
        Ok(())
    }

    /// They are counted in a committed configuration, which is at most one behind the primary's log.
    fn has_the_votes(&mut self, node: NodeId, world: WorldId, epoch: Epoch) -> Checked {
        self.copy_mut(node, world);
        let (life, group) = (self.life(node, world), self.group(world)?);
        let mut backers = group.backers(epoch, life);

        let log = &self.copies[&(node, world)].written;
        let latest: Vec<_> = group.configurations_in(log).take(2).collect();
        // A lone voter leads as soon as it has voted. Its vote is before its entries in the log.
        let has_voted = log.hard_state.epoch == epoch && log.hard_state.vote == Some(life.id());
        if has_voted && is_lone(group.configuration()) && !backers.contains(&life) {
            backers.push(life);
        }
        let mut committed = latest.iter().filter(|it| group.is_committed(it.at));
        // Which seats were forced shows only when they are logged, and they are checked then.
        let has_enough = match is_forced(epoch) {
            true => group.is_loss_accepted && backers.len() >= 2,
            false => committed.any(|it| {
                it.names(life.node)
                    && it.at.epoch.0 >> 32 == epoch.0 >> 32
                    && is_quorum(it, &backers, &group.write_offs)
            }),
        };
        require!(
            OnePrimary,
            backers.contains(&life) && has_enough,
            "{} is primary of world {world} in epoch {epoch}, and only {} have synced a vote for it; \
             its log ends with {:?}",
            describe([life]),
            describe(backers),
            Vec::from_iter(latest.into_iter().map(describe_seats))
        );
        Ok(())
    }

    /// Promise 2. One that has been overtaken before it knew of its election can commit nothing.
    fn has_the_log(&self, node: NodeId, world: WorldId, epoch: Epoch) -> Checked {
        let (group, log) = (self.group(world)?, &self.copies[&(node, world)].written);
        require!(
            Survival,
            log.reaches(group.last_commit(), &group.committed)
                || group.primaries.range(epoch..).next().is_some(),
            "node {node} is primary of world {world} in epoch {epoch} with only {} of the {} \
             committed entries",
            log.agreement(&group.committed),
            group.last_commit()
        );
        Ok(())
    }

    /// A node has met a peer's present process. If that one's disk has lost an entry, and the node is
    /// still the primary, then it must not count the peer when its own flush of that entry comes.
    pub(crate) fn has_met(&mut self, node: NodeId, peer: NodeId) {
        if !self.is_harmed(peer) {
            return;
        }
        for (&world, group) in &mut self.groups {
            let latest = group.primaries.last_key_value();
            let Some((&led, &(_, primary))) = latest.filter(|(_, it)| it.0 == node) else {
                continue;
            };
            let copy = self.copies.get(&(peer, world));
            for (&(index, epoch), holders) in &mut group.holders {
                if epoch == led
                    && !holders.contains(&primary)
                    && copy.is_none_or(|it| it.synced.last() < index)
                {
                    holders.retain(|it| it.node != peer);
                }
            }
        }
    }

    /// Whether a node's disk has a vote in its latest epoch.
    pub(crate) fn has_voted(&self, node: NodeId, world: WorldId) -> bool {
        (self.copies.get(&(node, world))).is_some_and(|it| it.synced.hard_state.vote.is_some())
    }

    /// Whether the latest primary has committed an entry of its own.
    pub(crate) fn is_established(&self, world: WorldId) -> bool {
        let latest = (self.groups.get(&world)).and_then(|it| it.primaries.keys().next_back());
        latest.is_some() && latest == self.committed(world).last()
    }

    /// The node that was last elected in a world.
    pub(crate) fn primary(&self, world: WorldId) -> Option<NodeId> {
        let (_, (_, life)) = self.groups.get(&world)?.primaries.last_key_value()?;
        Some(life.node)
    }
}
