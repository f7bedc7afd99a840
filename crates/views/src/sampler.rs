//! Running the queries that have `EVERY`, for a gateway that says that they are due.
//!
//! One job runs a whole round over one frozen view of the mirror, so neither the world's thread nor this one does any of it.
//! Each run is charged to a watcher's allowance for reading. If all have spent that it comes less often, and no one is closed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use reprise_actor::{
    Effect, ReadLimiter, SampleOutcome, SampleRequest, SampleRound, Samples, SightCheck, ToViews,
    is_too_costly,
};
use reprise_query::{Budget, Catalog, ChangeLog, Digests, Past};
use reprise_store::Tables;
use reprise_types::probe::reached;
use reprise_types::{Moment, Position, TableId};

use super::Place;
use crate::limits::{SAMPLE_BYTES_PER_ROW, SAMPLE_ROUND_ROWS};
use crate::watches::Watches;

/// When each table last changed. That is noted only once a sample has been asked for.
#[derive(Default)]
pub(super) struct LastChanges(Option<(Position, BTreeMap<TableId, Position>)>);

/// What is to be done about one request.
pub(super) enum Task {
    Answer(SampleOutcome),
    Run,
    /// It is run if these changes have taken a row from its player's sight.
    Check(SightCheck, Past),
}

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

    /// It is an answer if the request could find nothing new. That asks only which tables have changed. If it asked how,
    /// a check that gives up on visible changes would show whether a hidden row had been among them.
    pub(super) fn task(
        &mut self,
        request: &SampleRequest,
        watches: &mut Watches,
        now: Position,
    ) -> Task {
        let (noted_since, changed) = self.0.get_or_insert_with(|| (now, BTreeMap::new()));
        let has_changed = |since: Position| {
            (request.query.tables()).any(|it| *changed.get(&it).unwrap_or(noted_since) > since)
        };
        match (request.check, &request.last) {
            (Some(check), _) if has_changed(check.since) => {
                let past = watches.past_of(&request.query, check.since);
                past.map_or(Task::Run, |it| Task::Check(check, it))
            }
            (Some(check), _) => Task::Answer(SampleOutcome::InSight(check.since)),
            (None, Some((last, _))) if !request.wants_whole && !has_changed(*last) => {
                Task::Answer(SampleOutcome::Skipped)
            }
            (None, _) => Task::Run,
        }
    }
}

impl Sampler {
    /// There is a task for each request.
    pub(super) fn job(self, round: SampleRound, tasks: Vec<Task>) -> Effect {
        // It panics if it finds a query corrupted.
        Effect::vital_job(self.place.world, "sample live queries", move || {
            let clock = self.place.thread_clock.unwrap_or(Duration::default);
            let (began_at, mut rows) = (clock(), 0);
            let requests = round.requests.iter().zip(tasks);
            let outcomes = requests.map_while(|(request, task)| match task {
                Task::Answer(outcome) => Some(outcome),
                task => (rows < SAMPLE_ROUND_ROWS)
                    .then(|| self.take(request, &task, round.most_rows, &mut rows)),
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
    fn take(
        &self,
        request: &SampleRequest,
        task: &Task,
        most_rows: usize,
        spent: &mut usize,
    ) -> SampleOutcome {
        let tuning = &self.place.process.config.tuning;
        let permit = |&it| Some((it, self.read_limiter.permit_sample(it, tuning, self.now)?));
        let Some((payer, permit)) = request.payers.iter().find_map(permit) else {
            return SampleOutcome::Unpaid;
        };
        if let Task::Check(check, past) = task {
            let budget = Budget {
                rows: check.most_rows,
                ..permit.whole_budget(&self.tables)
            };
            let has_lost_rows = permit.spend(budget, |left| {
                let (viewer, read) = (payer.identity(), (&self.tables, past));
                let has_lost_rows =
                    (self.catalog).has_lost_rows(&request.query, viewer, read, left);
                *spent += check.most_rows - left.rows;
                has_lost_rows
            });
            if !has_lost_rows {
                return SampleOutcome::InSight(check.since);
            }
            reached("views: a query is sampled early for a row that has been hidden");
        }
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
