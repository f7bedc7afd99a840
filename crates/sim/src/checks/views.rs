//! A client's cache and events, against its queries over the model.

use std::collections::BTreeMap;

use reprise_client::{Core, RowChange};
use reprise_query::EventDelivery;
use reprise_query::limits::{MAX_SAMPLE_BYTES, MAX_SAMPLE_ROWS};
use reprise_types::Position;

use super::Promise::{OnlyForward, TrueViews};
use super::{Checked, History, require, unpack_rows};
use crate::model::State;
use crate::workloads::Watch;

/// Follows one client's view.
pub(crate) struct ViewCheck {
    /// What the client's minor version is promised.
    delivery: EventDelivery,
    /// Every query that the client has asked for, by its SQL.
    meanings: BTreeMap<String, Watch>,
    /// Where the view stood, and its queries, when it was last checked.
    position: Position,
    queries: Vec<String>,
    /// The same for those that have `EVERY`.
    sampled_at: BTreeMap<String, Position>,
}

/// How the queries that have `EVERY` are judged, each of which has a position of its own.
#[derive(Clone, Copy)]
enum Lag {
    Allowed,
    /// Only they are judged, and one that is behind must have missed nothing.
    OnlyAhead,
}

/// Those of the last update, each after its table's name.
fn events_of(core: &Core) -> Vec<(&str, &[u8])> {
    let cache = core.cache();
    let events = cache.changes().filter_map(|(table, change)| match change {
        RowChange::Event(packed) => Some((cache.schema().table(table).name.as_str(), packed.bytes)),
        _ => None,
    });
    events.collect()
}

impl ViewCheck {
    pub(crate) fn new(delivery: EventDelivery) -> Self {
        Self {
            delivery,
            meanings: BTreeMap::new(),
            position: Position::default(),
            queries: Vec::new(),
            sampled_at: BTreeMap::new(),
        }
    }

    /// The same minor version brought both.
    pub(crate) fn takes_samples(&self) -> bool {
        self.delivery == EventDelivery::Once
    }

    pub(crate) fn asked_for(&mut self, watch: Watch) {
        self.meanings.insert(watch.sql.clone(), watch);
    }

    /// Whether the model confirms that a query with `EVERY` has had too large a result, since some position.
    pub(crate) fn has_outgrown(&self, sql: &str, since: Position, history: &History) -> bool {
        let watch = &self.meanings[sql];
        let is_too_large = |state: &State| {
            let table = state.schema().table_id(&watch.table);
            let rows = table.map_or(Vec::new(), |it| watch.rows(state, it));
            rows.len() > MAX_SAMPLE_ROWS
                || rows.iter().map(Vec::len).sum::<usize>() > MAX_SAMPLE_BYTES
        };
        sql.contains(" EVERY ") && history.states_since(since).any(is_too_large)
    }

    /// Promises 5 and 9, after an update has been applied to the cache.
    pub(crate) fn updated(
        &mut self,
        core: &Core,
        missed_events: bool,
        history: &History,
    ) -> Checked {
        self.samples_go_forward(core)?;
        self.time_is_true(core, history)?;
        self.moved(core, &events_of(core), missed_events, history)
    }

    fn samples_go_forward(&mut self, core: &Core) -> Checked {
        let results = core.cache().results();
        let now = results.filter_map(|it| Some((it.sql().to_owned(), it.sampled_at()?)));
        let before = std::mem::replace(&mut self.sampled_at, now.collect());
        for (sql, position) in &self.sampled_at {
            let before = before.get(sql).unwrap_or(position);
            require!(
                OnlyForward,
                position >= before,
                "`{sql}` goes from position {before} back to {position}"
            );
        }
        Ok(())
    }

    /// An update is never dated after its position. Nor is a load dated before it, or a change before the last update.
    fn time_is_true(&self, core: &Core, history: &History) -> Checked {
        let Some(time) = core.clock().updated_at() else {
            return Ok(());
        };
        let (position, times) = (core.position(), history.times_at(core.position()));
        let is_new = |(_, sql): (_, &str)| !self.queries.iter().any(|it| it == sql);
        let least_ms = match core.view().any(is_new) {
            true => times.start().0 / 1000,
            false if core.cache().changes().next().is_some() && core.view().next().is_some() => {
                history.times_at(self.position).start().0 / 1000
            }
            false => 0,
        };
        require!(
            TrueViews,
            time <= *times.end() && time.0 / 1000 >= least_ms,
            "an update to position {position} of {} is dated {time:?}, and the world had {times:?}",
            history.name
        );
        Ok(())
    }

    /// Promise 9, as a call that ran at `position` is answered. The reply alone may have moved the
    /// view, which is only right if nothing in it had changed.
    pub(crate) fn includes(
        &mut self,
        position: Position,
        core: &Core,
        history: &History,
    ) -> Checked {
        require!(
            TrueViews,
            core.position() >= position,
            "a call at position {position} of {} is answered while the view is at {}",
            history.name,
            core.position()
        );
        match core.position() == self.position {
            true => Ok(()),
            false => self.moved(core, &[], false, history),
        }
    }

    /// Promises 5 and 9, in a game whose history has been broken off. The view may be of any of its histories,
    /// so its events are known only if just one of them has both ends of the update.
    pub(crate) fn is_of_one(
        &mut self,
        core: &Core,
        missed_events: bool,
        histories: &[&History],
    ) -> Checked {
        let (before, position) = (self.position, core.position());
        require!(
            OnlyForward,
            position >= before,
            "a view of {} goes from position {before} back to {position}",
            histories[0].name
        );
        let queries: Vec<String> = core.view().map(|(_, sql)| sql.to_owned()).collect();
        let has = |history: &History, end| history.hashes_at(end).is_some();
        let met = Vec::from_iter(
            histories
                .iter()
                .filter(|it| has(it, before) || has(it, position)),
        );
        if let [history] = met[..]
            && has(history, before)
            && has(history, position)
        {
            self.events_are_true(position, &queries, &events_of(core), missed_events, history)?;
        }
        (self.position, self.queries) = (position, queries);
        let mut verdict = Ok(());
        for history in histories {
            verdict = self.rows_are_true(position, Lag::Allowed, core, history);
            if verdict.is_ok() {
                break;
            }
        }
        verdict
    }

