//! Gives each stage of a busy world a processor core of its own, while the node has cores to spare.
//!
//! A thread that sleeps wakes with cold caches, costs its waker a system call, and may then wait behind another
//! thread. So each [`Stage`] is pinned to a core and polls there, and the node's other threads are kept off that core.
//! If few cores are left, the log's thread shares the replicator's, so that no flush waits behind a snapshot.
//!
//! Polling uses all of a core. So a stage only states its need, in a [`Claim`]. The *keeper*, a thread that
//! runs while there is any need, grants the cores, and takes them back when the world or the machine changes.

#[cfg(target_os = "linux")]
mod affinity;
#[cfg(target_os = "linux")]
mod demand;
pub(crate) mod headroom;
#[cfg(target_os = "linux")]
mod idle;
#[cfg(target_os = "linux")]
mod keeper;

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use reprise_types::Moment;

use self::affinity::Pinned;
pub(crate) use self::affinity::{follow_replicator, leave_reserved_cores};
use crate::limits::{
    BUSY_STAGE_SHARE, BUSY_THREAD_SHARE, BUSY_TRANSACTIONS_PER_S, CORE_REVIEW, CROWDED_OUT_PAUSE,
    STILL_BUSY,
};

/// The cores that one process has taken, and the stages that want one.
#[derive(Clone, Default)]
pub(crate) struct Cores(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// The keeper runs for as long as this is not empty.
    needs: Mutex<Vec<Weak<Mutex<Need>>>>,
    taken: AtomicUsize,
    /// By stage, the microseconds for which pinned threads have had nothing to do.
    polled_us: [AtomicU64; Stage::ALL.len()],
}

/// What a core can be given to, in the order of who gets one first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Executor,
    ViewActor,
    Replicator,
    Gateway,
}

/// What a busy stage and the keeper tell each other. The stage drops it when it is no longer busy.
struct Need {
    stage: Stage,
    /// The share of the time that the stage ran for, and when it last said so.
    share: f64,
    stated_at: Moment,
    /// The keeper sets this.
    core: Option<usize>,
}

/// One stage's need of a core, and the core if it has one. While it does, it must stay on its thread.
pub(crate) struct Claim {
    cores: Cores,
    stage: Stage,
    period: Period,
    transactions: u64,
    pinned: Option<Pinned>,
    need: Option<Arc<Mutex<Need>>>,
    /// It has had to share its last core with another program, and asks for none until then.
    paused_until: Moment,
}

/// The time since the last review.
#[derive(Default)]
struct Period {
    began_at: Moment,
    transactions: u64,
    /// Polling is no part of this.
    running: Duration,
    /// The part of that for which it held a core.
    running_pinned: Duration,
}

impl Stage {
    const ALL: [Self; 4] = [
        Self::Executor,
        Self::ViewActor,
        Self::Replicator,
        Self::Gateway,
    ];

    fn thread_name(self) -> &'static str {
        match self {
            Self::Executor => "executor",
            Self::ViewActor => "views",
            Self::Replicator => "replicator",
            Self::Gateway => "gateway",
        }
    }
}

impl Cores {
    /// For each kind of thread, the microseconds of processor time that it has spent polling.
    pub(crate) fn polled_us(&self) -> [(&'static str, u64); Stage::ALL.len()] {
        Stage::ALL.map(|it| {
            (
                it.thread_name(),
                self.0.polled_us[it as usize].load(Relaxed),
            )
        })
    }

    pub(crate) fn taken(&self) -> usize {
        self.0.taken.load(Relaxed)
    }

    /// The other stages get cores only while some executor has one.
    pub(crate) fn claim(&self, stage: Stage) -> Claim {
        Claim {
            cores: self.clone(),
            stage,
            paused_until: Moment(0),
            period: Period::default(),
            transactions: 0,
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

    /// An executor says how many it has run so far.
    pub(crate) fn set_transactions(&mut self, transactions: u64) {
        self.transactions = transactions;
    }

    /// The stage has run for so long.
    pub(crate) fn on_turn(&mut self, length: Duration, now: Moment) {
        self.period.running_pinned += length * u32::from(self.pinned.is_some());
        self.period.running += length;
        if now < self.review_at() {
            return;
        }
        let share = (self.period.running).div_duration_f64(now.since(self.period.began_at));
        if let Some(pinned) = &mut self.pinned {
            let polled = pinned
                .take_time()
                .saturating_sub(self.period.running_pinned);
            self.cores.0.polled_us[self.stage as usize]
                .fetch_add(polled.as_micros() as u64, Relaxed);
        }
        // A pinned thread cannot step aside for whatever else has been put on its core.
        if self.pinned.as_mut().is_some_and(Pinned::is_crowded_out) {
            self.paused_until = now + CROWDED_OUT_PAUSE;
        }
        if !self.is_busy(now) || now < self.paused_until {
            self.need = None;
        } else if let Some(need) = &self.need {
            let mut need = need.lock();
            (need.share, need.stated_at) = (share, now);
        } else {
            self.need = self.cores.add(Need {
                stage: self.stage,
                share,
                stated_at: now,
                core: None,
            });
        }
        self.period = Period {
            began_at: now,
            transactions: self.transactions,
            ..Period::default()
        };
    }

    fn is_busy(&self, now: Moment) -> bool {
        let seconds = now.since(self.period.began_at).as_secs_f64();
        let needed = seconds * if self.need.is_some() { STILL_BUSY } else { 1.0 };
        let running = self.period.running.as_secs_f64();
        if self.stage != Stage::Executor {
            return self.cores.taken() > 0 && running >= needed * BUSY_STAGE_SHARE;
        }
        let transactions = self.transactions.saturating_sub(self.period.transactions) as f64;
        transactions >= needed * BUSY_TRANSACTIONS_PER_S || running >= needed * BUSY_THREAD_SHARE
    }
}

/// Elsewhere a thread cannot be pinned.
#[cfg(not(target_os = "linux"))]
mod affinity {
    pub(super) enum Pinned {}

    pub(crate) fn leave_reserved_cores() {}

    pub(crate) fn follow_replicator() {}

    impl Pinned {
        pub(super) fn to(_: usize) -> Option<Self> {
            None
        }

        pub(super) fn core(&self) -> usize {
            match *self {}
        }

        pub(super) fn take_time(&mut self) -> std::time::Duration {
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
        claim.set_transactions(transactions);
        claim.is_busy(Moment(0) + Duration::from_secs(1))
    }

    #[test]
    fn a_world_is_busy_with_many_transactions_or_long_ones_and_stays_so_with_a_little_less() {
        let it = &mut Cores::default().claim(Stage::Executor);
        assert!(!is_busy(it, 36_000, 450) && !is_busy(it, 45_000, 100));
        assert!(is_busy(it, 60_000, 100) && is_busy(it, 1000, 700));

        it.need = Some(Arc::new(Mutex::new(Need {
            stage: Stage::Executor,
            share: 0.7,
            stated_at: Moment(0),
            core: None,
        })));
        assert!(!is_busy(it, 36_000, 450) && is_busy(it, 45_000, 100));
    }

    #[test]
    fn the_replicator_of_a_fleet_wants_no_core_however_full_it_is() {
        let cores = Cores::default();
        let it = &mut cores.claim(Stage::Replicator);
        assert!(!is_busy(it, 0, 900));

        cores.0.taken.store(1, Relaxed);
        assert!(is_busy(it, 0, 400) && !is_busy(it, 0, 50));
    }
}
