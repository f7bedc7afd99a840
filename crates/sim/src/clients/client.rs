//! The shipped client's core in a player's hands: what they ask of it, and checking what it says.

use std::collections::{BTreeMap, BTreeSet};

use reprise_client::{Core, Event as News, LinkId, Verdict, ViewChange};
use reprise_node::ConnectionId;
use reprise_query::EventDelivery;
use reprise_types::limits::MAX_SQL_BYTES;
use reprise_types::protocol::Rows;
use reprise_types::{Error, ErrorCode, Identity, Moment, Position, RequestId, Sequence, probe};

use super::{choose_call, choose_query};
use crate::checks::{Asked, Checked, History, Promise, SessionCalls, ViewCheck};
use crate::dice::Dice;

/// A player waits for answers when this many are owed.
const MAX_OUTSTANDING: usize = 12;

/// One run of the game on a player's machine.
pub(super) struct Client {
    pub(super) core: Core,
    /// Who its token says that it is.
    known_as: Option<Identity>,
    pub(super) sockets: BTreeMap<LinkId, ConnectionId>,
    pub(super) calls: SessionCalls,
    pub(super) view: ViewCheck,
    /// Each with where the client was when it made the call.
    pub(super) unsettled: BTreeMap<Sequence, Position>,
    pub(super) queries: BTreeMap<RequestId, Asked>,
    /// Each live query that it has asked for, and where its view was when it first did.
    pub(super) watched: BTreeMap<String, Position>,
    view_changes: usize,
    /// The calls made since the storm, and whether one has got through.
    calm_calls: BTreeSet<Sequence>,
    has_got_through: bool,
}

impl Client {
    pub(super) fn new(core: Core, known_as: Option<Identity>, minor: u32) -> Self {
        Self {
            core,
            known_as,
            sockets: BTreeMap::new(),
            calls: SessionCalls::default(),
            view: ViewCheck::new(EventDelivery::for_minor(minor)),
            unsettled: BTreeMap::new(),
            queries: BTreeMap::new(),
            watched: BTreeMap::new(),
            view_changes: 0,
            calm_calls: BTreeSet::new(),
            has_got_through: false,
        }
    }

    /// The socket that has its session.
    pub(super) fn socket(&self) -> Option<ConnectionId> {
        self.sockets.get(&self.core.link()?).copied()
    }

    pub(super) fn has(&self, socket: ConnectionId) -> bool {
        self.sockets.values().any(|it| *it == socket)
    }

