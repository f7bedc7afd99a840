//! The changes that a client has missed, and working out what they did to its queries.
//!
//! Resuming is advancing over one long batch, for one client's queries alone. To make it quick the
//! batch is cut down to the changes that have a row, before or after, that could matter to those
//! queries. That leaves gaps in a row's story, but only between forms of it that no query would
//! look at twice: a form that matters has both the change that made it and the one that ended it.

use std::collections::BTreeMap;

use reprise_store::Tables;
use reprise_types::{Bytes, Error, Position, Schema, TableId, probe};
use triomphe::Arc;

use super::anchor::{Anchors, Detail, Group};
use super::outbox::Outbox;
use super::query::{OUTPUT, PARTNER};
use super::replay::Replay;
use super::segment::{Segment, Time};
use super::shared_resumes::{Missed, SharedResumes};
use super::step::Step;
use super::{FeedId, Feeds, History, LiveQuery, Loader};
use crate::Budget;
use crate::limits::MAX_UNSEARCHED_CHANGES;
use crate::plan::{Filter, Routes, RowRef, Selection};

/// The end of a [`History`](super::History), as it stood at one moment.
pub struct Past {
    pub(super) from: Time,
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

/// What a search goes by: anchors, if there are any, among the rows that pass a filter.
type By<'a> = (Option<&'a [Group]>, &'a Filter);

const ANY_ROW: &Filter = &Filter::ALWAYS;

/// One client's search for the changes that matter to it.
struct Search<'a> {
    past: &'a Past,
    tables: &'a Tables,
    budget: &'a mut Budget,
    found: Vec<Place>,
}

