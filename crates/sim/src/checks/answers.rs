//! What clients are told of their calls and queries, against what really ran.
//!
//! Besides the log's order there is real time: whatever is asked after someone has seen a position
//! must be answered from beyond it.

use std::collections::{BTreeMap, BTreeSet};

use reprise_client::Verdict;
use reprise_types::input::Invocation;
use reprise_types::protocol::{Freshness, Rows};
use reprise_types::{
    Error, ErrorCode, Features, Identity, Position, Sequence, SessionId, Type, Value, json,
};
use serde_json::Value as Json;

use super::Promise::{OnlyForward, RunOnce, SerialOrder};
use super::{Checked, History, require, unpack_rows};
use crate::model::{Fate, Row, Run, pack_all};
use crate::workloads::Question;

/// A player's query has 8 MiB, which this many rows use up at about 400 bytes each.
const COSTLY_ROWS: usize = 20_000;

/// Every call that one client has made. It is checked again at the end of the run, since "refused"
/// is a promise about the future.
#[derive(Default)]
pub(crate) struct SessionCalls {
    sessions: Vec<SessionId>,
    calls: BTreeMap<Sequence, Call>,
    /// The last that the client has been told ran.
    last_run: Sequence,
}

struct Call {
    invocation: Invocation,
    seen_before: Position,
    verdict: Option<Verdict>,
}

impl SessionCalls {
    pub(crate) fn welcomed(&mut self, session: SessionId) {
        if !self.sessions.contains(&session) {
            self.sessions.push(session);
        }
    }

    pub(crate) fn session(&self) -> Option<SessionId> {
        self.sessions.last().copied()
    }

    pub(crate) fn made(&mut self, call: Sequence, invocation: Invocation, history: &History) {
        let made = Call {
            invocation,
            seen_before: history.seen,
            verdict: None,
        };
        self.calls.insert(call, made);
    }

    pub(crate) fn invocation(&self, call: Sequence) -> Option<&Invocation> {
        Some(&self.calls.get(&call)?.invocation)
    }

    pub(crate) fn settled(
        &mut self,
        call: Sequence,
        verdict: Verdict,
        history: &History,
    ) -> Checked {
        if verdict.position().is_some() {
            let last = std::mem::replace(&mut self.last_run, call);
            require!(
                OnlyForward,
                last <= call,
                "call {call} is reported after call {last}"
            );
        }
        let made = self.calls.get_mut(&call);
        let earlier = made.map(|made| made.verdict.replace(verdict));
        require!(
            RunOnce,
            earlier == Some(None),
            "call {call} is settled twice, or was never made"
        );
        self.runs_once(call, history)
    }

    /// The same for a game whose history has been broken off. A call that ran must have run in one of its
    /// histories, just as it is said to have. And none that a sequel has inherited or run is refused, or runs again.
    pub(crate) fn settled_in_one(
        &mut self,
        sequence: Sequence,
        verdict: Verdict,
        histories: &[&History],
    ) -> Checked {
        let call = self.calls.remove(&sequence);
        let call = call.filter(|it| it.verdict.is_none());
        let twice = || RunOnce.broken(format!("call {sequence} is settled twice"));
        let (invocation, sessions) = (call.ok_or_else(twice)?.invocation, &self.sessions);
        let first = (sessions.iter()).find_map(|it| histories[0].run_of(*it, sequence));
        let mut sequels = histories.iter().filter_map(|it| it.sequel.as_ref());
        let is_inherited = first.is_some_and(|run| sequels.any(|it| run.position <= it.inherits));
        let outcomes =
            (histories.iter()).flat_map(|it| it.new_outcomes((sessions, sequence), &invocation));
        let outcomes = Vec::from_iter(outcomes);
        let mut results = (outcomes.iter())
            .map(|it| (it.position, it.result.clone().map_err(|it| it.kind)))
            .chain(first.map(|run| (run.position, run.result.clone())));
        // Until then a sequel may give a session's id to another client.
        let has_own_ids =
            (histories.iter()).all(|it| Features::at(it.revision()).offset_session_ids);
        let kept_runs = usize::from(is_inherited) + if has_own_ids { outcomes.len() } else { 0 };
        let is_as_told = kept_runs <= 1
            && match &verdict {
                Verdict::Committed { position, value } => {
                    results.any(|it| it == (*position, Ok(value.clone().into())))
                }
                Verdict::Failed { position, failure } => {
                    results.any(|it| it == (*position, Err(failure.kind)))
                }
                Verdict::Refused(_) => kept_runs == 0,
                Verdict::Unknown(_) => true,
            };
        require!(
            RunOnce,
            is_as_told,
            "call {sequence} of {sessions:?} in {} is {invocation:?}, the client has {verdict:?}, and \
             what ran before the history was broken off is {first:?}, and since then {outcomes:?}",
            histories[0].name
        );
        Ok(())
    }