    /// What it is still waiting for, now that the storm is over.
    pub(super) fn is_owed(&self) -> Option<&'static str> {
        if self.outstanding() > 0 {
            Some("an answer")
        } else if !self.core.is_live() {
            Some("a live view")
        } else {
            (!self.has_got_through).then_some("a call that gets through")
        }
    }

    /// All that a player does in the calm.
    pub(super) fn try_to_get_through(&mut self, history: &History, dice: &mut Dice) {
        if !self.has_got_through && self.outstanding() == 0 {
            let call = self.call(None, history, dice);
            self.calm_calls.extend(call);
        }
    }

    /// Does as a node says, when it has closed the connection because the view is too costly to follow.
    pub(super) fn watch_less(&mut self, news: &News) {
        let is_about_cost = |error: &Error| error.message.ends_with("too costly to follow");
        if matches!(news, News::Disconnected(error) if is_about_cost(error)) {
            probe::reached("sim: a player gives up a view that is too costly");
            self.core.change_view(ViewChange::Replace(Vec::new()));
            self.view_changes += 1;
        }
    }

    /// A game may say no in `connect` or end a session, which ends a client and all that it was waiting
    /// for. A new guest is never told who it would have been.
    pub(super) fn is_turned_away(&self, error: &Error, history: &History) -> bool {
        let turned_away = &history.model().turned_away;
        let who = self.core.identity().or(self.known_as);
        error.code == ErrorCode::Forbidden
            && who.map_or(!turned_away.is_empty(), |who| turned_away.contains(&who))
    }

    /// A client goes on trying to enter a world that is at its quota, which it may be for good.
    pub(super) fn is_crowded_out(&self, error: &Error, history: &History) -> bool {
        let crowded_out = &history.model().crowded_out;
        let who = self.core.identity().or(self.known_as);
        error.code == ErrorCode::Overloaded
            && error.message.contains("its quota")
            && who.map_or(!crowded_out.is_empty(), |who| crowded_out.contains(&who))
    }

    fn outstanding(&self) -> usize {
        self.unsettled.len() + self.queries.len() + self.view_changes
    }

    pub(super) fn act(&mut self, now: Moment, history: &History, dice: &mut Dice) {
        let Some(identity) = self.core.identity() else {
            return;
        };
        let has_view = self.core.view().next().is_some() || self.view_changes > 0;
        match dice.within(0..20) {
            _ if self.outstanding() >= MAX_OUTSTANDING => {}
            roll if roll < 2 || (roll < 10 && !has_view) => self.change_view(history, dice),
            2..6 => {
                if let Some(asked) = choose_query(identity, history, dice) {
                    self.ask(asked);
                }
            }
            _ => {
                for _ in 0..*dice.weighted(&[(1, 6), (2, 2), (5, 1)]) {
                    let deadline = dice.one_in(20).then(|| now + dice.millis(1..=1000));
                    self.call(deadline, history, dice);
                }
            }
        }
    }

    fn ask(&mut self, mut asked: Asked) {
        asked.seen_by_asker = self.core.position();
        let request = self.core.query(asked.question.sql.clone(), asked.freshness);
        self.queries.insert(request, asked);
    }

    /// Asks a query with many rows again and again, each time padded to the greatest length.
    /// It gives its view up first. Says whether some answer has as many as `least_rows`, and so was asked for.
    pub(super) fn ask_at_length(
        &mut self,
        count: usize,
        least_rows: usize,
        history: &History,
        dice: &mut Dice,
    ) -> bool {
        let Some(viewer) = self.core.identity() else {
            return false;
        };
        let choices = (0..50).filter_map(|_| choose_query(viewer, history, dice));
        let rows = |it: &Asked| (it.question.answer)(&history.model().state).len();
        let Some(mut asked) = choices.max_by_key(rows).filter(|it| rows(it) >= least_rows) else {
            return false;
        };
        self.core.change_view(ViewChange::Replace(Vec::new()));
        self.view_changes += 1;
        let sql = &mut asked.question.sql;
        *sql += &" ".repeat(MAX_SQL_BYTES - sql.len());
        (0..count).for_each(|_| self.ask(asked.clone()));
        true
    }

    fn call(
        &mut self,
        deadline: Option<Moment>,
        history: &History,
        dice: &mut Dice,
    ) -> Option<Sequence> {
        let invocation = choose_call(self.core.identity()?, history, dice);
        let call = self.core.call(invocation.clone(), deadline);
        self.calls.made(call, invocation, history);
        self.unsettled.insert(call, self.core.position());
        Some(call)
    }

    /// Replaces it each time, since one that is amended so often grows too costly.
    pub(super) fn keep_changing_view(&mut self, history: &History, dice: &mut Dice) {
        if self.core.is_live() && self.view_changes == 0 {
            let queries = self.choose_watches(4, history, dice);
            self.core.change_view(ViewChange::Replace(queries));
            self.view_changes += 1;
        }
    }

    fn choose_watches(&mut self, count: usize, history: &History, dice: &mut Dice) -> Vec<String> {
        let (model, viewer) = (history.model(), self.core.identity().unwrap_or_default());
        let mut queries = Vec::new();
        for mut watch in model.game.choose_watches(count, &model.state, viewer, dice) {
            // By rolls that are not used up, so that a game's moves do not depend on them.
            let dice = &mut Dice::new(dice.clone().number() ^ queries.len() as u64);
            if self.view.takes_samples() && watch.can_be_sampled(&model.state) && dice.one_in(8) {
                watch.sql += &format!(" EVERY {} MS", dice.pick(&[50, 120, 500]));
                if watch.can_be_a_report(&model.state) && dice.one_in(2) {
                    watch.sql = watch.sql.replacen("SELECT", "SELECT DISTINCT", 1);
                }
            }
            queries.push(watch.sql.clone());
            (self.watched.entry(watch.sql.clone())).or_insert(self.core.position());
            self.view.asked_for(watch);
        }
        queries
    }

    fn change_view(&mut self, history: &History, dice: &mut Dice) {
        let add = self.choose_watches(dice.within(0..=4), history, dice);
        let current = self.core.view().map(|(_, sql)| sql.to_owned());
        let remove = current.filter(|_| dice.one_in(3)).collect();
        self.core.change_view(match dice.one_in(4) {
            true => ViewChange::Replace(add),
            false => ViewChange::Amend { add, remove },
        });
        self.view_changes += 1;
    }

    /// Checks what the client tells its user.
    pub(super) fn hear(&mut self, news: News, history: &mut History) -> Checked {
        match news {
            News::Connected { session, .. } => self.calls.welcomed(session),
            News::Updated { missed_events, .. } => {
                self.view.updated(&self.core, missed_events, history)?;
            }
            News::ViewChanged { .. } => self.view_changes -= 1,
            News::Settled { call, verdict } => self.settled(call, verdict, history)?,
            News::Rows { request, result } => self.answered(request, result, history)?,
            News::ViewLost(_) | News::QueryLost { .. } => {}
            News::Disconnected(_) | News::Waiting { .. } | News::Closed(_) => {}
        }
        history.seen = history.seen.max(self.core.position());
        Ok(())
    }

    /// The same once the game's history has been broken off. That comes first among `histories`.
    pub(super) fn hear_of_one(&mut self, news: News, histories: &[&History]) -> Checked {
        match news {
            News::Connected { session, .. } => self.calls.welcomed(session),
            News::Updated { missed_events, .. } => {
                self.view.is_of_one(&self.core, missed_events, histories)?
            }
            News::ViewChanged { .. } => self.view_changes -= 1,
            News::Settled { call, verdict } => {
                self.note_verdict(call, &verdict);
                self.calls.settled_in_one(call, verdict, histories)?;
            }
            News::Rows { request, result } => {
                if let (Some(asked), Ok(rows)) = (self.queries.remove(&request), result) {
                    let mut verdicts = histories.iter().map(|it| asked.answered(&rows, it));
                    verdicts
                        .clone()
                        .find(Result::is_ok)
                        .or(verdicts.next_back())
                        .transpose()?;
                }
            }
            News::ViewLost(_) | News::QueryLost { .. } => {}
            News::Disconnected(_) | News::Waiting { .. } | News::Closed(_) => {}
        }
        Ok(())
    }

    /// It is owed a call that gets through in the new history too.
    pub(super) fn begin_again(&mut self) {
        self.has_got_through = false;
    }

    fn settled(&mut self, call: Sequence, verdict: Verdict, history: &History) -> Checked {
        if let Some(position) = verdict.position() {
            self.view.includes(position, &self.core, history)?;
        }
        self.note_verdict(call, &verdict);
        self.calls.settled(call, verdict, history)
    }

    fn note_verdict(&mut self, call: Sequence, verdict: &Verdict) {
        self.unsettled.remove(&call);
        let got_through = match verdict {
            Verdict::Refused(error) => !error.code.is_transient(),
            _ => verdict.position().is_some(),
        };
        self.has_got_through |= got_through && self.calm_calls.contains(&call);
    }

    fn answered(
        &mut self,
        request: RequestId,
        result: Result<Rows, Error>,
        history: &mut History,
    ) -> Checked {
        let asked = self.queries.remove(&request);
        let asked = asked.ok_or_else(|| Promise::RunOnce.broken("a query is answered twice"))?;
        result.map_or(Ok(()), |rows| {
            history.seen = history.seen.max(rows.position);
            asked.answered(&rows, history)
        })
    }
}
