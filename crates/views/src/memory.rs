//! The memory that all of a node's live queries share, whatever their worlds.

use std::sync::Arc;

use reprise_actor::limits::{SHARE_DIVISOR, reading_pool};
use reprise_limits::MemoryPool;
use reprise_query::{Lease, Memory, Watcher};

use crate::limits::{
    FEED_ROOM_BYTES, FEED_ROOM_DIVISOR, MODEST_FEED_ROOM_DIVISOR, RESERVE_SHARE_DIVISOR,
};

#[derive(Clone)]
pub(super) struct FeedPools {
    common: MemoryPool,
    /// Kept for small views, so that filling the node takes thousands of connections and not dozens.
    modest: MemoryPool,
    /// Guests cannot touch this, however many they are.
    for_accounts: MemoryPool,
    /// Shared so thinly that those who have filled the others leave most of it.
    reserve: MemoryPool,
}

impl FeedPools {
    /// For a machine with so much memory.
    pub(super) fn new(memory_bytes: u64) -> Self {
        let (least, most) = FEED_ROOM_BYTES;
        let common = (memory_bytes / FEED_ROOM_DIVISOR).clamp(least, most);
        let eighth = common.max(memory_bytes / MODEST_FEED_ROOM_DIVISOR) as usize / 8;
        let pool = |size, share_divisor| MemoryPool::new(reading_pool(size, share_divisor));
        Self {
            common: pool(common as usize, SHARE_DIVISOR),
            modest: pool(4 * eighth, SHARE_DIVISOR),
            for_accounts: pool(eighth, SHARE_DIVISOR),
            reserve: pool(3 * eighth, RESERVE_SHARE_DIVISOR),
        }
    }
}

impl Memory for FeedPools {
    fn take(&self, watcher: Watcher, bytes: usize, is_modest: bool) -> Option<Lease> {
        let take_from = |pool: &MemoryPool| {
            let mut permit = pool.open(watcher.principal);
            (permit.try_resize(bytes)).then(|| Arc::new(permit) as Lease)
        };
        let pools = [
            Some(&self.common),
            is_modest.then_some(&self.modest),
            (!watcher.identity().is_guest()).then_some(&self.for_accounts),
            Some(&self.reserve),
        ];
        pools.into_iter().flatten().find_map(take_from)
    }
}

#[cfg(test)]
mod tests {
    use reprise_limits::Principal;
    use reprise_types::Identity;

    use super::*;

    const GIB: u64 = 1 << 30;

    fn guest(number: u32) -> Watcher {
        Watcher {
            connection: number.into(),
            principal: Principal::new(
                Identity::guest(number.into()),
                Some(number.to_be_bytes().into()),
            ),
        }
    }

    #[test]
    fn small_views_cannot_fill_a_small_machine_and_have_more_room_on_a_large_one() {
        let [small, large] = [2 * GIB, 64 * GIB].map(|memory_bytes| {
            let pools = FeedPools::new(memory_bytes);
            let held = (0..).map_while(|it| pools.take(guest(it), 256 << 10, true));
            Vec::from_iter(held).len() as u64 * (256 << 10)
        });
        assert!(small <= GIB / 2 && large > 4 * GIB, "{small}, {large}");
    }

    /// Whether a view fits once so many addresses have each taken all that they may.
    fn fits_after(addresses: u32, newcomer: Watcher, bytes: usize) -> bool {
        let (pools, mut held) = (FeedPools::new(64 * GIB), Vec::new());
        for it in 0..addresses {
            held.extend(std::iter::from_fn(|| {
                pools.take(guest(it), 64 << 10, false)
            }));
        }
        pools.take(newcomer, bytes, false).is_some()
    }

    #[test]
    fn fifty_addresses_leave_room_for_a_large_view() {
        assert!(fits_after(50, guest(50), 8 << 20));
    }

    #[test]
    fn no_number_of_guests_takes_the_room_of_an_account() {
        let account = Watcher {
            principal: Identity::account(1).into(),
            ..guest(5000)
        };
        assert!(fits_after(5000, account, 24 << 20));
    }

    /// What is left of N33.
    #[test]
    #[should_panic = "a newcomer is refused"]
    fn four_hundred_addresses_leave_room_for_a_guests_large_view() {
        let fits = fits_after(400, guest(400), 1 << 20);
        assert!(fits, "a newcomer is refused");
    }
}
