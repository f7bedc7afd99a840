//! Taking changes of view a few at a time, so that they cannot keep the world's changes waiting.
//!
//! One may be a whole lap's work, and any number of guests may ask at once. So once a lap's work is
//! done the rest wait here, and the view actor sends itself word to go on. That comes behind its other mail.

use std::collections::BTreeSet;

use reprise_actor::limits::ROWS_PER_QUERY;
use reprise_actor::{Ticket, Watch};
use reprise_query::LiveQuery;
use reprise_query::limits::INTRICACY_PER_ROW_CHARGE;
use reprise_types::Moment;

use super::queue::{Queue, Turn};
use crate::limits::{
    LAP_ROWS, LEAST_VIEW_ROWS, MAX_RESUMING_LAPS, PLAN_BYTES_PER_ROW, RESUMING_LAP_GAP,
};

#[derive(Default)]
pub(super) struct Laps {
    waiting: Queue<()>,
    by_weight: BTreeSet<(usize, Turn)>,
    /// How many of those are to be resumed.
    resumes: usize,
    /// Of those that have been let in since this lap began.
    weight: usize,
    is_next_called: bool,
    /// When the last lap began, if it left some waiting.
    crowded_at: Option<Moment>,
}

/// What a player is charged for opening a view's feeds, in rows.
pub(super) fn opening_cost(watch: &Watch) -> usize {
    let cost = |query| ROWS_PER_QUERY + planning_cost(query);
    watch.queries.iter().map(cost).sum()
}

fn planning_cost(query: &LiveQuery) -> usize {
    query.intricacy() / INTRICACY_PER_ROW_CHARGE
}

/// Whether choosing their indexes is more than a lap's work, however few rows they have.
pub(super) fn is_slow_to_plan(queries: &[LiveQuery]) -> bool {
    queries.iter().map(planning_cost).sum::<usize>() > LAP_ROWS
}

/// The time that opening a feed takes, in rows. Each value of a list has to be entered in an index.
pub(super) fn work_of(query: &LiveQuery) -> usize {
    ROWS_PER_QUERY + planning_cost(query) + query.footprint() / PLAN_BYTES_PER_ROW
}

pub(super) fn weight(watch: &Watch) -> usize {
    (watch.queries.iter().map(work_of).sum::<usize>()).max(LEAST_VIEW_ROWS)
}

impl Laps {
    /// Gives it back, if there is time for it in this lap.
    pub(super) fn admit(&mut self, watch: Watch) -> Option<Watch> {
        if self.weight < LAP_ROWS && self.waiting.is_empty() {
            self.weight += weight(&watch);
            return Some(watch);
        }
        self.wait(watch);
        None
    }

    fn wait(&mut self, watch: Watch) {
        self.resumes += usize::from(watch.resume_from.is_some());
        let weight = weight(&watch);
        let turn = self.waiting.push(watch, ());
        self.by_weight.insert((weight, turn));
    }

    pub(super) fn hurry(&mut self, ticket: Ticket) {
        if let Some(turn) = self.waiting.turn_of(ticket) {
            let mut watch = self.remove(turn);
            watch.holds_replies = true;
            self.wait(watch);
        }
    }

    /// Says whether word of the next lap should be sent, which it should be only once.
    pub(super) fn call_next(&mut self, has_other_work: bool) -> bool {
        let is_due = has_other_work || self.weight >= LAP_ROWS || !self.waiting.is_empty();
        is_due && !std::mem::replace(&mut self.is_next_called, true)
    }

    /// Those of the next lap: the lightest that fit in it, and whichever has waited longest. There are
    /// none until the last lap's have been served, which may take a table that is not yet there.
    /// While a large view is being opened, there are only the lightest.
    pub(super) fn begin(
        &mut self,
        is_last_over: bool,
        is_opening: bool,
        now: Moment,
    ) -> Vec<Watch> {
        let mut due = Vec::new();
        self.is_next_called = false;
        if !is_last_over {
            return due;
        }
        self.weight = 0;
        while let Some(&(weight, turn)) = self.by_weight.first()
            && self.weight + weight <= LAP_ROWS
        {
            due.push(self.take(turn));
        }
        let oldest = self.waiting.first().map(|it| it.0).filter(|_| !is_opening);
        due.extend(oldest.map(|turn| self.take(turn)));
        if !is_opening {
            self.add_resumes(&mut due, now);
        }
        self.crowded_at = (!self.waiting.is_empty()).then_some(now);
        due
    }

    /// Players who have lost their node get no answer until they have their view. When a busy world makes
    /// laps rare, each takes more of those, or a crowd would wait for the load that it causes itself.
    fn add_resumes(&mut self, due: &mut Vec<Watch>, now: Moment) {
        let wait = self.crowded_at.map(|it| now.since(it)).unwrap_or_default();
        let laps =
            ((wait.as_micros() / RESUMING_LAP_GAP.as_micros()) as usize).min(MAX_RESUMING_LAPS);
        while let Some((turn, watch)) = self.waiting.first()
            && self.resumes > 0
            && self.weight + weight(watch) <= LAP_ROWS * laps
        {
            due.push(self.take(turn));
        }
    }

    pub(super) fn clear(&mut self) {
        self.waiting = Queue::default();
        self.by_weight.clear();
        (self.resumes, self.crowded_at) = (0, None);
    }

    fn take(&mut self, turn: Turn) -> Watch {
        let watch = self.remove(turn);
        self.weight += weight(&watch);
        watch
    }

    fn remove(&mut self, turn: Turn) -> Watch {
        let (watch, ()) = self.waiting.take(turn);
        self.by_weight.remove(&(weight(&watch), turn));
        self.resumes -= usize::from(watch.resume_from.is_some());
        watch
    }
}
