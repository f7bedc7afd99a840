//! Runs an administrator's `INSERT`, `UPDATE` and `DELETE`. Rows are found and changed inside the
//! transaction, so `gold = gold + 5` loses no player's purchase.

use reprise_store::{Direction, KeyRange, Store, Tables};
use reprise_types::write::{
    self, Effect, Expression, Found, Operation, Search, Statement, Subquery, Write,
};
use reprise_types::{
    Answer, Bytes, Data, Error, ErrorCode, IndexId, Outcome, Revision, Schema, Signature, Table,
    TableId, TableKind, probe, row,
};

use super::{Game, Rules, never_runs, unpublished};
use crate::Output;
use crate::clock::Clock;
use crate::limits::{MAX_WRITE_SEARCH, MAX_WRITTEN_BYTES, MAX_WRITTEN_ROWS};

/// Evaluating this many operations, on a row of this size, counts as looking at one more row.
const OPERATIONS_PER_ROW: usize = 8;
const BYTES_PER_ROW: usize = 256;
/// What it takes to sort one of the rows that a subquery has found.
const SORTING_OPERATIONS: usize = 16;

impl Game {
    pub(crate) fn write(&mut self, write: &Write, clock: &Clock, out: &mut Output) -> Answer {
        if !matches!(self.rules, Rules::Module(_)) {
            return never_runs(unpublished());
        }
        match self.run_statements(&write.statements, clock.revision) {
            Ok(counts) => {
                probe::reached("world: an administrator writes by SQL");
                self.commit(clock, out);
                Answer::Ran(Outcome {
                    position: clock.position,
                    result: Ok(counts.to_packed().into()),
                })
            }
            Err(error) => {
                self.store.rollback();
                never_runs(error)
            }
        }
    }

    fn run_statements(
        &mut self,
        statements: &[Statement],
        revision: Revision,
    ) -> Result<Vec<u64>, Error> {
        let (schema, mut spent, mut counts) =
            (self.tables().schema().clone(), Spent::default(), Vec::new());
        for Statement {
            table,
            signature,
            subqueries,
            effect,
        } in statements
        {
            let (id, table) = planned_table(&schema, table, *signature)?;
            let mut found = Vec::new();
            for subquery in subqueries {
                found.push(run_subquery(
                    subquery,
                    self.store.tables(),
                    (&found, revision),
                    &mut spent,
                )?);
            }
            let mut writer = Writer {
                given: (&found, revision),
                store: &mut self.store,
                id,
                table,
                spent: &mut spent,
            };
            counts.push(writer.run(effect)? as u64);
        }
        self.check_quota(None, revision)
            .map_err(|failure| ErrorCode::TooLarge.because(failure.message))?;
        Ok(counts)
    }
}

/// What a statement's subqueries have found so far, and the revision that it runs under.
type Given<'a> = (&'a [Found], Revision);

fn prepare<'a>(
    operations: &'a [Operation],
    table: &'a Table,
    (found, revision): Given<'a>,
) -> Result<Expression<'a>, Error> {
    let expression = Expression::given(operations, &table.columns, found);
    Ok(expression.map_err(refusal)?.at(revision))
}

fn planned_table<'a>(
    schema: &'a Schema,
    name: &str,
    signature: Signature,
) -> Result<(TableId, &'a Table), Error> {
    let table = schema.table_id(name).map(|id| (id, schema.table(id)));
    table
        .filter(|(_, it)| it.kind != TableKind::Events && Signature::of_table(it) == signature)
        .ok_or_else(|| {
            ErrorCode::Unavailable
                .because(format!("an upgrade has just changed `{name}`; try again"))
        })
}

