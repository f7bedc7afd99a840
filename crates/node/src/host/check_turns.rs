//! The turns that sleeping copies take to check their snapshots, so that they never fill the threads that load worlds for players.

use std::sync::Arc;

use reprise_types::Moment;

use crate::limits::{MAX_SNAPSHOT_CHECKS, SNAPSHOT_CHECK_GAP};

pub(crate) struct CheckTurns {
    next_at: Moment,
    /// Held by each job that is under way.
    jobs: Arc<()>,
}

impl CheckTurns {
    pub(crate) fn new(now: Moment) -> Self {
        Self {
            next_at: now,
            jobs: Arc::default(),
        }
    }

    /// Takes the first free turn, and says when that is.
    pub(crate) fn book(&mut self, now: Moment) -> Moment {
        let turn = self.next_at.max(now);
        self.next_at = turn + SNAPSHOT_CHECK_GAP;
        turn
    }

    /// What a job must hold while it works, unless too many are under way.
    pub(crate) fn begin_job(&self) -> Option<Arc<()>> {
        (Arc::strong_count(&self.jobs) <= MAX_SNAPSHOT_CHECKS).then(|| self.jobs.clone())
    }
}
