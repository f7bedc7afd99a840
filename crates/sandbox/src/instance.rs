//! A world's use of its module: one call after another, with nothing carried between them.

mod samples;

use std::sync::Arc;

use reprise_store::Store;
use reprise_types::limits::{MAX_RESULT_BYTES, MAX_ROW_BYTES};
use reprise_types::{
    Bytes, Failure, FailureKind, Features, Identity, LogLine, Position, Reader, Reducer, ReducerId,
    Revision, Sequence, SessionId, TableId, Timestamp, Trigger, abi, probe,
};

use crate::backtrace::{self, Place};
use crate::host::Host;
use crate::limits::MAX_IDLE_BUFFER_BYTES;
use crate::machine::{Machine, Ran};
use crate::{HostFault, Module, OutsideCall, deep, price, verdict};

/// Everything but the tables that a call's outcome may depend on.
#[derive(Clone, Copy, Debug)]
pub struct CallContext<'a> {
    /// One of the module's reducers.
    pub reducer: ReducerId,
    /// Packed, and already checked against its parameters.
    pub arguments: &'a [u8],
    /// Who is calling.
    pub caller: Identity,
    /// The session that the call is made in, or that a hook is about.
    pub session: Option<SessionId>,
    /// The call's number in that session. A hook has none.
    pub sequence: Option<Sequence>,
    /// The assigned time.
    pub time: Timestamp,
    /// The transaction's place in history.
    pub position: Position,
    /// The batch's seed. The module sees only a hash of this and what tells the transaction from any other.
    pub seed: [u8; 16],
    /// The work that the call may do, in nominal microseconds.
    pub budget_us: u32,
    /// The world's, which sets the prices of the imports.
    pub revision: Revision,
}

/// A row of an event table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// Which table.
    pub table: TableId,
    /// Packed and checked.
    pub row: Bytes,
    /// Its place among the changes that it is handed on with: how many had been made when its
    /// transaction ended. Whoever commits that sets it.
    pub changes_before: usize,
}

/// A module's order to end a player's sessions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending {
    /// Whose.
    pub player: Identity,
    /// What their clients are told.
    pub reason: String,
}

/// What calls have sent out. Each call appends to it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Emitted {
    /// From calls that succeeded.
    pub events: Vec<Event>,
    /// Likewise.
    pub endings: Vec<Ending>,
    /// From all calls.
    pub logs: Vec<LogLine>,
    /// By the latest call, for the metrics.
    pub rows_read: u32,
}

/// How a call ended. Every copy finds the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finished {
    /// A checked, packed return value, or why the transaction must be rolled back.
    pub result: Result<Bytes, Failure>,
    /// The work done, in nominal microseconds, rounded up. It is at most the budget.
    pub work_us: u32,
}

/// Runs one world's calls.
pub struct Instance {
    module: Arc<Module>,
    /// In the state of the image. There is none before the first call, and as a rule none after a [rest](Self::rest).
    machine: Option<Box<Machine>>,
    /// Only a module that imports `outside` has this.
    outside: Option<Box<OutsideCall>>,
}

impl Instance {
    /// What it is an instance of.
    pub fn module(&self) -> &Module {
        &self.module
    }

    /// The same, for making another.
    pub fn shared_module(&self) -> &Arc<Module> {
        &self.module
    }

    /// Costs nothing until the first call.
    pub fn new(module: &Arc<Module>) -> Result<Self, HostFault> {
        Ok(Self {
            module: module.clone(),
            machine: None,
            outside: module.imports_outside().then(Box::default),
        })
    }

    /// How far calls have written beyond what was prepared, if that is worth a new machine. Putting that memory back does not free it.
    pub fn touched_bytes(&self) -> usize {
        let bytes = (self.machine.as_ref()).map(|it| it.touched_bytes(self.module.image()));
        bytes
            .filter(|&it| it > crate::limits::KEPT_TOUCHED_BYTES)
            .unwrap_or(0)
    }

    /// Frees that memory. No outcome or charge depends on this.
    pub fn release_touched_memory(&mut self) {
        self.machine = None;
    }

