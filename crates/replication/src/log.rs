//! A copy's log as it is in memory: every entry since the last snapshot, flushed or not.
//!
//! Each entry is checked against its seal whenever it is taken out, be it to run, to send or to archive.
//! One that fails ends the process, before another copy or the archive can be given the fault.
//!
//! A seal does not show that an entry has been cut too short to have one, or that a pointer now leads to
//! another. And elections go by its epoch alone. So the log also notes what it put in each place.

use std::ops::Range;

use reprise_types::membership::EntryId;
use reprise_types::probe::planted;
use reprise_types::{Guarded, LogIndex, seal};
use reprise_wal::{CORRUPT_ENTRY, Entry, Run};

use crate::block_queue::BlockQueue;

/// The most entries that are ever moved to make room for one more.
const ENTRIES_PER_BLOCK: usize = 1024;

/// The entries that follow a base.
#[derive(Default)]
pub struct Log {
    base: Guarded<EntryId>,
    end: Guarded<EntryId>,
    entries: BlockQueue<Held, ENTRIES_PER_BLOCK>,
    bytes: u64,
    /// What damage has left of the committed entries before the base. They are lent to peers, and put back
    /// once the hole after them has been filled.
    earlier: Vec<Log>,
    /// The disk has given up the entries through this one, though memory may still have them.
    pub(crate) unstored: LogIndex,
}

/// An entry, and what it was when it was put here.
struct Held {
    entry: Entry,
    id: EntryId,
    outline: Outline,
    /// The bytes of all the entries before it, counted from anywhere and wrapping.
    offset: u64,
}

/// An entry's length, and the checksum in its seal.
type Outline = (usize, Option<[u8; 8]>);

impl Held {
    fn new(index: u64, offset: u64, entry: Entry) -> Self {
        let (epoch, index) = (entry.epoch, LogIndex(index));
        Self {
            id: EntryId { epoch, index },
            outline: outline(&entry),
            offset,
            entry,
        }
    }

    /// Entries that follow each other, from this index and offset on.
    fn run(
        index: u64,
        mut offset: u64,
        entries: impl IntoIterator<Item = Entry>,
    ) -> impl Iterator<Item = Self> {
        (index..).zip(entries).map(move |(index, entry)| {
            let held = Self::new(index, offset, entry);
            offset = held.end();
            held
        })
    }

    fn end(&self) -> u64 {
        self.offset.wrapping_add(self.outline.0 as u64)
    }

    fn intact(&self) -> &Entry {
        let is_intact = outline(&self.entry) == self.outline && self.entry.is_intact();
        assert!(is_intact || planted("trust-any-entry"), "{CORRUPT_ENTRY}");
        &self.entry
    }
}

fn outline(entry: &Entry) -> Outline {
    let checksum = entry
        .data
        .first_chunk::<{ seal::BYTES }>()
        .and_then(|it| it.last_chunk());
    (entry.data.len(), checksum.copied())
}

impl Log {
    pub(crate) fn new(base: EntryId, entries: Vec<Entry>) -> Self {
        let mut log = Self {
            base: Guarded::new(base),
            ..Self::default()
        };
        log.append(entries.into_iter());
        log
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
        self.base.get()
    }

    /// The entry before the first that the disk holds too.
    pub fn stored_base(&self) -> LogIndex {
        self.unstored.max(self.base().index)
    }

    /// The last entry, or the base if there is none.
    pub fn last(&self) -> EntryId {
        self.id_after(self.entries.len())
    }

    /// The same, without a look at the entry itself, which is seldom in the cache.
    pub fn end(&self) -> EntryId {
        self.end.get()
    }

    /// The entry at an index, from the base on.
    pub fn at(&self, index: LogIndex) -> Option<EntryId> {
        self.count_through(index).map(|count| self.id_after(count))
    }

    /// Whether it has that very entry, or has it as its base.
    pub fn contains(&self, entry: EntryId) -> bool {
        self.at(entry.index) == Some(entry)
    }

    /// Whether it holds, or has trimmed, an entry that is known to be committed.
    pub fn reaches(&self, committed: EntryId) -> bool {
        self.contains(committed) || self.base().index > committed.index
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
        fitting(self.range(place(after)..place(through)), max_bytes)
    }

