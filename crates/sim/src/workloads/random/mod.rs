//! The workload that no one designed: generated schemas, programs and queries.
//!
//! Compiling a module for every seed would take longer than simulating it. So every module is the
//! same small interpreter under a different schema, a seed draws one from a fixed pool, and what a
//! reducer does is in its arguments.

mod condition;
mod design;
mod hoard;
mod module;
mod moves;
mod program;
mod queries;
mod rules;
#[cfg(test)]
mod tests;
mod values;

use std::sync::{Arc, OnceLock};

use reprise_types::{Bytes, FailureKind, Identity, Reducer, Value};

use super::{Game, Move, Question, Watch, Workload};
use crate::dice::Dice;
use crate::model::{State, Transaction};
use design::{Design, HOOKS, PLAY};
use moves::Author;
use queries::Asker;
pub(super) use values::any_value;

/// Three modules each, which together must fit in the runtime's cache.
const DESIGNS: usize = 32;
/// One game in so many is a hoard instead.
const HOARD_ODDS: u32 = 8;
/// In one player's view, by docs/reference/limits.md.
const MAX_UNINDEXED_COMPARISONS: usize = 32;

/// Games with generated schemas. Each design is made when a seed first draws it.
#[derive(Default)]
pub struct Random {
    designs: [OnceLock<Arc<Design>>; DESIGNS],
    hoard: OnceLock<Vec<Bytes>>,
}

impl Random {
    fn game(&self, number: usize) -> RandomGame {
        let generate = || Arc::new(Design::generate(&mut Dice::new(number as u64)));
        RandomGame(self.designs[number].get_or_init(generate).clone())
    }
}

impl Workload for Random {
    fn name(&self) -> &'static str {
        "random"
    }

    fn deal(&self, dice: &mut Dice) -> Box<dyn Game> {
        // By a roll that is not used up, so that it changes the course of no other seed.
        if Dice::new(dice.clone().number()).one_in(HOARD_ODDS) {
            return Box::new(hoard::Hoard {
                modules: self.hoard.get_or_init(hoard::modules).clone(),
                first_rows: dice.within(20..=64),
            });
        }
        Box::new(self.game(dice.within(0..DESIGNS)))
    }
}

struct RandomGame(Arc<Design>);

impl RandomGame {
    fn asker<'a>(&'a self, state: &'a State, viewer: Identity, dice: &'a mut Dice) -> Asker<'a> {
        Asker {
            design: &self.0,
            state,
            viewer,
            dice,
        }
    }
}

impl Game for RandomGame {
    fn modules(&self) -> Vec<Bytes> {
        self.0.modules.clone()
    }

    fn choose_move(&self, state: &State, caller: Identity, dice: &mut Dice) -> Move {
        let program = Author::new(state, caller, dice).program();
        Move::new(PLAY, module::arguments(state.schema(), &program))
    }

    fn choose_watch(&self, state: &State, viewer: Identity, dice: &mut Dice) -> Option<Watch> {
        Some(self.asker(state, viewer, dice).watch()?.0)
    }

    fn choose_watches(
        &self,
        count: usize,
        state: &State,
        viewer: Identity,
        dice: &mut Dice,
    ) -> Vec<Watch> {
        let mut room = MAX_UNINDEXED_COMPARISONS;
        let watches = (0..count).filter_map(|_| {
            let (watch, comparisons) = self.asker(state, viewer, dice).watch()?;
            room = room.checked_sub(comparisons)?;
            Some(watch)
        });
        watches.collect()
    }

    fn choose_question(
        &self,
        state: &State,
        viewer: Identity,
        dice: &mut Dice,
    ) -> Option<Question> {
        self.asker(state, viewer, dice).question()
    }

    fn run(
        &mut self,
        transaction: &mut Transaction,
        reducer: &Reducer,
        arguments: &[Value],
    ) -> Result<Value, FailureKind> {
        let hook = HOOKS.iter().position(|&it| it == reducer.trigger);
        match (hook, arguments) {
            (Some(hook), _) => rules::run(transaction, &self.0.hooks[hook]),
            (None, [Value::Struct(alarm)]) => rules::run(transaction, &module::program(alarm)),
            (None, _) => rules::run(transaction, &module::program(arguments)),
        }
    }
}
