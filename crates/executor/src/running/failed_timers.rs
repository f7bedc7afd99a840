//! Showing a world's failed timers, and ringing the alarm for them.

use reprise_actor::{Done, Effect, FailedTimersPage, Report};
use reprise_types::{IndexId, Moment, Position, TableId, TableKind};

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

    /// Keeps the figures of repeating timers current, and tells the node's log of one that keeps failing.
    pub(super) fn report_repeats(&mut self, effects: &mut Vec<Effect>) {
        if self.output.repeats.is_empty() && !self.may_have_failing_repeats {
            return;
        }
        let (world, tables) = (self.applied.world, self.world.tables());
        let mut repeats = self.meter.repeats();
        let news = repeats.add(tables.schema(), &self.output, self.world.time());
        // The figures may be from before the state was replaced, with another module's tables.
        let exists = |table: TableId, key: &[u8]| {
            let declared = tables.schema().tables.get(usize::from(table.0));
            declared.is_some_and(|it| matches!(it.kind, TableKind::Timers { .. }))
                && tables.get_by(table, IndexId::PRIMARY, key).is_some()
        };
        self.may_have_failing_repeats = repeats.retain(exists);
        for (reducer, error) in news {
            if (self.waiting_since).is_some_and(|now| {
                self.offenders
                    .is_news(&format!("repeats of {reducer}"), now)
            }) {
                let problem = format!("a repeating timer of `{reducer}` keeps failing: {error:?}");
                effects.push(Effect::Report(Report::TimerKeepsFailing { world, problem }));
            }
        }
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