    /// The last entries up to `through`, about `max_bytes` of them, and the one before those. They
    /// may come from before a hole.
    pub fn ending_at(&self, through: EntryId, max_bytes: usize) -> Option<(EntryId, Vec<Entry>)> {
        if through.index <= self.base().index {
            return (self.earlier.iter()).find_map(|run| run.ending_at(through, max_bytes));
        }
        self.contains(through).then_some(())?;
        let end = self.count_through(through.index)?;
        let count = fitting(self.range(0..end).rev(), max_bytes).count();
        let after = self.at(LogIndex(through.index.0 - count as u64))?;
        let entries = self.range(end - count..end).map(Held::intact).cloned();
        (count > 0).then(|| (after, entries.collect()))
    }

    /// The committed entries that come before each hole, in order.
    pub fn earlier(&self) -> &[Log] {
        &self.earlier
    }

    /// Those of them that lead furthest from the state after an entry. There are none if there is no hole.
    pub fn run_from(&self, state: LogIndex) -> Run {
        let mut runs = self.earlier.iter();
        let run = runs.rfind(|run| run.base().index <= state);
        (run.or(self.earlier.first()).unwrap_or(&Self::default())).to_run()
    }

    /// A copy of the entries from the base on.
    pub fn to_run(&self) -> Run {
        Run {
            base: (self.base().index, self.base().epoch),
            entries: self
                .range(0..self.entries.len())
                .map(Held::intact)
                .cloned()
                .collect(),
        }
    }

    /// Puts back the entries that follow `after`, if they end at the base. Says whether they do.
    pub(crate) fn prepend(&mut self, after: EntryId, entries: &[Entry]) -> bool {
        let last = entries.last().map(|last| EntryId {
            epoch: last.epoch,
            index: LogIndex(after.index.0.saturating_add(entries.len() as u64)),
        });
        if last != Some(self.base()) || !entries.iter().all(Entry::is_intact) {
            return false;
        }
        self.base = Guarded::new(after);
        self.earlier.retain(|run| run.base().index < after.index);
        self.bytes += bytes_of(entries.iter());
        let offset = self.offset_after(0).wrapping_sub(bytes_of(entries.iter()));
        let run = Vec::from_iter(Held::run(
            after.index.0 + 1,
            offset,
            entries.iter().cloned(),
        ));
        (run.into_iter().rev()).for_each(|held| self.entries.push_front(held));
        true
    }

    /// Replaces everything from `first` on.
    pub(crate) fn replace(&mut self, first: LogIndex, entries: &[Entry]) {
        let kept = self.count_through(LogIndex(first.0 - 1));
        let kept = kept.expect("a log has no gaps");
        let replaced = self.range(kept..self.entries.len()).map(|it| &it.entry);
        self.bytes -= bytes_of(replaced);
        self.entries.truncate(kept);
        self.append(entries.iter().cloned());
    }

    /// Adds entries after the last.
    pub(crate) fn append(&mut self, entries: impl Iterator<Item = Entry>) {
        let first = self.base().index.0 + self.entries.len() as u64 + 1;
        let offset = self.offset_after(self.entries.len());
        let counted = entries.inspect(|it| self.bytes += it.data.len() as u64);
        self.entries.extend(Held::run(first, offset, counted));
        self.end = Guarded::new(self.last());
    }

    /// Drops the entries up to `through`, which becomes the base.
    pub(crate) fn trim(&mut self, through: LogIndex) -> EntryId {
        let count = self
            .count_through(through)
            .expect("only what is held is trimmed");
        self.bytes -= bytes_of(self.range(0..count).map(|it| &it.entry));
        self.base = Guarded::new(self.id_after(count));
        self.entries.drop_front(count);
        self.earlier.clear();
        self.base()
    }

