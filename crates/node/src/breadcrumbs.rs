//! What a process knows of how the ones before it fared.

use std::sync::atomic::AtomicU64;

use reprise_types::WorldId;
use reprise_types::whereabouts::Place;

/// The shell's side of poison inputs. Neither call may block.
pub trait Breadcrumbs: Send + Sync {
    /// Where this very binary has taken the process down, once for each time. Only a fault of the
    /// thread that was executing counts: never a kill, nor another world's fault.
    fn aborts(&self) -> &[(WorldId, Place)];

    /// The furthest entry whose effects this node may have shown. It should outlive the process,
    /// and may be shared with other worlds, since too high a figure is safe.
    fn reach(&self, world: WorldId) -> &AtomicU64;
}
