//! Encoding each change once, and dealing the bytes out to the feeds that get them.

use std::ops::Range;

use reprise_types::protocol::delta::{self, Operation};
use reprise_types::{Table, probe};

use super::FeedId;
use super::step::Step;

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
    /// changes, and must be told so before being shown this batch's position.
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
    /// In the order in which they were found, which keeps events in theirs.
    deliveries: Vec<(FeedId, Range<usize>)>,
    overrun: Vec<FeedId>,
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
            let mask = delta::diff(&mut values, &table.columns, before, after);
            let patch = Operation::Patch {
                key: step.key,
                mask,
                values: &values,
            };
            self.send(
                patch,
                have.iter()
                    .filter(|feed| is_same || had.binary_search(feed).is_ok()),
            );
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
        self.send(
            Operation::Remove(key),
            had.iter().filter(|feed| have.binary_search(feed).is_err()),
        );
        if let Some(row) = row {
            self.send(
                Operation::Put(row),
                have.iter().filter(|feed| had.binary_search(feed).is_err()),
            );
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
            let range = start..self.encoded.len();
            self.deliveries
                .extend(feeds.map(|&feed| (feed, range.clone())));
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

    pub(super) fn give_up_on(&mut self, feeds: impl IntoIterator<Item = FeedId>) {
        self.overrun.extend(feeds);
    }

    /// Gathers each feed's operations together, by a counting sort, and starts afresh.
    pub(super) fn deal(&mut self, feed_ids: usize, max_bytes: usize) -> FeedChanges {
        self.cursors.resize(feed_ids, 0);
        let mut changed = Vec::new();
        for (feed, range) in &self.deliveries {
            if self.cursors[feed.place()] == 0 {
                changed.push(*feed);
            }
            self.cursors[feed.place()] += range.len();
        }
        self.shed(&mut changed, max_bytes);
        changed.sort_unstable();

        let mut end = 0;
        let mut make_room = |feed: FeedId| {
            let start = end;
            end += std::mem::replace(&mut self.cursors[feed.place()], start);
            (feed, start..end)
        };
        let feeds: Vec<_> = changed.iter().map(|&feed| make_room(feed)).collect();

        let mut operations = vec![0; end];
        for (feed, range) in self.deliveries.drain(..) {
            let cursor = &mut self.cursors[feed.place()];
            operations[*cursor..][..range.len()].copy_from_slice(&self.encoded[range.clone()]);
            *cursor += range.len();
        }
        changed
            .iter()
            .for_each(|feed| self.cursors[feed.place()] = 0);
        self.encoded.clear();

        FeedChanges {
            operations,
            feeds,
            overrun: self.take_overrun(),
        }
    }

    pub(super) fn take_overrun(&mut self) -> Vec<FeedId> {
        let mut overrun = std::mem::take(&mut self.overrun);
        overrun.retain(|_| !probe::planted("hide-overrun"));
        overrun
    }

    /// Gives up on the largest feeds until the rest fit, and drops all that was found for any feed
    /// that has been given up on.
    fn shed(&mut self, changed: &mut Vec<FeedId>, max_bytes: usize) {
        let size = |feed: &FeedId| self.cursors[feed.place()];
        if changed.iter().map(size).sum::<usize>() > max_bytes {
            changed.sort_unstable_by_key(size);
            let mut total = 0;
            self.overrun.extend(changed.iter().skip_while(|feed| {
                total += size(feed);
                total <= max_bytes
            }));
        }
        if self.overrun.is_empty() {
            return;
        }

        probe::reached("query: a feed overran");
        self.overrun.sort_unstable();
        self.overrun.dedup();
        self.overrun
            .iter()
            .for_each(|feed| self.cursors[feed.place()] = 0);
        changed.retain(|feed| self.cursors[feed.place()] > 0);
        self.deliveries
            .retain(|(feed, _)| self.cursors[feed.place()] > 0);
    }
}
