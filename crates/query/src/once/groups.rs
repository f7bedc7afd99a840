//! `GROUP BY`, and totals over all rows, which are one group.

use std::collections::BTreeMap;

use reprise_store::Tables;
use reprise_types::{Bytes, Error, Field, TableId, row};

use super::join::JoinPlan;
use super::total::{Tally, Total};
use crate::Budget;
use crate::plan::{Column, Datum, Halt, RowRef, SortKey};

#[derive(Debug, Default)]
pub(super) struct Groups {
    pub(super) keys: Vec<Column>,
    /// What is worked out for each group: the result's columns, then any that it is only sorted by.
    pub(super) totals: Vec<Total>,
    /// One for each total.
    pub(super) fields: Vec<Field>,
    pub(super) selected: usize,
    /// Of the totals, as if they were a table's columns.
    pub(super) order: Vec<SortKey>,
}

impl Groups {
    /// If all that is asked for is one `MIN` or `MAX`, the order in which that comes first.
    pub(super) fn helpful_order(&self) -> Option<SortKey> {
        let (column, is_descending) = match self.totals[..] {
            [Total::Min(column)] if self.keys.is_empty() => (column, false),
            [Total::Max(column)] if self.keys.is_empty() => (column, true),
            _ => return None,
        };
        Some(SortKey {
            column,
            is_descending,
        })
    }

    pub(super) fn describe(&self, plan: &JoinPlan) -> &'static str {
        match (self.keys.is_empty(), self.order.is_empty()) {
            _ if self.counted_table(plan).is_some() => "take the table's count, and read no row",
            _ if self.needs_one_value(plan) => "stop at the first value",
            (true, _) => "add up the rows",
            (false, true) => "group the rows",
            (false, false) => "group the rows, and sort the groups",
        }
    }

    /// A row for each group, in order.
    pub(super) fn run(
        &self,
        plan: &JoinPlan,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<Vec<Bytes>, Error> {
        let mut rows = Vec::new();
        for tallies in self.add_up(plan, tables, budget)?.into_values() {
            let mut row = Vec::new();
            for ((tally, total), field) in tallies.iter().zip(&self.totals).zip(&self.fields) {
                tally.pack(*total, field, &mut row)?;
            }
            budget.spend_bytes(row.len())?;
            rows.push(row);
        }

        // The sort is stable, so ties stay in the order of their keys, and pages do not overlap.
        let fields = &self.fields[..];
        rows.sort_by(|left, right| {
            let [left, right] = [left, right].map(|bytes| [RowRef::with_fields(fields, bytes)]);
            SortKey::compare(&self.order, &left, &right)
        });
        let shown = |mut row: Vec<u8>| {
            let selected = row::columns(fields, &row).take(self.selected);
            row.truncate(selected.map(<[u8]>::len).sum());
            row.into()
        };
        Ok(rows.into_iter().map(shown).collect())
    }

    fn add_up<'a>(
        &self,
        plan: &JoinPlan,
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<BTreeMap<Vec<Datum<'a>>, Vec<Tally<'a>>>, Error> {
        let each = |tally| vec![tally; self.totals.len()];
        let mut groups = BTreeMap::new();
        if let Some(table) = self.counted_table(plan) {
            return Ok([(Vec::new(), each(Tally::of(tables.len(table), 0)))].into());
        }
        if self.keys.is_empty() {
            groups.insert(Vec::new(), each(Tally::default()));
        }

        let group_bytes = size_of::<[Vec<u8>; 2]>()
            + self.keys.len() * size_of::<Datum<'_>>()
            + self.totals.len() * size_of::<Tally<'_>>();
        let (needs_one_value, mut key) = (self.needs_one_value(plan), Vec::new());
        plan.run(tables, budget, &mut |rows, budget| {
            key.clear();
            key.extend(self.keys.iter().map(|it| rows[it.side].datum(it.place)));
            let tallies = match groups.get_mut(&key) {
                Some(tallies) => tallies,
                None => {
                    budget.spend_bytes(group_bytes)?;
                    groups.entry(key.clone()).or_insert(each(Tally::default()))
                }
            };
            for (tally, total) in tallies.iter_mut().zip(&self.totals) {
                tally.add(*total, rows);
            }
            match needs_one_value && !tallies[0].is_empty() {
                true => Err(Halt::Enough),
                false => Ok(()),
            }
        })?;
        Ok(groups)
    }

    /// The table, if all that is asked for is how many rows it has.
    fn counted_table(&self, plan: &JoinPlan) -> Option<TableId> {
        let is_count = self.keys.is_empty() && self.totals.iter().all(|it| *it == Total::Rows);
        plan.whole_table().filter(|_| is_count)
    }

    fn needs_one_value(&self, plan: &JoinPlan) -> bool {
        self.helpful_order().is_some() && plan.is_ordered()
    }
}
