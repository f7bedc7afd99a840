//! The clock that gives a world's entries their time.
//!
//! It runs on the steady clock, a little fast or slow so as to approach the voters' calendars. So it
//! never stands still, whatever they say. It also steps forward, as it must after an outage, but a
//! step can never be taken back, and so needs the word of every calendar within reach. Those readings
//! have been [vetted](crate::peers::calendar), so they hold no leap that a steady clock has shown to be one.
//!
//! After a restart the clock is *stale*: it starts from the world's last entry, and has missed the time since. A stale
//! clock must not run on while a step is pending, since the step would fire early whatever timers had been set.
//! So it steps at once if it can, and otherwise its world logs nothing.

use std::time::Duration;

use reprise_types::probe::{planted, reached};
use reprise_types::{Guarded, Moment, Timestamp};

use crate::peers::calendar::{MAX_STEP, Reading, STEP_TIMEOUT};

/// The clock runs fast or slow by one part in this many.
const SLEW_DIVISOR: u32 = 20;
/// A reading after a long rest is corrected for only this much of it, since the calendars were not
/// consulted during the rest.
const LONGEST_SLEW: Duration = Duration::from_secs(20);
/// So small an error may be only the delay of a peer's ping.
const TOLERANCE: Duration = Duration::from_millis(10);
/// A lesser error is left to the slew.
const LEAST_STEP: Duration = Duration::from_secs(1);

/// What some calendars read.
#[derive(Clone, Copy)]
pub(crate) struct Calendars {
    pub earliest: Timestamp,
    /// Of an even number, the earlier of the middle two.
    pub median: Timestamp,
    /// What the median may become once a missing voter has broken a tie: the later of the middle two.
    pub upper_median: Timestamp,
    /// Whether any of them is settled, and is not left alone by new ones that are far ahead of it. Otherwise
    /// they may be wrong for only a moment.
    pub is_settled: bool,
    /// Whether one is left alone in that way. It then only steers, since the others will soon have their say.
    pub is_alone: bool,
    /// Whether it has been so for a minute, beside calendars that only an operator can settle. It may then step a
    /// stale clock, as it could had they settled. The clock stays stale, since they may yet prove right.
    pub is_last_word: bool,
    /// Whether they are those of a majority of the voters. A primary that is cut off reads only its own.
    pub is_majority: bool,
    /// Whether this node has seen calendars [disagree](crate::peers::calendar::Disagreement) for so long that a slow
    /// one holds no stale clock back.
    pub has_waited: bool,
}

#[derive(Clone, Default)]
pub(crate) struct WorldClock {
    /// The last reading, and when it was taken.
    last: Guarded<Option<(Timestamp, Moment)>>,
    /// The latest time that this copy has executed.
    executed: Timestamp,
    /// Since when most calendars have been well ahead.
    behind_since: Option<Moment>,
    /// Whether it has come level with the calendars in this process. Until then it is stale.
    has_caught_up: bool,
    /// Whether it has been reported that the world waits for a slow calendar.
    pub has_reported_wait: bool,
}

impl Calendars {
    pub(crate) fn of(own: Reading, others: impl Iterator<Item = Reading>) -> Self {
        let mut readings: Vec<_> = others.chain([own]).collect();
        readings.sort_unstable_by_key(|it| it.time);
        let latest_settled = readings.iter().rposition(|it| it.is_settled);
        // One that is far beyond all that have settled may be about to be put right, so it bears out none.
        let within_reach = readings.len();
        if let Some(latest) = latest_settled.map(|it| readings[it].time) {
            readings.retain(|it| it.time.since(latest) <= MAX_STEP);
        }
        // Calendars that have not settled cannot carry the median beyond all that have.
        let time_at = |place: usize| readings[place.min(latest_settled.unwrap_or(place))].time;
        let is_alone = readings.len() < within_reach.min(2);
        Self {
            is_alone,
            is_last_word: false,
            earliest: readings[0].time,
            median: time_at((readings.len() - 1) / 2),
            upper_median: time_at(readings.len() / 2),
            is_settled: latest_settled.is_some() && !is_alone,
            is_majority: true,
            has_waited: false,
        }
    }

