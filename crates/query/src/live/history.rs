//! Recent changes, kept so that a client can carry on from where it was.
//!
//! Resuming is advancing over one long batch, for one client's queries alone. To make it quick the
//! batch is cut down to the changes that have a row, before or after, that could matter to those
//! queries. That leaves gaps in a row's story, but only between forms of it that no query would
//! look at twice: a form that matters has both the change that made it and the one that ended it.

use std::collections::{BTreeMap, VecDeque};

use reprise_store::{Change, Tables};
use reprise_types::{Bytes, Error, Position, TableId, probe};

use super::anchor::{Anchor, Detail};
use super::query::{OUTPUT, PARTNER};
use super::segment::Segment;
use super::step::Step;
use super::{Feeds, LiveQuery};
use crate::Budget;
use crate::limits::{MAX_HISTORY_ENTRIES, SEGMENTS_PER_HISTORY};
use crate::plan::RowRef;

/// What has happened to one world since some position, under one schema.
pub struct History {
    max_bytes: usize,
    bytes: usize,
    /// The positions that it can resume from, oldest first. The last is the present.
    boundaries: VecDeque<Position>,
    /// Oldest first, and never empty.
    tables: BTreeMap<TableId, VecDeque<Segment>>,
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
    history: &'a mut History,
    tables: &'a Tables,
    from: Position,
    budget: Budget,
    found: Vec<Place>,
}

impl History {
    /// It forgets its oldest changes so as to hold no more than `max_bytes` after each `record`.
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            bytes: 0,
            boundaries: VecDeque::new(),
            tables: BTreeMap::new(),
        }
    }

    /// Forgets everything, as it must when the schema changes.
    pub fn clear(&mut self) {
        *self = Self::new(self.max_bytes);
    }

    /// The memory that its changes and their indexes hold.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds what took the world from one position to another. If that does not follow on from the
    /// last record, everything earlier is forgotten.
    pub fn record<'a>(
        &mut self,
        from: Position,
        to: Position,
        changes: &[Change],
        events: impl IntoIterator<Item = (TableId, &'a [u8])>,
    ) {
        if self.boundaries.back() != Some(&from) {
            self.clear();
            self.boundaries.push_back(from);
        }
        if to != from {
            self.boundaries.push_back(to);
        }

        changes
            .iter()
            .for_each(|change| self.push(to, &change.into()));
        for (table, event) in events {
            self.push(
                to,
                &Step {
                    table,
                    key: &[],
                    before: None,
                    after: Some(event),
                },
            );
        }
        self.forget_oldest();
    }

    /// For each query, the operations that take its rows at `from` to its rows now, and the events
    /// in between. `tables` must be as the last record left them. There is no answer if `from` is
    /// not the start or end of a record that is still kept, or if finding out costs too much.
    pub fn resume(
        &mut self,
        tables: &Tables,
        from: Position,
        queries: &[LiveQuery],
        budget: Budget,
    ) -> Option<Vec<Bytes>> {
        self.boundaries.binary_search(&from).ok()?;

        let mut search = Search {
            history: self,
            tables,
            from,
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
        mut budget: Budget,
    ) -> Option<Vec<Bytes>> {
        // The budget has paid for every anchor, so there are too few for collisions to matter.
        let mut feeds = Feeds::with_ceiling(0, budget);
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

    fn push(&mut self, position: Position, step: &Step<'_>) {
        // A segment's offsets are 32 bits wide.
        let segment_bytes = (self.max_bytes / SEGMENTS_PER_HISTORY).min(1 << 30);
        let segments = self.tables.entry(step.table).or_default();
        if segments
            .back()
            .is_none_or(|last| last.is_full(segment_bytes))
        {
            segments.push_back(Segment::default());
        }
        let segment = segments.back_mut().expect("there is one with room");
        self.bytes -= segment.size();
        segment.push(position, step);
        self.bytes += segment.size();
    }

    fn forget_oldest(&mut self) {
        if self.boundaries.len() > MAX_HISTORY_ENTRIES {
            self.boundaries.pop_front();
        }
        while let Some((position, table)) = self.oldest_segment()
            && (self.bytes > self.max_bytes || position <= self.boundaries[0])
        {
            let segments = self.tables.get_mut(&table).expect("it was just found");
            self.bytes -= segments.pop_front().map_or(0, |segment| segment.size());
            if segments.is_empty() {
                self.tables.remove(&table);
            }
            let stale = self
                .boundaries
                .partition_point(|&boundary| boundary < position);
            self.boundaries.drain(..stale);
        }
    }

    /// The segment whose loss costs the fewest positions, as its last position and its table.
    fn oldest_segment(&self) -> Option<(Position, TableId)> {
        self.tables
            .iter()
            .map(|(&table, segments)| (segments[0].last_position(), table))
            .min()
    }

    fn has_changes(&self, table: TableId, from: Position) -> bool {
        let last = self.tables.get(&table).and_then(VecDeque::back);
        last.is_some_and(|segment| segment.last_position() > from)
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
            .filter(|link| self.history.has_changes(link[far].table, self.from))
        else {
            return Ok(());
        };

        // On the far side, only rows that join one that passed the near side's filter can matter.
        let mut values =
            query.link_values(near, &query.access(near), self.tables, &mut self.budget)?;
        let table = self.tables.schema().table(link[near].table);
        let earlier = self.found[start..]
            .iter()
            .filter_map(|&place| self.history.step(place).before);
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
        let segments = self.history.tables.get_mut(&table).into_iter().flatten();
        for (segment, changes) in (0..)
            .zip(segments)
            .filter(|(_, it)| it.last_position() > self.from)
        {
            self.history.bytes -= changes.size();
            let found = |entry| {
                self.found.push(Place {
                    table,
                    segment,
                    entry,
                })
            };
            let searched = changes.search(definition, anchors, self.from, &mut self.budget, found);
            self.history.bytes += changes.size();
            searched?;
        }
        Ok(())
    }
}
