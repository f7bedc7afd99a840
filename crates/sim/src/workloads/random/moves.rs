//! Writes random programs. Most steps are aimed at rows that exist, so that they hit something.

use reprise_types::{FailureKind, Identity, IndexId, Table, TableId, Timestamp, Value};

use super::design::{ALARMS, FIRST_RANDOM_TABLE, SIGNALS, VISITORS};
use super::module;
use super::program::{Edge, Operation, Packed, Step, Visit, Walk};
use super::values::any_value;
use crate::dice::Dice;
use crate::model::State;

/// Past this, steps that would add a row delete one instead.
const MAX_ROWS: usize = 48;
pub(super) const MAX_ALARMS: i128 = 3;

/// Those that burn a whole budget or stack are rare, since the simulator pays for them too.
const FAILURES: [(FailureKind, u32); 6] = [
    (FailureKind::Error, 16),
    (FailureKind::Panic, 4),
    (FailureKind::Trap, 4),
    (FailureKind::OutOfMemory, 2),
    (FailureKind::TooDeep, 1),
    (FailureKind::OutOfBudget, 1),
];

pub(super) struct Author<'a> {
    state: &'a State,
    people: Vec<Identity>,
    dice: &'a mut Dice,
}

/// Someone, and everyone who has ever connected.
pub(super) fn people(state: &State, someone: Identity) -> Vec<Identity> {
    let visitors = state.rows(VISITORS).iter().map(|row| match row[0] {
        Value::Identity(identity) => identity,
        _ => unreachable!("a visitor's key is an identity"),
    });
    visitors.chain([someone]).collect()
}

impl<'a> Author<'a> {
    pub(super) fn new(state: &'a State, caller: Identity, dice: &'a mut Dice) -> Self {
        let people = people(state, caller);
        Self {
            state,
            people,
            dice,
        }
    }

    /// A program for the init reducer, which cannot fail.
    pub(super) fn first_rows(&mut self) -> Vec<Step> {
        let insert = |_| {
            let table = self.random_table();
            Step::new(table, Operation::Insert(self.new_row(table)))
        };
        (0..4).map(insert).collect()
    }

    /// A program for a player.
    pub(super) fn program(&mut self) -> Vec<Step> {
        let length = self.dice.magnitude(1..=8);
        let mut program: Vec<_> = (0..length).map(|_| self.step()).collect();
        if self.dice.one_in(12) {
            program.push(self.alarm_step());
        }
        self.sometimes_failing(program)
    }

    fn sometimes_failing(&mut self, mut program: Vec<Step>) -> Vec<Step> {
        if self.dice.one_in(6) {
            let kind = *self.dice.weighted(&FAILURES);
            program.push(Step::new(VISITORS, Operation::Fail(kind)));
        }
        program
    }

    fn step(&mut self) -> Step {
        let table = self.random_table();
        let has_room = self.state.rows(table).len() < MAX_ROWS;
        let operation = match self.dice.within(0..8) {
            0 | 1 if has_room => Operation::Insert(self.new_row(table)),
            2 if has_room => Operation::Upsert(self.altered_row(table)),
            0..=3 => Operation::Delete(self.known_row(table)),
            _ => return self.repeatable_step(),
        };
        self.sometimes_required(table, operation)
    }

    /// A step that adds no row, so that a timer may take it for ever.
    fn repeatable_step(&mut self) -> Step {
        let table = self.random_table();
        let operation = match self.dice.within(0..12) {
            0..=3 => Operation::Update(self.altered_row(table)),
            4 | 5 => Operation::Get(self.visit(table), self.known_row(table)),
            6 | 7 => {
                let visit = self.visit(table);
                Operation::Scan(visit, self.walk(table, visit.index))
            }
            8 => Operation::Count,
            9 => Operation::Scribble(*self.dice.pick(&[0, 511, 512, 4096, u16::MAX])),
            _ => return Step::new(SIGNALS, Operation::Emit(self.new_row(SIGNALS))),
        };
        self.sometimes_required(table, operation)
    }

    fn sometimes_required(&mut self, table: TableId, operation: Operation) -> Step {
        Step {
            is_required: self.dice.one_in(6),
            ..Step::new(table, operation)
        }
    }

