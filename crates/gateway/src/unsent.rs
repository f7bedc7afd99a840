//! Counting what waits for each client against the room that the node has for all of them.
//!
//! A view or an answer is refused if it does not fit. Changes cannot be, so a connection is closed
//! once its share is [in the way](PoolPermit::is_in_the_way). A large change is kept and counted once, for all who
//! watch it.

use std::collections::VecDeque;

use reprise_actor::Ticket;
use reprise_actor::limits::SMALL_UNSENT_BYTES;
use reprise_limits::{Class, Leaving, MemoryPool, PoolPermit, ShareId};
use reprise_types::{Bytes, Identity, Moment};

use super::Gateway;
use super::connection::{Connection, Stage};
use crate::limits::CLOSED_SOCKET_TIME;

/// One player's part.
pub(super) struct Unsent {
    permit: PoolPermit,
    /// The last frame, which a full socket keeps whole until all of it has gone.
    frame: FrameSize,
    /// All that waited when it was last counted, shared or not.
    counted_bytes: usize,
}

/// The bytes of a frame that are its client's alone, and those that it shares.
#[derive(Clone, Copy, Default)]
pub(super) struct FrameSize {
    pub own: usize,
    pub shared: usize,
}

/// Bytes that many clients wait for. They are counted until the last has been sent them.
struct Shared {
    bytes: Box<[u8]>,
    _permit: PoolPermit,
}

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Copies bytes once, for any number of outboxes. They leave the reserve of accounts alone, as a guest's do.
pub(super) fn share(bytes: &[u8], pool: &MemoryPool) -> Bytes {
    let mut permit = pool.open_share(ShareId::Identity(Identity::WORLD), Class::Guest);
    permit.resize(bytes.len());
    Bytes::from_owner(Shared {
        bytes: bytes.into(),
        _permit: permit,
    })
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
        let frame = FrameSize::default();
        Self {
            permit,
            frame,
            counted_bytes: 0,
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
        let bytes = self.outbox.memory() + player.unsent.frame.own + asked_bytes;
        let shared = self.outbox.shared_len() + player.unsent.frame.shared;
        let [own, shared] = [bytes, shared].map(|it| it - it % SMALL_UNSENT_BYTES);
        let before = std::mem::replace(&mut player.unsent.counted_bytes, own + shared);
        let has_grown = own > player.unsent.permit.bytes() || own + shared > before;
        player.unsent.permit.resize(own);
        player.unsent.permit.set_shared(shared);
        has_grown
    }

    pub(super) fn is_in_the_way(&self) -> bool {
        matches!(&self.stage, Stage::Playing(it) if it.unsent.permit.is_in_the_way())
    }

    /// Reserves room for a copy of its own of what it shares, until it is next counted. Says whether there was any.
    pub(super) fn reserve_to_unshare(&mut self) -> bool {
        let shared = self.outbox.shared_len();
        let permit = &mut self.player().unsent.permit;
        permit.try_resize(permit.bytes() + shared - shared % SMALL_UNSENT_BYTES)
    }

    /// Counts, and says whether it must be closed.
    pub(super) fn outgrows_room(&mut self) -> bool {
        self.count_unsent() && self.is_in_the_way()
    }
}

impl Gateway {
    pub(super) fn count_frame(&mut self, slot: usize, frame: FrameSize) {
        let connection = &mut self.connections[slot];
        if let Stage::Playing(player) = &mut connection.stage {
            player.unsent.frame = frame;
            connection.count_unsent();
            if frame.own + frame.shared >= SMALL_UNSENT_BYTES {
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
                self.count_frame(slot, FrameSize::default());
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