    /// Lets other worlds use its machine until the next call. It keeps one whose memory counts as its world's.
    pub fn rest(&mut self) {
        if self.module.declared_memory_bytes().is_none() && self.touched_bytes() == 0 {
            self.machine = (self.machine.take()).and_then(|it| self.module.spares.lend(it));
        }
    }

    /// Whether its module could send or receive anything.
    pub fn can_reach_outside(&self) -> bool {
        self.module.can_reach_outside()
    }

    /// What the next call is told of the outside, and what the last asked of it. Most modules have no use for it.
    #[inline(always)]
    pub fn outside(&mut self) -> Option<&mut OutsideCall> {
        self.outside.as_deref_mut()
    }

    /// Runs a reducer on a store that has the module's schema, and no open transaction. The caller
    /// commits or rolls back.
    ///
    /// The thread must have [`THREAD_STACK_BYTES`](crate::THREAD_STACK_BYTES) of stack free.
    #[inline(always)]
    pub fn call(
        &mut self,
        store: &mut Box<Store>,
        context: CallContext<'_>,
        emitted: &mut Emitted,
    ) -> Result<Finished, HostFault> {
        if self.module.sampling.is_some() {
            self.profile(store, context)?;
        }
        let machine = self.take_machine()?;
        match self.attempt(machine, store, context, emitted) {
            Err(fault) if deep::is_exhausted(&fault) => self.attempt_again(store, context, emitted),
            finished => finished,
        }
    }

    #[inline(always)]
    fn take_machine(&mut self) -> Result<Box<Machine>, HostFault> {
        match self.machine.take() {
            Some(machine) => Ok(machine),
            None => self.module.take_machine(),
        }
    }

    /// Undoes a run whose outcome is not wanted.
    fn roll_back(&mut self, store: &mut Store) {
        store.rollback();
        if let Some(call) = self.outside() {
            (call.requests, call.bytes) = Default::default();
        }
    }

    #[cold]
    fn attempt_again(
        &mut self,
        store: &mut Box<Store>,
        context: CallContext<'_>,
        emitted: &mut Emitted,
    ) -> Result<Finished, HostFault> {
        self.roll_back(store);
        let machine = Box::new(self.module.deep_machine()?);
        let finished = deep::on_deep_stack(|| self.attempt(machine, store, context, emitted));
        self.machine = None;
        finished
    }

    #[inline(always)]
    fn attempt(
        &mut self,
        mut machine: Box<Machine>,
        store: &mut Box<Store>,
        context: CallContext<'_>,
        emitted: &mut Emitted,
    ) -> Result<Finished, HostFault> {
        let budget = i64::from(context.budget_us) * price::MICROSECOND;
        let (mut result, fuel) = self.run(&mut machine, store, &context, budget)?;
        if fuel < 0
            && is_out_of_budget(&result)
            && Features::at(context.revision).budget_failures_say_where
        {
            result = Err(self.say_where(&mut machine, &context, budget - fuel)?);
        }
        let reducer = self.module.schema().reducer(context.reducer);
        let result = result.map_err(|failure| self.module.resources.explain(failure));

        // Clearing up is part of the call, or a few instructions could cause a great deal of it.
        let image = self.module.image();
        let has_grown = machine.has_grown(image);
        let clearing_up = if has_grown {
            probe::reached("sandbox: memory grew in a call");
            self.module.price_of_new_machine()
        } else {
            self.module
                .price_of_reset(machine.reset(image, result.is_err())?)
        };
        let work = budget - fuel + clearing_up;

        let result = result.and_then(|value| match work <= budget {
            true => check_result(reducer, value),
            false => Err(verdict::out_of_budget()),
        });
        emitted.rows_read = machine.host().rows_read.take();
        take_output(machine.host(), &context, reducer, result.is_ok(), emitted);
        self.machine = (!has_grown).then_some(machine);

        let work_us = (work.min(budget) as u64).div_ceil(price::MICROSECOND as u64) as u32;
        Ok(Finished { result, work_us })
    }