    /// Sets, resets or cancels a timer, which carries a program of its own.
    fn alarm_step(&mut self) -> Step {
        let length = self.dice.within(1..=2);
        let program = (0..length).map(|_| self.repeatable_step()).collect();
        let program = self.sometimes_failing(program);
        let every = (self.dice.one_in(3)).then(|| Value::Duration(self.dice.millis(100..=3000)));

        let id = self.dice.within(1..=MAX_ALARMS);
        let alarm = |program: &[Step]| {
            let mut row = Vec::from(module::arguments(self.state.schema(), program));
            row.extend([
                Value::Integer(id),
                Value::Option(every.clone().map(Box::new)),
                Value::Timestamp(Timestamp(0)),
                Value::Integer(0),
            ]);
            self.state.pack(ALARMS, &row)
        };
        let row = alarm(&program);

        let delay_us = self.dice.magnitude(1000..=3_000_000) as i64;
        let operation = match self.dice.within(0..6) {
            0 => Operation::Delete(row),
            1 => Operation::Schedule(row, -delay_us),
            // It is overdue, and stores its row again with the due time that has just fired.
            2 if every.is_some() => {
                Operation::Upsert(alarm(&[Step::new(ALARMS, Operation::Upsert(row))]))
            }
            _ => Operation::Schedule(row, delay_us),
        };
        Step::new(ALARMS, operation)
    }

    fn visit(&mut self, table: TableId) -> Visit {
        let indexes = self.declared(table).indexes.len() as u16;
        Visit {
            index: IndexId(self.dice.within(0..indexes)),
            bumps: self.dice.one_in(2),
        }
    }

    fn walk(&mut self, table: TableId, index: IndexId) -> Walk {
        let width = (self.declared(table).indexes[usize::from(index.0)].columns).len();
        let mut edge = || {
            (!self.dice.one_in(3)).then(|| Edge {
                row: self.known_row(table),
                columns: self.dice.within(1..=width),
                is_excluded: self.dice.one_in(3),
            })
        };
        let (lower, other) = (edge(), edge());
        Walk {
            upper: if self.dice.one_in(3) {
                lower.clone()
            } else {
                other
            },
            lower,
            is_backward: self.dice.one_in(2),
            batch_rows: self.dice.within(1..=3),
            batches: self.dice.within(1..=3),
        }
    }

    /// A row to insert, which usually asks for the next number if its table has a counter.
    fn new_row(&mut self, table: TableId) -> Packed {
        let mut row = self.random_row(table);
        if let Some(place) = self.declared(table).auto_increment
            && !self.dice.one_in(8)
        {
            row[usize::from(place)] = Value::Integer(0);
        }
        self.state.pack(table, &row)
    }

    fn known_row(&mut self, table: TableId) -> Packed {
        let row = self.likely_row(table);
        self.state.pack(table, &row)
    }

    fn altered_row(&mut self, table: TableId) -> Packed {
        let (mut row, other) = (self.likely_row(table), self.random_row(table));
        for _ in 0..self.dice.within(1..=3) {
            let place = self.dice.within(0..row.len());
            row[place] = other[place].clone();
        }
        self.state.pack(table, &row)
    }

    fn likely_row(&mut self, table: TableId) -> Vec<Value> {
        match self.dice.pick_row(self.state.rows(table)) {
            Some(row) if !self.dice.one_in(8) => row.to_vec(),
            _ => self.random_row(table),
        }
    }

    fn random_row(&mut self, table: TableId) -> Vec<Value> {
        let declared = self.declared(table);
        let values = (declared.columns.iter()).map(|it| any_value(&it.ty, &self.people, self.dice));
        let mut row: Vec<_> = values.collect();
        if let Some(place) = declared.auto_increment {
            let highest = if self.dice.one_in(40) { 255 } else { 40 };
            row[usize::from(place)] = Value::Integer(self.dice.within(1..=highest));
        }
        row
    }

    fn random_table(&mut self) -> TableId {
        let tables = self.state.schema().tables.len() as u16;
        TableId(self.dice.within(FIRST_RANDOM_TABLE..tables))
    }

    fn declared(&self, table: TableId) -> &'a Table {
        self.state.schema().table(table)
    }
}
