//! What a copy must know before it relies on an archive: whether the history there is its own, and how far
//! that could be restored.

use reprise_types::LogIndex;

use crate::limits::COMPARED_ENTRIES;
use crate::{Archive, ArchiveError, Coverage, Result, Stretch};

/// How far an archive could restore its world, by the names of its files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Survey {
    /// The last entry that the log leads to from the newest snapshot, or else from the beginning.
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
    /// It reads no file.
    pub fn survey(&self) -> Result<Survey> {
        let origin = self.snapshots()?.pop().map_or(LogIndex(0), |it| it.index);
        let segments = self.segments(origin)?;
        Ok(Survey {
            reach: Coverage::of(&segments, origin).through,
            end: segments.iter().map(|it| it.last).fold(origin, Ord::max),
        })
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
