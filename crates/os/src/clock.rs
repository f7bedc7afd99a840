//! Clocks that the standard library lacks. Each counts from a moment of its own.

use std::time::Duration;

#[cfg(unix)]
use rustix::time::{ClockId, clock_gettime};

#[cfg(unix)]
#[inline]
fn read(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}

/// A clock that runs on while the machine sleeps. By any other, the calendar would seem to leap as it wakes.
#[inline]
pub fn steady() -> Duration {
    cfg_select! {
        target_os = "linux" => read(ClockId::Boottime),
        unix => read(ClockId::Monotonic),
        _ => {
            static START: std::sync::OnceLock<std::time::Instant> = std::sync::OnceLock::new();
            START.get_or_init(std::time::Instant::now).elapsed()
        }
    }
}

/// The time for which this thread has run. On Windows it includes the time for which the thread has waited.
#[inline]
pub fn thread_time() -> Duration {
    cfg_select! {
        unix => read(ClockId::ThreadCPUTime),
        _ => steady(),
    }
}

/// One thread's [`thread_time`], for other threads to read.
pub struct ThreadClock {
    #[cfg(target_os = "linux")]
    id: Option<libc::clockid_t>,
}

impl ThreadClock {
    /// That of this thread.
    pub fn current() -> Self {
        Self {
            #[cfg(target_os = "linux")]
            id: {
                let mut id = 0;
                // SAFETY: the thread is this one, and the call writes only the id.
                let code =
                    unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut id) };
                (code == 0).then_some(id)
            },
        }
    }

    /// Only Linux answers, and only while the thread lives.
    pub fn read(&self) -> Option<Duration> {
        cfg_select! {
            target_os = "linux" => {
                let mut time = libc::timespec::default();
                // SAFETY: the call writes only the time, and a clock that has gone is only an error.
                let code = unsafe { libc::clock_gettime(self.id?, &raw mut time) };
                (code == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
            }
            _ => None,
        }
    }
}

/// The time for which all the threads of this process have run. It is unknown on Windows.
pub fn process_time() -> Option<Duration> {
    cfg_select! {
        unix => Some(read(ClockId::ProcessCPUTime)),
        _ => None,
    }
}
