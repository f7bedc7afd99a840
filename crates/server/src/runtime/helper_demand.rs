//! Whether the replicator should use its [helpers](super::helpers).
//!
//! Sharing its work costs a third more processor time, and makes a poll wait for whichever thread has lost its core.
//! So it is shared only while one thread would be nearly full, and only while that saves more than the waits cost.

use std::time::Duration;

use reprise_types::Moment;

const PERIOD: Duration = Duration::from_millis(250);
/// The workers' share of a core at which the replicator's thread, with its other work, is about three quarters full.
/// Shared work takes longer, so sharing goes on until the load is well below where it began.
const FULL_SHARE: f64 = 0.55;
/// How long it does without helpers that have cost more than they saved.
const REST: Duration = Duration::from_secs(5);

/// What some forks took.
#[derive(Clone, Copy, Default)]
pub(super) struct ForkTimes {
    /// The processor time of the replicator's thread, and of its helpers.
    pub own: Duration,
    pub helped: Duration,
    /// How long it then waited for them.
    pub waited: Duration,
}

#[derive(Default)]
pub(super) struct HelperDemand {
    period_began_at: Moment,
    times: ForkTimes,
    rest_until: Moment,
    is_wanted: bool,
}

impl HelperDemand {
    pub(super) fn count(&mut self, fork: ForkTimes) {
        self.times.own += fork.own;
        self.times.helped += fork.helped;
        self.times.waited += fork.waited;
    }

    pub(super) fn is_wanted(&mut self, now: Moment) -> bool {
        let length = now.since(self.period_began_at);
        if length >= PERIOD {
            let times = std::mem::take(&mut self.times);
            if times.waited > times.helped {
                self.rest_until = now + REST;
            }
            let share = (times.own + times.helped).div_duration_f64(length);
            self.is_wanted = share >= FULL_SHARE && now >= self.rest_until;
            self.period_began_at = now;
        }
        self.is_wanted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn helpers_are_wanted_while_one_thread_would_be_full_unless_waiting_for_them_costs_more() {
        let (mut demand, mut now) = (HelperDemand::default(), Moment(0));
        let mut after_a_period_of = |percents: [u32; 3]| {
            let [own, helped, waited] = percents.map(|it| PERIOD * it / 100);
            demand.count(ForkTimes {
                own,
                helped,
                waited,
            });
            now = now + PERIOD;
            demand.is_wanted(now)
        };

        assert!(!after_a_period_of([45, 0, 0]));
        assert!(after_a_period_of([60, 0, 0]) && after_a_period_of([35, 40, 5]));
        assert!(!after_a_period_of([25, 25, 5]) && after_a_period_of([70, 0, 0]));
        assert!(!after_a_period_of([35, 25, 40]));
        let rest = (1..).find(|_| after_a_period_of([80, 0, 0])).unwrap();
        assert_eq!(PERIOD * rest, REST);
    }
}