    /// The size of the entries' data.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The size of those in `(after, through]`, as far as it holds them.
    pub(crate) fn bytes_between(&self, after: LogIndex, through: LogIndex) -> u64 {
        let offset = |index: LogIndex| {
            let count = index.0.saturating_sub(self.base().index.0);
            self.offset_after(count.min(self.entries.len() as u64) as usize)
        };
        offset(through.max(after)).wrapping_sub(offset(after))
    }

    /// Where the first `count` entries end.
    fn offset_after(&self, count: usize) -> u64 {
        match count.checked_sub(1) {
            Some(place) => self.entries[place].end(),
            None if self.entries.len() > 0 => self.entries[0].offset,
            None => 0,
        }
    }

    /// For a simulator that means to corrupt it: the entry that is so many before the last.
    pub(crate) fn recent_mut(&mut self, back: usize) -> Option<&mut Entry> {
        Some(&mut self.entries.iter_mut().nth_back(back)?.entry)
    }

    fn range(&self, places: Range<usize>) -> impl DoubleEndedIterator<Item = &Held> {
        places.map(|place| self.held(place))
    }

    /// The last of the first `count` entries, or the base.
    fn id_after(&self, count: usize) -> EntryId {
        (count.checked_sub(1)).map_or(self.base(), |place| self.held(place).id)
    }

    fn held(&self, place: usize) -> &Held {
        let held = &self.entries[place];
        let index = LogIndex(self.base().index.0 + 1 + place as u64);
        let epoch = held.entry.epoch;
        assert!(held.id == EntryId { epoch, index }, "{CORRUPT_ENTRY}");
        held
    }

    fn count_through(&self, index: LogIndex) -> Option<usize> {
        let count = usize::try_from(index.0.checked_sub(self.base().index.0)?).ok()?;
        (count <= self.entries.len()).then_some(count)
    }
}

fn fitting<'a>(
    entries: impl Iterator<Item = &'a Held>,
    max_bytes: usize,
) -> impl Iterator<Item = &'a Entry> {
    let mut bytes = 0;
    entries
        .take_while(move |held| {
            let has_room = bytes <= max_bytes;
            bytes += held.entry.data.len() + 1;
            has_room
        })
        .map(Held::intact)
}

fn bytes_of<'a>(entries: impl Iterator<Item = &'a Entry>) -> u64 {
    entries.map(|entry| entry.data.len() as u64).sum()
}

#[cfg(test)]
mod tests {
    use reprise_types::Epoch;

    use super::*;

    #[test]
    fn a_hole_before_the_snapshot_costs_no_entry_after_it() {
        let run = |base| Run {
            base: (LogIndex(base), Epoch(1)),
            entries: vec![Entry::sealed(Epoch(1), b"ore"); 5],
        };
        let log = Log::default().with_earlier(vec![run(2), run(10), run(20)]);

        for (snapshot, base) in [(0, 2), (9, 2), (10, 10), (12, 10)] {
            assert_eq!(log.run_from(LogIndex(snapshot)), run(base));
        }
    }

    #[test]
    fn the_bytes_of_a_range_are_known_however_the_log_has_changed() {
        let entry = |bytes| Entry::sealed(Epoch(1), &vec![7; bytes]);
        let mut log = Log::new(EntryId::default(), [1, 20, 300].map(entry).into());
        log.trim(LogIndex(2));
        log.replace(LogIndex(3), &[4000, 50_000].map(entry));
        assert!(log.prepend(EntryId::default(), &[600, 70].map(entry)));

        for (after, through) in [(0, 4), (1, 3), (2, 2), (3, 4)] {
            let (after, through) = (LogIndex(after), LogIndex(through));
            let bytes = bytes_of(log.between(after, through, usize::MAX));
            assert_eq!(log.bytes_between(after, through), bytes);
        }
        assert_eq!(log.bytes_between(LogIndex(9), LogIndex(3)), 0);
    }

    #[test]
    #[should_panic = "memory is corrupted"]
    fn an_entry_that_has_moved_is_not_given_out_for_another() {
        let entries = [b"ore", b"gem"].map(|it| Entry::sealed(Epoch(1), it));
        let mut log = Log::new(EntryId::default(), entries.into());
        log.entries.drop_front(1);
        log.between(LogIndex(0), LogIndex(1), 0).count();
    }
}