impl Past {
    /// That of a single batch.
    pub(super) fn of<'a>(steps: impl Iterator<Item = Step<'a>>) -> Self {
        let mut history = History::new(usize::MAX);
        history.record_steps(Position(0), Position(1), steps);
        history.since(Position(0)).expect("nothing is forgotten")
    }

    /// For each query, the operations that take its rows as they were to its rows in `tables`, and
    /// the events in between. `tables` must be of the same moment as this. There is no answer if
    /// finding out costs too much.
    pub fn resume(
        &self,
        tables: &Tables,
        queries: &[LiveQuery],
        budget: &mut Budget,
    ) -> Option<Vec<Bytes>> {
        let places = Vec::from_iter(0..queries.len());
        let missed = self.resume_some(tables, queries, &[], &places, budget)?;
        Some(missed.into_iter().map(|it| it.operations).collect())
    }

    /// The same for queries that have these feeds, and loaders by which totals are read.
    /// It works out only what `shared` lacks, and adds that.
    pub fn resume_sharing(
        &self,
        tables: &Tables,
        queries: &[LiveQuery],
        loaders: &[Loader],
        feeds: &[FeedId],
        shared: &SharedResumes,
        budget: &mut Budget,
    ) -> Option<Vec<Bytes>> {
        let mut all = shared.find(feeds, self.from);
        let known_bytes = all.iter().flatten().map(Bytes::len).sum();
        budget.spend_bytes(known_bytes).ok()?;
        if known_bytes > 0 {
            probe::reached("query: a resume uses what another has found");
        }

        let places = Vec::from_iter((0..all.len()).filter(|&place| all[place].is_none()));
        let missed = self.resume_some(tables, queries, loaders, &places, budget)?;
        for (&place, missed) in places.iter().zip(&missed) {
            all[place] = Some(missed.operations.clone());
        }
        shared.add(places.iter().map(|&place| feeds[place]).zip(missed));
        all.into_iter().collect()
    }

    /// Resumes the queries that are at some places in a list.
    fn resume_some(
        &self,
        tables: &Tables,
        queries: &[LiveQuery],
        loaders: &[Loader],
        places: &[usize],
        budget: &mut Budget,
    ) -> Option<Vec<Missed>> {
        let chosen = places.iter().map(|&place| &queries[place]);
        debug_assert!(chosen.clone().all(|it| it.is_planned_for(tables)));
        let is_plain = |it: &&LiveQuery| it.is_plain() && it.sampling().is_none();
        let plain = Vec::from_iter(chosen.clone().filter(is_plain));
        let mut plain = self.resume_plain(tables, &plain, budget)?.into_iter();
        let mut replay = Replay::new(self, tables);
        let resume = |(query, &place): (&LiveQuery, _)| {
            let operations = match loaders.get(place) {
                _ if is_plain(&query) => return plain.next(),
                _ if query.sampling().is_some() => {
                    return self.resume_sampled(tables, query, budget);
                }
                Some(loader) if query.totals().is_some() => Loader::load(loader, tables, budget),
                _ => self.resume_derived(tables, query, &mut replay, budget),
            };
            Some(Missed {
                operations: operations.ok()?,
                starts: self.from..self.from.next_entry(),
            })
        };
        let missed = chosen.clone().zip(places).map(resume).collect();
        chosen.for_each(LiveQuery::check_seal);
        missed
    }

    /// It keeps its rows until its next sample. But if that would fail, the view must be loaded, since only
    /// that tells a client which query to do without.
    fn resume_sampled(
        &self,
        tables: &Tables,
        query: &LiveQuery,
        budget: &mut Budget,
    ) -> Option<Missed> {
        query.load(tables, budget).ok().map(|_| Missed {
            operations: Bytes::new(),
            starts: self.from..Time::NOW,
        })
    }

    fn resume_derived(
        &self,
        tables: &Tables,
        query: &LiveQuery,
        replay: &mut Replay<'_>,
        budget: &mut Budget,
    ) -> Result<Bytes, Error> {
        if query.form().is_some_and(|form| form.is_totals()) {
            return query.load(tables, budget);
        }
        let (feed, mut outbox) = (FeedId(0), Outbox::default());
        if query.is_on_events() {
            replay.send_events(query, feed, &mut outbox, budget)?;
        } else {
            let (old, _) = replay.resolve(query, self.from, budget)?;
            let (new, _) = replay.resolve(query, Time::NOW, budget)?;
            replay.send_rows(
                [&old, &new],
                &[feed],
                (&mut Routes::default(), &mut outbox),
                budget,
            )?;
        }
        let operations = outbox.deal(1).operations;
        budget.spend_bytes(operations.len())?;
        Ok(query.project(operations.into()))
    }

    fn resume_plain(
        &self,
        tables: &Tables,
        queries: &[&LiveQuery],
        budget: &mut Budget,
    ) -> Option<Vec<Missed>> {
        let mut search = Search {
            past: self,
            tables,
            budget,
            found: Vec::new(),
        };
        // For each query, the time of the first change that could matter to it.
        let mut first_changes = Vec::with_capacity(queries.len());
        for query in queries {
            let start = search.found.len();
            search.gather(query).ok()?;
            first_changes.push(search.found[start..].iter().map(|&it| self.time(it)).min());
        }
        let Search {
            budget, mut found, ..
        } = search;
        found.sort_unstable();
        found.dedup();

        let changed = queries.iter().zip(&first_changes);
        let changed = Vec::from_iter(changed.filter_map(|(&query, first)| first.and(Some(query))));
        let mut changed = self.replay(tables, &found, &changed, budget)?.into_iter();
        let missed = |first_change: Option<Time>| {
            Some(Missed {
                operations: first_change.map_or(Some(Bytes::new()), |_| changed.next())?,
                starts: self.from..first_change.unwrap_or(Time::NOW),
            })
        };
        first_changes.into_iter().map(missed).collect()
    }

    /// Advances feeds of the client's own over the changes that were found.
    fn replay(
        &self,
        tables: &Tables,
        found: &[Place],
        queries: &[&LiveQuery],
        budget: &mut Budget,
    ) -> Option<Vec<Bytes>> {
        // The budget has paid for every anchor, so there are too few for collisions to matter.
        let mut feeds = Feeds::with_ceiling(0, budget.clone());
        let ids = queries.iter().map(|&query| feeds.open(query.clone()).ok());
        let ids: Vec<_> = ids.collect::<Option<_>>()?;

        // No plain query cares about the order of one table's steps against another's.
        let mut steps: Vec<_> = found.iter().map(|&place| self.step(place)).collect();
        if probe::planted("resume-misses-removals") {
            steps.retain(|step| step.after.is_some());
        }
        let changes = feeds.follow(tables, steps.into_iter());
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

    fn time(&self, place: Place) -> Time {
        self.tables[&place.table][place.segment as usize].time(place.entry)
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

    /// The steps after some time, in order, that have a row of any of some resolved selections of
    /// one table. There may be others among them.
    pub(super) fn find(
        &self,
        schema: &Schema,
        selections: &[&Selection],
        after: Time,
        budget: &mut Budget,
    ) -> Result<Vec<(Time, Step<'_>)>, Error> {
        let (id, mut places) = (selections[0].table, Vec::new());
        let changes = self.changes(id);
        for selection in selections.iter().filter(|_| changes > 0) {
            let anchors = || Anchors::of(selection, 0, schema.table(id), Detail::Combined);
            let anchors = (changes > MAX_UNSEARCHED_CHANGES || selection.has_rule())
                .then(anchors)
                .flatten();
            for by in searches(anchors.as_ref()) {
                self.search(schema, id, by, after, budget, &mut places)?;
            }
        }
        places.sort_unstable();
        places.dedup();

        let timed = |place| (self.time(place), self.step(place));
        Ok(places.into_iter().map(timed).collect())
    }

    fn search(
        &self,
        schema: &Schema,
        table: TableId,
        by: By<'_>,
        after: Time,
        budget: &mut Budget,
        places: &mut Vec<Place>,
    ) -> Result<(), Error> {
        let segments = self.tables.get(&table).into_iter().flatten();
        for (segment, changes) in (0..).zip(segments) {
            let found = |entry| {
                places.push(Place {
                    table,
                    segment,
                    entry,
                })
            };
            changes.search(schema.table(table), by, after, budget, found)?;
        }
        Ok(())
    }

    /// How many it keeps of a table's. Some may be from before its start.
    pub(super) fn changes(&self, table: TableId) -> usize {
        self.tables
            .get(&table)
            .into_iter()
            .flatten()
            .map(|it| it.len())
            .sum()
    }

    pub(super) fn has_changes(&self, table: TableId) -> bool {
        self.tables.get(&table).is_some_and(|it| !it.is_empty())
    }
}

impl Search<'_> {
    fn gather(&mut self, query: &LiveQuery) -> Result<(), Error> {
        let anchors = query.anchors(Detail::Combined);
        let near = anchors.as_ref().map_or(OUTPUT, |anchors| anchors.side);
        (self.budget).spend_rows(anchors.as_ref().map_or(0, |it| it.len()))?;
        let start = self.found.len();
        for by in searches(anchors.as_ref()) {
            self.search(query.side(near).table, by)?;
        }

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
        for row in earlier.map(|row| RowRef::new(table, row)) {
            if query.side(near).filter.admits(row, self.budget)? {
                values.insert(row.datum(link[near].column));
            }
        }

        let near_anchors = anchors;
        let anchors = [Group::exact(link[far].column, values.iter())];
        let Some(rows) = query.far() else {
            let shown = query.predicate(far).map_or(ANY_ROW, |it| it);
            return self.search(link[far].table, (Some(&anchors), shown));
        };
        let exceptions = rows.exceptions().map(|it| it.unmarked().on_first_side());
        let shown = rows.cover.predicate.as_deref().cloned().into_iter();
        let shown = Filter::all(shown.chain(exceptions).collect());
        self.search(link[far].table, (Some(&anchors), &shown))?;
        let private = near_anchors.as_ref().and_then(|it| it.far.as_deref());
        self.search(link[far].table, (private.map(|it| &it.groups[..]), ANY_ROW))
    }

    fn search(&mut self, table: TableId, by: By<'_>) -> Result<(), Error> {
        let (schema, from) = (self.tables.schema(), self.past.from);
        (self.past).search(schema, table, by, from, self.budget, &mut self.found)
    }
}

/// The searches that between them find a filter's rows. None finds a hidden row by the viewer's own
/// conditions, since its cost would then say what is in that row.
fn searches(anchors: Option<&Anchors>) -> Vec<By<'_>> {
    let Some(Anchors {
        groups: list, ways, ..
    }) = anchors
    else {
        return vec![(None, ANY_ROW)];
    };
    if ways.is_empty() {
        return vec![(Some(list), ANY_ROW)];
    }
    let by_way = ways.iter().map(|way| match &way.anchors {
        Some(narrow) => (Some(&narrow.groups[..]), ANY_ROW),
        None => (Some(&list[..]), &way.filter),
    });
    by_way.collect()
}
