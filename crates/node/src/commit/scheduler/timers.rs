//! The share of the thread that one kind of timer gets, by the real time that its ticks take.
//!
//! A tick is the input that fires some of the timers that are due. Ticks are paid for from credit, as
//! calls are, but are never refused. They earn whatever time is left over from the work that comes
//! before them, and never less than their least share. So timers can use a thread that is idle, and
//! on a full one neither they nor the calls starve.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_types::Moment;

use crate::limits::{
    MAX_TICK_CREDIT, MAX_TICK_DEBT, MAX_TICKS_IN_FLIGHT, TIMER_SHARE_PERIOD, TIMERS_FILL_TO,
};

pub(crate) struct TimerShare {
    least_share: f64,
    /// What it earns each second, from what was left over in the last period.
    share: f64,
    /// Whether it earns only its least share for now.
    is_held: bool,
    /// The most that later stages have room for. It overrules the least share.
    pub(crate) ceiling: f64,
    period_began_at: Moment,
    /// The time that the work which comes first has taken in this period.
    taken: Duration,
    /// In seconds. A tick may be logged unless this is negative.
    credit: f64,
    credited_at: Moment,
    /// What the last tick took, which is the price of the next.
    price: Duration,
    /// What was paid for each tick that has not yet run.
    in_flight: VecDeque<Duration>,
    /// One tick in the log at a time is enough, unless ticks keep leaving timers undone.
    window: usize,
}

impl TimerShare {
    pub(crate) fn new(least_share: f64, now: Moment) -> Self {
        Self {
            least_share,
            share: least_share,
            is_held: false,
            ceiling: 1.0,
            period_began_at: now,
            credit: 0.0,
            credited_at: now,
            taken: Duration::ZERO,
            price: Duration::ZERO,
            in_flight: VecDeque::new(),
            window: 1,
        }
    }

    /// How long the next tick must wait before asking again. `None` if it is for an earlier one to run.
    pub(crate) fn wait(&mut self, now: Moment) -> Option<Duration> {
        self.earn(now);
        let wait_us = (-self.credit / self.rate() * 1e6).ceil() as u64;
        let wait = Duration::from_micros(wait_us).min(TIMER_SHARE_PERIOD);
        (self.in_flight.len() < self.window).then_some(wait)
    }

    /// Pays for a tick that had no need to wait.
    pub(crate) fn admit(&mut self) {
        self.charge(self.price.as_secs_f64());
        self.in_flight.push_back(self.price);
    }

    /// The oldest tick has run, and `is_behind` if it left timers that were due.
    pub(crate) fn settle(&mut self, time: Duration, is_behind: bool) {
        let paid = self.in_flight.pop_front().expect("a tick was admitted");
        self.charge(time.as_secs_f64() - paid.as_secs_f64());
        self.price = time;
        self.window = match is_behind {
            true => MAX_TICKS_IN_FLIGHT.min(self.window + 1),
            false => 1,
        };
    }

    /// What the last tick took.
    pub(crate) fn price(&self) -> Duration {
        self.price
    }

    /// Whether the last tick left timers that were due.
    pub(crate) fn has_backlog(&self) -> bool {
        self.window > 1
    }

    /// Work that comes before these timers has taken so long.
    pub(crate) fn yield_to(&mut self, time: Duration, now: Moment) {
        self.taken += time;
        self.earn(now);
    }

    /// A world that is behind has no time left over, whatever the timings say. They leave out the
    /// passing on of changes, the time for which the thread had no core, and slower replicas.
    pub(crate) fn hold_to_least(&mut self, is_held: bool, now: Moment) {
        self.earn(now);
        self.is_held = is_held;
    }

    fn rate(&self) -> f64 {
        self.ceiling.min(match self.is_held {
            true => self.least_share,
            false => self.share,
        })
    }

    fn earn(&mut self, now: Moment) {
        let elapsed = now.since(std::mem::replace(&mut self.credited_at, now));
        self.charge(-self.rate() * elapsed.as_secs_f64());

        let period = now.since(self.period_began_at);
        if period >= TIMER_SHARE_PERIOD {
            let taken = std::mem::take(&mut self.taken).div_duration_f64(period);
            self.share = self.least_share.max(TIMERS_FILL_TO - taken);
            self.period_began_at = now;
        }
    }

