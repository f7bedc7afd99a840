//! The changes and events of a run of log entries, as flat bytes that other threads can share.
//!
//! Each step is a header and then its key, its row before and its row after. A stored row has a
//! key, so it is never empty, and a length of zero stands for no row. An event has no key, and
//! its row ends with its [stamp](super::events).

use std::slice::SliceIndex;
use std::sync::Arc;

use reprise_store::{Change, Mirror, Tables};
use reprise_types::{Position, TableId};
use smallvec::SmallVec;

use super::events::stamp;
use super::step::{Event, Step};
use super::{FeedChanges, Feeds, History, Past};
use crate::limits::MAX_KEPT_LOG_BYTES;

/// The table and the key's length in two bytes each, and each row's length in four.
const HEADER_BYTES: usize = 12;
/// The changes whose rows a mirror fetches together.
const WARMED_STEPS: usize = 32;

/// What some consecutive log entries did to the tables, under one schema.
#[derive(Default)]
pub struct ChangeLog {
    steps: Vec<u8>,
    entries: Vec<Entry>,
    /// How many changes and events there are.
    len: usize,
}

struct Entry {
    from: Position,
    to: Position,
    /// Where its steps end.
    end: usize,
}

/// Reads steps.
struct Steps<'a> {
    bytes: &'a [u8],
    /// There are no more than this.
    most: usize,
}

impl ChangeLog {
    /// Adds the entry that took the world from one position to another.
    pub fn push<'a>(
        &mut self,
        from: Position,
        to: Position,
        changes: &[Change],
        events: impl IntoIterator<Item = Event<'a>>,
    ) {
        let mut earlier_events = 0;
        for step in Step::interleave(changes, events) {
            if step.as_event().is_some() {
                self.write(&step, &stamp(to, earlier_events));
                earlier_events += 1;
            } else {
                self.write(&step, &[]);
            }
        }
        let end = self.steps.len();
        self.entries.push(Entry { from, to, end });
    }

    /// That of one entry.
    pub(super) fn of<'a>(
        from: Position,
        to: Position,
        changes: &[Change],
        events: impl IntoIterator<Item = Event<'a>>,
    ) -> Self {
        let mut log = Self::default();
        log.push(from, to, changes, events);
        log
    }

    /// Takes all that it holds, and keeps its room for the next entries.
    pub fn take(&mut self) -> Self {
        Self {
            steps: take_small(&mut self.steps),
            entries: self.entries.drain(..).collect(),
            len: std::mem::take(&mut self.len),
        }
    }

    /// Whether its entries have left even the position as it was.
    pub fn is_empty(&self) -> bool {
        self.len == 0 && self.entries.iter().all(|entry| entry.from == entry.to)
    }

    /// How many changes and events there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.steps.len() + size_of_val(&self.entries[..])
    }

    /// The table of each change and event.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.read(..).map(|it| it.table)
    }

    /// Makes its changes in a mirror that stands where its first entry began. Says whether each row
    /// that they replaced was as the world had it.
    #[must_use]
    pub fn write_to(&self, mirror: &mut Mirror) -> bool {
        let (mut is_sound, mut steps) = (true, self.read(..));
        while !steps.bytes.is_empty() {
            let next: SmallVec<[_; WARMED_STEPS]> = steps.by_ref().take(WARMED_STEPS).collect();
            mirror.warm(next.iter().map(|it| (it.table, it.key)));
            for step in &next {
                is_sound &= mirror.follow(step.table, step.key, step.before, step.after);
            }
        }
        is_sound
    }

    #[inline(always)]
    fn write(&mut self, step: &Step<'_>, stamp: &[u8]) {
        let [before, after] = [step.before, step.after].map(Option::unwrap_or_default);
        let key_length = u16::try_from(step.key.len()).expect("keys are short");
        let mut header = [0; HEADER_BYTES];
        header[..2].copy_from_slice(&step.table.0.to_le_bytes());
        header[2..4].copy_from_slice(&key_length.to_le_bytes());
        header[4..8].copy_from_slice(&(before.len() as u32).to_le_bytes());
        header[8..].copy_from_slice(&((after.len() + stamp.len()) as u32).to_le_bytes());
        for part in [&header[..], step.key, before, after, stamp] {
            self.steps.extend_from_slice(part);
        }
        self.len += 1;
    }

    fn read(&self, range: impl SliceIndex<[u8], Output = [u8]>) -> Steps<'_> {
        Steps {
            bytes: &self.steps[range],
            most: self.len,
        }
    }
}

impl Feeds {
    /// As [`Feeds::advance`], for the entries of consecutive change logs.
    pub fn advance_by<'a>(
        &mut self,
        tables: &Tables,
        logs: impl IntoIterator<Item = &'a ChangeLog>,
    ) -> FeedChanges {
        self.follow(tables, logs.into_iter().flat_map(|log| log.read(..)))
    }
}

impl Past {
    /// What happened in consecutive change logs.
    pub fn of_logs(logs: &[Arc<ChangeLog>]) -> Self {
        Self::of(logs.iter().flat_map(|log| log.read(..)))
    }
}

impl History {
    /// As [`History::record`], for each entry of a change log.
    pub fn record_all(&mut self, log: &ChangeLog) {
        let mut start = 0;
        for &Entry { from, to, end } in &log.entries {
            self.record_steps(from, to, log.read(start..end));
            start = end;
        }
    }
}

impl<'a> Iterator for Steps<'a> {
    type Item = Step<'a>;

    #[inline]
    fn next(&mut self) -> Option<Step<'a>> {
        let (header, rest) = self.bytes.split_first_chunk::<HEADER_BYTES>()?;
        let short = |at: usize| u16::from_le_bytes([header[at], header[at + 1]]);
        let long = |at: usize| usize::from(short(at)) | usize::from(short(at + 2)) << 16;

        let (key, rest) = rest.split_at(short(2).into());
        let (before, rest) = rest.split_at(long(4));
        let (after, rest) = rest.split_at(long(8));
        self.bytes = rest;
        Some(Step {
            table: TableId(short(0)),
            key,
            before: (!before.is_empty()).then_some(before),
            after: (!after.is_empty()).then_some(after),
        })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (0, Some(self.most))
    }
}

/// Copies the bytes out, so that the buffer stays in this thread's cache, unless it is a large one.
fn take_small(buffer: &mut Vec<u8>) -> Vec<u8> {
    if buffer.capacity() > MAX_KEPT_LOG_BYTES {
        return std::mem::take(buffer);
    }
    let bytes = buffer.clone();
    buffer.clear();
    bytes
}