    pub(crate) fn all_run_once(&self, history: &History) -> Checked {
        (self.calls.keys()).try_for_each(|call| self.runs_once(*call, history))
    }

    /// Promises 3 and 8.
    fn runs_once(&self, sequence: Sequence, history: &History) -> Checked {
        let (call, sessions) = (&self.calls[&sequence], &self.sessions);
        let runs = sessions
            .iter()
            .filter_map(|it| history.run_of(*it, sequence));
        let runs: Vec<&Run> = runs.collect();

        let is_as_told = match (&call.verdict, &runs[..]) {
            (Some(Verdict::Committed { position, value }), [run]) => {
                run.position == *position && run.result.as_ref() == Ok(value)
            }
            (Some(Verdict::Failed { position, failure }), [run]) => {
                run.position == *position && run.result == Err(failure.kind)
            }
            // That code is for the client to settle, and never the game's to see.
            (Some(Verdict::Refused(error)), []) => error.code != ErrorCode::Superseded,
            (Some(Verdict::Unknown(_)) | None, [] | [_]) => true,
            _ => false,
        };
        require!(
            RunOnce,
            is_as_told && runs.iter().all(|run| is_as_meant(run, &call.invocation)),
            "call {sequence} of {sessions:?} in {} is {:?}, the client has {:?}, and what ran is {runs:?}",
            history.name,
            call.invocation,
            call.verdict
        );
        (runs.iter()).try_for_each(|run| runs_after(run, call.seen_before))
    }
}

/// The keyed calls of one caller, who settles each before making the next. So the caller's n-th key
/// to run must be its n-th call to have been answered so.
#[derive(Default)]
pub(crate) struct KeyedCalls {
    answered: usize,
    /// The keys of calls that were refused while an earlier attempt was in doubt.
    in_doubt: BTreeSet<u128>,
}

impl KeyedCalls {
    /// Promises 3 and 8, for a call that ran: `answer` is its JSON, unless the reducer failed.
    pub(crate) fn ran(
        &mut self,
        caller: Identity,
        (invocation, arguments): (&Invocation, &Json),
        answer: Option<&Json>,
        seen_before: Position,
        history: &History,
    ) -> Checked {
        self.answered += 1;
        self.nothing_else_ran(caller, history)?;

        let (_, positions) = self.settled_keys(caller, history)[self.answered - 1];
        let runs: Vec<&Run> = positions.iter().map(|it| history.run_at(*it)).collect();
        require!(
            RunOnce,
            runs.iter().any(|it| is_as_told(it, answer))
                && is_as_sent(runs[0], (invocation, arguments)),
            "the keyed call {invocation:?} in {} is answered {answer:?}, and what ran is {runs:?}",
            history.name
        );
        runs_after(runs[0], seen_before)
    }

    /// A call that was in doubt is refused for good. Its earlier attempt may have run, or may yet, only if the
    /// world has kept this very refusal under its key, and so only a receipt's lifetime away from it.
    /// The refusal of a key that is older than the receipts says as much itself.
    pub(crate) fn refused_in_doubt(
        &mut self,
        caller: Identity,
        key: &str,
        code: ErrorCode,
        history: &History,
    ) {
        let hash = blake3::hash(key.as_bytes());
        let key = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        if code == ErrorCode::KeyExpired
            || history.model().receipt(caller, key) == Some(&Fate::NotRun(code))
        {
            self.in_doubt.insert(key);
        }
    }

    fn settled_keys<'a>(
        &self,
        caller: Identity,
        history: &'a History,
    ) -> Vec<&'a (u128, Vec<Position>)> {
        let keys = history.keys_of(caller).iter();
        keys.filter(|it| !self.in_doubt.contains(&it.0)).collect()
    }

    pub(crate) fn nothing_else_ran(&self, caller: Identity, history: &History) -> Checked {
        let keys = self.settled_keys(caller, history);
        require!(
            RunOnce,
            keys.len() == self.answered,
            "{caller} has been told of {} keyed calls that ran in {}, and {} did; at {:?}",
            self.answered,
            history.name,
            keys.len(),
            keys.iter()
                .map(|(_, positions)| positions)
                .collect::<Vec<_>>()
        );
        Ok(())
    }
}

pub(super) fn is_as_sent(run: &Run, (invocation, arguments): (&Invocation, &Json)) -> bool {
    let (reducer, ran) = (&run.reducer, &run.invocation);
    let is_same_by_name = reducer.name == invocation.name()
        && json::pack_arguments(reducer, arguments).as_ref() == Ok(&ran.arguments);
    ran == invocation || is_same_by_name
}

/// There is no `answer` if the reducer failed.
pub(super) fn is_as_told(run: &Run, answer: Option<&Json>) -> bool {
    match (&run.result, answer) {
        (Ok(value), Some(answer)) => {
            answer["position"] == run.position.0
                && json::from_packed(&run.reducer.returns, value).as_ref() == Ok(&answer["value"])
        }
        (result, answer) => result.is_err() && answer.is_none(),
    }
}

