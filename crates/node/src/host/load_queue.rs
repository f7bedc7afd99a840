//! Which copies may load their rows, on a node that holds more sleeping worlds than fit in its memory.
//!
//! A copy reserves room before it reads its snapshot, and waits if there is none. While one waits, the copies that no
//! one is using fall asleep early. But a copy can fall asleep only once another voter has run its last entries, and
//! that one may be waiting for room too. So all nodes serve the lowest world id first, and an unused copy with a higher
//! id that cannot fall asleep [drops its state](crate::copy) and joins the queue. The lowest of all then gets its
//! room everywhere.
//!
//! A world that only waits to deliver its outbox may be waiting for the very one that it keeps out. So when the queue
//! is stuck such a copy drops its state too, and goes to the back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use reprise_actor::Config;
use reprise_directory::WORLDS_MEMORY_PERCENT;
use reprise_types::{Moment, WorldId};

use crate::limits::{COPY_BYTES, FREE_OVERHEAD_BYTES, FREEING_TIME, MOST_LOADED_PERCENT};

/// What a copy has of the node's memory, or wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Claim {
    None,
    /// It waits for this much.
    Waiting(u64),
    /// It is loading, or its world is being played.
    InUse(u64),
    /// It could give this back.
    Unused(u64),
}

/// What a node's loaded rows may come to, and how many copies it has addresses for.
#[derive(Clone, Copy)]
pub(crate) struct LoadLimits {
    usual_bytes: u64,
    /// For a copy that has not slept, and so was in memory beside the others before a restart or a rebuild.
    most_bytes: u64,
    copies: usize,
    /// Likewise for a copy that has not slept.
    most_copies: usize,
}

/// What some copies have loaded, or may.
#[derive(Clone, Copy, Default)]
struct Load {
    bytes: u64,
    copies: usize,
}

impl Load {
    fn add(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.copies += 1;
    }

    /// A world that would be alone is always loaded, since nothing could make more room for it.
    fn admits(self, bytes: u64, room: Self) -> bool {
        let beside_rows = (self.copies as u64 * COPY_BYTES).saturating_sub(FREE_OVERHEAD_BYTES);
        let taken = self.bytes + beside_rows;
        self.copies < room.copies && (taken == 0 || taken + bytes <= room.bytes)
    }
}

impl LoadLimits {
    pub(crate) fn of(config: &Config) -> Self {
        let part = |percent: u64| {
            (config.machine.memory_bytes / 100 * percent).max(config.tuning.least_loaded_bytes)
        };
        Self {
            usual_bytes: part(WORLDS_MEMORY_PERCENT),
            most_bytes: part(MOST_LOADED_PERCENT),
            copies: config.tuning.awake_copies,
            most_copies: config.tuning.most_awake_copies(),
        }
    }
}

/// Why a copy has no state, if it gave that up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unloaded {
    /// No one was using it.
    Idle,
    /// It was waiting to deliver its outbox.
    Blocked,
}

#[derive(Default)]
pub(crate) struct LoadQueue {
    /// Of the copies that are awake, until they have reserved room again.
    unloaded: BTreeMap<WorldId, Unloaded>,
    /// As last measured, with what has been reserved since.
    loaded: Load,
    /// The parts of that which copies have dropped, and when each should have been freed.
    freeing: VecDeque<(Moment, u64)>,
    /// What loading should leave free, so that no world is capped for it.
    margin_bytes: u64,
    /// The first copy that would fit once the unused ones have gone. Later ones do not pass it.
    first: Option<WorldId>,
    /// Since when copies have waited and none has been let in.
    stuck_since: Option<Moment>,
    /// Whether that has lasted so long that the margin is given up.
    is_overdue: bool,
}

impl LoadQueue {
    /// Reserves room for a copy's rows, and says whether there was any.
    pub(crate) fn reserve(&mut self, world: WorldId, bytes: u64, limits: LoadLimits) -> bool {
        let may_load = self
            .first
            .is_none_or(|first| self.place(world) <= self.place(first))
            && self.loaded.admits(bytes, self.room(world, limits));
        if may_load {
            self.loaded.add(bytes);
            self.stuck_since = None;
            self.unloaded.remove(&world);
        }
        may_load
    }

