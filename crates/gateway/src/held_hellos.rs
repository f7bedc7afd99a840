//! Keeping the sockets of players who come back while their world has no primary.
//!
//! No node can welcome them, and each who was refused would dial again within a second, at the cost of a handshake. So
//! the hello waits here until the copy serves. Its client is told that the copy is cut off, and goes on asking other
//! nodes. Nothing is proposed meanwhile, and every check of the hello is made again when it is let go.

use std::collections::BTreeSet;

use reprise_actor::{HelloPolicy, Status};
use reprise_types::probe::reached;
use reprise_types::protocol::{NEWEST_MINOR, ServerMessage};
use reprise_types::{Error, WorldId};

use super::Gateway;
use super::connection::Stage;
use crate::limits::{MAX_HELD_HELLOS, MAX_HELLO_HOLD};

/// The slot of each connection whose hello waits, under its world.
#[derive(Default)]
pub(super) struct HeldHellos(BTreeSet<(WorldId, usize)>);

impl HeldHellos {
    pub(super) fn forget(&mut self, world: WorldId, slot: usize) {
        self.0.remove(&(world, slot));
    }
}

impl Gateway {
    /// A hello is held only once, so that its socket's life is bounded however often the copy's status changes.
    pub(super) fn hold_or_refuse(&mut self, slot: usize, world: WorldId, refusal: Error) {
        let status = self.routes.get(world).status.as_ref();
        let connection = &mut self.connections[slot];
        let may_hold = status.is_some_and(|it| it.hellos == HelloPolicy::Hold)
            && connection.minor >= NEWEST_MINOR
            && self.held_hellos.0.len() < MAX_HELD_HELLOS;
        match &mut connection.stage {
            Stage::Greeting(greeting)
                if may_hold && greeting.is_resuming() && greeting.held_for.is_none() =>
            {
                reached("node: a hello is held until its world has a primary");
                (greeting.held_for, greeting.expires_at) = (Some(world), self.now + MAX_HELLO_HOLD);
                self.held_hellos.0.insert((world, slot));
                self.say(slot, &ServerMessage::CutOff(true));
            }
            _ => self.close(slot, refusal),
        }
    }

    /// A hold goes on while the copy catches up with its new primary.
    pub(super) fn review_held_hellos(&mut self, world: WorldId, status: &Status) {
        if status.refusal.is_some() && status.hellos != HelloPolicy::Refuse {
            return;
        }
        let of_world = (world, 0)..=(world, usize::MAX);
        let held = self.held_hellos.0.extract_if(of_world, |_| true);
        // Each turn of the loop can close only its own connection.
        for (_, slot) in held.collect::<Vec<_>>() {
            if let Stage::Greeting(greeting) = &mut self.connections[slot].stage {
                greeting.expires_at = self.now + self.process.config.tuning.request_timeout;
            }
            if status.refusal.is_none() {
                reached("node: a held hello has outwaited its world's outage");
                self.say(slot, &ServerMessage::CutOff(false));
            }
            self.on_located(slot);
        }
    }
}
