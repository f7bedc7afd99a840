//! The places for players who connect by PostgreSQL's protocol, of which nobody may take all.

use std::net::IpAddr;

use parking_lot::Mutex;
use reprise_limits::{Principal, ShareId};
use reprise_types::{Error, ErrorCode, Identity};

use crate::limits::{MAX_POSTGRES_CONNECTIONS, MAX_POSTGRES_CONNECTIONS_EACH};

#[derive(Default)]
pub(crate) struct Places(Mutex<Vec<ShareId>>);

/// It is free again when this is dropped.
pub(super) struct Place<'a>(&'a Places, ShareId);

impl Places {
    /// There is no `address` if it is one that speaks for many.
    pub(super) fn take(
        &self,
        player: Identity,
        address: Option<IpAddr>,
    ) -> Result<Place<'_>, Error> {
        let holder = Principal::new(player, address).share();
        let mut taken = self.0.lock();
        if taken.iter().filter(|it| **it == holder).count() >= MAX_POSTGRES_CONNECTIONS_EACH {
            return Err(ErrorCode::Throttled.because("you have too many connections of this kind"));
        }
        if taken.len() >= MAX_POSTGRES_CONNECTIONS {
            return Err(ErrorCode::Overloaded.because("too many players are connected in this way"));
        }
        taken.push(holder);
        Ok(Place(self, holder))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut taken = self.0.0.lock();
        let place = taken.iter().position(|it| *it == self.1);
        taken.swap_remove(place.expect("a place is listed until it is dropped"));
    }
}
