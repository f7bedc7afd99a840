//! Measuring what a lane's watchers cost, and choosing who is to leave it.

use std::time::Duration;

use reprise_actor::{Ticket, Tuning};
use reprise_query::Cost;
use reprise_types::Moment;

use crate::limits::{BUDGETED_CHANGES_PER_S, LOAD_WINDOW};

/// A stretch of time over which costs are added up.
#[derive(Default)]
pub(super) struct Window {
    began_at: Option<Moment>,
}

/// Whether the prompt lane has more work than it should.
#[derive(Default)]
pub(super) struct PromptLoad {
    window: Window,
    /// Whether any batch of this window came on time.
    was_on_time: bool,
    was_full: bool,
    /// The nanoseconds of work for each second, in the last window.
    pub(super) rate: usize,
}

impl Window {
    /// Returns its length if it is over, and then begins the next.
    pub(super) fn end(&mut self, now: Moment) -> Option<Duration> {
        let length = now.since(*self.began_at.get_or_insert(now));
        (length >= LOAD_WINDOW).then(|| {
            self.began_at = Some(now);
            length
        })
    }
}

pub(super) fn per_second(nanos: usize, window: Duration) -> usize {
    (nanos as u128 * 1_000_000 / window.as_micros()) as usize
}

pub(super) fn budget(tuning: &Tuning) -> usize {
    tuning.prompt_view_work.as_nanos() as usize
}

/// The nanoseconds of work in a second that one thread keeps, out of a budget of so many.
pub(super) fn allowance(budget: usize, cost: Cost, window: Duration, tuning: &Tuning) -> usize {
    budget.max(self::budget(tuning) / BUDGETED_CHANGES_PER_S * per_second(cost.changes, window))
}

impl PromptLoad {
    /// Notes a batch that had waited so long. At the end of a window, returns how much of its cost should
    /// leave the lane. One full window may be a burst, so that is nothing until the second.
    pub(super) fn review(
        &mut self,
        cost: Cost,
        waited: Duration,
        tuning: &Tuning,
        now: Moment,
    ) -> Option<usize> {
        self.was_on_time |= waited <= tuning.queue_delay;
        let (length, total) = (self.window.end(now)?, cost.matching + cost.sending);
        let rate = per_second(total, length);

        // A thread that has to share its core falls behind without ever using its budget.
        let is_late = !std::mem::take(&mut self.was_on_time);
        let allowance = allowance(budget(tuning) >> u8::from(is_late), cost, length, tuning);
        let is_full = rate > allowance;
        self.rate = if is_late { usize::MAX } else { rate };
        if !(std::mem::replace(&mut self.was_full, is_full) && is_full) {
            return Some(0);
        }
        let kept = total as u128 * allowance as u128 / (2 * rate) as u128;
        Some(total - kept as usize)
    }
}

/// The fewest connections whose costs come to `excess`.
pub(super) fn costliest(mut costs: Vec<(usize, u64)>, mut excess: usize) -> Vec<Ticket> {
    costs.sort_unstable();
    let take = |(cost, connection): (usize, u64)| {
        let is_needed = excess > 0;
        excess = excess.saturating_sub(cost);
        is_needed.then_some(Ticket(connection))
    };
    costs.into_iter().rev().map_while(take).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is to leave after each of three windows, which cost this share of the budget, in percent of that cost.
    fn verdicts(percent: usize, changes: usize, waited_ms: u64) -> [usize; 3] {
        let (tuning, mut load) = (Tuning::default(), PromptLoad::default());
        let matching = budget(&tuning) * LOAD_WINDOW.as_millis() as usize / 1000 * percent / 100;
        let cost = Cost {
            matching,
            sending: 0,
            changes,
        };
        let waited = Duration::from_millis(waited_ms);
        let mut review =
            |window| load.review(cost, waited, &tuning, Moment(0) + LOAD_WINDOW * window);
        assert_eq!(review(0), None);
        [1, 2, 3].map(|window| review(window).unwrap() * 100 / matching)
    }

    #[test]
    fn a_lane_that_stays_over_its_budget_keeps_half_of_the_budget() {
        assert_eq!(verdicts(90, 1, 0), [0, 0, 0]);
        assert_eq!(verdicts(200, 1, 0), [0, 75, 75]);
    }

    #[test]
    fn a_late_lane_sheds_watchers_sooner_but_only_if_they_make_changes_costly() {
        assert_eq!(verdicts(100, 1, 500), [0, 75, 75]);
        assert_eq!(verdicts(10, 1, 500), [0, 0, 0]);
        assert_eq!(verdicts(100, 1_000_000, 500), [0, 0, 0]);
    }

    #[test]
    fn the_costliest_leave_first() {
        let costs = vec![(5, 1), (90, 2), (1, 3), (20, 4)];
        assert_eq!(costliest(costs, 100), [Ticket(2), Ticket(4)]);
    }
}
