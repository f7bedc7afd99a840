//! Takes the rows that a report's ordinary plan finds, joins the other tables to them, and tests the rest of `WHERE`.

use reprise_store::Tables;
use reprise_types::write::{Expression, Found, Operation};
use reprise_types::{Error, Field, IndexId, Schema, TableId, Type};
use rustc_hash::FxHashMap;

use super::{OPERATIONS_PER_ROW, failure};
use crate::Budget;
use crate::once::join::Joined;
use crate::plan::{Column, Datum, Halt, RowRef, lookup};

/// The columns that some formulas read of each match.
#[derive(Debug, Default)]
pub(super) struct Inputs {
    pub(super) columns: Vec<Column>,
    pub(super) fields: Vec<Field>,
}

#[derive(Debug, Default)]
pub(super) struct Test {
    pub(super) inputs: Inputs,
    pub(super) operations: Vec<Operation>,
}

/// A table that follows `LEFT JOIN`, or comes after one that does.
#[derive(Debug)]
pub(super) struct Join {
    pub(super) table: TableId,
    /// Its column that must equal `link`, which is of an earlier table.
    pub(super) key: Column,
    pub(super) link: Column,
    /// One that starts with the key. Without one, the table is read once into a map.
    pub(super) index: Option<IndexId>,
    /// Only an outer join has one.
    pub(super) on: Option<Test>,
}

impl Inputs {
    /// Packs them as a row. A table that an outer join has not matched has a row with no fields.
    pub(super) fn read(&self, found: &Joined<'_>) -> Vec<u8> {
        let mut packed = Vec::with_capacity(32);
        for (column, field) in self.columns.iter().zip(&self.fields) {
            let row = found[column.side];
            let Some(own) = row.fields.get(usize::from(column.place)) else {
                packed.push(0);
                continue;
            };
            if matches!(field.ty, Type::Option(_)) && !matches!(own.ty, Type::Option(_)) {
                packed.push(1);
            }
            packed.extend_from_slice(row.packed(column.place));
        }
        packed
    }
}

impl Join {
    pub(super) fn describe(&self, schema: &Schema) -> String {
        let table = schema.table(self.table);
        match self.index {
            Some(id) => format!(
                "for each row, look up {} in index {}",
                table.name,
                table.indexes[usize::from(id.0)].name
            ),
            None => format!(
                "for each row, look up {} in all of its rows, which are read once",
                table.name
            ),
        }
    }

    fn gather<'a>(&self, tables: &'a Tables, budget: &mut Budget) -> Result<ByKey<'a>, Error> {
        let mut rows = ByKey::default();
        for bytes in tables.rows(self.table).take_while(|_| self.index.is_none()) {
            let row = RowRef::new(tables.schema().table(self.table), bytes);
            budget.spend_on_reading(bytes)?;
            let alike = rows.entry(row.datum(self.key.place)).or_default();
            budget.spend_bytes(
                size_of_val(&row)
                    + usize::from(alike.is_empty()) * size_of::<(Datum<'_>, Vec<u8>)>(),
            )?;
            alike.push(row);
        }
        Ok(rows)
    }
}

type ByKey<'a> = FxHashMap<Datum<'a>, Vec<RowRef<'a>>>;
type Visit<'v> = dyn FnMut(&Joined<'_>, &mut Budget) -> Result<(), Halt> + 'v;

struct PreparedTest<'a>(&'a Test, Expression<'a>);

impl<'a> PreparedTest<'a> {
    fn new(test: Option<&'a Test>, found: &'a [Found]) -> Result<Option<Self>, Error> {
        let prepare = |it: &'a Test| {
            Expression::given(&it.operations, &it.inputs.fields, found).map(|ready| Self(it, ready))
        };
        test.map(prepare).transpose().map_err(failure)
    }

    fn holds(test: Option<&Self>, rows: &Joined<'_>, budget: &mut Budget) -> Result<bool, Error> {
        let Some(Self(test, expression)) = test else {
            return Ok(true);
        };
        budget.spend_rows(test.operations.len() / OPERATIONS_PER_ROW)?;
        expression.holds(&test.inputs.read(rows)).map_err(failure)
    }
}

/// The joins and the test, ready for one run.
pub(super) struct Matcher<'a> {
    tables: &'a Tables,
    joins: Vec<(&'a Join, Option<PreparedTest<'a>>, ByKey<'a>)>,
    filter: Option<PreparedTest<'a>>,
}

impl<'a> Matcher<'a> {
    pub(super) fn new(
        report: &'a super::Report,
        tables: &'a Tables,
        found: &'a [Found],
        budget: &mut Budget,
    ) -> Result<Self, Error> {
        let prepare = |it: &'a Join| {
            Ok((
                it,
                PreparedTest::new(it.on.as_ref(), found)?,
                it.gather(tables, budget)?,
            ))
        };
        Ok(Self {
            tables,
            joins: report
                .joins
                .iter()
                .map(prepare)
                .collect::<Result<_, Error>>()?,
            filter: PreparedTest::new(report.filter.as_ref(), found)?,
        })
    }

    /// Visits every way of going on from these rows, of which `done` joins have been made.
    pub(super) fn extend(
        &self,
        rows: &Joined<'a>,
        done: usize,
        budget: &mut Budget,
        visit: &mut Visit<'_>,
    ) -> Result<(), Halt> {
        let Some((join, on, by_key)) = self.joins.get(done) else {
            return match PreparedTest::holds(self.filter.as_ref(), rows, budget)? {
                true => visit(rows, budget),
                false => Ok(()),
            };
        };
        let (mut joined, mut has_match) = (*rows, false);
        let mut enter = |row: RowRef<'a>, budget: &mut Budget| {
            joined[join.key.side] = row;
            if !PreparedTest::holds(on.as_ref(), &joined, budget)? {
                return Ok(());
            }
            has_match = true;
            self.extend(&joined, done + 1, budget, visit)
        };

        let linked = Some(rows[join.link.side]).filter(|it| !it.fields.is_empty());
        match (
            linked.map_or(Datum::Null, |it| it.datum(join.link.place)),
            join.index,
        ) {
            (Datum::Null, _) => {}
            (datum, Some(index)) => {
                let (table, mut prefix) = (self.tables.schema().table(join.table), Vec::new());
                datum.write_key(&table.columns[usize::from(join.key.place)].ty, &mut prefix);
                lookup(self.tables, (join.table, index), &prefix, budget, enter)?;
            }
            (datum, None) => {
                for row in by_key.get(&datum).into_iter().flatten() {
                    budget.spend_on_reading(row.bytes)?;
                    enter(*row, budget)?;
                }
            }
        }
        match on.is_some() && !has_match {
            true => self.extend(rows, done + 1, budget, visit),
            false => Ok(()),
        }
    }
}
