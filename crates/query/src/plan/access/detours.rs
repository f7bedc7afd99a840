//! Ways for a viewer's conditions to choose an index where no one range holds just the visible rows.

use std::convert::Infallible;
use std::sync::Arc;

use reprise_store::{Direction, Tables};
use reprise_types::Error;
use rustc_hash::FxHashSet;

use super::Access;
use crate::Budget;
use crate::limits::{MAX_JOINED_TABLES, MAX_LEVELS};
use crate::plan::secrecy::Passed;
use crate::plan::{Cut, Datum, Filter, Region, RowRef, SortKey, Source, ValueSet, narrowness};

/// The primary keys of the rows that a rule's exceptions hide.
pub(super) type Excepted<'a> = FxHashSet<&'a [u8]>;

/// The visible rows that fail the index predicate, such as a player's own cloaked ships. They are read first, and
/// each is put in its place among the others.
#[derive(Debug)]
pub(super) struct Rest {
    pub(super) access: Access,
    predicate: Arc<Filter>,
    order: Vec<SortKey>,
}

impl Access {
    /// Under `owner <> :caller`, all of the caller's rows are listed first and paid for, whatever the query.
    /// It can then pass over them for nothing. There is none unless an index lists them.
    pub(super) fn around_exceptions(
        (source, rule): (&Source<'_>, &Filter),
        side: usize,
        filter: &Filter,
        order: Option<&[SortKey]>,
    ) -> Option<Self> {
        let parts = rule.rules().cloned();
        let (exceptions, others) = parts.partition::<Vec<_>, _>(|it| source.cover.is_exception(it));
        if exceptions.is_empty() {
            return None;
        }
        let hidden = Filter::All(exceptions).failing(source.table);
        let regions = Region::covering(&hidden, side);
        let is_few = (regions.iter().flat_map(Region::columns)).all(|(_, it)| it.is_list());

        // With that as its rule, a range is chosen only if all its rows are hidden.
        let mut listing = Self::over((source, &hidden), None, &regions, None)?;
        if !is_few || !listing.scans.iter().all(|scan| scan.is_all_visible) {
            return None;
        }
        let (others, predicate) = (Filter::All(others), source.cover.predicate.as_deref());
        let is_partial = predicate.is_some_and(|it| it.keeps_all(&others, &Region::default()));
        (listing.scans.iter_mut()).for_each(|scan| scan.is_partial = is_partial);
        Some(Self {
            exceptions: listing.scans,
            ..Self::covering((source, &others), predicate, side, filter, order)?
        })
    }

    pub(super) fn list_exceptions<'a>(
        &self,
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<Excepted<'a>, Error> {
        let mut keys = Excepted::default();
        if self.exceptions.is_empty() {
            return Ok(keys);
        }
        let mut passed = Passed::new(budget)?;
        for scan in &self.exceptions {
            for range in &scan.ranges {
                budget.spend_rows(1)?;
                for entry in scan.entries(tables, self.table, range, Direction::Forward) {
                    passed.add(1, budget)?;
                    keys.insert(entry.primary_key);
                }
            }
        }
        Ok(keys)
    }

