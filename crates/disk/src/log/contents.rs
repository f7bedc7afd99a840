//! What the log means: each world's live entries, and the segment that holds each of them.
//!
//! Writing and recovery apply the same items in the same way. Recovery starts part way through
//! history, so for a while it knows of entries that it has not seen; by the end each of those has
//! been dropped or carried forward, unless the log is damaged.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::membership::Life;
use reprise_types::{DiskId, LogIndex, WorldId};

use super::format::{Item, Summary};
use crate::{Doubt, Entry, Record, RecordBody, Recovered, WorldLog};

/// About what an entry takes on disk besides its data.
const ENTRY_OVERHEAD_BYTES: u64 = 8;

#[derive(Default)]
pub(super) struct Contents {
    worlds: BTreeMap<WorldId, World>,
    live: LiveBytes,
    pub(super) life: Life,
    lost: BTreeSet<DiskId>,
}

impl Contents {
    /// Applies an item that is, or is about to be, in `segment`.
    pub(super) fn apply(&mut self, item: Item, segment: u64) {
        let world = match item {
            Item::Life(life) => return self.life = life,
            Item::Record(Record {
                body: RecordBody::Lost(disk),
                ..
            }) => return self.lost.extend([disk]),
            Item::Record(Record { world, .. })
            | Item::Summary(world, _)
            | Item::Carried(world, ..) => world,
        };
        let (world, live) = (self.worlds.entry(world).or_default(), &mut self.live);
        match item {
            Item::Record(record) => world.apply(record.body, segment, live),
            Item::Summary(_, summary) => world.summary = *summary,
            Item::Carried(_, index, entry) => world.hold(index.0, Held { entry, segment }, live),
            Item::Life(_) => {}
        }
        world.settle(live);
    }

    pub(super) fn last_index(&self, world: WorldId) -> LogIndex {
        let world = self.worlds.get(&world);
        world.map_or(LogIndex(0), |world| world.summary.last)
    }

    pub(super) fn worlds(&self) -> impl Iterator<Item = WorldId> {
        self.worlds.keys().copied()
    }

    pub(super) fn summaries(&self) -> impl Iterator<Item = Item> {
        let worlds = self.worlds.iter();
        let worlds = worlds.map(|(&id, world)| Item::Summary(id, Box::new(world.summary)));
        let lost = self.lost.iter().map(|&disk| Record {
            world: WorldId::DIRECTORY,
            body: RecordBody::Lost(disk),
        });
        (worlds.chain([Item::Life(self.life)])).chain(lost.map(Item::Record))
    }

    pub(super) fn entry(&self, world: WorldId, index: LogIndex) -> Option<&Entry> {
        Some(&self.worlds.get(&world)?.entries.get(&index.0)?.entry)
    }

    /// The oldest segment that holds a live entry.
    pub(super) fn oldest_segment(&self) -> Option<u64> {
        self.live.0.keys().next().copied()
    }

    pub(super) fn live_bytes(&self, segment: u64) -> u64 {
        self.live.0.get(&segment).copied().unwrap_or(0)
    }

    /// The live entries from this one on, in order of world and index, each with its segment.
    pub(super) fn held_from(
        &self,
        (first, index): (WorldId, LogIndex),
    ) -> impl Iterator<Item = ((WorldId, LogIndex), u64)> {
        self.worlds.range(first..).flat_map(move |(&id, world)| {
            let entries = world.entries.range(if id == first { index.0 } else { 0 }..);
            entries.map(move |(&index, held)| ((id, LogIndex(index)), held.segment))
        })
    }

    /// Ends each world's log before its first lost entry. Returns whether any was lost.
    pub(super) fn cut_at_holes(&mut self) -> bool {
        let mut any_lost = false;
        for world in self.worlds.values_mut() {
            let mut last = world.summary.base.0.0;
            for &index in world.entries.keys() {
                if index - 1 == last {
                    last = index;
                }
            }
            any_lost |= last < world.summary.last.0;
            world.summary.last = LogIndex(last);
            world.settle(&mut self.live);
        }
        any_lost
    }

