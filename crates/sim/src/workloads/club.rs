//! A game with accounts, imports of two tables at once, and an upgrade that widens its numbers:
//! `tests/modules/club-1` and `club-2`.

use std::rc::Rc;
use std::sync::Arc;

use reprise_types::{Bytes, FailureKind, Identity, Reducer, Schema, Value};

use super::{Game, Move, Question, Watch, Workload, ensure, integer, modules};
use crate::accounts::subject_of;
use crate::dice::Dice;
use crate::model::{State, Transaction};

const TABLES: [&str; 3] = ["member", "perk", "rank"];

pub(super) struct Club;

impl Workload for Club {
    fn name(&self) -> &'static str {
        "club"
    }

    fn weight(&self) -> u32 {
        10
    }

    fn deal(&self, _: &mut Dice) -> Box<dyn Game> {
        Box::new(Self)
    }
}

impl Game for Club {
    fn modules(&self) -> Vec<Bytes> {
        ["club-1", "club-2"].map(modules::named).into()
    }

    fn takes_accounts(&self) -> bool {
        true
    }

    fn bears_a_quota(&self) -> bool {
        false
    }

    fn upgrade(&self, old: &State, schema: Arc<Schema>) -> State {
        let mut new = State::default().migrate(schema);
        for table in TABLES {
            for row in old.rows(old.table(table)).iter() {
                new.insert(new.table(table), row.to_vec())
                    .expect("wider keys still differ");
            }
        }
        new
    }

    fn choose_move(&self, _: &State, _: Identity, dice: &mut Dice) -> Move {
        let amount = [Value::Integer(dice.within(0..=u16::MAX.into()))];
        Move::new(if dice.one_in(2) { "pledge" } else { "halve" }, amount)
    }

    fn choose_watch(&self, _: &State, _: Identity, dice: &mut Dice) -> Option<Watch> {
        let (table, least) = (*dice.pick(&TABLES), i128::from(dice.magnitude(1..=40_000)));
        let column = if table == "member" { "pledge" } else { "id" };
        Some(Watch {
            sql: format!("SELECT * FROM {table} WHERE {column} >= {least}"),
            table: table.into(),
            wants: Rc::new(move |_, row| integer(&row[row.len() - 1]) >= least),
            finish: None,
        })
    }

    fn choose_question(
        &self,
        state: &State,
        viewer: Identity,
        dice: &mut Dice,
    ) -> Option<Question> {
        self.choose_watch(state, viewer, dice).map(Question::from)
    }

    fn choose_import(&self, dice: &mut Dice) -> Option<Vec<(String, Bytes)>> {
        let first: u16 = dice.within(100..108);
        let rows = String::from_iter(
            (first..first + dice.within(1..6)).map(|id| format!("{{\"id\":{id}}}\n")),
        );
        Some(
            ["perk", "rank"]
                .map(|table| (table.to_owned(), rows.clone().into()))
                .into(),
        )
    }

    fn choose_write(&self, dice: &mut Dice) -> Option<String> {
        Some(format!(
            "DELETE FROM perk WHERE id IN (SELECT id + 1 FROM rank WHERE id % 3 = {} )",
            dice.within(0..3)
        ))
    }

    fn write(&self, state: &mut State, statement: &str) -> Option<u64> {
        let remainder: i128 = statement.rsplit(' ').nth(1)?.parse().ok()?;
        let ranks = Vec::from_iter(
            state
                .rows(state.table("rank"))
                .iter()
                .map(|row| integer(&row[0])),
        );
        let deleted = ranks.into_iter().filter(|id| {
            id % 3 == remainder && state.delete(state.table("perk"), &[Value::Integer(id + 1)])
        });
        Some(deleted.count() as u64)
    }

    fn run(
        &mut self,
        transaction: &mut Transaction,
        reducer: &Reducer,
        arguments: &[Value],
    ) -> Result<Value, FailureKind> {
        let pledge = match &*reducer.name {
            "arrive" | "depart" => return Ok(Value::Struct(Vec::new())),
            "halve" => integer(&arguments[0]) / 2,
            _ => integer(&arguments[0]),
        };
        let (state, caller) = (&mut transaction.state, Value::Identity(transaction.caller));
        let members = state.table("member");
        let calls = state
            .get(members, std::slice::from_ref(&caller))
            .map_or(0, |row| integer(&row[1]))
            + 1;
        let row = vec![caller, Value::Integer(calls), Value::Integer(pledge)];
        ensure(state.update(members, row.clone()).is_ok() || state.insert(members, row).is_ok())?;
        Ok(match &*reducer.name {
            "halve" => Value::Integer(pledge),
            _ => Value::Struct(vec![
                Value::Integer(calls),
                Value::String(subject_of(transaction.caller)),
            ]),
        })
    }
}
