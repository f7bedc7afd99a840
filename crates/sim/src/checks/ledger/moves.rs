//! Worlds, copies and seats coming and going. Only a machine that is lost or long absent may leave a world with fewer
//! seats than it had.

use std::collections::BTreeSet;

use reprise_types::membership::{Configuration, EntryId, Seats, VoterId};
use reprise_types::{Epoch, LogIndex, NodeId, WorldId};
use reprise_wal::Entry;

use super::Ledger;
use super::group::Group;
use super::quorum::{describe, describe_seats, is_forced, is_lone};
use crate::checks::Promise::{CatchUpFirst, OnePrimary, Survival, ThreeCopies};
use crate::checks::{Checked, require};

impl Ledger {
    /// The directory has listed a world.
    pub(crate) fn found(&mut self, world: WorldId, founding: Configuration) {
        let group = Group::new(format!("world {world}"), founding, self.lost.clone());
        self.groups.insert(world, group);
    }

    pub(crate) fn delete(&mut self, world: WorldId) {
        self.unlisted.insert(world);
        (self.groups.entry(world)).and_modify(|it| it.is_deleted = true);
    }

    /// The directory no longer wants a copy that it did.
    pub(crate) fn remove(&mut self, node: NodeId, world: WorldId) -> Checked {
        self.removed.insert((node, world), false);
        require!(
            ThreeCopies,
            !self.open(world).any(|it| it.names(node)),
            "the directory takes world {world} from node {node}, which has a seat there"
        );
        Ok(())
    }

    /// The opposite.
    pub(crate) fn place(&mut self, node: NodeId, world: WorldId) {
        (self.removed.entry((node, world))).and_modify(|is_back| *is_back = true);
    }

    pub(crate) fn is_deleted(&self, world: WorldId) -> bool {
        self.groups.get(&world).is_some_and(|it| it.is_deleted)
    }

    /// The latest that is committed, unless the world has been deleted.
    pub(crate) fn configuration(&self, world: WorldId) -> Configuration {
        self.open(world).next().copied().unwrap_or_default()
    }

    /// The latest that a node's disk knows to be committed.
    pub(crate) fn configuration_on(&self, node: NodeId, world: WorldId) -> Configuration {
        let copy = self.copies.get(&(node, world));
        let known =
            (copy.zip(self.groups.get(&world))).map(|(it, group)| group.known_to(&it.synced));
        known.copied().unwrap_or_default()
    }

    pub(crate) fn voters(&self, world: WorldId) -> Vec<NodeId> {
        self.configuration(world).nodes().collect()
    }

    /// The voters, and any node that may be about to be one.
    pub(crate) fn members(&self, world: WorldId) -> BTreeSet<NodeId> {
        self.open(world).flat_map(Configuration::nodes).collect()
    }

    /// Every node that has ever had a seat.
    pub(crate) fn past_voters(&self, world: WorldId) -> BTreeSet<NodeId> {
        let all = self.groups[&world].configurations.iter();
        all.flat_map(Configuration::nodes).collect()
    }

    /// Every node that has ever been a world's only voter.
    pub(crate) fn lone_voters(&self, world: WorldId) -> impl Iterator<Item = NodeId> {
        let all = self.groups[&world].configurations.iter();
        all.filter(|it| is_lone(it)).flat_map(Configuration::nodes)
    }

    /// Whether a node has a world's only seat.
    pub(crate) fn is_lone_voter(&self, node: NodeId, world: WorldId) -> bool {
        self.voters(world) == [node]
    }

    /// Whether a world had only one voter when it committed an entry, or has had since. Only an accepted loss
    /// leads back to one.
    pub(crate) fn has_been_lone_since(&self, world: WorldId, index: LogIndex) -> bool {
        let all = &self.groups[&world].configurations;
        let in_force = all.iter().rposition(|it| it.at.index <= index);
        all[in_force.unwrap_or(0)..].iter().any(is_lone)
    }

    /// Whether a copy without a seat knows only of its world's time alone, though the world has grown. It may
    /// have another history, and so may give up its log and its epoch.
    pub(super) fn is_outgrown(&self, node: NodeId, world: WorldId) -> bool {
        let (log, life) = (&self.copies[&(node, world)].written, self.life(node, world));
        self.groups.get(&world).is_some_and(|group| {
            let known = group.known_to(log);
            log.is_held
                && is_lone(known)
                && group
                    .configurations
                    .iter()
                    .any(|it| it.at > known.at && !is_lone(it))
                && group
                    .open()
                    .flat_map(Configuration::lives)
                    .all(|it| it != life)
        })
    }

