//! The thread that grants cores to busy stages, and takes them back.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::{io, mem, thread};

use parking_lot::Mutex;

use super::affinity::{self, Reservation};
use super::demand::Demand;
use super::idle::{Idle, IdleTimes};
use super::{Need, Shared, Stage};
use crate::limits::{
    CORE_REVIEW, IDLE_SHARE_TO_KEEP, IDLE_SHARE_TO_TAKE, LEAST_SHARED_CORES, MAX_PINNED_THREADS,
    NEED_LIFETIME, ROOM_FOR_LOG, SHARED_CORES_DIVISOR,
};
use crate::runtime::clock;

struct Grant {
    need: Weak<Mutex<Need>>,
    stage: Stage,
    core: usize,
    _reservation: Reservation,
}

/// The node's cores that no stage has, of this node or any other.
struct Spare {
    /// The idlest is last.
    cores: Vec<usize>,
    /// How many idle cores they come to.
    idle: f64,
    /// How many go with each that is taken, since a physical core's hardware threads are reserved together.
    width: usize,
    /// The fewest that must be left while they run the gateways...
    least: usize,
    /// ...and once those have cores of their own.
    least_beside_gateways: usize,
}

pub(super) fn start(shared: Arc<Shared>) -> io::Result<()> {
    let builder = thread::Builder::new().name("cores".to_owned());
    builder.spawn(move || keep(&shared)).map(drop)
}

fn keep(shared: &Shared) {
    affinity::leave_reserved_cores();
    let (mut grants, mut times) = (Vec::new(), IdleTimes::read());
    let mut demand = Demand::read();
    let (mut log_follows, mut log_needs_room_until) = (false, clock::steady());
    loop {
        thread::sleep(CORE_REVIEW);
        let earlier = mem::replace(&mut times, IdleTimes::read());
        let mut listed = shared.needs.lock();
        listed.retain(|it| it.strong_count() > 0);
        if listed.is_empty() {
            // The lock keeps the next keeper from starting until this one has tidied up.
            shared.taken.store(0, Relaxed);
            return affinity::keep_threads_off(&[], None);
        }
        let needs = Vec::from_iter(listed.iter().filter_map(if_current));
        drop(listed);

        grants.retain(|it: &Grant| if_current(&it.need).is_some());
        // On a fast disk the log has so much to do that it crowds the replicator off their core.
        if log_follows && grants.iter().all(|it| it.stage != Stage::Replicator) {
            log_needs_room_until = clock::steady() + ROOM_FOR_LOG;
        }
        if !needs.is_empty() {
            let earlier_demand = mem::replace(&mut demand, Demand::read());
            let is_pressing = demand.is_pressing_since(&earlier_demand);
            let log_needs_room = clock::steady() < log_needs_room_until;
            let idle = times.since(&earlier);
            review(&mut grants, needs, &idle, is_pressing, log_needs_room);
        }
        shared.taken.store(grants.len(), Relaxed);
        let mut reserved = affinity::allowed();
        reserved.retain(|&it| !grants.is_empty() && Reservation::exists(it));
        let replicator = grants.iter().find(|it| it.stage == Stage::Replicator);
        let are_few_left = affinity::allowed().len() < reserved.len() + LEAST_SHARED_CORES;
        let replicator = replicator.filter(|_| are_few_left);
        log_follows = replicator.is_some();
        affinity::keep_threads_off(&reserved, replicator.map(|it| it.core));
    }
}

/// A stage that falls idle all at once takes no turn in which to withdraw its need.
fn if_current(need: &Weak<Mutex<Need>>) -> Option<Arc<Mutex<Need>>> {
    let is_current = |it: &Arc<Mutex<Need>>| clock::steady() < it.lock().stated_at + NEED_LIFETIME;
    need.upgrade().filter(is_current)
}

/// Executors get cores first, and give them back last.
fn review(
    grants: &mut Vec<Grant>,
    mut needs: Vec<Arc<Mutex<Need>>>,
    idle: &Idle,
    is_pressing: bool,
    log_needs_room: bool,
) {
    let allowed = affinity::allowed();
    let mut spare = Spare {
        width: affinity::threads_per_core(&allowed),
        ..Spare::of(&allowed, Reservation::exists, idle)
    };
    if log_needs_room {
        spare.leave_room_for_log();
    }
    grants.sort_by_key(|it| it.stage);
    if affinity::is_under_quota() || grants.first().is_some_and(|it| it.stage != Stage::Executor) {
        return grants.clear();
    }
    // Where nodes share their cores, so does much else, and gateways do better if they can move.
    let is_ours = |core| {
        grants
            .iter()
            .any(|it| affinity::are_siblings(it.core, core))
    };
    if !allowed
        .iter()
        .all(|&it| spare.cores.contains(&it) || is_ours(it))
    {
        grants.retain(|it| it.stage != Stage::Gateway);
        needs.retain(|it| it.lock().stage != Stage::Gateway);
    }
    let has_gateways = grants.last().is_some_and(|it| it.stage == Stage::Gateway);
    if spare.is_short() && (is_pressing || !has_gateways) {
        // One gateway alone would get too little of the few cores that it then shared.
        grants.pop();
        return grants.retain(|it| it.stage != Stage::Gateway);
    }
    grant(grants, needs, spare);
}

