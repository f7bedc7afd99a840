//! A module that the simulator knows nothing about: a studio's own.
//!
//! Its calls are made up from its schema. With no plain model of its rules, each transaction is run
//! again alone in a sandbox, and after each the module's invariant reducers are asked for their verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use reprise_sandbox::{
    CallContext, DEFAULT_BUDGET_US, Emitted, Instance, LoadError, METERING_VERSION, Module, Runtime,
};
use reprise_store::{Change, Store};
use reprise_types::{
    Bytes, Failure, FailureKind, Field, Identity, Position, Reducer, ReducerId, Revision, Table,
    TableId, TableKind, Timestamp, Trigger, Value, Visibility,
};

use super::random::any_value;
use super::{Game, Move, Question, Watch, Workload};
use crate::checks::{Checked, Promise};
use crate::dice::Dice;
use crate::model::{State, Transaction, pack_all};

/// A call that makes more writes than this is a bulk writer.
const BULK_WRITES: usize = 50;
/// Past this many rows, a world has had enough of them.
const MANY_ROWS: usize = 300;
/// Any span may become the period of a timer that adds a row each time. While a world has a timer that
/// is faster than this, it is given no more, or it would soon be running a million transactions.
const SLOW: Duration = Duration::from_millis(200);
/// How much more often a game calls the few reducers that it favours.
const FAVOUR: u32 = 20;

/// Any module.
pub struct Studio {
    name: &'static str,
    heeds_invariants: bool,
    wasm: Bytes,
    module: Arc<Module>,
}

struct StudioGame {
    wasm: Bytes,
    heeds_invariants: bool,
    instance: Instance,
    store: Box<Store>,
    /// Reducers that have written many rows at once. They are seldom called in a large world.
    bulk_writers: BTreeSet<String>,
    /// Some bugs take many calls of one kind, so each game has its own habits.
    favourites: BTreeSet<String>,
    /// One text in so many is a long one.
    wordiness: u32,
    /// The model's tables when they were last the same as the store's.
    mirror: State,
    /// The latest transaction, if the invariants have not been asked about it.
    uninspected: Option<(String, Position, Timestamp)>,
}

impl Studio {
    /// Compiles a module, or says what is wrong with it.
    pub fn new(runtime: &Runtime, wasm: Bytes) -> Result<Self, LoadError> {
        let module = runtime.load(&wasm, METERING_VERSION)?;
        let is_open = |it: &Reducer| it.trigger == Trigger::Anyone;
        if !module.schema().reducers.iter().any(is_open) {
            let problem = "the module has no reducer that a player can call";
            return Err(LoadError::Invalid(problem.into()));
        }
        Ok(Self {
            name: "studio",
            heeds_invariants: true,
            wasm,
            module,
        })
    }

    /// `tests/modules/mischief`, for its traps, loops and statics. Its invariant is there to be broken.
    pub(super) fn mischief(runtime: &Runtime, wasm: Bytes) -> Result<Self, LoadError> {
        Ok(Self {
            name: "mischief",
            heeds_invariants: false,
            ..Self::new(runtime, wasm)?
        })
    }
}

impl Workload for Studio {
    fn name(&self) -> &'static str {
        self.name
    }

    /// Made-up arguments often use up a call's whole budget, which is slow.
    fn weight(&self) -> u32 {
        1
    }

    fn deal(&self, dice: &mut Dice) -> Box<dyn Game> {
        let schema = self.module.schema();
        let odds = *dice.pick(&[0, 8]);
        let favourites = schema.reducers.iter().filter(|_| dice.one_in(odds));
        Box::new(StudioGame {
            wasm: self.wasm.clone(),
            heeds_invariants: self.heeds_invariants,
            instance: Instance::new(&self.module).expect("there is memory for an instance"),
            store: Box::new(Store::new(schema.clone())),
            mirror: State::default().migrate(schema.clone()),
            bulk_writers: BTreeSet::new(),
            favourites: favourites.map(|it| it.name.clone()).collect(),
            wordiness: *dice.pick(&[8, 2]),
            uninspected: None,
        })
    }
}

impl StudioGame {
    /// Copies to the store what the model has done on its own, which is to consume timers.
    fn follow(&mut self, state: &State) {
        for (table, _) in tables(state).filter(|(it, _)| !state.shares(&self.mirror, *it)) {
            for row in self.mirror.rows(table).unshared(state.rows(table)) {
                match state.get(table, &state.key(table, row)) {
                    Some(now) if Rc::ptr_eq(now, row) => {}
                    Some(now) => drop(self.store.update(table, &state.pack(table, now))),
                    None => drop(self.store.delete(table, &state.packed_key(table, row))),
                }
            }
        }
        self.store.commit(&mut Vec::new());
        self.mirror = state.clone();
    }

