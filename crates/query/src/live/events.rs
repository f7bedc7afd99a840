//! Putting the events of several feeds back in the order in which they were emitted.
//!
//! Each feed finds its events by itself, in a batch, a resume or a backlog. So an event carries a
//! *stamp* after its last column, from the change log to the gateway. Nothing that reads columns sees
//! the stamp, and the gateway removes it here.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use reprise_types::probe::planted;
use reprise_types::protocol::NEWEST_MINOR;
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::{Bytes, Position, QueryId};

const OUR_OWN: &str = "the operations were written by this node";

/// Where an event's log entry ended, and how many events came before it in that entry. Stamps sort
/// as their events were emitted, and no two events of one copy have the same.
pub(super) type Stamp = [u8; 12];

pub(super) fn stamp(entry_end: Position, earlier_events: u32) -> Stamp {
    let mut stamp = Stamp::default();
    stamp[..8].copy_from_slice(&entry_end.0.to_be_bytes());
    stamp[8..].copy_from_slice(&earlier_events.to_be_bytes());
    stamp
}

/// How a client is given the events of its view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventDelivery {
    /// Each comes once, under one of the queries that match it, and all come in order.
    Once,
    /// Each comes under every query that matches it, and is in order only within that query.
    PerQuery,
}

/// The operations of a feed of events, without their stamps.
pub struct FeedEvents {
    /// As a client reads them.
    pub operations: Bytes,
    /// Each event's stamp, and where its operation starts.
    stamps: Vec<(Stamp, usize)>,
}

impl FeedEvents {
    /// Whether a feed's operations are events. No feed has both events and rows.
    #[inline]
    pub fn are_in(operations: &[u8]) -> bool {
        Operation::starts_with_event(operations)
    }

    /// Reads the operations that a feed of events was given.
    pub fn of(stamped: &[u8]) -> Self {
        let (mut operations, mut stamps) = (Vec::with_capacity(stamped.len()), Vec::new());
        for operation in delta::operations(stamped) {
            let Ok(Operation::Event(event)) = operation else {
                unreachable!("{OUR_OWN}, for a feed of events");
            };
            let (row, stamp) = event.split_last_chunk().expect(OUR_OWN);
            stamps.push((*stamp, operations.len()));
            Operation::Event(row).write(&mut operations);
        }
        let operations = operations.into();
        Self { operations, stamps }
    }

    /// The memory that it holds, which also bounds the work of putting it in order.
    pub fn bytes(&self) -> usize {
        self.operations.len() + size_of_val(&self.stamps[..])
    }

    /// Where the operation of the event at this place starts, or else where the last ends.
    fn start_of(&self, place: usize) -> usize {
        (self.stamps.get(place)).map_or(self.operations.len(), |it| it.1)
    }
}

/// The operations that any feed was given, as a client with only that query reads them.
pub fn unstamped(operations: &[u8]) -> Bytes {
    match FeedEvents::are_in(operations) {
        true => FeedEvents::of(operations).operations,
        false => Bytes::copy_from_slice(operations),
    }
}

impl EventDelivery {
    /// For a client of this minor version of the protocol.
    pub fn for_minor(minor: u32) -> Self {
        match minor >= NEWEST_MINOR {
            true => Self::Once,
            false => Self::PerQuery,
        }
    }

    /// Shows `section` what one view is to be sent of these feeds, in order: each time a place in
    /// `feeds`, and a range of that feed's operations.
    pub fn for_each_section(
        self,
        feeds: &[&FeedEvents],
        mut section: impl FnMut(usize, Range<usize>),
    ) {
        if self == Self::PerQuery || feeds.len() == 1 || planted("events-go-query-by-query") {
            let whole = feeds.iter().map(|it| 0..it.operations.len());
            return whole.enumerate().for_each(|it| section(it.0, it.1));
        }
        let mut open: Option<(usize, Range<usize>)> = None;
        for (feed, range) in runs_in_order(feeds) {
            match &mut open {
                Some((last, so_far)) if *last == feed && so_far.end == range.start => {
                    so_far.end = range.end;
                }
                _ => (open.replace((feed, range)).into_iter()).for_each(|it| section(it.0, it.1)),
            }
        }
        open.into_iter().for_each(|it| section(it.0, it.1));
    }

