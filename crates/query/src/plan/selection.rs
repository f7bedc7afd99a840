//! Some rows of one table: what a subquery reads, and each side of a live query.

use reprise_store::Tables;
use reprise_types::{Error, Schema, TableId};

use super::{Access, ColumnSet, Cover, Edge, Filter, Halt, RowRef, SortKey, Source, Top, ValueSet};
use crate::Budget;
use crate::limits::{
    LEAST_MERGED_READ_ROWS, MAX_MERGED_RANGES, MAX_PARTIAL_ORDER_KEYS, MERGED_READ_FACTOR,
};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Selection {
    pub(crate) table: TableId,
    pub(crate) filter: Filter,
    /// As in a [`Source`], as is the next.
    pub(crate) guarded: ColumnSet,
    pub(crate) cover: Cover,
    /// Set if only the first rows that pass the filter are wanted.
    pub(crate) top: Option<Top>,
}

impl Selection {
    pub(crate) fn new(source: &Source<'_>, filter: Filter) -> Self {
        Self {
            table: source.id,
            filter,
            guarded: source.guarded,
            cover: source.cover.clone(),
            top: None,
        }
    }

    /// All the rows of the same table that pass another filter.
    pub(crate) fn with_filter(&self, filter: Filter) -> Self {
        Self {
            table: self.table,
            filter,
            guarded: self.guarded,
            cover: self.cover.clone(),
            top: None,
        }
    }

    /// The same without its limit, and ending at `edge` if there is one.
    pub(crate) fn through(&self, edge: Option<&Edge>, schema: &Schema) -> Self {
        let fields = &schema.table(self.table).columns;
        self.with_filter(match (&self.top, edge) {
            (Some(Top { limit: 0, .. }), _) => Filter::NEVER,
            (Some(top), Some(edge)) => {
                Filter::all(vec![self.filter.clone(), top.through(edge, fields)])
            }
            _ => self.filter.clone(),
        })
    }

    /// Whether some of its table's rows may be hidden.
    pub(crate) fn has_rule(&self) -> bool {
        self.filter.rules().next().is_some()
    }

    /// The parts of its rule that hide a few values from its viewer.
    pub(crate) fn exceptions(&self) -> impl Iterator<Item = &Filter> {
        (self.filter.rules()).filter(|it| self.cover.is_exception(it))
    }

    /// Whether a row alone decides if it belongs.
    pub(crate) fn is_resolved(&self) -> bool {
        self.top.is_none() && !self.filter.has_subqueries()
    }

    /// Appends its table, and those of its subqueries.
    pub(crate) fn list_tables(&self, tables: &mut Vec<TableId>) {
        tables.push(self.table);
        for subquery in self.filter.subqueries() {
            subquery.rows.list_tables(tables);
        }
    }

    pub(crate) fn access(&self, schema: &Schema, side: usize, order: &[SortKey]) -> Access {
        let source = Source::new(schema, self.table, self.guarded, self.cover.clone());
        Access::plan(&source, side, &self.filter, order).for_first_rows(
            &source,
            &self.filter,
            order,
        )
    }

