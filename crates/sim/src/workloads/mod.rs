//! What the simulated players do, and what should come of it.
//!
//! A workload says only what is particular to its game. Sessions, receipts, timers coming due,
//! rollback and positions are the same for every game, and belong to [`crate::model`].

mod bank;
mod club;
mod lanternfall;
pub mod modules;
mod orchard;
mod random;
mod studio;

use std::rc::Rc;
use std::sync::Arc;

use anyhow::bail;
use reprise_sandbox::Runtime;
use reprise_types::{Bytes, FailureKind, Field, Identity, Reducer, Schema, TableId, Value};

use crate::checks::Checked;
use crate::dice::Dice;
use crate::model::{Row, State, Transaction};

pub use random::Random;
pub use studio::Studio;

/// The workloads that come with the simulator.
pub const NAMES: [&str; 6] = [
    "bank",
    "lanternfall",
    "random",
    "orchard",
    "mischief",
    "club",
];

/// One of [`NAMES`].
pub fn named(name: &str, runtime: &Runtime) -> anyhow::Result<Arc<dyn Workload>> {
    Ok(match name {
        "bank" => Arc::new(bank::Bank(modules::named(name))),
        "lanternfall" => Arc::new(lanternfall::Lanternfall(modules::named(name))),
        "club" => Arc::new(club::Club),
        "random" => Arc::new(Random::default()),
        "orchard" => {
            let versions = (1..=4).map(|version| modules::named(&format!("{name}-{version}")));
            Arc::new(orchard::Orchard(versions.collect()))
        }
        "mischief" => Arc::new(Studio::mischief(runtime, modules::named(name))?),
        _ => bail!("there is no workload `{name}`; there are {NAMES:?}"),
    })
}

/// A kind of game. One is shared by all the seeds of a process, so it holds what is slow to make.
pub trait Workload: Send + Sync {
    /// As `--workload` spells it.
    fn name(&self) -> &'static str;

    /// How often it is drawn, compared with the others.
    fn weight(&self) -> u32 {
        30
    }

    /// Makes the game for one world of one seed.
    fn deal(&self, dice: &mut Dice) -> Box<dyn Game>;
}

/// One world's module, its players' habits and the model of its rules.
///
/// The `state` that choices are made from is recent, but may be out of date when they take effect.
pub trait Game {
    /// The module to start with, then any upgrades, which are published in order during the run.
    /// Each must be accepted, unless the rows are unfit for it.
    fn modules(&self) -> Vec<Bytes>;

    /// The tables and columns that those upgrades may destroy, and their other consents.
    fn losses(&self) -> Vec<String> {
        Vec::new()
    }

    /// Whether these rows give an upgrade to `module` a reason to fail.
    fn is_unfit_for(&self, _state: &State, _module: &Bytes) -> bool {
        false
    }

    /// The most bytes that an upgrade may add to these rows.
    fn greatest_growth(&self, _state: &State) -> u64 {
        0
    }

    /// What an upgrade makes of the tables.
    fn upgrade(&self, state: &State, schema: Arc<Schema>) -> State {
        state.migrate(schema)
    }

    /// Whether its invariants are meant to hold in a world that is out of room.
    fn bears_a_quota(&self) -> bool {
        true
    }

    /// Whether it is played to meet quotas and caps, which it is then dealt often.
    fn is_large(&self) -> bool {
        false
    }

    /// What the owner calls after the first publish, before the players come.
    fn opening(&self) -> Vec<Move> {
        Vec::new()
    }

    /// Chooses a call for a player, or for the owner.
    fn choose_move(&self, state: &State, caller: Identity, dice: &mut Dice) -> Move;

    /// Chooses a live query that `viewer` is allowed, if the game has any.
    fn choose_watch(&self, state: &State, viewer: Identity, dice: &mut Dice) -> Option<Watch>;

    /// Chooses up to `count` of them, which are allowed together.
    fn choose_watches(
        &self,
        count: usize,
        state: &State,
        viewer: Identity,
        dice: &mut Dice,
    ) -> Vec<Watch> {
        let watches = (0..count).filter_map(|_| self.choose_watch(state, viewer, dice));
        watches.collect()
    }

    /// Chooses a one-off query that `viewer` is allowed, if the game has any.
    fn choose_question(&self, state: &State, viewer: Identity, dice: &mut Dice)
    -> Option<Question>;

    /// Whether some of its players sign in with accounts.
    fn takes_accounts(&self) -> bool {
        false
    }

    /// Chooses tables for the owner to replace together, each with its rows as JSON.
    fn choose_import(&self, _dice: &mut Dice) -> Option<Vec<(String, Bytes)>> {
        None
    }

