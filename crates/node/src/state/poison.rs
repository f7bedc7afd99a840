//! A copy's part in dealing with an input that trips a fault in our own code. One that has taken the
//! process down is not tried again by the same binary, and a copy that has stopped says what to do.

use reprise_actor::quarantines;
use reprise_replication::Group;
use reprise_types::probe::{planted, reached};
use reprise_types::whereabouts::{Place, Stop};
use reprise_types::{LogIndex, WorldId};

use super::Keeper;
use super::fence::Fence;
use crate::commit::delivery::Delivery;
use crate::replicator::turn::Turn;

pub(crate) struct Poison {
    quarantines: Vec<Place>,
}

impl Poison {
    pub(crate) fn new(turn: &Turn<'_>) -> Self {
        let mut quarantines = quarantines(turn.host.process.breadcrumbs.aborts(), turn.world);
        quarantines.retain(|_| !planted("skip-quarantine"));
        Self { quarantines }
    }

    /// Stops a copy that has come up to such an input. Returns the last entry that may be executed.
    pub(crate) fn advance(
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

/// The input that the copy has stopped at, if it has, in the terms that `reprise rewind` goes by.
pub(crate) fn stop(keeper: &Keeper, fence: &Fence, group: &Group, turn: &Turn<'_>) -> Option<Stop> {
    let (Place { entry, position }, world) = (keeper.stopped_at()?, turn.world);
    Some(Stop {
        world,
        entry,
        epoch: group.log().at(entry)?.epoch,
        position: position?,
        may_have_run: turn
            .host
            .process
            .breadcrumbs
            .reach(world)
            .may_have_run(world, entry),
        is_fenced: fence.holds(group),
    })
}

/// What follows the reason in a stopped copy's refusals. The directory cannot be rewound.
pub(crate) fn advice(stop: Option<Stop>, turn: &Turn<'_>) -> String {
    let Some(stop) = stop.filter(|it| it.world != WorldId::DIRECTORY) else {
        return String::new();
    };
    let listed = turn.host.listing.name_and_life(stop.world);
    let name = listed.as_ref().map_or("NAME", |(name, _)| name);
    format!(
        "; if every copy has, install a fixed binary, or run `reprise rewind --world {name} \
         --data DIR` with any voter's data folder"
    )
}
