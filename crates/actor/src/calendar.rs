//! The date by which passes are issued and judged, which one wrong calendar must not decide.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use reprise_types::{Moment, Timestamp};

use crate::Now;

/// The median of the calendars within reach, as its lead over the steady clock. 0 stands for none.
#[derive(Default)]
pub struct AgreedCalendar(AtomicI64);

impl AgreedCalendar {
    /// Of fewer than three readings, none can be outvoted.
    pub fn set(&self, peers: impl Iterator<Item = Timestamp>, now: Now) {
        let mut readings: Vec<_> = peers.chain([now.wall]).collect();
        readings.sort_unstable();
        let lead = match readings.len() {
            ..3 => 0,
            count => readings[count / 2].0 - micros(now.steady),
        };
        self.0.store(lead, Relaxed);
    }

    /// `None` if the node has only its own to go by.
    pub fn read(&self, now: Moment) -> Option<Timestamp> {
        let lead = self.0.load(Relaxed);
        (lead != 0).then(|| Timestamp(micros(now) + lead))
    }
}

fn micros(moment: Moment) -> i64 {
    (Timestamp(0) + moment.since(Moment(0))).0
}