    /// Under `level <= (SELECT …)`, each level has a range of its own, which an index's next columns narrow.
    pub(super) fn level_by_level(
        ruled @ (source, rule): (&Source<'_>, &Filter),
        side: usize,
        filter: &Filter,
        order: Option<&[SortKey]>,
    ) -> Option<Self> {
        let (column, levels) = rule.rules().find_map(|rule| {
            let Filter::In(column, values) = rule.unmarked() else {
                return None;
            };
            match values.only_range()? {
                [
                    start,
                    Cut {
                        datum: Datum::Number(last @ ..MAX_LEVELS),
                        ..
                    },
                ] if *start == Cut::FIRST => {
                    Some((*column, ValueSet::list((0..=*last).map(Datum::Number))))
                }
                _ => None,
            }
        })?;
        let alone = narrowness(&source.table.columns[usize::from(column.place)].ty, &levels);
        let filter = Filter::all(vec![filter.clone(), Filter::In(column, levels)]);
        Self::covering(ruled, None, side, &filter, order).filter(|it| it.merit.narrowness > alone)
    }

    /// A way that gives the order, if an index of the rows that pass the index predicate does.
    pub(super) fn merging(
        source: &Source<'_>,
        side: usize,
        filter: &Filter,
        order: &[SortKey],
    ) -> Option<Self> {
        let predicate = source.cover.predicate.clone()?;
        let passing = filter.replace_rules(|rule| {
            match rule.reads(side) && !source.cover.is_exception(rule) {
                true => predicate.on_side(side),
                false => rule.clone(),
            }
        });
        let failing = Filter::all(vec![
            filter.clone(),
            predicate.failing(source.table).on_side(side),
        ]);
        let most = Self::choose(source, side, &passing, Some(order));
        let access = Self::choose(source, side, &failing, None);
        let order = order.to_vec();
        (most.is_ordered() && !access.has_hidden_rows).then(|| Self {
            rest: Some(Box::new(Rest {
                access,
                predicate,
                order,
            })),
            ..most
        })
    }

    pub(super) fn merge<'a, E: From<Error>>(
        &self,
        rest: &Rest,
        tables: &'a Tables,
        budget: &mut Budget,
        mut visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
    ) -> Result<(), E> {
        let compare = |&left: &RowRef<'_>, &right: &RowRef<'_>| {
            let [left, right] = [left, right].map(|it| [it; MAX_JOINED_TABLES]);
            SortKey::compare(&rest.order, &left, &right)
        };
        let mut rows = Vec::new();
        rest.access.read_scans(tables, budget, |row, budget| {
            if rest.access.rule.admits(row, budget)? && !rest.predicate.accepts(row) {
                rows.push(row);
            }
            Ok::<_, Error>(())
        })?;
        rows.sort_by(compare);

        let mut rows = rows.into_iter().peekable();
        self.read_scans(tables, budget, |row, budget| {
            if !rest.predicate.accepts(row) {
                return Ok(());
            }
            // An index gives the order only among the rows of its region, which may fix a column of that order.
            let is_in_order = || self.scans.iter().any(|scan| scan.region.accepts(row));
            while let Some(earlier) = rows.next_if(|it| compare(it, &row).is_lt() && is_in_order())
            {
                visit(earlier, budget)?;
            }
            visit(row, budget)
        })?;
        rows.try_for_each(|row| visit(row, budget))
    }

    /// Under `party IN (SELECT …)`, a query for one party has nothing to read unless it has guessed right.
    /// So it pays for the ranges that it would have had without its guess.
    pub(super) fn whatever_is_guessed(
        self,
        source: &Source<'_>,
        side: usize,
        filter: &Filter,
    ) -> Self {
        let found = source.cover.found;
        if found.is_empty() {
            return self;
        }
        let ([rules, own], mut guesses) = (filter.split_rules(), Vec::new());
        let is_among_others = |part: &&Filter| {
            matches!(part, Filter::Any(_))
                && part.columns(side).places().any(|it| found.contains(it))
        };
        let alternatives = own.conjuncts().iter().filter(is_among_others);
        let alternatives: usize = alternatives.map(Filter::size).sum();
        let Ok(own) = own.replace(&mut |test| match test {
            Filter::In(column, _) if column.side == side && found.contains(column.place) => {
                guesses.push(test.clone());
                Ok::<_, Infallible>(Filter::ALWAYS)
            }
            _ => Ok(test.clone()),
        });
        if guesses.is_empty() {
            return self;
        }
        let regions = Region::covering(&rules, side);
        let mut sets = regions.iter().flat_map(Region::columns);
        let are_lists = sets.all(|(place, it)| !found.contains(place) || it.is_list());

        let blind = Self::choose(source, side, &Filter::all(vec![rules, own]), None);
        if blind.has_hidden_rows {
            return blind;
        }
        // A guess can only shorten a list, but it can cut a range into many.
        let guesses = Filter::All(guesses);
        let cuts = if are_lists { 0 } else { guesses.size() };
        let seeks = blind.seeks() + (cuts + alternatives) * regions.len();
        let merit = match are_lists && regions.len() == 1 {
            true => blind.merit,
            false => (blind.merit).max(Self::choose(source, side, &guesses, None).merit),
        };
        Self {
            padding: seeks.saturating_sub(self.seeks()),
            merit,
            ..self
        }
    }

    fn seeks(&self) -> usize {
        let own: usize = self.scans.iter().map(|scan| scan.ranges.len()).sum();
        own + self.rest.as_ref().map_or(0, |it| it.access.seeks())
    }
}
