//! Whether the threads that players wait for need more of the shared cores. A snapshot can fill any
//! number of cores, so their being full does not show that.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use super::affinity;
use crate::limits::PRESSING_THREAD_SHARE;

/// The threads that make do with what is left.
const BACKGROUND: [&str; 3] = ["job", "heap", "archive"];

/// How long a thread has run, and how long it has been ready to while another had its core.
/// Both are zero if the kernel does not say.
pub(super) struct ThreadTimes {
    running: Duration,
    pub(super) waiting: Duration,
}

/// How long each foreground thread on the shared cores had wanted a core, at some moment.
pub(super) struct Demand {
    at: Instant,
    by_thread: BTreeMap<i32, Duration>,
}

impl ThreadTimes {
    /// The folder is the thread's, under `/proc`.
    pub(super) fn read(folder: &Path) -> Self {
        let text = std::fs::read_to_string(folder.join("schedstat")).unwrap_or_default();
        let mut times = (text.split(' ')).map_while(|it| it.parse().ok().map(Duration::from_nanos));
        Self {
            running: times.next().unwrap_or_default(),
            waiting: times.next().unwrap_or_default(),
        }
    }
}

impl Demand {
    pub(super) fn read() -> Self {
        let of_thread = |thread: i32| {
            let folder = Path::new("/proc/self/task").join(thread.to_string());
            let name = std::fs::read_to_string(folder.join("comm")).ok()?;
            let times = (!BACKGROUND.contains(&name.trim())).then(|| ThreadTimes::read(&folder))?;
            Some((thread, times.running + times.waiting))
        };
        let threads = affinity::unpinned_threads().into_iter();
        Self {
            at: Instant::now(),
            by_thread: (threads.filter_map(|it| of_thread(it.as_raw_nonzero().get()))).collect(),
        }
    }

    /// Whether any of them has wanted a core for much of the time since `earlier`.
    pub(super) fn is_pressing_since(&self, earlier: &Self) -> bool {
        let least = (self.at - earlier.at).mul_f64(PRESSING_THREAD_SHARE);
        let is_pressing = |(thread, time): (&i32, &Duration)| {
            (earlier.by_thread.get(thread)).is_some_and(|&before| *time > before + least)
        };
        self.by_thread.iter().any(is_pressing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_threads_of_jobs_are_not_counted() {
        let is_counted = |name: &str| {
            let look = || {
                let own = rustix::thread::gettid().as_raw_nonzero().get();
                Demand::read().by_thread.contains_key(&own)
            };
            let builder = std::thread::Builder::new().name(name.to_owned());
            builder.spawn(look).unwrap().join().unwrap()
        };
        assert_eq!(["http", "job"].map(is_counted), [true, false]);
    }

    #[test]
    fn one_thread_that_often_wants_a_core_is_pressing_and_many_that_seldom_do_are_not() {
        let start = Instant::now();
        let after = |seconds, wanted_ms: [u64; 3]| Demand {
            at: start + Duration::from_secs(seconds),
            by_thread: (1..).zip(wanted_ms.map(Duration::from_millis)).collect(),
        };
        assert!(after(1, [0, 800, 0]).is_pressing_since(&after(0, [0; 3])));
        assert!(!after(1, [200; 3]).is_pressing_since(&after(0, [0; 3])));
    }
}
