//! What a copy takes of its node's memory and disk. The node keeps these side by side, and adds them up many times a
//! second without touching the copies.

use reprise_actor::metrics::MemoryUse;
use reprise_types::{Identity, Moment};

use super::WorldCopy;
use crate::host::DiskNeed;
use crate::host::load_queue::Claim;

pub(crate) struct Footprint {
    /// As if it were in use.
    claim: Claim,
    unused_from: Option<Moment>,
    pub memory: MemoryUse,
    /// What it gives back if the node is short.
    pub spare_bytes: u64,
    pub failed_timer_bytes: u64,
    /// The parts of each administrator's imports.
    pub staged_bytes: Vec<(Identity, u64)>,
    pub disk: DiskNeed,
    pub is_heavy: bool,
}

impl Footprint {
    pub(crate) fn claim(&self, now: Moment) -> Claim {
        match self.claim {
            Claim::InUse(bytes) if self.unused_from.is_some_and(|it| it <= now) => {
                Claim::Unused(bytes)
            }
            claim => claim,
        }
    }
}

impl WorldCopy {
    pub(crate) fn footprint(&self) -> Footprint {
        let progress = self.delivery.progress();
        let loaded_bytes = progress.bytes * u64::from(self.delivery.is_running());
        Footprint {
            claim: self.claim(),
            unused_from: self.sleep.unused_from(),
            memory: self.memory_use(),
            spare_bytes: progress.spare_memory_bytes,
            failed_timer_bytes: progress.failed_timer_bytes,
            staged_bytes: progress.staged_bytes.clone(),
            disk: self.state_manager.disk_need(loaded_bytes),
            is_heavy: self.is_heavy(),
        }
    }
}
