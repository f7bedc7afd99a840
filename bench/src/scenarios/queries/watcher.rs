//! A guest who takes a player's seat, and then only watches.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use reprise_client::{Config, Core, Event, Verdict, ViewChange};
use reprise_types::input::Invocation;
use reprise_types::{Bytes, Data, Error, ErrorCode, Moment};

use super::shapes::Packed;
use crate::lanternfall::skim;
use crate::swarm::Bot;

/// One watcher in so many keeps its rows, and has them checked.
const CHECK_ONE_IN: u32 = 100;
/// Between two watchers' arrivals, and between their subscriptions.
const ARRIVAL_GAP: Duration = Duration::from_micros(500);
const POLL_GAP: Duration = Duration::from_millis(200);

/// What the scenario tells all of them.
#[derive(Default)]
pub(super) struct Cues {
    /// When the first is to subscribe, and each one's queries.
    pub(super) views: OnceLock<(Moment, Vec<Vec<String>>)>,
    pub(super) has_ended: AtomicBool,
}

pub(super) struct Watcher {
    number: u32,
    config: Config,
    seed: u64,
    cues: Arc<Cues>,
    stage: Stage,
    due: Option<Moment>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Arriving,
    Seated,
    Watching,
    CatchingUp,
}

#[derive(Default)]
pub(super) struct Notes {
    pub(super) seated: u32,
    pub(super) watching: u32,
    pub(super) refusals: Vec<String>,
    /// Why the node took away each connection, view or query that it did.
    pub(super) losses: Vec<Error>,
    /// Connections that either side gave up as silent, as happens on a machine that is short of processors.
    pub(super) reconnects: u32,
    /// For each watcher that is checked, the packed rows of each of its queries. There are none if it has lost some.
    pub(super) views: Vec<(u32, Option<Vec<Packed>>)>,
}

pub(super) fn is_checked(number: u32) -> bool {
    number.is_multiple_of(CHECK_ONE_IN)
}

impl Notes {
    pub(super) fn add(&mut self, other: Self) {
        self.seated += other.seated;
        self.watching += other.watching;
        self.refusals.extend(other.refusals);
        self.losses.extend(other.losses);
        self.reconnects += other.reconnects;
        self.views.extend(other.views);
    }
}

impl Watcher {
    pub(super) fn new(
        number: u32,
        config: Config,
        seed: u64,
        cues: &Arc<Cues>,
        start: Moment,
    ) -> Self {
        Self {
            number,
            config,
            seed: seed + u64::from(number),
            cues: cues.clone(),
            stage: Stage::Arriving,
            due: Some(start + ARRIVAL_GAP * number),
        }
    }

    fn call(&self, core: &mut Core) {
        let (reducer, arguments) = match self.stage {
            Stage::Arriving => ("sit", self.number.to_packed()),
            _ => ("wait", Vec::new()),
        };
        let (reducer, arguments) = (reducer.to_owned(), arguments.into());
        core.call(Invocation { reducer, arguments }, None);
    }

    fn rows(&self, core: &Core) -> Option<Vec<Packed>> {
        let rows = |sql: &String| {
            let (id, _) = core.view().find(|it| it.1 == sql)?;
            Some(core.cache().rows_of(id).map(<[u8]>::to_vec).collect())
        };
        self.cues.views.get()?.1[self.number as usize]
            .iter()
            .map(rows)
            .collect()
    }
}

impl Bot for Watcher {
    type Notes = Notes;

    fn due(&self) -> Option<Moment> {
        self.due
    }

    fn join(&mut self, now: Moment) -> Core {
        let mut core = Core::new(self.config.clone(), self.seed, now);
        self.due = None;
        self.call(&mut core);
        core
    }

    fn act(&mut self, core: &mut Core, now: Moment) {
        self.due = Some(now + POLL_GAP);
        match (self.stage, self.cues.views.get()) {
            (Stage::Seated, Some((start, _))) if now < *start + ARRIVAL_GAP * self.number => {
                self.due = Some(*start + ARRIVAL_GAP * self.number);
            }
            (Stage::Seated, Some((_, views))) => {
                core.change_view(ViewChange::Replace(views[self.number as usize].clone()));
                self.stage = Stage::Watching;
                self.due.take_if(|_| !is_checked(self.number));
            }
            // A reply follows the changes before it.
            (Stage::Watching, _) if self.cues.has_ended.load(Relaxed) => {
                (self.stage, self.due) = (Stage::CatchingUp, None);
                self.call(core);
            }
            _ => {}
        }
    }

    fn screen(&self, frame: &[u8]) -> Bytes {
        let skimmed = (!is_checked(self.number)).then(|| skim(frame, |_| false).ok());
        skimmed
            .flatten()
            .unwrap_or_else(|| Bytes::copy_from_slice(frame))
    }

    fn naps(&self) -> bool {
        true
    }

    fn observe(&mut self, event: Event, core: &mut Core, notes: &mut Notes, now: Moment) {
        match event {
            Event::Settled { verdict, .. } if !matches!(verdict, Verdict::Committed { .. }) => {
                self.call(core)
            }
            Event::Settled { .. } if self.stage == Stage::Arriving => {
                (self.stage, self.due) = (Stage::Seated, Some(now + POLL_GAP));
                notes.seated += 1;
            }
            Event::Settled { .. } => notes.views.push((self.number, self.rows(core))),
            Event::ViewChanged { result: Ok(_), .. } => notes.watching += 1,
            Event::ViewChanged {
                result: Err(error), ..
            } => notes.refusals.push(error.to_string()),
            Event::Disconnected(error) if error.code == ErrorCode::Unavailable => {
                notes.reconnects += 1
            }
            Event::Disconnected(error)
            | Event::ViewLost(error)
            | Event::QueryLost { error, .. } => notes.losses.push(error),
            _ => {}
        }
    }

    fn is_settled(&self) -> bool {
        true
    }
}
