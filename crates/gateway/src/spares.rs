//! Sockets whose clients have not said hello, and what those are told unasked.
//!
//! A client whose node has gone quiet keeps that connection, and opens a spare one to another node. A hello
//! would take its session, so it first needs to know whether the move is worth making: whether this node has
//! lost the other too, and whether it would do any better itself.

use std::collections::{BTreeMap, BTreeSet};

use reprise_actor::Effect;
use reprise_api::Route;
use reprise_directory as directory;
use reprise_types::protocol::{Compression, ServerMessage, Speaks, Standing};
use reprise_types::{NodeId, WorldId, wire};

use super::Gateway;

#[derive(Default)]
pub(super) struct Spares {
    /// For each world, the slots that wait and what each was last told.
    by_world: BTreeMap<WorldId, BTreeMap<usize, Standing>>,
    world_of: BTreeMap<usize, WorldId>,
    /// The peers whose links have gone down, and not come up since.
    lost_peers: BTreeSet<NodeId>,
}

impl Spares {
    pub(super) fn forget(&mut self, slot: usize) {
        if let Some(world) = self.world_of.remove(&slot)
            && let Some(slots) = self.by_world.get_mut(&world)
        {
            slots.remove(&slot);
            if slots.is_empty() {
                self.by_world.remove(&world);
            }
        }
    }
}

impl Gateway {
    /// The first frame follows the upgrade at once, so the client has it a round trip before a welcome.
    pub(super) fn introduce(&mut self, slot: usize, world: Option<WorldId>) {
        let speaks = Speaks {
            compression: Compression::Slots,
            ..Speaks::plain(self.process.config.node)
        };
        let mut frame = wire::encode(&ServerMessage::Speaks(speaks));
        if let Some(world) = world {
            let standing = self.standing(world);
            if standing != Standing::default() {
                wire::write(&mut frame, &ServerMessage::Standing(standing.clone()));
            }
            self.spares.world_of.insert(slot, world);
            (self.spares.by_world.entry(world).or_default()).insert(slot, standing);
        }
        let id = self.connections[slot].id;
        self.effects.push(Effect::SendClient(id, frame.into()));
    }

    pub(super) fn on_link(&mut self, peer: NodeId, is_up: bool) {
        match is_up {
            true => self.spares.lost_peers.remove(&peer),
            false => self.spares.lost_peers.insert(peer),
        };
        for world in Vec::from_iter(self.spares.by_world.keys().copied()) {
            self.tell_spares(world);
        }
    }

    pub(super) fn tell_spares(&mut self, world: WorldId) {
        if !self.spares.by_world.contains_key(&world) {
            return;
        }
        let standing = self.standing(world);
        for (&slot, told) in self.spares.by_world.get_mut(&world).into_iter().flatten() {
            if *told != standing {
                told.clone_from(&standing);
                let frame = wire::encode(&ServerMessage::Standing(standing.clone()));
                let id = self.connections[slot].id;
                self.effects.push(Effect::SendClient(id, frame.into()));
            }
        }
    }

    fn standing(&self, world: WorldId) -> Standing {
        let lost = self.spares.lost_peers.iter().copied();
        let has_copy = |&node: &_| directory::copy(self.directory.tables(), world, node).is_some();
        let route = self.routes.by_world.get(&world);
        Standing {
            is_refusing: route.is_some_and(|it| it.status.is_some() && it.refusal().is_some()),
            unreachable: lost.filter(has_copy).collect(),
        }
    }
}
