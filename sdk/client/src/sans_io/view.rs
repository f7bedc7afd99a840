//! The view: which live queries the client has, changing them, and restoring them on a new link.
//!
//! One change is out at a time, and the client's queries change only when it is answered. So
//! whenever a link breaks, the cache holds exactly `queries` at exactly `position`, which is what
//! the next node is asked to carry on from, unless the view has been set aside.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use reprise_types::protocol::{ClientMessage, Kept, Subscribe, Swap};
use reprise_types::upgrade::Source;
use reprise_types::{
    Error, ErrorCode, Malformed, Moment, Position, QueryId, RequestId, Schema, probe,
};

use super::refresh::Refresh;
use super::refusals::Refusals;
use super::spoilt::Spoilt;
use super::vouching::Vouching;
use super::{Outbox, ViewChange, pause_after};
use crate::limits::{MAX_QUEUED_REQUESTS, REFUSED_BEFORE_MOVING};
use crate::{Cache, Event};

/// Names a restoration, a refresh, or the return of a spoilt query. The user's requests count from 1.
const RESTORATION: RequestId = RequestId(0);

#[derive(Debug, Default)]
pub(super) struct View {
    pub(super) cache: Cache,
    pub(super) position: Position,
    pub(super) queries: BTreeMap<QueryId, String>,
    state: State,
    changes: VecDeque<(RequestId, ViewChange)>,
    in_flight: Option<Subscribe>,
    /// Retries of spoilt queries that follow it without waiting, and how many of the last are still to be sent.
    following: VecDeque<Subscribe>,
    unsent: usize,
    /// Of its restoration, since it was last live.
    pub(super) refusals: Refusals,
    /// The rows are from a session that has expired, and so perhaps from another world of this name.
    is_stale: bool,
    /// The cache has been emptied, and `queries` are still to be restored.
    pub(super) is_set_aside: bool,
    pub(super) refresh: Refresh,
    pub(super) spoilt: Spoilt,
    pub(super) vouching: Vouching,
}

#[derive(Debug, Default)]
enum State {
    /// There is no link.
    #[default]
    Adrift,
    /// The link's node does not have the view yet.
    Restoring {
        schema: Arc<Schema>,
        welcomed_at: Position,
        ask_at: Moment,
    },
    Live,
}

