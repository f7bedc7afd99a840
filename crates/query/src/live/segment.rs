//! A run of one table's recent changes. Adding one is a copy. Indexes are built only when a client
//! resumes, and then serve everyone who comes after it.
//!
//! Most updates alter little of their row. So the row before is *abridged*: it lacks the ends that it shares with the
//! row after. Such rows are also made whole only when a client resumes.

use std::ops::Range;
use std::sync::OnceLock;

use reprise_types::{Error, Position, Table, TableId};
use xxhash_rust::xxh3::xxh3_64;

use super::anchor::{Group, Shape};
use super::audit::seal_of;
use super::step::Step;
use crate::Budget;
use crate::limits::{
    LEAST_SHARED_BYTES, MAX_MERGED_SEGMENT_CHANGES, MAX_SEGMENT_CHANGES, MAX_SEGMENT_INDEXES,
};
use crate::plan::{Filter, RowRef};

/// Only a job that is vital to the world reads a segment, so its copy is rebuilt after this panic.
const CORRUPTED: &str =
    "memory is corrupted: a change that was kept for resuming views does not match its checksum";

#[derive(Clone, Default)]
pub(super) struct Segment {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    max_bytes: usize,
    /// What its abridged rows lack, in all.
    omitted_bytes: usize,
    last_position: Position,
    is_closed: bool,
    whole_rows: OnceLock<WholeRows>,
    /// Whichever thread first needs one builds it.
    indexes: [OnceLock<Index>; MAX_SEGMENT_INDEXES],
}

/// When something happened, as finely as an event can tell. A change is at the same time as the
/// next event, which sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Time {
    /// Where its log entry ended.
    position: Position,
    /// How many events that entry had had.
    pub(super) events: u32,
}

/// A change, or an event, which is kept as a change with no key.
#[derive(Clone)]
struct Entry {
    time: Time,
    /// Where its key, its row before and its row after start, and where the last of them ends.
    bounds: [u32; 4],
    /// How many bytes the row before lacks at its start, and at its end.
    shared: [u16; 2],
    /// Of both, since they may be kept for long before a client is given them.
    checksum: u32,
}

/// The abridged rows of a segment, made whole.
#[derive(Clone, Default)]
struct WholeRows {
    bytes: Vec<u8>,
    /// For each entry, where its row is and that row's checksum.
    rows: Vec<(Range<usize>, u64)>,
}

#[derive(Clone)]
struct Index {
    shape: Shape,
    /// It has only the rows that pass this.
    among: Filter,
    /// Each entry's place, under the marks of its row before and after. Sorted.
    marks: Vec<(ShortMark, u32)>,
}

impl Time {
    /// Later than everything that is kept.
    pub(super) const NOW: Self = Self::end_of(Position(u64::MAX));

    pub(super) const fn start_of(position: Position) -> Self {
        let events = 0;
        Self { position, events }
    }

    /// The earliest time after the end of this one's entry.
    pub(super) const fn next_entry(self) -> Self {
        Self::start_of(Position(self.position.0.saturating_add(1)))
    }

    pub(super) const fn end_of(position: Position) -> Self {
        let events = u32::MAX;
        Self { position, events }
    }
}

impl Segment {
    /// One that follows a full segment is likely to fill up too, so it gets as much room at once.
    pub(super) fn new(max_bytes: usize, full: Option<&Self>) -> Self {
        let (entries, bytes) = full.map_or((0, 0), |it| (it.len(), it.bytes.len()));
        Self {
            entries: Vec::with_capacity(entries + entries / 8),
            bytes: Vec::with_capacity(bytes.next_power_of_two().min(max_bytes)),
            max_bytes,
            ..Self::default()
        }
    }

