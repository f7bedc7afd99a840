//! What a process knows of how the ones before it fared.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use reprise_types::probe::planted;
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, Timestamp, WorldId};

use crate::limits::ABORTS_BEFORE_QUARANTINE;

/// What the shell keeps from one process to the next. No call may block.
pub trait CrashRecord: Send + Sync {
    /// Where this very binary has taken the process down, once for each time. Only a fault of the
    /// thread that was executing counts: never a kill, nor another world's fault.
    fn aborts(&self) -> &[(WorldId, Place)];

    /// How far this node has run a world. It should outlive the process, and may be shared with
    /// other worlds. It begins as all zeros, as it is again after a reboot.
    fn reach(&self, world: WorldId) -> &Reach;

    /// The leads that were last noted, by this process's steady clock. There are none after a reboot, since no steady
    /// clock has counted the time in between.
    fn leads(&self) -> Option<Leads>;

    /// Keeps them for the next process.
    fn note_leads(&self, leads: Leads);

    /// About the last time that an earlier process noted. It outlasts a reboot.
    fn last_time(&self) -> Option<Timestamp>;

    /// Says what time it is, by a calendar that has settled.
    fn note_time(&self, time: Timestamp);
}

/// How far a node has let its calendar lead the steady clock. Each is the time at which that clock read zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leads {
    /// The lead from which a leap is measured.
    pub baseline: Timestamp,
    /// The lead by which the node goes while it withholds one.
    pub accepted: Timestamp,
    /// For how long the node has seen calendars disagree.
    pub disagreement: Duration,
}

impl Leads {
    /// The same, for a steady clock that read zero so much later.
    pub fn shifted(self, micros: i64) -> Self {
        Self {
            baseline: Timestamp(self.baseline.0.saturating_add(micros)),
            accepted: Timestamp(self.accepted.0.saturating_add(micros)),
            ..self
        }
    }
}

/// How far a node has run a world, whichever binary it had at the time.
#[derive(Default)]
#[repr(C)]
pub struct Reach {
    /// The furthest entry whose effects it may have shown. Too high a figure is safe.
    entry: AtomicU64,
    /// The last world to be served. A copy serves only once it has run all that was committed, so
    /// from then on `entry` also covers whatever it showed before this record began.
    served: AtomicU64,
}

impl Reach {
    /// Must come before anyone can see the entry's effects.
    pub fn note_run(&self, entry: LogIndex) {
        self.entry.fetch_max(entry.0, Ordering::Relaxed);
    }

    /// The copy has run all that was committed, and serves.
    pub fn note_serving(&self, world: WorldId) {
        self.served.store(world.0, Ordering::Relaxed);
    }

    /// Whether anyone may have seen the entry's effects on this node.
    pub fn may_have_run(&self, world: WorldId, entry: LogIndex) -> bool {
        let is_complete =
            self.served.load(Ordering::Relaxed) == world.0 || planted("trust-reach-after-reboot");
        !is_complete || self.entry.load(Ordering::Relaxed) >= entry.0 && !planted("forget-reach")
    }
}

/// The places in a world at which the process has gone down too often to try again.
pub fn quarantines(aborts: &[(WorldId, Place)], world: WorldId) -> Vec<Place> {
    let places = aborts.iter().filter(|it| it.0 == world).map(|it| it.1);
    let count = |place| places.clone().filter(|it| *it == place).count();
    let barred = (places.clone()).filter(|&place| count(place) >= ABORTS_BEFORE_QUARANTINE);
    barred.collect()
}

/// What an operator is told of one of the [`quarantines`].
pub fn quarantine_reason(place: Place) -> String {
    format!("quarantined, because {place} keeps taking the process down")
}
