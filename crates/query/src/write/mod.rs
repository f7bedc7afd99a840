//! Plans an administrator's `INSERT`, `UPDATE` and `DELETE`. The plan is logged, and the world runs it.

mod search;
mod subqueries;
mod values;

use reprise_types::write::{Effect, Expression, Operation, Statement, Subquery, Write};
use reprise_types::{
    Bytes, Error, ErrorCode, Field, Identity, Signature, Table, TableKind, Type, wire,
};

use crate::limits::MAX_WRITE_PLAN_BYTES;
use crate::plan::Scope;
use crate::sql::{
    Arguments, Change, ColumnName, Execution, Formula, SqlType, Writes, parse_writes,
};
use crate::{Catalog, Outline, bad_query, compute};

/// Binds one statement, or one of its subqueries, to its table.
struct Binder<'a> {
    table: &'a Table,
    terms: compute::Binder<'a>,
    /// All those of the statement so far.
    subqueries: &'a mut Vec<Subquery>,
}

impl Catalog {
    /// Plans statements that are to be one transaction. With no executions, all of the text is run once, without arguments.
    pub fn write(
        &self,
        sql: &str,
        executions: &[Execution],
        author: Identity,
    ) -> Result<Write, Error> {
        let runs = executions
            .iter()
            .map(|it| (&sql[it.span.clone()], &it.arguments[..]));
        let whole = executions.is_empty().then_some((sql, &[][..]));
        let (mut statements, mut bytes) = (Vec::new(), sql.len());
        let mut checked = None;
        for (text, arguments) in runs.chain(whole) {
            // A batch mostly repeats one statement.
            let types = Vec::from_iter(arguments.iter().map(|it| (it.ty, it.described)));
            if checked.replace((text, types.clone())) != Some((text, types)) {
                self.check_described(text, arguments, author)?;
            }
            let (bound, _) =
                bind_writes(text, Arguments::Given(arguments), &Scope::new(self, author))?;
            bytes += wire::Size::of(&bound).bytes;
            if bytes > MAX_WRITE_PLAN_BYTES {
                return Err(ErrorCode::TooLarge.because(format!(
                    "one transaction's writes may take {MAX_WRITE_PLAN_BYTES} bytes to log; send fewer at a time"
                )));
            }
            statements.extend(bound);
        }
        let sql = sql.to_owned();
        Ok(Write { sql, statements })
    }

    pub(crate) fn outline_write(
        &self,
        sql: &str,
        declared: &[Option<SqlType>],
        author: Identity,
    ) -> Result<Outline, Error> {
        let (_, parameters) =
            bind_writes(sql, Arguments::Awaited(declared), &Scope::new(self, author))?;
        Ok(Outline {
            parameters,
            columns: Vec::new(),
        })
    }
}

/// Also gives the types of the parameters.
fn bind_writes(
    sql: &str,
    arguments: Arguments<'_>,
    scope: &Scope<'_>,
) -> Result<(Vec<Statement>, Vec<SqlType>), Error> {
    if !scope.viewer.is_owner() {
        return Err(ErrorCode::Forbidden.because("writing by SQL needs an admin token"));
    }
    let bind = |(table, change): (String, Change)| {
        let mut subqueries = Vec::new();
        let mut binder = Binder::new(&table, &table, scope.clone(), &mut subqueries)?;
        let (effect, signature) = (
            binder.effect(&change, matches!(arguments, Arguments::Given(_)))?,
            Signature::of_table(binder.table),
        );
        Ok(Statement {
            table,
            signature,
            subqueries,
            effect,
        })
    };
    let Writes {
        statements,
        parameters,
    } = parse_writes(sql, arguments)?;
    let statements = statements
        .into_iter()
        .map(bind)
        .collect::<Result<_, Error>>()?;
    Ok((statements, scope.parameter_types(&parameters)))
}

impl<'a> Binder<'a> {
    fn new(
        name: &str,
        alias: &'a str,
        mut scope: Scope<'a>,
        subqueries: &'a mut Vec<Subquery>,
    ) -> Result<Self, Error> {
        scope.add(alias, scope.catalog.find_table(name, scope.viewer)?)?;
        let table = scope.sources[0].table;
        if table.kind == TableKind::Events {
            return Err(bad_query(format!(
                "`{name}` has events, which are not stored"
            )));
        }
        let terms = compute::Binder::new(scope);
        Ok(Self {
            table,
            terms,
            subqueries,
        })
    }

    fn effect(&mut self, change: &Change, has_arguments: bool) -> Result<Effect, Error> {
        Ok(match change {
            Change::Insert(names, rows) => {
                let places = match names {
                    Some(names) => self.distinct_places(names.iter())?,
                    None => (0..self.table.columns.len() as u16).collect(),
                };
                let mut packed = Vec::new();
                for row in rows {
                    if row.len() != places.len() {
                        return Err(bad_query(format!(
                            "a row has {} values for {} columns",
                            row.len(),
                            places.len()
                        )));
                    }
                    let values = self.assignments(&places, row.iter(), false)?;
                    packed.extend(has_arguments.then(|| self.new_row(&values)).transpose()?);
                }
                Effect::Insert(packed)
            }
            Change::Update(pairs, condition) => {
                let places = self.distinct_places(pairs.iter().map(|it| &it.0))?;
                let values = self.assignments(&places, pairs.iter().map(|it| &it.1), true)?;
                Effect::Update(self.search(condition.as_ref())?, values)
            }
            Change::Delete(condition) => Effect::Delete(self.search(condition.as_ref())?),
        })
    }

    fn assignments<'f>(
        &mut self,
        places: &[u16],
        formulas: impl Iterator<Item = &'f Formula>,
        has_row: bool,
    ) -> Result<Vec<(u16, Vec<Operation>)>, Error> {
        places
            .iter()
            .zip(formulas)
            .map(|(&place, formula)| Ok((place, self.formula(place, formula, has_row)?)))
            .collect()
    }

    /// An optional column that is left out is null, and one that auto-increments gets its next number.
    fn new_row(&self, values: &[(u16, Vec<Operation>)]) -> Result<Bytes, Error> {
        let mut row = Vec::new();
        for (place, Field { name, ty }) in (0..).zip(&self.table.columns) {
            let operations = match values.iter().find(|it| it.0 == place) {
                Some((_, given)) => given.clone(),
                None if matches!(ty, Type::Option(_)) => vec![Operation::Null],
                None if self.table.auto_increment == Some(place) => vec![Operation::Integer(0)],
                None => return Err(bad_query(format!("a new row needs a value for `{name}`"))),
            };
            Expression::new(&operations, &self.table.columns)
                .and_then(|it| it.pack(&[], ty, &mut row))
                .map_err(|problem| bad_query(format!("`{name}` is of type {ty}, and {problem}")))?;
        }
        Ok(row.into())
    }

    fn distinct_places<'n>(
        &self,
        names: impl Iterator<Item = &'n ColumnName>,
    ) -> Result<Vec<u16>, Error> {
        let mut places = Vec::new();
        for name in names {
            let place = self.place(name)?;
            if places.contains(&place) {
                return Err(bad_query(format!("`{}` is given twice", name.column)));
            }
            places.push(place);
        }
        Ok(places)
    }

    fn place(&self, name: &ColumnName) -> Result<u16, Error> {
        self.terms.scope.column(name).map(|it| it.place)
    }

    fn column(&self, place: u16) -> &'a Field {
        &self.table.columns[usize::from(place)]
    }
}