    /// The voters that are not on their way out.
    pub(crate) fn lasting_voters(&self, world: WorldId) -> Vec<NodeId> {
        let mut voters = self.voters(world);
        voters.retain(|&node| self.open(world).all(|it| it.voters.of(node).is_some()));
        voters
    }

    pub(crate) fn votes_in(&self, node: NodeId, world: WorldId) -> bool {
        self.open(world).next().is_some_and(|it| it.names(node))
    }

    /// A machine has a copy, whose life must get what is committed by now before it gets a seat.
    pub(super) fn begin_life(&mut self, node: NodeId, world: WorldId) -> Checked {
        let life = self.life(node, world);
        let group = self.group_mut(world)?;
        if !group.caught_up.contains(&life) {
            let due = group.last_commit();
            group.catching_up.entry(life).or_insert(due);
        }
        Ok(())
    }

    /// Whether a log that ends in this epoch may hold entries that an accepted loss has given up.
    pub(crate) fn is_before_a_loss(&self, world: WorldId, last: Epoch) -> bool {
        let era = |epoch: Epoch| epoch.0 >> 32;
        self.groups.get(&world).is_some_and(|group| {
            group.is_loss_accepted && group.primaries.keys().any(|&it| era(it) > era(last))
        })
    }

    pub(super) fn may_drop(&self, node: NodeId, world: WorldId) -> Checked {
        self.group(world)?;
        let own = &self.copies[&(node, world)].written;
        let last = own.entry(own.last()).map(|it| it.epoch);
        if self.is_before_a_loss(world, last.unwrap_or_default()) {
            return Ok(());
        }
        let name = self.life(node, world).node;
        require!(
            Survival,
            self.removed.contains_key(&(name, world)) || self.is_deleted(world),
            "node {node} drops its copy of world {world}, and has not been told to"
        );
        // A seat that another machine of its name has taken up is not this one's.
        let twins = (self.copies.keys()).filter(|&&(it, of)| it != node && of == world);
        let mut theirs = BTreeSet::from_iter(twins.map(|&(it, _)| self.life(it, world)));
        theirs.remove(&self.life(node, world));
        let mut seats = self.open(world).flat_map(|it| it.lives());
        require!(
            ThreeCopies,
            !seats.any(|it| it.node == name && !theirs.contains(&it)),
            "node {node} drops its copy of world {world}, where it has a seat"
        );
        Ok(())
    }

    /// A node puts a configuration in force, and so takes its entry to be committed.
    pub(super) fn adopt(&mut self, node: NodeId, world: WorldId, it: &Configuration) -> Checked {
        if self.copies[&(node, world)].written.entry(it.at.index) == Some(it.at) {
            self.commit_through(node, world, it.at.index)?;
        }
        // A copy that knows of no seat yet may note how the world came by its second.
        let committed = &self.group(world)?.configurations;
        let is_seatless = |growth| {
            let seatless = Configuration::default();
            *it == Configuration { growth, ..seatless }
        };
        require!(
            OnePrimary,
            committed.contains(it)
                || is_seatless(None)
                || committed.iter().any(|known| is_seatless(known.growth)),
            "node {node} obeys {} in world {world}, which is not committed",
            describe_seats(it)
        );
        Ok(())
    }

    /// Returns those that are news.
    pub(super) fn read_configurations(
        &mut self,
        node: NodeId,
        world: WorldId,
        first: LogIndex,
        entries: &[Entry],
    ) -> Checked<Vec<Configuration>> {
        let mut news = Vec::new();
        for (index, &Entry { epoch, ref data }) in (first.0..).map(LogIndex).zip(entries) {
            let group = self.group(world)?;
            if index > group.last_commit()
                && !group.proposed.contains_key(&(index, epoch))
                && let Some(found) = Configuration::from_entry(data)
            {
                let at = EntryId { epoch, index };
                let next = Configuration { at, ..found };
                self.may_propose(node, world, &next)?;
                self.group_mut(world)?.proposed.insert((index, epoch), next);
                news.push(next);
            }
        }
        Ok(news)
    }