    /// Appends to a delta what each of a view's queries was given by its feed, rows and events alike.
    pub fn write_sections<'a>(
        self,
        delta: &mut Vec<u8>,
        feeds: impl IntoIterator<Item = (QueryId, &'a [u8])>,
    ) {
        let mut streams = Vec::new();
        for (query, operations) in feeds.into_iter().filter(|it| !it.1.is_empty()) {
            match FeedEvents::are_in(operations) {
                true => streams.push((query, FeedEvents::of(operations))),
                false => delta::write_section(delta, query, operations),
            }
        }
        let feeds = Vec::from_iter(streams.iter().map(|it| &it.1));
        self.for_each_section(&feeds, |feed, range| {
            delta::write_section(delta, streams[feed].0, &feeds[feed].operations[range]);
        });
    }
}

/// Merges feeds by their stamps. A run lasts until another feed has an earlier event, so a small feed
/// beside a large one costs only its own length. Of feeds that share an event, the first gives it.
fn runs_in_order(feeds: &[&FeedEvents]) -> impl Iterator<Item = (usize, Range<usize>)> {
    let head = |feed: usize, place: usize| {
        let (stamp, _) = feeds[feed].stamps.get(place)?;
        Some(Reverse((*stamp, feed, place)))
    };
    let mut heads = BinaryHeap::from_iter((0..feeds.len()).filter_map(|feed| head(feed, 0)));
    let mut last_given = None;
    debug_assert!((feeds.iter()).all(|it| it.stamps.is_sorted_by(|left, right| left.0 < right.0)));

    std::iter::from_fn(move || {
        loop {
            let Reverse((stamp, feed, first)) = heads.pop()?;
            if last_given == Some(stamp) {
                heads.extend(head(feed, first + 1));
                continue;
            }
            let (events, next_other) = (feeds[feed], heads.peek().map(|it| it.0.0));
            let is_earlier = |it: &(Stamp, _)| next_other.is_none_or(|other| it.0 < other);
            let end = first + 1 + events.stamps[first + 1..].partition_point(is_earlier);

            last_given = Some(events.stamps[end - 1].0);
            heads.extend(head(feed, end));
            return Some((feed, events.start_of(first)..events.start_of(end)));
        }
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    /// The event `n` is the byte `n`, and there are three to an entry.
    fn feed(events: impl IntoIterator<Item = u8>) -> Vec<u8> {
        let mut operations = Vec::new();
        for event in events {
            let stamp = stamp(Position(u64::from(event / 3) * 100), (event % 3).into());
            Operation::Event(&[&[event][..], &stamp].concat()).write(&mut operations);
        }
        operations
    }

    /// Each section's query, and its events.
    fn sent(delivery: EventDelivery, feeds: &[Vec<u8>]) -> Vec<(u32, Vec<u8>)> {
        let mut written = Vec::new();
        let feeds = (0..).map(QueryId).zip(feeds.iter().map(Vec::as_slice));
        delivery.write_sections(&mut written, feeds);

        let event = |operation| match operation {
            Ok(Operation::Event(&[event])) => event,
            other => panic!("{other:?}"),
        };
        let sections = delta::sections(&written).map(Result::unwrap);
        (sections.map(|(query, it)| (query.0, delta::operations(it).map(event).collect())))
            .collect()
    }

    #[test]
    fn a_section_lasts_until_another_query_has_an_earlier_event() {
        let feeds = [feed([2, 3, 4, 9]), feed([1, 3, 4, 7, 8])];

        let once = [
            (1, vec![1]),
            (0, vec![2, 3, 4]),
            (1, vec![7, 8]),
            (0, vec![9]),
        ];
        assert_eq!(sent(EventDelivery::Once, &feeds), once);
        let per_query = [(0, vec![2, 3, 4, 9]), (1, vec![1, 3, 4, 7, 8])];
        assert_eq!(sent(EventDelivery::PerQuery, &feeds), per_query);
    }

    proptest! {
        #[test]
        fn each_event_comes_once_and_in_order_under_a_query_that_has_it(
            sets in prop::collection::vec(prop::collection::btree_set(0..40_u8, 0..30), 0..6),
        ) {
            let feeds = Vec::from_iter(sets.iter().map(|it| feed(it.iter().copied())));
            let sections = sent(EventDelivery::Once, &feeds);

            let all = BTreeSet::from_iter(sets.iter().flatten());
            prop_assert!(sections.iter().flat_map(|it| &it.1).eq(all));
            for (query, events) in sections {
                prop_assert!(events.iter().all(|it| sets[query as usize].contains(it)));
            }
        }
    }
}