    /// The rows that pass the filter.
    pub(crate) fn read<'a>(
        &self,
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<Vec<RowRef<'a>>, Error> {
        let access = self.access(tables.schema(), 0, &[]);
        self.read_up_to(usize::MAX, &access, tables, budget)
    }

    /// Selections that between them have, once, each of its rows that another of the same table does not have.
    pub(crate) fn except(&self, other: &Self, schema: &Schema) -> Vec<Self> {
        let whole = || vec![self.filter.except(&other.filter, schema.table(self.table))];
        let parts = self.strips_outside(&other.filter).unwrap_or_else(whole);
        parts.into_iter().map(|it| self.with_filter(it)).collect()
    }

    /// If the two filters differ only in their sets of values, that is a strip for each set. A strip is far
    /// quicker to plan than a negation.
    fn strips_outside(&self, other: &Filter) -> Option<Vec<Filter>> {
        let (mut rest, others) = (self.filter.conjuncts().to_vec(), other.conjuncts());
        if rest.len() != others.len() {
            return None;
        }
        let mut strips = Vec::new();
        for (place, other) in others.iter().enumerate() {
            let own = &rest[place];
            let (Filter::In(column, ours), Filter::In(theirs, values)) =
                (own.unmarked(), other.unmarked())
            else {
                (own == other).then_some(())?;
                continue;
            };
            let (column, is_rule) = (*column, matches!(own, Filter::Rule(_)));
            let outside = (column == *theirs).then(|| ours.minus(values))?;
            if outside.is_empty() {
                continue;
            }
            // The planner keeps hidden rows secret by the form of a rule, which only a list is sure to keep.
            (!is_rule || ours.is_list() && !self.cover.is_exception(own)).then_some(())?;
            let test = |values| match is_rule {
                true => Filter::Rule(Box::new(Filter::In(column, values))),
                false => Filter::In(column, values),
            };
            let inside = (place + 1 < others.len()).then(|| ours.minus(&outside));
            rest[place] = test(outside);
            strips.push(Filter::of_conjuncts(rest.clone()));
            match inside.filter(|it| !it.is_empty()) {
                Some(inside) => rest[place] = test(inside),
                None => break,
            }
        }
        Some(strips)
    }

    /// How many rows pass the filter, if that can be told without reading them.
    pub(crate) fn count(
        &self,
        access: &Access,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Option<Result<u64, Error>> {
        if self.filter == Filter::ALWAYS {
            return Some(Ok(tables.len(self.table)));
        }
        let count = access.count(&self.filter, tables, budget)?;
        Some(count.map(|it| it as u64))
    }

    /// The first `count` of them, in order.
    pub(crate) fn read_first<'a>(
        &self,
        count: usize,
        top: &Top,
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<Vec<RowRef<'a>>, Error> {
        if let Some(rows) = self.try_merging(count, top, tables, budget) {
            return Ok(rows);
        }
        let (access, keys) = self.access_in_order(tables.schema(), top);
        if keys.len() == top.order.len() {
            return self.read_up_to(count, &access, tables, budget);
        }
        // Rows that tie in those keys come in any order, so all that tie with the last are read.
        let (mut rows, charge) = (Vec::new(), SortKey::charge(&top.order));
        Halt::settle(access.read(tables, budget, |row, budget| {
            // Only rows that pass are in order, since the filter may fix a key that the index does not have.
            if !self.filter.admits(row, budget)? {
                return Ok(());
            }
            if rows
                .get(count - 1)
                .is_some_and(|&last| SortKey::compare(keys, &[last], &[row]).is_ne())
            {
                return Err(Halt::Enough);
            }
            rows.push(row);
            Ok(budget.spend_rows(charge)?)
        }))?;
        top.keep_first(count, &mut rows);
        Ok(rows)
    }

    /// It gives up early, since one value may have a long history of rows that fail the other conditions.
    fn try_merging<'a>(
        &self,
        count: usize,
        top: &Top,
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Option<Vec<RowRef<'a>>> {
        let parts = self.ordered_parts(tables.schema(), top);
        let parts = parts.filter(|it| it.len() * count <= budget.rows)?;
        let trial = parts.len() * (MERGED_READ_FACTOR * count + LEAST_MERGED_READ_ROWS);
        budget.capped(trial, |budget| {
            let mut rows = Vec::new();
            for part in parts {
                rows.append(&mut part.read_first(count, top, tables, budget).ok()?);
            }
            top.keep_first(count, &mut rows);
            Some(rows)
        })
    }

    /// A selection for each value of its one short list, if an index gives the rows of each in order. The last lines of
    /// five channels are among the last lines of each, however long ago those were said.
    fn ordered_parts(&self, schema: &Schema, top: &Top) -> Option<Vec<Self>> {
        let conjuncts = self.filter.conjuncts();
        let mut lists = conjuncts
            .iter()
            .enumerate()
            .filter_map(|(place, test)| match test {
                Filter::In(column, values) if values.is_list() && values.len() > 1 => {
                    Some((place, *column, values))
                }
                _ => None,
            });
        let (place, column, values) = lists.next()?;
        if self.has_rule() || lists.next().is_some() || values.len() > MAX_MERGED_RANGES {
            return None;
        }
        let part = |span: &[_; 2]| {
            let mut conjuncts = conjuncts.to_vec();
            conjuncts[place] = Filter::In(column, ValueSet::of([span.clone()]));
            self.with_filter(Filter::of_conjuncts(conjuncts))
        };
        let own = part(&values.spans()[0]).access(schema, 0, &top.order);
        let all = self.access(schema, 0, &top.order);
        let gains = !own.merit.is_unique
            && own.is_direct()
            && own.ordered_narrowness() > all.ordered_narrowness().max(Some(0));
        gains.then(|| values.spans().iter().map(part).collect())
    }

    /// The best way to read the first rows, and the leading keys of the order that it gives. An index on
    /// `(price, level)` gives the order of prices, though not that of the primary key among equal ones.
    pub(crate) fn access_in_order<'t>(
        &self,
        schema: &Schema,
        top: &'t Top,
    ) -> (Access, &'t [SortKey]) {
        let (mut best, mut keys) = (self.access(schema, 0, &top.order), &top.order[..]);
        for fewer in (1..keys.len().min(MAX_PARTIAL_ORDER_KEYS + 1))
            .rev()
            .map(|it| &top.order[..it])
        {
            if best.merit.is_unique || best.ordered_narrowness() == Some(best.merit.narrowness) {
                break;
            }
            let access = self.access(schema, 0, fewer);
            if access.is_direct() && access.ordered_narrowness() > best.ordered_narrowness() {
                (best, keys) = (access, fewer);
            }
        }
        let keys = if best.is_ordered() { keys } else { &[] };
        (best, keys)
    }

    pub(crate) fn read_up_to<'a>(
        &self,
        count: usize,
        access: &Access,
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<Vec<RowRef<'a>>, Error> {
        let mut rows = Vec::new();
        Halt::settle(access.read(tables, budget, |row, budget| {
            if self.filter.admits(row, budget)? {
                rows.push(row);
            }
            match rows.len() == count {
                true => Err(Halt::Enough),
                false => Ok(()),
            }
        }))?;
        Ok(rows)
    }
}
