//! Keeping the row of a timer whose reducer has failed, until an administrator puts it back or drops it.
//!
//! A timer's row is deleted before its reducer runs, and stays deleted if the reducer fails, or the timer
//! would fire for ever. The row may be the only record of what a player has paid, so it is moved here. A
//! repeating timer keeps its row in its own table, and so is not.

mod kept;
mod upgrading;

use std::sync::Arc;

use reprise_types::failed_timers::{
    Disposal, FailedTimer, MAX_TIMERS_PER_REQUEST, OrderResult, TimerForm, TimerOrder,
};
use reprise_types::input::Restoration;
use reprise_types::{
    Answer, Bytes, Data, ErrorCode, Failure, LogLevel, LogLine, Outcome, ReducerId, Revision,
    Table, TableId, TableKind, probe, wire,
};

pub use self::kept::{FailedTimers, KeptTimer};
use self::kept::{HashedForm, Room};
use super::{Game, Rules, never_runs, unpublished};
use crate::clock::Clock;
use crate::limits::{MAX_TIMER_MESSAGE_BYTES, RESTORED_TIMER_LEEWAY_BYTES};
use crate::{Output, World};

impl World {
    /// The timers that are kept because their reducers failed.
    pub fn failed_timers(&self) -> &FailedTimers {
        &self.game.failed_timers
    }
}

impl Game {
    /// Keeps the row of the timer whose transaction has just failed, and says so in the module's log.
    #[cold]
    pub(super) fn keep_failed_timer(
        &mut self,
        table: TableId,
        reducer: ReducerId,
        row: &[u8],
        failure: &Failure,
        clock: &Clock,
        out: &mut Output,
    ) {
        if probe::planted("failed-timer-is-lost") {
            return;
        }
        probe::reached("world: a failed timer was kept");
        let (id, name) = (
            clock.position,
            self.tables().schema().reducer(reducer).name.clone(),
        );
        let timer = FailedTimer {
            id,
            time: clock.time,
            reducer: name.clone(),
            kind: failure.kind,
            message: shortened(&failure.message),
            row: Bytes::copy_from_slice(row),
        };
        let form = form_of(self.tables().schema().table(table));
        let room = Room::of(self.limit_bytes(), clock.revision);
        let free_bytes = (self.limit_bytes()).saturating_sub(self.room(clock.revision).used_bytes);
        let burst_room = room.for_burst(free_bytes, clock.revision);
        let discarded = Arc::make_mut(&mut self.failed_timers).keep(&form, timer, room, burst_room);

        let mut message =
            format!("its row is kept as failed timer {id}; see `reprise timers list`");
        if let Some(oldest) = discarded.first() {
            let count = discarded.len();
            message += &format!(
                ". There is no more room, so {count} had to be DISCARDED, beginning with failed timer {oldest}"
            );
        }
        out.failed_timers.push(reducer);
        out.weigh(message.len());
        let logs = match out.transcript.as_mut().and_then(|it| it.last_mut()) {
            Some(transaction) => &mut transaction.logs,
            None => &mut out.logs,
        };
        logs.push(LogLine {
            position: id,
            time: clock.time,
            level: LogLevel::Warn,
            reducer: name,
            message,
        });
    }

    /// Puts failed timers back or drops them. One that cannot be put back stays, and the result says why.
    pub(crate) fn dispose_of_timers(
        &mut self,
        order: &TimerOrder,
        clock: &Clock,
        out: &mut Output,
    ) -> Answer {
        if !matches!(self.rules, Rules::Module(_)) {
            return never_runs(unpublished());
        }
        if order.ids.len() > MAX_TIMERS_PER_REQUEST {
            let problem = format!("a request may name {MAX_TIMERS_PER_REQUEST} failed timers");
            return never_runs(ErrorCode::TooLarge.because(problem));
        }
        let (mut done, mut refused): OrderResult = (0, Vec::new());
        for &id in &order.ids {
            let disposed = match (self.failed_timers.get(id), order.disposal) {
                (None, _) => Err("there is no such failed timer".to_owned()),
                (Some(_), Disposal::Drop) => Ok(()),
                (Some((form, timer)), Disposal::Retry) => {
                    self.put_timer_back(&form, &timer, clock, out)
                }
            };
            match disposed {
                Ok(()) => {
                    Arc::make_mut(&mut self.failed_timers).remove(id);
                    done += 1;
                }
                Err(reason) => refused.push((id.0, shortened(&reason))),
            }
        }
        let (position, result) = (clock.position, Ok((done, refused).to_packed().into()));
        Answer::Ran(Outcome { position, result })
    }

