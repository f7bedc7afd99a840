//! Divides a report between the ordinary planner, each row that it finds, and each group.

use reprise_types::limits::MAX_COLUMNS;
use reprise_types::write::Operation;
use reprise_types::{Error, Field, IndexId};

use super::cost::constant_bytes;
use super::matches::{Inputs, Join, Test};
use super::{Computed, Report, radius};
use crate::bad_query;
use crate::compute::{self, Step, Term, item_named, optional};
use crate::limits::{MAX_BOXED_RADII, MAX_REPORT_TERMS};
use crate::plan::{Column, Scope, Selection, check_order, is_comparable, without_option};
use crate::sql::{
    self, ColumnName, Comparison, Condition, FromTable, Item, Operand, Piece, Select,
};

struct Binder<'a> {
    terms: compute::Binder<'a>,
    report: Report,
    /// A group's keys, and then its totals.
    grouped: Vec<Vec<Step>>,
}

impl Report {
    /// Also returns the ordinary query that finds its rows, which selects nothing.
    pub(crate) fn bind<'a>(select: &'a Select, scope: Scope<'a>) -> Result<(Self, Select), Error> {
        let mut binder = Binder {
            terms: compute::Binder::new(scope),
            report: Self {
                is_distinct: select.is_distinct,
                ..Self::default()
            },
            grouped: Vec::new(),
        };
        binder.report.measures.merges_zeros = true;
        binder.report.outputs.merges_zeros = select.is_distinct;
        let source = binder.source(select)?;
        let items = binder.items(select)?;
        if select.is_grouped() {
            binder.group(select, &items)?;
        }
        items.iter().try_for_each(|it| binder.output(it))?;
        for order in &select.order {
            let term =
                item_named(&order.term, &items).map_or_else(|| binder.varying(&order.term), Ok)?;
            if select.is_distinct && !items.iter().any(|it| it.steps == term.steps) {
                return Err(bad_query("with DISTINCT, sort only by what is selected"));
            }
            check_order(&term.field)?;
            binder.report.descents.push(order.is_descending);
            binder.output(&term)?;
        }

        let report = Self {
            selected: items.len(),
            subqueries: binder.terms.subqueries.into_iter().map(|it| it.1).collect(),
            ..binder.report
        };
        Ok((report, source))
    }
}

impl<'a> Binder<'a> {
    /// The ordinary planner gets the tables before any `LEFT JOIN`, and what it can test of them, so indexes serve as usual.
    fn source(&mut self, select: &'a Select) -> Result<Select, Error> {
        let scope = &mut self.terms.scope;
        for (from, is_outer) in select.tables.iter().zip(&mut self.terms.is_outer) {
            scope.add(
                from.name(),
                scope.catalog.find_table(&from.table, scope.viewer)?,
            )?;
            *is_outer = from.outer.is_some();
        }
        scope.check_stored()?;
        let inner = select
            .tables
            .iter()
            .take_while(|it| it.outer.is_none())
            .count();
        let is_inner = |name: &ColumnName| scope.column(name).is_ok_and(|it| it.side < inner);
        let conjuncts = select.conjuncts().into_iter();
        let (ordinary, rest): (Vec<_>, Vec<_>) =
            conjuncts.partition(|it| it.is_ordinary(&is_inner));
        let mut source = Select {
            is_explained: select.is_explained,
            tables: select.tables[..inner].to_vec(),
            limit: select.limit,
            offset: select.offset,
            ..Select::default()
        };
        let mut conditions = Vec::from_iter(ordinary.into_iter().cloned());
        let boxes = rest.iter().map(|it| radius::implied_by(it));
        for sides in boxes.filter(|it| !it.is_empty()).take(MAX_BOXED_RADII) {
            // A formula may mix types that a plain comparison may not.
            source.condition = Condition::all(sides);
            if (source.condition.iter()).all(|it| it.is_ordinary(&is_inner))
                && scope.nested().bind_select(&source).is_ok()
            {
                conditions.extend(source.condition.take());
            }
        }

        for (side, from) in select.tables.iter().enumerate().skip(inner) {
            let join = self.join(side, from, &rest)?;
            self.report.joins.push(join);
        }
        self.report.filter = (!rest.is_empty()).then(|| self.test(&rest)).transpose()?;
        Ok(Select {
            condition: Condition::all(conditions),
            ..source
        })
    }

