//! The bounded collection of a world's failed timers.
//!
//! When it is full, the table whose timers take the most room loses its oldest, so that a table which
//! fails all day cannot push out another's rare failure. Each such loss is counted.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use reprise_types::failed_timers::{FailedTimer, MAX_TIMERS_PER_REQUEST, TimerForm};
use reprise_types::{Bytes, Position, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::fingerprint::Fingerprint;
use crate::limits::{FAILED_TIMER_BYTES, MAX_FAILED_TIMER_BYTES, TIMER_FORM_BYTES};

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

    /// The most that adding this timer adds to the weight of a collection.
    pub(super) fn weight_with(&self, timer: &FailedTimer) -> u64 {
        self.bytes + measure(timer).1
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

    /// What they weigh. No failure takes it further past [`MAX_FAILED_TIMER_BYTES`].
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
        let group = self.groups.entry(form.hash).or_insert_with(|| {
            self.bytes += form.bytes;
            Group {
                form: form.form.clone(),
                timers: BTreeMap::new(),
                bytes: 0,
                hash: 0,
            }
        });
        let (hash, bytes) = measure(&timer);
        (group.hash, group.bytes) = (group.hash.wrapping_add(hash), group.bytes + bytes);
        group.timers.insert(timer.id, timer);
        (self.bytes, self.count) = (self.bytes + bytes, self.count + 1);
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
    pub(super) fn keep(&mut self, form: &HashedForm, timer: FailedTimer) -> Vec<Position> {
        let (most_bytes, mut ids) = (self.bytes.max(MAX_FAILED_TIMER_BYTES), Vec::new());
        self.insert(form, Arc::new(timer));
        while self.bytes > most_bytes
            && let Some((&form, heaviest)) = self.groups.iter().max_by_key(|(_, it)| it.bytes)
        {
            let (&oldest, _) = heaviest
                .timers
                .first_key_value()
                .expect("no group is empty");
            self.remove_from(form, oldest);
            ids.push(oldest);
        }
        self.discarded = self.discarded.saturating_add(ids.len() as u64);
        ids
    }

    /// A restore takes over the old world's count, so that a loss is not forgotten.
    pub(super) fn set_discarded(&mut self, discarded: u64) {
        self.discarded = discarded;
    }

    pub(super) fn remove_from_form(&mut self, form: &HashedForm, id: Position) {
        self.remove_from(form.hash, id);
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
    let encoded = wire::encode(timer);
    (
        xxh3_128(&encoded),
        FAILED_TIMER_BYTES + encoded.len() as u64,
    )
}
