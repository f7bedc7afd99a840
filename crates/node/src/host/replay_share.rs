//! The part of a core in which all of a node's new copies [catch up](crate::commit::catch_up).

use std::time::Duration;

use reprise_types::Moment;

use crate::limits::{CATCH_UP_SPACING, STRAIN_MEMORY, STRAINED_CATCH_UP_SPACING, STRAINED_WAIT};

#[derive(Default)]
pub(crate) struct ReplayShare {
    /// When the slices that have been run are paid for.
    paid_at: Moment,
    /// Until when the node counts as short of time, since a copy that serves has been kept waiting.
    strained_until: Moment,
}

impl ReplayShare {
    /// Takes note of how long a copy that serves has waited for its executor.
    pub(crate) fn observe(&mut self, behind_since: Option<Moment>, now: Moment) {
        if behind_since.is_some_and(|since| now >= since + STRAINED_WAIT) {
            self.strained_until = now + STRAIN_MEMORY;
        }
    }

    /// Returns when the copy that has run a slice may run its next. One that took very long was held up, or compiled a module.
    pub(crate) fn pay(&mut self, cost: Duration, now: Moment) -> Moment {
        let spacing = match now < self.strained_until {
            true => STRAINED_CATCH_UP_SPACING,
            false => CATCH_UP_SPACING,
        };
        self.paid_at = self.paid_at.max(now) + cost.min(STRAINED_WAIT * 2) * spacing;
        self.paid_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_copies_share_part_of_a_core_and_less_while_players_wait() {
        let at = |ms| Moment(0) + Duration::from_millis(ms);
        let (mut share, slice) = (ReplayShare::default(), Duration::from_millis(5));
        assert_eq!(
            [(); 3].map(|()| share.pay(slice, at(0))),
            [10, 20, 30].map(at)
        );

        share.observe(Some(at(99)), at(100));
        assert_eq!(share.pay(slice, at(100)), at(110));
        share.observe(Some(at(100)), at(200));
        assert_eq!(share.pay(slice, at(200)), at(250));
        assert_eq!(share.pay(slice, at(2000)), at(2010));
    }
}
