//! Sockets whose clients have not said hello, and what those are told unasked.
//!
//! A client whose node has gone quiet keeps that connection, and opens a spare one to another node. A hello
//! would take its session, so it first needs to know whether the move is worth making: whether this node has
//! lost the other too, and whether it would do any better itself.

use std::collections::{BTreeMap, BTreeSet};

use reprise_actor::Effect;
use reprise_directory as directory;
use reprise_types::protocol::{Compression, ServerMessage, Speaks, Standing};
use reprise_types::{NodeId, WorldId, wire};

use super::Gateway;
use super::connection::Stage;

#[derive(Default)]
pub(super) struct Spares {
    /// For each world, the slots that wait and what each was last told. Those whose world is not listed are under
    /// the directory, which may only be behind.
    by_world: BTreeMap<WorldId, BTreeMap<usize, Standing>>,
    world_of: BTreeMap<usize, WorldId>,
    /// The peers whose links have gone down, and not come up since.
    lost_peers: BTreeSet<NodeId>,
}

impl Spares {
    fn add(&mut self, slot: usize, world: WorldId, told: Standing) {
        self.world_of.insert(slot, world);
        self.by_world.entry(world).or_default().insert(slot, told);
    }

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
        let world = world.unwrap_or(WorldId::DIRECTORY);
        let standing = self.standing(world);
        if standing != Standing::default() {
            wire::write(&mut frame, &ServerMessage::Standing(standing.clone()));
        }
        self.spares.add(slot, world, standing);
        let id = self.connections[slot].id;
        self.effects.push(Effect::SendClient(id, frame.into()));
    }

    /// Puts those whose worlds the directory has come to list under these.
    pub(super) fn locate_spares(&mut self) {
        let unlisted = self.spares.by_world.get(&WorldId::DIRECTORY);
        let mut worlds = BTreeSet::new();
        for (slot, told) in unlisted.cloned().unwrap_or_default() {
            if let Stage::Greeting(greeting) = &self.connections[slot].stage
                && let Some(world) = self.directory.world(&greeting.name)
            {
                self.spares.forget(slot);
                self.spares.add(slot, world, told);
                worlds.insert(world);
            }
        }
        worlds.into_iter().for_each(|it| self.tell_spares(it));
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
        let is_listed = world != WorldId::DIRECTORY;
        let lost = self.spares.lost_peers.iter().copied().filter(|_| is_listed);
        let has_copy = |&node: &_| directory::copy(self.directory.tables(), world, node).is_some();
        let route = self.routes.by_world.get(&world);
        // A copy that has yet to say how it stands is starting. A node that has none can say who has.
        let is_refusing = match route.and_then(|it| it.status.as_ref()) {
            Some(status) => status.refusal.is_some(),
            None => self.directory.is_here(world, &self.process.config),
        };
        Standing {
            is_refusing,
            unreachable: lost.filter(has_copy).collect(),
        }
    }
}
