//! A new copy's replay is background work, on a node that has many played worlds.
//!
//! Each new copy must run the log since its snapshot, which is up to a minute of its world's work. A repair makes
//! dozens at once, and at full speed they took the processors from the players. So they replay in slices, and
//! together take a share of one core. No copy is held back for long, since its world is short of a voter meanwhile.

use std::time::Duration;

use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};

use super::delivery::Delivery;
use crate::host::context::Context;
use crate::limits::{CATCH_UP_GRACE_DIVISOR, CATCH_UP_SLICE_ENTRIES};

#[derive(Default)]
pub(crate) struct CatchUp {
    began_at: Option<Moment>,
    /// How long the executor had run for when it was given the present slice.
    measured: Option<Duration>,
    next_slice_at: Moment,
}

impl CatchUp {
    /// How much of the log a new copy may be given now, when it could run up to `through`.
    pub(crate) fn limit(
        &mut self,
        through: LogIndex,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) -> LogIndex {
        let (now, delivered, progress) = (context.now(), delivery.delivered(), delivery.progress());
        let slice_end = LogIndex(delivered.0 + CATCH_UP_SLICE_ENTRIES);
        if !delivery.is_running() || through <= slice_end {
            return through;
        }
        let longest = context.tuning().repair_grace / CATCH_UP_GRACE_DIVISOR;
        if context.has_come(*self.began_at.get_or_insert(now) + longest) {
            return through;
        } else if progress.index < delivered {
            return delivered;
        }
        if let Some(before) = self.measured.take() {
            let cost = progress.effort.measured.saturating_sub(before);
            self.next_slice_at = context.shard.common().replay_share.pay(cost, now);
        }
        if !context.has_come(self.next_slice_at) {
            return delivered;
        }
        reached("node: a new copy replays in slices");
        self.measured = Some(progress.effort.measured);
        slice_end
    }
}
