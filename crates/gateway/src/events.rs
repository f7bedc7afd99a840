//! Handing out a batch's events. Rows are copied feed by feed, but a watcher's events must be put in
//! order across all its queries, so they are handed out watcher by watcher.

use std::collections::BTreeMap;

use reprise_actor::Dated;
use reprise_limits::MemoryPool;
use reprise_query::{EventDelivery, FeedChanges, FeedEvents, FeedId};
use reprise_types::QueryId;
use reprise_types::probe::reached;
use smallvec::SmallVec;

use super::outbox::Outbox;
use super::unsent::share;
use super::world_route::Watcher;
use crate::limits::MAX_OUTBOX_CHANGE_BYTES;

/// The events of one batch, and who watches them.
pub(super) struct BatchEvents {
    feeds: Vec<FeedEvents>,
    /// Sorted, so that each watcher's are together.
    deliveries: Vec<Delivery>,
    /// A section of this size is shared by its watchers, and not copied for each.
    large_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Delivery {
    slot: u32,
    /// A place in [`BatchEvents::feeds`].
    feed: u32,
    query: QueryId,
}

/// What a batch has for one watcher.
pub(super) struct WatcherEvents<'a> {
    batch: &'a BatchEvents,
    deliveries: &'a [Delivery],
}

impl BatchEvents {
    pub(super) fn of<'a>(
        changes: &FeedChanges,
        watchers_of: impl Fn(FeedId) -> &'a [Watcher],
        large_bytes: usize,
        pool: &MemoryPool,
    ) -> Self {
        let (mut feeds, mut deliveries) = (Vec::new(), Vec::new());
        // The feeds that are derived from one other have the very same bytes.
        let mut by_address = BTreeMap::new();
        for (feed, operations) in changes.iter().filter(|it| FeedEvents::are_in(it.1)) {
            let watchers = watchers_of(feed);
            if watchers.is_empty() {
                continue;
            }
            let address = (operations.as_ptr(), operations.len());
            let feed = *by_address.entry(address).or_insert_with(|| {
                let mut events = FeedEvents::of(operations);
                if events.operations.len() >= large_bytes {
                    events.operations = share(&events.operations, pool);
                }
                feeds.push(events);
                feeds.len() as u32 - 1
            });
            let delivery = |&Watcher { slot, query }| Delivery { slot, feed, query };
            deliveries.extend(watchers.iter().map(delivery));
        }
        deliveries.sort_unstable();
        Self {
            feeds,
            deliveries,
            large_bytes,
        }
    }

    /// Each watcher's slot, with its events.
    pub(super) fn by_watcher(&self) -> impl Iterator<Item = (usize, WatcherEvents<'_>)> {
        let runs = (self.deliveries).chunk_by(|left, right| left.slot == right.slot);
        runs.map(move |deliveries| {
            let batch = self;
            let slot = deliveries[0].slot as usize;
            (slot, WatcherEvents { batch, deliveries })
        })
    }
}

impl WatcherEvents<'_> {
    /// Whether they are more than an outbox may hold, which always has room for one query's. A view can
    /// have each event under a thousand queries, and must not make the gateway go through them all.
    pub(super) fn are_too_many(&self) -> bool {
        let sizes = self.deliveries.iter().map(|it| self.feed(it).bytes());
        sizes.clone().sum::<usize>() - sizes.max().unwrap_or(0) > MAX_OUTBOX_CHANGE_BYTES
    }

    /// Returns whether the outbox needs scheduling.
    pub(super) fn add_to(&self, outbox: &mut Outbox, at: Dated, delivery: EventDelivery) -> bool {
        let feeds = SmallVec::<[_; 16]>::from_iter(self.deliveries.iter().map(|it| self.feed(it)));
        if feeds.len() > 1 && delivery == EventDelivery::Once {
            reached("node: the events of several queries are put in order");
        }
        delivery.for_each_section(&feeds, |place, range| {
            let (query, operations) = (self.deliveries[place].query, &feeds[place].operations);
            match range.len() >= self.batch.large_bytes {
                true => outbox.add_shared(at, query, operations.slice(range)),
                false => outbox.add(at, query, &operations[range]),
            };
        });
        !outbox.is_scheduled()
    }

    fn feed(&self, delivery: &Delivery) -> &FeedEvents {
        &self.batch.feeds[delivery.feed as usize]
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::protocol::delta::Operation;

    use super::*;

    /// Whether a watcher is closed who has one query for each size, with one stamped event of that size.
    fn are_too_many(sizes: &[usize]) -> bool {
        let feed = |&size: &usize| {
            let mut stamped = Vec::new();
            Operation::Event(&vec![0; size]).write(&mut stamped);
            FeedEvents::of(&stamped)
        };
        let delivery = |feed| Delivery {
            slot: 0,
            feed,
            query: QueryId(feed),
        };
        let batch = BatchEvents {
            feeds: sizes.iter().map(feed).collect(),
            deliveries: (0..sizes.len() as u32).map(delivery).collect(),
            large_bytes: usize::MAX,
        };
        batch.by_watcher().any(|it| it.1.are_too_many())
    }

    #[test]
    fn there_is_room_for_one_large_feed_wherever_it_stands_among_a_watchers() {
        let (small, large) = (100, MAX_OUTBOX_CHANGE_BYTES + 100);

        assert!(!are_too_many(&[large, small]));
        assert!(!are_too_many(&[small, large]));
        assert!(are_too_many(&[large, small, large]));
    }
}
