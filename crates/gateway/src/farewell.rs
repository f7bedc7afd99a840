//! Sending clients elsewhere one by one, when this node is about to stop.
//!
//! Until its turn comes, each is served as usual. Sent all at once, they would queue at the other
//! nodes, and the last would wait for all the rest.

use std::time::Duration;

use reprise_types::{Error, Moment};

use super::Gateway;
use crate::limits::{FAREWELL_GAP, MAX_FAREWELL_TIME};

pub(super) struct Farewell {
    pub reason: Error,
    /// When the next client is to go. `None` once all have gone.
    pub next_at: Option<Moment>,
    gap: Duration,
}

impl Gateway {
    pub(super) fn begin_farewell(&mut self, reason: &Error) {
        let gap = MAX_FAREWELL_TIME / self.connections.len().max(1) as u32;
        self.farewell.get_or_insert_with(|| Farewell {
            reason: reason.clone(),
            next_at: Some(self.now),
            gap: gap.min(FAREWELL_GAP),
        });
    }

    pub(super) fn bid_farewell(&mut self) {
        while let Some(farewell) = &mut self.farewell
            && let Some(at) = farewell.next_at.take_if(|at| *at <= self.now)
            && let Some((slot, _)) = self.connections.iter().next()
        {
            farewell.next_at = Some(at + farewell.gap);
            let reason = farewell.reason.clone();
            self.close(slot, reason);
        }
    }
}
