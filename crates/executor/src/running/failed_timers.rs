//! Showing a world's failed timers, and ringing the alarm for them.

use reprise_actor::{Done, Effect, FailedTimersPage, Report};
use reprise_types::{Moment, Position};

use super::Running;

impl Running {
    pub(super) fn list_failed_timers(&self, table: Option<&str>, after: Position) -> Done {
        let failed = self.world.failed_timers();
        Done::FailedTimers(Box::new(FailedTimersPage {
            position: self.world.position(),
            count: failed.count(),
            discarded: failed.discarded(),
            timers: failed.page(table, after),
        }))
    }

    /// Keeps the metrics current, and tells the node's log of what the latest entries kept or discarded.
    pub(super) fn report_failed_timers(&mut self, now: Option<Moment>, effects: &mut Vec<Effect>) {
        let failed = self.world.failed_timers();
        let (count, discarded) = (failed.count(), failed.discarded());
        let before = self.failed_timer_counts.replace((count, discarded));
        if before != Some((count, discarded)) {
            self.meter.on_failed_timers(count, discarded);
        }
        let Some(now) = now.filter(|_| !self.output.failed_timers.is_empty()) else {
            return;
        };

        let (world, schema) = (self.applied.world, self.world.tables().schema());
        if before.is_some_and(|(_, earlier)| discarded > earlier)
            && self.offenders.is_news("discarded timers", now)
        {
            effects.push(Effect::Report(Report::TimersDiscarded { world, discarded }));
        }
        for &reducer in &self.output.failed_timers {
            let reducer = &schema.reducer(reducer).name;
            if self.offenders.is_news(reducer, now) {
                let reducer = reducer.clone();
                effects.push(Effect::Report(Report::TimerFailed { world, reducer }));
            }
        }
    }
}
