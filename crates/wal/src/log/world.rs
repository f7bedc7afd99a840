//! One world's live entries, the segment that holds each of them, and the rest of its state.

use std::collections::BTreeMap;

use reprise_types::membership::EntryId;
use reprise_types::{Epoch, LogIndex};

use super::format::{Place, Progress, Summary};
use crate::{Archived, Asleep, Entry, RecordBody, WorldLog};

/// About what an entry takes on disk besides its data.
const ENTRY_OVERHEAD_BYTES: u64 = 8;

#[derive(Default)]
pub(super) struct World {
    pub(super) summary: Summary,
    /// It is part of the summary in all but the format.
    pub(super) nonce: Option<u64>,
    /// So are these.
    pub(super) has_abandoned: bool,
    pub(super) archived: Option<Archived>,
    pub(super) asleep: Option<Asleep>,
    pub(super) owed: Option<EntryId>,
    pub(super) commit: LogIndex,
    pub(super) last: LogIndex,
    pub(super) entries: BTreeMap<u64, Held>,
    /// The epochs of entries that a recap has named, and that recovery has not seen.
    pub(super) unseen: BTreeMap<u64, Epoch>,
    /// The entry that was held most lately, unless any may have been dropped since. It saves each recap a search.
    latest: Option<EntryId>,
}

impl World {
    /// Applies a record to a settled world if it only extends the log or commits some of it, and so leaves the world
    /// settled. Any other is given back.
    pub(super) fn extend(
        &mut self,
        body: RecordBody,
        place: Place,
        live: &mut LiveBytes,
    ) -> Option<RecordBody> {
        match body {
            RecordBody::Entries { first, entries }
                if first.0.checked_sub(1) == Some(self.last.0) =>
            {
                self.hold_after(self.last, entries, place, live)
            }
            RecordBody::Commit(index) if index <= self.last => self.commit = self.commit.max(index),
            body => return Some(body),
        }
        None
    }

    pub(super) fn apply(&mut self, body: RecordBody, place: Place, live: &mut LiveBytes) {
        if body.rewrites(self.last) {
            self.summary.rewritten = place.sequence;
        }
        let summary = &mut self.summary;
        match body {
            RecordBody::Entries { first, entries } => {
                let kept = LogIndex(first.0.saturating_sub(1));
                self.last = kept;
                self.settle(live);
                self.hold_after(kept, entries, place, live);
            }
            RecordBody::Earlier { base, entries } => {
                summary.base = base;
                self.hold_after(base.0, entries, place, live);
            }
            RecordBody::Commit(index) => self.commit = self.commit.max(index),
            RecordBody::HardState(hard_state) => summary.hard_state = hard_state,
            RecordBody::Configuration(configuration) => summary.configuration = *configuration,
            RecordBody::Create { floor } => (summary.is_held, summary.floor) = (true, floor),
            RecordBody::Drop => {
                *summary = Summary {
                    incarnation: summary.incarnation.wrapping_add(1),
                    hard_state: summary.hard_state,
                    rewritten: summary.rewritten,
                    ..Summary::default()
                };
                (self.last, self.nonce, self.has_abandoned) = (LogIndex(0), None, false);
                (self.archived, self.asleep, self.owed) = (None, None, None);
            }
            RecordBody::Nonce(nonce) => self.nonce = Some(nonce),
            RecordBody::Abandon => self.has_abandoned = true,
            RecordBody::Archived(archived) => self.archived = Some(archived),
            RecordBody::Asleep(asleep) => self.asleep = Some(asleep),
            RecordBody::Owed(owed) => self.owed = owed,
            RecordBody::Relist(incarnation) => summary.incarnation = incarnation,
            RecordBody::Lost(_)
            | RecordBody::Note(_)
            | RecordBody::Kept(_)
            | RecordBody::Founding(_)
            | RecordBody::Deleted(_)
            | RecordBody::Forget => {}
            RecordBody::Trim { index, epoch } => {
                for bound in [&mut summary.trimmed, &mut summary.base] {
                    if index > bound.0 {
                        *bound = (index, epoch);
                    }
                }
            }
            RecordBody::Reset { index, epoch } => {
                (summary.trimmed, summary.base) = ((index, epoch), (index, epoch));
                self.last = index;
            }
        }
    }

    pub(super) fn progress(&self) -> Progress {
        let search = || {
            let last = self.entries.get(&self.last.0);
            EntryId {
                epoch: last.map_or(self.summary.base.1, |held| held.entry.epoch),
                index: self.last,
            }
        };
        let last = self.latest.filter(|it| it.index == self.last);
        Progress {
            last: last.unwrap_or_else(search),
            uncommitted: self.last.0 - self.commit.0,
        }
    }

