//! Notices when a world's changes queue on their way to this gateway, so that its primary can slow background work.
//!
//! The wait is measured from the commit, so it shows the fullest stage, whichever that is. Only the *least* wait
//! of a period counts, since a queue that empties now and then is no sign that a stage is full.

use std::time::Duration;

use reprise_types::Moment;

use crate::limits::{LEAST_STANDING_WAIT, STANDING_WAIT_PERIOD};

#[derive(Default)]
pub(super) struct StandingWait {
    /// When a run of long waits began, and the least of them.
    run: Option<(Moment, Duration)>,
    last_came_at: Moment,
}

impl StandingWait {
    /// Changes have come after this wait. Returns the least wait of a period, if one has ended with none short.
    pub(super) fn add(&mut self, wait: Duration, now: Moment) -> Option<Duration> {
        // If these were committed after the last ones came, then the queue was empty in between.
        let has_queued = now - wait <= std::mem::replace(&mut self.last_came_at, now);
        let run = self.run.take().filter(|_| has_queued);
        let (since, least) = run.unwrap_or((now, wait));
        let least = Some(least.min(wait)).filter(|&it| it > LEAST_STANDING_WAIT)?;
        let has_ended = now >= since + STANDING_WAIT_PERIOD;
        self.run = Some(if has_ended {
            (now, wait)
        } else {
            (since, least)
        });
        has_ended.then_some(least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_that_never_empties_is_reported() {
        let reports = |wait_ms: fn(u64) -> u64| {
            let mut standing = StandingWait::default();
            let add = |ms| {
                standing.add(
                    Duration::from_millis(wait_ms(ms)),
                    Moment(0) + Duration::from_millis(ms),
                )
            };
            Vec::from_iter((0..=100).filter_map(add).map(|it| it.as_millis()))
        };

        assert_eq!(reports(|ms| ms % 15 * 4), []);
        assert_eq!(reports(|ms| 10 + ms), [10, 30, 50, 70, 90]);
    }

    #[test]
    fn a_long_tick_on_a_thread_that_rests_in_between_is_no_queue() {
        let (mut standing, tick) = (StandingWait::default(), Duration::from_millis(10));
        for beat in 1..100 {
            assert_eq!(standing.add(tick, Moment(0) + tick * 5 * beat), None);
        }
    }
}
