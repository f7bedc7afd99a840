//! The half of a world that the game can see: its tables, and the rules that change them one
//! transaction at a time.

mod added_rows;
mod admission;
mod edits;
mod failed_timers;
mod former;
mod import;
mod limits;
mod outside;
mod publish;
mod quota;
mod relapses;
mod restoring;
mod retired;
#[cfg(debug_assertions)]
mod sabotage;
mod scout;
mod signatures;
mod timer_bursts;
pub(crate) mod timers;
mod trace;
mod upgrade;
mod writes;

use std::cell::Cell;
use std::sync::Arc;

use reprise_sandbox::{
    CallContext, DEFAULT_BUDGET_US, DEFAULT_CEILING_US, Emitted, Ending, Finished, HostFault,
    Instance, Runtime,
};
use reprise_store::{IndexPredicate, Store, Tables, Trail, prefetch};
use reprise_types::input::Invocation;
use reprise_types::upgrade::Declarations;
use reprise_types::{
    Answer, Bytes, Digest, Error, ErrorCode, Failure, FailureKind, Identity, LogLevel, LogLine,
    Outcome, Position, Reducer, ReducerId, SessionId, Signature, TableId, Trigger, probe,
};
use serde::{Deserialize, Serialize};

pub use self::admission::Admission;
pub use self::failed_timers::{FailedTimers, KeptTimer};
pub(crate) use self::former::FormerReducers;
pub use self::import::import_columns;
pub(crate) use self::limits::Limits;
pub use self::quota::QuotaUsage;
pub(crate) use self::relapses::Relapses;
pub use self::restoring::BEING_RESTORED;
pub(crate) use self::restoring::in_steps;
pub(crate) use self::retired::Retired;
pub use self::scout::{ScoutRunner, ScoutView};
use self::signatures::Signed;
use self::timers::{Firing, TimerTable};
pub(crate) use self::trace::Trace;
pub use self::upgrade::Candidate;
pub(crate) use self::upgrade::DraftRoom;
pub(crate) use self::upgrade::FrozenUpgrades;
use self::upgrade::Upgrades;
use crate::clock::Clock;
use crate::fingerprint::Fingerprint;
use crate::limits::{MAX_REFUSAL_BYTES, NOTABLE_WORK_US};
use crate::{Cost, Footprint, Output, Run, Transaction};
use reprise_directory as directory;

pub(crate) struct Game {
    runtime: Arc<Runtime>,
    store: Box<Store>,
    rules: Rules,
    /// Empty between transactions.
    emitted: Emitted,
    /// Room for a timer's next row, or its key.
    scratch: Cell<Vec<u8>>,
    /// The timer whose reducer is running.
    firing: Option<Firing>,
    /// The world whose timer has caused the message or the outcome whose reducer is running.
    timer_of: Option<reprise_types::WorldId>,
    /// Only a replay asks for these, and they are no part of the state.
    pub(crate) dealings: Option<Box<crate::outside::Dealings>>,
    /// The largest result that the present input may have. It is taken if one is undone for being larger.
    pub(crate) result_room: Option<usize>,
    /// The packed `Option<Account>` that the present input has brought.
    pub(crate) account: Option<Bytes>,
    /// Whether a signed-in player whose account is not in the log has a blank one. Only a replay with another module sets it.
    pub(crate) assumes_accounts: bool,
    /// No reducer can see these, so they are hashed with the receipts.
    pub(crate) limits: Limits,
    pub(crate) relapses: Relapses,
    /// A snapshot shares them, and the next failure copies their pointers.
    pub(crate) failed_timers: Arc<FailedTimers>,
    pub(crate) upgrades: Upgrades,
    pub(crate) trace: Trace,
    pub(crate) former: Arc<FormerReducers>,
    pub(crate) retired: Arc<Retired>,
    pub(crate) outside: Arc<crate::outside::Outside>,
    /// What the present input's transactions have ordered, each with a session that it spares.
    pub(crate) endings: Vec<(Ending, Option<SessionId>)>,
}

