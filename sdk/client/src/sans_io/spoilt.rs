//! The queries that the rows do not allow for now. The rest of the view goes on without them.

use std::collections::{BTreeMap, VecDeque};

use reprise_types::{Error, ErrorCode, Moment, QueryId};

use super::Outbox;
use crate::Event;
use crate::limits::{SPOILT_ASKED_SINGLY, SPOILT_RETRY};

#[derive(Debug, Default)]
pub(super) struct Spoilt {
    /// The one that the node's next refusal is for.
    pub(super) named: Option<QueryId>,
    /// Those that the view is being restored without. Their rows stay in the cache until it is.
    pub(super) omitted: BTreeMap<QueryId, Error>,
    /// Those that have left the cache. Each in turn is asked for again.
    pub(super) waiting: VecDeque<String>,
    /// How many have come back since one was last lost or refused.
    run: usize,
    since: Moment,
    retry_at: Moment,
}

impl Spoilt {
    pub(super) fn deadline(&self) -> Option<Moment> {
        self.waiting.front().map(|_| self.retry_at)
    }

    /// Those to ask for now. Hundreds would take too long at a round trip each.
    pub(super) fn attempt(&mut self, now: Moment) -> Option<Vec<String>> {
        self.deadline().filter(|&at| at <= now)?;
        self.pause(now);
        let count = match self.run {
            ..SPOILT_ASKED_SINGLY => 1,
            run => run,
        };
        Some(self.waiting.iter().take(count).cloned().collect())
    }

    /// They share the pause, so that each is asked for as often as one alone would be.
    fn pause(&mut self, now: Moment) {
        let round = now.since(self.since).clamp(SPOILT_RETRY.0, SPOILT_RETRY.1);
        self.retry_at = now + round / self.waiting.len().max(1) as u32;
    }

    /// The first so many are back, so the next are due.
    pub(super) fn returned(&mut self, count: usize, now: Moment) {
        self.waiting.drain(..count);
        (self.run, self.retry_at) = (self.run + count, now);
    }

    pub(super) fn wait(&mut self, sql: String, error: Error, now: Moment, outbox: &mut Outbox) {
        self.waiting.push_back(sql.clone());
        self.run = 0;
        (self.since, self.retry_at) = (now, now + SPOILT_RETRY.0);
        let error = ErrorCode::Throttled.because(error.message);
        outbox.tell(Event::QueryLost { sql, error });
    }

    /// The first so many are refused again, for now or for good. Of several, each may yet do by itself.
    pub(super) fn refused(
        &mut self,
        count: usize,
        error: Error,
        is_final: bool,
        now: Moment,
        outbox: &mut Outbox,
    ) {
        self.run = 0;
        if count > 1 {
            return self.retry_at = now;
        }
        self.pause(now);
        match self.waiting.pop_front() {
            Some(sql) if is_final => outbox.tell(Event::QueryLost { sql, error }),
            sql => self.waiting.extend(sql),
        }
    }
}
