//! How well the node's disk keeps up with the writes to its log.

use std::time::Duration;

use reprise_types::Moment;

/// A disk is far behind another when it takes this many times as long.
const FAR_BEHIND: u32 = 4;

#[derive(Default)]
pub(crate) struct DiskHealth {
    outpaced_since: Option<Moment>,
    is_stalled: bool,
    is_full: bool,
}

impl DiskHealth {
    pub(crate) fn on_full(&mut self) {
        self.is_full = true;
    }

    pub(crate) fn on_flushed(&mut self) {
        self.is_full = false;
    }

    /// Decides whether this disk has stalled: whether it has been far behind a peer's for `limit`.
    /// Slowness alone is not enough, or a stall that every node shares would cause elections.
    pub(crate) fn compare(
        &mut self,
        wait: Duration,
        best_peer: impl FnOnce() -> Option<Duration>,
        limit: Duration,
        now: Moment,
    ) {
        let is_outpaced =
            wait > limit / FAR_BEHIND && best_peer().is_some_and(|peer| wait > peer * FAR_BEHIND);
        self.outpaced_since = is_outpaced.then(|| self.outpaced_since.unwrap_or(now));
        self.is_stalled = self
            .outpaced_since
            .is_some_and(|since| now >= since + limit);
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub(crate) fn is_full(&self) -> bool {
        self.is_full
    }
}
