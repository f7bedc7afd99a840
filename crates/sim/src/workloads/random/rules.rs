//! The model of the interpreter: what a program must do to the tables, and what it must see.
//!
//! It has no indexes and no key encoding. To scan, it sorts every row by its values.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use reprise_types::{FailureKind, IndexId, Reader, Table, TableId, Value, abi};

use super::program::{Edge, Operation, Step, Visit, Walk};
use crate::model::{Conflict, Row, Rows, Transaction};

/// Runs a program, and returns its transcript.
pub(super) fn run(transaction: &mut Transaction, program: &[Step]) -> Result<Value, FailureKind> {
    let schema = transaction.state.schema().clone();
    let (mut transcript, mut memory) = (Vec::new(), BTreeMap::new());

    for step in program {
        let mut turn = Turn {
            transaction,
            step,
            id: step.table,
            table: schema.table(step.table),
            transcript: &mut transcript,
            memory: &mut memory,
        };
        let status = match turn.take()? {
            Ok(()) => abi::DONE,
            Err(Conflict::Exhausted) => return Err(FailureKind::Trap),
            Err(_) if step.is_required => return Err(FailureKind::Error),
            Err(Conflict::Missing) => abi::MISSING,
            Err(Conflict::Duplicate) => abi::DUPLICATE,
        };
        transcript.push(status as u8);
    }
    Ok(Value::Bytes(transcript))
}

/// One step in progress.
struct Turn<'a> {
    transaction: &'a mut Transaction,
    step: &'a Step,
    id: TableId,
    table: &'a Table,
    transcript: &'a mut Vec<u8>,
    memory: &'a mut BTreeMap<u16, u8>,
}

type Status = Result<(), Conflict>;

