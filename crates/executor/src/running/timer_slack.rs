//! How late a world's timers may fire, so that their tick can share an entry with a call.
//!
//! Each may wait for a sixteenth of the delay that it was set with, up to a bound. A row does not say when it was
//! written, so all go by the shortest delay that any has lately been given. A 30 Hz tick therefore stays prompt.

use std::time::Duration;

use reprise_types::Timestamp;

use crate::limits::{MAX_TIMER_SLACK, TIMER_SLACK_DIVISOR};

/// A timer that was set longer ago than this, and is not yet due, has all the slack that any may have.
const PERIOD: Duration = MAX_TIMER_SLACK.saturating_mul(TIMER_SLACK_DIVISOR);

pub(super) struct TimerSlack {
    period_began_at: Timestamp,
    /// The shortest delays of that period and of the one before.
    shortest: [Duration; 2],
}

impl TimerSlack {
    /// Nothing is known of the timers that came with a state.
    pub(super) fn new(time: Timestamp) -> Self {
        Self {
            period_began_at: time,
            shortest: [Duration::ZERO; 2],
        }
    }

    /// Notes the shortest delay of the timers that an entry has set, if it has set any.
    pub(super) fn on_entry(&mut self, time: Timestamp, delay: Option<Duration>) {
        let elapsed = time.since(self.period_began_at);
        if elapsed >= PERIOD {
            self.shortest = [PERIOD, self.shortest[0]];
            self.period_began_at = time;
        }
        self.shortest[0] = self.shortest[0].min(delay.unwrap_or(PERIOD));
    }

    pub(super) fn get(&self) -> Duration {
        self.shortest[0].min(self.shortest[1]) / TIMER_SLACK_DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The slack in microseconds, after a timer has been set with this delay in each tenth of some seconds.
    fn after(slack: &mut TimerSlack, seconds: std::ops::Range<u64>, delay_ms: u64) -> u128 {
        for tenth in seconds.start * 10..seconds.end * 10 {
            let time = Timestamp::default() + Duration::from_millis(tenth * 100);
            slack.on_entry(time, Some(Duration::from_millis(delay_ms)));
        }
        slack.get().as_micros()
    }

    #[test]
    fn no_timer_waits_for_over_a_sixteenth_of_its_delay_or_for_over_40_ms() {
        let slack = &mut TimerSlack::new(Timestamp::default());

        assert_eq!(after(slack, 0..1, 60_000), 0, "the state may have any");
        assert_eq!(after(slack, 1..3, 60_000), 40_000);
        assert_eq!(after(slack, 3..4, 32), 2000);
        assert_eq!(after(slack, 4..6, 320), 20_000);
    }

    #[test]
    fn a_short_delay_is_remembered_until_its_timer_is_due() {
        for set_at_ms in (2000..3400).step_by(10) {
            let mut slack = TimerSlack::new(Timestamp::default());
            for now_ms in (0..=set_at_ms + 630).step_by(10) {
                let delay = (now_ms == set_at_ms).then_some(Duration::from_millis(630));
                slack.on_entry(Timestamp::default() + Duration::from_millis(now_ms), delay);
            }
            assert!(slack.get() < MAX_TIMER_SLACK);
        }
    }
}
