//! A machine's own idea of the time.

use std::time::Duration;

use reprise_types::{Moment, Timestamp};

use crate::dice::Dice;

/// What a right calendar reads when a simulation starts: the first moment of 2030.
const START: Timestamp = Timestamp(1_893_456_000_000_000);
const MILLION: i64 = 1_000_000;
/// How far ahead a glitch puts a calendar. It is well beyond any other error.
const GLITCH: Duration = Duration::from_secs(5 * 86_400);

/// A steady clock that runs a little fast or slow, and a calendar that may be plain wrong.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// Microseconds counted in each true second.
    rate: i64,
    /// What the steady clock would have read when the simulation started.
    steady_offset_us: i64,
    /// What a right calendar would have read then.
    calendar_start: Timestamp,
    /// How far ahead the calendar is.
    calendar_error_us: i64,
    /// The furthest ahead that a fault has ever put it.
    worst_error_us: i64,
    /// Until then it is further ahead by [`GLITCH`], which `worst_error_us` leaves out.
    glitch_ends_at: Option<Moment>,
    /// The furthest ahead that other faults had it during that.
    error_in_glitch_us: i64,
}

impl Clock {
    /// A clock whose rate is off by up to `drift_ppm` parts in a million.
    pub(crate) fn new(drift_ppm: i64, dice: &mut Dice) -> Self {
        Self {
            rate: MILLION + dice.within(-drift_ppm..=drift_ppm),
            steady_offset_us: 0,
            calendar_start: START,
            worst_error_us: 0,
            glitch_ends_at: None,
            error_in_glitch_us: 0,
            calendar_error_us: dice.within(-50_000..=50_000),
        }
    }

    /// Starts the steady clock from zero, as each new process does.
    pub(crate) fn restart(&mut self, now: Moment) {
        self.steady_offset_us = -self.counted(now);
    }

    pub(crate) fn set_calendar_error(&mut self, micros: i64) {
        self.calendar_error_us = micros;
        self.worst_error_us = self.worst_error_us.max(micros);
    }

    pub(crate) fn glitch(&mut self, until: Moment) {
        self.glitch_ends_at = Some(until);
        self.error_in_glitch_us = self.calendar_error_us;
    }

    /// Call this when the calendar has been set wrong.
    pub(crate) fn note_error(&mut self, now: Moment) {
        if Some(now) < self.glitch_ends_at {
            self.error_in_glitch_us = self.error_in_glitch_us.max(self.calendar_error_us);
        }
    }

    /// This clock, had it been only as wrong as it was during the glitch.
    pub(crate) fn with_error_in_glitch(self) -> Self {
        Self {
            worst_error_us: self.error_in_glitch_us.min(self.worst_error_us),
            ..self
        }
    }

    pub(crate) fn glitch_ends_at(&self) -> Option<Moment> {
        self.glitch_ends_at
    }

    /// This clock, had it been only as wrong as an earlier state of it.
    pub(crate) fn with_errors_of(self, earlier: &Self) -> Self {
        Self {
            calendar_error_us: earlier.calendar_error_us,
            worst_error_us: earlier.worst_error_us,
            ..self
        }
    }

    pub(crate) fn leap(&mut self, span: Duration) {
        self.calendar_start = self.calendar_start + span;
    }

    /// For a machine that has been frozen: its steady clock has run on too, and any glitch has passed.
    pub(crate) fn leap_steady(&mut self, span: Duration, now: Moment) {
        self.glitch_ends_at = self.glitch_ends_at.min(Some(now));
        self.steady_offset_us += span.as_micros() as i64;
    }

    pub(crate) fn steady(&self, now: Moment) -> Moment {
        Moment(self.counted(now) + self.steady_offset_us)
    }

    pub(crate) fn calendar(&self, now: Moment) -> Timestamp {
        let reading = Timestamp(self.calendar_start.0 + self.counted(now) + self.calendar_error_us);
        match Some(now) < self.glitch_ends_at {
            true => reading + GLITCH,
            false => reading,
        }
    }

    /// Later than this calendar has ever read but for a glitch, or than a peer could reckon it to read now.
    pub(crate) fn beyond_any_reading(&self, now: Moment) -> Timestamp {
        Timestamp(self.calendar_start.0 + now.0 * 11 / 10 + self.worst_error_us + MILLION / 10)
    }

    /// The first true time at which the steady clock reads `reading` or more.
    pub(crate) fn when(&self, reading: Moment) -> Moment {
        let counted = i128::from(reading.0) - i128::from(self.steady_offset_us);
        let rate = i128::from(self.rate);
        let time = (counted * i128::from(MILLION) + rate - 1) / rate;
        Moment(time.clamp(0, i64::MAX.into()) as i64)
    }

    fn counted(&self, now: Moment) -> i64 {
        now.0 * self.rate / MILLION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_never_met_early_or_late() {
        let mut dice = Dice::new(7);
        for _ in 0..1000 {
            let mut clock = Clock::new(100_000, &mut dice);
            clock.restart(Moment(dice.within(0..60 * MILLION)));
            let deadline = Moment(dice.within(1..60 * MILLION));

            let time = clock.when(deadline);
            assert!(clock.steady(time) >= deadline);
            assert!(clock.steady(Moment(time.0 - 1)) < deadline);
        }
    }
}
