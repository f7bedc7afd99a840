//! What a rehearsal found.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::Position;
use serde::Serialize;
use serde_json::Value as Json;

use crate::HistoryEvent;
use crate::crossings::request_json;

/// How a candidate module's past differs from the recorded one.
#[derive(Debug, Default, Serialize)]
pub struct Rehearsal {
    /// Where the candidate was given the recorded state: at first, and after each recorded publish.
    pub starts: Vec<Position>,
    /// Where it ended.
    pub through: Position,
    /// By name.
    pub reducers: BTreeMap<String, ReducerReport>,
    /// The first of each kind for each reducer, in order. Later ones may be only their consequences.
    pub differences: Vec<Difference>,
    /// Those that differ at the end.
    pub tables: Vec<TableReport>,
    /// Each recorded `table` and `table.column` that the candidate drops or gives another type, and
    /// that so could not be compared.
    pub uncompared: BTreeSet<String>,
}

/// How one transaction went under the candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The same answer, writes, events, messages and HTTP calls.
    Same,
    /// It committed, and would have been rolled back.
    NowFails,
    /// The opposite.
    NowSucceeds,
    /// It would have returned another value, or failed in other words.
    OtherAnswer,
    /// The same answer, but other rows or events.
    OtherWrites,
    /// The same rows, but other messages or HTTP calls.
    OtherRequests,
    /// It would not have run: its reducer is gone or throttled, or its timer was not set.
    NotRun,
    /// Only the candidate ran it.
    Extra,
}

/// How one reducer's transactions went.
#[derive(Debug, Default, Serialize)]
pub struct ReducerReport {
    /// How many had each verdict.
    pub verdicts: BTreeMap<Verdict, u64>,
    /// What they cost.
    pub recorded: Work,
    /// What they would have cost.
    pub candidate: Work,
}

/// In nominal microseconds, as budgets are. It is counted and not timed, so it is the same anywhere.
#[derive(Debug, Default, Serialize)]
pub struct Work {
    /// The transactions.
    pub runs: u64,
    /// For all of them.
    pub total_us: u64,
    /// For the costliest.
    pub most_us: u32,
}

/// One transaction that would have gone differently.
#[derive(Debug, Serialize)]
pub struct Difference {
    /// How.
    pub verdict: Verdict,
    /// As in [`HistoryEvent::to_json`], with its `requests` if it made any.
    pub recorded: Option<Json>,
    /// The same, under the candidate.
    pub candidate: Option<Json>,
}

/// How a table would have ended up. Rows are compared by the columns that both modules have.
#[derive(Debug, Default, Serialize)]
pub struct TableReport {
    /// Its name.
    pub table: String,
    /// The rows that only the candidate has.
    pub added: u64,
    /// The rows that only the recording has.
    pub removed: u64,
    /// The rows that both have, but not alike.
    pub changed: u64,
    /// A few of them, as changes from the recorded row to the candidate's.
    pub examples: Vec<Json>,
}

impl Rehearsal {
    /// Whether anything but costs would have differed.
    pub fn differs(&self) -> bool {
        !self.differences.is_empty() || !self.tables.is_empty()
    }

    /// Whether everything could be compared, and nothing but costs would have differed.
    pub fn is_same(&self) -> bool {
        !self.differs() && self.uncompared.is_empty()
    }

    pub(super) fn note(
        &mut self,
        verdict: Verdict,
        recorded: Option<&HistoryEvent>,
        candidate: Option<&HistoryEvent>,
    ) {
        let name = recorded.or(candidate).expect("one of them ran").name();
        let reducer = self.reducers.entry(name.to_owned()).or_default();
        recorded.inspect(|history_event| reducer.recorded.add(history_event));
        candidate.inspect(|history_event| reducer.candidate.add(history_event));

        let count = reducer.verdicts.entry(verdict).or_default();
        *count += 1;
        if *count == 1 && verdict != Verdict::Same {
            self.differences.push(Difference {
                verdict,
                recorded: recorded.map(with_requests),
                candidate: candidate.map(with_requests),
            });
        }
    }
}

fn with_requests(history_event: &HistoryEvent) -> Json {
    let mut json = history_event.to_json();
    if !history_event.requests.is_empty() {
        json["requests"] = history_event
            .requests
            .iter()
            .map(|it| request_json(it))
            .collect();
    }
    json
}

impl Work {
    /// For one transaction, if there were any.
    pub fn mean_us(&self) -> Option<f64> {
        (self.runs > 0).then(|| self.total_us as f64 / self.runs as f64)
    }

    fn add(&mut self, history_event: &HistoryEvent) {
        self.runs += 1;
        self.total_us += u64::from(history_event.finished.work_us);
        self.most_us = self.most_us.max(history_event.finished.work_us);
    }
}
