//! The log as the `raft` crate reads it.

use raft::eraftpb::{self, EntryType};
use raft::{GetEntriesContext, RaftState, StorageError};
use reprise_types::membership::Configuration;
use reprise_types::{Epoch, LogIndex};
use reprise_wal::Entry;

use crate::{Group, Log};

pub(crate) struct Storage {
    pub log: Log,
    pub initial: RaftState,
    /// Set while Raft gives out committed entries, of which only configurations are used. None follows this entry.
    pub last_of_use: Option<LogIndex>,
}

/// The crate keeps a configuration change in its own form, with ours as the context. We store only
/// ours, since the crate reads its own just once, when it is proposed.
pub(crate) fn from_raft_entry(entry: &eraftpb::Entry) -> Entry {
    Entry {
        epoch: Epoch(entry.term),
        data: match entry.entry_type {
            EntryType::EntryNormal => entry.data.clone(),
            _ => entry.context.clone(),
        },
    }
}

pub(crate) fn to_raft_entries(
    after: u64,
    entries: impl Iterator<Item = Entry>,
) -> Vec<eraftpb::Entry> {
    let convert = |(Entry { epoch, data }, offset)| {
        let mut entry = eraftpb::Entry {
            index: after.saturating_add(offset),
            term: epoch.0,
            ..Default::default()
        };
        match Configuration::from_entry(&data) {
            Some(_) => (entry.entry_type, entry.context) = (EntryType::EntryConfChangeV2, data),
            None => entry.data = data,
        }
        entry
    };
    entries.zip(1..).map(convert).collect()
}

impl Group {
    /// For a simulator that means to corrupt it: the entry that is so many before the last.
    pub fn recent_entry_mut(&mut self, back: usize) -> Option<&mut Entry> {
        self.raft.mut_store().log.recent_mut(back)
    }
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.log.base().index.0 {
            return Err(StorageError::Compacted.into());
        }
        // Raft goes on from the last that it is given, so that one can stand for them all.
        if self.last_of_use.is_some_and(|it| it.0 < low) {
            return Ok(vec![eraftpb::Entry {
                index: high - 1,
                ..Default::default()
            }]);
        }
        let max_bytes = max_size.into().map_or(usize::MAX, |bytes| bytes as usize);
        let entries = (self.log).between(LogIndex(low - 1), LogIndex(high - 1), max_bytes);
        Ok(to_raft_entries(low - 1, entries.cloned()))
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let end = Some(self.log.end()).filter(|it| it.index.0 == index);
        match end.or_else(|| self.log.at(LogIndex(index))) {
            Some(entry) => Ok(entry.epoch.0),
            None if index < self.log.base().index.0 => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base().index.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.end().index.0)
    }

    /// Raft never carries a snapshot. A copy that needs one fetches it by itself.
    fn snapshot(&self, _index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
