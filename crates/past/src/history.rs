//! Listing what happened: by whom, by which reducer, or to which row.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use reprise_types::{Identity, Position, Schema, TableId, json, row};
use serde_json::Value as Json;

use crate::abridging::Measure;
use crate::replay_cursor::ReplayCursor;
use crate::{HistoryEvent, Origin, Past, Point, Span};

/// Which history events are wanted. They must pass every test that is given.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    /// Done for this identity.
    pub caller: Option<Identity>,
    /// By the reducer of this name.
    pub reducer: Option<String>,
    /// Wrote a row that matches, before or after.
    pub row: Option<RowPattern>,
    /// Were rolled back.
    pub has_failed: bool,
}

/// Rows of one table, written as `item`, `item:id=7` or `item:owner=…,brightness=3`.
#[derive(Clone, Debug)]
pub struct RowPattern {
    table: String,
    columns: Vec<(String, String)>,
}

/// Some of the latest history events, which have yet to be [checked](Self::check).
pub struct Page<'a> {
    /// The oldest first.
    pub history_events: Vec<HistoryEvent>,
    /// Where the page before this one ends.
    pub earlier: Option<Position>,
    past: &'a Past,
    replays: Vec<(ReplayCursor<'a>, Point)>,
}

/// A [`RowPattern`] in the terms of one schema.
struct BoundPattern {
    table: TableId,
    values: Vec<(u16, Vec<u8>)>,
}

/// Applies a filter, under each schema in turn.
struct EventFilter<'a> {
    filter: &'a Filter,
    schema: Arc<Schema>,
    row: Option<BoundPattern>,
    /// Why the filter names nothing that the world had, until some schema proves otherwise.
    complaint: Option<anyhow::Error>,
    /// A schema under which it has made sense.
    fitting: Option<Arc<Schema>>,
    /// Those that lack the names of its row, each with the last write that so went untested.
    unfitting: Vec<(Arc<Schema>, Position)>,
}

impl Past {
    /// Shows `visit` each history event that passes the filter, the oldest first, until it has seen enough.
    pub fn history(
        &self,
        span: Span,
        filter: &Filter,
        visit: impl FnMut(HistoryEvent) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let mut event_filter = EventFilter::new(filter);
        let cursor = self.sift(
            &self.origins_of_history_events(span)?[0],
            span,
            &mut event_filter,
            visit,
        )?;
        self.conclude(cursor, span.to)?;
        event_filter.finish()
    }

    /// The last `count` of them. It works back a snapshot at a time, so the recent past is quick.
    pub fn latest(&self, span: Span, filter: &Filter, count: usize) -> Result<Vec<HistoryEvent>> {
        self.latest_as(span, filter, count, |_| {}, |it, to| self.conclude(it, to))
    }

    /// The same, changing each before it is kept. Each replay is left to `conclude`.
    fn latest_as<'a>(
        &'a self,
        mut span: Span,
        filter: &Filter,
        count: usize,
        change: impl Fn(&mut HistoryEvent),
        mut conclude: impl FnMut(ReplayCursor<'a>, Point) -> Result<()>,
    ) -> Result<Vec<HistoryEvent>> {
        let (mut event_filter, mut found) = (EventFilter::new(filter), Vec::new());
        for origin in self.origins_of_history_events(span)?.iter().rev() {
            let (room, mut last) = (count - found.len(), VecDeque::new());
            let cursor = self.sift(origin, span, &mut event_filter, |mut history_event| {
                change(&mut history_event);
                last.push_back(history_event);
                last.drain(..last.len().saturating_sub(room));
                Ok(ControlFlow::Continue(()))
            })?;
            conclude(cursor, span.to)?;
            found.splice(..0, last);
            if found.len() == count {
                break;
            }
            span.to = Point::Position(origin.position);
        }
        event_filter.finish().map(|()| found)
    }

    /// The last `count`, but no further back than one snapshot, and each cut down to about `room` bytes of
    /// JSON.
    pub fn page<'a>(
        &'a self,
        to: Point,
        filter: &Filter,
        count: usize,
        room: usize,
    ) -> Result<Page<'a>> {
        let origins = self.origins(Span::until(to.just_before()))?;
        let start = origins[origins.len() - 1].position;
        let from = Some(Point::Position(Position(start.0 + 1)));
        let lighten =
            |history_event: &mut HistoryEvent| history_event.abridge(room, Measure::Packed);
        let mut replays = Vec::new();
        let keep = |cursor: ReplayCursor<'a>, to| {
            replays.extend(cursor.has_run().then_some((cursor, to)));
            Ok(())
        };
        let mut history_events = self.latest_as(Span { from, to }, filter, count, lighten, keep)?;
        (history_events.iter_mut())
            .for_each(|history_event| history_event.abridge(room, Measure::Json));

        let unshown = history_events
            .first()
            .filter(|_| history_events.len() == count);
        let end = unshown.map_or(start, |first| Position(first.position.0 - 1));
        Ok(Page {
            history_events,
            earlier: (end > origins[0].position).then_some(end),
            past: self,
            replays,
        })
    }

    /// A span of history events includes the one that it begins at.
    fn origins_of_history_events(&self, span: Span) -> Result<Vec<Origin>> {
        let from = span.from.map(Point::just_before);
        self.origins(Span { from, ..span })
    }

    fn sift(
        &self,
        origin: &Origin,
        span: Span,
        event_filter: &mut EventFilter<'_>,
        mut visit: impl FnMut(HistoryEvent) -> Result<ControlFlow<()>>,
    ) -> Result<ReplayCursor<'_>> {
        let mut cursor = self.play(origin, span.to)?;
        let before = span.from.map(Point::just_before);
        while let Some(step) = cursor.step(span.to)? {
            for history_event in step.history_events {
                let is_early =
                    before.is_some_and(|it| it.admits(history_event.position, history_event.time));
                let is_within =
                    !is_early && span.to.admits(history_event.position, history_event.time);
                if event_filter.passes(&history_event, is_within)
                    && is_within
                    && visit(history_event)?.is_break()
                {
                    return Ok(cursor);
                }
            }
        }
        Ok(cursor)
    }
}

