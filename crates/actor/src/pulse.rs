//! Noticing that the process has been paused, so that a request may be much older than it looks.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use reprise_types::Moment;

/// How long after a pause the requests that waited through it may still be coming in.
const AFTERMATH: Duration = Duration::from_secs(3);

/// The replicator's pings, as the gateways can see them. A moment of 0 stands for none.
#[derive(Default)]
pub struct Pulse {
    due: AtomicI64,
    paused_at: AtomicI64,
    resumed_at: AtomicI64,
}

impl Pulse {
    /// A beat that is later than this follows a pause.
    pub const SLACK: Duration = Duration::from_millis(500);

    /// The replicator is running, and will be again by `next`, if it has any peer to ping.
    pub fn beat(&self, now: Moment, next: Option<Moment>) {
        if let Some(due) = self.missed(now) {
            self.paused_at.store(self.start_of_pause(due).0, SeqCst);
            self.resumed_at.store(now.0, SeqCst);
        }
        self.due.store(next.unwrap_or_default().0, SeqCst);
    }

    /// When the process was paused, if a request that is read now may have been waiting since.
    pub fn recent_pause(&self, now: Moment) -> Option<Moment> {
        match self.missed(now) {
            Some(due) => Some(self.start_of_pause(due)),
            None => self.pause_within(AFTERMATH, now),
        }
    }

    fn missed(&self, now: Moment) -> Option<Moment> {
        read(&self.due).filter(|&due| now > due + Self::SLACK)
    }

    /// Pauses with hardly any time between them count as one.
    fn start_of_pause(&self, due: Moment) -> Moment {
        self.pause_within(Self::SLACK, due).unwrap_or(due)
    }

    fn pause_within(&self, span: Duration, now: Moment) -> Option<Moment> {
        read(&self.resumed_at).filter(|&it| now < it + span)?;
        read(&self.paused_at)
    }
}

fn read(moment: &AtomicI64) -> Option<Moment> {
    Some(Moment(moment.load(SeqCst))).filter(|it| it.0 != 0)
}