    fn charge(&mut self, seconds: f64) {
        let (least, most) = (-MAX_TICK_DEBT.as_secs_f64(), MAX_TICK_CREDIT.as_secs_f64());
        self.credit = (self.credit - seconds).clamp(least, most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::{LEAST_BACKGROUND_SHARE, LEAST_TIMER_SHARE, MAX_SCHEDULED_LAG};

    const STEP: Duration = Duration::from_micros(100);

    /// The share that endless ticks of `takes` get in ten seconds, when each is settled so long after
    /// it is logged and calls take `calls` of the thread.
    fn share_got(least: f64, takes_ms: u64, round_trip_ms: u64, calls: f64) -> f64 {
        let (takes, mut now) = (Duration::from_millis(takes_ms), Moment(0));
        let mut share = TimerShare::new(least, now);
        let (mut log, mut ran) = (VecDeque::new(), Duration::ZERO);
        for _ in 0..100_000 {
            now = now + STEP;
            share.yield_to(STEP.mul_f64(calls), now);
            while log.pop_front_if(|end| *end <= now).is_some() {
                share.settle(takes, true);
                ran += takes;
            }
            while share.wait(now) == Some(Duration::ZERO) {
                share.admit();
                log.push_back(now + takes + Duration::from_millis(round_trip_ms));
            }
        }
        ran.as_secs_f64() / 10.0
    }

    #[track_caller]
    fn assert_near(got: f64, wanted: f64) {
        assert!((got - wanted).abs() < 0.02, "the share is {got}");
    }

    #[test]
    fn timers_get_what_calls_leave_however_long_their_ticks_are() {
        for takes_ms in [1, 2, 30] {
            assert_near(share_got(LEAST_BACKGROUND_SHARE, takes_ms, 5, 0.0), 0.8);
            assert_near(share_got(LEAST_BACKGROUND_SHARE, takes_ms, 5, 0.35), 0.45);
        }
    }

    #[test]
    fn timers_get_their_least_share_of_a_thread_that_calls_fill_and_no_more() {
        for least in [LEAST_BACKGROUND_SHARE, LEAST_TIMER_SHARE] {
            assert_near(share_got(least, 1, 55, 1.0), least);
        }
    }

    #[test]
    fn ticks_that_hold_the_thread_for_longer_than_their_timings_do_not_keep_it_behind() {
        let (timed, holds) = (Duration::from_millis(1), Duration::from_millis(2));
        let (mut now, mut free_at) = (Moment(0), Moment(0));
        let mut share = TimerShare::new(LEAST_BACKGROUND_SHARE, now);
        let (mut log, mut longest_wait) = (VecDeque::new(), Duration::ZERO);
        for _ in 0..100_000 {
            now = now + STEP;
            while log.pop_front_if(|(_, end)| *end <= now).is_some() {
                share.settle(timed, true);
            }
            let is_behind = (log.front()).is_some_and(|&(at, _)| now >= at + MAX_SCHEDULED_LAG);
            share.hold_to_least(is_behind, now);
            while share.wait(now) == Some(Duration::ZERO) {
                share.admit();
                free_at = free_at.max(now) + holds;
                log.push_back((now, free_at));
            }
            longest_wait = longest_wait.max(free_at.since(now));
        }
        assert!(longest_wait < 3 * MAX_SCHEDULED_LAG, "{longest_wait:?}");
    }

    #[test]
    fn one_tick_is_in_flight_at_a_time_once_they_keep_up() {
        let now = Moment(0);
        let mut share = TimerShare::new(LEAST_TIMER_SHARE, now);
        share.admit();
        assert_eq!(share.wait(now), None);
        share.settle(Duration::ZERO, true);
        share.admit();
        assert_eq!(share.wait(now), Some(Duration::ZERO));
        share.admit();

        share.settle(Duration::ZERO, false);
        assert_eq!(share.wait(now), None);
    }
}
