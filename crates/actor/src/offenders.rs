//! Telling the operator who is being throttled, without flooding the log about a flood.

use std::collections::BTreeSet;

use reprise_types::{Moment, WorldId};

use crate::limits::{MAX_REPORTED_OFFENDERS, REPORT_GAP};
use crate::{Effect, Report};

/// What has lately been reported of one world.
#[derive(Default)]
pub struct Offenders {
    reported: BTreeSet<String>,
    forget_at: Moment,
}

impl Offenders {
    /// Returns a report, unless there has been one like it, or too many.
    pub fn report(&mut self, world: WorldId, offence: String, now: Moment) -> Option<Effect> {
        (self.is_news(&offence, now))
            .then_some(Effect::Report(Report::Throttled { world, offence }))
    }

    /// Whether a subject is worth a report, since there has lately been none on it, and not too many others.
    pub fn is_news(&mut self, subject: &str, now: Moment) -> bool {
        if now >= self.forget_at {
            self.reported.clear();
            self.forget_at = now + REPORT_GAP;
        }
        self.reported.len() < MAX_REPORTED_OFFENDERS && self.reported.insert(subject.to_owned())
    }
}
