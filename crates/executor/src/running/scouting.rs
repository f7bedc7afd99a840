//! Replaying faster than play, by learning ahead of time which rows the backlog's calls will read.
//!
//! A costly call spends much of its time waiting for memory, one lookup after another. So while the executor is far
//! behind, jobs run the calls that are coming on a frozen view, and keep nothing but where they looked. The executor
//! fetches those places side by side, just before it runs the entry. No outcome depends on any of this.
//! `journal/decisions/healing-a-full-world.md` has the measurements.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};

use reprise_actor::{Effect, ExecutorEvent, Job};
use reprise_store::Lookups;
use reprise_types::probe::reached;
use reprise_types::{BatchDecoder, LogIndex, Moment, WorldId, whereabouts};
use reprise_wal::Entry;
use reprise_world::ScoutView;

use super::Running;
use crate::limits::{
    MAX_FRUITLESS_STRETCHES, MAX_SCOUT_VIEW_BYTES, SCOUT_REST_STRETCHES, SCOUT_VIEW_STRETCHES,
    STRETCHES_AHEAD,
};

#[derive(Default)]
pub(super) struct Scouting {
    view: Option<View>,
    /// Those that have been given to jobs and not yet passed, in order.
    stretches: VecDeque<Stretch>,
    /// How many in a row have brought nothing in time: the calls read little, or the jobs get no core.
    fruitless: usize,
    /// No job is begun until this entry has been run.
    resting_until: LogIndex,
}

struct View {
    shared: Arc<ScoutView>,
    frozen_at: LogIndex,
    /// What the world had copied by then, for the sake of frozen views.
    copied_bytes: u64,
}

/// The entries of one job, which fills these in as it goes and stops once they are dropped.
struct Stretch {
    first: LogIndex,
    lookups: Arc<[OnceLock<Lookups>]>,
    has_helped: bool,
}

impl Stretch {
    fn end(&self) -> LogIndex {
        LogIndex(self.first.0 + self.lookups.len() as u64)
    }
}

impl Running {
    /// Whether entries that were handed over at `given_at` have waited for long enough to be worth scouting.
    pub(crate) fn wants_scouts(&self, given_at: Moment, now: Moment) -> bool {
        let (process, world) = (&self.process, self.applied.world);
        now >= given_at + process.config.tuning.executor_lag
            && process.config.tuning.scouted_entries > 0
            && self.applied.index >= self.scouting.resting_until
            && self.world.can_be_scouted()
            && !process.waiting_writes.is_batching()
            && !process.is_short_of_memory()
            // Only the executor can tell which input it is that takes the process down.
            && process.crash_record.aborts().iter().all(|it| it.0 != world)
    }

    /// Keeps jobs at work on the entries among `held`, or lets go of the view if there is no call for that.
    pub(crate) fn scout(
        &mut self,
        held: &VecDeque<ExecutorEvent>,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        let mut deliveries = (held.iter())
            .take_while(|it| !matches!(it, ExecutorEvent::Restore(_)))
            .filter_map(|event| match event {
                ExecutorEvent::Committed { first, entries, at } => Some((*first, entries, *at)),
                _ => None,
            })
            .peekable();
        if !(deliveries.peek()).is_some_and(|&(.., at)| self.wants_scouts(at, now)) {
            return effects.extend(self.scouting.view.take().map(Effect::discard));
        }

        // The executor would overtake a job that began any nearer.
        let length = self.process.config.tuning.scouted_entries;
        let nearest = LogIndex(self.applied.index.0 + 1 + length as u64);
        let mut first =
            (self.scouting.stretches.back()).map_or(nearest, |it| it.end().max(nearest));
        let mut entries = deliveries
            .flat_map(|(first, entries, _)| (first.0..).zip(entries))
            .peekable();
        while self.scouting.stretches.len() < STRETCHES_AHEAD {
            while entries.next_if(|it| it.0 < first.0).is_some() {}
            let Some(&(index, _)) = entries.peek() else {
                return;
            };
            let stretch = Vec::from_iter(entries.by_ref().take(length).map(|it| it.1));
            if stretch.len() < length {
                return;
            }
            self.send_scout(
                LogIndex(index),
                stretch.into_iter().cloned().collect(),
                effects,
            );
            first = LogIndex(index + length as u64);
        }
    }

