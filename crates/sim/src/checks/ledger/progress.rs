//! When a world owes progress, and when a copy has caught up.

use reprise_types::membership::{Configuration, VoterId};
use reprise_types::{DiskId, Epoch, LogIndex, NodeId, WorldId};

use super::Ledger;
use super::quorum::{WriteOffs, is_lone, is_quorum};

impl Ledger {
    /// Whether a voter's disk knows that its present life is seated, with no change under way. Any
    /// other copy has only to hold what it once did.
    pub(crate) fn has_caught_up(&self, node: NodeId, world: WorldId) -> bool {
        let Some(copy) = self.copies.get(&(node, world)) else {
            return false;
        };
        let (known, life) = (self.configuration_on(node, world), self.life(node, world));
        let is_seated = !known.is_joint()
            && known.voters.of(node) == Some(life)
            && (self.open(world).flat_map(Configuration::lives))
                .all(|it| it.node != node || it == life);
        copy.synced.is_held
            && copy.synced.reaches(copy.owes, self.committed(world))
            && (is_seated || !known.names(node) && !self.members(world).contains(&node))
    }

    /// The founders of a world whose disks had already been replaced, and that have yet to catch up.
    pub(crate) fn stale_founders(&self, world: WorldId) -> impl Iterator<Item = NodeId> {
        let founders = self.groups[&world].configurations[0].voters.lives();
        let is_stale = move |&seat: &VoterId| {
            let known = self.configuration_on(seat.node, world);
            seat != VoterId::unknown(seat.node)
                && seat.disk != self.life(seat.node, world).disk
                && self.votes_in(seat.node, world)
                && (known.lives().any(|it| it == seat) || !self.holds(seat.node, world))
        };
        founders.filter(is_stale).map(|seat| seat.node)
    }

    /// Whether these machines are enough for a world: a majority of its seated lives, or some life of
    /// every seated name.
    pub(crate) fn is_enough(&self, world: WorldId, machines: &[NodeId]) -> bool {
        self.is_enough_given(world, machines, &WriteOffs::default(), 2)
    }

    /// Whether they are once another has been declared lost.
    pub(crate) fn is_enough_without(
        &self,
        world: WorldId,
        machines: &[NodeId],
        gone: NodeId,
    ) -> bool {
        self.is_enough_given(world, machines, &self.write_off(gone), 2)
    }

    /// Whether they are once one of a world's two voters has been declared lost. The other has every entry, and any
    /// other machine can be its second disk.
    pub(crate) fn is_enough_with_a_joiner(
        &self,
        world: WorldId,
        machines: &[NodeId],
        gone: NodeId,
    ) -> bool {
        self.has_committed(world)
            && machines.len() >= 2
            && self.is_enough_given(world, machines, &self.write_off(gone), 1)
    }

    fn write_off(&self, gone: NodeId) -> WriteOffs {
        WriteOffs {
            disks: self.disks_of(gone).collect(),
            ..WriteOffs::default()
        }
    }

    /// An operator says that a machine is gone for good.
    pub(crate) fn declare_lost(&mut self, node: NodeId) {
        let disks: Vec<_> = self.disks_of(node).collect();
        let groups = self.groups.values_mut().map(|it| &mut it.write_offs);
        (groups.chain([&mut self.lost])).for_each(|it| it.disks.extend(&disks));
    }

    /// Whether an operator has said that of the machine with this very disk.
    pub(crate) fn is_declared_lost(&self, life: VoterId) -> bool {
        self.lost.disks.contains(&(life.node, life.disk))
    }

    /// Whether a machine that has ever had a seat in a world has been declared lost.
    pub(crate) fn has_lost_a_voter(&self, world: WorldId) -> bool {
        let mut lost = self.lost.disks.iter();
        lost.any(|(node, _)| self.past_voters(world).contains(node))
    }

    /// An operator tells a world to go on with what these machines have. Returns whether it is forfeit,
    /// because none of them has every committed entry.
    pub(crate) fn accept_loss(&mut self, world: WorldId, machines: &[NodeId]) -> bool {
        let is_whole = |it: &NodeId| self.holds_all(*it, world);
        let is_forfeit = self.has_committed(world) && !machines.iter().any(is_whole);
        let group = self.groups.get_mut(&world).expect("it has been listed");
        group.is_loss_accepted = true;
        if is_forfeit {
            group.is_deleted = true;
            group.forfeit_after = group.primaries.keys().next_back().copied();
        }
        is_forfeit
    }

