//! The dates by which tokens are judged and readers are let in, which one wrong calendar must not decide.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use reprise_types::{Moment, Timestamp};

use crate::Now;

/// What the calendars within reach come to. The replicator sets it, and clones share it.
#[derive(Clone, Default)]
pub struct AgreedCalendar {
    date: Lead,
    worlds_time: Lead,
}

/// A time, as its lead over the steady clock. 0 stands for none.
#[derive(Clone, Default)]
struct Lead(Arc<AtomicI64>);

impl AgreedCalendar {
    /// Takes the median. Of fewer than three readings none can be outvoted, so the date that was last agreed
    /// counts as one more.
    pub fn set_date(&self, peers: impl Iterator<Item = Timestamp>, now: Now) {
        let mut readings: Vec<_> = peers.chain([now.wall]).collect();
        if readings.len() < 3 {
            let last = self.date.read(now.steady);
            let Some(last) = last.filter(|_| readings.len() == 2) else {
                return;
            };
            readings.push(last);
        }
        readings.sort_unstable();
        self.date.set(readings[readings.len() / 2], now.steady);
    }

    /// The date for tokens and signatures. A node that has never reached two others has only its own to go by.
    pub fn date(&self, now: Now) -> Timestamp {
        self.date.read(now.steady).unwrap_or(now.wall)
    }

    /// Notes the time that worlds' clocks steer towards, which has no leap that the worlds have refused.
    pub fn set_worlds_time(&self, time: Timestamp, now: Moment) {
        self.worlds_time.set(time, now);
    }

    /// The time that a world would give an entry now, unless it has already come further.
    pub fn worlds_time(&self, now: Moment) -> Timestamp {
        self.worlds_time.read(now).unwrap_or_default()
    }
}

impl Lead {
    fn set(&self, time: Timestamp, now: Moment) {
        self.0.store(time.0 - micros(now), Relaxed);
    }

    fn read(&self, now: Moment) -> Option<Timestamp> {
        let lead = self.0.load(Relaxed);
        (lead != 0).then(|| Timestamp(micros(now) + lead))
    }
}

fn micros(moment: Moment) -> i64 {
    (Timestamp(0) + moment.since(Moment(0))).0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_calendar_that_steps_is_outvoted_even_after_peers_have_gone() {
        let (calendar, right) = (AgreedCalendar::default(), Timestamp(5000));
        let date = |own, peers| {
            let (steady, wall) = (Moment(0), Timestamp(own));
            calendar.set_date(std::iter::repeat_n(right, peers), Now { steady, wall });
            calendar.date(Now { steady, wall })
        };

        assert_eq!(date(1000, 0), Timestamp(1000));
        for peers in [2, 1, 0] {
            assert_eq!([date(1000, peers), date(9000, peers)], [right; 2]);
        }
    }
}
