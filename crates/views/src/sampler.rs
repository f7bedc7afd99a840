//! Running the queries that have `EVERY`, for a gateway that says that they are due.
//!
//! One job runs a whole round over one frozen view of the mirror, so neither the world's thread nor this one does any of it.
//! Each run is charged to a watcher's allowance for reading. If all have spent that it comes less often, and no one is closed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use reprise_actor::{
    Effect, ReadLimiter, SampleOutcome, SampleRequest, SampleRound, Samples, ToViews, is_too_costly,
};
use reprise_query::{Catalog, ChangeLog, Digests};
use reprise_store::Tables;
use reprise_types::probe::reached;
use reprise_types::{Moment, Position, TableId};

use super::Place;
use crate::limits::{SAMPLE_BYTES_PER_ROW, SAMPLE_ROUND_ROWS};

/// When each table last changed. That is noted only once a sample has been asked for.
#[derive(Default)]
pub(super) struct LastChanges(Option<(Position, BTreeMap<TableId, Position>)>);

/// All that a job needs for a round.
pub(super) struct Sampler {
    pub(super) place: Place,
    pub(super) tables: Tables,
    pub(super) position: Position,
    pub(super) catalog: Arc<Catalog>,
    pub(super) read_limiter: ReadLimiter,
    pub(super) secret: u64,
    pub(super) now: Moment,
}

impl LastChanges {
    pub(super) fn note(&mut self, logs: &[Arc<ChangeLog>], position: Position) {
        if let Some((_, changed)) = &mut self.0 {
            let tables = logs.iter().flat_map(|it| it.tables());
            tables.for_each(|table| _ = changed.insert(table, position));
        }
    }

    /// Whether a request could find anything new.
    pub(super) fn is_due(&mut self, request: &SampleRequest, now: Position) -> bool {
        let (noted_since, changed) = self.0.get_or_insert_with(|| (now, BTreeMap::new()));
        let Some((last, _)) = request.last.as_ref().filter(|_| !request.wants_whole) else {
            return true;
        };
        let has_changed = |table| changed.get(&table).unwrap_or(noted_since) > last;
        request.query.tables().any(has_changed)
    }
}

impl Sampler {
    /// `are_due` has a flag for each request.
    pub(super) fn job(self, round: SampleRound, are_due: Vec<bool>) -> Effect {
        // It panics if it finds a query corrupted.
        Effect::vital_job(self.place.world, "sample live queries", move || {
            let clock = self.place.thread_clock.unwrap_or(Duration::default);
            let (began_at, mut rows) = (clock(), 0);
            let requests = round.requests.iter().zip(are_due);
            let outcomes = requests.map_while(|(request, is_due)| match is_due {
                true => (rows < SAMPLE_ROUND_ROWS)
                    .then(|| self.take(request, round.most_rows, &mut rows)),
                false => Some(SampleOutcome::Skipped),
            });
            let samples = Samples {
                gateway: round.gateway,
                number: round.number,
                position: self.position,
                outcomes: outcomes.collect(),
            };
            (self.read_limiter.meter().lanes).add_time(clock().saturating_sub(began_at));
            self.place.tell_self(ToViews::Sampled(samples))
        })
    }

    /// Adds what it has cost to `spent`.
    fn take(&self, request: &SampleRequest, most_rows: usize, spent: &mut usize) -> SampleOutcome {
        let tuning = &self.place.process.config.tuning;
        let permit = |&it| Some((it, self.read_limiter.permit_sample(it, tuning, self.now)?));
        let Some((payer, permit)) = request.payers.iter().find_map(permit) else {
            return SampleOutcome::Unpaid;
        };
        reached("views: a query is sampled");
        let (viewer, read) = (payer.identity(), (&self.tables, self.secret));
        let (mut budget, mut rows) = (permit.whole_budget(&self.tables), 0);
        let is_capped = most_rows < budget.rows;
        budget.rows = budget.rows.min(most_rows);
        let sample = permit.spend(budget, |left| {
            let before = left.clone();
            let sample = self.catalog.sample(&request.query, viewer, read, left);
            rows = before.rows - left.rows + (before.bytes - left.bytes) / SAMPLE_BYTES_PER_ROW;
            sample
        });
        *spent += rows;
        let sample = match sample {
            Ok(sample) => sample,
            Err(error) if is_capped && is_too_costly(&error) => return SampleOutcome::TooLarge,
            Err(error) => return SampleOutcome::Failed(error),
        };
        let last = request.last.as_ref().filter(|it| it.1 != sample.digests);
        SampleOutcome::Taken {
            difference: last.map(|it| sample.pieces_after(&it.1)),
            whole: (request.wants_whole).then(|| sample.pieces_after(&Digests::default())),
            digests: sample.digests,
            rows,
        }
    }
}