impl Turn<'_> {
    fn take(&mut self) -> Result<Status, FailureKind> {
        match &self.step.operation {
            Operation::Schedule(row, delay) => return Ok(self.schedule(self.row(row), *delay)),
            Operation::Upsert(row) => return Ok(self.upsert(self.row(row))),
            Operation::Insert(row) => return Ok(self.insert(self.row(row))),
            Operation::Update(row) => return Ok(self.update(self.row(row))),
            Operation::Delete(row) => return Ok(self.delete(&self.row(row))),
            Operation::Get(visit, row) => return self.get(*visit, &self.row(row)),
            Operation::Fail(kind) => return Err(*kind),
            Operation::Scan(visit, walk) => self.scan(*visit, walk)?,
            Operation::Count => self.transcript.push(self.rows().len() as u8),
            Operation::Emit(row) => {
                let event = (self.id, self.row(row).into());
                self.transaction.events.push(event);
            }
            Operation::Scribble(address) => {
                let byte = self.memory.entry(*address).or_default();
                *byte += 1;
                self.transcript.push(*byte);
            }
        }
        Ok(Ok(()))
    }

    fn schedule(&mut self, mut row: Vec<Value>, delay_us: i64) -> Status {
        let (now, delay) = (self.transaction.time, delay_us.unsigned_abs());
        let due = self.table.column_place("due").expect("a timer is due");
        row[usize::from(due)] = Value::Timestamp(match delay_us < 0 {
            true => now - Duration::from_micros(delay),
            false => now + Duration::from_micros(delay),
        });
        self.upsert(row)
    }

    fn insert(&mut self, row: Vec<Value>) -> Status {
        let numbered = self.unnumbered_column(&row);
        let inserted = self.transaction.state.insert(self.id, row);
        self.transcript.push(match (&inserted, numbered) {
            (Ok(row), Some(place)) => low_byte(&row[place]),
            _ => 0,
        });
        inserted.map(drop)
    }

    fn update(&mut self, row: Vec<Value>) -> Status {
        self.transaction.state.update(self.id, row)
    }

    /// The row has a number already, if its table wants one.
    fn upsert(&mut self, row: Vec<Value>) -> Status {
        match self.update(row.clone()) {
            Err(Conflict::Missing) => self.transaction.state.insert(self.id, row).map(drop),
            status => status,
        }
    }

    fn delete(&mut self, row: &[Value]) -> Status {
        let state = &mut self.transaction.state;
        let was_there = state.delete(self.id, &state.key(self.id, row));
        was_there.then_some(()).ok_or(Conflict::Missing)
    }

    fn get(&mut self, visit: Visit, like: &[Value]) -> Result<Status, FailureKind> {
        let columns = self.index(visit.index)?;
        let matches = |row: &&Row| compare(&columns, row, like).is_eq();
        let found = self.rows().iter().find(matches).cloned();
        let visited = found.map(|row| self.visit(visit, &row));
        Ok(visited.ok_or(Conflict::Missing))
    }

    fn scan(&mut self, visit: Visit, walk: &Walk) -> Result<(), FailureKind> {
        let columns = self.index(visit.index)?;
        let with_ties = [&columns[..], &self.table.indexes[0].columns].concat();
        let order = |a: &Row, b: &Row| match walk.is_backward {
            true => compare(&with_ties, b, a),
            false => compare(&with_ties, a, b),
        };
        let lower = self.within(&columns, walk.lower.as_ref(), Ordering::Greater);
        let upper = self.within(&columns, walk.upper.as_ref(), Ordering::Less);

        let mut last: Option<Row> = None;
        for _ in 0..walk.batches {
            let is_ahead = |row: &Row| last.as_ref().is_none_or(|last| order(last, row).is_lt());
            let mut batch = Vec::from_iter(self.rows().iter().cloned());
            batch.retain(|row| lower(row) && upper(row) && is_ahead(row));
            batch.sort_by(order);
            batch.truncate(walk.batch_rows.into());

            batch.iter().for_each(|row| self.visit(visit, row));
            last = batch.pop().or(last);
        }
        Ok(())
    }

    /// Whether a row is on the `inside` of one end of a range.
    fn within(
        &self,
        columns: &[u16],
        edge: Option<&Edge>,
        inside: Ordering,
    ) -> impl Fn(&Row) -> bool + use<> {
        let edge = edge.map(|it| {
            (
                columns[..it.columns].to_vec(),
                self.row(&it.row),
                it.is_excluded,
            )
        });
        move |row| {
            edge.as_ref().is_none_or(|(leading, bound, is_excluded)| {
                let side = compare(leading, row, bound);
                side == inside || (side.is_eq() && !is_excluded)
            })
        }
    }

    fn visit(&mut self, visit: Visit, row: &[Value]) {
        (self.transcript).extend(self.transaction.state.pack(self.id, row));
        if visit.bumps {
            let mut row = row.to_vec();
            let tally = row.last_mut().expect("every row ends with a tally");
            *tally = Value::Integer(low_byte(tally).wrapping_add(1).into());
            self.update(row).expect("the tally is in no unique index");
        }
    }

    /// An upgrade may have dropped the index since the program was written.
    fn index(&self, index: IndexId) -> Result<Vec<u16>, FailureKind> {
        let index = self.table.indexes.get(usize::from(index.0));
        Ok(index.ok_or(FailureKind::Trap)?.columns.clone())
    }

    fn rows(&self) -> &Rows {
        self.transaction.state.rows(self.id)
    }

    fn row(&self, packed: &[u8]) -> Vec<Value> {
        let mut reader = Reader::new(packed);
        let values = (self.table.columns.iter()).map(|it| Value::unpack(&it.ty, &mut reader));
        let mut row: Vec<_> = values
            .map(|it| it.expect("the row is this table's"))
            .collect();
        if self.step.is_signed {
            row[0] = Value::Identity(self.transaction.caller);
        }
        row
    }

    fn unnumbered_column(&self, row: &[Value]) -> Option<usize> {
        let place = usize::from(self.table.auto_increment?);
        (row[place] == Value::Integer(0)).then_some(place)
    }
}

/// The order of two rows by some of their columns.
fn compare(columns: &[u16], a: &[Value], b: &[Value]) -> Ordering {
    let [a, b] = [a, b].map(|row| columns.iter().map(move |&place| &row[usize::from(place)]));
    a.partial_cmp(b).expect("no value is NaN")
}

fn low_byte(value: &Value) -> u8 {
    match value {
        Value::Integer(integer) => *integer as u8,
        _ => panic!("{value:?} is not a number"),
    }
}