    fn join(&mut self, side: usize, from: &FromTable, rest: &[&Condition]) -> Result<Join, Error> {
        let outer = from.outer.as_ref();
        let on = outer.map(|it| self.test(&[it])).transpose()?;
        if on
            .iter()
            .flat_map(|it| &it.inputs.columns)
            .any(|it| it.side > side)
        {
            return Err(bad_query("the ON of a LEFT JOIN cannot read a later table"));
        }
        let (scope, source) = (&self.terms.scope, &self.terms.scope.sources[side]);
        let way = |test: &&Condition| {
            let Condition::Compare(
                Operand::Column(left),
                Comparison::Equal,
                Operand::Column(right),
            ) = test
            else {
                return None;
            };
            let mut columns = [scope.column(left).ok()?, scope.column(right).ok()?];
            columns.sort_by_key(|it| it.side);
            let ([link, key], [one, other]) = (
                columns,
                columns.map(|it| without_option(&scope.field(it).ty)),
            );
            let index = source
                .table
                .indexes
                .iter()
                .position(|it| it.columns[0] == key.place);
            let is_link =
                key.side == side && link.side < side && one == other && is_comparable(one);
            is_link.then_some((key, link, index.map(|it| IndexId(it as _))))
        };
        let tests = outer.map_or_else(|| rest.to_vec(), Condition::conjuncts);
        let (key, link, index) = tests.iter().filter_map(way).min_by_key(|it| it.2.is_none()).ok_or_else(|| {
            bad_query(format!(
                "the join of `{:.64}` needs an equality between one of its columns and an earlier table's, of the same type",
                source.name
            ))
        })?;
        let alone = Select {
            tables: vec![FromTable {
                outer: None,
                ..from.clone()
            }],
            ..Select::default()
        };
        let (own, rule) = scope.nested().bind_select(&alone)?;
        let visible = Selection::new(&own.sources[0], rule);
        // Under any other rule, each key would read all that the rule leads to.
        let is_narrowed = |&IndexId(id): &IndexId| {
            let index = &source.table.indexes[usize::from(id)];
            !visible.has_rule()
                || index.unique && index.columns.len() == 1
                || visible.guarded.contains(key.place)
                || visible.cover.predicate.is_some()
        };
        let index = index.filter(is_narrowed);
        Ok(Join {
            visible,
            key,
            link,
            index,
            on,
        })
    }

    fn test(&mut self, conditions: &[&Condition]) -> Result<Test, Error> {
        let (term, mut inputs) = (
            self.terms.all(conditions.iter().copied())?,
            Inputs::default(),
        );
        let operations = of_row(&term.steps, &mut inputs, &self.terms)?;
        Ok(Test { inputs, operations })
    }

    fn items(&mut self, select: &Select) -> Result<Vec<Term>, Error> {
        if select.terms().map(|it| it.formula().len()).sum::<usize>() > MAX_REPORT_TERMS {
            return Err(bad_query(format!(
                "a query that computes has at most {MAX_COLUMNS} columns and {MAX_REPORT_TERMS} terms"
            )));
        }
        let mut items: Vec<Term> = Vec::new();
        for item in &select.items {
            for term in self.item(item)? {
                let name = &term.field.name;
                if items.iter().any(|it| it.field.name == *name) {
                    return Err(bad_query(format!(
                        "two columns of the result are called `{name:.64}`; list them, and rename one with AS"
                    )));
                }
                self.terms.scope.spend(term.field.footprint())?;
                items.push(term);
            }
        }
        Ok(items)
    }

    fn item(&mut self, item: &Item) -> Result<Vec<Term>, Error> {
        match item {
            Item::One { term, alias } => {
                let term = self.terms.term(&term.formula())?;
                Ok(vec![term.called(alias.as_deref())])
            }
            Item::Everything { table } => {
                let scope = &self.terms.scope;
                let columns = |side: usize| {
                    (0..scope.sources[side].table.columns.len() as u16)
                        .map(move |place| Column { side, place })
                };
                Ok(scope
                    .sides(table.as_deref())?
                    .into_iter()
                    .flat_map(columns)
                    .map(|it| self.terms.read(it))
                    .collect())
            }
        }
    }

