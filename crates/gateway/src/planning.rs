//! Sharing the gateway's thread between planning queries and all else.
//!
//! A query is planned before anyone knows what it will read, and one frame may hold a second of that
//! work. So each turn plans only so much. The rest waits, and whoever has least left goes first: an
//! ordinary request is not held up by a flood of large ones, and few of those are ever half planned.

use std::collections::BTreeSet;

use reprise_actor::Ticket;
use reprise_types::probe::reached;

use super::Gateway;
use crate::limits::{
    PLAN_BYTES_PER_WORK, PLANNING_WORK_PER_QUERY, SHORT_QUERY_BYTES, UNKNOWN_PLAN_BYTES,
};

#[derive(Default)]
pub(super) struct Planning {
    /// The work that the present turn may still do.
    left: usize,
    /// Connections and errands, by the work that they have left.
    waiting: BTreeSet<(usize, Ticket)>,
}

/// What planning a text of this length counts as, before the size of its plan is known.
pub(super) fn work_for(text_bytes: usize) -> usize {
    PLANNING_WORK_PER_QUERY + text_bytes.saturating_sub(SHORT_QUERY_BYTES)
}

impl Planning {
    pub(super) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Pays for one query, unless the turn is used up.
    pub(super) fn begin(&mut self, work: usize) -> bool {
        let has_time = self.left > 0;
        self.left = self.left.saturating_sub(work);
        has_time
    }

    /// Pays for what its text brought in. One that failed may have got as far as any.
    pub(super) fn end(&mut self, footprint: Option<usize>) {
        let work = footprint.unwrap_or(UNKNOWN_PLAN_BYTES) / PLAN_BYTES_PER_WORK;
        self.left = self.left.saturating_sub(work);
    }

    pub(super) fn wait(&mut self, ticket: Ticket, work_left: usize) {
        reached("node: planning waits for a later turn");
        self.waiting.insert((work_left, ticket));
    }
}

impl Gateway {
    pub(super) fn resume_planning(&mut self) {
        self.planning.left = self.process.config.tuning.planning_work;
        while self.planning.left > 0
            && let Some((_, ticket)) = self.planning.waiting.pop_first()
        {
            match self.slot_of(ticket) {
                Some(slot) => self.plan_view_change(slot),
                None => self.proceed_with(ticket),
            }
        }
    }
}
