//! The `FROM` and `WHERE` of a query of the catalog. Tables are joined in the order in which they are written, each
//! by an equality if it has one, and a condition is tested as soon as it can be.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use reprise_types::{Field, Type};
use sqlparser::ast::{
    BinaryOperator, Expr, Ident, Join, JoinConstraint, JoinOperator, Select, TableAlias,
    TableFactor,
};

use super::expression::{Expression, operate};
use super::select::Run;
use super::sets::{Frame, series};
use super::value::{Row, Value, item_of};
use super::{Binder, Context, Result, name_of, path_of, refusal, unsupported};

type Index = HashMap<Rc<str>, Vec<Row>>;

#[derive(Default)]
pub(super) struct Relation {
    pub(super) columns: Vec<Field>,
    pub(super) rows: Vec<Row>,
    /// By column. Each is built when it is first used.
    pub(super) indexes: RefCell<HashMap<usize, Index>>,
}

/// A table, as the names of a query see it.
pub(super) struct Named {
    pub(super) name: String,
    pub(super) slot: usize,
    pub(super) columns: Vec<Field>,
}

enum Origin {
    Table(Rc<Relation>),
    Subquery(Run),
    /// An array, which may depend on earlier tables.
    Items(Expression),
}

pub(super) struct Source {
    slot: usize,
    origin: Origin,
    is_outer: bool,
    /// What a row must pass to be a match, and what an outer join's result must pass.
    on: Vec<Test>,
    after: Vec<Test>,
}

struct Test {
    holds: Expression,
    reads: u128,
    /// If it is an equality, each side with the slots that it reads.
    sides: Option<[(Expression, u128); 2]>,
}

impl Relation {
    pub(super) fn place_of(&self, column: &str) -> usize {
        self.columns
            .iter()
            .position(|it| it.name == column)
            .expect("the table has that column")
    }

    /// The rows that have a value in a column of numbers or of text.
    pub(super) fn having(&self, place: usize, value: &Value) -> Vec<Row> {
        let key = |value: &Value| {
            value
                .integer()
                .map_or_else(|_| value.text(), |it| it.to_string().into())
        };
        let mut indexes = self.indexes.borrow_mut();
        let index = indexes.entry(place).or_insert_with(|| {
            let mut index = Index::new();
            self.rows
                .iter()
                .for_each(|row| index.entry(key(&row[place])).or_default().push(row.clone()));
            index
        });
        index.get(&key(value)).cloned().unwrap_or_default()
    }
}

impl Binder {
    /// The first source has one row with no columns, and tests what reads no table.
    pub(super) fn sources(&mut self, select: &Select) -> Result<Vec<Source>> {
        let one_row = Origin::Items(Expression::constant(
            Type::Bool,
            Value::Array([true.into()].into()),
        ));
        let mut sources = vec![Source::new(self.new_slot()?, one_row)];
        for from in &select.from {
            sources.push(self.source(&from.relation)?);
            for join in &from.joins {
                sources.push(self.join(join)?);
            }
        }
        for test in select
            .selection
            .as_ref()
            .map_or(Ok(Vec::new()), |it| self.tests(it))?
        {
            let last = sources
                .iter()
                .rposition(|it| test.reads >> it.slot & 1 == 1);
            let source = &mut sources[last.unwrap_or(0)];
            if source.is_outer {
                &mut source.after
            } else {
                &mut source.on
            }
            .push(test);
        }
        Ok(sources)
    }