    pub(super) fn recovered(&self, doubt: Option<Doubt>) -> Recovered {
        let log = |World { summary, entries }: &World| WorldLog {
            is_held: summary.is_held,
            incarnation: summary.incarnation,
            floor: summary.floor,
            hard_state: summary.hard_state,
            base: summary.base,
            entries: entries.values().map(|held| held.entry.clone()).collect(),
            commit: summary.commit,
            configuration: summary.configuration,
        };
        let worlds = self.worlds.iter();
        Recovered {
            worlds: worlds.map(|(&id, world)| (id, log(world))).collect(),
            doubt,
            life: self.life,
            lost: self.lost.clone(),
        }
    }
}

#[derive(Default)]
struct World {
    summary: Summary,
    entries: BTreeMap<u64, Held>,
}

impl World {
    fn apply(&mut self, body: RecordBody, segment: u64, live: &mut LiveBytes) {
        let summary = &mut self.summary;
        match body {
            RecordBody::Entries { first, entries } => {
                let kept = first.0.saturating_sub(1);
                summary.commit = summary.commit.min(LogIndex(kept));
                summary.last = LogIndex(kept.saturating_add(entries.len() as u64));
                self.hold_after(LogIndex(kept), entries, segment, live);
            }
            RecordBody::Earlier { base, entries } => {
                summary.base = base;
                self.hold_after(base.0, entries, segment, live);
            }
            RecordBody::Commit(index) => summary.commit = summary.commit.max(index),
            RecordBody::HardState(hard_state) => summary.hard_state = hard_state,
            RecordBody::Configuration(configuration) => summary.configuration = *configuration,
            RecordBody::Create { floor } => (summary.is_held, summary.floor) = (true, floor),
            RecordBody::Drop => {
                *summary = Summary {
                    incarnation: summary.incarnation.wrapping_add(1),
                    hard_state: summary.hard_state,
                    ..Summary::default()
                }
            }
            RecordBody::Lost(_) => {}
            RecordBody::Trim { index, epoch } if index > summary.base.0 => {
                summary.base = (index, epoch);
            }
            RecordBody::Trim { .. } => {}
            RecordBody::Reset { index, epoch } => {
                (summary.base, summary.commit, summary.last) = ((index, epoch), index, index);
            }
        }
    }

    fn hold_after(
        &mut self,
        after: LogIndex,
        entries: Vec<Entry>,
        segment: u64,
        live: &mut LiveBytes,
    ) {
        for (before, entry) in (after.0..u64::MAX).zip(entries) {
            self.hold(before + 1, Held { entry, segment }, live);
        }
    }

    fn hold(&mut self, index: u64, held: Held, live: &mut LiveBytes) {
        live.add(&held);
        if let Some(replaced) = self.entries.insert(index, held) {
            live.subtract(&replaced);
        }
    }

    /// Restores `base <= commit <= last`, and drops the entries outside those bounds.
    fn settle(&mut self, live: &mut LiveBytes) {
        let summary = &mut self.summary;
        let base = summary.base.0;
        summary.last = summary.last.max(base);
        summary.commit = summary.commit.clamp(base, summary.last);

        while let Some(first) = self.entries.first_entry()
            && *first.key() <= base.0
        {
            live.subtract(&first.remove());
        }
        while let Some(last) = self.entries.last_entry()
            && *last.key() > summary.last.0
        {
            live.subtract(&last.remove());
        }
    }
}

struct Held {
    entry: Entry,
    segment: u64,
}

impl Held {
    fn bytes(&self) -> u64 {
        self.entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// The size of the live entries in each segment that has any.
#[derive(Default)]
struct LiveBytes(BTreeMap<u64, u64>);

impl LiveBytes {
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
