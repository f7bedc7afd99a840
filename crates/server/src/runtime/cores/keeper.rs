//! The thread that grants cores to busy stages, and takes them back.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::{io, mem, thread};

use parking_lot::Mutex;

use super::affinity::{self, Reservation};
use super::idle::{Idle, IdleTimes};
use super::{Need, Shared};
use crate::limits::{
    CORE_REVIEW, IDLE_SHARE_TO_KEEP, IDLE_SHARE_TO_TAKE, LEAST_SHARED_CORES, MAX_PINNED_THREADS,
    NEED_LIFETIME,
};
use crate::runtime::clock;

struct Grant {
    need: Weak<Mutex<Need>>,
    is_executor: bool,
    _reservation: Reservation,
}

/// The node's cores that no stage has, of this node or any other.
struct Spare {
    /// The idlest is last.
    cores: Vec<usize>,
    /// How many idle cores they come to.
    idle: f64,
    /// The fewest that must be left.
    least: usize,
}

pub(super) fn start(shared: Arc<Shared>) -> io::Result<()> {
    let builder = thread::Builder::new().name("cores".to_owned());
    builder.spawn(move || keep(&shared)).map(drop)
}

fn keep(shared: &Shared) {
    affinity::leave_reserved_cores();
    let (mut grants, mut times) = (Vec::new(), IdleTimes::read());
    loop {
        thread::sleep(CORE_REVIEW);
        let earlier = mem::replace(&mut times, IdleTimes::read());
        let mut listed = shared.needs.lock();
        listed.retain(|it| it.strong_count() > 0);
        if listed.is_empty() {
            // The lock keeps the next keeper from starting until this one has tidied up.
            shared.taken.store(0, Relaxed);
            return affinity::keep_threads_off(&[]);
        }
        let needs = Vec::from_iter(listed.iter().filter_map(if_current));
        drop(listed);

        grants.retain(|it: &Grant| if_current(&it.need).is_some());
        if !needs.is_empty() {
            review(&mut grants, needs, &times.since(&earlier));
        }
        shared.taken.store(grants.len(), Relaxed);
        let mut reserved = affinity::allowed();
        reserved.retain(|&it| shared.reserves && !grants.is_empty() && Reservation::exists(it));
        affinity::keep_threads_off(&reserved);
    }
}

/// A stage that falls idle all at once takes no turn in which to withdraw its need.
fn if_current(need: &Weak<Mutex<Need>>) -> Option<Arc<Mutex<Need>>> {
    let is_current = |it: &Arc<Mutex<Need>>| clock::steady() < it.lock().stated_at + NEED_LIFETIME;
    need.upgrade().filter(is_current)
}

/// Executors get cores first, and give them back last.
fn review(grants: &mut Vec<Grant>, mut needs: Vec<Arc<Mutex<Need>>>, idle: &Idle) {
    let mut spare = Spare::of(&affinity::allowed(), Reservation::exists, idle);
    grants.sort_by_key(|it| !it.is_executor);
    if affinity::is_under_quota() || grants.first().is_some_and(|it| !it.is_executor) {
        return grants.clear();
    }
    if spare.is_short() {
        return drop(grants.pop());
    }

    needs.sort_by_key(|it| !it.lock().is_executor);
    for need in needs {
        let Need {
            is_executor,
            share,
            core,
            ..
        } = *need.lock();
        if core.is_none()
            && (is_executor || !grants.is_empty())
            && let Some((core, _reservation)) = spare.take(share, Reservation::of)
        {
            // Its sibling hardware threads are reserved with it.
            let siblings = spare.cores.extract_if(.., |it| Reservation::exists(*it));
            spare.idle -= siblings.count() as f64;
            need.lock().core = Some(core);
            grants.push(Grant {
                need: Arc::downgrade(&need),
                is_executor,
                _reservation,
            });
        }
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        if let Some(need) = self.need.upgrade() {
            need.lock().core = None;
        }
    }
}

impl Spare {
    fn of(allowed: &[usize], is_reserved: impl Fn(usize) -> bool, idle: &Idle) -> Self {
        let mut cores = Vec::from_iter(allowed.iter().copied().filter(|&it| !is_reserved(it)));
        cores.sort_by(|&a, &b| idle.of(a).total_cmp(&idle.of(b)));
        Self {
            idle: idle.total(&cores),
            cores,
            least: (LEAST_SHARED_CORES.max(allowed.len() / 2))
                .max(allowed.len().saturating_sub(MAX_PINNED_THREADS)),
        }
    }

    /// Whether the other threads need a core back.
    fn is_short(&self) -> bool {
        self.idle <= self.cores.len() as f64 * IDLE_SHARE_TO_KEEP
    }

    /// Reserves the idlest core that it can for a stage, which takes `share` of a core with it from the rest.
    fn take<T>(&mut self, share: f64, reserve: impl Fn(usize) -> Option<T>) -> Option<(usize, T)> {
        loop {
            let (left, idle) = (self.cores.len().checked_sub(1)?, self.idle + share - 1.0);
            if left < self.least || idle < left as f64 * IDLE_SHARE_TO_TAKE {
                return None;
            }
            self.idle = idle;
            let core = self.cores.pop()?;
            if let Some(reservation) = reserve(core) {
                return Some((core, reservation));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cores that three stages get, beside those that other nodes have.
    fn granted(idle: &[f64], elsewhere: &[usize]) -> Vec<usize> {
        let allowed = Vec::from_iter(0..idle.len());
        let mut spare = Spare::of(&allowed, |it| elsewhere.contains(&it), &Idle::of_each(idle));
        Vec::from_iter((0..3).filter_map(|_| Some(spare.take(0.7, Some)?.0)))
    }

    #[test]
    fn the_idlest_cores_are_taken_first() {
        assert_eq!(granted(&[0.5, 1.0, 0.0, 0.9, 0.8, 0.1], &[]), [1, 3, 4]);
    }

    #[test]
    fn no_core_is_spare_on_a_busy_machine_or_a_small_one() {
        assert_eq!(granted(&[0.1; 32], &[]), [0; 0]);
        assert_eq!(granted(&[1.0; 2], &[]), [0; 0]);
        assert_eq!(granted(&[1.0; 4], &[]).len(), 1);
    }

    #[test]
    fn the_nodes_of_one_machine_take_at_most_half_of_its_cores_between_them() {
        assert_eq!(granted(&[1.0; 8], &[5, 6, 7]), [4]);
    }

    #[test]
    fn busy_worlds_leave_threads_for_the_others_however_many_cores_there_are() {
        let taken = Vec::from_iter(1..MAX_PINNED_THREADS);
        assert_eq!(granted(&[1.0; 128], &taken).len(), 1);
    }

    #[test]
    fn a_core_goes_back_once_the_rest_are_nearly_full() {
        let beside = |idle| Spare::of(&[0, 1, 2, 3], |it| it == 0, &Idle::of_each(&[idle; 4]));
        assert!(beside(0.03).is_short() && !beside(0.1).is_short());
    }
}
