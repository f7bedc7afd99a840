//! One player's connection to one region. Each player has two, and crosses from each in turn.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use reprise_client::{Config, Core, Event, Verdict, ViewChange};
use reprise_types::input::Invocation;
use reprise_types::{Data, Moment, Sequence};

use crate::latency::Latencies;
use crate::swarm::Bot;

/// How often a connection sends its player across.
pub(super) const PERIOD: Duration = Duration::from_secs(2);
/// A player buys gold at one crossing in so many.
const BUYS_ONE_IN: u32 = 40;
/// The wait before a step of getting ready is tried again, or the start is looked for.
const PAUSE: Duration = Duration::from_millis(200);
/// What a player does first, so as to have something to carry.
const PREPARATION: [&str; 3] = ["enter", "gather", "craft"];

/// What all the connections share.
#[derive(Default)]
pub(super) struct Start {
    pub(super) ready: AtomicUsize,
    pub(super) at: OnceLock<Moment>,
}

/// When the crossings were due that have yet to land at one connection.
pub(super) type Ferry = Arc<Mutex<VecDeque<Moment>>>;

pub(super) struct Traveller {
    pub(super) config: Config,
    pub(super) random: SmallRng,
    pub(super) start: Arc<Start>,
    /// How long after the start it first crosses.
    pub(super) phase: Duration,
    pub(super) destination: String,
    pub(super) outward: Ferry,
    pub(super) inward: Ferry,
    pub(super) progress: Progress,
}

#[derive(Default)]
pub(super) struct Progress {
    due: Moment,
    prepared: usize,
    is_under_way: bool,
    is_closed: bool,
    /// When each call was due, and its reducer.
    in_flight: BTreeMap<Sequence, (Moment, &'static str)>,
}

#[derive(Default)]
pub(super) struct Log {
    pub(super) crossings: Latencies,
    pub(super) replies: Latencies,
    pub(super) faults: Vec<String>,
}

impl Progress {
    pub(super) fn joining_at(due: Moment) -> Self {
        Self {
            due,
            ..Self::default()
        }
    }
}

impl Traveller {
    fn call(&mut self, core: &mut Core, reducer: &'static str, arguments: &impl Data) {
        let invocation = Invocation {
            reducer: reducer.into(),
            arguments: arguments.to_packed().into(),
        };
        self.progress
            .in_flight
            .insert(core.call(invocation, None), (self.progress.due, reducer));
    }

    fn settled(&mut self, call: Sequence, verdict: &Verdict, log: &mut Log, now: Moment) {
        let (due, reducer) = self
            .progress
            .in_flight
            .remove(&call)
            .expect("the call was made");
        match (reducer, verdict) {
            ("cross" | "buy_gold", Verdict::Committed { .. }) => log.replies.record(now.since(due)),
            // The last purchase may still be open.
            ("buy_gold", Verdict::Failed { .. }) => {}
            ("cross" | "buy_gold", Verdict::Refused(_)) => {
                log.replies.record_miss();
                if reducer == "cross" {
                    log.crossings.record_miss();
                    self.outward
                        .lock()
                        .expect("no bot panics")
                        .retain(|it| *it != due);
                }
            }
            ("cross" | "buy_gold", _) => log.faults.push(format!("`{reducer}` {verdict}")),
            (_, Verdict::Committed { .. }) => {
                self.progress.prepared += 1;
                self.start.ready.fetch_add(
                    usize::from(self.progress.prepared == PREPARATION.len()),
                    Relaxed,
                );
            }
            _ => self.progress.due = now + PAUSE,
        }
    }
}

impl Bot for Traveller {
    type Notes = Log;

    fn due(&self) -> Option<Moment> {
        let may_act = self.progress.is_under_way || self.is_settled();
        (may_act && !self.progress.is_closed).then_some(self.progress.due)
    }

    fn join(&mut self, now: Moment) -> Core {
        let mut core = Core::new(self.config.clone(), self.random.random(), now);
        core.change_view(ViewChange::Replace(vec!["SELECT * FROM landing".into()]));
        core
    }

    fn act(&mut self, core: &mut Core, now: Moment) {
        match PREPARATION.get(self.progress.prepared) {
            Some(&"enter") => self.call(core, "enter", &("traveller".to_owned(), 4u32, 4u32)),
            Some(&"gather") => self.call(core, "gather", &0u64),
            Some(reducer) => self.call(core, reducer, &()),
            None if !self.progress.is_under_way => {
                let start = self.start.at.get();
                self.progress.is_under_way = start.is_some();
                self.progress.due = start.map_or(now + PAUSE, |&it| it + self.phase);
            }
            None => {
                if self.random.random_ratio(1, BUYS_ONE_IN) {
                    self.call(core, "buy_gold", &"card".to_owned());
                }
                self.outward
                    .lock()
                    .expect("no bot panics")
                    .push_back(self.progress.due);
                self.call(core, "cross", &self.destination.clone());
                self.progress.due = self.progress.due + PERIOD;
            }
        }
    }

    fn observe(&mut self, event: Event, core: &mut Core, log: &mut Log, now: Moment) {
        match event {
            Event::Settled { call, verdict } => self.settled(call, &verdict, log, now),
            Event::Updated { .. } => {
                let mut inward = self.inward.lock().expect("no bot panics");
                for due in core.cache().changes().map_while(|_| inward.pop_front()) {
                    log.crossings.record(now.since(due));
                }
            }
            Event::Closed(error) => {
                self.progress.is_closed = true;
                log.faults
                    .extend(error.map(|it| format!("a traveller's client stopped: {it}")));
            }
            _ => {}
        }
    }

    fn is_settled(&self) -> bool {
        self.progress.in_flight.is_empty()
    }
}
