//! The places for players who connect by PostgreSQL's protocol, of which nobody may take all.

use std::net::IpAddr;

use reprise_limits::{MemoryPool, PoolLimits, PoolPermit, Principal, Share};
use reprise_types::{Error, ErrorCode, Identity};

use crate::limits::{MAX_POSTGRES_CONNECTIONS, MAX_POSTGRES_CONNECTIONS_EACH};

/// A pool that counts connections.
pub(crate) struct Places(MemoryPool);

impl Default for Places {
    fn default() -> Self {
        let share = Share::Fixed(MAX_POSTGRES_CONNECTIONS_EACH);
        Self(MemoryPool::new(PoolLimits::new(
            MAX_POSTGRES_CONNECTIONS,
            share,
        )))
    }
}

impl Places {
    /// There is no `address` if it is one that speaks for many.
    pub(super) fn take(
        &self,
        player: Identity,
        address: Option<IpAddr>,
    ) -> Result<PoolPermit, Error> {
        let mut place = self.0.open(Principal::new(player, address));
        if place.try_resize(1) {
            Ok(place)
        } else if place.held_by_share() >= MAX_POSTGRES_CONNECTIONS_EACH {
            Err(ErrorCode::Throttled.because("you have too many connections of this kind"))
        } else {
            Err(ErrorCode::Overloaded.because("too many players are connected in this way"))
        }
    }
}
