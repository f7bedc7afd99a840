//! Gives each serial stage of a busy world a processor core of its own, while the node has cores to spare.
//!
//! The stages are the world's executor, its view actors and the replicator. A thread that sleeps wakes with
//! cold caches, costs its waker a system call, and may then wait behind another thread. So each stage is pinned
//! to a core and polls there, and the node's other threads are kept off that core.
//! By default only the executor is pinned, and no thread is kept off: see [`Cores::from_environment`].
//!
//! Polling uses all of a core. So a stage only states its need, in a [`Claim`]. The *keeper*, a thread that
//! runs while there is any need, grants the cores, and takes them back when the world or the machine changes.

#[cfg(target_os = "linux")]
mod affinity;
#[cfg(target_os = "linux")]
mod idle;
#[cfg(target_os = "linux")]
mod keeper;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use reprise_types::{Moment, Position};

use self::affinity::Pinned;
pub(crate) use self::affinity::leave_reserved_cores;
use crate::limits::{
    BUSY_STAGE_SHARE, BUSY_THREAD_SHARE, BUSY_TRANSACTIONS_PER_S, CORE_REVIEW, STILL_BUSY,
};

/// The cores that one process has taken, and the stages that want one.
#[derive(Clone, Default)]
pub(crate) struct Cores(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// The keeper runs for as long as this is not empty.
    needs: Mutex<Vec<Weak<Mutex<Need>>>>,
    taken: AtomicUsize,
    /// Whether every stage gets a core, and other threads are kept off those.
    reserves: bool,
}

/// What a busy stage and the keeper tell each other. The stage drops it when it is no longer busy.
struct Need {
    is_executor: bool,
    /// The share of the time that the stage ran for, and when it last said so.
    share: f64,
    stated_at: Moment,
    /// The keeper sets this.
    core: Option<usize>,
}

/// One stage's need of a core, and the core if it has one. While it does, it must stay on its thread.
pub(crate) struct Claim {
    cores: Cores,
    is_executor: bool,
    period: Period,
    position: Position,
    pinned: Option<Pinned>,
    need: Option<Arc<Mutex<Need>>>,
}

/// The time since the last review.
#[derive(Default)]
struct Period {
    began_at: Moment,
    position: Position,
    /// Polling is no part of this.
    running: Duration,
}

impl Cores {
    /// `REPRISE_RESERVE_CORES=1` gives every stage a core. The world's thread then wakes no one, and no stage waits
    /// for a core. It is off because, with three nodes and their players on one machine, it took three more cores
    /// and had a far worse tail. Try it where a node has its cores to itself.
    /// See `journal/decisions/cores-for-three-stages.md`.
    pub(crate) fn from_environment() -> Self {
        Self::new(std::env::var("REPRISE_RESERVE_CORES").is_ok_and(|it| it == "1"))
    }

    fn new(reserves: bool) -> Self {
        Self(Arc::new(Shared {
            reserves,
            ..Shared::default()
        }))
    }

    pub(crate) fn taken(&self) -> usize {
        self.0.taken.load(Relaxed)
    }

    pub(crate) fn claim_for_executor(&self) -> Claim {
        Claim {
            is_executor: true,
            ..self.claim_for_stage()
        }
    }

    /// For the replicator or a view actor, which gets a core only while some executor has one.
    pub(crate) fn claim_for_stage(&self) -> Claim {
        Claim {
            cores: self.clone(),
            is_executor: false,
            period: Period::default(),
            position: Position(0),
            pinned: None,
            need: None,
        }
    }

    /// Returns `None` if there is no keeper, and none can be started.
    fn add(&self, need: Need) -> Option<Arc<Mutex<Need>>> {
        let mut needs = self.0.needs.lock();
        if needs.is_empty() {
            keeper::start(self.0.clone()).ok()?;
        }
        let need = Arc::new(Mutex::new(need));
        needs.push(Arc::downgrade(&need));
        Some(need)
    }
}

