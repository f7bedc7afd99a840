//! Where the world's time stood at each hour of the cluster's [steady time](reprise_directory::steady_time).
//!
//! Webhooks' ids are kept in order of the world's time, and these marks say which of them have had their days. The
//! marks are one row among the receipts. A restore leaves that behind, since another cluster has another steady time,
//! and the ids then begin their days again.

use std::time::Duration;

use reprise_types::{Identity, Timestamp, wire};

use super::retention::{NEVER, STEADY_MARKS};
use super::{KeyedReceipt, Keys};
use crate::limits::{DELIVERY_LIFETIME, STEADY_MARK_INTERVAL};

/// A steady time, and a time of the world's that came no later. Only the first of a world's marks can have aged.
type Mark = (Duration, Timestamp);

impl Keys {
    /// Notes that the steady time is `steady` at the world's time `now`.
    pub(crate) fn mark_steady_time(&mut self, steady: Duration, now: Timestamp) {
        let mut marks = self.steady_marks();
        // One node's directory may be a little behind another's, and an accepted loss may take it back.
        let steady = marks.last().map_or(steady, |it| it.0.max(steady));
        let interval = |time: Duration| time.as_secs() / STEADY_MARK_INTERVAL.as_secs();
        marks.pop_if(|it| interval(it.0) == interval(steady));
        marks.push((steady, now));
        marks.drain(..count_aged(&marks).saturating_sub(1));

        let row = KeyedReceipt::holding(&wire::encode(&marks));
        self.keep(Identity::WORLD, STEADY_MARKS, NEVER, &row);
    }

    /// The latest time of the world's since which a delivery's whole lifetime is known to have passed.
    pub(crate) fn aged_through(&self) -> Option<Timestamp> {
        let marks = self.steady_marks();
        Some(marks[..count_aged(&marks)].last()?.1)
    }

    fn steady_marks(&self) -> Vec<Mark> {
        let row = self.bytes(Identity::WORLD, STEADY_MARKS);
        row.and_then(|it| wire::decode(&it).ok())
            .unwrap_or_default()
    }
}

/// The directory adds to its steady time only now and then, for which one interval is to spare.
fn count_aged(marks: &[Mark]) -> usize {
    let newest = marks.last().map_or(Duration::ZERO, |it| it.0);
    marks.partition_point(|it| newest - it.0 >= DELIVERY_LIFETIME + STEADY_MARK_INTERVAL)
}
