//! The bounded collection of a world's failed timers.
//!
//! When it is full, the table whose timers take the most room loses its oldest, so that a table which
//! fails all day cannot push out another's rare failure. Each such loss is counted. A recent failure is pushed out only
//! from a larger room, which includes the quota that the game leaves free.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use reprise_types::failed_timers::{FailedTimer, MAX_TIMERS_PER_REQUEST, TimerForm};
use reprise_types::{Bytes, Features, Position, Revision, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::fingerprint::Fingerprint;
use crate::limits::{
    FAILED_TIMER_BYTES, LEAST_FAILED_TIMER_BYTES, MAX_BURST_TIMER_BYTES, MAX_BURST_TIMERS,
    MAX_FAILED_TIMER_BYTES, MAX_FAILED_TIMERS, QUOTA_PER_FAILED_TIMER_BYTE, TIMER_BURST_DURATION,
    TIMER_FORM_BYTES,
};

/// A failed timer, with the form of its row.
pub type KeptTimer = (Arc<TimerForm>, Arc<FailedTimer>);

/// The timers that a world keeps because their reducers failed. No reducer can see them, so they are hashed
/// with the receipts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FailedTimers {
    /// By the hash of each group's form. No group is empty.
    groups: BTreeMap<u128, Group>,
    /// The weight of the groups' forms and timers.
    bytes: u64,
    /// How many timers the groups have.
    count: u64,
    /// How many timers have ever been pushed out for lack of room.
    discarded: u64,
}

/// How much a collection may hold before a failure pushes others out.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub(super) bytes: u64,
    timers: u64,
}

impl Room {
    /// That of a world whose rows may grow to `limit_bytes`.
    pub(super) fn of(limit_bytes: u64, revision: Revision) -> Self {
        match Features::at(revision).failed_timers_scale_with_quota {
            true => Self {
                bytes: (limit_bytes / QUOTA_PER_FAILED_TIMER_BYTE)
                    .clamp(LEAST_FAILED_TIMER_BYTES, MAX_FAILED_TIMER_BYTES),
                timers: MAX_FAILED_TIMERS,
            },
            false => Self {
                bytes: LEAST_FAILED_TIMER_BYTES,
                timers: u64::MAX,
            },
        }
    }

    /// The room for a burst, in a world that has this room and leaves `free_bytes` of its quota unused.
    pub(super) fn for_burst(self, free_bytes: u64, revision: Revision) -> Self {
        match Features::at(revision).failed_timers_use_free_quota {
            true => Self {
                bytes: self
                    .bytes
                    .saturating_add(free_bytes)
                    .min(MAX_BURST_TIMER_BYTES),
                timers: MAX_BURST_TIMERS,
            },
            false => self,
        }
    }

    /// An upgrade or a restore goes by this, since the quota may have been larger when the timers failed.
    pub(super) fn largest(revision: Revision) -> Self {
        Self::of(u64::MAX, revision).for_burst(u64::MAX, revision)
    }
}

/// The failed timers that share a form.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Group {
    form: Arc<TimerForm>,
    timers: BTreeMap<Position, Arc<FailedTimer>>,
    /// The sum of the timers' weights.
    bytes: u64,
    /// The sum of the timers' hashes.
    hash: u128,
}

/// A form with its hash and weight, which are worked out once for all the timers that share it.
#[derive(Clone)]
pub(super) struct HashedForm {
    form: Arc<TimerForm>,
    hash: u128,
    bytes: u64,
}

impl HashedForm {
    pub(super) fn new(form: Arc<TimerForm>) -> Self {
        let (hash, bytes) = measure_form(&form);
        Self { form, hash, bytes }
    }

    pub(super) fn form(&self) -> &TimerForm {
        &self.form
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }
}

/// Timers of one form that are gathered to be added together, which is far cheaper than one by one.
#[derive(Default)]
pub(super) struct TimerBatch {
    timers: Vec<(Position, Arc<FailedTimer>)>,
    bytes: u64,
    hash: u128,
    scratch: Vec<u8>,
}