    /// Whether there is no majority for any time, as of two calendars that differ.
    pub(crate) fn is_tied(&self) -> bool {
        self.upper_median.since(self.median) > LEAST_STEP
    }

    /// The time at which a new world begins. That is a step like any other, so it needs a majority.
    pub(crate) fn start(&self) -> Option<Timestamp> {
        self.is_majority.then_some(self.median)
    }

    /// Whether they call for a step from `time` that must wait until one of them has settled.
    pub(crate) fn is_too_soon_to_step(&self, time: Timestamp) -> bool {
        !self.is_settled && !self.is_last_word && self.median.since(time) > MAX_STEP
    }
}

impl WorldClock {
    /// A replica's clock is set by each entry that it executes. It may execute them late, so an entry sets it back
    /// by no more than the primary's clock can have lost.
    pub(crate) fn follow(&mut self, executed: Timestamp, now: Moment) {
        if executed > self.executed {
            *self = Self {
                last: Guarded::new(Some((executed.max(self.slewed(executed, now)), now))),
                executed,
                behind_since: None,
                has_caught_up: self.has_caught_up,
                has_reported_wait: false,
            };
        }
    }

    /// A primary's clock is set only by an entry that is ahead of it, which an earlier primary made.
    pub(crate) fn raise(&mut self, executed: Timestamp, now: Moment) {
        if self.last.get().is_none_or(|(time, _)| time < executed) {
            self.last = Guarded::new(Some((executed.max(self.unsteered(now)), now)));
        }
        self.executed = self.executed.max(executed);
    }

    pub(crate) fn read(&mut self, calendars: Calendars, now: Moment) -> Timestamp {
        if planted("time-by-calendar") {
            return calendars.median;
        }
        let mut time = self.slewed(calendars.median, now);
        // What a primary reads while it is cut off is logged if it still leads afterwards.
        let is_vouched = calendars.is_majority
            && (calendars.is_settled || calendars.is_last_word && self.is_stale());
        let may_step =
            is_vouched || !calendars.is_alone && calendars.median.since(time) <= MAX_STEP;
        if may_step {
            time = time.max(match self.is_stale() && self.is_outvoted(calendars) {
                true => calendars.median,
                false => calendars.earliest,
            });
        }

        let is_behind = may_step && calendars.median.since(time) > LEAST_STEP;
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        if (self
            .behind_since
            .take_if(|since| now.since(*since) >= STEP_TIMEOUT))
        .is_some()
        {
            reached("node: a world's time steps past a slow calendar");
            time = calendars.median;
        }
        self.last = Guarded::new(Some((time, now)));
        self.compare(calendars, now);
        time
    }

    /// Whether the earliest calendar gives a stale clock no reason to wait. One that reads less than the world's last
    /// entry is wrong itself, and any calendar may step by [`MAX_STEP`] on its own word.
    fn is_outvoted(&self, calendars: Calendars) -> bool {
        calendars.has_waited
            || self.executed.since(calendars.earliest) > LEAST_STEP
            || calendars.median.since(calendars.earliest) <= MAX_STEP
    }

    /// Notes whether the clock has come level with these calendars.
    pub(crate) fn compare(&mut self, calendars: Calendars, now: Moment) {
        let (time, goal) = (self.unsteered(now), calendars.upper_median);
        // Calendars that have not settled may be behind for only a moment.
        let is_borne_out =
            calendars.is_settled || !calendars.is_alone && time.since(goal) <= LEAST_STEP;
        self.has_caught_up |=
            calendars.is_majority && is_borne_out && goal.since(time) <= LEAST_STEP;
    }

