//! Which cores each of the process's threads may run on, and which are reserved, by this node or another.
//!
//! The main thread is never confined. So its cores are those that the operator has given the node.

use std::collections::BTreeSet;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::getpid;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

use super::demand::ThreadTimes;
use crate::limits::{CORE_REVIEW, MAX_CORE_WAIT_SHARE};
use crate::runtime::stopwatch::thread_time;

/// Whoever changes a thread's cores holds this lock meanwhile.
static LAYOUT: Mutex<Layout> = Mutex::new(Layout {
    pinned: Vec::new(),
    reserved: Vec::new(),
    followers: Vec::new(),
    replicator_core: None,
    is_stale: false,
});

struct Layout {
    pinned: Vec<Pid>,
    /// The cores that every other thread is kept off.
    reserved: Vec<usize>,
    /// The threads that share the replicator's core while few others are left.
    followers: Vec<Pid>,
    replicator_core: Option<usize>,
    /// Whether a core has been given up since the other threads were last confined.
    is_stale: bool,
}

/// Keeps the present thread on one core, until it is dropped.
pub(super) struct Pinned {
    thread: Pid,
    core: usize,
    /// When it was last asked whether it is crowded out, and its [`run_queue_time`] then.
    measured: (Instant, Duration),
    /// The thread's own clock, when its time was last taken.
    had_run: Duration,
}

/// Keeps every node of the machine from taking a core, until it is dropped.
/// It is an abstract socket's name, which needs no file and ends with its process.
pub(super) struct Reservation {
    _name: UnixDatagram,
}

/// The cores that the node has been given.
pub(super) fn allowed() -> Vec<usize> {
    cores_of(getpid())
}

/// A new thread begins with the cores of the one that started it, which may be pinned.
pub(crate) fn leave_reserved_cores() {
    let layout = LAYOUT.lock();
    confine(gettid(), &layout.shared_cores());
}

/// From now on the present thread runs on the replicator's core, whenever the keeper says so.
pub(crate) fn follow_replicator() {
    LAYOUT.lock().followers.push(gettid());
}

/// Keeps every thread that is not pinned off these cores, and lets it back onto all others.
pub(super) fn keep_threads_off(reserved: &[usize], replicator_core: Option<usize>) {
    let mut layout = LAYOUT.lock();
    if !std::mem::take(&mut layout.is_stale)
        && layout.reserved == reserved
        && layout.replicator_core == replicator_core
    {
        return;
    }
    (layout.reserved, layout.replicator_core) = (reserved.to_vec(), replicator_core);
    let cores = layout.shared_cores();
    for thread in threads() {
        if let Some(core) = replicator_core.filter(|_| layout.followers.contains(&thread)) {
            confine(thread, &[core]);
        } else if thread != getpid() && !layout.pinned.contains(&thread) {
            confine(thread, &cores);
        }
    }
}

pub(super) fn unpinned_threads() -> Vec<Pid> {
    let pinned = LAYOUT.lock().pinned.clone();
    threads().filter(|it| !pinned.contains(it)).collect()
}

/// Whether they are the same, or hardware threads of one physical core.
pub(super) fn are_siblings(core: usize, other: usize) -> bool {
    name_of(core) == name_of(other)
}

/// How many of these are hardware threads of each physical core, rounded up.
pub(super) fn threads_per_core(cores: &[usize]) -> usize {
    let physical = BTreeSet::from_iter(cores.iter().map(|&it| name_of(it)));
    cores.len().div_ceil(physical.len().max(1))
}

/// Whether the node may use less processor time than its cores have. Polling would use that up for nothing.
pub(super) fn is_under_quota() -> bool {
    let (layout, allowed) = (LAYOUT.lock(), allowed());
    // The standard library gives the lesser of the quota and the present thread's cores.
    confine(gettid(), &allowed);
    let usable = std::thread::available_parallelism().map_or(0, usize::from);
    confine(gettid(), &layout.shared_cores());
    usable < allowed.len()
}

impl Layout {
    fn shared_cores(&self) -> Vec<usize> {
        let mut cores = allowed();
        cores.retain(|it| !self.reserved.contains(it));
        if cores.is_empty() { allowed() } else { cores }
    }
}

impl Pinned {
    pub(super) fn to(core: usize) -> Option<Self> {
        let (mut layout, thread) = (LAYOUT.lock(), gettid());
        confine(thread, &[core]).then(|| {
            layout.pinned.push(thread);
            Self {
                thread,
                core,
                measured: (Instant::now(), run_queue_time()),
                had_run: thread_time(),
            }
        })
    }