    /// Copies a transaction's net changes to the model: the old rows out, and then the new ones in.
    fn lead(&mut self, state: &mut State) {
        let mut changes: Vec<Change> = Vec::new();
        self.store.commit(&mut changes);
        let mut last = BTreeMap::new();
        for change in &changes {
            if let Some(before) = &change.before {
                let key = state.key(change.table, &state.unpack(change.table, before));
                state.delete(change.table, &key);
            }
            last.insert((change.table, &change.key), &change.after);
        }
        for ((table, _), after) in last {
            let inserted = after
                .as_ref()
                .map(|row| state.insert(table, state.unpack(table, row)));
            inserted.transpose().expect("the store took the row");
        }
        self.mirror = state.clone();
    }

    fn call(&mut self, context: CallContext<'_>, emitted: &mut Emitted) -> Result<Bytes, Failure> {
        let finished = self.instance.call(&mut self.store, context, emitted);
        finished.expect("the host is sound").result
    }
}

fn tables(state: &State) -> impl Iterator<Item = (TableId, &Table)> {
    (0..).map(TableId).zip(&state.schema().tables)
}

/// Often something that is in the world already, so that ids name things that exist.
fn choose_argument(parameter: &Field, state: &State, caller: Identity, dice: &mut Dice) -> Value {
    let mut columns = Vec::new();
    for (id, table) in tables(state).filter(|(id, _)| !state.rows(*id).is_empty()) {
        let fitting = table
            .columns
            .iter()
            .enumerate()
            .filter(|(_, it)| it.ty == parameter.ty);
        columns.extend(fitting.map(|(place, column)| {
            let is_named = parameter.name == column.name
                || (place == 0 && parameter.name.contains(&table.name));
            ((id, place), if is_named { 10 } else { 1 })
        }));
    }
    if columns.is_empty() || dice.one_in(3) {
        return any_value(&parameter.ty, &[caller], dice);
    }
    let &(table, place) = dice.weighted(&columns);
    dice.pick_row(state.rows(table))
        .expect("the table has rows")[place]
        .clone()
}

/// The shortest span to pass to a reducer.
fn shortest_span(state: &State) -> Duration {
    let floor = |(id, table): (TableId, &Table)| {
        let TableKind::Timers {
            every: Some(column),
            ..
        } = table.kind
        else {
            return Duration::ZERO;
        };
        let mut periods = state.rows(id).iter().map(|row| &row[usize::from(column)]);
        match periods.any(|period| at_least(period.clone(), SLOW) != *period) {
            true => SLOW,
            false => Duration::ZERO,
        }
    };
    tables(state).map(floor).max().unwrap_or_default()
}

fn at_least(value: Value, shortest: Duration) -> Value {
    match value {
        Value::Duration(span) => Value::Duration(span.max(shortest)),
        Value::Option(Some(inner)) => Value::Option(Some(at_least(*inner, shortest).into())),
        other => other,
    }
}

/// Makes one text in so many a long one.
fn lengthen(value: Value, odds: u32, dice: &mut Dice) -> Value {
    match value {
        Value::String(_) if dice.one_in(odds) => {
            let longest = *dice.pick(&[20, 200, 2000]);
            Value::String("long ".repeat(dice.within(1..=longest)))
        }
        Value::Struct(fields) => Value::Struct(
            fields
                .into_iter()
                .map(|it| lengthen(it, odds, dice))
                .collect(),
        ),
        other => other,
    }
}

/// A whole table that the viewer may see all of.
fn choose_table(
    state: &State,
    viewer: Identity,
    with_events: bool,
    dice: &mut Dice,
) -> Option<Watch> {
    let is_visible = |it: &&Table| it.visibility == Visibility::Public || viewer.is_owner();
    let visible = state.schema().tables.iter().filter(is_visible);
    let tables: Vec<_> = visible
        .filter(|it| with_events || it.kind != TableKind::Events)
        .collect();
    let table = dice.pick_any(&tables)?.name.clone();
    Some(Watch {
        finish: None,
        sql: format!("SELECT * FROM \"{table}\""),
        table,
        wants: Rc::new(|_, _| true),
    })
}

impl Game for StudioGame {
    fn modules(&self) -> Vec<Bytes> {
        vec![self.wasm.clone()]
    }

    fn bears_a_quota(&self) -> bool {
        false
    }

