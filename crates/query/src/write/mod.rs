//! Plans an administrator's `INSERT`, `UPDATE` and `DELETE`. The plan is logged, and the world runs it.

mod search;
mod values;

use std::collections::BTreeMap;

use reprise_types::write::{Effect, Expression, Operation, Statement, Write};
use reprise_types::{Bytes, Error, ErrorCode, Field, Identity, Signature, Table, TableKind, Type};

use crate::sql::{Arguments, Change, ColumnName, Formula, parse_writes};
use crate::{Catalog, Outline, bad_query};

/// The type that each of `$1`, `$2` and so on has met, by its place.
type Parameters = BTreeMap<usize, Type>;

/// Binds one statement to its table.
struct Binder<'a> {
    table: &'a Table,
    author: Identity,
    parameters: &'a mut Parameters,
}

impl Catalog {
    /// Plans statements that are to be one transaction, with text for `$1`, `$2` and so on.
    pub fn write(&self, sql: &str, arguments: &[String], author: Identity) -> Result<Write, Error> {
        let (statements, _) = self.bind_writes(sql, Some(arguments), author)?;
        let sql = sql.to_owned();
        Ok(Write { sql, statements })
    }

    pub(crate) fn outline_write(&self, sql: &str, author: Identity) -> Result<Outline, Error> {
        let (_, mut met) = self.bind_writes(sql, None, author)?;
        let count = met.last_key_value().map_or(0, |(place, _)| place + 1);
        let parameters = (0..count)
            .map(|it| met.remove(&it).unwrap_or(Type::String))
            .collect();
        Ok(Outline {
            parameters,
            columns: Vec::new(),
        })
    }

    fn bind_writes(
        &self,
        sql: &str,
        arguments: Arguments<'_>,
        author: Identity,
    ) -> Result<(Vec<Statement>, Parameters), Error> {
        let (mut statements, mut parameters) = (Vec::new(), Parameters::new());
        if !author.is_owner() {
            return Err(ErrorCode::Forbidden.because("writing by SQL needs an admin token"));
        }
        for (name, change) in parse_writes(sql, arguments)? {
            let table = self.schema().table(self.find_table(&name, author)?);
            if table.kind == TableKind::Events {
                return Err(bad_query(format!(
                    "`{name}` has events, which are not stored"
                )));
            }
            let mut binder = Binder {
                table,
                author,
                parameters: &mut parameters,
            };
            let effect = binder.effect(&change, arguments.is_some())?;
            statements.push(Statement {
                table: name,
                signature: Signature::of_table(table),
                effect,
            });
        }
        Ok((statements, parameters))
    }
}

impl<'a> Binder<'a> {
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

    fn place(&self, ColumnName { table, column }: &ColumnName) -> Result<u16, Error> {
        let own = &self.table.name;
        if let Some(other) = table.as_ref().filter(|it| *it != own) {
            return Err(bad_query(format!(
                "a write to `{own}` cannot read `{other:.64}`"
            )));
        }
        self.table.column_place(column).ok_or_else(|| {
            let names = Vec::from_iter(self.table.columns.iter().map(|it| &*it.name)).join(", ");
            bad_query(format!(
                "`{own}` has no column `{column:.64}`; try one of: {names}"
            ))
        })
    }

    fn column(&self, place: u16) -> &'a Field {
        &self.table.columns[usize::from(place)]
    }
}
