//! What an archive keeps, and removing the rest without a lock.
//!
//! Age is counted back from the newest snapshot, so the archive of a world that has stopped never
//! dwindles. The *floor* is the newest snapshot that is at least as old as the retention. It stays,
//! with everything after it.
//!
//! A world's time leaps when the calendars are wrong, and that must not age the archive. So the longest wait
//! between two snapshots does not count, no other counts for more than a period, and the store's own
//! dates must agree.
//!
//! Packs go a whole period at a time, once that ended before the floor. So a node that is uploading
//! meanwhile can lose only pieces of a snapshot that has already expired.

use std::time::Duration;

use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Timestamp};

use crate::error::at;
use crate::limits::PERIODS_PER_RETENTION;
use crate::names::{PACKS, Period, PieceName, SnapshotName};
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
    /// The place of the newest snapshot that is surely as old as the retention, by the world's time.
    pub fn floor(self, snapshots: &[SnapshotName]) -> Option<usize> {
        let (mut age, mut longest) = (Duration::ZERO, Duration::ZERO);
        snapshots.windows(2).rposition(|pair| {
            let wait = pair[1].time.since(pair[0].time);
            let wait = wait.min(self.retention / PERIODS_PER_RETENTION);
            (age, longest) = (age.saturating_add(wait), longest.max(wait));
            age - longest >= self.retention
        })
    }

    pub(crate) fn period_of(self, time: Timestamp) -> Period {
        let span = (self.retention / PERIODS_PER_RETENTION).as_micros();
        let span = i64::try_from(span).unwrap_or(i64::MAX).max(1);
        Period(Timestamp(
            time.0.saturating_add(span - time.0.rem_euclid(span)),
        ))
    }
}

impl Archive {
    pub(crate) fn floor(
        &self,
        policy: Policy,
        snapshots: &[SnapshotName],
    ) -> Result<Option<SnapshotName>> {
        let Some((place, newest)) = policy.floor(snapshots).zip(snapshots.last()) else {
            return Ok(None);
        };
        let date = |name: &SnapshotName| {
            let path = self.path(name);
            self.bucket.date(&path).map_err(at(&path))
        };
        let horizon = date(newest)?.map(|it| it - policy.retention);
        for candidate in snapshots[..=place].iter().rev() {
            if date(candidate)? <= horizon {
                return Ok(Some(*candidate));
            }
        }
        Ok(None)
    }

    /// Manifests go first, so that whatever is listed can be restored wherever this is cut short.
    pub(crate) fn prune(&self, policy: Policy) -> Result<()> {
        let snapshots = self.snapshots()?;
        let Some(floor) = self.floor(policy, &snapshots)? else {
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

#[cfg(test)]
mod tests {
    use reprise_types::Position;

    use super::*;

    /// The floor under a retention of a week, among snapshots that were taken at these hours.
    fn floor(hours: impl Iterator<Item = u64>) -> Option<usize> {
        let policy = Policy {
            snapshot_interval: Duration::ZERO,
            retention: Duration::from_hours(168),
        };
        let snapshot = |hour| {
            let time = Timestamp(0) + Duration::from_hours(hour);
            SnapshotName {
                index: LogIndex(hour),
                position: Position(hour),
                time,
                period: policy.period_of(time),
            }
        };
        policy.floor(&Vec::from_iter(hours.map(snapshot)))
    }

    #[test]
    fn a_leap_of_the_worlds_time_expires_nothing_that_was_not_old_before_it() {
        assert_eq!(floor(0..=200), Some(31));

        for leap in [2, 20, 168, 1_000_000] {
            assert_eq!(floor((0..=200).chain([200 + leap])), Some(32));
        }
    }

    #[test]
    fn a_world_that_takes_a_snapshot_once_a_month_keeps_only_a_few() {
        assert_eq!(floor((0..10).map(|month| month * 720)), Some(4));
    }
}