    #[inline(always)]
    fn run(
        &mut self,
        machine: &mut Machine,
        store: &mut Box<Store>,
        context: &CallContext<'_>,
        fuel: i64,
    ) -> Result<Ran, HostFault> {
        let reducer = self.module.schema().reducer(context.reducer);
        set_input(machine.host(), context);
        machine.host().max_result_bytes = max_result_bytes(reducer, context.revision);
        machine.host().sees_only_its_row = reducer.trigger == Trigger::Migration
            && Features::at(context.revision).migrations_see_only_rows;
        // The runtime cannot hold a borrow, so the store's box changes places with an empty one's.
        std::mem::swap(store, &mut machine.host().store);
        std::mem::swap(&mut self.outside, &mut machine.host().outside);
        let ran = machine.run_reducer(context.reducer.0.into(), fuel);
        std::mem::swap(&mut self.outside, &mut machine.host().outside);
        std::mem::swap(store, &mut machine.host().store);
        ran
    }

    /// The failure of a call that has just been stopped, having done this much work.
    #[cold]
    fn say_where(
        &self,
        machine: &mut Machine,
        context: &CallContext<'_>,
        work: i64,
    ) -> Result<Failure, HostFault> {
        let import_percent = (100 * machine.host().import_work + work / 2) / work;
        let frame = machine.noted_frame();
        let places = self.backtrace(machine, frame, context.budget_us)?;
        Ok(verdict::out_of_budget_at(&places, import_percent))
    }

    /// Where a stopped call was, given its frames if the module is compiled.
    fn backtrace(
        &self,
        machine: &mut Machine,
        frames: impl IntoIterator<Item = u32>,
        budget_us: u32,
    ) -> Result<Vec<Place>, HostFault> {
        if self.module.is_interpreter() {
            return machine.script_backtrace(budget_us);
        }
        let places = |frame| backtrace::of_frame(&self.module.lines, frame);
        Ok(frames.into_iter().flat_map(places).collect())
    }
}

fn is_out_of_budget(result: &Result<Bytes, Failure>) -> bool {
    matches!(result, Err(failure) if failure.kind == FailureKind::OutOfBudget)
}

impl Drop for Instance {
    fn drop(&mut self) {
        if let Some(machine) = self.machine.take() {
            self.module.give_back(machine);
        }
    }
}

#[inline(always)]
fn set_input(host: &mut Host, context: &CallContext<'_>) {
    let header = abi::Context {
        caller: context.caller,
        time: context.time,
        position: context.position,
    };
    host.input.extend_from_slice(&header.to_bytes());
    host.input.extend_from_slice(context.arguments);
    host.seed = (context.seed, context.position);
    (host.session, host.sequence) = (context.session, context.sequence);
    host.revision = context.revision;
}

/// A migration function's result is a row, and is kept in no receipt.
#[inline(always)]
fn max_result_bytes(reducer: &Reducer, revision: Revision) -> usize {
    match reducer.trigger == Trigger::Migration && Features::at(revision).large_migration_rows {
        true => MAX_ROW_BYTES,
        false => MAX_RESULT_BYTES,
    }
}

#[inline(always)]
fn check_result(reducer: &Reducer, value: Bytes) -> Result<Bytes, Failure> {
    let mut reader = Reader::new(&value);
    let checked = (reducer.returns.take(&mut reader)).and_then(|_| reader.finish());
    match checked {
        Ok(()) => Ok(value),
        Err(problem) => Err(verdict::misuse(format_args!(
            "returned a value that is not of the type it declared: {problem}"
        ))),
    }
}

/// Leaves the host with nothing of this call.
fn take_output(
    host: &mut Host,
    context: &CallContext<'_>,
    reducer: &Reducer,
    has_succeeded: bool,
    emitted: &mut Emitted,
) {
    host.event_bytes = 0;
    host.input.clear();
    host.input.shrink_to(MAX_IDLE_BUFFER_BYTES);
    if host.logs.is_empty() && host.events.is_empty() && host.endings.is_empty() {
        return;
    }

    let lines = host.logs.drain(..).map(|(level, message)| LogLine {
        position: context.position,
        time: context.time,
        level,
        reducer: reducer.name.clone(),
        message,
    });
    emitted.logs.extend(lines);
    if has_succeeded || probe::planted("keep-failed-events") {
        emitted.events.append(&mut host.events);
    }
    let endings = std::mem::take(&mut host.endings);
    if has_succeeded {
        emitted.endings.extend(endings);
    }

    host.events.clear();
    (host.events).shrink_to(MAX_IDLE_BUFFER_BYTES / size_of::<Event>());
}
