//! Whether a node that is batching has idle cores, which it uses before it makes any watcher wait.
//!
//! Its threads cannot tell that by their own loads: one may be full while most cores idle, and other processes may
//! fill cores that the node hardly uses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use reprise_node::WaitingWrites;

#[cfg(target_os = "linux")]
use super::{affinity, idle::IdleTimes};
use crate::limits::{CORE_REVIEW, HEADROOM_SHARE, HEADROOM_TO_KEEP};

/// The clocks that say how busy the node's cores have been.
struct Reading {
    at: Instant,
    process_time: Option<Duration>,
    #[cfg(target_os = "linux")]
    idle_times: IdleTimes,
}

/// Keeps [`WaitingWrites::has_idle_cores`] up to date.
pub(crate) async fn keep_measuring(node: Arc<WaitingWrites>) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as f64;
    let mut earlier = None;
    loop {
        let reading = node.is_batching().then(Reading::take);
        let idle =
            (reading.as_ref().zip(earlier)).map(|(it, earlier)| it.idle_since(&earlier, cores));
        node.set_idle_cores(idle.is_none_or(|it| is_enough(it, cores, node.has_idle_cores())));
        earlier = reading;
        tokio::time::sleep(CORE_REVIEW).await;
    }
}

/// Less than a core is no use to another thread. Using the room takes some of it, so less is enough to go on.
fn is_enough(idle: f64, cores: f64, was_enough: bool) -> bool {
    let needed = (cores * HEADROOM_SHARE).max(1.0);
    idle >= needed * if was_enough { HEADROOM_TO_KEEP } else { 1.0 }
}

impl Reading {
    fn take() -> Self {
        Self {
            at: Instant::now(),
            process_time: reprise_os::clock::process_time(),
            #[cfg(target_os = "linux")]
            idle_times: IdleTimes::read(),
        }
    }

    /// A quota may allow the node fewer `cores` than the machine has idle.
    fn idle_since(&self, earlier: &Self, cores: f64) -> f64 {
        let used = (self.process_time.zip(earlier.process_time)).map_or(0.0, |(now, then)| {
            (now.saturating_sub(then)).div_duration_f64(self.at - earlier.at)
        });
        let unused = cores - used;
        #[cfg(target_os = "linux")]
        let unused =
            unused.min((self.idle_times.since(&earlier.idle_times)).total(&affinity::allowed()));
        unused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_a_core_and_a_fifth_of_them_all_to_begin_and_less_to_go_on() {
        assert!(is_enough(2.5, 6.0, false) && is_enough(1.0, 2.0, false));
        assert!(!is_enough(0.9, 2.0, false) && !is_enough(5.0, 32.0, false));
        assert!(is_enough(0.9, 2.0, true) && is_enough(5.0, 32.0, true));
        assert!(!is_enough(0.5, 2.0, true) && !is_enough(3.0, 32.0, true));
    }
}