    pub(super) fn push(&mut self, time: Time, step: &Step<'_>) {
        if self.indexes[0].get().is_some() {
            self.indexes = Default::default();
        }
        if self.whole_rows.get().is_some() {
            self.whole_rows = OnceLock::new();
        }
        let (before, after) = (
            step.before.unwrap_or_default(),
            step.after.unwrap_or_default(),
        );
        let shared = shared_ends(before, after);
        let before = &before[shared[0].into()..before.len() - usize::from(shared[1])];

        let mut bounds = [self.bytes.len() as u32; 4];
        for (end, part) in bounds[1..].iter_mut().zip([step.key, before, after]) {
            self.bytes.extend_from_slice(part);
            *end = self.bytes.len() as u32;
        }
        let checksum = checksum(&self.bytes[bounds[0] as usize..], shared);
        self.omitted_bytes += usize::from(shared[0]) + usize::from(shared[1]);
        self.last_position = time.position;
        self.entries.push(Entry {
            time,
            bounds,
            shared,
            checksum,
        });
    }

    pub(super) fn step(&self, table: TableId, place: u32) -> Step<'_> {
        let [key, before, after] = self.parts(place);
        Step {
            table,
            key: key.unwrap_or_default(),
            before,
            after,
        }
    }

    pub(super) fn time(&self, place: u32) -> Time {
        self.entries[place as usize].time
    }

    /// A stored row has a key and an event has a stamp, so neither is ever empty.
    fn parts(&self, place: u32) -> [Option<&[u8]>; 3] {
        let entry = &self.entries[place as usize];
        let [key, mut before, after] = entry.parts(&self.bytes);
        if entry.is_abridged() {
            let whole_rows = self.whole_rows.get_or_init(|| WholeRows::of(self));
            before = whole_rows.get(place);
        }
        [
            (!key.is_empty()).then_some(key),
            (!before.is_empty()).then_some(before),
            (!after.is_empty()).then_some(after),
        ]
    }

    pub(super) fn last_position(&self) -> Position {
        self.last_position
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn has_room_for(&self, step: &Step<'_>) -> bool {
        let [before, after] = [step.before, step.after].map(|it| it.map_or(0, <[u8]>::len));
        !self.is_closed
            && self.entries.len() < MAX_SEGMENT_CHANGES
            && self.bytes.len() + step.key.len() + before + after <= self.max_bytes
    }

    /// Whether it is worth merging with the next.
    pub(super) fn may_take(&self, next: &Self, max_bytes: usize) -> bool {
        !self.is_closed
            && !next.is_closed
            && self.len() < 2 * next.len()
            && self.len() + next.len() <= MAX_MERGED_SEGMENT_CHANGES
            && self.bytes.len() + next.bytes.len() <= max_bytes
    }

    pub(super) fn followed_by(&self, next: &Self) -> Self {
        let moved = next.entries.iter().map(|entry| Entry {
            bounds: entry.bounds.map(|it| it + self.bytes.len() as u32),
            ..*entry
        });
        Self {
            entries: self.entries.iter().cloned().chain(moved).collect(),
            bytes: [&self.bytes[..], &next.bytes].concat(),
            omitted_bytes: self.omitted_bytes + next.omitted_bytes,
            last_position: next.last_position,
            ..Self::default()
        }
    }

    /// Makes it full, and gives back its spare room.
    pub(super) fn close(&mut self) {
        self.is_closed = true;
        self.entries.shrink_to_fit();
        self.bytes.shrink_to_fit();
    }

    /// The same as [`size`](Self::size), less the room that it has not filled.
    pub(super) fn used_bytes(&self) -> usize {
        let spare_entries = self.entries.capacity() - self.entries.len();
        self.size()
            - spare_entries * size_of::<Entry>()
            - (self.bytes.capacity() - self.bytes.len())
    }

    /// The memory that it holds. Abridged rows count as whole, or one client's resume would cost the next its history.
    pub(super) fn size(&self) -> usize {
        let marks: usize = self
            .indexes
            .iter()
            .map_while(OnceLock::get)
            .map(|index| index.marks.capacity())
            .sum();
        self.bytes.capacity()
            + self.entries.capacity() * size_of::<Entry>()
            + self
                .whole_rows
                .get()
                .map_or(self.omitted_bytes, WholeRows::size)
            + marks * size_of::<(ShortMark, u32)>()
    }

    /// Shows `found` the place of each entry since `from` that has a row under one of the anchors
    /// and `among` those that pass a filter, and perhaps of others since then. With no anchors to go by, it
    /// shows them all. What it costs does not depend on the rows that fail the filter being under an anchor.
    pub(super) fn search(
        &self,
        table: &Table,
        (anchors, among): (Option<&[Group]>, &Filter),
        from: Time,
        budget: &mut Budget,
        mut found: impl FnMut(u32),
    ) -> Result<(), Error> {
        let first = match self.entries.first().is_some_and(|entry| entry.time <= from) {
            true => self.entries.partition_point(|entry| entry.time <= from) as u32,
            false => 0,
        };
        let mut since = first..self.entries.len() as u32;
        let is_indexed = |group: &Group| self.index(table, group.shape, among).is_some();
        let count = |groups: &[Group]| groups.iter().map(Group::len).sum::<usize>();
        let anchors = anchors.filter(|it| count(it) < since.len() && it.iter().all(is_indexed));
        let Some(groups) = anchors else {
            return since.try_for_each(|place| budget.spend_rows(1).map(|()| found(place)));
        };

        for group in groups {
            let index = self.index(table, group.shape, among);
            let marks = &index.expect("it was just built").marks;
            let anchors =
                (group.keys.iter()).flat_map(|&key| group.extents.iter().map(move |it| (key, it)));
            for (key, &[low, high]) in anchors {
                let (start, last) = ((short_mark(key, low), first), short_mark(key, high));
                let rest = &marks[marks.partition_point(|&entry| entry < start)..];
                budget.spend_rows(1)?;
                for &([_, _, cross], place) in rest.iter().take_while(|(mark, _)| *mark <= last) {
                    budget.spend_rows(1)?;
                    if place >= first && (low[1]..=high[1]).contains(&cross) {
                        found(place);
                    }
                }
            }
        }
        Ok(())
    }

    /// The index of one shape, if it has been built or there is room for it.
    fn index(&self, table: &Table, shape: Shape, among: &Filter) -> Option<&Index> {
        let indexes = self.indexes.iter();
        let mut indexes =
            indexes.map(|slot| slot.get_or_init(|| self.build_index(table, shape, among)));
        indexes.find(|index| index.shape == shape && index.among == *among)
    }

    fn build_index(&self, table: &Table, shape: Shape, among: &Filter) -> Index {
        let mut marks = Vec::with_capacity(self.entries.len());
        for place in 0..self.entries.len() as u32 {
            let [_, before, after] = self.parts(place);
            let mark = |row| {
                let row = RowRef::new(table, row);
                let mark = among.accepts(row).then(|| shape.mark(row))?;
                Some((short_mark(mark.key, mark.point), place))
            };
            let (before, after) = (before.and_then(mark), after.and_then(mark));
            marks.extend(before.filter(|_| before != after));
            marks.extend(after);
        }
        marks.sort_unstable();
        let among = among.clone();
        Index {
            shape,
            among,
            marks,
        }
    }
}

