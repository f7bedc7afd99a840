//! Finding out whether a new world has started, for the gateway that was asked to create it.
//!
//! The directory learns of a machine's loss a moment late, so a row there does not show that a world can
//! ever elect a primary. A committed entry does.

use std::collections::BTreeMap;

use reprise_actor::{Done, Effect, Now, Ticket};
use reprise_types::{Moment, WorldId};

use crate::peers::message::Body;
use crate::replicator::Replicator;

/// The questions of this node's gateways, and until when each stands unless it is repeated.
#[derive(Default)]
pub(crate) struct Creations(BTreeMap<(WorldId, Ticket), Moment>);

impl Creations {
    pub(crate) fn worlds(&self) -> impl Iterator<Item = WorldId> {
        self.0.keys().map(|&(world, _)| world)
    }

    /// Returns whether any has lapsed.
    pub(crate) fn prune(&mut self, now: Moment) -> bool {
        self.0.extract_if(.., |_, until| *until <= now).count() > 0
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
        self.host.are_links_stale |= self.creations.0.insert((world, ticket), until).is_none();
        if self.has_started(world) {
            return self.on_started(world, effects);
        }
        for voter in self.host.likely_voters(world) {
            (self.host.peers).send(voter, Body::AwaitStart(world), effects);
        }
    }

    pub(crate) fn has_started(&self, world: WorldId) -> bool {
        (self.copies.get(&world)).is_some_and(|it| it.has_started(&self.host.peers))
    }

    pub(crate) fn on_started(&mut self, world: WorldId, effects: &mut Vec<Effect>) {
        for ((_, ticket), _) in self.creations.0.extract_if(.., |it, _| it.0 == world) {
            effects.push(ticket.done(world, Done::Started));
            self.host.are_links_stale = true;
        }
    }
}
