//! Timers, which are rows: finding the next, and consuming it before its reducer runs.

use std::time::Duration;

use reprise_sandbox::{Finished, HostFault};
use reprise_store::{Direction, KeyRange};
use reprise_types::{
    Data, Identity, IndexId, ReducerId, Table, TableId, TableKind, Timestamp, Type, probe, row,
};

use super::Game;
use crate::Output;
use crate::clock::Clock;
use crate::limits::{MAX_TIMER_CATCH_UP, MIN_TIMER_PERIOD};

/// The first row of a timer table.
struct Timer<'a> {
    due: Timestamp,
    id: TableId,
    table: &'a Table,
    row: &'a [u8],
    reducer: ReducerId,
    due_column: u16,
    period_column: Option<u16>,
}

impl Game {
    pub(crate) fn next_timer(&self) -> Option<Timestamp> {
        self.first_timer().map(|timer| timer.due)
    }

    /// Fires the first timer, if it is due. Its reducer gets the row as it was, and finds it
    /// already deleted or advanced. That step stands even if the reducer fails, or a failing timer
    /// would fire for ever.
    pub(crate) fn fire_timer(
        &mut self,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Option<Finished>, HostFault> {
        let Some(timer) = self.first_timer().filter(|it| it.due <= clock.time) else {
            return Ok(None);
        };
        let (id, reducer, row) = (timer.id, timer.reducer, timer.row.to_vec());

        if let Some(advanced) = timer.advanced(clock.time) {
            let updated = self.store.update(id, &advanced);
            updated.expect("a due time is in no key or unique index");
        } else {
            let mut key = Vec::new();
            timer.table.write_key(&mut key, IndexId::PRIMARY, &row);
            self.store.delete(id, &key);
        }
        self.store.commit(&mut out.changes);

        if probe::planted("timer-fires-twice") && clock.position.0.is_multiple_of(4) {
            self.run(reducer, &row, Identity::WORLD, clock, out)?;
        }
        self.run(reducer, &row, Identity::WORLD, clock, out)
            .map(Some)
    }

    /// The least by due time, then by table, then by primary key.
    fn first_timer(&self) -> Option<Timer<'_>> {
        let tables = self.tables();
        let firsts = (0..).map(TableId).zip(&tables.schema().tables);
        let firsts = firsts.filter_map(|(id, table)| {
            let TableKind::Timers {
                reducer,
                due,
                every,
            } = table.kind
            else {
                return None;
            };
            let row = (tables.scan(id, due, &KeyRange::all(), Direction::Forward)).next()?;
            let due_column = table.indexes[usize::from(due.0)].columns[0];
            Some(Timer {
                due: read(table, row, due_column),
                id,
                table,
                row,
                reducer,
                due_column,
                period_column: every,
            })
        });
        firsts.min_by_key(|timer| (timer.due, timer.id))
    }
}

impl Timer<'_> {
    /// The row with its next due time, if it repeats.
    fn advanced(&self, now: Timestamp) -> Option<Vec<u8>> {
        let next = next_due(self.due, self.period()?, now);
        let mut advanced = Vec::with_capacity(self.row.len());
        for (place, value) in (0..).zip(row::columns(&self.table.columns, self.row)) {
            match place == self.due_column {
                true => next.pack(&mut advanced),
                false => advanced.extend_from_slice(value),
            }
        }
        Some(advanced)
    }

    fn period(&self) -> Option<Duration> {
        let place = self.period_column?;
        match self.table.columns[usize::from(place)].ty {
            Type::Duration => Some(read(self.table, self.row, place)),
            _ => read(self.table, self.row, place),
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