impl View {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            refresh: Refresh::new(seed),
            vouching: Vouching::new((seed >> 32) as u32),
            ..Self::default()
        }
    }

    pub(super) fn change(&mut self, request: RequestId, change: ViewChange) -> Result<(), Error> {
        if self.changes.len() >= MAX_QUEUED_REQUESTS {
            let message = "this client has too many changes of view waiting";
            return Err(ErrorCode::Overloaded.because(message));
        }
        self.changes.push_back((request, change));
        Ok(())
    }

    pub(super) fn is_live(&self) -> bool {
        matches!(self.state, State::Live)
    }

    /// Whether the node owes an answer.
    pub(super) fn is_waiting(&self) -> bool {
        self.in_flight.is_some()
    }

    /// The queries that the node's next answer adds.
    pub(super) fn asked(&self) -> impl Iterator<Item = &str> {
        (self.in_flight.iter()).flat_map(|asked| asked.add.iter().map(|(_, sql)| &sql[..]))
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        match self.state {
            State::Restoring { ask_at, .. } if self.in_flight.is_none() => Some(ask_at),
            State::Live if self.in_flight.is_none() => self
                .refresh
                .due_at
                .into_iter()
                .chain(self.spoilt.deadline())
                .min(),
            _ => None,
        }
    }

    pub(super) fn welcomed(&mut self, schema: Arc<Schema>, position: Position, now: Moment) {
        if self.queries.is_empty() {
            self.cache.adopt(schema);
            (self.position, self.is_stale) = (position, false);
            self.state = State::Live;
        } else {
            self.state = State::Restoring {
                schema,
                welcomed_at: position,
                ask_at: now,
            };
        }
    }

    /// Follows an upgrade that has left the node's side of the view as it was.
    pub(super) fn carry_over(
        &mut self,
        new: Arc<Schema>,
        kept: &[Vec<Source>],
        position: Position,
        outbox: &mut Outbox,
    ) -> Result<(), Malformed> {
        if let State::Restoring {
            schema,
            welcomed_at,
            ..
        } = &mut self.state
        {
            (*schema, *welcomed_at) = (new, position);
        } else {
            self.cache.carry_over(new, kept)?;
            self.arrive(position, false, outbox);
        }
        Ok(())
    }

    /// No position that the client has seen need mean anything to the next session.
    pub(super) fn session_expired(&mut self) {
        self.is_stale = true;
    }

    /// How much of the session's history the view is known to show.
    pub(super) fn floor(&self) -> Position {
        match self.is_stale {
            true => Position(0),
            false => self.position,
        }
    }

    pub(super) fn link_lost(&mut self) {
        self.state = State::Adrift;
        self.refusals.link_lost();
        self.refresh.interrupt();
        self.spoilt.named = None;
        self.in_flight = None;
        (self.following, self.unsent) = Default::default();
    }

    pub(super) fn next_message(
        &mut self,
        now: Moment,
        outbox: &mut Outbox,
    ) -> Option<ClientMessage> {
        if self.in_flight.is_some() {
            self.unsent = self.unsent.checked_sub(1)?;
            let asked = self
                .in_flight
                .iter()
                .chain(&self.following)
                .nth_back(self.unsent);
            return asked.cloned().map(ClientMessage::Subscribe);
        }
        self.in_flight = match &self.state {
            State::Live => (self.refresh(now))
                .or_else(|| self.retry_spoilt(now))
                .or_else(|| self.next_change(outbox)),
            State::Restoring { schema, ask_at, .. } if *ask_at <= now => {
                Some(self.restoration(self.may_resume(schema), now, outbox))
            }
            _ => None,
        };
        self.message_in_flight()
    }

    /// What to ask for before the welcome, if it takes no more than `room`. The schema is the last that a node sent.
    pub(super) fn early_message(
        &mut self,
        schema: &Arc<Schema>,
        room: usize,
        now: Moment,
        outbox: &mut Outbox,
    ) -> Option<ClientMessage> {
        /// For its number, its length and its hash.
        const FRAMING_BYTES: usize = 24;

        let wanted = self.changes.front().map_or(&[][..], |(_, it)| it.wanted());
        let texts = self.queries.values().chain(wanted);
        if self.in_flight.is_some()
            || texts.map(|it| it.len() + FRAMING_BYTES).sum::<usize>() > room
        {
            return None;
        }
        self.in_flight = match self.queries.is_empty() {
            true => self.next_change(outbox),
            false => Some(self.restoration(self.may_resume(schema), now, outbox)),
        };
        self.message_in_flight()
    }

    /// Whether it has asked to carry on from rows that turn out to be of another schema.
    pub(super) fn has_resumed_in_vain(&self, schema: &Arc<Schema>) -> bool {
        (self.in_flight.as_ref()).is_some_and(|it| it.resume_from.is_some())
            && !self.may_resume(schema)
    }

    fn may_resume(&self, schema: &Arc<Schema>) -> bool {
        let has_rows = !self.is_stale && !self.is_set_aside && !self.refresh.is_hopeless();
        has_rows && schema == self.cache.schema()
    }

    fn message_in_flight(&mut self) -> Option<ClientMessage> {
        let asked = self.in_flight.clone()?;
        let is_refresh = asked.request == RESTORATION && !asked.remove.is_empty();
        Some(match is_refresh || asked.resume_from.is_some() {
            true => self.vouching.vouch(asked, &self.cache),
            false => ClientMessage::Subscribe(asked),
        })
    }

    /// If the view keeps being refused, this asks for what the next change would make of it.
    fn restoration(&mut self, may_resume: bool, now: Moment, outbox: &mut Outbox) -> Subscribe {
        let is_stuck = self.refusals.call_for_changing(now);
        let change = is_stuck.then(|| self.next_change(outbox)).flatten();
        let mut asked = change.unwrap_or(Subscribe {
            request: RESTORATION,
            add: Vec::new(),
            remove: Vec::new(),
            resume_from: may_resume.then_some(self.position),
        });
        let removed = std::mem::take(&mut asked.remove);
        let is_kept = |id| !removed.contains(id) && !self.spoilt.omitted.contains_key(id);
        let kept = self.queries.iter().filter(|(id, _)| is_kept(*id));
        asked.add.extend(kept.map(|(id, sql)| (*id, sql.clone())));
        asked
    }

    fn refresh(&mut self, now: Moment) -> Option<Subscribe> {
        if self.queries.is_empty() {
            self.refresh.loaded();
        }
        let part = self.refresh.next_part(self.queries.keys().copied(), now)?;
        Some(Subscribe {
            request: RESTORATION,
            add: part
                .iter()
                .map(|id| (*id, self.queries[id].clone()))
                .collect(),
            remove: part.to_vec(),
            resume_from: None,
        })
    }

    fn retry_spoilt(&mut self, now: Moment) -> Option<Subscribe> {
        let due = self.spoilt.attempt(now)?;
        self.following = {
            let mut free = self.free_ids();
            let request = |queries: Vec<String>| Subscribe {
                request: RESTORATION,
                add: free.by_ref().take(queries.len()).zip(queries).collect(),
                remove: Vec::new(),
                resume_from: None,
            };
            due.into_iter().map(request).collect()
        };
        self.unsent = self.following.len() - 1;
        self.following.pop_front()
    }

    fn next_change(&mut self, outbox: &mut Outbox) -> Option<Subscribe> {
        loop {
            let (request, change) = self.changes.front()?;
            let subscribe = self.plan(*request, change);
            match self.check_size(&subscribe) {
                Ok(()) => return Some(subscribe),
                Err(error) => self.finish_change(Err(error), outbox),
            }
        }
    }

    pub(super) fn updated(
        &mut self,
        position: Position,
        delta: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), Malformed> {
        // Until it is restored, the view that the node is updating is an empty one.
        if self.is_live() {
            self.check_rising(position)?;
            self.cache.update(&[], &[], delta)?;
            self.arrive(position, false, outbox);
        }
        Ok(())
    }

    pub(super) fn sampled(
        &mut self,
        query: QueryId,
        position: Position,
        pieces: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), Malformed> {
        if self.is_live() {
            self.cache.resample(query, position, pieces)?;
            self.arrive(self.position, false, outbox);
        }
        Ok(())
    }

    /// Whether the view shows what a call that has been answered did at this position.
    pub(super) fn reach(&mut self, position: Position) -> bool {
        if self.is_live() {
            // A node sends what a call changed before its reply, so the view had nothing to change.
            self.position = self.position.max(position);
        } else if (self.is_stale || self.is_set_aside || position > self.position)
            && !probe::planted("reply-before-view")
        {
            probe::reached("client: reply held for the view");
            return false;
        }
        true
    }

    pub(super) fn subscribed(
        &mut self,
        request: RequestId,
        result: Result<Swap, Error>,
        now: Moment,
        outbox: &mut Outbox,
    ) -> Result<(), Malformed> {
        let asked = self.in_flight.take_if(|asked| asked.request == request);
        let asked = asked.ok_or(Malformed("a change of view was answered out of turn"))?;
        self.in_flight = self.following.pop_front();

        let kept = std::mem::take(&mut self.vouching.kept);
        let named = self.spoilt.named.take();
        let culprit = named.filter(|it| self.queries.contains_key(it));
        let is_retry = request == RESTORATION && asked.remove.is_empty();

        match (result, &mut self.state) {
            (Ok(swap), State::Restoring { .. }) => {
                self.restore(asked, &swap, &kept, now, outbox)?
            }
            (Err(error), State::Restoring { .. }) if culprit.is_some() => {
                self.spoilt.omitted.extend(culprit.zip(Some(error)));
            }
            (Err(error), State::Restoring { ask_at, .. })
                if error.code.is_transient() || request != RESTORATION =>
            {
                *ask_at = now + pause_after(&error).min(REFUSED_BEFORE_MOVING);
                self.refusals.note(now);
                if request != RESTORATION {
                    self.finish_change(Err(error), outbox);
                }
            }
            (Err(error), State::Restoring { .. }) => self.abandon(error, outbox),
            (Ok(swap), _) if is_retry => {
                self.spoilt.returned(asked.add.len(), now);
                self.swap(&[], asked.add, &swap)?;
                self.arrive(swap.position, true, outbox);
            }
            (Err(error), _) if is_retry => {
                let is_final = named.is_none() && !error.code.is_transient();
                (self.spoilt).refused(asked.add.len(), error, is_final, now, outbox);
            }
            (Ok(swap), _) if request == RESTORATION => {
                self.refresh.part_replaced();
                let replaced = asked
                    .remove
                    .into_iter()
                    .filter(|it| !kept.queries.contains(it));
                self.swap(&Vec::from_iter(replaced), asked.add, &swap)?;
                self.arrive(swap.position, false, outbox);
            }
            (Err(_), _) if request == RESTORATION => self.refresh.part_refused(named.is_some()),
            (Ok(swap), _) => {
                self.swap(&asked.remove, asked.add, &swap)?;
                self.arrive(swap.position, false, outbox);
                self.finish_change(Ok(swap.position), outbox);
            }
            (Err(error), _) => self.finish_change(Err(error), outbox),
        }
        Ok(())
    }

    fn restore(
        &mut self,
        asked: Subscribe,
        swap: &Swap,
        kept: &Kept,
        now: Moment,
        outbox: &mut Outbox,
    ) -> Result<(), Malformed> {
        let is_resumed = swap.resumed && asked.resume_from.is_some();
        match is_resumed {
            true => self.refresh.resumed(now),
            false => self.refresh.loaded(),
        }
        let omitted = std::mem::take(&mut self.spoilt.omitted);
        let dropped: Vec<_> = match is_resumed {
            true => omitted.keys().copied().collect(),
            false => self.all_but(kept),
        };
        match is_resumed {
            true => probe::reached("client: view resumed"),
            false if kept.has_every_event => probe::reached("client: view checked by its hashes"),
            false => probe::reached("client: view reloaded"),
        }

        let text = |(id, error)| Some((self.queries.get(&id)?.clone(), error));
        let omitted = Vec::from_iter(omitted.into_iter().filter_map(text));

        self.go_live();
        self.swap(&dropped, asked.add, swap)?;
        self.arrive(swap.position, !is_resumed && !kept.has_every_event, outbox);
        for (sql, error) in omitted {
            self.spoilt.wait(sql, error, now, outbox);
        }
        if asked.request != RESTORATION {
            self.finish_change(Ok(swap.position), outbox);
        }
        Ok(())
    }

    /// The queries whose rows are replaced.
    fn all_but(&self, kept: &Kept) -> Vec<QueryId> {
        self.queries
            .keys()
            .copied()
            .filter(|it| !kept.queries.contains(it))
            .collect()
    }

    /// Empties the view, which then has nothing to be restored.
    pub(super) fn abandon(&mut self, error: Error, outbox: &mut Outbox) {
        probe::reached("client: view lost");
        self.set_aside(error, outbox);
        self.queries.clear();
        self.spoilt = Spoilt::default();
        (self.state, self.is_set_aside) = (State::Live, false);
        self.refusals = Refusals::default();
    }

    /// Empties the cache and tells the game, which may then watch less. Verdicts wait until the view is back.
    pub(super) fn set_aside(&mut self, error: Error, outbox: &mut Outbox) {
        let mut position = self.position;
        if let State::Restoring {
            schema,
            welcomed_at,
            ..
        } = &self.state
        {
            position = self.floor().max(*welcomed_at);
            self.cache.adopt(schema.clone());
        }
        let was_set_aside = std::mem::replace(&mut self.is_set_aside, true);
        let dropped = Vec::from_iter(self.queries.keys().copied().filter(|_| !was_set_aside));
        let emptied = self.cache.update(&dropped, &[], &[]);
        emptied.expect("dropping queries reads nothing from a node");

        self.arrive(position, true, outbox);
        outbox.tell(Event::ViewLost(error));
    }

    fn go_live(&mut self) {
        self.refusals = Refusals::default();
        if let State::Restoring { schema, .. } = std::mem::replace(&mut self.state, State::Live) {
            self.cache.adopt(schema);
        }
    }

    fn swap(
        &mut self,
        dropped: &[QueryId],
        added: Vec<(QueryId, String)>,
        swap: &Swap,
    ) -> Result<(), Malformed> {
        self.check_rising(swap.position)?;
        if swap.tables.len() != added.len() {
            return Err(Malformed("a swap does not name a table for each query"));
        }
        let sources = added.iter().zip(&swap.tables);
        let sources: Vec<_> = (sources.map(|((id, sql), table)| (*id, *table, &sql[..]))).collect();
        let was_set_aside = std::mem::take(&mut self.is_set_aside);
        let cached = if was_set_aside { &[] } else { dropped };
        self.cache.update(cached, &sources, &swap.delta)?;

        self.queries.retain(|id, _| !dropped.contains(id));
        self.queries.extend(added);
        Ok(())
    }

    pub(super) fn check_rising(&self, position: Position) -> Result<(), Malformed> {
        match position < self.floor() {
            true => Err(Malformed("the view's position went down")),
            false => Ok(()),
        }
    }

    fn arrive(&mut self, position: Position, missed_events: bool, outbox: &mut Outbox) {
        (self.position, self.is_stale) = (position, false);
        outbox.tell(Event::Updated {
            position,
            missed_events,
        });
    }

    fn finish_change(&mut self, result: Result<Position, Error>, outbox: &mut Outbox) {
        if let Some((request, change)) = self.changes.pop_front() {
            let is_back = |sql: &String| self.queries.values().any(|it| it == sql);
            (self.spoilt.waiting)
                .retain(|sql| result.is_err() || !(change.ends(sql) || is_back(sql)));
            outbox.tell(Event::ViewChanged { request, result });
        }
    }

    /// Answers everything that is waiting, since the view will never move again.
    pub(super) fn give_up_all(&mut self, error: &Error, outbox: &mut Outbox) {
        self.link_lost();
        while !self.changes.is_empty() {
            self.finish_change(Err(error.clone()), outbox);
        }
    }
}
