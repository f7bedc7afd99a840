//! A copy's part in dealing with an input that trips a fault in our own code. One that has taken the
//! process down is not tried again by the same binary, and a copy that has stopped says what to do.

use reprise_actor::quarantines;
use reprise_replication::Group;
use reprise_types::probe::{planted, reached};
use reprise_types::whereabouts::{Place, Stop};
use reprise_types::{LogIndex, WorldId};

use super::StateManager;
use super::fence::Fence;
use crate::commit::delivery::Delivery;
use crate::host::context::Context;

pub(crate) struct Poison {
    quarantines: Vec<Place>,
}

impl Poison {
    pub(crate) fn new(context: &Context<'_>) -> Self {
        let mut quarantines =
            quarantines(context.host.process.crash_record.aborts(), context.world);
        quarantines.retain(|_| !planted("skip-quarantine"));
        Self { quarantines }
    }

    /// Stops a copy that has come up to such an input. Returns the last entry that may be executed.
    pub(crate) fn advance(
        &self,
        commit: LogIndex,
        state_manager: &mut StateManager,
        delivery: &mut Delivery,
        context: &mut Context<'_>,
    ) -> LogIndex {
        let ahead = (self.quarantines.iter()).filter(|it| it.entry > delivery.delivered());
        let Some(&place) = ahead.min_by_key(|it| it.entry) else {
            return commit;
        };
        let before = LogIndex(place.entry.0 - 1);
        if delivery.is_running() && delivery.progress().index == before {
            reached("node: a copy is quarantined");
            state_manager.quarantine(place, delivery, context);
        }
        commit.min(before)
    }
}

/// The input that the copy has stopped at, if it has, in the terms that `reprise rewind` goes by.
pub(crate) fn stop(
    state_manager: &StateManager,
    fence: &Fence,
    group: &Group,
    context: &Context<'_>,
) -> Option<Stop> {
    let (Place { entry, position }, world) = (state_manager.stopped_at()?, context.world);
    Some(Stop {
        world,
        entry,
        epoch: group.log().at(entry)?.epoch,
        position: position?,
        may_have_run: context
            .host
            .process
            .crash_record
            .reach(world)
            .may_have_run(world, entry),
        is_fenced: fence.holds(group),
    })
}

/// What follows the reason in a stopped copy's refusals. The directory cannot be rewound.
pub(crate) fn advice(stop: Option<Stop>, context: &Context<'_>) -> String {
    let Some(stop) = stop.filter(|it| it.world != WorldId::DIRECTORY) else {
        return String::new();
    };
    let listed = context.host.directory.name_and_life(stop.world);
    let name = listed.as_ref().map_or("NAME", |(name, _)| name);
    format!(
        "; if every copy has, install a fixed binary, or run `reprise rewind --world {name} \
         --data DIR` with any voter's data folder"
    )
}
