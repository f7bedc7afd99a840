//! The client's estimate of the world's clock.
//!
//! Each time that a node gives is late by however long it took to come, so the estimate follows whichever
//! was least late. It runs a little slow, so that it also follows a route that has become slower, without
//! ever stepping back.

use std::time::Duration;

use reprise_types::{Moment, Timestamp};

use crate::limits::CLOCK_SLIP;

/// The round trip, and the time that reducers see.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    pub(crate) round_trip: Option<Duration>,
    /// The least late of the times that have come, and when it came.
    freshest: Option<(Timestamp, Moment)>,
    updated_at: Option<Timestamp>,
    /// The sum of the steps on this link.
    link_ms: u64,
}

impl Clock {
    /// How long the node takes to answer a ping, once a socket has opened.
    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// The world's time now. It is known once a ping has been answered, or an update has had a timestamp.
    pub fn now(&self, now: Moment) -> Option<Timestamp> {
        Some(self.arriving(now)? + self.round_trip.unwrap_or_default() / 2)
    }

    /// The time to draw others at: `delay` before that of an update which comes promptly now. Within a session
    /// it never goes back. Two of the world's ticks make a good delay.
    pub fn render_time(&self, now: Moment, delay: Duration) -> Option<Timestamp> {
        let delay_us = i64::try_from(delay.as_micros()).unwrap_or(i64::MAX);
        Some(Timestamp(self.arriving(now)?.0.saturating_sub(delay_us)))
    }

    /// The world's time at the latest update, to the millisecond, if [`Config::timestamps`](crate::Config) is on.
    pub fn updated_at(&self) -> Option<Timestamp> {
        self.updated_at
    }

    fn arriving(&self, now: Moment) -> Option<Timestamp> {
        let (time, came_at) = self.freshest?;
        let elapsed = now.0.saturating_sub(came_at.0).max(0);
        Some(Timestamp(
            time.0.saturating_add(elapsed - elapsed / CLOCK_SLIP),
        ))
    }

    pub(crate) fn link_began(&mut self) {
        self.link_ms = 0;
    }

    /// The link's node is too old to send times.
    pub(crate) fn forget_update_time(&mut self) {
        self.updated_at = None;
    }

    /// The world may be another of the same name.
    pub(crate) fn session_began(&mut self) {
        (self.freshest, self.updated_at) = (None, None);
    }

    pub(crate) fn stepped(&mut self, step_ms: u64, now: Moment) {
        self.link_ms = self.link_ms.saturating_add(step_ms);
        let time = Timestamp(i64::try_from(self.link_ms.saturating_mul(1000)).unwrap_or(i64::MAX));
        self.updated_at = self.updated_at.max(Some(time));
        self.heard(time, now);
    }

    pub(crate) fn probed(&mut self, time_us: u64, now: Moment) {
        if let Ok(time @ 1..) = i64::try_from(time_us) {
            self.heard(Timestamp(time), now);
        }
    }

    fn heard(&mut self, time: Timestamp, now: Moment) {
        if self.arriving(now) < Some(time) {
            self.freshest = Some((time, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: i64 = 1_800_000_000_000;

    /// Plays ticks of 50 ms, each late by so much. Returns how far the estimate is behind after each.
    fn play(
        clock: &mut Clock,
        ticks: std::ops::Range<i64>,
        late_ms: impl Fn(i64) -> i64,
    ) -> Vec<i64> {
        let behind = |tick| {
            let now = Moment((tick * 50 + late_ms(tick)) * 1000);
            let before = clock.render_time(now, Duration::ZERO);
            clock.stepped((START_MS + tick * 50) as u64 - clock.link_ms, now);
            assert!(clock.render_time(now, Duration::ZERO) >= before);
            START_MS + (now.0 - clock.now(now).unwrap().0) / 1000
        };
        ticks.map(behind).collect()
    }

    #[test]
    fn it_ignores_jitter_and_follows_a_slower_route() {
        let round_trip = Some(Duration::from_millis(100));
        let mut clock = Clock {
            round_trip,
            ..Clock::default()
        };
        let behind = play(&mut clock, 0..200, |tick| 50 + tick * 7 % 40);
        assert!(behind.iter().all(|it| it.abs() <= 6), "{behind:?}");

        clock.round_trip = Some(Duration::from_millis(200));
        let behind = play(&mut clock, 200..500, |_| 100);
        assert!(behind[0] < -40 && behind[299].abs() <= 1, "{behind:?}");
    }

    #[test]
    fn a_new_link_counts_from_1970_and_a_new_session_may_be_in_the_past() {
        let mut clock = Clock::default();
        clock.probed(0, Moment(0));
        assert_eq!(clock.now(Moment(0)), None);

        clock.stepped(9000, Moment(0));
        clock.link_began();
        clock.stepped(9001, Moment(0));
        assert_eq!(clock.updated_at(), Some(Timestamp(9_001_000)));

        clock.link_began();
        clock.session_began();
        clock.stepped(5, Moment(0));
        assert_eq!(clock.now(Moment(0)), Some(Timestamp(5000)));

        clock.stepped(u64::MAX, Moment(0));
        assert_eq!(clock.now(Moment(9)), Some(Timestamp(i64::MAX)));
    }
}
