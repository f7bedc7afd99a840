//! Finding out whether a new world has started, for the gateway that was asked to create it.
//!
//! The directory learns of a machine's loss a moment late, so a row there does not show that a world can
//! ever elect a primary. A committed entry does.

use std::collections::BTreeMap;

use reprise_actor::{Done, Effect, Now, Ticket};
use reprise_types::{Features, Moment, NodeId, WorldId};

use crate::copy::WorldCopy;
use crate::peers::message::Body;
use crate::replicator::Replicator;

/// Who is waiting for a world to start, and until when each question stands unless it is repeated.
#[derive(Default)]
pub(crate) struct Creations {
    gateways: BTreeMap<(WorldId, Ticket), Moment>,
    /// The nodes that have asked this one, itself included.
    nodes: BTreeMap<(WorldId, NodeId), Moment>,
}

impl Creations {
    pub(crate) fn worlds(&self) -> impl Iterator<Item = WorldId> {
        self.gateways.keys().map(|&(world, _)| world)
    }

    /// Returns whether any has lapsed.
    pub(crate) fn prune(&mut self, now: Moment) -> bool {
        self.nodes.retain(|_, until| now < *until);
        self.gateways
            .extract_if(.., |_, until| *until <= now)
            .count()
            > 0
    }
}

impl Replicator {
    pub(crate) fn await_start(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        let until = now.steady + self.host.process.config.tuning.node_lost;
        self.host.are_links_stale |= self
            .creations
            .gateways
            .insert((world, ticket), until)
            .is_none();
        self.on_start_awaited(world, self.host.process.config.node, now, effects);
        for voter in self.host.likely_voters(world) {
            (self.host.peers).send(voter, Body::AwaitStart(world), effects);
        }
    }

    pub(crate) fn on_start_awaited(
        &mut self,
        world: WorldId,
        from: NodeId,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        let until = now.steady + self.host.process.config.tuning.node_lost;
        self.creations.nodes.insert((world, from), until);
        if self.copies.contains_key(&world) {
            self.with_copy(world, now, effects, WorldCopy::on_awaited);
        }
        self.announce_start(world, effects);
    }

    /// Answers whoever is waiting, if the world has started by now, or cannot.
    pub(crate) fn announce_start(&mut self, world: WorldId, effects: &mut Vec<Effect>) {
        let askers = (world, NodeId(0))..=(world, NodeId(u64::MAX));
        if self.creations.nodes.range(askers.clone()).next().is_none() {
            return;
        }
        let is_unfillable = self.copies.get(&world).is_some_and(|it| it.is_unfillable())
            && Features::at(self.host.directory.revision()).matches_tell_of_no_room;
        if !is_unfillable && !self.has_started(world) {
            return;
        }
        for ((_, node), _) in Vec::from_iter(self.creations.nodes.extract_if(askers, |_, _| true)) {
            match (node == self.host.process.config.node, is_unfillable) {
                (true, false) => self.end_wait_for(world, || Done::Started, effects),
                (true, true) => self.end_wait_for(world, || Done::Unfillable, effects),
                (false, false) => self.host.peers.send(node, Body::Started(world), effects),
                (false, true) => self.host.peers.send(node, Body::Unfillable(world), effects),
            }
        }
    }

    fn has_started(&self, world: WorldId) -> bool {
        (self.copies.get(&world)).is_some_and(|it| it.has_started(&self.host.peers))
    }

    pub(crate) fn end_wait_for(
        &mut self,
        world: WorldId,
        done: fn() -> Done,
        effects: &mut Vec<Effect>,
    ) {
        for ((_, ticket), _) in self
            .creations
            .gateways
            .extract_if(.., |it, _| it.0 == world)
        {
            effects.push(ticket.done(world, done()));
            self.host.are_links_stale = true;
        }
    }
}
