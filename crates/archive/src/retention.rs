//! What an archive keeps, and removing the rest without a lock.
//!
//! Age is counted back from the newest snapshot, so the archive of a world that has stopped never
//! dwindles. The *floor* is the newest snapshot that is at least as old as the retention. It stays,
//! with everything after it.
//!
//! Packs go a whole period at a time, once that ended before the floor. So a node that is uploading
//! meanwhile can lose only pieces of a snapshot that has already expired.

use std::time::Duration;

use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Timestamp};

use crate::error::at;
use crate::limits::PERIODS_PER_RETENTION;
use crate::names::{PACKS, Period, PieceName};
use crate::{Archive, Result};

/// How much of the past to keep, and how quick to make it to reach.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// The least time between two archived snapshots.
    pub snapshot_interval: Duration,
    /// How far back it must be possible to restore.
    pub retention: Duration,
}

impl Policy {
    pub(crate) fn period_of(self, time: Timestamp) -> Period {
        let span = (self.retention / PERIODS_PER_RETENTION).as_micros();
        let span = i64::try_from(span).unwrap_or(i64::MAX).max(1);
        Period(Timestamp(
            time.0.saturating_add(span - time.0.rem_euclid(span)),
        ))
    }
}

impl Archive {
    /// Manifests go first, so that whatever is listed can be restored wherever this is cut short.
    pub(crate) fn prune(&self, policy: Policy) -> Result<()> {
        let snapshots = self.snapshots()?;
        let horizon = snapshots.last().map(|it| it.time - policy.retention);
        let Some(&floor) = snapshots.iter().rfind(|it| Some(it.time) <= horizon) else {
            return Ok(());
        };
        reached("archive: the past expires");
        self.remove(snapshots.into_iter().filter(|it| it.index < floor.index))?;

        let segments = self.segments(LogIndex(0))?.into_iter();
        self.remove(
            segments.filter(|it| match planted("archive-prunes-needed-segment") {
                true => it.after <= floor.index,
                false => it.last <= floor.index,
            }),
        )?;

        let packs = self.path(PACKS);
        let folders = self.bucket.folders(&packs).map_err(at(&packs))?;
        let periods = folders.iter().filter_map(|folder| Period::parse(folder));
        for period in periods.filter(|period| period.0 <= floor.time) {
            self.remove(self.list::<PieceName>(&period.folder(), "")?.into_iter())?;
        }
        Ok(())
    }
}