/// A call is unsigned only if no reducer had its name when it was made.
fn is_as_meant(run: &Run, call: &Invocation) -> bool {
    let ran = &run.invocation;
    ran == call || (ran.name(), &ran.arguments) == (&call.reducer, &call.arguments)
}

fn runs_after(run: &Run, seen_before: Position) -> Checked {
    require!(
        SerialOrder,
        run.position > seen_before,
        "a call that was made after position {seen_before} had been seen is {run:?}"
    );
    Ok(())
}

/// A query that awaits its answer.
#[derive(Clone)]
pub(crate) struct Asked {
    pub(crate) question: Question,
    pub(crate) freshness: Freshness,
    /// The highest position that anyone had seen when it was asked.
    pub(crate) seen_by_anyone: Position,
    /// And that the asker had.
    pub(crate) seen_by_asker: Position,
}

impl Asked {
    /// The earliest position that it may read.
    pub(crate) fn earliest(&self) -> Position {
        match self.freshness {
            Freshness::Local => self.seen_by_asker,
            _ => self.seen_by_anyone,
        }
    }

    /// Whether the model confirms a player's refusal for cost: three small tables can join into millions of
    /// rows. Only the result counts, since a query with a `LIMIT` must hold few rows however many match.
    pub(crate) fn is_too_costly(&self, error: &Error, history: &History) -> bool {
        error.code == ErrorCode::QueryTooCostly
            && (self.question.answer)(&history.model().state).len() >= COSTLY_ROWS
    }

    /// Promises 3 and 5, for an answer over a WebSocket.
    pub(crate) fn answered(&self, found: &Rows, history: &History) -> Checked {
        let expected = self.expected(found.position, history)?;
        let types = || found.columns.iter().map(|column| &column.ty);
        let mut packed: Vec<_> = expected.iter().map(|row| pack_all(types(), row)).collect();
        let mut rows = found.rows.clone();
        if !self.question.is_ordered {
            packed.sort_unstable();
            rows.sort_unstable();
        }
        require!(
            SerialOrder,
            rows == packed,
            "`{}` gives {:?} at position {}, and the model gives {expected:?}",
            self.question.sql,
            unpack_rows(&found.columns, found.rows.iter().map(|row| &row[..])),
            found.position
        );
        Ok(())
    }

    /// The same over HTTP, where a row's JSON is read as whatever type the model's values fit.
    pub(crate) fn answered_in_json(&self, answer: &Json, history: &History) -> Checked {
        let position = Position(answer["position"].as_u64().unwrap_or(u64::MAX));
        let expected = self.expected(position, history)?;
        let mut rows: Vec<&Json> = answer["rows"].as_array().into_iter().flatten().collect();

        let has_all = expected.iter().all(|row| {
            let is_it = |found: &&Json| {
                let found = found.as_object().filter(|it| it.len() == row.len());
                found.is_some_and(|it| it.values().zip(&**row).all(|(a, b)| shows(a, b)))
            };
            let place = rows.iter().position(is_it);
            let place = place.filter(|&place| place == 0 || !self.question.is_ordered);
            place.map(|place| rows.remove(place)).is_some()
        });
        require!(
            SerialOrder,
            has_all && rows.is_empty(),
            "`{}` gives {answer}, and the model gives {expected:?}",
            self.question.sql
        );
        Ok(())
    }

    fn expected(&self, position: Position, history: &History) -> Checked<Vec<Row>> {
        let (sql, name) = (&self.question.sql, &history.name);
        require!(
            OnlyForward,
            position >= self.seen_by_asker,
            "a client of {name} that was at {} gets `{sql}` as of {position}",
            self.seen_by_asker
        );
        require!(
            SerialOrder,
            position >= self.seen_by_anyone || self.freshness == Freshness::Local,
            "`{sql}` was asked after position {} of {name} had been seen, and reads {position}",
            self.seen_by_anyone
        );
        Ok((self.question.answer)(
            history.state_at(position, SerialOrder)?,
        ))
    }
}

/// Whether JSON could be a value. Without the type, only the scalars can be told exactly.
fn shows(json: &Json, value: &Value) -> bool {
    let all = |values: &[Value], shown: Vec<&Json>| {
        shown.len() == values.len() && shown.into_iter().zip(values).all(|(a, b)| shows(a, b))
    };
    match (value, json) {
        (Value::Option(Some(inner)), _) => shows(json, inner),
        (Value::List(items), Json::Array(shown)) => all(items, shown.iter().collect()),
        (Value::Struct(fields), Json::Object(shown)) => all(fields, shown.values().collect()),
        (Value::Struct(fields), _) => fields.is_empty() && json.is_null(),
        (Value::List(_), _) => false,
        (Value::Enum(..), _) => json.is_string() || json.is_object(),
        _ => json::from_value(&Type::UNIT, value) == *json,
    }
}
