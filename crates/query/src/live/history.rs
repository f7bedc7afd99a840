//! Recent changes, kept so that a client can carry on from where it was.

use std::collections::{BTreeMap, VecDeque};

use reprise_store::Change;
use reprise_types::{Position, TableId};
use triomphe::Arc;

use super::past::Past;
use super::segment::{Segment, Time};
use super::step::{Event, Step};
use super::{ChangeLog, LiveQuery};
use crate::limits::{
    LEAST_SEGMENT_BYTES, MAX_HISTORY_ENTRIES, MIN_SEGMENT_CHANGES, SEGMENTS_PER_HISTORY,
    SEGMENTS_PER_TABLE, SMALL_HISTORY_BYTES, SMALL_SEGMENT_BYTES, SPARE_HISTORY_DIVISOR,
};

/// What has happened to one world since some position, under one schema.
#[derive(Clone)]
pub struct History {
    max_bytes: usize,
    bytes: usize,
    least_segment_bytes: usize,
    /// The positions that it can resume from, oldest first. The last is the present.
    boundaries: VecDeque<Position>,
    /// Oldest first, and never empty.
    tables: BTreeMap<TableId, VecDeque<Arc<Segment>>>,
    /// For each table, the position of the latest change that is no longer kept.
    forgotten: BTreeMap<TableId, Position>,
}

/// The size of a table's next segment in a small history. The allocator keeps far more than it lends of large
/// blocks, and of blocks whose sizes all differ.
fn small_segment_bytes(segments: &VecDeque<Arc<Segment>>) -> usize {
    let share = segments.iter().map(|it| it.size()).sum::<usize>() / SEGMENTS_PER_TABLE;
    let (least, most) = SMALL_SEGMENT_BYTES;
    1 << share.clamp(least, most).ilog2()
}

