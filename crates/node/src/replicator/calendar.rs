//! Watching this node's calendar: the alarm while a leap is withheld, and an operator's word that ends it.

use std::time::Duration;

use reprise_actor::{Effect, Now, Report};
use reprise_types::{Error, ErrorCode, Timestamp};

use super::Replicator;
use crate::commit::time::MAX_STEP;

impl Replicator {
    pub(super) fn review_calendar(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let host = &mut self.host;
        let peers = host.peers.linked();
        let readings = peers.filter_map(|it| host.peers.vetted_calendar(it, now.steady));
        host.calendar.observe(now, readings);

        let withheld_s = host.calendar.trust(now).withheld.as_secs();
        let gauge = &host.process.metrics.calendar_withheld_s;
        let before_s = gauge.get();
        if before_s != withheld_s {
            gauge.set(withheld_s);
        }
        match (before_s, withheld_s) {
            (0, 1..) => effects.push(Effect::Report(Report::ClockLeap(withheld_s))),
            (1.., 0) => effects.push(Effect::Report(Report::ClockTrusted)),
            _ => {}
        }
    }

    /// An operator says that it is about `time`. Returns the leap that was withheld until now.
    ///
    /// The word holds only for a calendar that agrees with it, so a late request accepts no later leap.
    pub(super) fn accept_calendar(&mut self, time: Timestamp, now: Now) -> Result<Duration, Error> {
        let (ahead, behind) = (now.wall.since(time), time.since(now.wall));
        if ahead.max(behind) > MAX_STEP {
            let side = if ahead > behind { "ahead of" } else { "behind" };
            return Err(ErrorCode::Malformed.because(format!(
                "this node's clock is {} s {side} the time that was given; set whichever is wrong",
                ahead.max(behind).as_secs()
            )));
        }
        let withheld = self.host.calendar.trust(now).withheld;
        self.host.calendar.accept(now);
        Ok(withheld)
    }
}
