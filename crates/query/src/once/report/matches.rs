//! Takes the rows that a report's ordinary plan finds, joins the other tables to them, and tests the rest of `WHERE`.

use std::cell::RefCell;

use reprise_store::Tables;
use reprise_types::write::{Expression, Operation};
use reprise_types::{Error, Field, IndexId, Schema, TableId, Type};
use rustc_hash::FxHashMap;

use super::cost::Cost;
use super::{Answers, failure};
use crate::Budget;
use crate::limits::{BYTES_PER_ROW_CHARGE, INTRICACY_PER_ROW_CHARGE, RULED_LOOKUP_CHARGE};
use crate::once::join::Joined;
use crate::plan::{
    Column, Cut, Datum, Filter, Halt, Hidden, Resolver, RowRef, Selection, Toll, ValueSet, lookup,
};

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
    /// Its rows that the viewer may see.
    pub(super) visible: Selection,
    /// Its column that must equal `link`, which is of an earlier table.
    pub(super) key: Column,
    pub(super) link: Column,
    /// One that starts with the key. Without one, those rows are read once into a map.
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
    pub(super) fn reads(&self, table: TableId) -> bool {
        let mut tables = Vec::new();
        self.visible.list_tables(&mut tables);
        tables.contains(&table)
    }

    pub(super) fn describe(&self, schema: &Schema) -> String {
        let table = schema.table(self.visible.table);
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

    fn gather<'a>(
        &self,
        visible: &Selection,
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<ByKey<'a>, Error> {
        let mut rows = ByKey::default();
        if self.index.is_some() {
            return Ok(rows);
        }
        let access = visible.access(tables.schema(), 0, &[]);
        access.read(tables, budget, |row, budget| {
            if !visible.filter.admits(row, budget)? {
                return Ok(());
            }
            let alike = rows.entry(row.datum(self.key.place)).or_default();
            budget.spend_bytes(
                size_of_val(&row)
                    + usize::from(alike.is_empty()) * size_of::<(Datum<'_>, Vec<u8>)>(),
            )?;
            alike.push(row);
            Ok::<_, Error>(())
        })?;
        Ok(rows)
    }

    /// The cost must not tell of hidden rows. A unique key pays a toll, as in any join. Any other under a rule is asked
    /// for as the viewer could ask for it, so the planner sees to that.
    fn look_up<'a>(
        &self,
        (
            PreparedJoin {
                visible, secrecy, ..
            },
            index,
        ): (&PreparedJoin<'_>, IndexId),
        datum: Datum<'_>,
        tables: &'a Tables,
        budget: &mut Budget,
        mut visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), Halt>,
    ) -> Result<(), Halt> {
        let table = tables.schema().table(visible.table);
        let definition = &table.indexes[usize::from(index.0)];
        if visible.filter == Filter::ALWAYS || definition.unique && definition.columns.len() == 1 {
            let mut prefix = Vec::new();
            datum.write_key(&table.columns[usize::from(self.key.place)].ty, &mut prefix);
            secrecy.borrow_mut().0.pay(budget)?;
            return lookup(
                tables,
                (visible.table, index),
                &prefix,
                budget,
                |row, budget| {
                    let is_visible =
                        (visible.filter).holds(&[row], 0, &mut secrecy.borrow_mut().1, budget)?;
                    if is_visible {
                        visit(row, budget)
                    } else {
                        Ok(())
                    }
                },
            );
        }
        let planning = visible.filter.intricacy() / INTRICACY_PER_ROW_CHARGE;
        budget.spend_rows(
            RULED_LOOKUP_CHARGE + planning + datum.text_bytes() / BYTES_PER_ROW_CHARGE,
        )?;
        let values = ValueSet::of([Cut::around(datum.into_owned())]);
        let key = Filter::In(
            Column {
                side: 0,
                ..self.key
            },
            values,
        );
        let rows = visible.with_filter(Filter::all(vec![visible.filter.clone(), key]));
        (rows.read(tables, budget)?.into_iter()).try_for_each(|row| visit(row, budget))
    }
}

type ByKey<'a> = FxHashMap<Datum<'a>, Vec<RowRef<'a>>>;
type Visit<'v> = dyn FnMut(&Joined<'_>, &mut Budget) -> Result<(), Halt> + 'v;

struct PreparedTest<'a>(&'a Test, Expression<'a>, [Cost; 1]);

impl<'a> PreparedTest<'a> {
    fn new(test: Option<&'a Test>, answers: &'a Answers) -> Result<Option<Self>, Error> {
        let prepare = |it: &'a Test| {
            let (formula, columns) = (&it.operations, &it.inputs.fields);
            let cost = [Cost::of(formula, columns, answers.first_bytes)];
            Expression::given(formula, columns, &answers.found).map(|ready| Self(it, ready, cost))
        };
        test.map(prepare).transpose().map_err(failure)
    }

    fn holds(test: Option<&Self>, rows: &Joined<'_>, budget: &mut Budget) -> Result<bool, Error> {
        let Some(Self(test, expression, cost)) = test else {
            return Ok(true);
        };
        let inputs = test.inputs.read(rows);
        Cost::pay(cost, inputs.len(), budget)?;
        expression.holds(&inputs).map_err(failure)
    }
}

struct PreparedJoin<'a> {
    join: &'a Join,
    on: Option<PreparedTest<'a>>,
    /// Its rule has no subquery.
    visible: Selection,
    by_key: ByKey<'a>,
    secrecy: RefCell<(Toll, Hidden)>,
}

/// The joins and the test, ready for one run.
pub(super) struct Matcher<'a> {
    tables: &'a Tables,
    joins: Vec<PreparedJoin<'a>>,
    filter: Option<PreparedTest<'a>>,
}

impl<'a> Matcher<'a> {
    pub(super) fn new(
        report: &'a super::Report,
        tables: &'a Tables,
        answers: &'a Answers,
        budget: &mut Budget,
    ) -> Result<Self, Error> {
        let prepare = |it: &'a Join| {
            let visible = Resolver::new(tables, None).selection(&it.visible, budget)?;
            budget.spend_rows(visible.filter.intricacy() / INTRICACY_PER_ROW_CHARGE)?;
            let toll = Toll::new(&visible.filter, visible.table, tables);
            Ok(PreparedJoin {
                join: it,
                on: PreparedTest::new(it.on.as_ref(), answers)?,
                by_key: it.gather(&visible, tables, budget)?,
                secrecy: RefCell::new((toll, Hidden::default())),
                visible,
            })
        };
        Ok(Self {
            tables,
            joins: report
                .joins
                .iter()
                .map(prepare)
                .collect::<Result<_, Error>>()?,
            filter: PreparedTest::new(report.filter.as_ref(), answers)?,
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
        let Some(
            prepared @ PreparedJoin {
                join, on, by_key, ..
            },
        ) = self.joins.get(done)
        else {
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
                join.look_up((prepared, index), datum, self.tables, budget, enter)?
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