impl TimerBatch {
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds a timer unless it weighs more than `room_bytes`, and says whether it did.
    pub(super) fn push(&mut self, timer: FailedTimer, room_bytes: u64) -> bool {
        let (hash, bytes) = measure_in(&mut self.scratch, &timer);
        if bytes <= room_bytes {
            (self.hash, self.bytes) = (self.hash.wrapping_add(hash), self.bytes + bytes);
            self.timers.push((timer.id, Arc::new(timer)));
        }
        bytes <= room_bytes
    }
}

impl FailedTimers {
    /// How many are kept.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// How many have ever been pushed out for lack of room.
    pub fn discarded(&self) -> u64 {
        self.discarded
    }

    /// What they weigh. No failure takes it further past their room.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The oldest that failed after a position, in one table or in all, up to [`MAX_TIMERS_PER_REQUEST`].
    pub fn page(&self, table: Option<&str>, after: Position) -> Vec<KeptTimer> {
        let groups = self.groups.values();
        let mut page = BTreeMap::new();
        for group in groups.filter(|it| table.is_none_or(|table| it.form.table == table)) {
            let later = group
                .timers
                .range((Bound::Excluded(after), Bound::Unbounded));
            for (id, timer) in later.take(MAX_TIMERS_PER_REQUEST) {
                page.insert(id, (group.form.clone(), timer.clone()));
                if page.len() > MAX_TIMERS_PER_REQUEST {
                    page.pop_last();
                }
            }
        }
        page.into_values().collect()
    }

    /// Each form with its timers, from the oldest on.
    pub fn groups(
        &self,
    ) -> impl Iterator<Item = (&Arc<TimerForm>, impl Iterator<Item = &Arc<FailedTimer>>)> {
        self.groups
            .values()
            .map(|it| (&it.form, it.timers.values()))
    }

    pub(super) fn get(&self, id: Position) -> Option<KeptTimer> {
        (self.groups.values()).find_map(|it| Some((it.form.clone(), it.timers.get(&id)?.clone())))
    }

    /// Adds a timer, or replaces the one that has its form and id. The caller sees to the bound.
    pub(super) fn insert(&mut self, form: &HashedForm, timer: Arc<FailedTimer>) {
        self.remove_from(form.hash, timer.id);
        let (hash, bytes) = measure(&timer);
        let group = self.group_of(form);
        (group.hash, group.bytes) = (group.hash.wrapping_add(hash), group.bytes + bytes);
        group.timers.insert(timer.id, timer);
        (self.bytes, self.count) = (self.bytes + bytes, self.count + 1);
    }

    /// Adds timers that a group has given up. The caller sees to the bound.
    pub(super) fn insert_all(&mut self, form: &HashedForm, batch: TimerBatch) {
        if batch.timers.is_empty() {
            return;
        }
        // An upgrade may give a table the form that another group still has.
        if self.groups.contains_key(&form.hash) {
            return (batch.timers.into_iter()).for_each(|(_, timer)| self.insert(form, timer));
        }
        self.bytes += batch.bytes;
        self.count += batch.timers.len() as u64;
        let group = self.group_of(form);
        (group.hash, group.bytes) = (batch.hash, batch.bytes);
        group.timers = BTreeMap::from_iter(batch.timers);
    }

    /// The caller must leave a timer in it.
    fn group_of(&mut self, form: &HashedForm) -> &mut Group {
        self.groups.entry(form.hash).or_insert_with(|| {
            self.bytes += form.bytes;
            Group {
                form: form.form.clone(),
                timers: BTreeMap::new(),
                bytes: 0,
                hash: 0,
            }
        })
    }

    pub(super) fn remove(&mut self, id: Position) {
        let holder = self
            .groups
            .iter()
            .find(|(_, it)| it.timers.contains_key(&id));
        if let Some((&form, _)) = holder {
            self.remove_from(form, id);
        }
    }