enum Rules {
    Unpublished,
    Directory,
    Module(Box<Live>),
    /// The tables are being filled, and nothing runs yet.
    Restoring(Box<Live>),
}

/// The module that was last published.
struct Live {
    instance: Instance,
    wasm: Bytes,
    terms: Terms,
    /// Covers `wasm`, and so the schema, and `terms`.
    hash: u128,
    schema_hash: [u8; 32],
    declarations: Arc<Declarations>,
    /// Whether no reducer runs until the next publish. It is hashed with the receipts.
    is_paused: bool,
    /// While it is being restored, where that began, if the revision then took note.
    restored_since: Option<Position>,
    /// Those of the schema's tables whose rows are timers.
    timer_tables: Vec<TimerTable>,
    /// By reducer.
    signed: Vec<Signed>,
}

/// What a module runs under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    metering: u32,
    ceiling_us: u32,
}

/// The rules, as a snapshot names them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum FrozenRules {
    Unpublished,
    Directory,
    Module(Terms),
    Restoring(Terms),
    Paused(Terms),
    RestoringSince(Terms, Position),
}

impl Live {
    #[inline]
    fn budget_us(&self, reducer: &Reducer) -> u32 {
        (reducer.budget_us).unwrap_or(DEFAULT_BUDGET_US.min(self.terms.ceiling_us))
    }
}

impl Game {
    pub(crate) fn unpublished(runtime: Arc<Runtime>) -> Self {
        Self::new(runtime, Store::new(Arc::default()), Rules::Unpublished)
    }

    pub(crate) fn directory(runtime: Arc<Runtime>) -> Self {
        Self::new(runtime, Store::new(directory::schema()), Rules::Directory)
    }

    fn new(runtime: Arc<Runtime>, mut store: Store, rules: Rules) -> Self {
        if let Rules::Module(live) | Rules::Restoring(live) = &rules {
            store.share_definitions(live.instance.module().empty_tables());
        }
        Self {
            runtime,
            store: Box::new(store),
            rules,
            emitted: Emitted::default(),
            scratch: Cell::default(),
            firing: None,
            timer_of: None,
            dealings: None,
            result_room: None,
            account: None,
            assumes_accounts: false,
            limits: Limits::default(),
            relapses: Relapses::default(),
            failed_timers: Arc::default(),
            upgrades: Upgrades::default(),
            trace: Trace::default(),
            former: Arc::default(),
            retired: Arc::default(),
            outside: Arc::default(),
            endings: Vec::new(),
        }
    }

    pub(crate) fn tables(&self) -> &Tables {
        self.store.tables()
    }

    pub(crate) fn checkpoint(&mut self) -> Tables {
        self.store.checkpoint()
    }

    pub(crate) fn add_partial_index(&mut self, table: TableId, predicate: IndexPredicate) {
        self.store.add_partial_index(table, predicate);
    }

    pub(crate) fn flip_bit(&mut self, choice: u64) -> Option<String> {
        self.store.flip_bit(choice)
    }

    pub(crate) fn flip_bit_in_schema(&mut self, choice: u64) -> Option<()> {
        self.schema_hash()?;
        self.store.flip_bit_in_schema(choice)
    }

    pub(crate) fn wasm_mut(&mut self) -> Option<&mut Bytes> {
        match &mut self.rules {
            Rules::Unpublished | Rules::Directory => None,
            Rules::Module(live) | Rules::Restoring(live) => Some(&mut live.wasm),
        }
    }

    pub(crate) fn is_published(&self) -> bool {
        !matches!(self.rules, Rules::Unpublished | Rules::Restoring(_))
    }

    pub(crate) fn is_paused(&self) -> bool {
        matches!(&self.rules, Rules::Module(live) if live.is_paused)
    }

    /// Whether reducers may run: the world has rules, and is not paused.
    pub(crate) fn check_running(&self) -> Result<(), Error> {
        match &self.rules {
            Rules::Unpublished | Rules::Restoring(_) => Err(unpublished()),
            Rules::Module(live) if live.is_paused => {
                Err(ErrorCode::Unavailable.because("the world is paused until its next publish"))
            }
            Rules::Module(_) | Rules::Directory => Ok(()),
        }
    }

