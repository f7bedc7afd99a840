//! What an operator can say about machines and data that are gone. None of it needs the directory.

use reprise_actor::survey::Inventory;
use reprise_actor::{Effect, Loss, Now, Report};
use reprise_disk::RecordBody;
use reprise_types::membership::Life;
use reprise_types::probe::reached;
use reprise_types::{DiskId, Error, ErrorCode, NodeId, WorldId};
use reprise_world::directory;

use super::Replicator;

impl Replicator {
    /// What this node holds and knows, for an operator who may be about to accept a loss.
    pub fn inventory(&self) -> Inventory {
        let (listing, config) = (&self.host.listing, &self.host.process.config);
        let is_fenced =
            |it: Life| it == Life::unknown(it.node) || self.host.peers.lost().contains(&it.disk);
        let is_still_lost = |&node: &NodeId| self.last_lives(node).all(is_fenced);
        let held = self.copies.iter().filter(|(_, copy)| copy.is_held());
        Inventory {
            node: config.node,
            stamp: listing.stamp(),
            nodes: listing.members(config).collect(),
            worlds: directory::worlds(listing.tables())
                .map(|it| (it.id, it.name))
                .collect(),
            lost: self
                .host
                .declared_lost
                .iter()
                .copied()
                .filter(is_still_lost)
                .collect(),
            copies: held.map(|(&world, copy)| copy.holding(world)).collect(),
        }
    }

    /// Those that the steward and this process last saw a node to have.
    pub(super) fn last_lives(&self, node: NodeId) -> impl Iterator<Item = Life> + use<> {
        let row = directory::node(self.host.listing.tables(), node);
        let sighted = row.map(|it| it.sighting.life.into());
        sighted.into_iter().chain(self.host.peers.life(node))
    }

    /// Returns the worlds that it concerns on this node.
    pub(super) fn on_loss(
        &mut self,
        loss: Loss,
        now: Now,
        effects: &mut Vec<Effect>,
    ) -> Result<Vec<WorldId>, Error> {
        match loss {
            Loss::Node(node) => self.declare_lost(node, effects),
            Loss::Accepted(world, last) => {
                let mut stands = false;
                self.with_copy(world, now, effects, |copy, turn| {
                    stands = copy.accept_loss(last, turn)
                });
                Ok(Vec::from_iter(stands.then_some(world)))
            }
            Loss::CutBack(world, last) => {
                let is_cut = self
                    .copies
                    .get_mut(&world)
                    .map(|it| it.cut_back(last, now.steady));
                self.stirred.extend(is_cut.map(|_| world));
                Ok(Vec::from_iter((is_cut == Some(true)).then_some(world)))
            }
            Loss::Fence(world, is_up) => {
                let is_fenced = self.copies.get_mut(&world).map(|it| it.set_fence(is_up));
                self.stirred.extend(is_fenced.map(|_| world));
                Ok(Vec::from_iter((is_fenced == Some(true)).then_some(world)))
            }
        }
    }

    fn declare_lost(
        &mut self,
        node: NodeId,
        effects: &mut Vec<Effect>,
    ) -> Result<Vec<WorldId>, Error> {
        let (peers, listing) = (&self.host.peers, &self.host.listing);
        // Most nodes of a fleet have no link to it, and go by the directory for as long as that answers.
        let is_listed_as_up =
            !peers.has_link(node) && self.directory().is_serving() && listing.is_up(node);
        if peers.is_up(node) || is_listed_as_up {
            let name = listing.name(node, &self.host.process.config);
            return Err(
                ErrorCode::Malformed.because(format!("node `{name}` is running; stop it first"))
            );
        }
        reached("node: a machine is declared lost");
        let mut lives: Vec<Life> = self.last_lives(node).collect();
        let mut worlds = Vec::new();
        for (&world, copy) in self
            .copies
            .iter()
            .filter(|(_, it)| it.configuration().names(node))
        {
            lives.extend(copy.configuration().lives().filter(|it| it.node == node));
            worlds.push(world);
        }
        for life in lives.into_iter().filter(|&it| it != Life::unknown(node)) {
            self.fence(life.disk, effects);
        }
        if !self.host.declared_lost.contains(&node) {
            self.host.declared_lost.push(node);
            self.host.are_links_stale = true;
        }
        self.stir_all();
        Ok(worlds)
    }

    /// Notes for ever that a disk has been declared lost.
    pub(super) fn fence(&mut self, disk: DiskId, effects: &mut Vec<Effect>) {
        if self.host.peers.fence(disk) {
            (self.host.writes).push(WorldId::DIRECTORY, RecordBody::Lost(disk));
            self.stir_all();
            self.exit_if_lost(effects);
        }
    }

    pub(super) fn exit_if_lost(&self, effects: &mut Vec<Effect>) {
        let is_lost = self
            .host
            .peers
            .lost()
            .contains(&self.host.process.life.disk);
        effects.extend(is_lost.then_some(Effect::Report(Report::DeclaredLost)));
    }
}
