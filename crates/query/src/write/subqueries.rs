//! The subqueries of a write. They are logged with it and run inside its transaction, so what they find cannot be stale.

use reprise_types::write::{Operation, Subquery};
use reprise_types::{Error, Signature};

use super::Binder;
use crate::bad_query;
use crate::compute::{Step, Term, item_named};
use crate::sql::{Item, OrderBy, Select};

impl Binder<'_> {
    /// The operations that work a term out from a row of the table.
    pub(super) fn compile(&mut self, term: Term) -> Result<Vec<Operation>, Error> {
        let operation = |step| match step {
            Step::Read(column) => Ok(Operation::Column(column.place)),
            Step::Apply(Operation::Among(place)) => self.log_subquery(place).map(Operation::Among),
            Step::Apply(Operation::First(place)) => self.log_subquery(place).map(Operation::First),
            Step::Apply(operation) => Ok(operation),
            Step::Total(..) => Err(bad_query("a write has no totals")),
        };
        term.steps.into_iter().map(operation).collect()
    }

    /// Takes its place among this table's subqueries, and returns that among the statement's.
    fn log_subquery(&mut self, place: u16) -> Result<u16, Error> {
        let select = &self.terms.subqueries[usize::from(place)].0;
        let ([from], false) = (
            &select.tables[..],
            select.is_grouped() || select.offset.is_some(),
        ) else {
            return Err(too_elaborate());
        };
        let subquery = Binder::new(
            &from.table,
            from.name(),
            self.terms.scope.nested(),
            self.subqueries,
        )?
        .subquery(select)?;
        let place = self
            .subqueries
            .iter()
            .position(|it| *it == subquery)
            .unwrap_or_else(|| {
                self.subqueries.push(subquery);
                self.subqueries.len() - 1
            });
        Ok(place as u16)
    }

    fn subquery(&mut self, select: &Select) -> Result<Subquery, Error> {
        let ([Item::One { term, alias }], false) = (
            &select.items[..],
            select.is_distinct && select.limit.is_some(),
        ) else {
            return Err(too_elaborate());
        };
        let item = self.terms.term(&term.formula())?.called(alias.as_deref());
        let value = self.compile(item.clone())?;
        let key = |order: &OrderBy| {
            let term = item_named(&order.term, std::slice::from_ref(&item))
                .map_or_else(|| self.terms.term(&order.term.formula()), Ok)?;
            Ok((self.compile(term)?, order.is_descending))
        };
        Ok(Subquery {
            order: select.order.iter().map(key).collect::<Result<_, Error>>()?,
            table: self.table.name.clone(),
            signature: Signature::of_table(self.table),
            search: self.search(select.condition.as_ref())?,
            value,
            limit: select.limit.map_or(u64::MAX, |it| it as u64),
        })
    }
}

fn too_elaborate() -> Error {
    bad_query(
        "a write's subquery selects one value of one table, with no totals or OFFSET; in place of a join, write \
         `column IN (SELECT …)` inside it, and in place of MIN or MAX, ORDER BY … LIMIT 1",
    )
}
