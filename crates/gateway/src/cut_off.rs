//! Keeping a copy's players while it cannot reach its world.
//!
//! A network that is full looks like one that is cut, and closing every socket would only fill it further. So the
//! players are told, and each may try another node meanwhile. Their calls wait here until the copy serves again.
//!
//! A crowd that was told at once would queue at the other nodes in no order. So it is told in steps, about as fast as
//! those can take it, and whoever has waited longest for an answer goes first.

use std::collections::BTreeMap;

use reprise_actor::Ticket;
use reprise_types::probe::reached;
use reprise_types::protocol::{NEWEST_MINOR, ServerMessage};
use reprise_types::{Error, Moment, WorldId};

use super::Gateway;
use crate::limits::{CUT_OFF_STEP, CUT_OFF_STEPS, PLAYERS_FOR_FULL_NOTICE};

/// The players who have yet to be told, by world.
#[derive(Default)]
pub(super) struct Untold {
    crowds: BTreeMap<WorldId, Crowd>,
    step_at: Moment,
}

struct Crowd {
    players: Vec<Ticket>,
    per_step: usize,
}

impl Untold {
    pub(super) fn deadline(&self) -> Option<Moment> {
        (!self.crowds.is_empty()).then_some(self.step_at)
    }
}

impl Gateway {
    /// A client that cannot be told is closed, and so is one that has yet to be welcomed.
    pub(super) fn hold_players(&mut self, world: WorldId, reason: &Error) {
        self.routes.get(world).has_told_of_cut = true;
        self.close_all(world, reason, |it| {
            !it.is_playing() || it.minor < NEWEST_MINOR
        });
        let slots = self.players_of(world).into_iter();
        let players = Vec::from_iter(slots.map(|it| self.connections[it].ticket));
        let per_step = (players.len().max(PLAYERS_FOR_FULL_NOTICE)).div_ceil(CUT_OFF_STEPS);
        self.tell_some(world, Crowd { players, per_step });
    }

    pub(super) fn go_on_telling(&mut self) {
        if self.untold.deadline().is_some_and(|at| at <= self.now) {
            for (world, crowd) in std::mem::take(&mut self.untold.crowds) {
                self.tell_some(world, crowd);
            }
        }
    }

    fn tell_some(&mut self, world: WorldId, mut crowd: Crowd) {
        crowd.players.retain(|&it| self.slot_of(it).is_some());
        crowd.players.sort_by_cached_key(|it| {
            let since = self.connections[it.slot()].player().calls.waiting_since();
            (since.is_none(), since)
        });
        let count = crowd.per_step.min(crowd.players.len());
        for ticket in crowd.players.drain(..count) {
            reached("node: a player is told that their copy is cut off");
            self.say(ticket.slot(), &ServerMessage::CutOff(true));
        }
        if !crowd.players.is_empty() {
            if self.untold.crowds.is_empty() {
                self.untold.step_at = self.now + CUT_OFF_STEP;
            }
            self.untold.crowds.insert(world, crowd);
        }
    }

    /// Some may be left even if the hold has ended, since their notice had yet to run out.
    pub(super) fn release_players(&mut self, world: WorldId) {
        self.routes.get(world).has_told_of_cut = false;
        self.untold.crowds.remove(&world);
        for slot in self.players_of(world) {
            reached("node: a player has outwaited a cut");
            self.say(slot, &ServerMessage::CutOff(false));
        }
    }
}
