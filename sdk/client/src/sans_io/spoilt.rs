//! The queries that the rows do not allow for now. The rest of the view goes on without them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use reprise_types::{Error, ErrorCode, Moment, QueryId};

use super::Outbox;
use crate::Event;
use crate::limits::{SPOILT_ASKED_SINGLY, SPOILT_GAP, SPOILT_OVERLAP, SPOILT_RETRY};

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
    /// Whether one has been refused again.
    is_stuck: bool,
    since: Moment,
    /// Each refusal adds its share of the pause to this, which begins when the requests are sent.
    paused_until: Moment,
    retry_at: Moment,
}

impl Spoilt {
    pub(super) fn deadline(&self) -> Option<Moment> {
        self.waiting.front().map(|_| self.retry_at)
    }

    /// The queries of each request to send now. Hundreds would take too long at a round trip each, and a refusal names only one.
    pub(super) fn attempt(&mut self, now: Moment) -> Option<Vec<Vec<String>>> {
        self.deadline().filter(|&at| at <= now)?;
        (self.paused_until, self.retry_at) = (now, now + self.share_of_pause(now));
        let waiting = self.waiting.iter().cloned();
        if self.run >= SPOILT_ASKED_SINGLY {
            return Some(vec![waiting.take(self.run).collect()]);
        }
        let most = (1 + self.waiting.len() / SPOILT_OVERLAP.0).min(SPOILT_OVERLAP.1);
        let count = if self.is_stuck { most } else { 1 };
        Some(waiting.take(count).map(|it| vec![it]).collect())
    }

    /// They share the pause, so that each is asked for as often as one alone would be.
    fn share_of_pause(&self, now: Moment) -> Duration {
        let round = now.since(self.since).clamp(SPOILT_RETRY.0, SPOILT_RETRY.1);
        Duration::from_millis(round.as_millis() as u64 / self.waiting.len().max(1) as u64)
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
        self.paused_until = self.paused_until + self.share_of_pause(now);
        (self.is_stuck, self.retry_at) = (true, self.paused_until.max(now + SPOILT_GAP));
        match self.waiting.pop_front() {
            Some(sql) if is_final => outbox.tell(Event::QueryLost { sql, error }),
            sql => self.waiting.extend(sql),
        }
    }
}