    pub(crate) fn is_directory(&self) -> bool {
        matches!(self.rules, Rules::Directory)
    }

    pub(crate) fn rules_hash(&self) -> u128 {
        match &self.rules {
            Rules::Unpublished | Rules::Directory => 0,
            Rules::Module(live) | Rules::Restoring(live) => live.hash,
        }
    }

    /// What the live module says about upgrades.
    pub(crate) fn declarations(&self) -> Option<&Arc<Declarations>> {
        match &self.rules {
            Rules::Unpublished | Rules::Directory => None,
            Rules::Module(live) | Rules::Restoring(live) => Some(&live.declarations),
        }
    }

    pub(crate) fn declared_memory_bytes(&self) -> Option<usize> {
        match &self.rules {
            Rules::Unpublished | Rules::Directory => None,
            Rules::Module(live) | Rules::Restoring(live) => {
                live.instance.module().declared_memory_bytes()
            }
        }
    }

    pub(crate) fn module_bytes(&self) -> usize {
        match &self.rules {
            Rules::Unpublished | Rules::Directory => 0,
            Rules::Module(live) | Rules::Restoring(live) => {
                live.wasm.len() + live.instance.module().prepared_bytes()
            }
        }
    }

    pub(crate) fn touched_memory_bytes(&self) -> usize {
        match &self.rules {
            Rules::Unpublished | Rules::Directory => 0,
            Rules::Module(live) | Rules::Restoring(live) => live.instance.touched_bytes(),
        }
    }

    pub(crate) fn release_touched_memory(&mut self) {
        if let Rules::Module(live) | Rules::Restoring(live) = &mut self.rules {
            live.instance.release_touched_memory();
        }
    }

    /// See [`Instance::rest`].
    pub(crate) fn rest(&mut self) {
        if let Rules::Module(live) = &mut self.rules {
            live.instance.rest();
        }
    }

    /// Starts to fetch what any transaction reads first.
    #[inline]
    pub(crate) fn warm(&self) {
        prefetch(&*self.outside);
        if let Rules::Module(live) = &self.rules {
            prefetch::<Live>(live);
            self.store.warm();
            prefetch(&live.timer_tables[..]);
        }
    }

    /// That of the module's schema, as it was read.
    pub(crate) fn schema_hash(&self) -> Option<[u8; 32]> {
        match &self.rules {
            Rules::Unpublished | Rules::Directory => None,
            Rules::Module(live) | Rules::Restoring(live) => Some(live.schema_hash),
        }
    }

    pub(crate) fn hash(&self) -> Digest {
        let rules = self.rules_hash();
        let tables = match self.rules {
            Rules::Directory => directory::hash(self.tables()),
            _ => self.tables().hash().0,
        };
        Digest(Fingerprint::new().wide(tables).wide(rules).finish())
    }

    /// Notes in `trail` what `work` reads.
    #[inline]
    pub(crate) fn leaving<T>(
        &mut self,
        trail: &mut Box<Trail>,
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.store.swap_trail(trail);
        let result = work(self);
        self.store.swap_trail(trail);
        result
    }

