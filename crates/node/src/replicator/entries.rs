//! A copy's log as it is in memory: every entry since the last snapshot, flushed or not.

use std::collections::VecDeque;

use reprise_disk::Entry;
use reprise_types::{Epoch, LogIndex};
use serde::{Deserialize, Serialize};

/// Names an entry. Of two logs, the one whose last entry is greater is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Tip {
    pub epoch: Epoch,
    pub index: LogIndex,
}

#[derive(Default)]
pub(super) struct Entries {
    base: Tip,
    entries: VecDeque<Entry>,
    bytes: u64,
}

impl Entries {
    pub(super) fn new(base: Tip, entries: Vec<Entry>) -> Self {
        Self {
            base,
            bytes: bytes_of(entries.iter()),
            entries: entries.into(),
        }
    }

    /// The entry before the first that is held.
    pub(super) fn base(&self) -> Tip {
        self.base
    }

    pub(super) fn tip(&self) -> Tip {
        Tip {
            epoch: self
                .entries
                .back()
                .map_or(self.base.epoch, |last| last.epoch),
            index: LogIndex(self.base.index.0 + self.entries.len() as u64),
        }
    }

    pub(super) fn at(&self, index: LogIndex) -> Option<Tip> {
        let epoch = match self.count_through(index)? {
            0 => self.base.epoch,
            count => self.entries[count - 1].epoch,
        };
        Some(Tip { epoch, index })
    }

    pub(super) fn contains(&self, tip: Tip) -> bool {
        self.at(tip.index) == Some(tip)
    }

    /// Whether it holds, or has trimmed, an entry that is known to be committed.
    pub(super) fn reaches(&self, committed: Tip) -> bool {
        self.contains(committed) || self.base.index > committed.index
    }

    /// The entries in `(after, through]`, cut short once they pass `max_bytes`.
    pub(super) fn between(
        &self,
        after: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    ) -> impl Iterator<Item = &Entry> {
        let place = |index| {
            self.count_through(index)
                .expect("the range is within the log")
        };
        let mut bytes = 0;
        self.entries
            .range(place(after)..place(through))
            .take_while(move |entry| {
                let has_room = bytes <= max_bytes;
                bytes += entry.data.len() + 1;
                has_room
            })
    }

    /// Replaces everything from `first` on.
    pub(super) fn replace(&mut self, first: LogIndex, entries: &[Entry]) {
        let kept = self.count_through(LogIndex(first.0 - 1));
        let kept = kept.expect("a log has no gaps");
        self.bytes = self.bytes + bytes_of(entries.iter()) - bytes_of(self.entries.range(kept..));
        self.entries.truncate(kept);
        self.entries.extend(entries.iter().cloned());
    }

    /// Drops the entries up to `through`, which becomes the base.
    pub(super) fn trim(&mut self, through: LogIndex) -> Tip {
        let count = self
            .count_through(through)
            .expect("only what is held is trimmed");
        self.base = self.at(through).expect("it was just counted");
        self.bytes -= bytes_of(self.entries.range(..count));
        self.entries.drain(..count);
        self.base
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    fn count_through(&self, index: LogIndex) -> Option<usize> {
        let count = usize::try_from(index.0.checked_sub(self.base.index.0)?).ok()?;
        (count <= self.entries.len()).then_some(count)
    }
}

fn bytes_of<'a>(entries: impl Iterator<Item = &'a Entry>) -> u64 {
    entries.map(|entry| entry.data.len() as u64).sum()
}