    fn send_scout(&mut self, first: LogIndex, entries: Vec<Entry>, effects: &mut Vec<Effect>) {
        let lookups: Arc<[_]> = entries.iter().map(|_| OnceLock::new()).collect();
        let scout = Scout {
            world: self.applied.world,
            view: self.scout_view(effects),
            least_lookups: self.process.config.tuning.least_scouted_lookups,
            lookups: Arc::downgrade(&lookups),
        };
        effects.push(Effect::Run(Job::new("scout", move || {
            scout.run(first, &entries);
            Vec::new()
        })));
        self.scouting.stretches.push_back(Stretch {
            first,
            lookups,
            has_helped: false,
        });
    }

    /// An old view shows the wrong rows, and keeps alive all that the world has overwritten since.
    fn scout_view(&mut self, effects: &mut Vec<Effect>) -> Arc<ScoutView> {
        let (frozen_at, copied_bytes) = (self.applied.index, self.world.tables().copied_bytes());
        let lifetime = SCOUT_VIEW_STRETCHES * self.process.config.tuning.scouted_entries as u64;
        let old = self.scouting.view.take_if(|it| {
            frozen_at.0 > it.frozen_at.0 + lifetime
                || copied_bytes.abs_diff(it.copied_bytes) > MAX_SCOUT_VIEW_BYTES
        });
        effects.extend(old.map(Effect::discard));
        let view = self.scouting.view.get_or_insert_with(|| View {
            shared: Arc::new(self.world.scout_view()),
            frozen_at,
            copied_bytes,
        });
        view.shared.clone()
    }

    /// Fetches what the entry that is about to be run will read, if a job has found that out.
    pub(super) fn prefetch_entry(&mut self) {
        let (scouting, index) = (&mut self.scouting, self.applied.index);
        let Some(stretch) = scouting
            .stretches
            .front_mut()
            .filter(|it| it.first <= index)
        else {
            return;
        };
        let lookups = stretch.lookups[(index.0 - stretch.first.0) as usize].get();
        if let Some(lookups) = lookups.filter(|it| !it.is_empty()) {
            reached("node: an executor fetches the rows that a scout has read");
            lookups.prefetch(self.world.tables());
            stretch.has_helped = true;
        }

        if let Some(passed) = (scouting.stretches).pop_front_if(|it| it.end().0 == index.0 + 1) {
            scouting.fruitless = if passed.has_helped {
                0
            } else {
                scouting.fruitless + 1
            };
            if scouting.fruitless == MAX_FRUITLESS_STRETCHES {
                let rest = SCOUT_REST_STRETCHES * passed.lookups.len() as u64;
                (scouting.fruitless, scouting.resting_until) = (0, LogIndex(index.0 + rest));
                scouting.stretches.clear();
            }
        }
    }
}

/// One job.
struct Scout {
    world: WorldId,
    view: Arc<ScoutView>,
    least_lookups: usize,
    lookups: Weak<[OnceLock<Lookups>]>,
}

impl Scout {
    fn run(self, first: LogIndex, entries: &[Entry]) {
        let (mut runner, mut decoder) = (
            self.view.runner(self.least_lookups),
            BatchDecoder::default(),
        );
        for (place, entry) in entries.iter().enumerate() {
            let Some(lookups) = self.lookups.upgrade() else {
                return;
            };
            // If the process goes down here, the next one must know not to scout this world.
            whereabouts::enter(self.world, LogIndex(first.0 + place as u64));
            if !entry.data.is_empty()
                && let Ok(batch) = decoder.decode(&entry.data)
            {
                _ = lookups[place].set(runner.lookups_of(&batch));
                decoder.recycle(batch.inputs);
            }
        }
    }
}

/// The thread goes on to other jobs, even after a panic.
impl Drop for Scout {
    fn drop(&mut self) {
        whereabouts::leave();
    }
}