    fn choose_move(&self, state: &State, caller: Identity, dice: &mut Dice) -> Move {
        let is_large = tables(state)
            .map(|(id, _)| state.rows(id).len())
            .sum::<usize>()
            > MANY_ROWS;
        let weight = |reducer: &Reducer| match reducer.trigger {
            Trigger::Anyone if is_large && self.bulk_writers.contains(&reducer.name) => 1,
            Trigger::Anyone => 400,
            Trigger::Owner if is_large && self.bulk_writers.contains(&reducer.name) => 0,
            Trigger::Owner => 100 * u32::from(caller.is_owner()),
            _ => 0,
        };
        let favour = |it: &Reducer| match self.favourites.contains(&it.name) {
            true => FAVOUR,
            false => 1,
        };
        let reducers = state.schema().reducers.iter();
        let reducers: Vec<_> = reducers.map(|it| (it, weight(it) * favour(it))).collect();
        let reducer = *dice.weighted(&reducers);

        let shortest = shortest_span(state);
        let argument = |it: &Field| {
            let chosen = at_least(choose_argument(it, state, caller, dice), shortest);
            lengthen(chosen, self.wordiness, dice)
        };
        Move::new(
            &reducer.name,
            Vec::from_iter(reducer.parameters.iter().map(argument)),
        )
    }

    fn choose_watch(&self, state: &State, viewer: Identity, dice: &mut Dice) -> Option<Watch> {
        choose_table(state, viewer, true, dice)
    }

    fn choose_question(
        &self,
        state: &State,
        viewer: Identity,
        dice: &mut Dice,
    ) -> Option<Question> {
        choose_table(state, viewer, false, dice).map(Question::from)
    }

    fn run(
        &mut self,
        transaction: &mut Transaction,
        reducer: &Reducer,
        arguments: &[Value],
    ) -> Result<Value, FailureKind> {
        let Transaction {
            state,
            events,
            caller,
            session,
            sequence,
            endings,
            is_trial,
            time,
            seed,
            position,
            revision,
        } = transaction;
        self.follow(state);
        let context = CallContext {
            reducer: (state.schema().reducer_id(&reducer.name)).expect("it is the schema's"),
            arguments: &pack_all(reducer.parameters.iter().map(|it| &it.ty), arguments),
            caller: *caller,
            session: *session,
            sequence: *sequence,
            time: *time,
            position: *position,
            seed: *seed,
            revision: *revision,
            budget_us: reducer.budget_us.unwrap_or(DEFAULT_BUDGET_US),
        };
        let mut emitted = Emitted::default();
        let packed = self.call(context, &mut emitted).map_err(|failure| {
            self.store.rollback();
            failure.kind
        })?;

        if *is_trial {
            self.store.rollback();
        }
        endings.extend(emitted.endings.iter().map(|it| it.player));
        if self.store.pending().len() > BULK_WRITES {
            self.bulk_writers.insert(reducer.name.clone());
        }
        self.lead(state);
        self.uninspected = Some((format!("{}{arguments:?}", reducer.name), *position, *time));
        let unpacked = emitted
            .events
            .iter()
            .map(|it| (it.table, state.unpack(it.table, &it.row).into()));
        events.extend(unpacked);
        Ok(Value::from_packed(&reducer.returns, &packed).expect("the sandbox checked the value"))
    }

    /// An invariant that runs out of budget has found nothing wrong.
    fn inspect(&mut self, state: &State) -> Checked {
        let Some((cause, position, time)) = self.uninspected.take_if(|_| self.heeds_invariants)
        else {
            return Ok(());
        };
        self.follow(state);
        let reducers = (0..).map(ReducerId).zip(&state.schema().reducers);
        for (id, reducer) in reducers.filter(|(_, it)| it.trigger == Trigger::Invariant) {
            let context = CallContext {
                reducer: id,
                arguments: &[],
                caller: Identity::OWNER,
                session: None,
                sequence: None,
                time,
                position,
                seed: [0; 16],
                revision: Revision::NEWEST,
                budget_us: reducer.budget_us.unwrap_or(DEFAULT_BUDGET_US),
            };
            let result = self.call(context, &mut Emitted::default());
            self.store.rollback();
            if let Some(failure) = result
                .err()
                .filter(|it| it.kind != FailureKind::OutOfBudget)
            {
                let (name, message) = (&reducer.name, failure.message);
                let detail =
                    format!("`{name}` fails after {cause} at position {position}: {message}");
                return Err(Promise::GameRules.broken(detail));
            }
        }
        Ok(())
    }
}
