//! Timers, which are rows: finding the next, and consuming it before its reducer runs.

use std::cell::Cell;
use std::time::Duration;

use reprise_sandbox::{Finished, HostFault};
use reprise_store::{Change, Direction, FiredTimer, KeyRange, Row, Store, Tables};
use reprise_types::{
    Data, Features, Identity, IndexId, Reader, ReducerId, Schema, Table, TableId, TableKind,
    Timestamp, Trigger, Type, probe, row,
};

use super::{Game, Rules, cost};
use crate::clock::Clock;
use crate::limits::{
    MAX_IDLE_ROW_BYTES, MAX_ORDERED_TIMERS, MAX_TIMER_CATCH_UP, MIN_TIMER_PERIOD, NOTABLE_WORK_US,
    TIMER_PAUSE_FACTOR, TIMERS_WARMED_AHEAD,
};
use crate::{Output, Pause};

pub(crate) const ALL_TIMERS: &[Trigger] = &[Trigger::Timer, Trigger::Background];

/// What a schema says of a table whose rows are timers.
pub(super) struct TimerTable {
    id: TableId,
    /// The index of due times.
    index: IndexId,
    reducer: ReducerId,
    trigger: Trigger,
    period_column: Option<u16>,
    /// How many of its first rows have been brought into the cache. It is no part of the state.
    warm_rows: Cell<usize>,
    /// Another table in which its reducer has written the row with the timer's primary key. Nor is this.
    companion: Cell<Option<TableId>>,
}

/// A timer while its reducer runs.
pub(super) struct Firing {
    /// How much of the quota its row used, if that was deleted.
    pub(super) freed_bytes: i64,
    /// Its table and when it was due, if it is overdue.
    overdue: Option<(TableId, Timestamp)>,
    /// Whether its reducer has [closed a circle](super::Relapses) of timers that are due no later than that.
    has_relapsed: bool,
}

/// A row of a timer table.
#[derive(Clone, Copy)]
struct Timer<'a> {
    due: Timestamp,
    table: &'a TimerTable,
    place: Place<'a>,
}