    pub(super) fn core(&self) -> usize {
        self.core
    }

    /// The processor time that the thread has had on its core since this was last asked.
    pub(super) fn take_time(&mut self) -> Duration {
        let had_run = std::mem::replace(&mut self.had_run, thread_time());
        self.had_run.saturating_sub(had_run)
    }

    /// Whether the thread has waited for its core for too much of the time since this was last asked.
    pub(super) fn is_crowded_out(&mut self) -> bool {
        // Moving to the core may have been most of a shorter time.
        if self.measured.0.elapsed() < CORE_REVIEW / 2 {
            return false;
        }
        let (then, had_waited) =
            std::mem::replace(&mut self.measured, (Instant::now(), run_queue_time()));
        let (now, has_waited) = self.measured;
        has_waited.saturating_sub(had_waited) > (now - then).mul_f64(MAX_CORE_WAIT_SHARE)
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        let mut layout = LAYOUT.lock();
        layout.pinned.retain(|&it| it != self.thread);
        // The thread may stay where it is, since the shared cores may be full.
        layout.reserved.retain(|&it| it != self.core);
        layout.is_stale = true;
        confine(self.thread, &layout.shared_cores());
    }
}

impl Reservation {
    /// `None` if the core is already reserved, by this process or any other.
    pub(super) fn of(core: usize) -> Option<Self> {
        Self::named(&name_of(core))
    }

    pub(super) fn exists(core: usize) -> bool {
        Self::is_name_taken(&name_of(core))
    }

    fn named(name: &str) -> Option<Self> {
        let _name = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name).ok()?).ok()?;
        Some(Self { _name })
    }

    fn is_name_taken(name: &str) -> bool {
        let connect = |it: UnixDatagram| it.connect_addr(&SocketAddr::from_abstract_name(name)?);
        UnixDatagram::unbound().and_then(connect).is_ok()
    }
}

/// The hardware threads of one physical core would halve each other's speed, so they share a name.
fn name_of(core: usize) -> String {
    let path = format!("/sys/devices/system/cpu/cpu{core}/topology/thread_siblings_list");
    let siblings = std::fs::read_to_string(path).unwrap_or_default();
    let first = siblings.trim().split([',', '-']).next();
    let first = first.and_then(|it| it.parse().ok()).unwrap_or(core);
    format!("reprise-core-{first}")
}

fn run_queue_time() -> Duration {
    ThreadTimes::read("/proc/thread-self".as_ref()).waiting
}

fn threads() -> impl Iterator<Item = Pid> {
    let tasks = std::fs::read_dir("/proc/self/task").into_iter().flatten();
    tasks.filter_map(|it| Pid::from_raw(it.ok()?.file_name().to_str()?.parse().ok()?))
}

fn cores_of(thread: Pid) -> Vec<usize> {
    let set = sched_getaffinity(Some(thread)).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&it| set.is_set(it)).collect()
}

/// It fails only if the thread has ended, or if all those cores have been taken from the node.
fn confine(thread: Pid, cores: &[usize]) -> bool {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    sched_setaffinity(Some(thread), &set).is_ok()
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_core_has_one_reservation_at_a_time_which_other_nodes_can_see() {
        let random = crate::settings::random::<8>().unwrap();
        let name = format!("reprise-test-{random:x?}");

        let reservation = Reservation::named(&name).unwrap();
        assert!(Reservation::is_name_taken(&name) && Reservation::named(&name).is_none());
        drop(reservation);
        assert!(!Reservation::is_name_taken(&name));
    }

    #[test]
    fn other_threads_stay_off_a_reserved_core_even_if_its_own_thread_starts_them() {
        let all = allowed();
        let [core, _, ..] = all[..] else { return };
        let own_cores = || cores_of(gettid());
        let story = move || {
            keep_threads_off(&[core], None);
            assert_eq!(own_cores(), all[1..]);

            let pinned = Pinned::to(core).unwrap();
            let child = thread::spawn(move || {
                leave_reserved_cores();
                own_cores()
            });
            assert_eq!(child.join().unwrap(), all[1..]);
            keep_threads_off(&[], None);
            assert_eq!(own_cores(), [core]);

            drop(pinned);
            assert_eq!(own_cores(), all);

            follow_replicator();
            keep_threads_off(&[core], Some(core));
            assert_eq!(own_cores(), [core]);
            keep_threads_off(&[], None);
            assert_eq!(own_cores(), all);
        };
        thread::spawn(story).join().unwrap();
    }
}