    fn source(&mut self, syntax: &TableFactor) -> Result<Source> {
        let items = |name: String, arguments: &[Expression]| {
            let array = series(&name, arguments).ok_or_else(|| unsupported(syntax))?;
            Result::Ok((
                vec![Field::new(&name, item_of(&array.ty))],
                name,
                Origin::Items(array),
            ))
        };
        let ((mut columns, mut name, origin), alias) = match syntax {
            TableFactor::Table {
                name,
                alias,
                args: None,
                sample: None,
                ..
            } => {
                let (path, table) = (path_of(name), self.catalog.table(&path_of(name))?);
                (
                    (
                        table.columns.clone(),
                        path.replace("information_schema.", ""),
                        Origin::Table(table),
                    ),
                    alias,
                )
            }
            TableFactor::Table {
                name,
                alias,
                args: Some(list),
                with_ordinality: false,
                ..
            } => (items(path_of(name), &self.arguments(&list.args)?)?, alias),
            TableFactor::UNNEST {
                alias,
                array_exprs,
                with_ordinality: false,
                ..
            } => (items("unnest".into(), &self.all(array_exprs)?)?, alias),
            TableFactor::Derived {
                lateral: false,
                subquery,
                alias,
                sample: None,
            } => {
                let beside = std::mem::take(&mut self.level().tables);
                let plan = self.query(subquery)?;
                self.level().tables = beside;
                (
                    (plan.columns, String::new(), Origin::Subquery(plan.run)),
                    alias,
                )
            }
            _ => return Err(unsupported(syntax)),
        };
        if let Some(alias) = alias {
            name = name_of(&alias.name);
            rename(&mut columns, alias, &origin);
        }
        let slot = self.new_slot()?;
        self.level().tables.push(Named {
            name,
            slot,
            columns,
        });
        Ok(Source::new(slot, origin))
    }

    fn join(&mut self, join: &Join) -> Result<Source> {
        let (is_outer, constraint) = match &join.join_operator {
            JoinOperator::Join(it) | JoinOperator::Inner(it) | JoinOperator::CrossJoin(it) => {
                (false, it)
            }
            JoinOperator::Left(it) | JoinOperator::LeftOuter(it) => (true, it),
            _ => return Err(unsupported(join)),
        };
        let source = self.source(&join.relation)?;
        let on = match constraint {
            JoinConstraint::None => Vec::new(),
            JoinConstraint::On(condition) => self.tests(condition)?,
            JoinConstraint::Using(names) => names
                .iter()
                .map(|it| self.same_in_both(&path_of(it)))
                .collect::<Result<_>>()?,
            _ => return Err(unsupported(join)),
        };
        Ok(Source {
            is_outer,
            on,
            ..source
        })
    }

    fn same_in_both(&mut self, name: &str) -> Result<Test> {
        let mut columns = self.level().tables.iter().map(|it| it.column(name));
        let both = columns.next_back().flatten().zip(columns.flatten().next());
        let (right, left) =
            both.ok_or_else(|| refusal(format!("`{name:.64}` is not in both tables")))?;
        Ok(Test {
            holds: operate("=", left, right)?,
            reads: 0,
            sides: None,
        })
    }

    fn tests(&mut self, condition: &Expr) -> Result<Vec<Test>> {
        Ok(match condition {
            Expr::Nested(inner) => self.tests(inner)?,
            Expr::BinaryOp {
                left,
                op: BinaryOperator::And,
                right,
            } => self
                .tests(left)?
                .into_iter()
                .chain(self.tests(right)?)
                .collect(),
            Expr::BinaryOp {
                left,
                op: BinaryOperator::Eq,
                right,
            } => {
                let (left, right) = (self.with_reads(left)?, self.with_reads(right)?);
                let (holds, reads) = (
                    operate("=", left.0.clone(), right.0.clone())?,
                    left.1 | right.1,
                );
                vec![Test {
                    holds,
                    reads,
                    sides: Some([left, right]),
                }]
            }
            _ => {
                let (holds, reads) = self.with_reads(condition)?;
                vec![Test {
                    holds,
                    reads,
                    sides: None,
                }]
            }
        })
    }

    fn with_reads(&mut self, syntax: &Expr) -> Result<(Expression, u128)> {
        let earlier = std::mem::take(&mut self.reads);
        let bound = (self.expression(syntax)?, self.reads);
        self.reads |= earlier;
        Ok(bound)
    }

    /// A name means the first table that has it, in the innermost `SELECT` that has one.
    pub(super) fn column(&mut self, path: &[Ident]) -> Result<Expression> {
        let mut names = path.iter().rev().map(name_of);
        let (name, table) = (names.next().unwrap_or_default(), names.next());
        let tables = self.levels.iter().rev().flat_map(|it| &it.tables);
        let mut tables = tables.filter(|it| table.as_ref().is_none_or(|name| *name == it.name));
        let (slot, column) = tables
            .find_map(|it| Some((it.slot, it.column(&name)?)))
            .ok_or_else(|| refusal(format!("there is no column `{name:.64}` here")))?;
        self.reads |= 1 << slot;
        Ok(column)
    }
}