    /// Whether the view has the rows that a history has at some position from `least` on.
    pub(crate) fn has_rows_of(&self, least: Position, core: &Core, history: &History) -> bool {
        (self.rows_are_true(least.max(core.position()), Lag::Allowed, core, history)).is_ok()
    }

    /// Whether each of its samples is as of `position` or later.
    pub(crate) fn has_sampled(&self, position: Position, core: &Core, history: &History) -> bool {
        let has_samples = core.cache().results().any(|it| it.sampled_at().is_some());
        !has_samples || (self.rows_are_true(position, Lag::OnlyAhead, core, history)).is_ok()
    }

    /// Whether the rest of the view has reached `position`, or there was nothing on the way for it.
    pub(crate) fn has_had(&self, position: Position, core: &Core, history: &History) -> bool {
        let rows = || self.rows_are_true(position, Lag::Allowed, core, history);
        let events = || self.events_are_true(position, &self.queries, &[], false, history);
        core.position() >= position || rows().and_then(|()| events()).is_ok()
    }

    fn moved(
        &mut self,
        core: &Core,
        events: &[(&str, &[u8])],
        missed_events: bool,
        history: &History,
    ) -> Checked {
        let (before, position) = (self.position, core.position());
        require!(
            OnlyForward,
            position >= before,
            "a view of {} goes from position {before} back to {position}",
            history.name
        );

        let queries: Vec<String> = core.view().map(|(_, sql)| sql.to_owned()).collect();
        self.rows_are_true(position, Lag::Allowed, core, history)?;
        self.events_are_true(position, &queries, events, missed_events, history)?;
        (self.position, self.queries) = (position, queries);
        Ok(())
    }

    fn rows_are_true(
        &self,
        position: Position,
        lag: Lag,
        core: &Core,
        history: &History,
    ) -> Checked {
        history.state_at(position, TrueViews)?;
        for (query, sql) in core.view() {
            let position = match (core.cache().result(sql).and_then(|it| it.sampled_at()), lag) {
                (Some(own), Lag::Allowed) => own,
                (Some(own), Lag::OnlyAhead) => own.max(position),
                (None, Lag::Allowed) => position,
                (None, Lag::OnlyAhead) => continue,
            };
            let state = history.state_at(position, TrueViews)?;
            let watch = &self.meanings[sql];
            let table = state.schema().table_id(&watch.table);
            let table =
                table.ok_or_else(|| TrueViews.broken(format!("`{sql}` outlives its table")))?;
            let expected = watch.rows(state, table);
            let mut found: Vec<&[u8]> = core.cache().rows_of(query).collect();
            let result = core.cache().result(sql);
            let columns =
                result.map_or(&state.schema().table(table).columns[..], |it| it.columns());
            found.sort_unstable();
            require!(
                TrueViews,
                found == expected,
                "at position {position} of {}, `{sql}` holds {:?}, and the model has {:?}",
                history.name,
                unpack_rows(columns, found),
                unpack_rows(columns, expected.iter().map(Vec::as_slice))
            );
        }
        Ok(())
    }

    /// An event comes if a query that was already there wants it. It comes once and in its order, or for an
    /// older client at most once for each query that might have wanted it.
    fn events_are_true(
        &self,
        position: Position,
        queries: &[String],
        events: &[(&str, &[u8])],
        missed_events: bool,
        history: &History,
    ) -> Checked {
        #[derive(Debug, Default)]
        struct Tally {
            least: usize,
            came: usize,
            most: usize,
        }

        history.state_at(position, TrueViews)?;
        let added = queries.iter().filter(|sql| !self.queries.contains(sql));
        let either: Vec<&String> = self.queries.iter().chain(added).collect();
        let mut tallies: BTreeMap<(&str, &[u8]), Tally> = BTreeMap::new();

        for ((table, packed, row), state) in history.events_in(self.position, position) {
            let wanting = either.iter().filter(|sql| {
                let watch = &self.meanings[**sql];
                watch.table == *table && state.is_none_or(|it| (watch.wants)(it, row))
            });
            let was_there = |sql: &&String| self.queries.contains(sql);
            let tally = tallies.entry((table, packed)).or_default();
            tally.least +=
                usize::from(!missed_events && state.is_some() && wanting.clone().any(was_there));
            tally.most += match self.delivery {
                EventDelivery::Once => wanting.count().min(1),
                EventDelivery::PerQuery => wanting.count(),
            };
        }

        let mut emitted = history.events_in(self.position, position);
        let mut comes_later = |event: &(&str, &[u8])| {
            emitted.any(|((table, packed, _), _)| (&table[..], &packed[..]) == *event)
        };
        require!(
            TrueViews,
            self.delivery == EventDelivery::PerQuery || events.iter().all(&mut comes_later),
            "from position {} to {position} of {}, the events {events:?} are not in the order of their transactions",
            self.position,
            history.name
        );

        for event in events {
            tallies.entry(*event).or_default().came += 1;
        }
        for (event, tally) in tallies {
            require!(
                TrueViews,
                (tally.least..=tally.most).contains(&tally.came),
                "from position {} to {position} of {}, the event {event:?} has {tally:?} under {either:?}",
                self.position,
                history.name
            );
        }
        Ok(())
    }
}
