//! Finding the transaction after which a condition began to hold.
//!
//! Snapshots are halved first, since loading one is quicker than replaying up to it. From the last at
//! which the condition is false, the log is replayed and the condition tested as it goes. A cheap one
//! is tested after every transaction that could change it. A costly one is tested now and then, and
//! the writes in between are kept, to be halved in their turn without running anything again.

use anyhow::{Result, anyhow, bail};
use reprise_query::{Budget, Catalog, Query};
use reprise_store::{Store, Tables};
use reprise_types::{Bytes, Identity, Position, Type, json};
use serde_json::Value as Json;

use crate::limits::{EXAMPLE_ROWS, MAX_UNTESTED, ROWS_PER_TRANSACTION};
use crate::replay_cursor::ReplayCursor;
use crate::{HistoryEvent, Origin, Past, Point, Span, has_other_names};

/// What to look for.
#[derive(Clone, Debug)]
pub struct Condition {
    /// It holds when this finds a row. Counts and sums must also be other than zero.
    pub sql: String,
    /// Instead, it holds when the answer is not what it was at the start.
    pub is_change: bool,
    /// Take no short cuts, so that a condition that held only for a while cannot be missed.
    pub is_thorough: bool,
}

/// What came of a search.
#[derive(Debug)]
pub struct Bisection {
    /// Where it began, or where the world first had the query's names if it had others before.
    pub from: Position,
    /// What it found.
    pub finding: Finding,
    /// How often it ran the query.
    pub tests: u64,
    /// Whether it tested every state between there and what it found.
    pub is_exhaustive: bool,
}

/// Whether and when a condition began to hold. The answer is the query's first few rows.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum Finding {
    /// It was false just before this history event, and true just after.
    Culprit {
        history_event: Box<HistoryEvent>,
        answer: Vec<Json>,
    },
    /// It held from the start.
    Always,
    /// It was not seen to hold, up to here.
    Never { through: Position },
}

struct Search<'a> {
    condition: &'a Condition,
    from: Position,
    /// The first answer, if a change is sought.
    baseline: Option<Vec<Bytes>>,
    /// Why the query makes no sense, until it has for some schema.
    complaint: Option<anyhow::Error>,
    tests: u64,
    /// How many rows the last test read.
    cost: usize,
    is_exhaustive: bool,
}

/// The answer, if the condition holds.
type Held = Option<Vec<Json>>;

impl Past {
    /// Searches a span.
    pub fn bisect(&self, span: Span, condition: &Condition) -> Result<Bisection> {
        let mut search = Search::new(condition);
        let origins = self.origins(span)?;
        let mut cursor = self.play_span(&origins[0], span)?;
        let (mut start, mut clean) = (cursor.world.position(), cursor.world.tables().clone());
        if let Some(from) = span
            .from
            .filter(|it| matches!(it, Point::Position(it) if *it > start))
        {
            let mut halted = self.play(&origins[0], from)?;
            halted.skip(from)?;
            (start, clean) = (halted.world.position(), halted.world.tables().clone());
        }

        search.from = start;
        let finding = match search.test_afresh(&clean)? {
            Some(_) => Finding::Always,
            None => {
                if let Some(origin) = self.last_clean(&origins[1..], &mut search)? {
                    cursor = self.play(origin, span.to)?;
                    (clean, search.is_exhaustive) = (cursor.world.tables().clone(), false);
                }
                search.follow(&mut cursor, clean, span)?
            }
        };
        self.conclude(cursor, span.to)?;
        search.check_sense()?;
        Ok(Bisection {
            from: search.from,
            finding,
            tests: search.tests,
            is_exhaustive: search.is_exhaustive,
        })
    }

    /// A snapshot at which the condition is false, just before one at which it is true. If it is false
    /// at the last, nothing can be ruled out.
    fn last_clean<'a>(
        &self,
        origins: &'a [Origin],
        search: &mut Search<'_>,
    ) -> Result<Option<&'a Origin>> {
        let lacks_baseline = search.condition.is_change && search.baseline.is_none();
        let may_halve = !search.condition.is_thorough && !lacks_baseline;
        let Some((last, rest)) = origins.split_last().filter(|_| may_halve) else {
            return Ok(None);
        };
        let mut holds = |it: &Origin| Ok(search.test_afresh(self.load(it)?.tables())?.is_some());
        if !holds(last)? {
            let advice = "If it made sense only between the two ends, add --thorough";
            return search
                .check_sense()
                .map(|()| None)
                .map_err(|it| anyhow!("{it:#}. {advice}"));
        }
        let clean = first_true(rest.len(), |place| holds(&rest[place]))?;
        Ok(rest[..clean].last())
    }
}

impl<'a> Search<'a> {
    fn new(condition: &'a Condition) -> Self {
        Self {
            condition,
            from: Position(0),
            baseline: None,
            complaint: None,
            tests: 0,
            cost: 0,
            is_exhaustive: true,
        }
    }