    /// Adds a timer that has just failed, and returns the ids of those that it pushes out. A collection that an
    /// upgrade has taken past the bound loses only as much as it gains.
    pub(super) fn keep(
        &mut self,
        form: &HashedForm,
        timer: FailedTimer,
        room: Room,
        burst_room: Room,
    ) -> Vec<Position> {
        let [room, burst_room] = [room, burst_room].map(|it| Room {
            bytes: self.bytes.max(it.bytes),
            timers: self.count.max(it.timers),
        });
        let (now, mut ids) = (timer.time, Vec::new());
        self.insert(form, Arc::new(timer));
        // Beyond the usual room, it takes the place of one timer that is too old to be part of a burst.
        let mut stale = self.next_to_go(room).filter(|(id, form)| {
            now.since(self.groups[form].timers[id].time) > TIMER_BURST_DURATION
        });
        while let Some((oldest, form)) = stale.take().or_else(|| self.next_to_go(burst_room)) {
            self.remove_from(form, oldest);
            ids.push(oldest);
        }
        self.discarded = self.discarded.saturating_add(ids.len() as u64);
        ids
    }

    /// If they do not fit in `room`, the id of the timer to push out, and the hash of its form.
    fn next_to_go(&self, room: Room) -> Option<(Position, u128)> {
        match (self.bytes > room.bytes, self.count > room.timers) {
            (true, _) => Some(self.oldest_of_largest_table(|it| TIMER_FORM_BYTES + it.bytes)),
            (_, true) => Some(self.oldest_of_largest_table(|it| it.timers.len() as u64)),
            _ => None,
        }
    }

    /// Its id and the hash of its form. All the forms of a table count together.
    fn oldest_of_largest_table(&self, size_of: fn(&Group) -> u64) -> (Position, u128) {
        let mut tables = BTreeMap::<&str, (u64, (Position, u128))>::new();
        for (&form, group) in &self.groups {
            let (&first, _) = group.timers.first_key_value().expect("no group is empty");
            let (size, oldest) = tables
                .entry(&group.form.table)
                .or_insert((0, (first, form)));
            *size += size_of(group);
            *oldest = (first, form).min(*oldest);
        }
        tables.into_values().max().expect("the room is not empty").1
    }

    /// A restore takes over the old world's count, so that a loss is not forgotten.
    pub(super) fn set_discarded(&mut self, discarded: u64) {
        self.discarded = discarded;
    }

    /// Removes all the timers of a form, and returns the sum of their weights.
    pub(super) fn remove_group(&mut self, form: &HashedForm) -> u64 {
        let Some(group) = self.groups.remove(&form.hash) else {
            return 0;
        };
        self.bytes = self.bytes.saturating_sub(form.bytes + group.bytes);
        self.count = self.count.saturating_sub(group.timers.len() as u64);
        group.bytes
    }

    fn remove_from(&mut self, form: u128, id: Position) {
        let Some(group) = self.groups.get_mut(&form) else {
            return;
        };
        let Some(timer) = group.timers.remove(&id) else {
            return;
        };
        let (hash, bytes) = measure(&timer);
        group.hash = group.hash.wrapping_sub(hash);
        group.bytes = group.bytes.saturating_sub(bytes);
        self.bytes = self.bytes.saturating_sub(bytes);
        self.count = self.count.saturating_sub(1);
        if group.timers.is_empty() {
            self.bytes = self.bytes.saturating_sub(measure_form(&group.form).1);
            self.groups.remove(&form);
        }
    }

    /// For corrupting a world on purpose.
    pub(crate) fn oldest_row_mut(&mut self) -> Option<&mut Bytes> {
        let timer = self
            .groups
            .values_mut()
            .next()?
            .timers
            .values_mut()
            .next()?;
        Some(&mut Arc::make_mut(timer).row)
    }

