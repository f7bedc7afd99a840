//! Transfers between a few accounts, whose every balance depends on the order of all that came before.

use std::rc::Rc;

use reprise_types::{Bytes, FailureKind, Identity, Reducer, TableId, Value};

use super::{Game, Move, Question, Watch, Workload, ensure, integer};
use crate::dice::Dice;
use crate::model::{Row, State, Transaction};

const ACCOUNT: TableId = TableId(0);

type Test = Rc<dyn Fn(&[Value]) -> bool>;

/// `examples/bank`.
pub(super) struct Bank(pub(super) Bytes);

struct BankGame {
    module: Bytes,
    accounts: i128,
}

impl Workload for Bank {
    fn name(&self) -> &'static str {
        "bank"
    }

    fn deal(&self, dice: &mut Dice) -> Box<dyn Game> {
        Box::new(BankGame {
            module: self.0.clone(),
            accounts: dice.magnitude(2..=40).into(),
        })
    }
}

impl BankGame {
    /// A condition on an account's id and balance, in SQL and in Rust.
    fn condition(&self, dice: &mut Dice) -> (String, Test) {
        let (id, amount) = (dice.within(0..self.accounts), dice.within(50..150));
        let test = |test: fn(i128, i128, i128, i128) -> bool| -> Test {
            Rc::new(move |row| test(integer(&row[0]), integer(&row[1]), id, amount))
        };
        match dice.within(0..4) {
            0 => (format!("id = {id}"), test(|it, _, id, _| it == id)),
            1 => (format!("id >= {id}"), test(|it, _, id, _| it >= id)),
            2 => (
                format!("balance < {amount}"),
                test(|_, it, _, amount| it < amount),
            ),
            _ => ("id >= 0".into(), test(|_, _, _, _| true)),
        }
    }
}

impl Game for BankGame {
    fn modules(&self) -> Vec<Bytes> {
        vec![self.module.clone()]
    }

    fn opening(&self) -> Vec<Move> {
        vec![Move::new(
            "open",
            [0, self.accounts, 100].map(Value::Integer),
        )]
    }

    fn choose_move(&self, _: &State, caller: Identity, dice: &mut Dice) -> Move {
        let (from, to) = (
            dice.within(0..=self.accounts),
            dice.within(0..self.accounts),
        );
        match dice.within(0..30) {
            // One that runs into an account fails after it has written others.
            0 => Move::new(
                "open",
                [dice.within(0..self.accounts + 20), 3, 100].map(Value::Integer),
            ),
            1 if caller == Identity::OWNER => Move::new("check_balances", []),
            _ => Move::new(
                "transfer",
                [from, to, dice.within(0..80)].map(Value::Integer),
            ),
        }
    }

    fn choose_watch(&self, _: &State, _: Identity, dice: &mut Dice) -> Option<Watch> {
        let (condition, test) = self.condition(dice);
        Some(Watch {
            finish: None,
            sql: format!("SELECT * FROM account WHERE {condition}"),
            table: "account".into(),
            wants: Rc::new(move |_, row| test(row)),
        })
    }

    fn choose_question(&self, _: &State, _: Identity, dice: &mut Dice) -> Option<Question> {
        let (condition, test) = self.condition(dice);
        let rows = move |state: &State| -> Vec<Row> {
            let found = state.rows(ACCOUNT).iter().filter(|row| test(row));
            found.cloned().collect()
        };
        if dice.one_in(2) {
            return Some(Question {
                sql: format!("SELECT * FROM account WHERE {condition} ORDER BY id"),
                is_ordered: true,
                answer: Rc::new(rows),
            });
        }
        let total = move |state: &State| {
            let sum = rows(state)
                .iter()
                .map(|row| integer(&row[1]))
                .reduce(|a, b| a + b);
            vec![Row::from([Value::Option(
                sum.map(|it| Value::Integer(it).into()),
            )])]
        };
        Some(Question {
            sql: format!("SELECT SUM(balance) FROM account WHERE {condition}"),
            is_ordered: true,
            answer: Rc::new(total),
        })
    }

    fn choose_write(&self, dice: &mut Dice) -> Option<String> {
        let statements = (0..dice.within(1..=3)).map(|_| {
            let (id, shift) = (dice.within(0..self.accounts + 5), dice.within(-2..=2));
            match dice.within(0..3) {
                0 => format!("INSERT INTO account VALUES ( {id} , 100 )"),
                1 => format!("DELETE FROM account WHERE id = {id} AND balance = 100"),
                _ => format!("UPDATE account SET id = id + {shift} WHERE id >= {id}"),
            }
        });
        Some(Vec::from_iter(statements).join(";"))
    }

    fn write(&self, state: &mut State, statement: &str) -> Option<u64> {
        let numbers = Vec::from_iter(
            statement
                .split(' ')
                .filter_map(|it| it.parse::<i128>().ok()),
        );
        let rows = Vec::from_iter(
            state
                .rows(ACCOUNT)
                .iter()
                .map(|row| [integer(&row[0]), integer(&row[1])]),
        )
        .into_iter();
        let (old, new) = match (&statement[..6], &numbers[..]) {
            ("INSERT", &[id, balance]) => (Vec::new(), vec![[id, balance]]),
            ("DELETE", wanted) => (rows.filter(|row| row == wanted).collect(), Vec::new()),
            ("UPDATE", &[shift, first]) => rows
                .filter(|row| row[0] >= first)
                .map(|[id, balance]| ([id, balance], [id + shift, balance]))
                .unzip(),
            _ => panic!("the model of the bank has no statement `{statement}`"),
        };
        for [id, _] in &old {
            state.delete(ACCOUNT, &[Value::Integer(*id)]);
        }
        let fits = new.iter().all(|row| {
            row[0] >= 0
                && state
                    .insert(ACCOUNT, row.map(Value::Integer).into())
                    .is_ok()
        });
        fits.then_some(old.len().max(new.len()) as u64)
    }

    fn run(
        &mut self,
        transaction: &mut Transaction,
        reducer: &Reducer,
        arguments: &[Value],
    ) -> Result<Value, FailureKind> {
        let state = &mut transaction.state;
        let account = |id, balance| vec![Value::Integer(id), Value::Integer(balance)];
        let arguments: Vec<i128> = arguments.iter().map(integer).collect();
        match (reducer.name.as_str(), &arguments[..]) {
            ("open", &[first, count, balance]) => {
                for id in first..first + count {
                    ensure(state.insert(ACCOUNT, account(id, balance)).is_ok())?;
                }
            }
            ("transfer", &[from, to, amount]) => {
                ensure(from != to && amount > 0)?;
                for (id, change) in [(from, -amount), (to, amount)] {
                    let row = state.get(ACCOUNT, &[Value::Integer(id)]);
                    let balance = integer(&row.ok_or(FailureKind::Error)?[1]) + change;
                    ensure(balance >= 0 && state.update(ACCOUNT, account(id, balance)).is_ok())?;
                }
            }
            ("check_balances", []) => {}
            (name, _) => panic!("the model of the bank has no reducer `{name}`"),
        }
        Ok(Value::Struct(Vec::new()))
    }
}
