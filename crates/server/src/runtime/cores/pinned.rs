//! Keeps the present thread on one core, and other nodes' threads from choosing the same.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

use crate::runtime::stopwatch::thread_time;

/// The thread may move again once this is dropped.
pub(super) struct Pinned {
    thread: Pid,
    allowed: Vec<usize>,
    /// The time, and the thread's own, when its share was last taken.
    measured: (Instant, Duration),
    _lock: UnixDatagram,
}

/// The cores that the present thread may run on.
pub(super) fn allowed() -> Vec<usize> {
    let set = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&it| set.is_set(it)).collect()
}

impl Pinned {
    /// `None` if another world has the core, in this process or any other.
    pub(super) fn to(core: usize) -> Option<Self> {
        Self::with_lock(core, &format!("reprise-core-{}", first_sibling(core)))
    }

    /// The lock is an abstract socket's name, which needs no file and ends with its process.
    fn with_lock(core: usize, name: &str) -> Option<Self> {
        let name = SocketAddr::from_abstract_name(name).ok()?;
        let pinned = Self {
            _lock: UnixDatagram::bind_addr(&name).ok()?,
            thread: gettid(),
            allowed: allowed(),
            measured: (Instant::now(), thread_time()),
        };
        pinned.confine_to(&[core]).ok().map(|()| pinned)
    }

    /// Where the thread could run before.
    pub(super) fn allowed(&self) -> &[usize] {
        &self.allowed
    }

    /// The share of the time since this was last asked that the thread has had its core for.
    pub(super) fn take_share(&mut self) -> f64 {
        let (then, had_run) =
            std::mem::replace(&mut self.measured, (Instant::now(), thread_time()));
        (self.measured.1.saturating_sub(had_run)).div_duration_f64(self.measured.0 - then)
    }

    fn confine_to(&self, cores: &[usize]) -> rustix::io::Result<()> {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        sched_setaffinity(Some(self.thread), &set)
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        // It fails only if all those cores have been taken away, and then the system has moved it.
        _ = self.confine_to(&self.allowed);
    }
}

/// The hardware threads of one physical core would halve each other's speed, so they share a lock.
fn first_sibling(core: usize) -> usize {
    let path = format!("/sys/devices/system/cpu/cpu{core}/topology/thread_siblings_list");
    let siblings = std::fs::read_to_string(path).unwrap_or_default();
    let first = siblings.trim().split([',', '-']).next();
    first.and_then(|it| it.parse().ok()).unwrap_or(core)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_core_has_one_thread_at_a_time_which_is_free_again_afterwards() {
        let name = format!(
            "reprise-test-{:x?}",
            crate::settings::random::<8>().unwrap()
        );
        let before = allowed();
        let core = before[0];

        let pinned = Pinned::with_lock(core, &name).unwrap();
        assert_eq!(allowed(), [core]);
        assert!(Pinned::with_lock(core, &name).is_none());

        drop(pinned);
        assert_eq!(allowed(), before);
    }
}
