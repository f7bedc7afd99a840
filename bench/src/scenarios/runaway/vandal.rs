//! A guest who does nothing but call a reducer that loops, once a second, whatever they are told.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_client::{Config, Core, Event, Verdict};
use reprise_types::input::Invocation;
use reprise_types::{FailureKind, Moment, Sequence};

use crate::latency::Latencies;
use crate::swarm::Bot;

pub(super) const GAP: Duration = Duration::from_secs(1);

pub(super) struct Vandal {
    config: Config,
    reducer: &'static str,
    seed: u64,
    due: Moment,
    /// When each was due.
    calls: BTreeMap<Sequence, Moment>,
}

#[derive(Default)]
pub(super) struct Damage {
    /// From when each call that ran was due until its caller knew that it had been stopped.
    pub(super) stops: Latencies,
    pub(super) refusals: u64,
    pub(super) wrongs: Vec<String>,
}

impl Vandal {
    pub(super) fn new(config: Config, reducer: &'static str, arrival: Moment, seed: u64) -> Self {
        Self {
            config,
            reducer,
            seed,
            due: arrival,
            calls: BTreeMap::new(),
        }
    }
}

impl Damage {
    pub(super) fn merge(parts: Vec<Self>) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.stops.add(&part.stops);
            all.refusals += part.refusals;
            all.wrongs.extend(part.wrongs);
        }
        all
    }
}

impl Bot for Vandal {
    type Notes = Damage;

    fn due(&self) -> Option<Moment> {
        Some(self.due)
    }

    fn join(&mut self, now: Moment) -> Core {
        self.due = self.due + GAP;
        Core::new(self.config.clone(), self.seed, now)
    }

    fn act(&mut self, core: &mut Core, _: Moment) {
        let invocation = Invocation {
            reducer: self.reducer.to_owned(),
            arguments: Default::default(),
        };
        self.calls.insert(core.call(invocation, None), self.due);
        self.due = self.due + GAP;
    }

    fn observe(&mut self, event: Event, _: &mut Core, damage: &mut Damage, now: Moment) {
        let Event::Settled { call, verdict } = event else {
            return;
        };
        let due = self.calls.remove(&call).expect("it was made");
        match verdict {
            Verdict::Failed { failure, .. } if failure.kind == FailureKind::OutOfBudget => {
                damage.stops.record(now.since(due));
            }
            Verdict::Refused(_) => damage.refusals += 1,
            verdict => damage.wrongs.push(format!("`{}` {verdict}", self.reducer)),
        }
    }

    fn is_settled(&self) -> bool {
        self.calls.is_empty()
    }
}
