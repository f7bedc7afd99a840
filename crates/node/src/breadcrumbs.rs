//! What a process knows of how the ones before it fared.

use std::sync::atomic::AtomicU64;

use reprise_types::WorldId;
use reprise_types::whereabouts::Place;

use crate::limits::ABORTS_BEFORE_QUARANTINE;

/// The shell's side of poison inputs. Neither call may block.
pub trait Breadcrumbs: Send + Sync {
    /// Where this very binary has taken the process down, once for each time. Only a fault of the
    /// thread that was executing counts: never a kill, nor another world's fault.
    fn aborts(&self) -> &[(WorldId, Place)];

    /// The furthest entry whose effects this node may have shown. It should outlive the process,
    /// and may be shared with other worlds, since too high a figure is safe.
    fn reach(&self, world: WorldId) -> &AtomicU64;
}

/// The places in a world at which the process has gone down too often to try again.
pub(crate) fn quarantines(aborts: &[(WorldId, Place)], world: WorldId) -> Vec<Place> {
    let places = aborts.iter().filter(|it| it.0 == world).map(|it| it.1);
    let count = |place| places.clone().filter(|it| *it == place).count();
    let barred = (places.clone()).filter(|&place| count(place) >= ABORTS_BEFORE_QUARANTINE);
    barred.collect()
}

pub(crate) fn quarantine_reason(place: Place) -> String {
    format!("quarantined, because {place} keeps taking the process down")
}