    /// Whether a recap only repeats what the records before it have said, as nearly all do.
    pub(super) fn is_known_to_be_at(&self, Progress { last, uncommitted }: Progress) -> bool {
        self.latest == Some(last)
            && last.index == self.last
            && uncommitted == self.last.0 - self.commit.0
    }

    pub(super) fn advance(&mut self, Progress { last, uncommitted }: Progress) {
        self.last = last.index;
        self.commit = LogIndex(last.index.0.saturating_sub(uncommitted));
        if !self.entries.contains_key(&last.index.0) {
            self.unseen.insert(last.index.0, last.epoch);
        }
    }

    fn hold_after(
        &mut self,
        after: LogIndex,
        entries: Vec<Entry>,
        at: Place,
        live: &mut LiveBytes,
    ) {
        for (before, entry) in (after.0..u64::MAX).zip(entries) {
            self.hold(before + 1, entry, at, live);
        }
    }

    pub(super) fn hold(&mut self, index: u64, entry: Entry, place: Place, live: &mut LiveBytes) {
        let (segment, epoch) = (place.segment, entry.epoch);
        self.latest = Some(EntryId {
            epoch,
            index: LogIndex(index),
        });
        let held = Held { entry, segment };
        self.last = self.last.max(LogIndex(index));
        live.add(&held);
        if let Some(replaced) = self.entries.insert(index, held) {
            live.subtract(&replaced);
        }
    }

    pub(super) fn forget_entries(&mut self, live: &mut LiveBytes) {
        self.entries.values().for_each(|held| live.subtract(held));
        self.latest = None;
        self.entries.clear();
        self.unseen.clear();
    }

    /// Restores `trimmed <= base <= commit <= last`, and drops the entries outside those bounds.
    pub(super) fn settle(&mut self, live: &mut LiveBytes) {
        self.latest = None;
        let Summary { base, trimmed, .. } = &mut self.summary;
        if base.0 <= trimmed.0 {
            *trimmed = *base;
        }
        self.last = self.last.max(base.0);
        self.commit = self.commit.clamp(base.0, self.last);

        let (after, through) = (trimmed.0.0, self.last.0);
        keep_between(&mut self.entries, after, through, |it| live.subtract(&it));
        keep_between(&mut self.unseen, after, through, drop);
    }

    /// There must be no hole after the base.
    pub(super) fn log(&self) -> WorldLog {
        let summary = &self.summary;
        let entries = (self.entries.iter()).skip_while(|&(&index, _)| index <= summary.base.0.0);
        WorldLog {
            is_held: summary.is_held,
            incarnation: summary.incarnation,
            nonce: self.nonce,
            has_abandoned: self.has_abandoned,
            archived: self.archived,
            asleep: self.asleep,
            owed: self.owed,
            floor: summary.floor,
            hard_state: summary.hard_state,
            earlier: self.earlier_runs(),
            base: summary.base,
            entries: entries.map(|(_, held)| held.entry.clone()).collect(),
            commit: self.commit,
            configuration: summary.configuration,
        }
    }
}

fn keep_between<T>(map: &mut BTreeMap<u64, T>, after: u64, through: u64, mut gone: impl FnMut(T)) {
    while let Some(first) = map.first_entry()
        && *first.key() <= after
    {
        gone(first.remove());
    }
    while let Some(last) = map.last_entry()
        && *last.key() > through
    {
        gone(last.remove());
    }
}

pub(super) struct Held {
    pub(super) entry: Entry,
    pub(super) segment: u64,
}

impl Held {
    fn bytes(&self) -> u64 {
        self.entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// The size of the live entries in each segment that has any.
#[derive(Default)]
pub(super) struct LiveBytes(BTreeMap<u64, u64>);

impl LiveBytes {
    pub(super) fn oldest_segment(&self) -> Option<u64> {
        self.0.keys().next().copied()
    }

    pub(super) fn of(&self, segment: u64) -> u64 {
        self.0.get(&segment).copied().unwrap_or(0)
    }

    pub(super) fn absorb(&mut self, other: Self) {
        for (segment, bytes) in other.0 {
            *self.0.entry(segment).or_default() += bytes;
        }
    }

    fn add(&mut self, held: &Held) {
        *self.0.entry(held.segment).or_default() += held.bytes();
    }

    fn subtract(&mut self, held: &Held) {
        let bytes = self.0.get_mut(&held.segment).expect("it was added");
        *bytes -= held.bytes();
        if *bytes == 0 {
            self.0.remove(&held.segment);
        }
    }
}
