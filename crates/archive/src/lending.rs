//! What an archive can give back to a copy that has lost the snapshot which its log goes on from.

use std::sync::Arc;

use reprise_snapshot::Snapshot;
use reprise_types::LogIndex;
use reprise_types::membership::EntryId;
use reprise_wal::{Archived, Entry, Folder};

use crate::{Archive, ArchiveError, Result};

/// A state that the archived log goes on from: a snapshot and where to read it, or else the empty world.
pub type Origin = Option<(Arc<dyn Folder>, Snapshot)>;

impl Archive {
    /// Fails unless the files are of the history that the copy has `known` here. They may be replaced at any
    /// time, so this must follow every reading of them.
    pub fn confirm(&self, known: Archived) -> Result<()> {
        let (index, digest) = known.witness;
        let found = self
            .stretches(LogIndex(index.0.saturating_sub(1)))?
            .next()
            .transpose()?;
        if found.and_then(|it| Some(it.entries.first()?.digest())) != Some(digest) {
            return Err(ArchiveError::Incomplete(format!(
                "it lacks this copy's entry {index}"
            )));
        }
        Ok(())
    }

    /// The newest from which the log leads to `base`, but for so many that have been tried.
    pub fn origin(
        &self,
        base: LogIndex,
        known: Archived,
        mut tried: usize,
    ) -> Result<Option<Origin>> {
        self.confirm(known)?;
        let names = self
            .snapshots()?
            .into_iter()
            .rev()
            .filter(|it| it.index <= known.compared);
        for name in names.map(Some).chain([None]) {
            if self
                .coverage(name.map_or(LogIndex(0), |it| it.index))?
                .through
                < base
            {
                break;
            }
            match name {
                Some(name) if self.is_broken(name)? => {}
                _ if tried > 0 => tried -= 1,
                _ => {
                    let origin = name.map(|it| self.open(it)).transpose()?;
                    return self.confirm(known).map(|()| Some(origin));
                }
            }
        }
        Ok(None)
    }

    /// About a segment of the entries that follow `origin` and end at `last`, and the one before those.
    pub fn ending_at(&self, origin: EntryId, last: LogIndex) -> Result<(EntryId, Vec<Entry>)> {
        // A segment does not give the epoch of the entry before it, so its first must serve as that.
        let segments = self.segments(LogIndex(last.0.saturating_sub(2)))?;
        let after = segments
            .first()
            .map_or(origin.index, |it| it.after.max(origin.index));
        let count = last.0.saturating_sub(after.0) as usize;
        let (mut stretches, mut entries) = (self.stretches(after)?, Vec::new());
        while entries.len() < count
            && let Some(stretch) = stretches.next()
        {
            entries.extend(stretch?.entries);
        }
        if entries.len() < count || after > origin.index && count < 2 {
            return Err(ArchiveError::Incomplete(format!(
                "its log does not lead to entry {last}"
            )));
        }

        entries.truncate(count);
        if after == origin.index {
            return Ok((origin, entries));
        }
        let (epoch, index) = (entries.remove(0).epoch, LogIndex(after.0 + 1));
        Ok((EntryId { epoch, index }, entries))
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::Epoch;

    use super::*;
    use crate::{MemoryBucket, Stretch, Timeline};

    fn entry(history: u8, index: u64) -> Entry {
        Entry::sealed(Epoch(index / 3), &[history, index as u8])
    }

    /// It has entries 1 to 9, in segments that overlap, or hold just one.
    fn archive(history: u8) -> Archive {
        let archive = Archive::new(Arc::new(MemoryBucket::default()), "w", Timeline::first(7));
        for (after, last) in [(0, 3), (3, 4), (4, 5), (4, 8), (8, 9)] {
            let entries = (after + 1..=last).map(|it| entry(history, it)).collect();
            let after = LogIndex(after);
            archive.append(&Stretch { after, entries }).unwrap();
        }
        archive
    }

    #[test]
    fn the_log_is_read_backwards_from_any_entry() {
        for last in 1..=9 {
            let (archive, mut base, mut log) = (archive(1), LogIndex(last), Vec::new());
            while base > LogIndex(0) {
                let (after, entries) = archive.ending_at(EntryId::default(), base).unwrap();
                assert!(after.index < base && after.epoch == entry(1, after.index.0).epoch);
                (base, log) = (after.index, [entries, log].concat());
            }
            assert_eq!(log, Vec::from_iter((1..=last).map(|it| entry(1, it))));
        }
    }

    #[test]
    fn another_history_lends_nothing_although_its_indexes_and_epochs_are_the_same() {
        let known = Archived {
            compared: LogIndex(7),
            witness: (LogIndex(7), entry(1, 7).digest()),
            ..Archived::default()
        };
        let origin = |history| archive(history).origin(LogIndex(7), known, 0);

        assert!(matches!(origin(1), Ok(Some(None))));
        assert!(matches!(origin(2), Err(ArchiveError::Incomplete(_))));
    }
}