#[derive(Clone, Copy)]
enum Place<'a> {
    /// A key in the index of due times, which ends in the primary key unless that index is unique.
    Key(&'a [u8]),
    Row(&'a [u8]),
}

impl TimerTable {
    pub(super) fn all_of(schema: &Schema) -> Vec<Self> {
        let tables = (0..).map(TableId).zip(&schema.tables);
        let timer_table = |(id, table): (_, &Table)| match table.kind {
            TableKind::Timers {
                reducer,
                due,
                every,
            } => Some(Self {
                id,
                index: due,
                reducer,
                trigger: schema.reducer(reducer).trigger,
                period_column: every,
                warm_rows: Cell::new(0),
                companion: Cell::new(None),
            }),
            _ => None,
        };
        tables.filter_map(timer_table).collect()
    }

    fn due_column(&self, table: &Table) -> u16 {
        table.indexes[usize::from(self.index.0)].columns[0]
    }

    fn period(&self, table: &Table, row: &[u8]) -> Option<Duration> {
        let place = self.period_column?;
        match table.columns[usize::from(place)].ty {
            Type::Duration => Some(read(table, row, place)),
            _ => read(table, row, place),
        }
    }

    /// Looks up the rows of the next several timers side by side, which takes little longer than one alone.
    fn warm(&self, tables: &Tables, now: Timestamp) {
        if self.warm_rows.get() == 0 {
            let is_soon = |key: &[u8]| due_in(key) <= now + TIMERS_WARMED_AHEAD;
            let others = self.companion.get().into_iter();
            (self.warm_rows).set(tables.warm_first_rows((self.id, self.index), others, is_soon));
        }
        self.warm_rows.update(|rows| rows.saturating_sub(1));
    }
}

impl Game {
    /// Starts to fetch each table's first timer, which a tick and the node both ask for.
    #[inline]
    pub(crate) fn warm_timers(&self) {
        for table in self.timer_tables() {
            self.tables().warm_first_key(table.id, table.index);
        }
    }

    /// Takes the changes of one firing, of which the first is to the timer's own row.
    fn note_companion(&self, changes: &[Change]) {
        let Some((own, others)) = changes.split_first() else {
            return;
        };
        let table = self.timer_tables().iter().find(|it| it.id == own.table);
        let other = (others.iter()).find(|it| it.table != own.table && it.key == own.key);
        if let Some((table, other)) = table.zip(other) {
            table.companion.set(Some(other.table));
        }
    }

    pub(crate) fn next_timer(&self, kinds: &[Trigger]) -> Option<Timestamp> {
        self.first_timers(kinds)
            .map(|timer| self.ready_at(timer))
            .min()
    }

    /// When the first of the ordinary timers that these changes have written is due.
    pub(crate) fn first_due_among(&self, changes: &[Change]) -> Option<Timestamp> {
        let schema = self.tables().schema();
        let due = |change: &Change| {
            let table = schema.tables.get(usize::from(change.table.0))?;
            let TableKind::Timers { reducer, due, .. } = table.kind else {
                return None;
            };
            let row = (change.after.as_deref())
                .filter(|_| schema.reducer(reducer).trigger == Trigger::Timer)?;
            Some(read(
                table,
                row,
                table.indexes[usize::from(due.0)].columns[0],
            ))
        };
        changes.iter().filter_map(due).min()
    }

    /// Each comes with its index of due times.
    pub(super) fn tables_with_timers_due(
        &self,
        kinds: &[Trigger],
        now: Timestamp,
    ) -> impl Iterator<Item = (TableId, IndexId)> {
        let due = self.first_timers(kinds).filter(move |it| it.due <= now);
        due.map(|it| (it.table.id, it.table.index))
    }

    /// Empties `bursts` once no tick is left to pass them, since looking for one is costly.
    fn timer_to_fire(
        &self,
        kinds: &[Trigger],
        bursts: &mut Vec<TableId>,
        clock: &Clock,
    ) -> Option<Timer<'_>> {
        let ready = || (self.first_timers(kinds)).filter(|&it| self.ready_at(it) <= clock.time);
        // Of those that tie, the first is taken, which has the lowest table id.
        if !bursts.is_empty() && Features::at(clock.revision).only_ticks_pass_a_burst {
            let others = ready().filter(|it| !bursts.contains(&it.table.id));
            let ticks = others.filter_map(|it| self.first_tick(it.table, clock.time));
            match ticks.min_by_key(|it| it.due) {
                None => bursts.clear(),
                tick => return tick,
            }
        }
        ready().min_by_key(|it| (bursts.contains(&it.table.id), it.due))
    }

    /// A table's first timer that is due, and repeats so often that it would skip periods if it were too late to catch up.
    fn first_tick<'a>(&'a self, table: &'a TimerTable, now: Timestamp) -> Option<Timer<'a>> {
        table.period_column?;
        let declared = self.tables().schema().table(table.id);
        let rows =
            (self.tables()).scan(table.id, table.index, &KeyRange::all(), Direction::Forward);
        let timers = rows.take(MAX_ORDERED_TIMERS);
        let (due, row) = timers
            .map(|row| (read(declared, row, table.due_column(declared)), row))
            .take_while(|&(due, _)| now >= due)
            .find(|it| (table.period(declared, it.1)).is_some_and(|it| it <= MAX_TIMER_CATCH_UP))?;
        let place = Place::Row(row);
        Some(Timer { due, table, place })
    }

    /// Fires the first timer of these kinds, if it is due. A game's tick passes those of the tables in `bursts`.
    /// Its reducer gets the row as it was, and finds it
    /// already deleted or advanced. Writing it back does not undo an advance. That step stands even if the reducer fails, or a failing timer
    /// would fire for ever. A row that is deleted is then kept among the failed timers.
    pub(crate) fn fire_timer(
        &mut self,
        kinds: &[Trigger],
        bursts: &mut Vec<TableId>,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Option<Finished>, HostFault> {
        let Some(timer) = self.timer_to_fire(kinds, bursts, clock) else {
            return Ok(None);
        };
        let lateness = clock.time.since(timer.due);
        let is_overdue = lateness > MAX_TIMER_CATCH_UP;
        let backlog = is_overdue.then(|| self.count_timers());
        let TimerTable { id, reducer, .. } = *timer.table;
        let table = self.tables().schema().table(id);
        timer.table.warm(self.tables(), clock.time);
        let first_change = out.changes.len();
        let row = Row::from(timer.row(table, &self.store));
        let mut scratch = self.scratch.take();

        let next_due = timer.advance(table, &row, clock.time, &mut scratch);
        let (repeats, due_column) = (next_due.is_some(), timer.table.due_column(table));
        let overdue = is_overdue.then_some((id, timer.due));
        if repeats {
            let updated = self.store.update(id, &scratch);
            updated.expect("a due time is in no key or unique index");
        } else {
            table.write_key(&mut scratch, IndexId::PRIMARY, &row);
            self.store.delete(id, &scratch);
        }
        let firing = Firing {
            freed_bytes: -self.growth(clock.revision),
            overdue,
            has_relapsed: false,
        };
        scratch.clear();
        scratch.shrink_to(MAX_IDLE_ROW_BYTES);
        self.scratch.set(scratch);
        self.keep(clock, out);

        if probe::planted("timer-fires-twice") && clock.position.0.is_multiple_of(4) {
            self.run(reducer, &row, (Identity::WORLD, None), clock, out)?;
        }
        self.firing = (Features::at(clock.revision).tracks_firing_timer).then_some(firing);
        let keeps_advance = Features::at(clock.revision).fired_rows_keep_their_advance
            && !probe::planted("write-back-rewinds-a-timer");
        let fired = next_due
            .filter(|_| keeps_advance)
            .map(|next_due| FiredTimer {
                table: id,
                row: row.clone(),
                due_column,
                next_due,
            });
        self.store.set_fired_timer(fired);
        let finished = self.run(reducer, &row, (Identity::WORLD, None), clock, out)?;
        self.store.set_fired_timer(None);
        self.note_companion(out.changes.get(first_change..).unwrap_or_default());
        if let Err(failure) = &finished.result
            && !repeats
            && Features::at(clock.revision).keeps_failed_timers
        {
            self.keep_failed_timer(id, reducer, &row, failure, clock, out);
        }
        let has_relapsed = self.firing.take().is_some_and(|it| it.has_relapsed);
        let has_bred = has_relapsed || backlog.is_some_and(|before| self.count_timers() > before);
        if has_bred {
            probe::reached("world: an overdue timer breeds");
        }
        if has_bred || cost(reducer, Identity::WORLD, &finished).is_some_and(|it| it.exhausted) {
            self.pause_timers(reducer, finished.work_us, clock, out);
        }
        if repeats {
            self.rest_job((id, reducer), &row, clock);
            out.note_repeat((id, reducer), row, lateness, &finished);
        }
        Ok(Some(finished))
    }

    /// Reads the writes of a transaction that is about to commit.
    #[inline]
    pub(super) fn look_for_relapse(&mut self) {
        let Some(firing) = &mut self.firing else {
            return;
        };
        let Some((id, due)) = firing.overdue else {
            return;
        };
        let schema = self.store.tables().schema();
        let sets_timer = |change: &&Change| {
            let table = schema.table(change.table);
            let TableKind::Timers { due: index, .. } = table.kind else {
                return false;
            };
            let column = table.indexes[usize::from(index.0)].columns[0];
            let bound = self.relapses.bound(id, due, change.table);
            let is_due = |row: &[u8]| read::<Timestamp>(table, row, column) <= bound;
            change.after.as_deref().is_some_and(is_due)
                && !change.before.as_deref().is_some_and(is_due)
        };
        let targets = self.store.pending().iter().filter(sets_timer);
        let targets = targets.map(|change| change.table).collect();
        firing.has_relapsed = self.relapses.note(id, due, &targets);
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
            .map(|it| self.tables().len(it.table.id));
        lengths.sum()
    }

    /// When it is due, or later if its reducer is paused.
    fn ready_at(&self, timer: Timer<'_>) -> Timestamp {
        let paused_until = self.limits.paused_until.get(&timer.table.reducer);
        paused_until.map_or(timer.due, |&until| timer.due.max(until))
    }

    /// Each table's least by due time, and then by primary key.
    #[inline]
    fn first_timers(&self, kinds: &[Trigger]) -> impl Iterator<Item = Timer<'_>> {
        let running = self
            .timer_tables()
            .iter()
            .filter(|table| kinds.contains(&table.trigger));
        running.filter_map(|table| {
            let key = self.tables().first_key(table.id, table.index)?;
            let (due, place) = (due_in(key), Place::Key(key));
            Some(Timer { due, table, place })
        })
    }

    /// There are none while no timer may fire.
    #[inline]
    fn timer_tables(&self) -> &[TimerTable] {
        match &self.rules {
            Rules::Module(live) if !live.is_paused => &live.timer_tables,
            _ => &[],
        }
    }
}

