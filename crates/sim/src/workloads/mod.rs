//! What the simulated players do, and what should come of it.
//!
//! A workload says only what is particular to its game. Sessions, receipts, timers coming due,
//! rollback and positions are the same for every game, and belong to [`crate::model`].

mod random;

use std::rc::Rc;

use reprise_types::{Bytes, FailureKind, Identity, Reducer, Value};

use crate::dice::Dice;
use crate::model::{Row, State, Transaction};

pub use random::Random;

/// A kind of game. One is shared by all the seeds of a process, so it holds what is slow to make.
pub trait Workload: Send + Sync {
    /// As `--workload` spells it.
    fn name(&self) -> &'static str;

    /// Makes the game for one world of one seed.
    fn deal(&self, dice: &mut Dice) -> Box<dyn Game>;
}

/// One world's module, its players' habits and the model of its rules.
///
/// The `state` that choices are made from is recent, but may be out of date when they take effect.
pub trait Game {
    /// The module to start with, then any upgrades, which are published in order during the run.
    /// Each must be accepted.
    fn modules(&self) -> Vec<Bytes>;

    /// What the owner calls after the first publish, before the players come.
    fn opening(&self) -> Vec<Move> {
        Vec::new()
    }

    /// Chooses a call for a player, or for the owner.
    fn choose_move(&self, state: &State, caller: Identity, dice: &mut Dice) -> Move;

    /// Chooses a live query that `viewer` is allowed, if the game has any.
    fn choose_watch(&self, state: &State, viewer: Identity, dice: &mut Dice) -> Option<Watch>;

    /// Chooses a one-off query that `viewer` is allowed, if the game has any.
    fn choose_question(&self, state: &State, viewer: Identity, dice: &mut Dice)
    -> Option<Question>;

    /// Does what a reducer does, whatever triggered it. A timer's one argument is its row.
    fn run(
        &mut self,
        transaction: &mut Transaction,
        reducer: &Reducer,
        arguments: &[Value],
    ) -> Result<Value, FailureKind>;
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
}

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
