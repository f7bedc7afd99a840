//! What each reducer has lately cost, whoever called it.
//!
//! All of a reducer's callers are judged by this, so a few of them must not be able to spoil it.

use std::time::Duration;

use reprise_limits::ShareId;
use reprise_types::Moment;

use super::Reducer;
use crate::limits::{COST_SAMPLES, LOOPING_ACCOUNTS};

#[derive(Default)]
pub(super) struct Reducers(Vec<Record>);

#[derive(Default)]
struct Record {
    /// The latest call of each of the last few accounts, the latest last.
    samples: Vec<(ShareId, Duration)>,
    /// The least of those, or what the last call took if that was wasted.
    usual_time: Option<Duration>,
    /// The accounts whose calls have been wasted since the last that was not, up to enough to prove it.
    loopers: Vec<ShareId>,
    suspected_until: Moment,
}

impl Reducers {
    /// `None` if no call to it has ended yet.
    pub(super) fn usual_time(&self, reducer: Reducer) -> Option<Duration> {
        self.0.get(slot(reducer))?.usual_time
    }

    /// Whether it seems to loop for everyone.
    pub(super) fn is_suspect(&self, reducer: Reducer, now: Moment) -> bool {
        self.0
            .get(slot(reducer))
            .is_some_and(|it| now < it.suspected_until)
    }

    /// A call has ended without running, as a repeat does.
    pub(super) fn note_tried(&mut self, reducer: Reducer) {
        self.record(reducer).usual_time.get_or_insert_default();
    }

    /// A call has ended within its budget. Returns whether that clears the reducer of suspicion.
    pub(super) fn note_run(&mut self, reducer: Reducer, account: ShareId, time: Duration) -> bool {
        let record = self.record(reducer);
        let stale = record.samples.iter().position(|it| it.0 == account);
        if let Some(stale) = stale.or((record.samples.len() == COST_SAMPLES).then_some(0)) {
            record.samples.remove(stale);
        }
        record.samples.push((account, time));
        record.usual_time = record.samples.iter().map(|it| it.1).min();
        record.loopers.clear();
        std::mem::take(&mut record.suspected_until) != Moment::default()
    }

    pub(super) fn note_waste(
        &mut self,
        reducer: Reducer,
        account: ShareId,
        time: Duration,
        until: Moment,
    ) {
        let record = self.record(reducer);
        // If it has begun to loop for everyone, each moment of doubt lets more loops into the log.
        record.usual_time = Some(time);
        if record.loopers.len() < LOOPING_ACCOUNTS && !record.loopers.contains(&account) {
            record.loopers.push(account);
        }
        if record.loopers.len() == LOOPING_ACCOUNTS {
            record.suspected_until = until;
        }
    }

    fn record(&mut self, reducer: Reducer) -> &mut Record {
        if self.0.len() <= slot(reducer) {
            self.0.resize_with(slot(reducer) + 1, Record::default);
        }
        &mut self.0[slot(reducer)]
    }
}

fn slot(reducer: Reducer) -> usize {
    reducer.map_or(0, |it| usize::from(it.0) + 1)
}