/// A function's one column goes by the alias itself, unless that names it.
fn rename(columns: &mut [Field], alias: &TableAlias, origin: &Origin) {
    let own = matches!(origin, Origin::Items(_)).then_some(&alias.name);
    for (column, name) in columns
        .iter_mut()
        .zip(alias.columns.iter().map(|it| &it.name).chain(own))
    {
        column.name = name_of(name);
    }
}

impl Named {
    pub(super) fn columns(&self) -> impl Iterator<Item = Expression> {
        self.columns
            .iter()
            .enumerate()
            .map(|(place, it)| Expression::column(self.slot, place, &it.name, it.ty.clone()))
    }

    fn column(&self, name: &str) -> Option<Expression> {
        let place = self.columns.iter().position(|it| it.name == name)?;
        Some(Expression::column(
            self.slot,
            place,
            name,
            self.columns[place].ty.clone(),
        ))
    }
}

impl Source {
    fn new(slot: usize, origin: Origin) -> Self {
        Self {
            slot,
            origin,
            is_outer: false,
            on: Vec::new(),
            after: Vec::new(),
        }
    }

    /// One of its columns, and what that must equal, which reads only earlier tables.
    fn key(&self) -> Option<(usize, &Expression)> {
        let equalities = self.on.iter().filter_map(|it| it.sides.as_ref());
        equalities
            .flat_map(|[left, right]| [(left, right), (right, left)])
            .find_map(|((own, _), (other, reads))| {
                let (slot, place) = own.column?;
                (slot == self.slot && reads >> slot & 1 == 0 && own.ty != Type::Bool)
                    .then_some((place, other))
            })
    }

    fn candidates(&self, relation: &Relation, context: &mut Context) -> Result<Vec<Row>> {
        let rows = match (&self.origin, self.key()) {
            (Origin::Items(array), _) => array
                .evaluate(context)?
                .items()?
                .iter()
                .map(|it| [it.clone()].into())
                .collect(),
            (_, Some((place, value))) => relation.having(place, &value.evaluate(context)?),
            (_, None) => relation.rows.clone(),
        };
        context.spend(1 + rows.len()).map(|()| rows)
    }
}

/// Every combination of rows that passes the tests.
pub(super) fn join(sources: &[Source], blank: &Frame, context: &mut Context) -> Result<Vec<Frame>> {
    let mut read = Vec::new();
    for source in sources {
        read.push((
            source,
            match &source.origin {
                Origin::Table(table) => table.clone(),
                Origin::Subquery(run) => Rc::new(Relation {
                    rows: run(context)?,
                    ..Relation::default()
                }),
                Origin::Items(_) => Rc::default(),
            },
        ));
    }
    let mut frames = Vec::new();
    visit(&read, context, &mut |context| {
        let rows = sources
            .iter()
            .map(|it| (it.slot, context.rows[it.slot].clone()))
            .collect();
        let frame = Frame {
            rows,
            ..blank.clone()
        };
        context.spend(frame.weight()).map(|()| frames.push(frame))
    })?;
    Ok(frames)
}

fn visit(
    sources: &[(&Source, Rc<Relation>)],
    context: &mut Context,
    found: &mut dyn FnMut(&mut Context) -> Result<()>,
) -> Result<()> {
    let Some(((source, relation), rest)) = sources.split_first() else {
        return found(context);
    };
    let pass = |tests: &[Test], context: &mut Context| {
        tests
            .iter()
            .try_fold(true, |all, it| Result::Ok(all && it.holds.holds(context)?))
    };
    let mut matches = Vec::new();
    for row in source.candidates(relation, context)? {
        context.rows[source.slot] = row.clone();
        matches.extend(pass(&source.on, context)?.then_some(row));
    }
    matches.extend((source.is_outer && matches.is_empty()).then(Row::default));
    for row in matches {
        context.rows[source.slot] = row;
        if pass(&source.after, context)? {
            visit(rest, context, found)?;
        }
    }
    Ok(())
}
