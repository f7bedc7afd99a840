//! Giving memory back, when it is wanted for someone who holds less.
//!
//! A lease is in the name of whoever first needed it, who may have gone since, or been joined by others.
//! So a feed is kept if any of those who now watch it has room for it.

use super::{FeedId, Feeds};

impl Feeds {
    /// Finds other memory for whatever has a lease that has been recalled, or else gives it up. Those
    /// feeds are named by [`take_displaced`](Self::take_displaced).
    pub fn give_way(&mut self) {
        let open = &self.open;
        let unpaid = self.derived.triggers.renew_leases(|feeds, bytes| {
            let wanted = feeds.iter().filter(|&&id| open.is_wanted(id));
            (open.watchers).lease_for_any(wanted.map(|&id| open.get(id)), bytes)
        });
        unpaid.into_iter().for_each(|id| self.open.give_up_on(id));

        for id in (0..self.open.id_count() as u32).map(FeedId) {
            let Some(feed) = self.open.find(id).filter(|it| !it.is_given_up) else {
                continue;
            };
            if feed.lease.as_ref().is_some_and(|it| it.is_recalled()) {
                let audience = self.audience(id).filter(|&it| self.open.is_wanted(it));
                let audience = audience.map(|it| self.open.get(it));
                match self.open.watchers.lease_for_any(audience, feed.bytes()) {
                    Some(lease) => self.open.get_mut(id).lease = Some(lease),
                    None => self.open.give_up_on(id),
                }
            }
        }
        self.silence();
    }
}