impl Entry {
    fn is_abridged(&self) -> bool {
        self.shared != [0, 0]
    }

    /// Its key and its two rows, as they are kept.
    fn parts<'a>(&self, bytes: &'a [u8]) -> [&'a [u8]; 3] {
        let bounds = self.bounds.map(|bound| bound as usize);
        let found = checksum(&bytes[bounds[0]..bounds[3]], self.shared);
        assert!(found == self.checksum, "{CORRUPTED}");
        std::array::from_fn(|part| &bytes[bounds[part]..bounds[part + 1]])
    }
}

impl WholeRows {
    fn of(segment: &Segment) -> Self {
        let (mut bytes, mut rows) = (Vec::new(), Vec::with_capacity(segment.len()));
        for entry in &segment.entries {
            let start = bytes.len();
            if entry.is_abridged() {
                let [_, middle, after] = entry.parts(&segment.bytes);
                let [head, tail] = entry.shared.map(usize::from);
                for part in [&after[..head], middle, &after[after.len() - tail..]] {
                    bytes.extend_from_slice(part);
                }
            }
            rows.push((start..bytes.len(), xxh3_64(&bytes[start..])));
        }
        bytes.shrink_to_fit();
        Self { bytes, rows }
    }

    fn get(&self, place: u32) -> &[u8] {
        let (range, checksum) = &self.rows[place as usize];
        let row = &self.bytes[range.clone()];
        assert!(xxh3_64(row) == *checksum, "{CORRUPTED}");
        row
    }