impl Claim {
    /// Moves the present thread to the core that has been granted, or off one that has been taken back.
    /// Returns whether it has one.
    pub(crate) fn hold(&mut self) -> bool {
        let core = self.need.as_ref().and_then(|it| it.lock().core);
        if core != self.pinned.as_ref().map(Pinned::core) {
            self.pinned = None;
            self.pinned = core.and_then(Pinned::to);
            self.need
                .take_if(|_| core.is_some() && self.pinned.is_none());
        }
        self.pinned.is_some()
    }

    pub(crate) fn wants_core(&self) -> bool {
        self.need.is_some()
    }

    /// Until when a stage that holds a core may poll before it takes a turn, even an empty one.
    pub(crate) fn review_at(&self) -> Moment {
        self.period.began_at + CORE_REVIEW
    }

    /// An executor says how far its world has come.
    pub(crate) fn set_position(&mut self, position: Position) {
        self.position = position;
    }

    /// The stage has run for so long.
    pub(crate) fn on_turn(&mut self, length: Duration, now: Moment) {
        self.period.running += length;
        if now < self.review_at() {
            return;
        }
        let share = (self.period.running).div_duration_f64(now.since(self.period.began_at));
        // A pinned thread cannot step aside for whatever else has been put on its core.
        let is_crowded_out = self.pinned.as_mut().is_some_and(Pinned::is_crowded_out);
        if !self.is_busy(now) || is_crowded_out {
            self.need = None;
        } else if let Some(need) = &self.need {
            let mut need = need.lock();
            (need.share, need.stated_at) = (share, now);
        } else {
            self.need = self.cores.add(Need {
                is_executor: self.is_executor,
                share,
                stated_at: now,
                core: None,
            });
        }
        self.period = Period {
            began_at: now,
            position: self.position,
            running: Duration::ZERO,
        };
    }

    fn is_busy(&self, now: Moment) -> bool {
        let seconds = now.since(self.period.began_at).as_secs_f64();
        let needed = seconds * if self.need.is_some() { STILL_BUSY } else { 1.0 };
        let running = self.period.running.as_secs_f64();
        if !self.is_executor {
            return self.cores.0.reserves
                && self.cores.taken() > 0
                && running >= needed * BUSY_STAGE_SHARE;
        }
        let transactions = self.position.0.saturating_sub(self.period.position.0) as f64;
        transactions >= needed * BUSY_TRANSACTIONS_PER_S || running >= needed * BUSY_THREAD_SHARE
    }
}

/// Elsewhere a thread cannot be pinned.
#[cfg(not(target_os = "linux"))]
mod affinity {
    pub(super) enum Pinned {}

    pub(crate) fn leave_reserved_cores() {}

    impl Pinned {
        pub(super) fn to(_: usize) -> Option<Self> {
            None
        }

        pub(super) fn core(&self) -> usize {
            match *self {}
        }

        pub(super) fn is_crowded_out(&mut self) -> bool {
            match *self {}
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod keeper {
    pub(super) fn start(_: std::sync::Arc<super::Shared>) -> std::io::Result<()> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_busy(claim: &mut Claim, transactions: u64, running_ms: u64) -> bool {
        claim.period.running = Duration::from_millis(running_ms);
        claim.set_position(Position(transactions));
        claim.is_busy(Moment(0) + Duration::from_secs(1))
    }

    #[test]
    fn a_world_is_busy_with_many_transactions_or_long_ones_and_stays_so_with_a_little_less() {
        let it = &mut Cores::default().claim_for_executor();
        assert!(!is_busy(it, 36_000, 450) && !is_busy(it, 45_000, 100));
        assert!(is_busy(it, 60_000, 100) && is_busy(it, 1000, 700));

        it.need = Some(Arc::new(Mutex::new(Need {
            is_executor: true,
            share: 0.7,
            stated_at: Moment(0),
            core: None,
        })));
        assert!(!is_busy(it, 36_000, 450) && is_busy(it, 45_000, 100));
    }

    #[test]
    fn the_replicator_of_a_fleet_wants_no_core_however_full_it_is() {
        let cores = Cores::new(true);
        let it = &mut cores.claim_for_stage();
        assert!(!is_busy(it, 0, 900));

        cores.0.taken.store(1, Relaxed);
        assert!(is_busy(it, 0, 400) && !is_busy(it, 0, 100));
    }
}
