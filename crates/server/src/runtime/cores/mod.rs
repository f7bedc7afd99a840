//! Gives a busy world a processor core of its own, while the machine has one to spare.
//!
//! A thread that sleeps between flushes wakes with cold caches, and often on another core. So a
//! busy world's thread is pinned to one, and spins there while it waits. That uses all of the core,
//! so it is reviewed twice a second, and given back as soon as the world or the machine changes.

mod idle;
#[cfg(target_os = "linux")]
mod pinned;

use std::sync::Arc;
use std::time::Duration;

use reprise_types::{Moment, Position};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::idle::{Idle, IdleTimes};
use self::pinned::Pinned;
use crate::limits::{
    BUSY_THREAD_SHARE, BUSY_TRANSACTIONS_PER_S, CORE_REVIEW, IDLE_CORES_TO_KEEP,
    IDLE_CORES_TO_TAKE, LEAST_CORE_SHARE, STILL_BUSY,
};

/// The cores that one process may take.
#[derive(Clone)]
pub(crate) struct Cores {
    free: Arc<Semaphore>,
    most: usize,
}

/// One world's need of a core, and the core if it has one. While it does, it must stay on its thread.
pub(crate) struct Claim {
    cores: Cores,
    period: Period,
    /// As of the last review, if the world was busy then.
    idle_times: Option<IdleTimes>,
    core: Option<(Pinned, OwnedSemaphorePermit)>,
}

/// The time since the last review.
#[derive(Default)]
struct Period {
    began_at: Moment,
    position: Position,
    /// Spinning is no part of this.
    running: Duration,
}

impl Cores {
    pub(crate) fn new(most: usize) -> Self {
        let free = Arc::new(Semaphore::new(most));
        Self { free, most }
    }

    pub(crate) fn taken(&self) -> usize {
        self.most - self.free.available_permits()
    }

    pub(crate) fn claim(&self) -> Claim {
        Claim {
            cores: self.clone(),
            period: Period::default(),
            idle_times: None,
            core: None,
        }
    }
}

impl Claim {
    /// If the world has a core, until when its thread may spin before the next review.
    pub(crate) fn held_until(&self) -> Option<Moment> {
        (self.core.as_ref()).map(|_| self.period.began_at + CORE_REVIEW)
    }

    /// The world has run for so long, and is now at `position`.
    pub(crate) fn on_turn(&mut self, length: Duration, position: Position, now: Moment) {
        self.period.running += length;
        if now < self.period.began_at + CORE_REVIEW {
            return;
        }
        let is_busy = self.period.is_busy(self.core.is_some(), position, now);
        self.period = Period {
            began_at: now,
            position,
            running: Duration::ZERO,
        };

        let earlier = std::mem::replace(&mut self.idle_times, is_busy.then(IdleTimes::read));
        match earlier.zip(self.idle_times.as_ref()) {
            Some((earlier, later)) => self.review(&later.since(&earlier)),
            None => self.core = None,
        }
    }

    fn review(&mut self, idle: &Idle) {
        let Some((core, _)) = &mut self.core else {
            let permit = self.cores.free.clone().try_acquire_owned().ok();
            self.core = permit.and_then(|permit| Some((take_core(idle)?, permit)));
            return;
        };
        // A pinned thread cannot step aside for whatever else has been put on its core.
        if core.take_share() < LEAST_CORE_SHARE || idle.total(core.allowed()) < IDLE_CORES_TO_KEEP {
            self.core = None;
        }
    }
}

impl Period {
    fn is_busy(&self, has_core: bool, position: Position, now: Moment) -> bool {
        let seconds = now.since(self.began_at).as_secs_f64();
        let transactions = position.0.saturating_sub(self.position.0) as f64;
        let needed = seconds * if has_core { STILL_BUSY } else { 1.0 };
        transactions >= needed * BUSY_TRANSACTIONS_PER_S
            || self.running.as_secs_f64() >= needed * BUSY_THREAD_SHARE
    }
}

fn take_core(idle: &Idle) -> Option<Pinned> {
    let allowed = pinned::allowed();
    // This is the lesser of the affinity and the quota. Spinning would use up a quota for nothing.
    let usable = std::thread::available_parallelism().ok()?.get();
    (spare_cores(idle, &allowed, usable).into_iter()).find_map(Pinned::to)
}

/// Which of the `allowed` cores may be taken, the idlest first.
fn spare_cores(idle: &Idle, allowed: &[usize], usable: usize) -> Vec<usize> {
    if usable < allowed.len() || idle.total(allowed) < IDLE_CORES_TO_TAKE {
        return Vec::new();
    }
    let mut cores = allowed.to_vec();
    cores.sort_by(|&a, &b| idle.of(b).total_cmp(&idle.of(a)));
    cores
}

/// Elsewhere a thread cannot be pinned, and no core is ever spare.
#[cfg(not(target_os = "linux"))]
mod pinned {
    pub(super) enum Pinned {}

    pub(super) fn allowed() -> Vec<usize> {
        Vec::new()
    }

    impl Pinned {
        pub(super) fn to(_: usize) -> Option<Self> {
            None
        }

        pub(super) fn allowed(&self) -> &[usize] {
            match *self {}
        }

        pub(super) fn take_share(&mut self) -> f64 {
            match *self {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_busy(has_core: bool, transactions: u64, running_ms: u64) -> bool {
        let period = Period {
            running: Duration::from_millis(running_ms),
            ..Period::default()
        };
        period.is_busy(
            has_core,
            Position(transactions),
            Moment(0) + Duration::from_secs(1),
        )
    }

    #[test]
    fn a_world_is_busy_with_many_transactions_or_long_ones_and_stays_so_with_a_little_less() {
        assert!(!is_busy(false, 36_000, 450) && !is_busy(true, 36_000, 450));
        assert!(is_busy(false, 60_000, 100) && is_busy(false, 1000, 700));
        assert!(!is_busy(false, 45_000, 100) && is_busy(true, 45_000, 100));
    }

    #[test]
    fn the_idlest_core_is_tried_first() {
        let idle = Idle::of_each(&[0.5, 1.0, 0.0, 0.9, 0.8]);
        assert_eq!(spare_cores(&idle, &[0, 1, 2, 3, 4], 5), [1, 3, 4, 0, 2]);
    }

    #[test]
    fn no_core_is_spare_on_a_busy_machine_or_two_cores_of_an_idle_one_or_under_a_quota() {
        let all = Vec::from_iter(0..8);
        assert_eq!(spare_cores(&Idle::of_each(&[0.3; 8]), &all, 8), [0; 0]);
        assert_eq!(spare_cores(&Idle::of_each(&[1.0; 8]), &[0, 1], 2), [0; 0]);
        assert_eq!(spare_cores(&Idle::of_each(&[1.0; 8]), &all, 6), [0; 0]);
    }
}