    fn group(&mut self, select: &Select, items: &[Term]) -> Result<(), Error> {
        for term in &select.groups {
            // As in SQL, a name here means a table's column before one of the result.
            let key = self
                .varying(term)
                .or_else(|error| item_named(term, items).ok_or(error))?;
            self.measure(&key.steps, key.field.clone())?;
            self.report.group_fields.push(key.field);
            self.grouped.push(key.steps);
        }
        self.report.keys = Some(self.grouped.len());

        self.terms.keys.clone_from(&self.grouped);
        let having = self.terms.all(&select.having)?;
        self.report.having = self.of_group(&having.steps)?;
        Ok(())
    }

    fn varying(&mut self, term: &sql::Term) -> Result<Term, Error> {
        match &term.formula()[..] {
            [Piece::Literal(_)] => Err(bad_query("the result has no column of that number")),
            formula => self.terms.term(formula),
        }
    }

    fn output(&mut self, term: &Term) -> Result<(), Error> {
        let formula = match self.report.keys {
            Some(_) => self.of_group(&term.steps)?,
            None => of_row(&term.steps, &mut self.report.inputs, &self.terms)?,
        };
        (self.report.outputs).push(term.field.clone(), formula, &self.terms.scope)
    }

    fn measure(&mut self, steps: &[Step], field: Field) -> Result<(), Error> {
        let formula = of_row(steps, &mut self.report.inputs, &self.terms)?;
        (self.report.measures).push(field, formula, &self.terms.scope)
    }

    /// The operations that work it out from a group. Steps in a row that make up a key are always one operand.
    fn of_group(&mut self, mut steps: &[Step]) -> Result<Vec<Operation>, Error> {
        let mut operations = Vec::new();
        while let Some(step) = steps.first() {
            let known = (0..)
                .zip(&self.grouped)
                .filter(|(_, it)| steps.starts_with(it));
            let (operation, length) = match (known.max_by_key(|(_, it)| it.len()), step) {
                (Some((place, known)), _) => (Operation::Column(place), known.len()),
                (None, Step::Apply(operation)) => (operation.clone(), 1),
                (None, Step::Read(column)) => {
                    let name = &self.terms.scope.field(*column).name;
                    return Err(bad_query(format!(
                        "`{name}` may differ among the rows that are added up; put it in GROUP BY"
                    )));
                }
                (None, Step::Total(total, argument, ty)) => {
                    self.measure(
                        &argument.steps,
                        Field::new("", optional(&argument.field.ty)),
                    )?;
                    self.report.totals.push(*total);
                    self.report
                        .group_fields
                        .push(Field::new(&total.function.name(), ty.clone()));
                    self.grouped.push(vec![step.clone()]);
                    continue;
                }
            };
            operations.push(operation);
            steps = &steps[length..];
        }
        Ok(operations)
    }
}

/// The operations that work it out from a match. It adds what they read to the inputs.
fn of_row(
    steps: &[Step],
    inputs: &mut Inputs,
    terms: &compute::Binder<'_>,
) -> Result<Vec<Operation>, Error> {
    let operation = |step: &Step| match step {
        Step::Apply(operation) => Ok(operation.clone()),
        Step::Total(..) => Err(bad_query(
            "a total cannot be inside another, or in WHERE, ON or GROUP BY",
        )),
        Step::Read(column) => {
            let place = inputs
                .columns
                .iter()
                .position(|it| it == column)
                .unwrap_or(inputs.columns.len());
            if place == inputs.columns.len() {
                inputs.columns.push(*column);
                inputs.fields.push(terms.read(*column).field);
            }
            Ok(Operation::Column(place as u16))
        }
    };
    steps.iter().map(operation).collect()
}

impl Computed {
    /// A name or a number in `ORDER BY` or `GROUP BY` stands for a whole formula, so the text does not bound these.
    fn push(
        &mut self,
        field: Field,
        formula: Vec<Operation>,
        scope: &Scope<'_>,
    ) -> Result<(), Error> {
        scope.spend(size_of_val(&formula[..]) + constant_bytes(&formula))?;
        self.fields.push(field);
        self.formulas.push(formula);
        Ok(())
    }
}
