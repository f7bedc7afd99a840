//! Noticing a client that has vanished without closing its socket.
//!
//! Each player is checked once in every interval. One that has sent nothing since the last check
//! gets a WebSocket ping, which a browser answers even while the page's scripts are held still.
//! Silence is counted in checks and not in seconds, so a pause of this node is never a client's fault.

use std::collections::VecDeque;

use reprise_actor::{Effect, Ticket};
use reprise_types::probe::reached;
use reprise_types::{ErrorCode, Moment};

use super::Gateway;
use crate::limits::{HEARTBEAT_SLACK, HEARTBEATS_PER_POLL, MAX_UNANSWERED_PINGS};

/// When each player is next checked. All wait equally long, so they are in order.
#[derive(Default)]
pub(super) struct Heartbeats(VecDeque<(Moment, Ticket)>);

impl Heartbeats {
    /// Late enough that one wake-up serves many.
    pub(super) fn deadline(&self) -> Option<Moment> {
        self.0.front().map(|&(due, _)| due + HEARTBEAT_SLACK)
    }
}

impl Gateway {
    pub(super) fn schedule_heartbeat(&mut self, slot: usize) {
        let due = self.now + self.process.config.tuning.heartbeat_interval;
        (self.heartbeats.0).push_back((due, self.connections[slot].ticket));
    }

    pub(super) fn on_heard(&mut self, slot: usize) {
        self.connections[slot].checks_since_heard = 0;
    }

    pub(super) fn check_heartbeats(&mut self) {
        for _ in 0..HEARTBEATS_PER_POLL {
            let due = self.heartbeats.0.pop_front_if(|(due, _)| *due <= self.now);
            let Some((_, ticket)) = due else { return };
            if let Some(slot) = self.slot_of(ticket) {
                self.check_heartbeat(slot);
            }
        }
    }

    fn check_heartbeat(&mut self, slot: usize) {
        let connection = &mut self.connections[slot];
        match connection.checks_since_heard {
            0 => {}
            1..=MAX_UNANSWERED_PINGS => self.effects.push(Effect::PingClient(connection.id)),
            _ => {
                reached("node: a silent client is disconnected");
                let error = ErrorCode::Unavailable.because("the client did not answer any ping");
                return self.close(slot, error);
            }
        }
        connection.checks_since_heard += 1;
        self.schedule_heartbeat(slot);
    }
}
