//! Encoding each change once, and dealing the bytes out to the feeds that get them.

use std::ops::Range;

use reprise_types::Table;
use reprise_types::protocol::delta::{self, Operation};

use super::FeedId;
use super::sorted::select;
use super::step::Step;
use crate::limits::{
    MAX_BATCH_UPDATES, MAX_DOUBLED_DELIVERIES, MAX_KEPT_DELIVERIES, MAX_KEPT_OUTBOX_BYTES,
};

/// What a batch did to the feeds.
#[derive(Debug, Default)]
pub struct FeedChanges {
    pub(super) operations: Vec<u8>,
    /// In the order of their ids. Several may have the same range.
    pub(super) feeds: Vec<(FeedId, Range<usize>)>,
    pub(super) overrun: Vec<FeedId>,
}

impl FeedChanges {
    /// Each feed that changed, and its operations, in the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = (FeedId, &[u8])> {
        (self.feeds.iter()).map(|(feed, range)| (*feed, &self.operations[range.clone()]))
    }

    /// One feed's operations, if it changed.
    pub fn get(&self, feed: FeedId) -> Option<&[u8]> {
        let place = self
            .feeds
            .binary_search_by_key(&feed, |(feed, _)| *feed)
            .ok()?;
        Some(&self.operations[self.feeds[place].1.clone()])
    }

    /// The feeds that cost too much to follow through this batch. Whoever watches one has missed
    /// changes, and must be told so before being shown this batch's position. They get no more operations,
    /// and must still be closed.
    pub fn overrun(&self) -> &[FeedId] {
        &self.overrun
    }

    /// Appends a feed's operations, if there are any. The feeds are then out of order.
    pub(super) fn add(&mut self, feed: FeedId, operations: &[u8]) {
        let start = self.operations.len();
        self.operations.extend_from_slice(operations);
        if !operations.is_empty() {
            self.feeds.push((feed, start..self.operations.len()));
        }
    }

    /// Whether there is nothing to tell anyone.
    pub fn is_empty(&self) -> bool {
        self.feeds.is_empty() && self.overrun.is_empty()
    }
}

/// A batch's operations while they are being found. Its buffers are kept between batches.
#[derive(Default)]
pub(super) struct Outbox {
    encoded: Vec<u8>,
    /// Where each operation is in that.
    ranges: Vec<Range<usize>>,
    /// Each with a place in `ranges`. In the order in which they were found, which keeps events in theirs.
    deliveries: Vec<(FeedId, u32)>,
    patch_values: Vec<u8>,
    /// By feed: while dealing, how many bytes it gets and then where the next ones go.
    cursors: Vec<usize>,
}

impl Outbox {
    /// Tells the feeds that had a row, or have it now, what became of it. Both lists are sorted.
    pub(super) fn send_step(
        &mut self,
        table: &Table,
        step: &Step<'_>,
        had: &[FeedId],
        have: &[FeedId],
    ) {
        let is_same = had == have;
        if !is_same {
            self.send_moves(step.key, step.after, had, have);
        }
        if let (Some(before), Some(after)) = (step.before, step.after)
            && !have.is_empty()
        {
            let mut values = std::mem::take(&mut self.patch_values);
            values.clear();
            let patch = delta::change(&mut values, &table.columns, step.key, before, after);
            // Totals take a `Put` for a row that the feed did not have.
            if let Operation::Put(_) = patch {
                self.send(Operation::Remove(step.key), select(have, had, true));
            }
            match is_same {
                true => self.send(patch, have.iter()),
                false => self.send(patch, select(have, had, true)),
            }
            self.patch_values = values;
        }
    }

    /// Tells only the feeds that a row has left or entered.
    pub(super) fn send_moves(
        &mut self,
        key: &[u8],
        row: Option<&[u8]>,
        had: &[FeedId],
        have: &[FeedId],
    ) {
        self.send(Operation::Remove(key), select(had, have, false));
        if let Some(row) = row {
            self.send(Operation::Put(row), select(have, had, false));
        }
    }