impl History {
    /// It forgets its oldest changes so as to hold no more than `max_bytes` after each `record`.
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            bytes: 0,
            least_segment_bytes: LEAST_SEGMENT_BYTES,
            boundaries: VecDeque::new(),
            tables: BTreeMap::new(),
            forgotten: BTreeMap::new(),
        }
    }

    /// Forgets everything, as it must when the schema changes.
    pub fn clear(&mut self) {
        *self = Self {
            least_segment_bytes: self.least_segment_bytes,
            ..Self::new(self.max_bytes)
        };
    }

    /// That of consecutive change logs, in as few segments as may be, for another to [append](Self::append).
    pub fn of_logs(logs: &[std::sync::Arc<ChangeLog>]) -> Self {
        let mut history = Self {
            least_segment_bytes: usize::MAX,
            ..Self::new(usize::MAX)
        };
        logs.iter().for_each(|log| history.record_all(log));
        let segments = history.tables.values_mut().flatten();
        segments.for_each(|it| Arc::make_mut(it).close());
        history.count_bytes();
        history
    }

    /// The memory that its changes and their indexes hold, with abridged rows counted as whole.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds what took the world from one position to another. If that does not follow on from the
    /// last record, everything earlier is forgotten.
    pub fn record<'a>(
        &mut self,
        from: Position,
        to: Position,
        changes: &[Change],
        events: impl IntoIterator<Item = Event<'a>>,
    ) {
        self.record_all(&ChangeLog::of(from, to, changes, events));
    }

    pub(super) fn record_steps<'a>(
        &mut self,
        from: Position,
        to: Position,
        steps: impl Iterator<Item = Step<'a>>,
    ) {
        if self.boundaries.back() != Some(&from) {
            self.clear();
            self.boundaries.push_back(from);
        }
        if to != from {
            self.boundaries.push_back(to);
        }

        let mut time = Time::start_of(to);
        for step in steps {
            self.push(time, &step);
            time.events += u32::from(step.as_event().is_some());
        }
        let is_too_long = self.boundaries.len() > MAX_HISTORY_ENTRIES;
        if is_too_long {
            self.boundaries.pop_front();
        }
        if is_too_long || self.bytes > self.max_bytes || self.boundaries.len() == 1 {
            self.shrink(self.max_bytes, to);
        }
    }

    /// As if all that another has recorded had been recorded here.
    pub fn append(&mut self, mut later: Self) {
        let (Some(&from), Some(&to)) = (later.boundaries.front(), later.boundaries.back()) else {
            return;
        };
        if self.boundaries.pop_back() != Some(from) {
            self.clear();
        }
        self.boundaries.append(&mut later.boundaries);
        self.boundaries
            .drain(..self.boundaries.len().saturating_sub(MAX_HISTORY_ENTRIES));
        for (table, mut segments) in later.tables {
            self.tables.entry(table).or_default().append(&mut segments);
        }
        self.bytes += later.bytes;
        self.shrink(self.max_bytes, to);
    }

    /// [Shrinks](Self::shrink), and ends each segment that is large beside `bytes`. Only whole ones are
    /// forgotten, so one that went on filling would keep its old changes for as long as it got new ones.
    pub fn age(&mut self, bytes: usize, through: Position) {
        for segment in self.tables.values_mut().flatten().filter_map(Arc::get_mut) {
            if segment.size() >= bytes / SEGMENTS_PER_HISTORY {
                segment.close();
            }
        }
        self.count_bytes();
        self.shrink(bytes, through);
    }

    /// Forgets changes until it holds no more than `bytes`, but none after `through`. Most of that room is for
    /// the latest changes of all tables. In the [rest](Self::with_spare_room) the largest table gives way first, so
    /// a job that rewrites one does not cost the others their events.
    pub fn shrink(&mut self, bytes: usize, through: Position) {
        while let Some((position, table)) = self.oldest_segment()
            && position <= self.boundaries[0]
        {
            self.forget_segment(table);
        }
        if self.bytes <= bytes {
            return;
        }
        self.count_bytes();
        let mut spare = self.in_spare_room(bytes, through);
        while self.bytes > bytes
            && let Some((&table, size @ 1..)) = spare.iter_mut().max_by_key(|it| *it.1)
        {
            *size = size.saturating_sub(self.forget_segment(table));
            if self.bytes > bytes && spare.values().all(|&it| it == 0) {
                spare = self.in_spare_room(bytes, through);
            }
        }
    }

    /// The size of a history that keeps the latest `bytes` of changes whole.
    pub fn with_spare_room(bytes: usize) -> usize {
        bytes + bytes / (SPARE_HISTORY_DIVISOR - 1)
    }

    /// Returns the bytes that it had used.
    fn forget_segment(&mut self, table: TableId) -> usize {
        let segments = self.tables.get_mut(&table).expect("it was just found");
        let oldest = segments.pop_front().expect("no table is empty");
        if segments.is_empty() {
            self.tables.remove(&table);
        }
        self.forgotten.insert(table, oldest.last_position());
        self.bytes = self.bytes.saturating_sub(oldest.size());
        oldest.used_bytes()
    }

    /// What has happened since `from`, in a form that another thread can read while this goes on.
    /// There is no answer if `from` is not the start or end of a record, or anything since is forgotten.
    pub fn since(&mut self, from: Position) -> Option<Past> {
        let is_whole = self.forgotten.values().all(|&it| it <= from);
        is_whole.then(|| self.remains_since(from))?
    }

    /// The same, for resuming only these queries. What has been forgotten of other tables does not matter.
    pub fn since_for(&mut self, from: Position, queries: &[LiveQuery]) -> Option<Past> {
        let mut tables = queries.iter().flat_map(LiveQuery::tables);
        let is_whole = tables.all(|it| self.forgotten.get(&it).is_none_or(|&it| it <= from));
        is_whole.then(|| self.remains_since(from))?
    }

    fn remains_since(&mut self, from: Position) -> Option<Past> {
        self.boundaries.binary_search(&from).ok()?;
        self.count_bytes();

        let recent = |segments: &VecDeque<Arc<Segment>>| {
            let first = segments.partition_point(|segment| segment.last_position() <= from);
            segments.range(first..).cloned().collect()
        };
        let tables = self.tables.iter().map(|(&id, it)| (id, recent(it)));
        Some(Past {
            from: Time::end_of(from),
            tables: tables.collect(),
        })
    }

    /// Readers build indexes without telling anyone.
    fn count_bytes(&mut self) {
        self.bytes = self.tables.values().flatten().map(|it| it.size()).sum();
    }

    fn push(&mut self, time: Time, step: &Step<'_>) {
        // A segment's offsets are 32 bits wide.
        let most_bytes = (self.max_bytes / SEGMENTS_PER_HISTORY).min(1 << 30);
        let segment_bytes = (self.bytes / SEGMENTS_PER_HISTORY)
            .max(self.least_segment_bytes)
            .min(most_bytes);
        let segments = self.tables.entry(step.table).or_default();
        // One that is being read is copied only while it is small.
        let is_closed = |last: &Arc<Segment>| {
            let is_read = !last.is_unique();
            !last.has_room_for(step) || is_read && last.len() >= MIN_SEGMENT_CHANGES
        };
        if segments.back().is_none_or(is_closed) {
            let max_bytes = match self.bytes.max(self.least_segment_bytes) < SMALL_HISTORY_BYTES {
                true => small_segment_bytes(segments).min(most_bytes),
                false => segment_bytes,
            };
            let full = segments.back().filter(|it| !it.has_room_for(step));
            let next = Segment::new(max_bytes, full.map(|it| &**it));
            let growth = merge_last(segments, max_bytes);
            self.bytes = self.bytes.saturating_add_signed(growth) + next.size();
            segments.push_back(Arc::new(next));
        }
        let segment = Arc::make_mut(segments.back_mut().expect("there is one with room"));
        self.bytes = self.bytes.saturating_sub(segment.size());
        segment.push(time, step);
        self.bytes += segment.size();
    }

    /// What each table has in the spare room of a history of `bytes`, counting nothing after `through`.
    fn in_spare_room(&self, bytes: usize, through: Position) -> BTreeMap<TableId, usize> {
        let mut segments = Vec::new();
        for (&table, own) in &self.tables {
            segments.extend(
                own.iter()
                    .map(|it| (it.last_position(), table, it.used_bytes())),
            );
        }
        segments.sort_by_key(|&(position, ..)| position);

        // What segments have taken and not filled comes out of the spare room.
        let mut left: usize = segments.iter().map(|&(.., size)| size).sum();
        let mut spare = BTreeMap::<_, usize>::new();
        for (position, table, size) in segments {
            let is_latest = left <= bytes - bytes / SPARE_HISTORY_DIVISOR;
            if position > through || is_latest && !spare.is_empty() {
                break;
            }
            left = left.saturating_sub(size);
            *spare.entry(table).or_default() += size;
        }
        spare
    }

    /// The segment whose loss costs the fewest positions, as its last position and its table.
    fn oldest_segment(&self) -> Option<(Position, TableId)> {
        self.tables
            .iter()
            .map(|(&table, segments)| (segments[0].last_position(), table))
            .min()
    }
}

