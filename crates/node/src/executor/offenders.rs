//! Telling the operator who is being throttled, without flooding the log about a flood.

use std::collections::BTreeSet;

use reprise_types::{Moment, Schema, WorldId};
use reprise_world::{Bar, Party};

use crate::limits::{MAX_REPORTED_OFFENDERS, REPORT_GAP};
use crate::{Effect, Report};

#[derive(Default)]
pub(super) struct Offenders {
    reported: BTreeSet<String>,
    forget_at: Moment,
}

impl Offenders {
    pub(super) fn report(
        &mut self,
        world: WorldId,
        offence: String,
        now: Moment,
    ) -> Option<Effect> {
        if now >= self.forget_at {
            self.reported.clear();
            self.forget_at = now + REPORT_GAP;
        }
        let is_news =
            self.reported.len() < MAX_REPORTED_OFFENDERS && self.reported.insert(offence.clone());
        is_news.then_some(Effect::Report(Report::Throttled { world, offence }))
    }
}

pub(super) fn describe(bar: &Bar, schema: &Schema) -> String {
    let reducer = &schema.reducer(bar.reducer).name;
    let subject = match bar.party {
        Party::Caller(caller) => format!("calls to `{reducer}` by {caller}"),
        Party::Regulars => format!("calls to `{reducer}`"),
        Party::Greedy => format!("calls to `{reducer}` by those who have called it most"),
        Party::Newcomers => format!("calls to `{reducer}` by newcomers"),
        Party::Timers => format!("timers for `{reducer}`"),
    };
    format!("{subject} {}", bar.cause.describe())
}
