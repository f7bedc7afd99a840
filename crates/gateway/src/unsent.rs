//! Counting what waits for each client against the room that the node has for all of them.
//!
//! A view or an answer is refused if it does not fit. Changes cannot be, so a connection is closed
//! once its share is [in the way](PoolPermit::is_in_the_way).

use std::collections::VecDeque;

use reprise_actor::Ticket;
use reprise_actor::limits::SMALL_UNSENT_BYTES;
use reprise_limits::{Leaving, PoolPermit};
use reprise_types::Moment;

use super::Gateway;
use super::connection::{Connection, Stage};
use crate::limits::CLOSED_SOCKET_TIME;

/// One player's part.
pub(super) struct Unsent {
    permit: PoolPermit,
    /// The last frame, which a full socket keeps whole until all of it has gone.
    frame_bytes: usize,
}

/// What a gateway has handed to sockets, and must go on counting for a while.
#[derive(Default)]
pub(super) struct InSockets {
    /// Those with a large frame. By the next turn it is known whether their sockets are full.
    written: Vec<Ticket>,
    /// Of connections that have been closed, and until when.
    closed: VecDeque<(Moment, Leaving)>,
}

impl Unsent {
    pub(super) fn new(permit: PoolPermit) -> Self {
        let frame_bytes = 0;
        Self {
            permit,
            frame_bytes,
        }
    }
}

impl Connection {
    /// Brings the count up to date, in whole steps so that it seldom changes. Says whether it grew.
    pub(super) fn count_unsent(&mut self) -> bool {
        let Stage::Playing(player) = &mut self.stage else {
            return false;
        };
        let asked_bytes = player.view.waiting_bytes() + player.queries.postponed_bytes();
        let bytes = self.outbox.memory() + player.unsent.frame_bytes + asked_bytes;
        let (permit, counted) = (
            &mut player.unsent.permit,
            bytes - bytes % SMALL_UNSENT_BYTES,
        );
        let has_grown = counted > permit.bytes();
        permit.resize(counted);
        has_grown
    }

    pub(super) fn is_in_the_way(&self) -> bool {
        matches!(&self.stage, Stage::Playing(it) if it.unsent.permit.is_in_the_way())
    }

    /// Counts, and says whether it must be closed.
    pub(super) fn outgrows_room(&mut self) -> bool {
        self.count_unsent() && self.is_in_the_way()
    }
}

impl Gateway {
    pub(super) fn count_frame(&mut self, slot: usize, bytes: usize) {
        let connection = &mut self.connections[slot];
        if let Stage::Playing(player) = &mut connection.stage {
            player.unsent.frame_bytes = bytes;
            connection.count_unsent();
            if bytes >= SMALL_UNSENT_BYTES {
                self.in_sockets.written.push(connection.ticket);
                self.keep_sweeping();
            }
        }
    }

    /// Must come before a turn's writes.
    pub(super) fn review_sockets(&mut self) {
        while let Some(ticket) = self.in_sockets.written.pop() {
            if let Some(slot) = self.slot_of(ticket)
                && self.connections[slot].outbox.backlogged_since.is_none()
            {
                self.count_frame(slot, 0);
            }
        }
    }

    pub(super) fn count_closed(&mut self, Unsent { permit, .. }: Unsent) {
        if permit.bytes() > 0 {
            (self.in_sockets.closed).push_back((self.now + CLOSED_SOCKET_TIME, permit.leave()));
            self.keep_sweeping();
        }
    }

    pub(super) fn sweep_unsent(&mut self) -> bool {
        let closed = &mut self.in_sockets.closed;
        while closed
            .pop_front_if(|(until, _)| *until <= self.now)
            .is_some()
        {}

        let hoarders = self.connections.iter().filter(|(_, it)| it.is_in_the_way());
        for slot in hoarders.map(|(slot, _)| slot).collect::<Vec<_>>() {
            // Those before it may have made room enough.
            if self.connections[slot].is_in_the_way() {
                self.overflow(slot);
            }
        }
        !self.in_sockets.closed.is_empty()
    }
}