/// Each round of resumes ends a segment early, and each later resume searches them all. So the last are merged
/// while they are of like size, which leaves only a few. Returns by how many bytes they have grown.
fn merge_last(segments: &mut VecDeque<Arc<Segment>>, max_bytes: usize) -> isize {
    let mut growth = 0;
    while let [.., earlier, last] = segments.make_contiguous()
        && earlier.may_take(last, max_bytes)
    {
        growth -= (earlier.size() + last.size()) as isize;
        *earlier = Arc::new(earlier.followed_by(last));
        growth += earlier.size() as isize;
        segments.pop_back();
    }
    growth
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: usize = 1 << 20;

    /// At each of 5,000 positions, a row of so many bytes is written to each table.
    fn history_of(max_bytes: usize, rows: &[(u16, usize)]) -> History {
        let mut history = History::new(max_bytes);
        let row = [0; 1000];
        for from in 0..5000 {
            let step = |&(table, length): &(u16, usize)| Step {
                table: TableId(table),
                key: b"k",
                before: None,
                after: Some(&row[..length]),
            };
            let steps = rows.iter().map(step);
            history.record_steps(Position(from), Position(from + 1), steps);
        }
        history
    }

    fn positions_kept(history: &History, table: u16) -> u64 {
        5000 - history.forgotten.get(&TableId(table)).map_or(0, |it| it.0)
    }

    #[test]
    fn a_small_history_is_made_of_small_segments_and_counts_them_all() {
        let mut history = history_of(32 * BYTES, &[(0, 700)]);
        let largest = history.tables[&TableId(0)].iter().map(|it| it.size()).max();
        assert!(largest < Some(SMALL_SEGMENT_BYTES.1 / 4 * 5), "{largest:?}");

        let counted = history.bytes();
        history.count_bytes();
        assert_eq!(counted, history.bytes());
    }

    #[test]
    fn what_a_job_records_is_in_few_segments() {
        let mut history = History::of_logs(&[]);
        (0..1000).for_each(|from| update(&mut history, from));
        assert_eq!(history.tables[&TableId(0)].len(), 1);
    }

    fn update(history: &mut History, from: u64) {
        let step = Step {
            table: TableId(0),
            key: b"k",
            before: Some(&[0; 400]),
            after: Some(&[0; 408]),
        };
        history.record_steps(Position(from), Position(from + 1), [step].into_iter());
    }

    #[test]
    fn one_clients_resume_does_not_cost_the_next_its_history() {
        let (mut history, table) = (History::new(BYTES), TableId(0));
        (0..5000).for_each(|from| update(&mut history, from));
        let from = Position(5000 - positions_kept(&history, 0) / 4 * 3);
        for segment in &history.since(from).unwrap().tables[&table] {
            segment.step(table, 0);
        }

        history.age(BYTES, Position(5000));
        assert!(history.since(from).is_some());
    }

    #[test]
    fn quiet_tables_take_none_of_the_latest_changes_from_a_busy_one() {
        let rows = [(0, 1000), (1, 100), (2, 100), (3, 100), (4, 100)];
        let history = history_of(History::with_spare_room(BYTES), &rows);
        let as_one_table = history_of(BYTES, &rows.map(|(_, length)| (0, length)));
        let kept = [&history, &as_one_table].map(|it| positions_kept(it, 0));
        assert!(kept[0] >= kept[1], "{kept:?}");
    }

    #[test]
    fn a_history_that_is_read_all_the_time_keeps_its_changes_in_few_segments() {
        let (mut history, table) = (history_of(32 * BYTES, &[(1, 1000)]), TableId(0));
        let mut past = None;
        for from in 5000..15_000_u64 {
            let row = from.to_le_bytes();
            let step = Step {
                table,
                key: b"k",
                before: None,
                after: Some(&row),
            };
            history.record_steps(Position(from), Position(from + 1), [step].into_iter());
            past = history.since(Position(5000));
        }

        let segments = &past.unwrap().tables[&table];
        assert!(segments.len() <= 8, "{}", segments.len());
        let steps = segments
            .iter()
            .flat_map(|it| (0..it.len() as u32).map(|place| it.step(table, place)));
        let rows = steps.map(|it| u64::from_le_bytes(it.after.unwrap().try_into().unwrap()));
        assert!(rows.eq(5000..15_000));
    }

    #[test]
    fn a_quiet_table_outlasts_a_busy_one() {
        let history = history_of(History::with_spare_room(BYTES), &[(0, 1000), (1, 10)]);
        assert!(positions_kept(&history, 1) > 2 * positions_kept(&history, 0));
    }
}