    pub(super) fn send<'a>(
        &mut self,
        operation: Operation<'_>,
        feeds: impl Iterator<Item = &'a FeedId>,
    ) {
        let mut feeds = feeds.peekable();
        if feeds.peek().is_some() {
            let start = self.encoded.len();
            operation.write(&mut self.encoded);
            let place = self.ranges.len() as u32;
            self.ranges.push(start..self.encoded.len());
            self.deliveries.extend(feeds.map(|&feed| (feed, place)));
            if (MAX_DOUBLED_DELIVERIES..MAX_BATCH_UPDATES).contains(&self.deliveries.capacity()) {
                let whole = MAX_BATCH_UPDATES.next_power_of_two();
                self.deliveries.reserve_exact(whole - self.sent());
            }
        }
    }

    /// How many operations have been found in this batch, counting one for each feed that gets it.
    pub(super) fn sent(&self) -> usize {
        self.deliveries.len()
    }

    /// The feed of each operation since there were `sent`.
    pub(super) fn recipients(&self, sent: usize) -> impl ExactSizeIterator<Item = FeedId> {
        self.deliveries[sent..].iter().map(|(feed, _)| *feed)
    }

    /// Forgets the operations since there were `sent`.
    pub(super) fn take_back(&mut self, sent: usize) {
        self.deliveries.truncate(sent);
    }

    pub(super) fn keep_only(&mut self, is_wanted: impl Fn(FeedId) -> bool) {
        self.deliveries.retain(|(feed, _)| is_wanted(*feed));
    }

    /// By feed, the bytes that it would get, if they come to more than `max_bytes`.
    pub(super) fn sizes_if_over(&self, max_bytes: usize, feed_ids: usize) -> Option<Vec<usize>> {
        let total: usize = self.sizes().map(|(_, size)| size).sum();
        (total > max_bytes).then(|| {
            let mut sizes = vec![0; feed_ids];
            (self.sizes()).for_each(|(feed, size)| sizes[feed.place()] += size);
            sizes
        })
    }

    fn sizes(&self) -> impl Iterator<Item = (FeedId, usize)> {
        (self.deliveries.iter()).map(|&(feed, place)| (feed, self.ranges[place as usize].len()))
    }

    /// Gathers each feed's operations together, by a counting sort, and starts afresh.
    pub(super) fn deal(&mut self, feed_ids: usize) -> FeedChanges {
        self.cursors.resize(feed_ids, 0);
        let mut changed = Vec::new();
        for (feed, place) in &self.deliveries {
            if self.cursors[feed.place()] == 0 {
                changed.push(*feed);
            }
            self.cursors[feed.place()] += self.ranges[*place as usize].len();
        }
        changed.sort_unstable();

        let mut end = 0;
        let mut make_room = |feed: FeedId| {
            let start = end;
            end += std::mem::replace(&mut self.cursors[feed.place()], start);
            (feed, start..end)
        };
        let feeds: Vec<_> = changed.iter().map(|&feed| make_room(feed)).collect();

        let mut operations = vec![0; end];
        for (feed, place) in self.deliveries.drain(..) {
            let range = &self.ranges[place as usize];
            let cursor = &mut self.cursors[feed.place()];
            operations[*cursor..][..range.len()].copy_from_slice(&self.encoded[range.clone()]);
            *cursor += range.len();
        }
        changed
            .iter()
            .for_each(|feed| self.cursors[feed.place()] = 0);
        self.ranges.clear();
        self.ranges.shrink_to(MAX_KEPT_DELIVERIES);
        self.encoded.clear();
        self.encoded.shrink_to(MAX_KEPT_OUTBOX_BYTES);
        self.deliveries.shrink_to(MAX_KEPT_DELIVERIES);

        FeedChanges {
            operations,
            feeds,
            overrun: Vec::new(),
        }
    }
}
