//! How long inputs take to run. The executor measures it, and the primary's scheduler uses it.

use std::time::Duration;

use reprise_types::{Identity, LogIndex};

/// Measures the real time that a world's thread spends on each input. The shell supplies it.
pub trait Stopwatch: Send {
    /// The thread begins a run of inputs.
    fn start(&mut self);

    /// The time since the last lap, or the start. A simulator makes it up from `metered`.
    fn lap(&mut self, metered: Duration) -> Duration;
}

/// What the executor saw of one input.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct Timing {
    pub elapsed: Duration,
    pub metered: Duration,
    /// A repeat is answered from its receipt, and says nothing about its reducer.
    pub has_run: bool,
    pub is_exhausted: bool,
}

/// By entry, and place in it.
pub type Timings = Vec<((LogIndex, usize), Timing)>;

/// Runs of `disconnect`, by who left. One tick may have several.
pub type DisconnectCosts = Vec<(Identity, Timing)>;
