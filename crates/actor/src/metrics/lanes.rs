//! The figures of the lanes that a copy's live queries are divided among.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use reprise_metrics::{Count, Family, Page, lock};

use crate::ViewActorId;

const LANES: Family = Family(
    "reprise_world_view_lanes",
    "The further threads that live queries are divided among.",
);
const WATCHERS: Family = Family(
    "reprise_world_lane_watchers",
    "The connections in those lanes, by whether they are `paced`.",
);
const BUSY: Family = Family(
    "reprise_world_views_busy_seconds_total",
    "The processor time that following live queries has taken, on all threads.",
);

/// Where a copy's view actors keep their figures.
#[derive(Default)]
pub struct LaneMeter {
    by_actor: Mutex<BTreeMap<ViewActorId, LaneUse>>,
    busy_us: Count,
}

/// One view actor's lanes.
#[derive(Clone, Copy, Default, PartialEq)]
#[allow(missing_docs)]
pub struct LaneUse {
    pub lanes: u64,
    pub unpaced_watchers: u64,
    pub paced_watchers: u64,
}

impl LaneMeter {
    /// Notes what lanes a view actor has.
    pub fn set(&self, actor: ViewActorId, lanes: LaneUse) {
        lock(&self.by_actor).insert(actor, lanes);
    }

    /// Counts time that was spent on watchers.
    pub fn add_time(&self, time: Duration) {
        self.busy_us.add(time.as_micros() as u64);
    }

    pub(super) fn write(&self, world: &str, page: &mut Page) {
        let (world, by_actor) = (("world", world), lock(&self.by_actor).clone());
        let sum = |part: fn(&LaneUse) -> u64| by_actor.values().map(part).sum::<u64>();
        page.add(LANES, &[world], sum(|it| it.lanes));
        page.add(
            WATCHERS,
            &[world, ("paced", "false")],
            sum(|it| it.unpaced_watchers),
        );
        page.add(
            WATCHERS,
            &[world, ("paced", "true")],
            sum(|it| it.paced_watchers),
        );
        page.add_micros(BUSY, &[world], self.busy_us.get());
    }
}
