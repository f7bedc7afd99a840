//! How much a node's worlds may grow before its disk is too full to work. Primaries [cap](crate::commit::cap) them
//! by this as by memory, so that reads, deletes and calls that add nothing go on.

use std::sync::Arc;
use std::time::Duration;

use reprise_actor::{Effect, Pending};
use reprise_types::{Moment, WorldId};
use reprise_wal::Folder;

use crate::host::DiskNeed;

const MEASURE_INTERVAL: Duration = Duration::from_millis(500);
/// The log is freed a segment at a time, so it needs room for two more, and for what comes between two measurements.
const LOG_RESERVE_BYTES: u64 = 192 << 20;
/// A new row is in the log, and then in a snapshot too.
pub(super) const DISK_BYTES_PER_NEW_BYTE: u64 = 2;

#[derive(Default)]
pub(crate) struct DiskRoom {
    free_bytes: Option<u64>,
    measuring: Option<Pending<Option<u64>>>,
    measure_at: Moment,
}

impl DiskRoom {
    /// Asking a disk may block, so a job does.
    pub(crate) fn review(
        &mut self,
        folder: &Arc<dyn Folder>,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        if let Some(measured) = self.measuring.as_ref().and_then(Pending::take) {
            (self.free_bytes, self.measuring) = (measured, None);
        }
        if self.measuring.is_none() && now >= self.measure_at {
            let ((measuring, promise), folder) = (Pending::new(WorldId::DIRECTORY), folder.clone());
            effects.push(Effect::job("measure the disk", move || {
                promise.keep(folder.free_bytes())
            }));
            (self.measuring, self.measure_at) = (Some(measuring), now + MEASURE_INTERVAL);
        }
    }

    pub(crate) fn free_bytes(&self) -> Option<u64> {
        self.free_bytes
    }

    /// No cap refuses a reducer that rewrites rows so that they no longer compress. So room is kept for every
    /// world's rows in full, and beside them for any one world's snapshot to be written anew.
    pub(crate) fn for_growth(&self, copies: impl Iterator<Item = DiskNeed>) -> u64 {
        let (mut unsaved, mut rewrite) = (0, 0);
        for it in copies {
            rewrite = rewrite.max(it.world_bytes);
            unsaved += it.world_bytes.saturating_sub(it.snapshot_bytes);
        }
        let reserve = LOG_RESERVE_BYTES + unsaved + rewrite;
        let spare = |free: u64| free.saturating_sub(reserve) / DISK_BYTES_PER_NEW_BYTE;
        self.free_bytes.map_or(u64::MAX, spare)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_ends_while_the_log_and_the_next_snapshot_still_fit() {
        const GB: u64 = 1 << 30;
        let growth = |free_gb: Option<u64>, [world, snapshot]: [u64; 2]| {
            let room = DiskRoom {
                free_bytes: free_gb.map(|it| LOG_RESERVE_BYTES + it * GB),
                ..DiskRoom::default()
            };
            room.for_growth(std::iter::once(DiskNeed {
                world_bytes: world * GB,
                snapshot_bytes: snapshot * GB,
            }))
        };

        assert_eq!(growth(None, [1, 0]), u64::MAX);
        assert_eq!(growth(Some(0), [0, 0]), 0);
        assert_eq!(growth(Some(4), [2, 2]), GB);
        assert_eq!(growth(Some(4), [4, 4]), 0);
        assert_eq!(
            growth(Some(4), [2, 0]),
            0,
            "its rows are unsaved, or compress for now"
        );
    }
}