    /// Chooses SQL by which the owner changes rows, if the game's rules can bear any.
    fn choose_write(&self, _dice: &mut Dice) -> Option<String> {
        None
    }

    /// Does what one such statement does, and returns how many rows it matched, unless it is refused.
    fn write(&self, _state: &mut State, _statement: &str) -> Option<u64> {
        None
    }

    /// Does what a reducer does, whatever triggered it. A timer's one argument is its row.
    fn run(
        &mut self,
        transaction: &mut Transaction,
        reducer: &Reducer,
        arguments: &[Value],
    ) -> Result<Value, FailureKind>;

    /// This reducer has failed through no fault of the game's: it met the quota.
    fn miss(&mut self, _reducer: &Reducer) {}

    /// Checks the game's own rules, after each input.
    fn inspect(&mut self, _state: &State) -> Checked {
        Ok(())
    }
}

/// A call, before it is packed.
#[derive(Clone, Debug)]
pub struct Move {
    /// The reducer's name.
    pub reducer: String,
    /// One for each parameter.
    pub arguments: Vec<Value>,
}

/// A live query and its meaning.
#[derive(Clone)]
pub struct Watch {
    /// What the server is sent.
    pub sql: String,
    /// The name of the table that it reads.
    pub table: String,
    /// Whether the viewer should have this row or event, visibility rules included.
    pub wants: Rc<Filter>,
    /// Set if it has a limit, or names columns or totals.
    pub finish: Option<Rc<Finish>>,
}

impl Watch {
    /// Whether it means the same with `EVERY`. A one-off join has a row for each pair.
    pub(crate) fn can_be_sampled(&self, state: &State) -> bool {
        let table = (state.schema().table_id(&self.table)).map(|it| state.schema().table(it));
        table.is_some_and(|it| !it.indexes.is_empty()) && !self.sql.contains(" JOIN ")
    }

    /// Whether it means the same with `DISTINCT`, which breaks ties in its own way and has only one zero.
    pub(crate) fn can_be_a_report(&self, state: &State) -> bool {
        let table = (state.schema().table_id(&self.table)).map(|it| state.schema().table(it));
        let is_float = |it: &Field| {
            ["f32", "f64"]
                .iter()
                .any(|name| it.ty.to_string().contains(name))
        };
        self.finish.is_none() && table.is_some_and(|it| !it.columns.iter().any(is_float))
    }
}

/// Makes a query's packed rows from all those that it wants.
pub type Finish = dyn Fn(Vec<&[Value]>) -> Vec<Vec<u8>>;

/// A test of one row, which may look at other tables.
pub type Filter = dyn Fn(&State, &[Value]) -> bool;

/// A one-off query and its meaning.
#[derive(Clone)]
pub struct Question {
    /// What the server is sent.
    pub sql: String,
    /// Whether the SQL fixes the order of the rows completely.
    pub is_ordered: bool,
    /// The rows that the viewer should get.
    pub answer: Rc<Evaluation>,
}

/// Works out a query's rows.
pub type Evaluation = dyn Fn(&State) -> Vec<Row>;

impl Move {
    /// A call to the named reducer.
    pub fn new(reducer: &str, arguments: impl Into<Vec<Value>>) -> Self {
        let (reducer, arguments) = (reducer.to_owned(), arguments.into());
        Self { reducer, arguments }
    }
}

impl Watch {
    /// The packed rows that the viewer should have, sorted.
    pub fn rows(&self, state: &State, table: TableId) -> Vec<Vec<u8>> {
        let wanted = (state.rows(table).iter()).filter(|row| (self.wants)(state, row));
        let mut rows = match &self.finish {
            Some(finish) => finish(wanted.map(|row| &**row).collect()),
            None => wanted.map(|row| state.pack(table, row)).collect(),
        };
        rows.sort_unstable();
        rows
    }
}

impl From<Watch> for Question {
    /// The same query, run once.
    fn from(watch: Watch) -> Self {
        assert!(watch.finish.is_none(), "it gives whole rows");
        let Watch {
            sql, table, wants, ..
        } = watch;
        let answer = move |state: &State| {
            let rows = state.rows(state.table(&table)).iter();
            rows.filter(|row| wants(state, row)).cloned().collect()
        };
        Self {
            sql,
            is_ordered: false,
            answer: Rc::new(answer),
        }
    }
}

/// A rule of the game says no, unless the condition holds.
fn ensure(condition: bool) -> Result<(), FailureKind> {
    condition.then_some(()).ok_or(FailureKind::Error)
}

fn integer(value: &Value) -> i128 {
    match value {
        Value::Integer(integer) => *integer,
        _ => panic!("the model expects a number, and finds {value:?}"),
    }
}
