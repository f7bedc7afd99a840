//! When a resumed view is loaded again.
//!
//! Its rows came from another copy, which may have ended before it was found wrong. So they are
//! replaced, in one swap that misses no event, or else by a reload on a new link. A view that was built
//! up in steps may be too much for one swap, and is then replaced in parts.

use std::time::Duration;

use reprise_types::{Moment, QueryId};

use crate::limits::{MAX_REFRESH_ATTEMPTS, REFRESH_DELAY};

#[derive(Debug, Default)]
pub(super) struct Refresh {
    pub(super) due_at: Option<Moment>,
    delay: Duration,
    attempts: u32,
    /// The queries that the present attempt has yet to replace. The last part is asked for first.
    parts: Vec<Vec<QueryId>>,
}

impl Refresh {
    /// The seed spreads out the refreshes of clients that resume together.
    pub(super) fn new(seed: u64) -> Self {
        Self {
            delay: REFRESH_DELAY + REFRESH_DELAY * (seed % 1000) as u32 / 1000,
            ..Self::default()
        }
    }

    pub(super) fn resumed(&mut self, now: Moment) {
        self.due_at.get_or_insert(now + self.delay);
    }

    /// No row that was resumed is left.
    pub(super) fn loaded(&mut self) {
        (self.due_at, self.attempts) = (None, 0);
    }

    /// The queries to replace now, if any. If that is refused, or its link breaks, the next attempt is due after the same delay.
    pub(super) fn next_part(
        &mut self,
        all: impl Iterator<Item = QueryId>,
        now: Moment,
    ) -> Option<&[QueryId]> {
        if self.parts.is_empty() && self.due_at.is_some_and(|at| at <= now) {
            (self.due_at, self.attempts) = (Some(now + self.delay), self.attempts + 1);
            self.parts.push(all.collect());
        }
        self.parts.last().map(Vec::as_slice)
    }

    pub(super) fn part_replaced(&mut self) {
        self.parts.pop();
        if self.parts.is_empty() {
            self.loaded();
        }
    }

    /// A node names a query when the rows are to blame, and then each half may do by itself.
    pub(super) fn part_refused(&mut self, names_a_query: bool) {
        match self.parts.pop().filter(|it| names_a_query && it.len() > 1) {
            Some(mut part) => {
                let half = part.split_off(part.len() / 2);
                self.parts.extend([half, part]);
            }
            None => self.interrupt(),
        }
    }

    pub(super) fn interrupt(&mut self) {
        self.parts.clear();
    }

    /// A node holds both views during a swap, and may never have room for that.
    pub(super) fn is_hopeless(&self) -> bool {
        self.attempts >= MAX_REFRESH_ATTEMPTS && self.parts.is_empty()
    }
}