    pub(crate) fn is_stale(&self) -> bool {
        !self.has_caught_up && !planted("run-on-a-stale-clock")
    }

    /// Whether a clock that has just been read is stale, and may yet have to step past a slow calendar.
    /// A calendar that is left alone may be such a one, which has only been the first to settle.
    pub(crate) fn awaits_step(&self, calendars: Calendars, now: Moment) -> bool {
        let is_held_back = calendars.upper_median.since(calendars.earliest) > MAX_STEP
            && calendars.upper_median.since(self.unsteered(now)) > LEAST_STEP;
        self.is_stale() && !calendars.has_waited && (is_held_back || calendars.is_alone)
    }

    /// Whether this process has learned the world's time. Until then the clock counts from zero.
    pub(crate) fn is_set(&self) -> bool {
        self.executed > Timestamp(0)
    }

    pub(crate) fn unsteered(&self, now: Moment) -> Timestamp {
        (self.last.get()).map_or(Timestamp(0), |(time, at)| time + now.since(at))
    }

    fn slewed(&self, goal: Timestamp, now: Moment) -> Timestamp {
        let rest = self
            .last
            .get()
            .map_or(Duration::ZERO, |(_, at)| now.since(at));
        let (time, slew) = (self.unsteered(now), rest.min(LONGEST_SLEW) / SLEW_DIVISOR);
        let allowed = time.clamp(goal - TOLERANCE, goal + TOLERANCE);
        allowed.clamp(time - slew, time + slew)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Timestamp = Timestamp(1_800_000_000_000_000);
    const SECOND: Duration = Duration::from_secs(1);
    const DAY: i64 = 86_400;

    /// A primary that reads its clock once a second.
    struct Primary {
        clock: WorldClock,
        now: Moment,
        is_settled: bool,
        is_majority: bool,
        has_waited: bool,
        /// Whether it could log nothing at its last reading.
        is_waiting: bool,
    }

    impl Primary {
        /// One whose process has just started, so many seconds after the world's last entry.
        fn restarted(idle_s: u32) -> Self {
            let (mut clock, now) = (WorldClock::default(), Moment(0) + SECOND * idle_s);
            clock.raise(START, now);
            Self {
                clock,
                now,
                ..Self::new()
            }
        }

        fn new() -> Self {
            let (mut clock, now) = (WorldClock::default(), Moment(0));
            clock.raise(START, now);
            clock.has_caught_up = true;
            Self {
                clock,
                now,
                is_settled: true,
                is_majority: true,
                has_waited: false,
                is_waiting: false,
            }
        }

        /// Returns by how many milliseconds the world's time is ahead at the end.
        fn run(&mut self, seconds: u32, errors_s: &[i64]) -> i64 {
            let mut ahead = 0;
            for _ in 0..seconds {
                let before = self.clock.unsteered(self.now);
                self.now = self.now + SECOND;
                let truth = START + self.now.since(Moment(0));
                let mut readings = errors_s.iter().map(|it| Reading {
                    time: Timestamp(truth.0 + it * 1_000_000),
                    is_settled: self.is_settled,
                });
                let mut calendars = Calendars::of(readings.next().unwrap(), readings);
                calendars.is_majority = self.is_majority;
                calendars.has_waited = self.has_waited;
                let time = self.clock.read(calendars, self.now);
                self.is_waiting = self.clock.awaits_step(calendars, self.now);
                assert!(time.since(before) >= SECOND * 95 / 100, "time stood still");
                ahead = (time.0 - truth.0) / 1000;
            }
            ahead
        }
    }

    #[test]
    fn a_new_world_does_not_begin_by_the_calendar_of_a_primary_that_is_alone() {
        let reading = |time| Reading {
            time,
            is_settled: true,
        };
        let ahead = reading(START + SECOND * 86_400);
        let alone = Calendars {
            is_majority: false,
            ..Calendars::of(ahead, [].into_iter())
        };

        assert_eq!(alone.start(), None);
        assert_eq!(
            Calendars::of(ahead, [reading(START)].into_iter()).start(),
            Some(START)
        );
    }

    #[test]
    fn a_replica_that_has_executed_late_does_not_lead_with_a_late_clock() {
        let mut primary = Primary::new();
        primary.now = primary.now + SECOND * 2;
        primary.clock.follow(START + SECOND, primary.now);

        assert_eq!(primary.run(1, &[0, 0, -1]), -50);
    }

    #[test]
    fn two_calendars_that_are_a_day_ahead_for_a_while_only_steer() {
        let mut primary = Primary::new();
        assert_eq!(primary.run(2, &[DAY, DAY, 0]), 100);
        assert_eq!(primary.run(5, &[0, 0, 0]), 10);
    }

    #[test]
    fn a_primary_that_is_cut_off_does_not_step_to_its_own_wrong_calendar() {
        let mut primary = Primary::new();
        primary.is_majority = false;
        assert_eq!(primary.run(100, &[DAY]), 5000);

        primary.is_majority = true;
        assert_eq!(primary.run(200, &[DAY, 0, 0]), 10);
    }

    #[test]
    fn a_slow_calendar_with_a_node_down_only_steers() {
        assert_eq!(Primary::new().run(10, &[0, -DAY]), -500);
    }

    #[test]
    fn a_time_that_every_calendar_threw_ahead_runs_on_and_is_reined_in() {
        let mut primary = Primary::new();
        assert_eq!(primary.run(1, &[60, 60, 60]), 60_000);
        assert_eq!(primary.run(100, &[0, 0, 0]), 55_000);
        assert_eq!(primary.run(1200, &[0, 0, 0]), 10);
    }

    #[test]
    fn a_calendar_from_before_the_last_entry_holds_back_no_step_after_an_outage() {
        let mut primary = Primary::restarted(3600);
        assert_eq!(
            (primary.run(1, &[0, 0, -DAY]), primary.is_waiting),
            (0, false)
        );
    }

    #[test]
    fn nor_does_one_that_is_slow_by_under_a_minute() {
        let mut primary = Primary::restarted(3600);
        assert_eq!(
            (primary.run(1, &[0, 0, -30]), primary.is_waiting),
            (0, false)
        );
    }

    #[test]
    fn a_stale_clock_waits_out_the_nodes_minute_for_a_calendar_that_may_be_the_right_one() {
        let mut primary = Primary::restarted(3600);
        assert_eq!(
            (primary.run(30, &[0, 0, -600]) / 1000, primary.is_waiting),
            (-598, true)
        );

        primary.has_waited = true;
        assert_eq!(
            (primary.run(1, &[0, 0, -600]), primary.is_waiting),
            (0, false)
        );
    }

    #[test]
    fn two_calendars_that_start_ahead_and_are_put_right_in_that_minute_leave_no_mark() {
        let mut primary = Primary::restarted(3600);
        assert_eq!(
            (primary.run(10, &[DAY, DAY, 0]), primary.is_waiting),
            (450, true)
        );
        assert_eq!(
            (primary.run(10, &[0, 0, 0]), primary.is_waiting),
            (10, false)
        );
    }

    #[test]
    fn a_tie_of_two_calendars_leaves_a_clock_stale_until_the_third_breaks_it() {
        let mut primary = Primary::restarted(40);
        primary.run(1, &[0, -3600]);
        assert!(primary.is_waiting);
        assert_eq!(
            (primary.run(1, &[0, -3600, 0]), primary.is_waiting),
            (0, false)
        );
    }

    #[test]
    fn a_clock_that_has_caught_up_never_waits_and_gives_two_calendars_their_minute() {
        let mut primary = Primary::restarted(3600);
        primary.run(1, &[0, 0, 0]);
        assert_eq!(
            (primary.run(60, &[DAY, DAY, 0]), primary.is_waiting),
            (3000, false)
        );
        assert_eq!(primary.run(1, &[DAY, DAY, 0]), DAY * 1000);
    }

    #[test]
    fn calendars_that_have_not_settled_step_the_time_by_a_minute_at_most() {
        let mut primary = Primary::new();
        primary.is_settled = false;
        assert_eq!(primary.run(2, &[DAY, DAY, DAY]), 100);
        assert_eq!(primary.run(1, &[60, 60, 60]), 60_000);
    }

    #[test]
    fn nor_do_they_step_it_further_by_staying_unsettled_as_under_repeated_restarts() {
        let mut primary = Primary::new();
        primary.is_settled = false;
        assert_eq!(primary.run(100, &[DAY, DAY, DAY]), 5000);
    }

    #[test]
    fn two_calendars_that_have_not_settled_do_not_outvote_one_that_has() {
        let reading = |time, is_settled| Reading { time, is_settled };
        let wrong = reading(START + SECOND * 86_400, false);
        let calendars = Calendars::of(wrong, [wrong, reading(START, true)].into_iter());
        assert_eq!(calendars.median, START);
    }

    #[test]
    fn new_calendars_that_are_far_ahead_do_not_bear_out_a_wrong_one_that_has_settled() {
        let reading = |seconds, is_settled| Reading {
            time: START + SECOND * seconds,
            is_settled,
        };
        let (ahead, new) = (reading(1500, true), reading(86_400, false));
        let with = |others: [Reading; 2]| Calendars::of(ahead, others.into_iter());
        let time = |calendars| Primary::new().clock.read(calendars, Moment(0));

        assert_eq!(time(with([new, new])), START);
        assert_eq!(with([new, reading(0, true)]).median, START);
        assert_eq!(time(with([new, reading(1501, false)])), ahead.time);
    }

    #[test]
    fn nor_one_that_is_wrong_by_under_a_minute() {
        let reading = |seconds, is_settled| Reading {
            time: START + SECOND * seconds,
            is_settled,
        };
        let calendars = Calendars::of(reading(43, true), [reading(86_400, false)].into_iter());
        assert_eq!(Primary::new().clock.read(calendars, Moment(0)), START);
    }

    #[test]
    fn a_wrong_moment_after_a_long_rest_moves_the_time_little() {
        let mut primary = Primary::new();
        primary.now = primary.now + SECOND * 86_400;
        assert_eq!(primary.run(1, &[DAY, DAY, 0]), 1000);
    }

    #[test]
    #[should_panic = "memory is corrupted"]
    fn a_flipped_bit_does_not_throw_the_time_ahead() {
        let mut primary = Primary::new();
        primary.clock.last.one_mut().as_mut().unwrap().0.0 ^= 1 << 31;
        primary.run(1, &[0, 0, 0]);
    }

    #[test]
    fn a_replica_that_takes_over_carries_on_from_the_last_entry() {
        let mut primary = Primary::new();
        primary.clock.follow(START + SECOND * 100, primary.now);
        assert_eq!(primary.run(1, &[0, 0]), 99_950);
    }

    #[test]
    fn a_stale_clock_waits_while_a_slow_calendar_is_the_only_one_that_has_settled() {
        let (now, outage) = (Moment(0), SECOND * 600);
        for slow in [START - SECOND * 3000, START, START + SECOND * 30] {
            let mut clock = WorldClock::default();
            clock.raise(START, now);
            let reading = |time, is_settled| Reading { time, is_settled };
            let others = [reading(START + outage, false); 2];
            let calendars = Calendars::of(reading(slow, true), others.into_iter());

            assert_eq!(clock.read(calendars, now), START);
            assert!(clock.awaits_step(calendars, now), "{slow:?}");
            let later = Calendars {
                has_waited: true,
                ..calendars
            };
            assert!(!clock.awaits_step(later, now), "{slow:?}");
        }
    }
}
