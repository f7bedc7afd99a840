//! When a client's changes came, which tells a tick from a stream.
//!
//! A stream of changes is written at the world's rate. A tick at that rate must not be, since a limit that had once
//! fallen out of step with it would delay every later tick. So what follows a quiet gap is exempt.
//!
//! A small world's calls often leave such gaps by chance. A node that has many writes to make [looks closer](Cadence::is_alone).

use std::time::Duration;

use reprise_types::Moment;

use crate::limits::{BEAT_JITTER_DIVISOR, TICK_JITTER_DIVISOR};

/// The last three turns of the gateway that brought changes, the latest first.
#[derive(Default)]
pub(super) struct Cadence([Moment; 3]);

/// What came before the latest change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rhythm {
    /// Another change, within the interval.
    Stream,
    /// A quiet gap, which may have been chance.
    Gap,
    /// Two in a row, so no other change is likely to join this one.
    Tick,
}

impl Cadence {
    #[inline]
    pub(super) fn note_change(&mut self, now: Moment) {
        let [latest, earlier, _] = self.0;
        if latest != now {
            self.0 = [now, latest, earlier];
        }
    }

    /// Changes that go with a reply cost no write, so they do not end a quiet gap.
    pub(super) fn note_reply(&mut self, now: Moment) {
        let [latest, earlier, earliest] = self.0;
        if latest == now {
            self.0 = [earlier, earliest, earliest];
        }
    }

    /// `interval` is the least time between two writes of a stream.
    pub(super) fn rhythm(&self, interval: Duration) -> Rhythm {
        let [latest, earlier, earliest] = self.0;
        let quiet = interval - interval / TICK_JITTER_DIVISOR;
        match (latest >= earlier + quiet, earlier >= earliest + quiet) {
            (false, _) => Rhythm::Stream,
            (true, false) => Rhythm::Gap,
            (true, true) => Rhythm::Tick,
        }
    }

    /// Whether the latest change keeps an even beat, or follows two gaps that were `long`.
    pub(super) fn is_alone(&self, interval: Duration, long: Duration) -> bool {
        let [latest, earlier, earliest] = self.0;
        let (last, before) = (latest.since(earlier), earlier.since(earliest));
        last.abs_diff(before) <= interval / BEAT_JITTER_DIVISOR || last.min(before) >= long
    }
}