    /// Whether a copy can wake for its upkeep, and leave the worlds that are being played room to grow.
    pub(crate) fn has_spare_room(&self, bytes: u64, limits: LoadLimits) -> bool {
        let room = Load {
            bytes: limits.usual_bytes / 8 * 7,
            copies: limits.copies,
        };
        self.first.is_none() && self.loaded.admits(bytes, room)
    }

    /// The copy for whose sake the unused ones must go.
    pub(crate) fn first(&self) -> Option<WorldId> {
        self.first
    }

    pub(crate) fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// Says why a copy that is about to ask for room has no state.
    pub(crate) fn note(&mut self, world: WorldId, unloaded: Unloaded) {
        self.unloaded.insert(world, unloaded);
    }

    fn place(&self, world: WorldId) -> (bool, WorldId) {
        (self.unloaded.get(&world) == Some(&Unloaded::Blocked), world)
    }

    pub(crate) fn set_margin(&mut self, bytes: u64) {
        self.margin_bytes = bytes;
    }

    /// Takes each copy's claim, in the order of their ids. Returns those that should have a turn, to load or to go.
    pub(crate) fn review(
        &mut self,
        claims: &[(WorldId, Claim)],
        limits: LoadLimits,
        patience: Duration,
        now: Moment,
    ) -> Vec<WorldId> {
        let (mut in_use, mut all) = (Load::default(), Load::default());
        let (mut unused, mut waiting) = (Vec::new(), Vec::new());
        for &(world, claim) in claims {
            match claim {
                Claim::None => {}
                Claim::Waiting(bytes) => waiting.push((world, bytes)),
                Claim::InUse(bytes) => {
                    in_use.add(bytes);
                    all.add(bytes);
                }
                Claim::Unused(bytes) => {
                    all.add(bytes);
                    unused.push(world);
                }
            }
        }
        all.bytes += self.still_to_free(all.bytes, now);
        (self.loaded, self.first) = (all, None);
        self.stuck_since = (!waiting.is_empty()).then(|| self.stuck_since.unwrap_or(now));
        self.is_overdue = (self.stuck_since).is_some_and(|since| now >= since + patience);

        (self.unloaded).retain(|world, _| claims.binary_search_by_key(world, |it| it.0).is_ok());
        waiting.sort_by_key(|it| self.place(it.0));
        let mut turns = Vec::new();
        for (world, bytes) in waiting {
            let room = self.room(world, limits);
            if all.admits(bytes, room) {
                in_use.add(bytes);
                all.add(bytes);
                turns.push(world);
            } else if in_use.admits(bytes, room) {
                self.first = Some(world);
                turns.extend(unused);
                break;
            }
        }
        turns
    }

    /// What has been dropped too lately to be free, now that copies have `claimed_bytes`.
    fn still_to_free(&mut self, claimed_bytes: u64, now: Moment) -> u64 {
        let total = |parts: &VecDeque<(Moment, u64)>| parts.iter().map(|it| it.1).sum::<u64>();
        let dropped = (self.loaded.bytes - total(&self.freeing)).saturating_sub(claimed_bytes);
        self.freeing.retain(|&(until, _)| now < until);
        self.freeing
            .extend((dropped > 0).then_some((now + FREEING_TIME, dropped)));
        total(&self.freeing)
    }

    fn room(&self, world: WorldId, limits: LoadLimits) -> Load {
        let (bytes, copies) = match self.is_overdue {
            false => (
                limits.usual_bytes.saturating_sub(self.margin_bytes),
                limits.copies,
            ),
            true if self.unloaded.contains_key(&world) => (limits.usual_bytes, limits.copies),
            true => (limits.most_bytes, limits.most_copies),
        };
        Load { bytes, copies }
    }
}

