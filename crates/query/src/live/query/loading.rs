//! Reading the rows of a live query.

use std::collections::BTreeSet;

use reprise_store::Tables;
use reprise_types::protocol::delta::Operation;
use reprise_types::{Bytes, Error};

use super::{Link, LiveQuery, OUTPUT, PARTNER};
use crate::Budget;
use crate::limits::MAX_JOIN_BATCH_ROWS;
use crate::plan::{Access, Datum, Hidden, Resolver, RowRef, Toll};

fn put(row: RowRef<'_>, operations: &mut Vec<u8>, budget: &mut Budget) -> Result<(), Error> {
    let start = operations.len();
    Operation::Put(row.bytes).write(operations);
    budget.spend_bytes(operations.len() - start)
}

impl LiveQuery {
    /// The whole rows of a query that has a limit.
    pub(super) fn load_first(&self, tables: &Tables, budget: &mut Budget) -> Result<Bytes, Error> {
        let read = |budget: &mut Budget| {
            Resolver::new(tables, None).limited_rows(self.side(OUTPUT), budget)
        };
        let mut operations = Vec::new();
        for row in budget.capped(MAX_JOIN_BATCH_ROWS, read)? {
            put(row, &mut operations, budget)?;
        }
        Ok(operations.into())
    }

    pub(super) fn load_plain(&self, tables: &Tables, budget: &mut Budget) -> Result<Bytes, Error> {
        let mut operations = Vec::new();
        if !self.is_on_events() {
            self.read_result(tables, budget, |row, budget| {
                put(row, &mut operations, budget)
            })?;
        }
        Ok(operations.into())
    }

    fn read_result<'a>(
        &self,
        tables: &'a Tables,
        budget: &mut Budget,
        mut visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let outputs = self.access(OUTPUT);
        let mut visit_if_wanted =
            |row, budget: &mut Budget| match self.side(OUTPUT).filter.admits(row, budget)? {
                true => visit(row, budget),
                false => Ok(()),
            };
        let Some(link) = self.link() else {
            return outputs.read(tables, budget, visit_if_wanted);
        };

        let partners = self.access(PARTNER);
        if partners.merit >= outputs.merit {
            let values = self.link_values(PARTNER, &partners, tables, budget)?;
            let mut toll = self.toll(OUTPUT, tables);
            return values.iter().try_for_each(|value| {
                toll.pay(budget)?;
                link[OUTPUT].read(tables, value, budget, &mut visit_if_wanted)
            });
        }
        let mut hidden = (Hidden::default(), self.toll(PARTNER, tables));
        outputs.read(tables, budget, |row, budget| {
            match self.side(OUTPUT).filter.admits(row, budget)?
                && self.has_partner(row, link, tables, &mut hidden, budget)?
            {
                true => visit_if_wanted(row, budget),
                false => Ok(()),
            }
        })
    }

    fn toll(&self, side: usize, tables: &Tables) -> Toll {
        match self.link().is_some_and(|link| link[side].is_partial) {
            true => Toll::default(),
            false => Toll::new(&self.side(side).filter, self.side(side).table, tables),
        }
    }

    fn has_partner(
        &self,
        row: RowRef<'_>,
        link: &Link,
        tables: &Tables,
        (hidden, toll): &mut (Hidden, Toll),
        budget: &mut Budget,
    ) -> Result<bool, Error> {
        toll.pay(budget)?;
        let mut is_found = false;
        link[PARTNER].read(
            tables,
            &row.datum(link[OUTPUT].column),
            budget,
            |partner, budget| {
                let filter = &self.side(PARTNER).filter;
                is_found |= filter.holds(&[partner; 2], PARTNER, hidden, budget)?;
                Ok(())
            },
        )?;
        Ok(is_found)
    }

    /// The join column's values, in the rows that pass one side's filter.
    pub(in crate::live) fn link_values<'a>(
        &self,
        side: usize,
        access: &Access,
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<BTreeSet<Datum<'a>>, Error> {
        let column = self.link().expect("only a join is asked")[side].column;
        let mut values = BTreeSet::new();
        access.read(tables, budget, |row, budget| {
            if self.side(side).filter.admits(row, budget)? && values.insert(row.datum(column)) {
                budget.spend_bytes(size_of::<Datum<'_>>())?;
            }
            Ok::<_, Error>(())
        })?;
        Ok(values)
    }
}