    /// It is 0 until a timer has been kept, so a world of an earlier revision has the hashes that it logged.
    pub(crate) fn hash(&self) -> u128 {
        let of_group =
            |(&form, it): (&u128, &Group)| Fingerprint::new().wide(form).wide(it.hash).finish();
        let discarded = (self.discarded > 0).then(|| xxh3_128(&self.discarded.to_le_bytes()));
        (self.groups.iter().map(of_group).chain(discarded)).fold(0, u128::wrapping_add)
    }

    /// Whether the sums that are kept match the timers, and each row fits its form. It reads every timer.
    pub(crate) fn is_sound(&self) -> bool {
        let mut total = 0;
        let are_sound = self.groups.iter().all(|(&key, group)| {
            let (form_hash, form_bytes) = measure_form(&group.form);
            let sums = (group.timers.values().map(|it| measure(it)))
                .fold((0, 0), |sum, it| (it.0.wrapping_add(sum.0), sum.1 + it.1));
            total += form_bytes + sums.1;
            (form_hash, sums) == (key, (group.hash, group.bytes))
                && !group.timers.is_empty()
                && (group.timers.iter()).all(|(&id, it)| id == it.id && group.form.fits(it))
        });
        let count: usize = self.groups.values().map(|it| it.timers.len()).sum();
        are_sound && (total, count as u64) == (self.bytes, self.count)
    }
}

fn measure_form(form: &TimerForm) -> (u128, u64) {
    let encoded = wire::encode(form);
    (xxh3_128(&encoded), TIMER_FORM_BYTES + encoded.len() as u64)
}

/// A timer's hash and weight.
fn measure(timer: &FailedTimer) -> (u128, u64) {
    measure_in(&mut Vec::new(), timer)
}

fn measure_in(scratch: &mut Vec<u8>, timer: &FailedTimer) -> (u128, u64) {
    scratch.clear();
    wire::write(scratch, timer);
    (xxh3_128(scratch), FAILED_TIMER_BYTES + scratch.len() as u64)
}

/// A timer's weight alone, which takes no encoding.
pub(super) fn weigh(timer: &FailedTimer) -> u64 {
    FAILED_TIMER_BYTES + wire::Size::of(timer).bytes as u64
}

#[cfg(test)]
mod tests {
    use reprise_types::{FailureKind, Field, Timestamp, Type};

    use super::*;

    /// Returns the ids that are pushed out.
    fn fail(
        kept: &mut FailedTimers,
        (table, column): (&str, &str),
        ids: std::ops::Range<u64>,
        row_bytes: usize,
        room: Room,
    ) -> Vec<Position> {
        let form = HashedForm::new(Arc::new(TimerForm {
            table: table.into(),
            columns: vec![Field::new(column, Type::Bytes)],
            obstacle: None,
        }));
        let timer = |id| FailedTimer {
            id: Position(id),
            time: Timestamp(0),
            reducer: String::new(),
            kind: FailureKind::Error,
            message: String::new(),
            row: vec![0; row_bytes].into(),
        };
        Vec::from_iter(ids.flat_map(|id| kept.keep(&form, timer(id), room, room)))
    }

    #[test]
    fn a_table_gets_no_larger_share_by_having_timers_of_several_forms() {
        let (kept, room) = (&mut FailedTimers::default(), Room::of(0, Revision::NEWEST));
        fail(kept, ("craft", "order"), 0..70, 100_000, room);
        fail(kept, ("blink", "before"), 100..160, 100_000, room);

        let discarded = fail(kept, ("blink", "after"), 200..400, 100_000, room);

        assert_eq!(discarded[0], Position(100));
        assert!(discarded.is_sorted());
    }

    #[test]
    fn too_many_small_timers_push_out_no_large_one() {
        let (kept, room) = (
            &mut FailedTimers::default(),
            Room::of(u64::MAX, Revision::NEWEST),
        );
        fail(kept, ("craft", "order"), 0..300, 100_000, room);

        let discarded = fail(kept, ("blink", "at"), 300..MAX_FAILED_TIMERS + 1, 8, room);

        assert_eq!(discarded, [Position(300)]);
    }
}