/// Gateways hold cores only while every busy stage has one. A stage that was left out would
/// otherwise have to share the last core or two with all of the node's jobs.
fn grant(grants: &mut Vec<Grant>, mut needs: Vec<Arc<Mutex<Need>>>, mut spare: Spare) {
    needs.retain(|it| it.lock().core.is_none());
    needs.sort_by_key(|it| it.lock().stage);
    for (place, need) in needs.iter().enumerate() {
        let Need { stage, share, .. } = *need.lock();
        let least = spare.least_left_by(stage, needs.len() - place - 1);
        if (stage == Stage::Executor || !grants.is_empty())
            && let Some((core, _reservation)) = spare.take(share, least, Reservation::of)
        {
            // Its sibling hardware threads are reserved with it.
            spare.cores.retain(|&it| !Reservation::exists(it));
            grants.push(Grant {
                need: Arc::downgrade(need),
                stage,
                core,
                _reservation,
            });
        } else {
            grants.retain(|it| it.stage != Stage::Gateway);
            break;
        }
    }
    for grant in grants {
        if let Some(need) = grant.need.upgrade() {
            need.lock().core = Some(grant.core);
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
            width: 1,
            least: (LEAST_SHARED_CORES.max(allowed.len() / 2))
                .max(allowed.len().saturating_sub(MAX_PINNED_THREADS)),
            least_beside_gateways: allowed.len().div_ceil(SHARED_CORES_DIVISOR),
        }
    }

    /// Keeps so many cores shared that the log need not run on the replicator's.
    fn leave_room_for_log(&mut self) {
        self.least_beside_gateways = self.least_beside_gateways.max(LEAST_SHARED_CORES);
    }

    /// The fewest cores that a stage must leave, if so many more are waiting for one.
    /// A gateway takes one only if the others can too, or they would be left with too few.
    fn least_left_by(&self, stage: Stage, waiting: usize) -> usize {
        match stage {
            Stage::Gateway => self.least_beside_gateways + waiting * self.width,
            _ => self.least,
        }
    }

    /// Whether the other threads need a core back.
    fn is_short(&self) -> bool {
        self.idle <= self.cores.len() as f64 * IDLE_SHARE_TO_KEEP
    }

    /// Reserves the idlest core that it can for a stage, which takes `share` of a core with it from the rest.
    fn take<T>(
        &mut self,
        share: f64,
        least: usize,
        reserve: impl Fn(usize) -> Option<T>,
    ) -> Option<(usize, T)> {
        loop {
            let left = self.cores.len().checked_sub(self.width)?;
            let idle = self.idle + share - self.width as f64;
            if left < least || idle < left as f64 * IDLE_SHARE_TO_TAKE {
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
        Vec::from_iter((0..3).filter_map(|_| Some(spare.take(0.7, spare.least, Some)?.0)))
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
    fn gateways_get_cores_only_if_all_of_them_can_and_one_is_left_for_the_other_threads() {
        let granted = |cores: usize, gateways: usize| {
            let (allowed, idle) = (Vec::from_iter(0..cores), Idle::of_each(&vec![0.6; cores]));
            let mut spare = Spare::of(&allowed, |it| it < 3, &idle);
            let mut take =
                |waiting| spare.take(0.5, spare.least_left_by(Stage::Gateway, waiting), Some);
            (0..gateways).rev().map_while(&mut take).count()
        };
        assert_eq!([granted(8, 4), granted(7, 4), granted(7, 3)], [4, 0, 3]);
    }

    #[test]
    fn a_core_is_taken_only_if_its_other_hardware_thread_can_be_spared_too() {
        let is_granted = |idle: &[f64]| {
            let allowed = Vec::from_iter(0..idle.len());
            let mut spare = Spare::of(&allowed, |_| false, &Idle::of_each(idle));
            spare.width = 2;
            spare.take(0.7, spare.least, Some).is_some()
        };
        assert!(is_granted(&[0.5; 8]));
        assert!(!is_granted(&[0.18; 8]), "the rest would be full");
        assert!(!is_granted(&[1.0; 4]), "too few would be left");
    }

    #[test]
    fn gateways_give_their_cores_back_if_a_busy_stage_can_get_none() {
        // No machine has these cores, so no node's reservations are in the way.
        let first = (std::process::id() as usize + 1) << 16;
        let allowed = Vec::from_iter(first..first + 8);
        let need = |stage| {
            Arc::new(Mutex::new(Need {
                stage,
                share: 0.5,
                stated_at: clock::steady(),
                core: None,
            }))
        };
        for latecomer in [Stage::Gateway, Stage::Replicator] {
            let mut grants = Vec::new();
            let mut held = |needs: &[Arc<Mutex<Need>>], idle| {
                let spare = Spare::of(&allowed, Reservation::exists, &Idle::of_each(&[]));
                grant(&mut grants, needs.to_vec(), Spare { idle, ..spare });
                needs.iter().filter(|it| it.lock().core.is_some()).count()
            };
            let mut needs = vec![need(Stage::Executor), need(Stage::ViewActor)];
            needs.extend([Stage::Gateway; 3].map(need));
            assert_eq!(held(&needs, 5.0), 5);

            needs.push(need(latecomer));
            assert_eq!(held(&needs, 0.3), 2);
            assert_eq!(held(&needs, 4.0), 6);
        }
    }

    #[test]
    fn a_gateway_leaves_room_for_a_log_that_needs_it() {
        let mut spare = Spare::of(&[0, 1, 2, 3, 4], |it| it < 2, &Idle::of_each(&[1.0; 5]));
        assert!(spare.least_left_by(Stage::Gateway, 0) < spare.cores.len());
        spare.leave_room_for_log();
        let least = spare.least_left_by(Stage::Gateway, 0);
        assert_eq!(spare.take(0.5, least, Some), None);
    }

    #[test]
    fn a_core_goes_back_once_the_rest_are_nearly_full() {
        let beside = |idle| Spare::of(&[0, 1, 2, 3], |it| it == 0, &Idle::of_each(&[idle; 4]));
        assert!(beside(0.03).is_short() && !beside(0.1).is_short());
    }
}
