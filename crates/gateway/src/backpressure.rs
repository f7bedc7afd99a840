//! Slowing a client down, by not reading its socket.
//!
//! A session with many calls in flight is a pipeline, whose sender would only replace each call that
//! was refused. So a call that there is no room or time for waits, with all that was sent after it,
//! and is tried again at the session's next answer, or the next sweep. One with few in flight is refused, since a
//! world's players are too many for all of them to be kept waiting.

use std::collections::VecDeque;

use reprise_actor::Effect;
use reprise_types::Bytes;
use reprise_types::probe::reached;
use reprise_types::protocol::ServerMessage;

use super::Gateway;
use super::flow_control::FlowControl;

/// What is left to read of a client's frames. Its socket is paused unless there are none.
pub(super) type Unread = VecDeque<Bytes>;

impl Gateway {
    pub(super) fn on_frame(&mut self, slot: usize, frame: Bytes) {
        self.on_heard(slot);
        self.connections[slot].progress.on_frame();
        if !self.connections[slot].unread.is_empty() {
            self.connections[slot].unread.push_back(frame);
        } else if let Some(rest) = self.read_frame(slot, &frame) {
            reached("node: a deep pipeline waits in its socket");
            let connection = &mut self.connections[slot];
            connection.unread.push_back(rest);
            // Its pongs will go unread, which says nothing of how fast it reads.
            connection.flow = FlowControl::default();
            (self.effects).push(Effect::PauseClient(connection.id, true));
        }
    }

    /// Has the connection's waiting call tried again at the next poll, if it has one.
    pub(super) fn try_again(&mut self, slot: usize) {
        let connection = &self.connections[slot];
        if !connection.unread.is_empty() {
            self.resumable.insert(connection.ticket);
        }
    }

    pub(super) fn resume_reading(&mut self) {
        while let Some(ticket) = self.resumable.pop_first() {
            if let Some(slot) = self.slot_of(ticket) {
                self.read_unread(slot);
            }
        }
    }

    fn read_unread(&mut self, slot: usize) {
        while let Some(connection) = self.connections.get_mut(slot) {
            let Some(frame) = connection.unread.pop_front() else {
                return (self.effects).push(Effect::PauseClient(connection.id, false));
            };
            if let Some(rest) = self.read_frame(slot, &frame) {
                return self.connections[slot].unread.push_front(rest);
            }
        }
    }

    /// A paused client's pings and pongs go unread, and neither end may take that for silence.
    pub(super) fn sweep_paused(&mut self, slot: usize) {
        self.on_heard(slot);
        self.say(slot, &ServerMessage::Pong);
        self.try_again(slot);
    }
}
