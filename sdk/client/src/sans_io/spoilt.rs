//! The queries that the rows do not allow for now. The rest of the view goes on without them.

use std::collections::{BTreeMap, VecDeque};

use reprise_types::{Error, ErrorCode, Moment, QueryId};

use super::Outbox;
use crate::Event;
use crate::limits::SPOILT_RETRY;

#[derive(Debug, Default)]
pub(super) struct Spoilt {
    /// The one that the node's next refusal is for.
    pub(super) named: Option<QueryId>,
    /// Those that the view is being restored without. Their rows stay in the cache until it is.
    pub(super) omitted: BTreeMap<QueryId, Error>,
    /// Those that have left the cache. Each in turn is asked for again.
    pub(super) waiting: VecDeque<String>,
    since: Moment,
    retry_at: Moment,
}

impl Spoilt {
    pub(super) fn deadline(&self) -> Option<Moment> {
        self.waiting.front().map(|_| self.retry_at)
    }

    /// The one to ask for now.
    pub(super) fn attempt(&mut self, now: Moment) -> Option<String> {
        let sql = self
            .waiting
            .front()
            .filter(|_| self.retry_at <= now)?
            .clone();
        self.pause(now);
        Some(sql)
    }

    /// They share the pause, so that each is asked for as often as one alone would be.
    fn pause(&mut self, now: Moment) {
        let round = now.since(self.since).clamp(SPOILT_RETRY.0, SPOILT_RETRY.1);
        self.retry_at = now + round / self.waiting.len().max(1) as u32;
    }

    /// The first is back, so the next is due.
    pub(super) fn returned(&mut self, now: Moment) {
        self.waiting.pop_front();
        self.retry_at = now;
    }

    pub(super) fn wait(&mut self, sql: String, error: Error, now: Moment, outbox: &mut Outbox) {
        self.waiting.push_back(sql.clone());
        (self.since, self.retry_at) = (now, now + SPOILT_RETRY.0);
        let error = ErrorCode::Throttled.because(error.message);
        outbox.tell(Event::QueryLost { sql, error });
    }

    /// The first is refused again, for now or for good.
    pub(super) fn refused(
        &mut self,
        error: Error,
        is_final: bool,
        now: Moment,
        outbox: &mut Outbox,
    ) {
        self.pause(now);
        match self.waiting.pop_front() {
            Some(sql) if is_final => outbox.tell(Event::QueryLost { sql, error }),
            sql => self.waiting.extend(sql),
        }
    }
}
