//! A run of one table's recent changes. Adding one is a copy. Indexes are built only when a client
//! resumes, and then serve everyone who comes after it.

use reprise_types::{Error, Position, Table, TableId};

use super::anchor::{Anchor, Mark, Shape};
use super::step::Step;
use crate::Budget;
use crate::limits::{MAX_SEGMENT_CHANGES, MAX_SEGMENT_INDEXES};
use crate::plan::RowRef;

#[derive(Default)]
pub(super) struct Segment {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    indexes: Vec<Index>,
}

/// A change, or an event, which is kept as a change with no key.
struct Entry {
    /// Where its log entry ended.
    position: Position,
    /// Where its key, its row before and its row after start, and where the last of them ends.
    bounds: [u32; 4],
}

struct Index {
    shape: Shape,
    /// Each entry's place, under the marks of its row before and after. Sorted.
    marks: Vec<(Mark, u32)>,
    /// How many entries it covers.
    covered: usize,
}

impl Segment {
    pub(super) fn push(&mut self, position: Position, step: &Step<'_>) {
        let mut bounds = [self.bytes.len() as u32; 4];
        for (end, part) in bounds[1..]
            .iter_mut()
            .zip([Some(step.key), step.before, step.after])
        {
            self.bytes.extend_from_slice(part.unwrap_or_default());
            *end = self.bytes.len() as u32;
        }
        self.entries.push(Entry { position, bounds });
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

    /// A stored row has a key, so it is never empty. An event may be.
    fn parts(&self, place: u32) -> [Option<&[u8]>; 3] {
        let bounds = self.entries[place as usize]
            .bounds
            .map(|bound| bound as usize);
        let is_event = bounds[0] == bounds[1];
        std::array::from_fn(|part| {
            let bytes = &self.bytes[bounds[part]..bounds[part + 1]];
            (!bytes.is_empty() || (is_event && part == 2)).then_some(bytes)
        })
    }

    pub(super) fn last_position(&self) -> Position {
        self.entries
            .last()
            .map_or(Position(0), |entry| entry.position)
    }

    pub(super) fn is_full(&self, max_bytes: usize) -> bool {
        self.entries.len() >= MAX_SEGMENT_CHANGES || self.bytes.len() >= max_bytes
    }

    /// The memory that it holds.
    pub(super) fn size(&self) -> usize {
        let marks: usize = self
            .indexes
            .iter()
            .map(|index| index.marks.capacity())
            .sum();
        self.bytes.capacity()
            + self.entries.capacity() * size_of::<Entry>()
            + marks * size_of::<(Mark, u32)>()
    }

    /// Shows `found` the place of each entry since `from` that has a row under one of the anchors,
    /// and perhaps of others since then. With no anchors to go by, it shows them all.
    pub(super) fn search(
        &mut self,
        table: &Table,
        anchors: Option<&[Anchor]>,
        from: Position,
        budget: &mut Budget,
        mut found: impl FnMut(u32),
    ) -> Result<(), Error> {
        let first = self.entries.partition_point(|entry| entry.position <= from) as u32;
        let mut since = first..self.entries.len() as u32;
        let anchors = anchors.filter(|it| it.len() < since.len() && self.index_for(table, it));
        let Some(anchors) = anchors else {
            return since.try_for_each(|place| budget.spend_rows(1).map(|()| found(place)));
        };

        for anchor in anchors {
            let index = self
                .indexes
                .iter()
                .find(|index| index.shape == anchor.shape);
            let marks = &index.expect("it was just built").marks;
            let start = marks.partition_point(|&entry| entry < (anchor.first, first));

            budget.spend_rows(1)?;
            for &(_, place) in marks[start..]
                .iter()
                .take_while(|(mark, _)| *mark <= anchor.last)
            {
                budget.spend_rows(1)?;
                if place >= first {
                    found(place);
                }
            }
        }
        Ok(())
    }

    /// Brings an index for each of the anchors' shapes up to date, if there is room for them all.
    fn index_for(&mut self, table: &Table, anchors: &[Anchor]) -> bool {
        let mut indexes = std::mem::take(&mut self.indexes);
        let is_done = anchors
            .chunk_by(|left, right| left.shape == right.shape)
            .all(|run| {
                let shape = run[0].shape;
                let has_room = indexes.len() < MAX_SEGMENT_INDEXES;
                if has_room && indexes.iter().all(|index| index.shape != shape) {
                    indexes.push(Index {
                        shape,
                        marks: Vec::new(),
                        covered: 0,
                    });
                }
                let index = indexes.iter_mut().find(|index| index.shape == shape);
                index.map(|index| self.catch_up(index, table)).is_some()
            });
        self.indexes = indexes;
        is_done
    }

    fn catch_up(&self, index: &mut Index, table: &Table) {
        if index.covered == self.entries.len() {
            return;
        }
        for place in index.covered as u32..self.entries.len() as u32 {
            let [_, before, after] = self.parts(place);
            let mark = |row| (index.shape.mark(RowRef::new(table, row)), place);
            let (before, after) = (before.map(mark), after.map(mark));
            index.marks.extend(before.filter(|_| before != after));
            index.marks.extend(after);
        }
        index.covered = self.entries.len();
        // The stable sort makes use of the part that is already in order.
        index.marks.sort();
    }
}
