//! A gateway's copy of who is barred from which reducer, so that their calls need not be logged.
//!
//! The world has the last word. A bar that is missing here costs a few bytes of log and no more.

use std::collections::BTreeMap;

use reprise_types::probe::reached;
use reprise_types::{Error, Identity, Moment, ReducerId, Schema, SessionId, Timestamp};
use reprise_world::{Bar, Cause, Party};
use serde_json::{Value as Json, json};

use crate::limits::MAX_BARS;

#[derive(Default)]
pub(super) struct Bars {
    standing: BTreeMap<(ReducerId, Party), (Moment, Cause)>,
    /// The number of bars at which those that have ended are next dropped.
    sweep_length: usize,
    pub last_regular: SessionId,
    /// What has come of each reducer since its module was published.
    records: BTreeMap<ReducerId, Record>,
}

struct Record {
    bars: u64,
    cause: Cause,
    last_caller: Option<Identity>,
}

impl Bars {
    /// Takes a bar that the world raised when its time was `time`.
    pub(super) fn add(&mut self, bar: &Bar, time: Timestamp, now: Moment) {
        if self.standing.len() > self.sweep_length {
            self.standing.retain(|_, (until, _)| *until > now);
            self.sweep_length = self.standing.len() * 2;
        }
        let caller = match bar.party {
            Party::Caller(caller) => Some(caller),
            _ => None,
        };
        if caller.is_none() || self.standing.len() < MAX_BARS {
            let until = now + bar.until.since(time);
            self.standing
                .insert((bar.reducer, bar.party), (until, bar.cause));
        }

        let before = self.records.get(&bar.reducer);
        let record = Record {
            bars: before.map_or(0, |it| it.bars) + 1,
            cause: bar.cause,
            last_caller: caller.or(before.and_then(|it| it.last_caller)),
        };
        self.records.insert(bar.reducer, record);
    }

    /// The world has a new module, and has forgiven everyone.
    pub(super) fn clear(&mut self) {
        self.standing.clear();
        self.records.clear();
    }

    pub(super) fn check(
        &self,
        reducer: ReducerId,
        (caller, session): (Identity, Option<SessionId>),
        schema: &Schema,
        now: Moment,
    ) -> Result<(), Error> {
        for party in Party::of_call(caller, session, self.last_regular) {
            if let Some(&(until, cause)) = self.standing.get(&(reducer, party))
                && until > now
            {
                reached("node: a call is throttled before the log");
                return Err(party.refusal(&schema.reducer(reducer).name, cause, until.since(now)));
            }
        }
        Ok(())
    }

    pub(super) fn describe(&self, schema: &Schema) -> Json {
        let describe = |(&reducer, record): (_, &Record)| {
            json!({
                "reducer": schema.reducer(reducer).name,
                "bars": record.bars,
                "cause": format!("{:?}", record.cause).to_lowercase(),
                "last_caller": record.last_caller.map(|caller| caller.to_string()),
            })
        };
        self.records.iter().map(describe).collect()
    }
}
