//! A run of one table's recent changes. Adding one is a copy. Indexes are built only when a client
//! resumes, and then serve everyone who comes after it.

use std::sync::OnceLock;

use reprise_types::{Error, Position, Table, TableId};
use xxhash_rust::xxh3::xxh3_64;

use super::anchor::{Anchor, Mark, Shape};
use super::step::Step;
use crate::Budget;
use crate::limits::{MAX_MERGED_SEGMENT_CHANGES, MAX_SEGMENT_CHANGES, MAX_SEGMENT_INDEXES};
use crate::plan::{Filter, RowRef};

#[derive(Clone, Default)]
pub(super) struct Segment {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    is_closed: bool,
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
    /// Of those bytes, which may be kept for long before a client is given them.
    checksum: u64,
}

#[derive(Clone)]
struct Index {
    shape: Shape,
    /// It has only the rows that pass this.
    among: Filter,
    /// Each entry's place, under the marks of its row before and after. Sorted.
    marks: Vec<(Mark, u32)>,
}

impl Time {
    /// Later than everything that is kept.
    pub(super) const NOW: Self = Self::end_of(Position(u64::MAX));

    pub(super) const fn start_of(position: Position) -> Self {
        let events = 0;
        Self { position, events }
    }

    pub(super) const fn end_of(position: Position) -> Self {
        let events = u32::MAX;
        Self { position, events }
    }
}

impl Segment {
    pub(super) fn push(&mut self, time: Time, step: &Step<'_>) {
        if self.indexes[0].get().is_some() {
            self.indexes = Default::default();
        }
        let mut bounds = [self.bytes.len() as u32; 4];
        for (end, part) in bounds[1..]
            .iter_mut()
            .zip([Some(step.key), step.before, step.after])
        {
            self.bytes.extend_from_slice(part.unwrap_or_default());
            *end = self.bytes.len() as u32;
        }
        let checksum = xxh3_64(&self.bytes[bounds[0] as usize..]);
        self.entries.push(Entry {
            time,
            bounds,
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

    /// A stored row has a key, so it is never empty. An event may be.
    fn parts(&self, place: u32) -> [Option<&[u8]>; 3] {
        let entry = &self.entries[place as usize];
        let bounds = entry.bounds.map(|bound| bound as usize);
        // Only a job that is vital to the world reads these, so its copy is then rebuilt.
        assert!(
            xxh3_64(&self.bytes[bounds[0]..bounds[3]]) == entry.checksum,
            "memory is corrupted: a change that was kept for resuming views does not match its checksum"
        );
        let is_event = bounds[0] == bounds[1];
        std::array::from_fn(|part| {
            let bytes = &self.bytes[bounds[part]..bounds[part + 1]];
            (!bytes.is_empty() || (is_event && part == 2)).then_some(bytes)
        })
    }

    pub(super) fn last_position(&self) -> Position {
        self.entries
            .last()
            .map_or(Position(0), |entry| entry.time.position)
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn is_full(&self, max_bytes: usize) -> bool {
        self.is_closed || self.entries.len() >= MAX_SEGMENT_CHANGES || self.bytes.len() >= max_bytes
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
            ..Self::default()
        }
    }

    /// Makes it full, and gives back its spare room.
    pub(super) fn close(&mut self) {
        self.is_closed = true;
        self.entries.shrink_to_fit();
        self.bytes.shrink_to_fit();
    }

    /// The memory that it holds.
    pub(super) fn size(&self) -> usize {
        let marks: usize = self
            .indexes
            .iter()
            .map_while(OnceLock::get)
            .map(|index| index.marks.capacity())
            .sum();
        self.bytes.capacity()
            + self.entries.capacity() * size_of::<Entry>()
            + marks * size_of::<(Mark, u32)>()
    }

    /// Shows `found` the place of each entry since `from` that has a row under one of the anchors
    /// and `among` those that pass a filter, and perhaps of others since then. With no anchors to go by, it
    /// shows them all. What it costs does not depend on the rows that fail the filter being under an anchor.
    pub(super) fn search(
        &self,
        table: &Table,
        (anchors, among): (Option<&[Anchor]>, &Filter),
        from: Time,
        budget: &mut Budget,
        mut found: impl FnMut(u32),
    ) -> Result<(), Error> {
        let first = match self.entries.first().is_some_and(|entry| entry.time <= from) {
            true => self.entries.partition_point(|entry| entry.time <= from) as u32,
            false => 0,
        };
        let mut since = first..self.entries.len() as u32;
        let is_indexed = |anchor: &Anchor| self.index(table, anchor.shape, among).is_some();
        let anchors = anchors.filter(|it| it.len() < since.len() && it.iter().all(is_indexed));
        let Some(anchors) = anchors else {
            return since.try_for_each(|place| budget.spend_rows(1).map(|()| found(place)));
        };

        for anchor in anchors {
            let index = self.index(table, anchor.shape, among);
            let marks = &index.expect("it was just built").marks;
            let start = marks.partition_point(|&entry| entry < (anchor.first, first));

            budget.spend_rows(1)?;
            for &(mark, place) in marks[start..]
                .iter()
                .take_while(|(mark, _)| *mark <= anchor.last)
            {
                budget.spend_rows(1)?;
                if place >= first && anchor.crosses(mark) {
                    found(place);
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
                among.accepts(row).then(|| (shape.mark(row), place))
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

#[cfg(test)]
mod tests {
    use super::*;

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
