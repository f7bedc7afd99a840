//! What an operator can say about machines and data that are gone. None of it needs the directory.

use reprise_actor::survey::Inventory;
use reprise_actor::{Effect, Loss, Now, Report};
use reprise_directory as directory;
use reprise_types::membership::VoterId;
use reprise_types::probe::reached;
use reprise_types::{DiskId, Error, ErrorCode, NodeId, WorldId};
use reprise_wal::RecordBody;

use crate::replicator::Replicator;

impl Replicator {
    /// What this node holds and knows, for an operator who may be about to accept a loss.
    pub fn inventory(&self) -> Inventory {
        let (directory, config) = (&self.host.directory, &self.host.process.config);
        // No other node would follow a confined reader's copy of the directory, so it must not be chosen.
        let is_of_use = |world| world != WorldId::DIRECTORY || !config.auth.is_confined();
        let held =
            (self.copies.iter()).filter(|&(&world, copy)| copy.is_held() && is_of_use(world));
        Inventory {
            node: config.node,
            is_founded: self.is_founded(),
            founding: self.host.peers.founding(),
            stamp: directory.stamp(),
            nodes: directory.members(config).collect(),
            zones: directory::nodes(directory.tables())
                .map(|it| (it.id, it.sighting.machine.zone))
                .collect(),
            worlds: directory::worlds(directory.tables())
                .map(|it| (it.id, it.name))
                .collect(),
            seats: directory::placements(directory.tables())
                .map(|it| (it.world, it.seating.voters))
                .collect(),
            reaches: self
                .host
                .peers
                .linked()
                .filter(|&it| self.host.peers.is_up(it))
                .collect(),
            lost: (self.host.declared_lost.iter().copied())
                .filter(|&node| self.host.is_lost(node))
                .collect(),
            disks: self.known_lives().map(|it| (it.node, it.disk)).collect(),
            archive: (config.archiving.as_ref())
                .and_then(|it| Some(it.bucket.location()?.to_owned())),
            copies: held.map(|(&world, copy)| copy.holding(world)).collect(),
        }
    }

    /// Every life that this node last saw, or that has a seat in one of its worlds.
    pub(crate) fn known_lives(&self) -> impl Iterator<Item = VoterId> {
        let listed = directory::nodes(self.host.directory.tables()).map(|it| it.id);
        let nodes = listed.chain(self.host.peers.linked());
        let seats = self
            .copies
            .values()
            .flat_map(|it| it.configuration().lives());
        let lives = nodes.flat_map(|it| self.host.last_lives(it)).chain(seats);
        lives.filter(|&it| it != VoterId::unknown(it.node))
    }

    /// Returns the worlds that it concerns on this node.
    pub(crate) fn on_loss(
        &mut self,
        loss: Loss,
        now: Now,
        effects: &mut Vec<Effect>,
    ) -> Result<Vec<WorldId>, Error> {
        match loss {
            Loss::Node(node, disks) => self.declare_lost(node, disks, effects),
            Loss::Accepted(world, last) => {
                let mut stands = false;
                self.with_copy(world, now, effects, |copy, context| {
                    stands = copy.accept_loss(last, context)
                });
                Ok(Vec::from_iter(stands.then_some(world)))
            }
            Loss::CutBack(world, last) => {
                let is_cut = self
                    .copies
                    .get_mut(&world)
                    .map(|it| it.cut_back(last, now.steady));
                self.woken.extend(is_cut.map(|_| world));
                Ok(Vec::from_iter((is_cut == Some(true)).then_some(world)))
            }
            Loss::Fence(world, is_up) => {
                let is_fenced = self.copies.get_mut(&world).map(|it| it.set_fence(is_up));
                self.woken.extend(is_fenced.map(|_| world));
                Ok(Vec::from_iter((is_fenced == Some(true)).then_some(world)))
            }
        }
    }

    fn declare_lost(
        &mut self,
        node: NodeId,
        meant: Option<Vec<DiskId>>,
        effects: &mut Vec<Effect>,
    ) -> Result<Vec<WorldId>, Error> {
        let (peers, directory) = (&self.host.peers, &self.host.directory);
        // Most nodes of a fleet have no link to it, and go by the directory for as long as that answers.
        let is_listed_as_up =
            !peers.has_link(node) && self.directory_copy().is_serving() && directory.is_up(node);
        if peers.is_up(node) || is_listed_as_up {
            let name = directory.name(node, &self.host.process.config);
            return Err(
                ErrorCode::Malformed.because(format!("node `{name}` is running; stop it first"))
            );
        }
        let lives = Vec::from_iter(self.known_lives().filter(|it| it.node == node));
        let is_meant = |it: &VoterId| meant.as_ref().is_none_or(|all| all.contains(&it.disk));
        if !lives
            .iter()
            .all(|it| is_meant(it) || self.host.is_fenced(*it))
        {
            return Err(ErrorCode::Malformed.because(
                "that node has been seen with another disk since; if this is gone too, say so again",
            ));
        }
        reached("node: a machine is declared lost");
        let seated = (self.copies.iter()).filter(|(_, it)| it.configuration().names(node));
        let worlds = seated.map(|(&world, _)| world).collect();
        // A node that no one has met has no disk to fence, and is listed with the one that stands for none.
        if lives.is_empty() {
            self.host
                .process
                .lost_disks
                .note(VoterId::unknown(node).disk);
        }
        for life in lives {
            self.fence(life.disk, effects);
        }
        if !self.host.declared_lost.contains(&node) {
            self.host.declared_lost.push(node);
            self.host.are_links_stale = true;
        }
        self.wake_all();
        Ok(worlds)
    }

    /// Notes for ever that a disk has been declared lost.
    pub(crate) fn fence(&mut self, disk: DiskId, effects: &mut Vec<Effect>) {
        if self.host.peers.fence(disk) {
            self.host.process.lost_disks.note(disk);
            (self.shard.writes).push(WorldId::DIRECTORY, RecordBody::Lost(disk));
            self.wake_all();
            self.exit_if_lost(effects);
        }
    }

    pub(crate) fn exit_if_lost(&self, effects: &mut Vec<Effect>) {
        let is_lost = self
            .host
            .peers
            .lost()
            .contains(&self.host.process.life.disk);
        effects.extend(is_lost.then_some(Effect::Report(Report::DeclaredLost)));
    }
}
