//! Worlds and their copies coming and going. No move may leave a world with fewer than three.

use std::collections::BTreeSet;

use reprise_disk::Entry;
use reprise_types::input::{Batch, Check};
use reprise_types::roster::Roster;
use reprise_types::{LogIndex, NodeId, WorldId};

use super::Ledger;
use crate::checks::Promise::{DurableFirst, OnePrimary, Survival, ThreeCopies};
use crate::checks::seats::{Seats, Slot, is_quorum};
use crate::checks::{Checked, Violation, require};

impl Ledger {
    /// The directory has placed a world. Only the first time counts.
    pub(crate) fn found(&mut self, world: WorldId, roster: Roster) {
        self.seats
            .entry(world)
            .or_insert_with(|| Seats::new(roster));
    }

    pub(crate) fn delete(&mut self, world: WorldId) {
        self.deleted.insert(world);
    }

    /// The directory no longer wants a copy that it did.
    pub(crate) fn remove(&mut self, node: NodeId, world: WorldId) -> Checked {
        self.removed.insert((node, world), false);
        require!(
            ThreeCopies,
            !self.open_rosters(world).any(|it| it.is_voter(node)),
            "the directory takes world {world} from node {node}, which has a vote there"
        );
        Ok(())
    }

    /// The opposite.
    pub(crate) fn place(&mut self, node: NodeId, world: WorldId) {
        (self.removed.entry((node, world))).and_modify(|is_back| *is_back = true);
    }

    pub(crate) fn is_deleted(&self, world: WorldId) -> bool {
        self.deleted.contains(&world)
    }

    /// The latest that is committed, unless the world has been deleted.
    pub(crate) fn roster(&self, world: WorldId) -> Roster {
        self.open_rosters(world).next().unwrap_or_default()
    }

    /// The latest that a node's disk has.
    pub(crate) fn roster_on(&self, node: NodeId, world: WorldId) -> Roster {
        (self.copies.get(&(node, world))).map_or(Roster::default(), |copy| copy.roster)
    }

    pub(crate) fn voters(&self, world: WorldId) -> Vec<NodeId> {
        self.roster(world).voters().collect()
    }

    /// The voters, and any node that is about to be one or has just been.
    pub(crate) fn members(&self, world: WorldId) -> BTreeSet<NodeId> {
        self.open_rosters(world).flat_map(Roster::members).collect()
    }

    /// Every node that has ever had a vote.
    pub(crate) fn past_voters(&self, world: WorldId) -> BTreeSet<NodeId> {
        self.seats[&world].all().flat_map(Roster::voters).collect()
    }

    /// The voters that no roster has dismissed. One that has may be committed before any copy runs it.
    pub(crate) fn lasting_voters(&self, world: WorldId) -> Vec<NodeId> {
        let mut voters = self.voters(world);
        voters.retain(|&node| self.open_rosters(world).all(|it| it.is_voter(node)));
        voters
    }

    pub(crate) fn votes_in(&self, node: NodeId, world: WorldId) -> bool {
        self.roster(world).is_voter(node)
    }

    pub(super) fn begin_drop(&mut self, node: NodeId, world: WorldId) -> Checked {
        require!(
            Survival,
            self.removed.contains_key(&(node, world)),
            "node {node} empties its log of world {world}, and has not been told to"
        );
        require!(
            ThreeCopies,
            !self.open_rosters(world).any(|it| it.is_voter(node)),
            "node {node} empties its log of world {world}, where it has a vote"
        );
        (self.copies.entry((node, world)).or_default()).is_being_dropped = true;
        Ok(())
    }

    /// Returns those that are news.
    pub(super) fn read_rosters(
        &mut self,
        world: WorldId,
        first: LogIndex,
        entries: &[Entry],
    ) -> Checked<Vec<Roster>> {
        let mut news = Vec::new();
        for (index, entry) in (first.0..).map(LogIndex).zip(entries) {
            for check in Batch::peek_checks(&entry.data) {
                if let Check::Roster(roster) = check
                    && let Some(before) =
                        self.seats_mut(world)?.log((index, entry.epoch), roster)?
                {
                    self.may_follow(world, before, roster)?;
                    news.push(roster);
                }
            }
        }
        Ok(news)
    }

    fn may_follow(&self, world: WorldId, (slot, before): (Slot, Roster), next: Roster) -> Checked {
        let holders = self.holders.get(&(world, slot.0, slot.1));
        let holders = holders.cloned().unwrap_or_default();
        require!(
            OnePrimary,
            self.seats[&world].is_committed(slot) || is_quorum(before, &holders),
            "world {world} logs {next:?} when only {holders:?} have the roster before it"
        );

        for joiner in next.voters().filter(|it| !before.is_voter(*it)) {
            require!(
                ThreeCopies,
                self.removed.get(&(joiner, world)) != Some(&false) || self.is_deleted(world),
                "node {joiner} gets a vote in world {world}, and has been told to drop its copy"
            );
            let copy = self.copies.get(&(joiner, world));
            let reached = copy.map_or(LogIndex(0), |it| it.last().max(it.owes));
            require!(
                ThreeCopies,
                holders.contains(&joiner) || reached >= slot.0,
                "node {joiner} gets a vote in world {world} when its log ends at entry {reached}, \
                 and it was announced at {}",
                slot.0
            );
        }
        Ok(())
    }

    fn open_rosters(&self, world: WorldId) -> impl Iterator<Item = Roster> {
        let seats = self.seats.get(&world).filter(|_| !self.is_deleted(world));
        seats.into_iter().flat_map(Seats::open)
    }

    pub(super) fn seats(&self, world: WorldId) -> Checked<&Seats> {
        self.seats.get(&world).ok_or_else(|| unlisted(world))
    }

    pub(super) fn seats_mut(&mut self, world: WorldId) -> Checked<&mut Seats> {
        self.seats.get_mut(&world).ok_or_else(|| unlisted(world))
    }
}

fn unlisted(world: WorldId) -> Violation {
    DurableFirst.broken(format!(
        "world {world} has a log before the directory lists it"
    ))
}
