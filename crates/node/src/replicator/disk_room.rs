//! How much a node's worlds may grow before its disk is too full to work. Primaries [cap](crate::commit::cap) them
//! by this as by memory, so that reads, deletes and calls that add nothing go on.

use std::sync::Arc;
use std::time::Duration;

use reprise_actor::{Effect, Pending};
use reprise_types::{Moment, WorldId};
use reprise_wal::Folder;

const MEASURE_INTERVAL: Duration = Duration::from_millis(500);
/// The log is freed a segment at a time, so it needs room for two more, and for what comes between two measurements.
const LOG_RESERVE_BYTES: u64 = 192 << 20;
/// A snapshot is written beside the one that it replaces, and its rows are packed and have no indexes.
const WORLD_BYTES_PER_SNAPSHOT_BYTE: u64 = 2;
/// A new row is in the log, and then in a snapshot too.
const DISK_BYTES_PER_NEW_BYTE: u64 = 2;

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

    pub(crate) fn for_growth(&self, largest_world_bytes: u64) -> u64 {
        let reserve = LOG_RESERVE_BYTES + largest_world_bytes / WORLD_BYTES_PER_SNAPSHOT_BYTE;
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
        let room = |free_bytes| DiskRoom {
            free_bytes,
            ..DiskRoom::default()
        };

        assert_eq!(room(None).for_growth(GB), u64::MAX);
        assert_eq!(room(Some(LOG_RESERVE_BYTES)).for_growth(0), 0);
        assert_eq!(
            room(Some(LOG_RESERVE_BYTES + 3 * GB)).for_growth(2 * GB),
            GB
        );
        assert_eq!(room(Some(LOG_RESERVE_BYTES + 3 * GB)).for_growth(6 * GB), 0);
    }
}
