//! When sleeping copies may wake for upkeep that all of a node's copies may have at once.
//!
//! No one waits for it, and each waking wakes the world's other copies too. Wakings that come faster than they end pile
//! up, and take the time of the played worlds. So a node that is short of time lets few through.

use reprise_types::Moment;

use crate::limits::{LATE_UPKEEP_WAKE_GAP, UPKEEP_WAKE_GAP};

pub(crate) struct UpkeepTurns {
    /// The first moment that no copy has booked.
    free_at: Moment,
    /// When a copy may next wake though the node is late.
    late_at: Moment,
}

impl UpkeepTurns {
    pub(crate) fn new(now: Moment) -> Self {
        Self {
            free_at: now,
            late_at: now,
        }
    }

    pub(crate) fn book(&mut self, now: Moment) -> Moment {
        let turn = self.free_at.max(now);
        self.free_at = turn + UPKEEP_WAKE_GAP;
        turn
    }

    /// Whether a copy whose turn has come may take it. If not, it books another.
    pub(crate) fn take(&mut self, is_node_late: bool, now: Moment) -> bool {
        let may_wake = !is_node_late || now >= self.late_at;
        if may_wake {
            self.late_at = now + LATE_UPKEEP_WAKE_GAP;
        }
        may_wake
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_late_wakes_a_tenth_as_many_and_never_none() {
        let woken_in_a_second = |is_late| {
            let mut turns = UpkeepTurns::new(Moment(0));
            let booked = Vec::from_iter((0..50).map(|_| turns.book(Moment(0))));
            let woken = booked.into_iter().filter(|&it| turns.take(is_late, it));
            woken.count()
        };
        assert_eq!([false, true].map(woken_in_a_second), [50, 5]);
    }
}