    /// One change at a time, and each so small that its quorums meet the last one's.
    fn may_propose(&mut self, node: NodeId, world: WorldId, next: &Configuration) -> Checked {
        let log = &self.copies[&(node, world)].written;
        let before = self.group(world)?.configurations_in(log).next().copied();
        let before = before.expect("every log starts from the first");
        self.commit_through(node, world, before.at.index)?;

        let set = |seats: Seats| BTreeSet::from_iter(seats.lives());
        if is_forced(next.at.epoch) && before.at.epoch < next.at.epoch {
            return self.may_force(node, world, &before, next);
        }
        let is_one_step = match next.is_joint() {
            true => !before.is_joint() && set(next.outgoing) == set(before.voters),
            false => set(next.voters) == set(before.voters),
        };
        let (old, new) = (describe_seats(&before), describe_seats(next));
        require!(
            OnePrimary,
            is_one_step,
            "in world {world}, {old} and then {new} could each elect a primary of its own"
        );
        let mut leavers = (before.voters.lives()).filter(|it| next.voters.of(it.node).is_none());
        let has_enough = match BTreeSet::from_iter(next.voters.nodes()).len() {
            1 => before.voters.len() == 1,
            2 => {
                before.voters.len() <= 2
                    || leavers.all(|it| self.lost.covers(it) || self.long_absent.contains(&it.node))
            }
            names => names == 3,
        };
        require!(
            ThreeCopies,
            has_enough,
            "in world {world}, {old} is followed by {new}"
        );

        // Once a later epoch has committed, what an earlier primary logs never will be. A mere
        // election is not enough, since that primary may yet win the next.
        let is_deposed = self.committed(world).last() > Some(&next.at.epoch);
        let mut newcomers = (next.voters.lives()).filter(|it| !set(before.voters).contains(it));
        newcomers.try_for_each(|life| match is_deposed {
            true => Ok(()),
            false => self.may_be_seated(life, world, before.names(life.node)),
        })
    }

    /// Every seat of a forced configuration has voted for it. It has two only if a machine has been lost, or
    /// the world had just those two already.
    fn may_force(
        &self,
        node: NodeId,
        world: WorldId,
        before: &Configuration,
        forced: &Configuration,
    ) -> Checked {
        let backers = (self.group(world)?).backers(forced.at.epoch, self.life(node, world));
        require!(
            OnePrimary,
            forced.voters == forced.outgoing && forced.lives().all(|it| backers.contains(&it)),
            "in world {world}, {} is forced with the votes of {}",
            describe_seats(forced),
            describe(backers)
        );
        // The winner commits a change that its log ends in, but chose the seats before that was in force.
        let is_pending = self.copies[&(node, world)].written.applied < before.at.index;
        let seats = match is_pending && before.is_joint() {
            true => before.outgoing,
            false => before.voters,
        };
        let keeps_every_seat = seats.len() == 2 && seats.nodes().all(|it| forced.names(it));
        require!(
            ThreeCopies,
            forced.voters.len() == 3
                || forced.voters.len() == 2 && (keeps_every_seat || self.has_lost_a_voter(world)),
            "in world {world}, {} is forced",
            describe_seats(forced)
        );
        Ok(())
    }

    /// Promise 10, or for a node that had no seat, the promise of three copies.
    fn may_be_seated(&self, life: VoterId, world: WorldId, had_a_seat: bool) -> Checked {
        let (group, name) = (self.group(world)?, describe([life]));
        require!(
            ThreeCopies,
            self.removed.get(&(life.node, world)) != Some(&false) || group.is_deleted,
            "{name} gets a seat in world {world}, and has been told to drop its copy"
        );
        require!(
            if had_a_seat {
                CatchUpFirst
            } else {
                ThreeCopies
            },
            group.caught_up.contains(&life),
            "{name} gets a seat in world {world} before it has synced entry {:?}, which was \
             committed when it began",
            group.catching_up.get(&life)
        );
        Ok(())
    }

    /// The latest committed configuration, and any that may follow it.
    pub(super) fn open(&self, world: WorldId) -> impl Iterator<Item = &Configuration> {
        self.groups.get(&world).into_iter().flat_map(Group::open)
    }
}