    /// Replays from a state in which the condition is false. The cursor may stand a little before that.
    fn follow(
        &mut self,
        cursor: &mut ReplayCursor<'_>,
        mut clean: Tables,
        span: Span,
    ) -> Result<Finding> {
        let (mut query, mut untested) = (self.plan(&clean), Vec::new());
        loop {
            let step = cursor.step(span.to)?;
            let is_last = step.is_none();
            let (mut history_events, published) =
                step.map_or((Vec::new(), false), |it| (it.history_events, it.published));
            history_events.retain(|it| it.position > self.from);
            let publish = history_events.pop_if(|_| published);
            if !published && let Some(query) = &query {
                untested.extend(
                    history_events
                        .into_iter()
                        .filter_map(|history_event| writes_read_by(query, history_event)),
                );
            }

            let is_due = is_last || published || untested.len() >= self.stride();
            if let Some(query) = query.as_ref().filter(|_| is_due && !untested.is_empty()) {
                if let Some(finding) = self.test_history_events(query, &mut clean, &untested)? {
                    return Ok(finding);
                }
                untested.clear();
            }
            if let Some(history_event) = publish.map(Box::new) {
                let before = std::mem::replace(&mut clean, cursor.world.tables().clone());
                let made_sense = std::mem::replace(&mut query, self.plan(&clean)).is_some();
                let held = self.test_afresh(&clean)?;
                let (position, old, new) =
                    (history_event.position, before.schema(), clean.schema());
                match (made_sense, query.is_some()) {
                    (true, false) if has_other_names(new, old) => bail!(
                        "it was not seen to hold before position {position}, from where the world has other names; \
                         search for those with `--from {position}`"
                    ),
                    (false, true) if has_other_names(old, new) && held.is_some() => bail!(
                        "it already held at position {position}, before which the world had other names; search \
                         for those with `--to {}`",
                        position.0 - 1
                    ),
                    (false, true) if has_other_names(old, new) => self.from = position,
                    _ => {}
                }
                if let Some(answer) = held {
                    return Ok(Finding::Culprit {
                        history_event,
                        answer,
                    });
                }
            }
            if is_last {
                let through = cursor.world.position();
                return Ok(Finding::Never { through });
            }
        }
    }

    /// A misspelt name must not look like a condition that never held.
    fn check_sense(&mut self) -> Result<()> {
        (self.complaint.take_if(|_| self.tests == 0)).map_or(Ok(()), Err)
    }

    /// How many history events are worth one test.
    fn stride(&self) -> usize {
        match self.condition.is_thorough {
            true => 1,
            false => (self.cost / ROWS_PER_TRANSACTION).clamp(1, MAX_UNTESTED),
        }
    }

    /// Brings `clean` past these history events, unless one of them makes the condition hold.
    fn test_history_events(
        &mut self,
        query: &Query,
        clean: &mut Tables,
        history_events: &[HistoryEvent],
    ) -> Result<Option<Finding>> {
        for history_events in history_events.chunks(self.stride()) {
            self.is_exhaustive &= history_events.len() == 1;
            let after = redo(query, clean, history_events)?;
            if self.test(query, &after)?.is_none() {
                *clean = after;
                continue;
            }
            let mut test =
                |place| self.test(query, &redo(query, clean, &history_events[..=place])?);
            let place = first_true(history_events.len() - 1, |place| Ok(test(place)?.is_some()))?;
            let answer = test(place)?.unwrap_or_default();
            let history_event = Box::new(history_events[place].clone());
            return Ok(Some(Finding::Culprit {
                history_event,
                answer,
            }));
        }
        Ok(None)
    }

    /// Before a world has the tables that the query names, the condition is simply false.
    fn plan(&mut self, tables: &Tables) -> Option<Query> {
        let catalog = Catalog::new(tables.schema().clone());
        let query = catalog.and_then(|it| it.query(&self.condition.sql, Identity::OWNER));
        query
            .map_err(|error| self.complaint = Some(error.into()))
            .ok()
    }

    fn test_afresh(&mut self, tables: &Tables) -> Result<Held> {
        (self.plan(tables)).map_or(Ok(None), |query| self.test(&query, tables))
    }

    fn test(&mut self, query: &Query, tables: &Tables) -> Result<Held> {
        let mut budget = Budget::UNLIMITED;
        let rows = query.spend(tables, &mut budget)?;
        self.cost = Budget::UNLIMITED.rows - budget.rows;
        self.tests += 1;

        let ty = Type::Struct(query.columns().to_vec());
        let shown = rows
            .iter()
            .take(EXAMPLE_ROWS)
            .map(|row| json::from_packed(&ty, row));
        let answer = shown.collect::<Result<Vec<_>, _>>()?;
        let holds = if self.condition.is_change {
            *self.baseline.get_or_insert_with(|| rows.clone()) != rows
        } else if query.is_totals() {
            let mut totals = answer.iter().filter_map(Json::as_object).flatten();
            totals.any(|(_, total)| !total.is_null() && total.as_f64() != Some(0.0))
        } else {
            !rows.is_empty()
        };
        Ok(holds.then_some(answer))
    }
}

fn writes_read_by(query: &Query, history_event: HistoryEvent) -> Option<HistoryEvent> {
    (history_event.changes.iter().any(|it| query.reads(it.table))).then_some(history_event)
}

/// The tables that `query` reads, as some history events left them.
fn redo(query: &Query, before: &Tables, history_events: &[HistoryEvent]) -> Result<Tables> {
    let mut store = Store::holding(before.clone());
    let changes = history_events
        .iter()
        .flat_map(|history_event| &history_event.changes);
    for change in changes.filter(|it| query.reads(it.table)) {
        match &change.after {
            Some(row) => (store.put_back(change.table, row)).map_err(|it| anyhow!("{it}"))?,
            None => drop(store.delete(change.table, &change.key)),
        }
    }
    Ok(store.freeze())
}

/// A place in `0..=end` that passes the test just after one that does not. `end` is known to pass.
fn first_true(mut end: usize, mut test: impl FnMut(usize) -> Result<bool>) -> Result<usize> {
    let mut start = 0;
    while start < end {
        let middle = start + (end - start) / 2;
        match test(middle)? {
            true => end = middle,
            false => start = middle + 1,
        }
    }
    Ok(end)
}
