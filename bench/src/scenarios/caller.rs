//! A guest who does nothing but make one call, once a second, whatever they are told.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use reprise_client::{Config, Core, Event, Verdict};
use reprise_types::input::Invocation;
use reprise_types::{FailureKind, Moment, Sequence};

use crate::clock;
use crate::latency::Latencies;
use crate::swarm::{Bot, Swarm};
use crate::venue::Venue;

pub(super) const GAP: Duration = Duration::from_secs(1);

pub(super) struct Caller {
    config: Config,
    invocation: Invocation,
    expected: Expected,
    seed: u64,
    due: Moment,
    /// When each was due.
    calls: BTreeMap<Sequence, Moment>,
}

#[derive(Default)]
pub(super) struct Calls {
    /// From when each call that ran was due until its caller had its outcome.
    pub(super) waits: Latencies,
    pub(super) refusals: u64,
    pub(super) wrongs: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Expected {
    OutOfBudget,
    Value(u64),
}

/// They arrive evenly over one gap, and each spends its first joining.
pub(super) fn start_callers(
    venue: &Venue,
    invocation: &Invocation,
    expected: Expected,
    count: u32,
    seed: u64,
) -> Result<Swarm<Caller>> {
    let start = clock::now();
    let caller = |number| Caller {
        config: venue.guest(),
        invocation: invocation.clone(),
        expected,
        seed: seed + u64::from(number),
        due: start + GAP * number / count,
        calls: BTreeMap::new(),
    };
    Swarm::start(venue, (0..count).map(caller))
}

impl Calls {
    pub(super) fn merge(parts: Vec<Self>) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.waits.add(&part.waits);
            all.refusals += part.refusals;
            all.wrongs.extend(part.wrongs);
        }
        all
    }
}

impl Bot for Caller {
    type Notes = Calls;

    fn due(&self) -> Option<Moment> {
        Some(self.due)
    }

    fn join(&mut self, now: Moment) -> Core {
        self.due = self.due + GAP;
        Core::new(self.config.clone(), self.seed, now)
    }

    fn act(&mut self, core: &mut Core, _: Moment) {
        self.calls
            .insert(core.call(self.invocation.clone(), None), self.due);
        self.due = self.due + GAP;
    }

    fn observe(&mut self, event: Event, _: &mut Core, calls: &mut Calls, now: Moment) {
        let Event::Settled { call, verdict } = event else {
            return;
        };
        let due = self.calls.remove(&call).expect("it was made");
        let outcome = match &verdict {
            Verdict::Failed { failure, .. } => {
                (failure.kind == FailureKind::OutOfBudget).then_some(Expected::OutOfBudget)
            }
            verdict => verdict.value().map(Expected::Value),
        };
        match verdict {
            _ if outcome == Some(self.expected) => calls.waits.record(now.since(due)),
            Verdict::Refused(_) => calls.refusals += 1,
            verdict => calls
                .wrongs
                .push(format!("`{}` {verdict}", self.invocation.reducer)),
        }
    }

    fn is_settled(&self) -> bool {
        self.calls.is_empty()
    }
}