    /// Runs the reducer that a client names, if it is there, is theirs and takes those arguments.
    #[inline(always)]
    pub(crate) fn invoke(
        &mut self,
        invocation: &Invocation,
        caller: Identity,
        session: Option<SessionId>,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Answer, HostFault> {
        let reducer = match self.resolve(invocation, caller) {
            Ok(reducer) => reducer,
            Err(error) => {
                return self.translate_or_refuse(
                    (invocation, error),
                    (caller, session),
                    clock,
                    out,
                );
            }
        };
        let Finished { result, .. } = self.run(
            reducer,
            &invocation.arguments,
            (caller, session),
            clock,
            out,
        )?;
        let position = clock.position;
        Ok(Answer::Ran(Outcome { position, result }))
    }

    /// Runs the module's reducer for `trigger`. Without one, it succeeds and takes no position.
    pub(crate) fn hook(
        &mut self,
        trigger: Trigger,
        caller: (Identity, Option<SessionId>),
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Finished, HostFault> {
        match self.tables().schema().reducer_for(trigger) {
            Some(reducer) => self.run(reducer, &[], caller, clock, out),
            None => Ok(without_work(Ok(Bytes::new()))),
        }
    }

    /// The node has checked all this too, but a publish may have come in between.
    #[inline]
    fn resolve(&self, invocation: &Invocation, caller: Identity) -> Result<ReducerId, Error> {
        self.check_running()?;
        let id = match self.open_reducer(&invocation.reducer) {
            Some(id) => id,
            None => self.look_up(invocation, caller)?,
        };
        let reducer = self.tables().schema().reducer(id);
        reducer.check_arguments(&invocation.arguments)?;
        Ok(id)
    }

    fn look_up(&self, invocation: &Invocation, caller: Identity) -> Result<ReducerId, Error> {
        let (name, signature) = invocation.target();
        let id = self.tables().schema().callable(name, caller)?;
        if signature.is_some_and(|it| it != self.signature(id)) {
            probe::reached("world: a call was packed for another module");
            return Err(Signature::misfit(name));
        }
        Ok(id)
    }

    /// One transaction, at a position of its own.
    fn run(
        &mut self,
        reducer: ReducerId,
        arguments: &[u8],
        (caller, session): (Identity, Option<SessionId>),
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Finished, HostFault> {
        clock.begin_transaction();
        let can_send = self.show_outside(clock.revision);
        let last_request = self.outside.outbox.last_number();
        let finished = match &mut self.rules {
            Rules::Module(live) => {
                #[cfg(debug_assertions)]
                let altered = sabotage::strike(arguments, &mut self.store);
                #[cfg(debug_assertions)]
                let arguments = altered.as_deref().unwrap_or(arguments);

                let context = CallContext {
                    reducer,
                    arguments,
                    caller,
                    session,
                    sequence: clock.sequence,
                    time: clock.time,
                    position: clock.position,
                    seed: clock.seed,
                    budget_us: live.budget_us(self.store.tables().schema().reducer(reducer)),
                    revision: clock.revision,
                };
                if can_send {
                    live.show_account(self.account.as_ref(), self.assumes_accounts, caller);
                }
                let finished = (live.instance).call(&mut self.store, context, &mut self.emitted)?;
                let finished = self.within_quota(reducer, finished, clock.revision);
                if can_send {
                    self.collect_requests(finished.result.is_ok(), clock);
                }
                finished
            }
            Rules::Directory => without_work(directory::run(
                &mut self.store,
                reducer,
                arguments,
                directory::Context {
                    revision: clock.revision,
                    time: clock.time,
                },
            )),
            Rules::Unpublished | Rules::Restoring(_) => unreachable!("a closed world runs nothing"),
        };

        self.conclude((reducer, session), &finished, clock, out);
        out.costs.extend(cost(reducer, caller, &finished));
        if let Some(transcript) = &mut out.transcript {
            let outbox = &self.outside.outbox;
            let sent = outbox
                .queues()
                .flat_map(|it| outbox.after(it.0, last_request));
            transcript.push(Transaction {
                requests: sent.map(|it| it.request.clone()).collect(),
                position: clock.position,
                schema: self.tables().schema().clone(),
                reducer,
                caller,
                arguments: Bytes::copy_from_slice(arguments),
                finished: finished.clone(),
                changes: std::mem::take(&mut out.changes),
                events: std::mem::take(&mut out.events),
                logs: std::mem::take(&mut out.logs),
            });
        }
        Ok(finished)
    }

    /// Commits a transaction or undoes it, and passes on what it emitted.
    #[inline]
    fn conclude(
        &mut self,
        (reducer, session): (ReducerId, Option<SessionId>),
        finished: &Finished,
        clock: &mut Clock,
        out: &mut Output,
    ) {
        let written = self.store.pending().len() + self.emitted.events.len();
        if !self.emitted.logs.is_empty() {
            (self.emitted.logs.iter()).for_each(|line| out.weigh(line.message.len()));
            out.logs.append(&mut self.emitted.logs);
        }
        match &finished.result {
            Ok(value) => {
                out.weigh(value.len());
                self.look_for_relapse();
                self.commit(clock, out);
                self.keep_endings(reducer, session);
            }
            Err(failure) => {
                self.emitted.endings.clear();
                self.store.rollback();
                out.logs.extend(self.obituary(reducer, failure, clock));
            }
        }
        (self.trace).note_end(&self.emitted.events, &finished.result, clock.revision);
        for mut event in self.emitted.events.drain(..) {
            event.changes_before = out.changes.len();
            out.weigh(event.row.len());
            out.events.push(event);
        }
        out.runs.push(Run {
            reducer,
            has_failed: finished.result.is_err(),
            work_us: finished.work_us,
            rows_read: self.emitted.rows_read,
            rows_written: finished.result.as_ref().map_or(0, |_| written as u32),
        });
    }

    #[inline]
    fn commit(&mut self, clock: &Clock, out: &mut Output) {
        out.footprints
            .extend(self.store.pending().iter().map(|change| Footprint {
                position: clock.position,
                table: change.table,
                hash: self.tables().quick_hash(change.table),
            }));
        self.keep(clock, out);
    }

    #[inline]
    fn keep_endings(&mut self, reducer: ReducerId, session: Option<SessionId>) {
        for ending in self.emitted.endings.drain(..) {
            let trigger = self.store.tables().schema().reducer(reducer).trigger;
            let spared = session.filter(|_| trigger == Trigger::Connect);
            self.endings.push((ending, spared));
        }
    }

    /// Every write to the game's tables must be kept this way, or an upgrade and the trace would miss it.
    #[inline]
    fn keep(&mut self, clock: &Clock, out: &mut Output) {
        for change in self.store.pending() {
            let rows = change.before.iter().chain(&change.after);
            out.weigh(change.key.len() + rows.map(|row| row.len()).sum::<usize>());
        }
        (self.trace).note_changes(self.store.pending(), clock.revision);
        self.upgrades.note(self.store.pending());
        self.store.commit(&mut out.changes);
    }

    /// A line about a failure, unless it was only a rule saying no to someone who will be told.
    fn obituary(&self, reducer: ReducerId, failure: &Failure, clock: &Clock) -> Option<LogLine> {
        let reducer = self.tables().schema().reducer(reducer);
        let level = match (failure.kind, reducer.trigger) {
            (
                FailureKind::Error,
                Trigger::Timer
                | Trigger::Background
                | Trigger::Disconnect
                | Trigger::Outcome
                | Trigger::Webhook,
            ) => LogLevel::Warn,
            (FailureKind::Error, _) => return None,
            _ => LogLevel::Error,
        };
        Some(LogLine {
            position: clock.position,
            time: clock.time,
            level,
            reducer: reducer.name.clone(),
            message: failure.message.clone(),
        })
    }

    fn ceiling_us(&self) -> u32 {
        match &self.rules {
            Rules::Module(live) => live.terms.ceiling_us,
            Rules::Unpublished | Rules::Directory | Rules::Restoring(_) => DEFAULT_CEILING_US,
        }
    }
}

fn unpublished() -> Error {
    ErrorCode::UnknownWorld.because("nothing has been published to this world")
}

/// A refusal that is short enough to keep, though it may quote a type of any size.
fn never_runs(mut error: Error) -> Answer {
    let end = error.message.floor_char_boundary(MAX_REFUSAL_BYTES);
    error.message.truncate(end);
    Answer::NeverRuns(error)
}

fn without_work(result: Result<Bytes, Failure>) -> Finished {
    Finished { result, work_us: 0 }
}

fn cost(reducer: ReducerId, caller: Identity, finished: &Finished) -> Option<Cost> {
    let exhausted = matches!(&finished.result, Err(it) if it.kind == FailureKind::OutOfBudget);
    (exhausted || finished.work_us > NOTABLE_WORK_US).then_some(Cost {
        reducer,
        caller,
        work_us: finished.work_us,
        exhausted,
    })
}
