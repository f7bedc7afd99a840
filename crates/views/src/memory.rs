//! The memory that all of a node's live queries share, whatever their worlds.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use reprise_actor::{Holding, Party, Room};
use reprise_query::{Lease, Leased, Memory, Watcher};

use crate::common::{CommonRoom, Home};
use crate::limits::{
    FEED_ROOM_BYTES, FEED_ROOM_ONE_IN, MODEST_FEED_ROOM_ONE_IN, RESERVE_SHARE_ONE_IN,
};

#[derive(Clone)]
pub(super) struct FeedRooms {
    common: CommonRoom,
    /// Kept for small views, so that filling the node takes thousands of connections and not dozens.
    modest: Room,
    /// Guests cannot touch this, however many they are.
    for_accounts: Room,
    /// Shared so thinly that those who have filled the others leave most of it.
    reserve: Room,
}

/// Those rooms, as one view actor uses them.
#[derive(Clone)]
pub(super) struct FeedMemory {
    rooms: FeedRooms,
    home: Home,
    /// The view actors whose memory it has recalled, and whom it has yet to tell.
    untold: Arc<Mutex<BTreeSet<Home>>>,
}

/// A lease that is never recalled.
struct Lasting {
    _holding: Holding,
}

impl Leased for Lasting {}

impl FeedRooms {
    /// For a machine with so much memory.
    pub(super) fn new(memory_bytes: u64) -> Self {
        let (least, most) = FEED_ROOM_BYTES;
        let common = (memory_bytes / FEED_ROOM_ONE_IN).clamp(least, most);
        let eighth = common.max(memory_bytes / MODEST_FEED_ROOM_ONE_IN) as usize / 8;
        Self {
            common: CommonRoom::new(common as usize),
            modest: Room::new(4 * eighth),
            for_accounts: Room::new(eighth),
            reserve: Room::with_shares(3 * eighth, RESERVE_SHARE_ONE_IN),
        }
    }

    pub(super) fn for_actor(&self, home: Home) -> FeedMemory {
        FeedMemory {
            rooms: self.clone(),
            home,
            untold: Arc::default(),
        }
    }
}

impl FeedMemory {
    /// The view actors that must now be told to give way.
    pub(super) fn take_untold(&self) -> BTreeSet<Home> {
        std::mem::take(&mut self.untold())
    }

    fn untold(&self) -> MutexGuard<'_, BTreeSet<Home>> {
        self.untold.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Memory for FeedMemory {
    fn take(&self, watcher: Watcher, bytes: usize, is_modest: bool) -> Option<Lease> {
        let (party, view) = (party_of(watcher), (self.home, watcher.connection));
        let take_from = |room: &Room| {
            let mut holding = room.open(party);
            (holding.try_resize(bytes)).then(|| Box::new(Lasting { _holding: holding }) as Lease)
        };
        let rooms = &self.rooms;
        let kept_back = [
            is_modest.then_some(&rooms.modest),
            (!watcher.identity.is_guest()).then_some(&rooms.for_accounts),
            Some(&rooms.reserve),
        ];
        let tell = |home| _ = self.untold().insert(home);
        (rooms.common.take(party, view, bytes))
            .or_else(|| kept_back.into_iter().flatten().find_map(take_from))
            .or_else(|| rooms.common.take_back(party, view, bytes, tell))
    }
}

pub(super) fn party_of(watcher: Watcher) -> Party {
    Party::of(watcher.identity, watcher.address)
}

#[cfg(test)]
mod tests;
