//! The memory that all of a node's live queries share, whatever their worlds.

use reprise_actor::{Party, Room};
use reprise_query::{Lease, Memory, Watcher};

use crate::limits::{FEED_ROOM_BYTES, MODEST_FEED_ROOM_BYTES};

#[derive(Clone)]
pub(super) struct FeedRooms {
    common: Room,
    /// Kept for small views, so that filling the node takes thousands of connections and not dozens.
    modest: Room,
}

impl FeedRooms {
    pub(super) fn new() -> Self {
        Self {
            common: Room::new(FEED_ROOM_BYTES),
            modest: Room::new(MODEST_FEED_ROOM_BYTES),
        }
    }
}

impl Memory for FeedRooms {
    fn take(&self, watcher: Watcher, bytes: usize, is_modest: bool) -> Option<Lease> {
        let take_from = |room: &Room| {
            let mut holding = room.open(party_of(watcher));
            (holding.try_resize(bytes)).then(|| Box::new(holding) as Lease)
        };
        take_from(&self.common).or_else(|| is_modest.then(|| take_from(&self.modest))?)
    }
}

pub(super) fn party_of(watcher: Watcher) -> Party {
    Party::of(watcher.identity, watcher.address)
}