/// The rows that it finds do not count as changed, but it may find only as many as a write may change.
fn run_subquery(
    subquery: &Subquery,
    tables: &Tables,
    given: Given<'_>,
    spent: &mut Spent,
) -> Result<Found, Error> {
    let (id, table) = planned_table(tables.schema(), &subquery.table, subquery.signature)?;
    let mut own = Spent {
        search: spent.search,
        ..Spent::default()
    };
    let rows = find(&subquery.search, (tables, id), given, &mut own)?;
    spent.search = own.search;

    let formulas = subquery
        .order
        .iter()
        .map(|it| &it.0)
        .chain([&subquery.value]);
    let expressions = formulas.clone().map(|it| prepare(it, table, given));
    let expressions = expressions.collect::<Result<Vec<_>, _>>()?;
    let operations = SORTING_OPERATIONS + formulas.map(Vec::len).sum::<usize>();
    let mut evaluated = Vec::with_capacity(rows.len());
    for row in rows {
        spent.evaluate(operations, row)?;
        let values = expressions.iter().map(|it| it.evaluate(row));
        evaluated.push(values.collect::<Result<Vec<_>, _>>().map_err(refusal)?);
    }
    evaluated.sort_by(|left, right| {
        let mut orderings = subquery
            .order
            .iter()
            .enumerate()
            .map(|(place, key)| match key.1 {
                true => write::order(&right[place], &left[place]),
                false => write::order(&left[place], &right[place]),
            });
        orderings
            .find(|it| it.is_ne())
            .unwrap_or(std::cmp::Ordering::Equal)
    });
    let values = evaluated
        .into_iter()
        .filter_map(|mut it| Some(it.pop()?.into_owned()));
    Ok(Found::new(values.take(subquery.limit as usize).collect()))
}

fn find<'a>(
    search: &Search,
    (tables, id): (&'a Tables, TableId),
    given @ (subqueries, _): Given<'_>,
    spent: &mut Spent,
) -> Result<Vec<&'a [u8]>, Error> {
    let table = tables.schema().table(id);
    let index = table.indexes.get(usize::from(search.index.0));
    let index = index.ok_or_else(|| refusal("there is no such index"))?;
    let ranges: Vec<_> = match search
        .keys_from
        .and_then(|it| subqueries.get(usize::from(it)))
    {
        Some(found) => {
            let keys = found.keys(&table.columns[usize::from(index.columns[0])].ty);
            keys.iter().map(|it| KeyRange::prefix(it)).collect()
        }
        None => {
            let ends = search
                .ranges
                .iter()
                .map(|it| it.each_ref().map(|end| end.as_ref().map(|it| &it[..])));
            ends.map(|[lower, upper]| KeyRange::new(lower, upper))
                .collect()
        }
    };

    let condition = prepare(&search.condition, table, given)?;
    let weight = |it: &Operation| match it {
        Operation::Like(_) | Operation::Among(_) => OPERATIONS_PER_ROW / 2,
        _ => 1,
    };
    let (operations, mut found) = (search.condition.iter().map(weight).sum(), Vec::new());
    for range in &ranges {
        for row in tables.scan(id, search.index, range, Direction::Forward) {
            spent.evaluate(operations, row)?;
            if condition.holds(row).map_err(refusal)? {
                spent.hold(1, row)?;
                found.push(row);
            }
        }
    }
    Ok(found)
}

/// What a transaction has used so far. Players wait while it runs, so each of these has a limit.
#[derive(Default)]
struct Spent {
    search: usize,
    rows: usize,
    bytes: usize,
}

impl Spent {
    fn evaluate(&mut self, operations: usize, row: &[u8]) -> Result<(), Error> {
        self.search += (1 + operations / OPERATIONS_PER_ROW) * (1 + row.len() / BYTES_PER_ROW);
        let advice = || {
            format!(
                "a write may look through {MAX_WRITE_SEARCH} small rows; filter on an indexed column"
            )
        };
        (self.search <= MAX_WRITE_SEARCH)
            .then_some(())
            .ok_or_else(|| ErrorCode::QueryTooCostly.because(advice()))
    }

