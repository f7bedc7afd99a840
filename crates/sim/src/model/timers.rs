//! Timers coming due.

use std::rc::Rc;
use std::time::Duration;

use reprise_types::{Features, Identity, ReducerId, TableId, TableKind, Timestamp, Trigger, Value};
use reprise_world::limits::{
    MAX_ORDERED_TIMERS, MAX_TICK_STEPS, MAX_TIMER_CATCH_UP, MIN_TIMER_PERIOD,
};

use super::failed_timers::FailedTimer;
use super::state::FiredTimer;
use super::{Model, Row, Source};

struct Timer {
    due: Timestamp,
    period: Option<Duration>,
    table: TableId,
    row: Row,
    due_column: usize,
    reducer: ReducerId,
}

impl Model {
    /// Fires up to `most` timers that are due, of `only` one kind or of both. Each is consumed whatever its reducer then does.
    pub(super) fn fire_timers(&mut self, only: Option<Trigger>, most: u32) {
        let (at_start, passes) = (
            self.due_timers(only),
            Features::at(self.revision).timers_pass_a_burst,
        );
        let bursts = at_start
            .chunk_by(|a, b| a.table == b.table)
            .filter(|it| passes && it.len() > MAX_ORDERED_TIMERS);
        let mut bursts = Vec::from_iter(bursts.map(|it| it[0].table));
        for step in 0..most {
            // The model meters nothing, so it knows only of the half of a tick that is counted in steps.
            let is_for_all = !Features::at(self.revision).only_ticks_pass_a_burst;
            let comes_first = |timer: &Timer| {
                step < MAX_TICK_STEPS / 2
                    && !bursts.is_empty()
                    && !bursts.contains(&timer.table)
                    && (is_for_all || timer.period.is_some_and(|it| it <= MAX_TIMER_CATCH_UP))
            };
            let mut timers = self.due_timers(only);
            timers.retain(|it| {
                self.paused_until
                    .get(&it.reducer)
                    .is_none_or(|&at| at <= self.time)
            });
            let Some(timer) = timers
                .into_iter()
                .min_by_key(|it| (!comes_first(it), it.due))
            else {
                return;
            };
            if !is_for_all && !comes_first(&timer) {
                bursts.clear();
            }
            let bytes_before = self.state.bytes();
            match timer.period {
                Some(period) => {
                    let mut advanced = timer.row.to_vec();
                    let next_due = Value::Timestamp(self.next_due(&timer, period));
                    advanced[timer.due_column] = next_due.clone();
                    let updated = self.state.update(timer.table, advanced);
                    updated.expect("the timer was just read");
                    let fired = FiredTimer {
                        table: timer.table,
                        row: timer.row.clone(),
                        due_column: timer.due_column,
                        next_due,
                    };
                    let keeps_advance = Features::at(self.revision).fired_rows_keep_their_advance;
                    self.state.fired = keeps_advance.then(|| Rc::new(fired));
                }
                None => {
                    let key = self.state.key(timer.table, &timer.row);
                    self.state.delete(timer.table, &key);
                }
            }

            let schema = self.state.schema().clone();
            let argument = [Value::Struct(timer.row.to_vec())];
            let reducer = schema.reducer(timer.reducer);
            if Features::at(self.revision).tracks_firing_timer {
                self.step.freed_bytes = bytes_before - self.state.bytes();
            }
            if let Err(kind) = self.run(reducer, &argument, Identity::WORLD, Source::World)
                && timer.period.is_none()
                && Features::at(self.revision).keeps_failed_timers
            {
                let (table, row) = (schema.table(timer.table).name.clone(), timer.row);
                (self.failed_timers).insert(self.position, FailedTimer { table, row, kind });
            }
            (self.step.freed_bytes, self.state.fired) = (0, None);
        }
    }

    /// Whether the world will go on changing with no one calling it.
    pub(crate) fn has_timers(&self) -> bool {
        let mut tables = (0..).map(TableId).zip(&self.state.schema().tables);
        tables.any(|(table, declared)| {
            matches!(declared.kind, TableKind::Timers { .. }) && !self.state.rows(table).is_empty()
        })
    }

    /// In order of table, and then of key.
    fn due_timers(&self, only: Option<Trigger>) -> Vec<Timer> {
        let mut timers = Vec::new();
        for (table, declared) in (0..).map(TableId).zip(&self.state.schema().tables) {
            let TableKind::Timers {
                reducer,
                due,
                every,
            } = declared.kind
            else {
                continue;
            };
            let due_column = usize::from(declared.indexes[usize::from(due.0)].columns[0]);
            timers.extend(self.state.rows(table).iter().map(|row| Timer {
                due: match row[due_column] {
                    Value::Timestamp(due) => due,
                    _ => unreachable!("the schema was checked"),
                },
                period: every.and_then(|column| period(&row[usize::from(column)])),
                table,
                row: row.clone(),
                due_column,
                reducer,
            }));
        }
        timers.retain(|it| it.due <= self.time);
        let schema = self.state.schema();
        timers.retain(|it| only.is_none_or(|kind| schema.reducer(it.reducer).trigger == kind));
        timers
    }

    /// One period on, unless the timer is so late that it skips to the first beat after now.
    fn next_due(&self, timer: &Timer, period: Duration) -> Timestamp {
        let period = period.max(MIN_TIMER_PERIOD).as_micros() as i128;
        let lateness = i128::from(self.time.0) - i128::from(timer.due.0);
        let beats = match lateness > MAX_TIMER_CATCH_UP.as_micros() as i128 {
            true => lateness / period + 1,
            false => 1,
        };
        let next = i128::from(timer.due.0) + beats * period;
        Timestamp(next.try_into().unwrap_or(i64::MAX))
    }
}

fn period(value: &Value) -> Option<Duration> {
    match value {
        Value::Duration(span) => Some(*span),
        Value::Option(Some(inner)) => period(inner),
        _ => None,
    }
}
