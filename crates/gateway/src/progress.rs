//! A link on which bytes move is alive, however long a frame takes to cross it.
//!
//! Pings and pongs wait behind a large frame, so each end needs other signs. A client whose frame is
//! arriving is sent `Pong` unasked. One that is being sent a frame shows that it reads by what its
//! socket takes, and by a `Ping` now and then once the rest is in the buffers on the way.

use reprise_actor::Effect;
use reprise_types::probe::reached;
use reprise_types::protocol::ServerMessage;
use reprise_types::{Moment, wire};

use super::Gateway;
use crate::limits::{MAX_BACKLOG_TIME, PROGRESS_INTERVAL};

#[derive(Default)]
pub(super) struct Progress {
    /// When its full socket last took more.
    drained_at: Moment,
    pinged_at: Moment,
    /// If part of a frame has come, since when the client has not been told.
    untold_since: Option<Moment>,
}

impl Progress {
    /// Whether a socket that has been full since then has stopped taking bytes.
    pub(super) fn is_stuck(&self, full_since: Moment, now: Moment) -> bool {
        now >= full_since.max(self.drained_at) + MAX_BACKLOG_TIME
    }

    /// Whether a client that has owed a pong since then shows no sign of getting to it.
    pub(super) fn is_deaf(&self, behind_since: Moment, now: Moment) -> bool {
        self.is_stuck(behind_since.max(self.pinged_at), now)
    }

    pub(super) fn on_frame(&mut self) {
        self.untold_since = None;
    }
}

impl Gateway {
    pub(super) fn on_part(&mut self, slot: usize) {
        self.on_heard(slot);
        let connection = &mut self.connections[slot];
        let since = *connection.progress.untold_since.get_or_insert(self.now);
        if self.now >= since + PROGRESS_INTERVAL && connection.is_playing() {
            connection.progress.untold_since = Some(self.now);
            self.say(slot, &ServerMessage::Pong);
        }
    }

    pub(super) fn on_draining(&mut self, slot: usize) {
        self.on_heard(slot);
        self.connections[slot].progress.drained_at = self.now;
    }

    /// A client that is behind gets the pong alone, and its changes go on being merged. So one that keeps
    /// pinging, as it does on a slow link or while its game loads a level, never fills its socket.
    pub(super) fn on_ping(&mut self, slot: usize, pong: &ServerMessage) {
        let (now, connection) = (self.now, &mut self.connections[slot]);
        let last = std::mem::replace(&mut connection.progress.pinged_at, now);
        let is_behind = connection.flow.behind_since(now).is_some();
        let has_room = connection.outbox.backlogged_since.is_none();
        if is_behind && has_room && now >= last + PROGRESS_INTERVAL {
            reached("node: a slow reader is sent a pong alone");
            let pong = wire::encode(pong);
            self.effects
                .push(Effect::SendClient(connection.id, pong.into()));
        } else {
            self.say(slot, pong);
        }
    }
}
