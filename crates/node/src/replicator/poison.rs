//! Quarantine: an input that has taken the process down is not tried again by the same binary.

use reprise_types::LogIndex;
use reprise_types::probe::{planted, reached};
use reprise_types::whereabouts::Place;

use super::delivery::Delivery;
use super::keeper::Keeper;
use super::turn::Turn;
use crate::breadcrumbs::quarantines;

pub(super) struct Poison {
    quarantines: Vec<Place>,
}

impl Poison {
    pub(super) fn new(turn: &Turn<'_>) -> Self {
        let mut quarantines = quarantines(turn.host.process.breadcrumbs.aborts(), turn.world);
        quarantines.retain(|_| !planted("skip-quarantine"));
        Self { quarantines }
    }

    /// Stops a copy that has come up to such an input. Returns the last entry that may be executed.
    pub(super) fn advance(
        &self,
        commit: LogIndex,
        keeper: &mut Keeper,
        delivery: &mut Delivery,
        turn: &mut Turn<'_>,
    ) -> LogIndex {
        let ahead = (self.quarantines.iter()).filter(|it| it.entry > delivery.delivered());
        let Some(&place) = ahead.min_by_key(|it| it.entry) else {
            return commit;
        };
        let before = LogIndex(place.entry.0 - 1);
        if delivery.is_running() && delivery.progress().index == before {
            reached("node: a copy is quarantined");
            keeper.quarantine(place, delivery, turn);
        }
        commit.min(before)
    }
}
