//! The memory that all of a node's live queries share, whatever their worlds.

use reprise_actor::{Party, Room};
use reprise_query::{Lease, Memory, Watcher};

use crate::limits::{FEED_ROOM_BYTES, FEED_ROOM_ONE_IN, MODEST_FEED_ROOM_ONE_IN};

#[derive(Clone)]
pub(super) struct FeedRooms {
    common: Room,
    /// Kept for small views, so that filling the node takes thousands of connections and not dozens.
    modest: Room,
}

impl FeedRooms {
    /// For a machine with so much memory.
    pub(super) fn new(memory_bytes: u64) -> Self {
        let (least, most) = FEED_ROOM_BYTES;
        let common = (memory_bytes / FEED_ROOM_ONE_IN).clamp(least, most);
        Self {
            common: Room::new(common as usize),
            modest: Room::new(common.max(memory_bytes / MODEST_FEED_ROOM_ONE_IN) as usize),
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

#[cfg(test)]
mod tests {
    use reprise_types::Identity;

    use super::*;

    const GIB: u64 = 1 << 30;

    fn guest(number: u32) -> Watcher {
        Watcher {
            connection: number.into(),
            identity: Identity::guest(number.into()),
            address: Some(number.to_be_bytes().into()),
        }
    }

    #[test]
    fn small_views_cannot_fill_a_small_machine_and_have_more_room_on_a_large_one() {
        let [small, large] = [2 * GIB, 64 * GIB].map(|memory_bytes| {
            let rooms = FeedRooms::new(memory_bytes);
            let held = (0..).map_while(|it| rooms.take(guest(it), 256 << 10, true));
            Vec::from_iter(held).len() as u64 * (256 << 10)
        });
        assert!(small <= GIB / 2 && large > 4 * GIB, "{small}, {large}");
    }

    /// This is N33.
    #[test]
    #[should_panic = "a newcomer is refused"]
    fn fifty_addresses_leave_room_for_a_large_view() {
        let (rooms, mut held) = (FeedRooms::new(64 * GIB), Vec::new());
        for it in 0..50 {
            held.extend(std::iter::from_fn(|| {
                rooms.take(guest(it), 64 << 10, false)
            }));
        }
        let lease = rooms.take(guest(50), 1 << 20, false);
        assert!(lease.is_some(), "a newcomer is refused");
    }
}