#[cfg(test)]
mod tests {
    use super::Claim::{InUse, Unused, Waiting};
    use super::*;

    const GB: u64 = 1_000_000_000;
    const MEMORY: LoadLimits = LoadLimits {
        usual_bytes: 75 * GB,
        most_bytes: 90 * GB,
        copies: 15_000,
        most_copies: 15_500,
    };

    /// Worlds are numbered from 0.
    fn review(queue: &mut LoadQueue, claims: &[Claim], second: u32) -> Vec<u64> {
        let claims = Vec::from_iter((0..).map(WorldId).zip(claims.iter().copied()));
        let now = Moment(0) + Duration::from_secs(1) * second;
        let turns = queue.review(&claims, MEMORY, Duration::from_secs(10), now);
        turns.into_iter().map(|it| it.0).collect()
    }

    #[test]
    fn unused_copies_make_room_for_the_first_that_waits_and_no_later_one_takes_it() {
        let mut queue = LoadQueue::default();
        let claims = [
            InUse(30 * GB),
            Waiting(30 * GB),
            Unused(30 * GB),
            Waiting(GB),
        ];

        assert_eq!(review(&mut queue, &claims, 0), [2]);
        assert!(!queue.reserve(WorldId(3), GB, MEMORY) && !queue.has_spare_room(GB, MEMORY));

        assert!(
            review(&mut queue, &claims[..2], 1).is_empty(),
            "it is not free yet"
        );
        assert_eq!(review(&mut queue, &claims[..2], 3), [1]);
        assert!(queue.reserve(WorldId(1), 30 * GB, MEMORY));
        assert!(!queue.reserve(WorldId(2), 30 * GB, MEMORY));
    }

    #[test]
    fn a_copy_waits_rather_than_have_the_worlds_that_are_being_played_capped() {
        let mut queue = LoadQueue::default();
        queue.set_margin(10 * GB);

        assert_eq!(
            review(
                &mut queue,
                &[InUse(50 * GB), Unused(10 * GB), Waiting(10 * GB)],
                0
            ),
            [1]
        );
    }

    #[test]
    fn copies_without_rows_wake_only_as_far_as_there_are_addresses_and_memory_for_them() {
        let woken = |usual_bytes| {
            let (mut queue, limits) = (
                LoadQueue::default(),
                LoadLimits {
                    usual_bytes,
                    ..MEMORY
                },
            );
            (0..20_000)
                .filter(|&it| queue.reserve(WorldId(it), 0, limits))
                .count()
        };

        assert_eq!([75 * GB, 1 << 30].map(woken), [15_000, 577]);
    }

    #[test]
    fn the_spare_addresses_go_only_to_copies_that_were_running() {
        let (mut queue, mut claims) = (LoadQueue::default(), vec![InUse(0); 15_000]);
        claims.extend([Waiting(0); 2]);
        queue.note(WorldId(15_000), Unloaded::Idle);

        assert!(review(&mut queue, &claims, 0).is_empty());
        assert_eq!(review(&mut queue, &claims, 10), [15_001]);
    }

    #[test]
    fn a_copy_that_wakes_never_takes_the_last_of_the_memory() {
        let (mut queue, claims) = (LoadQueue::default(), [InUse(60 * GB), Waiting(20 * GB)]);
        queue.note(WorldId(1), Unloaded::Idle);

        for second in [0, 10, 100] {
            assert!(review(&mut queue, &claims, second).is_empty());
        }
    }

    #[test]
    fn a_copy_that_cannot_fit_holds_up_no_other_and_gets_the_last_of_the_memory_only_late() {
        let mut queue = LoadQueue::default();
        let claims = [
            InUse(60 * GB),
            Waiting(40 * GB),
            Waiting(20 * GB),
            Waiting(GB),
        ];

        assert_eq!(review(&mut queue, &claims, 0), [3]);
        assert_eq!(review(&mut queue, &claims[..3], 10), [2]);
    }
}