    fn hold(&mut self, rows: usize, row: &[u8]) -> Result<(), Error> {
        (self.rows, self.bytes) = (self.rows + rows, self.bytes + row.len());
        let advice = || {
            format!(
                "a write or its subquery may match {MAX_WRITTEN_ROWS} rows, of {MAX_WRITTEN_BYTES} bytes in all; take a range of keys at a time"
            )
        };
        let fits = self.rows <= MAX_WRITTEN_ROWS && self.bytes <= MAX_WRITTEN_BYTES;
        fits.then_some(())
            .ok_or_else(|| ErrorCode::TooLarge.because(advice()))
    }
}

/// Runs one statement.
struct Writer<'a> {
    store: &'a mut Store,
    id: TableId,
    table: &'a Table,
    given: Given<'a>,
    spent: &'a mut Spent,
}

impl Writer<'_> {
    fn run(&mut self, effect: &Effect) -> Result<usize, Error> {
        match effect {
            Effect::Insert(rows) => {
                for row in rows {
                    self.spent.hold(1, row)?;
                    self.store.insert(self.id, row).map_err(refusal)?;
                }
                Ok(rows.len())
            }
            Effect::Update(search, assignments) => {
                let rows = self.find(search)?;
                self.update(&rows, assignments).map(|()| rows.len())
            }
            Effect::Delete(search) => {
                let rows = self.find(search)?;
                for row in &rows {
                    self.store.delete(self.id, &self.key(IndexId::PRIMARY, row));
                }
                Ok(rows.len())
            }
        }
    }

    fn find(&mut self, search: &Search) -> Result<Vec<Bytes>, Error> {
        let rows = find(
            search,
            (self.store.tables(), self.id),
            self.given,
            self.spent,
        )?;
        Ok(rows.into_iter().map(Bytes::copy_from_slice).collect())
    }

    /// Rows whose unique values change are all taken out before any is put back, so that `slot = slot + 1`
    /// does not depend on their order.
    fn update(
        &mut self,
        rows: &[Bytes],
        assignments: &[(u16, Vec<Operation>)],
    ) -> Result<(), Error> {
        let (table, mut expressions, mut moved) = (self.table, Vec::new(), Vec::new());
        for (place, operations) in assignments {
            expressions.push((*place, prepare(operations, table, self.given)?));
        }
        let operations = assignments.iter().map(|it| it.1.len()).sum();
        for old in rows {
            self.spent.evaluate(operations, old)?;
            let new = self.assign(old, &expressions)?;
            self.spent.hold(0, &new)?;
            let mut indexes = (0..).map(IndexId).zip(&table.indexes);
            if indexes.any(|(id, index)| index.unique && self.key(id, old) != self.key(id, &new)) {
                self.store.delete(self.id, &self.key(IndexId::PRIMARY, old));
                moved.push(new);
            } else if new != *old {
                self.store.update(self.id, &new).map_err(refusal)?;
            }
        }
        for row in &moved {
            // The store takes a 0 as a request for the next number, which is not what was assigned.
            if self.store.insert(self.id, row).map_err(refusal)?.is_some() {
                return Err(refusal("a column that auto-increments cannot be 0"));
            }
        }
        Ok(())
    }

    fn assign(&self, old: &[u8], expressions: &[(u16, Expression<'_>)]) -> Result<Vec<u8>, Error> {
        let (columns, mut new) = (&self.table.columns, Vec::with_capacity(old.len()));
        for ((place, column), value) in (0..).zip(columns).zip(row::columns(columns, old)) {
            match expressions.iter().find(|it| it.0 == place) {
                None => new.extend_from_slice(value),
                Some((_, expression)) => {
                    expression
                        .pack(old, &column.ty, &mut new)
                        .map_err(|problem| {
                            refusal(format!(
                                "`{}` is of type {}, and {problem}",
                                column.name, column.ty
                            ))
                        })?
                }
            }
        }
        Ok(new)
    }

    fn key(&self, index: IndexId, row: &[u8]) -> Vec<u8> {
        let mut key = Vec::new();
        self.table.write_key(&mut key, index, row);
        key
    }
}

fn refusal(problem: impl std::fmt::Display) -> Error {
    ErrorCode::BadArguments.because(format!("nothing was changed: {problem}"))
}
