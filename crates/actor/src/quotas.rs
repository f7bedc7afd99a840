//! How much each player may read from this copy. Reads change nothing, so this is not replicated.
//!
//! What a read costs is known only afterwards, and perhaps on another thread. So a player may start
//! any read while they are not too far in debt, and it is added to the debt when it ends.
//!
//! A view that is live costs nothing to keep, so one that was lost with its connection should not
//! wait for a debt to be paid. A player with no view may load one now and then, whatever they owe.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use reprise_query::Budget;
use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode, Identity, Moment, WorldId};

use crate::limits::{
    BYTES_PER_ROW, FIRST_VIEW_GAP, MAX_QUERY_JOBS, MAX_READER_JOBS, OVERRUN_PENALTY, READER_BURST,
    ROWS_PER_QUERY,
};
use crate::metrics::CopyMeter;
use crate::{Effect, Offenders, Purpose, Tuning};

/// A copy's executor and its view actors share one, so that a player has one allowance.
#[derive(Clone)]
pub struct Quotas {
    world: WorldId,
    meter: Arc<CopyMeter>,
    shared: Arc<Mutex<(Debts, Offenders)>>,
}

#[derive(Default)]
struct Debts {
    debts: BTreeMap<Identity, Debt>,
    /// The number of debts at which those that have been paid are next dropped.
    sweep_length: usize,
    /// Held by each job that reads a frozen view for a player, so that they can be counted.
    jobs: Arc<()>,
}

#[derive(Default)]
struct Debt {
    paid_at: Moment,
    /// When a first view may next be loaded in spite of it.
    next_first_view_at: Moment,
    /// Rows that have been read since `paid_at` was worked out. Every read that is running holds it.
    rows: Arc<AtomicU64>,
}

/// Leave to make one read.
#[derive(Clone)]
pub struct Permit {
    /// Whether it is an administrator's.
    pub is_owners: bool,
    /// Whether it is an administrator's who is not the cluster's owner.
    pub is_for_issued_token: bool,
    rows: Arc<AtomicU64>,
    jobs: Arc<()>,
}

impl Quotas {
    /// For a new state of a world, where no one owes anything.
    pub fn new(world: WorldId, meter: Arc<CopyMeter>) -> Self {
        let shared = Arc::default();
        Self {
            world,
            meter,
            shared,
        }
    }

    /// Lets a read begin, unless the viewer has been reading too much.
    pub fn permit(
        &self,
        viewer: Identity,
        purpose: Purpose,
        tuning: &Tuning,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) -> Result<Permit, Error> {
        let permit = self.lock().0.permit(viewer, purpose, tuning, now);
        permit.inspect_err(|_| {
            let offence = format!("the queries of {viewer} have been reading too much");
            effects.extend(self.report(viewer, offence, now));
        })
    }

    /// The viewer watched a feed that was too costly to follow.
    pub fn penalise(&self, viewer: Identity, now: Moment) -> Option<Effect> {
        self.lock().0.penalise(viewer, now);
        let offence = format!("a live query of {viewer} was too costly to follow");
        self.report(viewer, offence, now)
    }

    fn report(&self, viewer: Identity, offence: String, now: Moment) -> Option<Effect> {
        self.meter.on_throttled_reader(viewer, now);
        self.lock().1.report(self.world, offence, now)
    }

    fn lock(&self) -> MutexGuard<'_, (Debts, Offenders)> {
        self.shared.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Debts {
    fn permit(
        &mut self,
        viewer: Identity,
        purpose: Purpose,
        tuning: &Tuning,
        now: Moment,
    ) -> Result<Permit, Error> {
        self.sweep(tuning, now);
        let is_owners = viewer.is_owner();
        let debt = self.debts.entry(viewer).or_default();
        let mut wait = debt.reckon(tuning, now).saturating_sub(READER_BURST);
        if purpose == Purpose::FirstView {
            wait = wait.min(debt.next_first_view_at.since(now));
        }
        if !is_owners && !wait.is_zero() {
            reached("node: a reader is throttled");
            let error = ErrorCode::Throttled.because("your queries have been reading too much");
            return Err(error.retry_after(wait + tuning.queue_delay));
        }
        if purpose == Purpose::FirstView {
            debt.next_first_view_at = now + FIRST_VIEW_GAP;
        }
        Ok(Permit {
            is_owners,
            is_for_issued_token: is_owners && viewer != Identity::OWNER,
            rows: debt.rows.clone(),
            jobs: self.jobs.clone(),
        })
    }

    fn penalise(&mut self, viewer: Identity, now: Moment) {
        let debt = self.debts.entry(viewer).or_default();
        debt.paid_at = debt.paid_at.max(now + READER_BURST + OVERRUN_PENALTY);
        debt.next_first_view_at = now + OVERRUN_PENALTY;
    }

    fn sweep(&mut self, tuning: &Tuning, now: Moment) {
        if self.debts.len() > self.sweep_length {
            self.debts.retain(|_, debt| {
                Arc::strong_count(&debt.rows) > 1 || !debt.reckon(tuning, now).is_zero()
            });
            self.sweep_length = self.debts.len() * 2;
        }
    }
}

impl Debt {
    /// How long it will take to pay off.
    fn reckon(&mut self, tuning: &Tuning, now: Moment) -> Duration {
        let micros =
            self.rows.swap(0, Relaxed).saturating_mul(1_000_000) / tuning.reader_rows_per_s;
        self.paid_at = now.max(self.paid_at + Duration::from_micros(micros));
        self.paid_at.since(now)
    }
}

impl Permit {
    /// Reads within a budget, and charges for what is used of it.
    pub fn spend<T>(&self, budget: Budget, read: impl FnOnce(&mut Budget) -> T) -> T {
        let mut left = budget;
        let result = read(&mut left);
        let (rows, bytes) = (budget.rows - left.rows, budget.bytes - left.bytes);
        self.charge(ROWS_PER_QUERY + rows + bytes / BYTES_PER_ROW);
        result
    }

    /// Charges for work that is worth this many rows.
    pub fn charge(&self, rows: usize) {
        self.rows.fetch_add(rows as u64, Relaxed);
    }

    /// Whether the read may move to a job. No number of players can leave the owner without one.
    pub(crate) fn check_room_for_job(&self) -> Result<(), Error> {
        let others = |holders: usize| holders.saturating_sub(2);
        let (own, all) = (
            others(Arc::strong_count(&self.rows)),
            others(Arc::strong_count(&self.jobs)),
        );
        if !self.is_owners && own >= MAX_READER_JOBS {
            Err(ErrorCode::Throttled.because("too many of your large queries are running"))
        } else if MAX_QUERY_JOBS <= if self.is_owners { own } else { all } {
            Err(ErrorCode::Overloaded.because("too many large queries are running"))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_player_deep_in_debt_gets_a_view_back_but_not_over_and_over() {
        let (mut quotas, tuning) = (Debts::default(), Tuning::default());
        let mut ask =
            |purpose, after| quotas.permit(Identity(7), purpose, &tuning, Moment(0) + after);
        let a_minute_of_rows = tuning.reader_rows_per_s as usize * 60;
        ask(Purpose::Other, Duration::ZERO)
            .unwrap()
            .charge(a_minute_of_rows);

        assert!(ask(Purpose::FirstView, Duration::ZERO).is_ok());
        assert!(ask(Purpose::FirstView, FIRST_VIEW_GAP / 2).is_err());
        assert!(ask(Purpose::Other, FIRST_VIEW_GAP).is_err());
        assert!(ask(Purpose::FirstView, FIRST_VIEW_GAP).is_ok());
    }
}