impl Page<'_> {
    /// Fails if the copies' hashes refute it. `before_running_on` is called once only those that come
    /// after the page are left, since an input on the way to them may abort this program.
    pub fn check(self, mut before_running_on: impl FnMut() -> Result<()>) -> Result<()> {
        let mut replays = self.replays.into_iter();
        replays.try_for_each(|(it, to)| self.past.conclude_with(it, to, &mut before_running_on))
    }
}

impl<'a> EventFilter<'a> {
    fn new(filter: &'a Filter) -> Self {
        Self {
            filter,
            schema: Arc::default(),
            row: None,
            complaint: None,
            fitting: None,
            unfitting: Vec::new(),
        }
    }

    /// One that is not wanted only shows which names the world had.
    fn passes(&mut self, history_event: &HistoryEvent, is_wanted: bool) -> bool {
        if !Arc::ptr_eq(&self.schema, &history_event.schema) {
            self.schema = history_event.schema.clone();
            self.row = None;
            self.complaint = self.bind().err();
            if self.complaint.is_none() {
                self.fitting = Some(self.schema.clone());
            }
        }
        if is_wanted
            && self.filter.row.is_some()
            && self.row.is_none()
            && !history_event.changes.is_empty()
        {
            self.unfitting.pop_if(|it| Arc::ptr_eq(&it.0, &self.schema));
            self.unfitting
                .push((self.schema.clone(), history_event.position));
        }
        let filter = self.filter;
        filter
            .caller
            .is_none_or(|caller| caller == history_event.caller)
            && filter
                .reducer
                .as_ref()
                .is_none_or(|name| name == history_event.name())
            && (!filter.has_failed || history_event.finished.result.is_err())
            && (filter.row.is_none()
                || self
                    .row
                    .as_ref()
                    .is_some_and(|it| it.was_written(history_event)))
    }

    fn bind(&mut self) -> Result<()> {
        let row = self.filter.row.as_ref().map(|it| it.bind(&self.schema));
        self.row = row.transpose()?;
        match &self.filter.reducer {
            Some(name) if !name.starts_with('(') && self.schema.reducer_id(name).is_none() => {
                let known = self.schema.reducers.iter().map(|it| &it.name);
                Err(unknown("reducer", name, known))
            }
            _ => Ok(()),
        }
    }

    /// A name that is misspelt, or has been changed, must not look like a past in which nothing happened.
    fn finish(self) -> Result<()> {
        let Some(fitting) = &self.fitting else {
            return self.complaint.map_or(Ok(()), Err);
        };
        match self
            .unfitting
            .iter()
            .find(|it| crate::has_other_names(&it.0, fitting))
        {
            Some((_, position)) => Err(anyhow!(
                "the world had other names at position {position}, so the writes there cannot be matched; search \
                 either side of the publish apart, with --from and --to"
            )),
            None => Ok(()),
        }
    }
}

fn unknown<'a>(kind: &str, name: &str, known: impl Iterator<Item = &'a String>) -> anyhow::Error {
    let known = Vec::from_iter(known.map(String::as_str)).join(", ");
    anyhow!("there is no {kind} `{name}`; try one of: {known}")
}

impl RowPattern {
    fn bind(&self, schema: &Schema) -> Result<BoundPattern> {
        let tables = schema.tables.iter().map(|it| &it.name);
        let id =
            (schema.table_id(&self.table)).ok_or_else(|| unknown("table", &self.table, tables))?;
        let table = schema.table(id);

        let value = |(name, text): &(String, String)| {
            let columns = table.columns.iter().map(|it| &it.name);
            let place =
                (table.column_place(name)).ok_or_else(|| unknown("column", name, columns))?;
            let ty = &table.columns[usize::from(place)].ty;
            let literal = serde_json::from_str(text).ok();
            let value = (literal.and_then(|it| json::to_value(ty, &it).ok()))
                .map_or_else(|| json::to_value(ty, &Json::from(&**text)), Ok)
                .map_err(|problem| anyhow!("`{name}`: {problem}"))?;
            let mut packed = Vec::new();
            value.pack(ty, &mut packed)?;
            Ok((place, packed))
        };
        let values = self.columns.iter().map(value).collect::<Result<_>>()?;
        Ok(BoundPattern { table: id, values })
    }
}

impl BoundPattern {
    fn was_written(&self, history_event: &HistoryEvent) -> bool {
        let columns = &history_event.schema.table(self.table).columns;
        let changes = history_event
            .changes
            .iter()
            .filter(|it| it.table == self.table);
        let mut rows = changes.flat_map(|it| it.before.iter().chain(&it.after));
        rows.any(|it| {
            (self.values.iter()).all(|(place, value)| row::column(columns, it, *place) == value)
        })
    }
}

impl FromStr for RowPattern {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (table, columns) = text.split_once(':').unwrap_or((text, ""));
        let pair = |pair: &str| {
            let (name, value) = pair
                .split_once('=')
                .context("write rows as in `item:id=7`")?;
            Ok((name.to_owned(), value.to_owned()))
        };
        Ok(Self {
            table: table.to_owned(),
            columns: columns
                .split_terminator(',')
                .map(pair)
                .collect::<Result<_>>()?,
        })
    }
}
