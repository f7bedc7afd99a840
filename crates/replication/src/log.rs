//! A copy's log as it is in memory: every entry since the last snapshot, flushed or not.
//!
//! Each entry is checked against its seal whenever it is taken out, be it to run, to send or to archive.
//! One that fails ends the process, before another copy or the archive can be given the fault.

use reprise_disk::{CORRUPT_ENTRY, Entry, Run};
use reprise_types::LogIndex;
use reprise_types::membership::EntryId;

use crate::block_queue::BlockQueue;

/// The most entries that are ever moved to make room for one more.
const ENTRIES_PER_BLOCK: usize = 1024;

/// The entries that follow a base.
#[derive(Default)]
pub struct Log {
    base: EntryId,
    entries: BlockQueue<Entry, ENTRIES_PER_BLOCK>,
    bytes: u64,
    /// What damage has left of the committed entries before the base. They are lent to peers, and put back
    /// once the hole after them has been filled.
    earlier: Vec<Log>,
}

impl Log {
    pub(crate) fn new(base: EntryId, entries: Vec<Entry>) -> Self {
        Self {
            base,
            bytes: bytes_of(entries.iter()),
            entries: entries.into_iter().collect(),
            earlier: Vec::new(),
        }
    }

    pub(crate) fn with_earlier(self, runs: Vec<Run>) -> Self {
        let log = |Run { base, entries }| {
            let (index, epoch) = base;
            Self::new(EntryId { epoch, index }, entries)
        };
        let earlier = runs.into_iter().map(log).collect();
        Self { earlier, ..self }
    }

    /// The entry before the first that is held.
    pub fn base(&self) -> EntryId {
        self.base
    }

    /// The last entry, or the base if there is none.
    pub fn last(&self) -> EntryId {
        EntryId {
            epoch: self
                .entries
                .back()
                .map_or(self.base.epoch, |last| last.epoch),
            index: LogIndex(self.base.index.0 + self.entries.len() as u64),
        }
    }

    /// The entry at an index, from the base on.
    pub fn at(&self, index: LogIndex) -> Option<EntryId> {
        let epoch = match self.count_through(index)? {
            0 => self.base.epoch,
            count => self.entries[count - 1].epoch,
        };
        Some(EntryId { epoch, index })
    }

    /// Whether it has that very entry, or has it as its base.
    pub fn contains(&self, entry: EntryId) -> bool {
        self.at(entry.index) == Some(entry)
    }

    /// Whether it holds, or has trimmed, an entry that is known to be committed.
    pub fn reaches(&self, committed: EntryId) -> bool {
        self.contains(committed) || self.base.index > committed.index
    }

    /// The entries in `(after, through]`, cut short once they pass `max_bytes`.
    pub fn between(
        &self,
        after: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    ) -> impl Iterator<Item = &Entry> {
        let place = |index| {
            self.count_through(index)
                .expect("the range is within the log")
        };
        fitting(self.entries.range(place(after)..place(through)), max_bytes)
    }

    /// The last entries up to `through`, about `max_bytes` of them, and the one before those. They
    /// may come from before a hole.
    pub fn ending_at(&self, through: EntryId, max_bytes: usize) -> Option<(EntryId, Vec<Entry>)> {
        if through.index <= self.base.index {
            return (self.earlier.iter()).find_map(|run| run.ending_at(through, max_bytes));
        }
        self.contains(through).then_some(())?;
        let end = self.count_through(through.index)?;
        let count = fitting(self.entries.range(0..end).rev(), max_bytes).count();
        let after = self.at(LogIndex(through.index.0 - count as u64))?;
        let entries = self.entries.range(end - count..end).cloned();
        (count > 0).then(|| (after, entries.collect()))
    }

    /// The committed entries that come before the first hole. There are none if there is no hole.
    pub fn first_run(&self) -> Run {
        let none = Self::default();
        let Self { base, entries, .. } = self.earlier.first().unwrap_or(&none);
        Run {
            base: (base.index, base.epoch),
            entries: entries.range(0..entries.len()).cloned().collect(),
        }
    }

    /// Puts back the entries that follow `after`, if they end at the base. Says whether they do.
    pub(crate) fn prepend(&mut self, after: EntryId, entries: &[Entry]) -> bool {
        let last = entries.last().map(|last| EntryId {
            epoch: last.epoch,
            index: LogIndex(after.index.0.saturating_add(entries.len() as u64)),
        });
        if last != Some(self.base) || !entries.iter().all(Entry::is_intact) {
            return false;
        }
        self.base = after;
        self.earlier.retain(|run| run.base.index < after.index);
        self.bytes += bytes_of(entries.iter());
        (entries.iter().rev()).for_each(|entry| self.entries.push_front(entry.clone()));
        true
    }

    /// Replaces everything from `first` on.
    pub(crate) fn replace(&mut self, first: LogIndex, entries: &[Entry]) {
        let kept = self.count_through(LogIndex(first.0 - 1));
        let kept = kept.expect("a log has no gaps");
        let replaced = self.entries.range(kept..self.entries.len());
        self.bytes = self.bytes + bytes_of(entries.iter()) - bytes_of(replaced);
        self.entries.truncate(kept);
        self.entries.extend(entries.iter().cloned());
    }

    /// Drops the entries up to `through`, which becomes the base.
    pub(crate) fn trim(&mut self, through: LogIndex) -> EntryId {
        let count = self
            .count_through(through)
            .expect("only what is held is trimmed");
        self.base = self.at(through).expect("it was just counted");
        self.bytes -= bytes_of(self.entries.range(0..count));
        self.entries.drop_front(count);
        self.earlier.clear();
        self.base
    }

    /// The size of the entries' data.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// For a simulator that means to corrupt it: the entry that is so many before the last.
    pub(crate) fn recent_mut(&mut self, back: usize) -> Option<&mut Entry> {
        self.entries.iter_mut().nth_back(back)
    }

    fn count_through(&self, index: LogIndex) -> Option<usize> {
        let count = usize::try_from(index.0.checked_sub(self.base.index.0)?).ok()?;
        (count <= self.entries.len()).then_some(count)
    }
}

fn fitting<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    max_bytes: usize,
) -> impl Iterator<Item = &'a Entry> {
    let mut bytes = 0;
    entries
        .take_while(move |entry| {
            let has_room = bytes <= max_bytes;
            bytes += entry.data.len() + 1;
            has_room
        })
        .inspect(|entry| assert!(entry.is_intact(), "{CORRUPT_ENTRY}"))
}

fn bytes_of<'a>(entries: impl Iterator<Item = &'a Entry>) -> u64 {
    entries.map(|entry| entry.data.len() as u64).sum()
}
