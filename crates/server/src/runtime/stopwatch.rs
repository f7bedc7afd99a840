//! Times a world's inputs, leaving out the time for which its thread was not running.
//!
//! The thread's own clock needs a system call, so it is read only after a lap that looks long.

use std::cell::Cell;
use std::time::{Duration, Instant};

use reprise_node::Stopwatch;

const LONG_LAP: Duration = Duration::from_micros(100);

thread_local! {
    /// Both clocks, when this thread's own was last read.
    static LAST_READING: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// The time for which this thread has run. It is taken to have been running if it last looked less than a long lap ago,
/// so a later answer may be less by up to that much.
pub(crate) fn thread_time() -> Duration {
    let now = Instant::now();
    match LAST_READING.get() {
        Some((then, had_run)) if now - then < LONG_LAP => had_run + (now - then),
        _ => {
            let has_run = reprise_os::clock::thread_time();
            LAST_READING.set(Some((now, has_run)));
            has_run
        }
    }
}

pub(crate) struct ThreadStopwatch {
    lap_began: Instant,
    /// Both clocks, when the thread's was last read.
    checked: (Instant, Duration),
}

impl ThreadStopwatch {
    pub(crate) fn new() -> Self {
        let now = Instant::now();
        Self {
            lap_began: now,
            checked: (now, thread_time()),
        }
    }
}

impl Stopwatch for ThreadStopwatch {
    fn start(&mut self) {
        *self = Self::new();
    }

    fn lap(&mut self, _: Duration) -> Duration {
        let now = Instant::now();
        let lap = now - std::mem::replace(&mut self.lap_began, now);
        if lap < LONG_LAP {
            return lap;
        }
        let (then, had_run) = std::mem::replace(&mut self.checked, (now, thread_time()));
        let absent = (now - then).saturating_sub(self.checked.1.saturating_sub(had_run));
        lap.saturating_sub(absent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lap_counts_the_time_spent_running_and_not_the_time_spent_waiting() {
        const SPAN: Duration = Duration::from_millis(50);
        let mut stopwatch = ThreadStopwatch::new();
        std::thread::sleep(SPAN * 4);
        assert!(stopwatch.lap(Duration::ZERO) < SPAN);

        let began = thread_time();
        while thread_time() < began + SPAN * 2 {}
        assert!(stopwatch.lap(Duration::ZERO) > SPAN);
    }
}