impl<'a> Timer<'a> {
    fn row(&self, table: &Table, store: &'a Store) -> &'a [u8] {
        let TimerTable { id, index, .. } = *self.table;
        let row = match (self.place, table.indexes[usize::from(index.0)].unique) {
            (Place::Row(row), _) => Some(row),
            (Place::Key(key), true) => store.get_by(id, index, key),
            (Place::Key(key), false) => {
                store.get_by(id, IndexId::PRIMARY, &key[size_of::<Timestamp>()..])
            }
        };
        row.expect("an index names only rows that exist")
    }

    /// Writes the row with its next due time, if it repeats, and returns that time.
    fn advance(
        &self,
        table: &Table,
        row: &[u8],
        now: Timestamp,
        out: &mut Vec<u8>,
    ) -> Option<Timestamp> {
        let next = next_due(self.due, self.table.period(table, row)?, now);
        let due = row::column(&table.columns, row, self.table.due_column(table));
        let start = due.as_ptr().addr() - row.as_ptr().addr();
        out.extend_from_slice(&row[..start]);
        next.pack(out);
        out.extend_from_slice(&row[start + due.len()..]);
        Some(next)
    }
}

/// The time that a key of an index of due times starts with.
#[inline]
fn due_in(key: &[u8]) -> Timestamp {
    Timestamp::unpack(&mut Reader::new(key)).expect("the schema was checked")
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
