//! What a copy must know before it relies on an archive: whether the history there is its own, and how far
//! that could be restored.

use reprise_types::{Epoch, LogIndex};

use crate::limits::COMPARED_ENTRIES;
use crate::{Archive, ArchiveError, Coverage, Policy, Result, SnapshotName, Stretch};

/// How far an archive could restore its world, by the names of its files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Survey {
    /// The entry of the newest snapshot, or else 0 for the beginning.
    pub origin: LogIndex,
    /// The last entry that the log leads to from there. Both are 0 if that snapshot is broken.
    pub reach: LogIndex,
    /// The last entry that it has at all.
    pub end: LogIndex,
}

/// The archive's log, as far as one copy can judge it.
pub struct Tail {
    /// How far it leads.
    pub coverage: Coverage,
    /// The last segments that have entries which the copy has too.
    pub shared: Vec<Stretch>,
    /// What is wrong with one of those, if it cannot be read.
    pub damage: Option<String>,
}

impl Archive {
    /// It reads no file but the newest manifest.
    pub fn survey(&self) -> Result<Survey> {
        let newest = self.snapshots()?.pop();
        let origin = newest.map_or(LogIndex(0), |it| it.index);
        let segments = self.segments(origin)?;
        let end = segments.iter().map(|it| it.last).fold(origin, Ord::max);
        let (origin, reach) = match newest {
            Some(name) if self.is_broken(name)? => (LogIndex(0), LogIndex(0)),
            _ => (origin, Coverage::of(&segments, origin).through),
        };
        Ok(Survey { origin, reach, end })
    }

    /// The last entry that it has at all. It reads no file.
    pub fn end(&self) -> Result<LogIndex> {
        let origin = self.snapshots()?.pop().map_or(LogIndex(0), |it| it.index);
        let segments = self.segments(origin)?;
        Ok(segments.iter().map(|it| it.last).fold(origin, Ord::max))
    }

    /// Whether what an earlier survey found has gone before its time. A newer snapshot hides that from the next.
    pub fn has_lost(&self, earlier: Survey, policy: Policy) -> Result<bool> {
        let Survey { origin, reach, .. } = earlier;
        let has_origin = match self.snapshots()?.into_iter().find(|it| it.index == origin) {
            Some(name) => !self.is_broken(name)?,
            None => origin == LogIndex(0),
        };
        if has_origin && self.coverage(origin)?.through >= reach {
            return Ok(false);
        }
        // This comes last, since the past may have expired meanwhile.
        let snapshots = self.snapshots()?;
        let floor = policy.floor(&snapshots);
        Ok(floor.is_none_or(|place| snapshots[place].index <= origin))
    }

    /// The epoch of the entry that a survey found it to end with, if a sound segment has that.
    pub fn last_epoch(&self, survey: Survey) -> Result<Option<Epoch>> {
        let segments = self.segments(LogIndex(survey.end.0.saturating_sub(1)))?;
        let last = segments.into_iter().find(|it| it.last == survey.end);
        match last.map(|name| self.read(name)).transpose() {
            Err(ArchiveError::Damaged { .. } | ArchiveError::Foreign { .. }) => Ok(None),
            stretch => Ok(stretch?.and_then(|it| Some(it.entries.last()?.epoch))),
        }
    }

    /// Whether a snapshot is listed, though it lacks pieces or its manifest is damaged.
    pub(crate) fn is_broken(&self, name: SnapshotName) -> Result<bool> {
        let missing = (self.manifest(name)).and_then(|it| self.missing_pieces(&it, name));
        match missing {
            Ok(missing) if missing.is_empty() => Ok(false),
            _ if !self.snapshots()?.contains(&name) => Ok(false),
            Ok(_) | Err(ArchiveError::Damaged { .. } | ArchiveError::Foreign { .. }) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Follows the log from the entry after `after`, for a copy that has the entries in `(base, commit]`.
    pub fn tail(&self, base: LogIndex, after: LogIndex, commit: LogIndex) -> Result<Tail> {
        let known = base.max(LogIndex(after.0.saturating_sub(COMPARED_ENTRIES)));
        let segments = self.segments(known)?;
        let mut tail = Tail {
            coverage: Coverage::of(&segments, after),
            shared: Vec::new(),
            damage: None,
        };

        let mut count = 0;
        for &name in segments.iter().rev().filter(|it| it.after < commit) {
            match self.read(name) {
                Ok(stretch) => tail.shared.push(stretch),
                Err(error @ (ArchiveError::Damaged { .. } | ArchiveError::Foreign { .. })) => {
                    tail.damage = Some(error.to_string());
                }
                Err(error) => return Err(error),
            }
            count += name.last.min(commit).0 - name.after.0;
            if count >= COMPARED_ENTRIES {
                break;
            }
        }
        Ok(tail)
    }
}
