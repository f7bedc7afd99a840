//! The changes that a client has missed, and working out what they did to its queries.
//!
//! Resuming is advancing over one long batch, for one client's queries alone. To make it quick the
//! batch is cut down to the changes that have a row, before or after, that could matter to those
//! queries. That leaves gaps in a row's story, but only between forms of it that no query would
//! look at twice: a form that matters has both the change that made it and the one that ended it.

use std::collections::BTreeMap;

use reprise_store::Tables;
use reprise_types::{Bytes, Error, Position, TableId, probe};
use triomphe::Arc;

use super::anchor::{Anchor, Detail};
use super::query::{OUTPUT, PARTNER};
use super::segment::Segment;
use super::step::Step;
use super::{Feeds, LiveQuery};
use crate::Budget;
use crate::plan::RowRef;

/// The end of a [`History`](super::History), as it stood at one moment.
pub struct Past {
    pub(super) from: Position,
    /// The segments that have any change after `from`.
    pub(super) tables: BTreeMap<TableId, Vec<Arc<Segment>>>,
}

/// Where a change is kept. Within a table, this is also the order of the changes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    table: TableId,
    segment: u32,
    entry: u32,
}

/// One client's search for the changes that matter to it.
struct Search<'a> {
    past: &'a Past,
    tables: &'a Tables,
    budget: &'a mut Budget,
    found: Vec<Place>,
}

impl Past {
    /// For each query, the operations that take its rows as they were to its rows in `tables`, and
    /// the events in between. `tables` must be of the same moment as this. There is no answer if
    /// finding out costs too much.
    pub fn resume(
        &self,
        tables: &Tables,
        queries: &[LiveQuery],
        budget: &mut Budget,
    ) -> Option<Vec<Bytes>> {
        let mut search = Search {
            past: self,
            tables,
            budget,
            found: Vec::new(),
        };
        queries
            .iter()
            .try_for_each(|query| search.gather(query))
            .ok()?;
        let Search {
            budget, mut found, ..
        } = search;
        found.sort_unstable();
        found.dedup();
        self.replay(tables, &found, queries, budget)
    }

    /// Advances feeds of the client's own over the changes that were found.
    fn replay(
        &self,
        tables: &Tables,
        found: &[Place],
        queries: &[LiveQuery],
        budget: &mut Budget,
    ) -> Option<Vec<Bytes>> {
        // The budget has paid for every anchor, so there are too few for collisions to matter.
        let mut feeds = Feeds::with_ceiling(0, *budget);
        let ids = queries.iter().map(|query| feeds.open(query.clone()).ok());
        let ids: Vec<_> = ids.collect::<Option<_>>()?;

        let steps = found.iter().map(|&place| self.step(place));
        let (events, mut steps): (Vec<_>, Vec<_>) = steps.partition(|step| step.key.is_empty());
        if probe::planted("resume-misses-removals") {
            steps.retain(|step| step.after.is_some());
        }
        let events = events.iter().filter_map(|it| Some((it.table, it.after?)));
        let changes = feeds.follow(tables, steps.into_iter(), events);
        if !changes.overrun().is_empty() {
            return None;
        }

        let copy = |&id| {
            let section = changes.get(id).unwrap_or_default();
            budget.spend_bytes(section.len()).ok()?;
            Some(Bytes::copy_from_slice(section))
        };
        ids.iter().map(copy).collect()
    }

    fn step(
        &self,
        Place {
            table,
            segment,
            entry,
        }: Place,
    ) -> Step<'_> {
        self.tables[&table][segment as usize].step(table, entry)
    }

    fn has_changes(&self, table: TableId) -> bool {
        self.tables.get(&table).is_some_and(|it| !it.is_empty())
    }
}

impl Search<'_> {
    fn gather(&mut self, query: &LiveQuery) -> Result<(), Error> {
        let anchors = query.anchors(Detail::Combined);
        let near = anchors.as_ref().map_or(OUTPUT, |anchors| anchors.side);
        let list = anchors.as_ref().map(|anchors| &anchors.list[..]);
        self.budget.spend_rows(list.map_or(0, <[_]>::len))?;
        let start = self.found.len();
        self.search(query.side(near).table, list)?;

        let far = if near == OUTPUT { PARTNER } else { OUTPUT };
        let Some(link) = query
            .link()
            .filter(|link| self.past.has_changes(link[far].table))
        else {
            return Ok(());
        };

        // On the far side, only rows that join one that passed the near side's filter can matter.
        let mut values = query.link_values(near, &query.access(near), self.tables, self.budget)?;
        let table = self.tables.schema().table(link[near].table);
        let earlier = self.found[start..]
            .iter()
            .filter_map(|&place| self.past.step(place).before);
        let earlier = earlier
            .map(|row| RowRef::new(table, row))
            .filter(|&row| query.side(near).filter.accepts(row));
        values.extend(earlier.map(|row| row.datum(link[near].column)));

        let anchors: Vec<_> = values
            .iter()
            .map(|value| Anchor::exact(link[far].column, value))
            .collect();
        self.search(link[far].table, Some(&anchors))
    }

    fn search(&mut self, table: TableId, anchors: Option<&[Anchor]>) -> Result<(), Error> {
        let definition = self.tables.schema().table(table);
        let segments = self.past.tables.get(&table).into_iter().flatten();
        for (segment, changes) in (0..).zip(segments) {
            let found = |entry| {
                self.found.push(Place {
                    table,
                    segment,
                    entry,
                })
            };
            changes.search(definition, anchors, self.past.from, self.budget, found)?;
        }
        Ok(())
    }
}