    /// Nothing is promised of such a world, as of one that has been deleted.
    pub(crate) fn is_forfeit(&self, world: WorldId) -> bool {
        (self.groups.get(&world)).is_some_and(|it| it.forfeit_after.is_some())
    }

    /// Whether a node knows a forfeit world to have committed an entry since.
    pub(crate) fn has_revived(&self, node: NodeId, world: WorldId) -> bool {
        let log = self.copies.get(&(node, world)).map(|it| &it.written);
        let epoch = log.and_then(|log| log.entry(log.commit)).map(|it| it.epoch);
        epoch > self.groups[&world].forfeit_after
    }

    /// Whether an epoch began after a world was forfeit.
    pub(crate) fn is_revived_in(&self, world: WorldId, epoch: Epoch) -> bool {
        Some(epoch) > self.groups[&world].forfeit_after
    }

    /// That of an entry in a node's log, unless it begins later.
    pub(crate) fn epoch_on(&self, node: NodeId, world: WorldId, index: LogIndex) -> Option<Epoch> {
        Some(self.copies.get(&(node, world))?.written.entry(index)?.epoch)
    }

    pub(crate) fn has_committed(&self, world: WorldId) -> bool {
        !self.committed(world).is_empty()
    }

    /// Whether a seat's node still has the life that was given it.
    pub(crate) fn is_present_life(&self, seat: VoterId, world: WorldId) -> bool {
        self.life(seat.node, world) == seat
    }

    /// Whether a world has two seats, both of whose lives have ended, and one with the loss of its log.
    pub(crate) fn has_two_doubtful_seats(&self, world: WorldId) -> bool {
        let seats = self.configuration(world).voters;
        let has_lost_its_log = |seat: VoterId| {
            let life = self.life(seat.node, world);
            (life.disk, life.incarnation) != (seat.disk, seat.incarnation)
        };
        seats.len() == 2
            && !seats.lives().any(|it| self.is_present_life(it, world))
            && seats.lives().any(has_lost_its_log)
    }

    /// The configurations that these machines must obey. A change has ended for them only once one knows that it has.
    pub(crate) fn possible_for(&self, world: WorldId, machines: &[NodeId]) -> Vec<&Configuration> {
        let group = &self.groups[&world];
        let logs = || {
            let copies = machines
                .iter()
                .filter_map(|&it| self.copies.get(&(it, world)));
            copies.map(|copy| &copy.written)
        };
        let known = logs().map(|log| group.known_to(log).at.index).max();
        let committed = (group.configurations.iter()).filter(|it| Some(it.at.index) >= known);
        let is_held = |it: &&Configuration| logs().any(|log| log.entry(it.at.index) == Some(it.at));
        committed.chain(group.open().filter(is_held)).collect()
    }

    fn is_enough_given(
        &self,
        world: WorldId,
        machines: &[NodeId],
        lost: &WriteOffs,
        least_named: usize,
    ) -> bool {
        if self.groups.get(&world).is_none_or(|it| it.is_deleted) {
            return !self.is_forfeit(world);
        }
        let lives: Vec<VoterId> = machines.iter().map(|&it| self.life(it, world)).collect();
        let possible = self.possible_for(world, machines);
        // A voter that is on its way out still has its copy, and so can be the second disk.
        let is_named = |life: &&VoterId| possible.iter().any(|it| it.names(life.node));
        let has_disks = lives.iter().filter(is_named).count() >= least_named;
        (possible.iter()).all(|it| (has_disks || is_lone(it)) && is_quorum(it, &lives, lost))
    }

    fn disks_of(&self, node: NodeId) -> impl Iterator<Item = (NodeId, DiskId)> {
        let lives = self
            .lives
            .values()
            .flatten()
            .filter(move |it| it.node == node);
        // It may have been given a seat without ever having started.
        let lives = lives.copied().chain([VoterId::unknown(node)]);
        lives.map(|life| (life.node, life.disk))
    }
}