    fn size(&self) -> usize {
        self.bytes.capacity() + size_of_val(&self.rows[..])
    }
}

/// A row's mark with half of its key, so other rows may share it.
type ShortMark = [u64; 3];

fn short_mark(key: u128, [rank, cross]: [u64; 2]) -> ShortMark {
    [seal_of(key), rank, cross]
}

fn checksum(bytes: &[u8], [head, tail]: [u16; 2]) -> u32 {
    xxh3_64(bytes) as u32 ^ (u32::from(head) << 16 | u32::from(tail))
}

/// How much two rows have in common at their starts and at their ends, in whole words. It is nothing if that is little.
fn shared_ends(before: &[u8], after: &[u8]) -> [u16; 2] {
    const WORD: usize = 8;

    let most = before.len().min(after.len()).min(u16::MAX.into());
    if most < LEAST_SHARED_BYTES {
        return [0, 0];
    }
    let is_same = |(before, after): &(&[u8; WORD], &[u8; WORD])| before == after;
    let heads = (before.as_chunks().0.iter()).zip(after.as_chunks().0);
    let head = heads.take(most / WORD).take_while(is_same).count();
    let tails = (before.as_rchunks().1.iter().rev()).zip(after.as_rchunks().1.iter().rev());
    let tail = tails.take(most / WORD - head).take_while(is_same).count();
    match (head + tail) * WORD >= LEAST_SHARED_BYTES {
        true => [head, tail].map(|words| (words * WORD) as u16),
        false => [0, 0],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn update<'a>(before: &'a [u8], after: &'a [u8]) -> Step<'a> {
        Step {
            table: TableId(0),
            key: &[1],
            before: Some(before),
            after: Some(after),
        }
    }

    #[test]
    fn a_replaced_row_is_read_back_whole_wherever_it_differs_from_the_next() {
        let mut rows = Vec::new();
        for length in [1, 63, 64, 71, 72, 200, 70_000] {
            rows.push(vec![0; length]);
            for place in [0, length / 3, length - 1] {
                rows.push(Vec::from_iter((0..length).map(|it| u8::from(it == place))));
            }
        }
        let mut segment = Segment::default();
        for (before, after) in rows.iter().flat_map(|a| rows.iter().map(move |b| (a, b))) {
            segment.push(Time::NOW, &update(before, after));
            let read = segment.step(TableId(0), segment.len() as u32 - 1);
            assert!(read.before == Some(before) && read.after == Some(after));
            if segment.len() == 8 {
                segment = Segment::new(1 << 20, Some(&segment));
            }
        }
    }

    #[test]
    fn an_update_of_one_column_takes_little_more_than_its_row() {
        let (mut segment, mut after) = (Segment::default(), [0; 200]);
        after[20] = 1;
        segment.push(Time::NOW, &update(&[0; 200], &after));
        assert_eq!(segment.bytes.len(), 1 + 8 + 200);
    }

    #[test]
    #[should_panic = "memory is corrupted"]
    fn a_row_that_was_made_whole_is_checked_each_time_that_it_is_read() {
        let mut segment = Segment::default();
        segment.push(Time::NOW, &update(&[0; 200], &[0; 208]));
        segment.step(TableId(0), 0);

        segment.whole_rows.get_mut().unwrap().bytes[2] ^= 1;
        segment.step(TableId(0), 0);
    }

    #[test]
    #[should_panic = "memory is corrupted"]
    fn a_change_in_which_a_bit_has_flipped_is_given_to_no_one() {
        let step = Step {
            table: TableId(0),
            key: &[1],
            before: None,
            after: Some(&[1, 2]),
        };
        let mut segment = Segment::default();
        segment.push(Time::NOW, &step);

        segment.bytes[2] ^= 1;
        segment.step(step.table, 0);
    }
}
