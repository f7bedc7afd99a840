//! What the log means: each world's log, the life that they share, its founding, the disks that are lost
//! and the worlds that are deleted.
//!
//! Writing and recovery apply the same items in the same way. Recovery starts part way through
//! history, so for a while it knows of entries that it has not seen; by the end each of those has
//! been dropped or carried forward, unless the log is damaged.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::membership::VoterId;
use reprise_types::{DiskId, FoundingId, LogIndex, NodeId, WorldId};

use super::format::{Item, Place};
use super::world::{LiveBytes, World};
use crate::{Damage, Deleted, Entry, KeptNote, Record, RecordBody, Recovered, RecoveryReason};

#[derive(Default)]
pub(super) struct Contents {
    worlds: BTreeMap<WorldId, World>,
    live: LiveBytes,
    pub(super) life: VoterId,
    lost: BTreeSet<DiskId>,
    deleted: Deleted,
    pub(super) founding: Option<FoundingId>,
    /// The last life that has left a note.
    noted: Option<VoterId>,
    kept: BTreeMap<NodeId, KeptNote>,
}

impl Contents {
    /// Applies an item that is, or is about to be, at `place`.
    pub(super) fn apply(&mut self, item: Item, place: Place) {
        self.apply_if(|_| true, item, place);
    }

    /// Applies an item, unless it concerns only one world, which is not wanted.
    pub(super) fn apply_if(
        &mut self,
        is_wanted: impl Fn(WorldId) -> bool,
        item: Item,
        place: Place,
    ) {
        let world = match item {
            Item::Life(life) => return self.life = life,
            Item::Lineage(_) => return,
            Item::Record(Record {
                body: RecordBody::Lost(disk),
                ..
            }) => return self.lost.extend([disk]),
            Item::Record(Record {
                body: RecordBody::Founding(id),
                ..
            }) => return self.founding = Some(id),
            Item::Record(Record {
                body: RecordBody::Note(life),
                ..
            }) => return self.noted = Some(life),
            Item::Record(Record {
                body: RecordBody::Kept(note),
                ..
            }) => return self.kept.extend([(note.ended.node, *note)]),
            Item::Record(Record {
                body: RecordBody::Deleted(run),
                ..
            }) => {
                self.deleted.add(run);
                return;
            }
            Item::Record(Record {
                world,
                body: RecordBody::Forget,
            }) => return self.forget(world),
            Item::Record(Record { world, .. })
            | Item::Summary(world, _)
            | Item::Progress(world, _)
            | Item::Carried(world, ..)
                if is_wanted(world) =>
            {
                world
            }
            _ => return,
        };
        let (world, live) = (self.worlds.entry(world).or_default(), &mut self.live);
        match item {
            Item::Record(record) => match world.extend(record.body, place, live) {
                Some(body) => world.apply(body, place, live),
                None => return,
            },
            Item::Summary(_, summary) => {
                (world.summary, world.nonce, world.has_abandoned) = (*summary, None, false);
                (world.archived, world.asleep, world.owed) = (None, None, None);
            }
            Item::Progress(_, progress) if world.is_known_to_be_at(progress) => return,
            Item::Progress(_, progress) => world.advance(progress),
            Item::Carried(_, index, entry) => world.hold(index.0, entry, place, live),
            Item::Life(_) | Item::Lineage(_) => {}
        }
        world.settle(live);
    }

    /// Takes in the other worlds of the same log.
    pub(super) fn absorb(&mut self, mut other: Self) {
        self.worlds.append(&mut other.worlds);
        self.live.absorb(other.live);
    }

    /// For when an unreadable frame may have replaced any of them.
    pub(super) fn forget_entries(&mut self, world: WorldId) {
        if let Some(world) = self.worlds.get_mut(&world) {
            world.forget_entries(&mut self.live);
        }
    }

    pub(super) fn forget(&mut self, world: WorldId) {
        self.forget_entries(world);
        self.worlds.remove(&world);
    }

    pub(super) fn has(&self, world: WorldId) -> bool {
        self.worlds.contains_key(&world)
    }

