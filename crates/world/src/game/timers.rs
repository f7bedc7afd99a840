//! Timers, which are rows: finding the next, and consuming it before its reducer runs.

use std::time::Duration;

use reprise_sandbox::{Finished, HostFault};
use reprise_store::{Row, Tables};
use reprise_types::{
    Data, Identity, IndexId, Reader, ReducerId, Table, TableId, TableKind, Timestamp, Trigger,
    Type, probe, row,
};

use super::{Game, cost};
use crate::clock::Clock;
use crate::limits::{MAX_TIMER_CATCH_UP, MIN_TIMER_PERIOD, NOTABLE_WORK_US, TIMER_PAUSE_FACTOR};
use crate::{Output, Pause};

pub(crate) const ALL_TIMERS: &[Trigger] = &[Trigger::Timer, Trigger::Background];

/// The first row of a timer table.
struct Timer<'a> {
    due: Timestamp,
    /// Later than that, if its reducer is paused.
    ready: Timestamp,
    id: TableId,
    table: &'a Table,
    /// Its key in the index of due times, which ends in its primary key unless that index is unique.
    key: &'a [u8],
    index: IndexId,
    reducer: ReducerId,
    period_column: Option<u16>,
}

impl Game {
    pub(crate) fn next_timer(&self, kinds: &[Trigger]) -> Option<Timestamp> {
        self.first_timers(kinds).map(|timer| timer.ready).min()
    }

    /// Fires the first timer of these kinds, if it is due. Its reducer gets the row as it was, and finds it
    /// already deleted or advanced. That step stands even if the reducer fails, or a failing timer
    /// would fire for ever.
    pub(crate) fn fire_timer(
        &mut self,
        kinds: &[Trigger],
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Option<Finished>, HostFault> {
        let ready = self.first_timers(kinds).filter(|it| it.ready <= clock.time);
        let Some(timer) = ready.min_by_key(|timer| (timer.due, timer.id)) else {
            return Ok(None);
        };
        let is_overdue = clock.time.since(timer.due) > MAX_TIMER_CATCH_UP;
        let backlog = is_overdue.then(|| self.count_timers());
        let (id, reducer, row) = (timer.id, timer.reducer, timer.row(self.tables()));

        if let Some(advanced) = timer.advanced(&row, clock.time) {
            let updated = self.store.update(id, &advanced);
            updated.expect("a due time is in no key or unique index");
        } else {
            let mut key = Vec::new();
            timer.table.write_key(&mut key, IndexId::PRIMARY, &row);
            self.store.delete(id, &key);
        }
        self.keep(out);

        if probe::planted("timer-fires-twice") && clock.position.0.is_multiple_of(4) {
            self.run(reducer, &row, (Identity::WORLD, None), clock, out)?;
        }
        let finished = self.run(reducer, &row, (Identity::WORLD, None), clock, out)?;
        let has_bred = backlog.is_some_and(|before| self.count_timers() > before);
        if has_bred {
            probe::reached("world: an overdue timer breeds");
        }
        if has_bred || cost(reducer, Identity::WORLD, &finished).is_some_and(|it| it.exhausted) {
            self.pause_timers(reducer, finished.work_us, clock, out);
        }
        Ok(Some(finished))
    }

    /// Lets other reducers' timers pass. The scheduler cannot, since a tick names no reducer.
    fn pause_timers(&mut self, reducer: ReducerId, work_us: u32, clock: &Clock, out: &mut Output) {
        let pause_us = u64::from(work_us.max(NOTABLE_WORK_US)) * TIMER_PAUSE_FACTOR;
        let (position, until) = (clock.position, clock.time + Duration::from_micros(pause_us));
        self.limits.paused_until.insert(reducer, until);
        out.pauses.push(Pause {
            position,
            reducer,
            until,
        });
    }

    fn count_timers(&self) -> u64 {
        let lengths = self
            .first_timers(ALL_TIMERS)
            .map(|it| self.tables().len(it.id));
        lengths.sum()
    }

    /// Each table's least by due time, and then by primary key.
    fn first_timers(&self, kinds: &[Trigger]) -> impl Iterator<Item = Timer<'_>> {
        let tables = self.tables();
        let is_running = self.is_published() && !self.is_paused();
        let running = (tables.schema().tables.iter()).take_while(move |_| is_running);
        let firsts = (0..).map(TableId).zip(running);
        firsts.filter_map(move |(id, table)| {
            let TableKind::Timers {
                reducer,
                due,
                every,
            } = table.kind
            else {
                return None;
            };
            if !kinds.contains(&tables.schema().reducer(reducer).trigger) {
                return None;
            }
            let (index, key) = (due, tables.first_key(id, due)?);
            let due = Timestamp::unpack(&mut Reader::new(key)).expect("the schema was checked");
            let paused_until = self.limits.paused_until.get(&reducer);
            Some(Timer {
                due,
                ready: paused_until.map_or(due, |&until| due.max(until)),
                id,
                table,
                key,
                index,
                reducer,
                period_column: every,
            })
        })
    }
}

impl Timer<'_> {
    fn row(&self, tables: &Tables) -> Row {
        let row = match self.table.indexes[usize::from(self.index.0)].unique {
            true => tables.get_by(self.id, self.index, self.key),
            false => tables.get(self.id, &self.key[size_of::<Timestamp>()..]),
        };
        row.expect("an index names only rows that exist").into()
    }

    /// The row with its next due time, if it repeats.
    fn advanced(&self, row: &[u8], now: Timestamp) -> Option<Vec<u8>> {
        let next = next_due(self.due, self.period(row)?, now);
        let due_column = self.table.indexes[usize::from(self.index.0)].columns[0];
        let mut advanced = Vec::with_capacity(row.len());
        for (place, value) in (0..).zip(row::columns(&self.table.columns, row)) {
            match place == due_column {
                true => next.pack(&mut advanced),
                false => advanced.extend_from_slice(value),
            }
        }
        Some(advanced)
    }

    fn period(&self, row: &[u8]) -> Option<Duration> {
        let place = self.period_column?;
        match self.table.columns[usize::from(place)].ty {
            Type::Duration => Some(read(self.table, row, place)),
            _ => read(self.table, row, place),
        }
    }
}

fn read<T: Data>(table: &Table, row: &[u8], place: u16) -> T {
    T::from_packed(row::column(&table.columns, row, place)).expect("the schema was checked")
}

/// Always a whole number of periods after `due`, so lateness never becomes drift.
fn next_due(due: Timestamp, period: Duration, now: Timestamp) -> Timestamp {
    let period = period.max(MIN_TIMER_PERIOD);
    if now.since(due) <= MAX_TIMER_CATCH_UP {
        return due + period;
    }
    probe::reached("world: a timer was too late to catch up");
    let into_period = u128::from(now.0.abs_diff(due.0)) % period.as_micros();
    now + (period - Duration::from_micros(into_period as u64))
}