    /// The row keeps its due time, so it fires at the next tick. It never replaces a timer that the game has
    /// set since.
    fn put_timer_back(
        &mut self,
        form: &TimerForm,
        timer: &FailedTimer,
        clock: &Clock,
        out: &mut Output,
    ) -> Result<(), String> {
        if let Some(obstacle) = &form.obstacle {
            return Err(obstacle.clone());
        }
        let schema = self.tables().schema();
        let fits = |table: &Table| is_timers(table) && table.columns == form.columns;
        let table = schema
            .table_id(&form.table)
            .filter(|&id| fits(schema.table(id)));
        let table = table.ok_or("the module has no such table of timers")?;

        let inserted = self
            .store
            .insert(table, &timer.row)
            .map_err(|it| it.to_string());
        let allowed = inserted.and_then(|_| {
            self.check_quota(None, clock.revision)
                .map_err(|it| it.message)
        });
        match allowed {
            Ok(()) => {
                probe::reached("world: a failed timer was put back");
                self.commit(clock, out);
            }
            Err(_) => self.store.rollback(),
        }
        allowed
    }

    /// The steps that give a new world these failed timers, with about `step_bytes` of them in each.
    pub(crate) fn failed_timer_steps(&self, step_bytes: usize) -> Vec<Restoration> {
        let (mut steps, discarded) = (Vec::new(), self.failed_timers.discarded());
        for (form, timers) in self.failed_timers.groups() {
            let mut timers = timers.peekable();
            while timers.peek().is_some() {
                let mut bytes = 0;
                let step = std::iter::from_fn(|| {
                    let timer = timers.next_if(|_| bytes < step_bytes.max(1))?;
                    bytes += wire::Size::of(timer).bytes;
                    Some(FailedTimer::clone(timer))
                });
                let (form, timers) = (TimerForm::clone(form), step.collect());
                steps.push(Restoration::FailedTimers {
                    form,
                    timers,
                    discarded,
                });
            }
        }
        steps
    }

    /// Takes one of those steps, or none of it. What it brings is only its caller's word.
    pub(crate) fn restore_failed_timers(
        &mut self,
        form: &TimerForm,
        timers: &[FailedTimer],
        discarded: u64,
        revision: Revision,
    ) -> Result<(), String> {
        self.check_restoring()?;
        form.check()?;
        if !timers.iter().all(|timer| form.fits(timer)) {
            return Err("a failed timer's row does not fit its columns".to_owned());
        }
        let (form, mut kept) = (
            HashedForm::new(Arc::new(form.clone())),
            FailedTimers::clone(&self.failed_timers),
        );
        for timer in timers {
            kept.insert(&form, Arc::new(timer.clone()));
        }
        let most_bytes = Room::largest(revision).bytes + RESTORED_TIMER_LEEWAY_BYTES;
        if kept.bytes() > most_bytes {
            return Err(format!(
                "a world keeps at most {most_bytes} bytes of failed timers"
            ));
        }
        kept.set_discarded(discarded);
        self.failed_timers = Arc::new(kept);
        Ok(())
    }
}

/// The form of a live table's rows.
fn form_of(table: &Table) -> HashedForm {
    HashedForm::new(Arc::new(TimerForm {
        table: table.name.clone(),
        columns: table.columns.clone(),
        obstacle: None,
    }))
}

fn is_timers(table: &Table) -> bool {
    matches!(table.kind, TableKind::Timers { .. })
}

fn shortened(message: &str) -> String {
    message[..message.floor_char_boundary(MAX_TIMER_MESSAGE_BYTES)].to_owned()
}
