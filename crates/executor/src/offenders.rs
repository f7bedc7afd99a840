//! Telling the operator who is being throttled, without flooding the log about a flood.

use std::collections::BTreeSet;

use reprise_actor::{Effect, Report};
use reprise_types::{Moment, Schema, WorldId};
use reprise_world::{Output, Pause, Refusal};

use crate::limits::{MAX_REPORTED_OFFENDERS, REPORT_GAP};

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

/// Only the first refusal is put into words, since a flood is refused thousands of times.
pub(super) fn describe(output: &Output, schema: &Schema) -> impl Iterator<Item = String> {
    let calls = output.refusals.first().map(|&Refusal { reducer, caller }| {
        let name = &schema.reducer(reducer).name;
        format!("calls to `{name}` by {caller} have been taking too much of the world's time")
    });
    let timers = output.pauses.iter().map(|&Pause { reducer, .. }| {
        let name = &schema.reducer(reducer).name;
        format!("timers for `{name}` use up their budget, or are set faster than they can fire")
    });
    calls.into_iter().chain(timers)
}
