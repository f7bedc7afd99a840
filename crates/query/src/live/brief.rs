//! What each update asks of its feed, in twelve bytes.
//!
//! A feed takes half a kilobyte, so thousands are never in the cache, and reaching one costs more than the rest of an
//! update. Their briefs fit. A brief is only a copy: it is dropped whenever its feed may change, and made again when asked for.

use super::FeedId;
use super::open::Feed;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Brief {
    /// The one that is told what becomes of the feed, if [there is just one](Self::sole_recipient).
    recipient: FeedId,
    has_one_recipient: bool,
    pub(super) names_columns: bool,
    /// What a row that finds the feed counts as, in updates, or none if the row must be tested.
    pub(super) exact_charge: u16,
    pub(super) watcher_holds: u32,
}

impl Brief {
    pub(super) fn of(id: FeedId, feed: &Feed) -> Self {
        let mut audience = feed.audience(id);
        let (first, second) = (audience.next(), audience.next());
        Self {
            recipient: first.unwrap_or(id),
            has_one_recipient: first.is_some() && second.is_none(),
            names_columns: feed.names_columns,
            exact_charge: feed.exact_charge().unwrap_or(0),
            watcher_holds: feed.watcher_holds as u32,
        }
    }

    pub(super) fn sole_recipient(self) -> Option<FeedId> {
        self.has_one_recipient.then_some(self.recipient)
    }

    #[cfg(test)]
    pub(super) fn flip_bit(&mut self) {
        self.recipient.0 ^= 1;
    }
}