    pub(super) fn is_deleted(&self, world: WorldId) -> bool {
        self.deleted.incarnation_of(world).is_some()
    }

    pub(super) fn last_index(&self, world: WorldId) -> LogIndex {
        let world = self.worlds.get(&world);
        world.map_or(LogIndex(0), |world| world.last)
    }

    pub(super) fn worlds(&self) -> impl Iterator<Item = WorldId> {
        self.worlds.keys().copied()
    }

    pub(super) fn summary(&self, world: WorldId) -> impl Iterator<Item = Item> {
        let World {
            summary,
            nonce,
            has_abandoned,
            archived,
            asleep,
            owed,
            ..
        } = self.worlds[&world];
        let rest = [
            nonce.map(RecordBody::Nonce),
            has_abandoned.then_some(RecordBody::Abandon),
            archived.map(RecordBody::Archived),
            asleep.map(RecordBody::Asleep),
            owed.map(|it| RecordBody::Owed(Some(it))),
        ];
        let rest =
            (rest.into_iter().flatten()).map(move |body| Item::Record(Record { world, body }));
        std::iter::once(Item::Summary(world, Box::new(summary))).chain(rest)
    }

    pub(super) fn progress(&self, world: WorldId) -> Item {
        Item::Progress(world, self.worlds[&world].progress())
    }

    /// The present life, if it has left a note.
    pub(super) fn note(&self) -> Option<VoterId> {
        self.noted.filter(|&it| it == self.life)
    }

    /// The last life of this disk that left a note. A later one may restart before it has been told that it is the heir.
    pub(super) fn last_note(&self) -> Option<VoterId> {
        self.noted.filter(|it| it.disk == self.life.disk)
    }

    /// The records that concern every world.
    pub(super) fn shared(&self) -> impl Iterator<Item = Item> {
        let losses = self.lost.iter().copied().map(RecordBody::Lost);
        let bodies = losses.chain(self.founding.map(RecordBody::Founding));
        let bodies = bodies.chain(self.deleted.runs().map(RecordBody::Deleted));
        let bodies = bodies.chain(self.last_note().map(RecordBody::Note));
        let kept = self.kept.values().filter(|it| it.keeper == self.life.nonce);
        let bodies = bodies.chain(kept.map(|&it| RecordBody::Kept(Box::new(it))));
        let world = WorldId::DIRECTORY;
        bodies.map(move |body| Item::Record(Record { world, body }))
    }

    pub(super) fn entry(&self, world: WorldId, index: LogIndex) -> Option<&Entry> {
        Some(&self.worlds.get(&world)?.entries.get(&index.0)?.entry)
    }

    /// The oldest segment that holds a live entry.
    pub(super) fn oldest_segment(&self) -> Option<u64> {
        self.live.oldest_segment()
    }

    pub(super) fn live_bytes(&self, segment: u64) -> u64 {
        self.live.of(segment)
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

    /// Leaves each world's log without a hole, as of frame `sequence`, and says what that cost.
    pub(super) fn close_holes(&mut self, sequence: u64) -> Damage {
        let mut damage = Damage::default();
        for (&id, world) in &mut self.worlds {
            if world.cut_uncommitted_holes(sequence, &mut self.live) {
                damage.harmed.push(id);
            }
            if world.begin_after_holes() {
                damage.holed.push(id);
            }
        }
        damage
    }

    pub(super) fn recovered(
        &self,
        recovery_reason: Option<RecoveryReason>,
        damage: Option<Damage>,
        threads: usize,
    ) -> Recovered {
        let worlds = Vec::from_iter(&self.worlds);
        let log = |&(&id, world): &(&WorldId, &World)| (id, world.log());
        Recovered {
            worlds: super::parallel::map(threads, &worlds, log, |logs| logs.collect()),
            recovery_reason,
            damage,
            life: self.life,
            predecessor: None,
            kept: self.kept.values().copied().collect(),
            lost: self.lost.clone(),
            founding: self.founding,
            deleted: self.deleted.clone(),
        }
    }
}
