//! What each disk durably holds, and has ever held: the evidence for promises 1, 2, 6 and 10.
//!
//! It follows the records that each log is given and has synced. That the disks really hold them is
//! checked by recovering the disks, at every restart and at a sample of the moments when something
//! leaves a node.

mod elections;
mod eras;
mod group;
mod log;
mod moves;
mod notes;
mod progress;
mod quorum;
mod restarts;

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::{Epoch, LogIndex, NodeId, WorldId};
use reprise_wal::{HardState, Record, RecordBody};

use self::group::Group;
use self::log::Log;
use self::quorum::WriteOffs;
pub(crate) use self::quorum::describe_seats;
use super::Promise::{DurableFirst, Survival};
use super::{Checked, Violation, require};

#[derive(Default)]
pub(crate) struct Ledger {
    /// Every life that each machine has had, but for its copies' incarnations. The present one is last.
    lives: BTreeMap<NodeId, Vec<VoterId>>,
    copies: BTreeMap<(NodeId, WorldId), Copy>,
    /// Of the worlds that have ever been listed.
    groups: BTreeMap<WorldId, Group>,
    /// The copies that the directory has ever taken away, and whether it has given each back.
    removed: BTreeMap<(NodeId, WorldId), bool>,
    /// The worlds that the directory has ever stopped listing. A forfeit one is not among them.
    unlisted: BTreeSet<WorldId>,
    lost: WriteOffs,
    notes: notes::Notes,
    /// The nodes that have long been out of reach of the one whose write is being judged.
    pub(crate) long_absent: Vec<NodeId>,
    /// The nodes whose disks have lost something, until they have caught up.
    harmed: BTreeSet<NodeId>,
    /// The directory's eras in which some input has been logged.
    begun_eras: BTreeSet<u64>,
}

/// One world on one machine.
#[derive(Clone, Default)]
struct Copy {
    /// With all that the present process has asked to be logged.
    written: Log,
    synced: Log,
    /// It once held the committed entries up to here, whatever has happened to the disk since.
    owes: LogIndex,
    has_had_entries: bool,
    /// It has been outgrown, and may go back to epoch 0 once.
    may_forget_epoch: bool,
}

impl Copy {
    /// The last entry that it has synced, unless a write that is not synced may have replaced that. A
    /// primary may count it at any time, so it must outlive a crash even if it is not committed yet.
    fn last_acknowledged(&self) -> Option<EntryId> {
        let last = self.synced.entry(self.synced.last())?;
        let has_one_primary = self.written.hard_state.epoch == self.synced.hard_state.epoch;
        (has_one_primary && self.written.entry(last.index) == Some(last)).then_some(last)
    }
}

impl Ledger {
    /// A node asks for these to be logged. Returns the configurations among them that no one had yet.
    pub(crate) fn appended(
        &mut self,
        node: NodeId,
        records: &[Record],
    ) -> Checked<Vec<(WorldId, Configuration)>> {
        let worlds: BTreeSet<WorldId> = records.iter().map(|it| it.world).collect();
        let commit = |&world| {
            (
                world,
                self.copies.entry((node, world)).or_default().written.commit,
            )
        };
        let commits: Vec<_> = worlds.iter().map(commit).collect();

        let mut news = Vec::new();
        for &Record { world, ref body } in records {
            self.has_not_ended(node, body)?;
            self.begins_era_first(node, world, body)?;
            self.forgets_safely(node, world, body)?;
            if self.is_forfeit(world) {
                self.copy_mut(node, world).written.apply(body);
                continue;
            }
            self.judge(node, world, body)?;
            self.copy_mut(node, world).written.apply(body);
            if let RecordBody::Entries { first, entries } = body {
                self.credit_author(node, world, entries)?;
                let proposed = self.read_configurations(node, world, *first, entries)?;
                news.extend(proposed.into_iter().map(|it| (world, it)));
            }
        }
        (commits.into_iter()).try_for_each(|(world, commit)| self.keeps(node, world, commit))?;
        Ok(news)
    }

    /// Whether a node has the right to write a record.
    fn judge(&mut self, node: NodeId, world: WorldId, body: &RecordBody) -> Checked {
        match *body {
            RecordBody::Commit(index) => self.commit_through(node, world, index),
            RecordBody::Configuration(ref it) => self.adopt(node, world, it),
            RecordBody::Reset { index, epoch } => {
                self.relies_on(node, world, EntryId { epoch, index })
            }
            RecordBody::Earlier { base, ref entries } => {
                let epochs = [base.1]
                    .into_iter()
                    .chain(entries.iter().map(|it| it.epoch));
                let mut ids = epochs.zip((base.0.0..).map(LogIndex));
                ids.try_for_each(|(epoch, index)| {
                    self.relies_on(node, world, EntryId { epoch, index })
                })
            }
            RecordBody::Create { floor } => {
                self.relies_on(node, world, floor)?;
                self.begin_life(node, world)
            }
            RecordBody::Drop
            | RecordBody::HardState(HardState {
                epoch: Epoch(0),
                vote: None,
            }) if self.is_harmed(node) && self.is_outgrown(node, world) => {
                self.copy_mut(node, world).may_forget_epoch = true;
                Ok(())
            }
            RecordBody::Drop => self.may_drop(node, world),
            RecordBody::Lost(disk) => {
                require!(
                    Survival,
                    self.lost.disks.iter().any(|it| it.1 == disk),
                    "node {node} writes off {disk:x?}, and no operator has said that it is lost"
                );
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// A log has synced these.
    pub(crate) fn synced(&mut self, node: NodeId, records: &[Record]) -> Checked {
        for &Record { world, ref body } in records {
            let log = &mut self.copy_mut(node, world).synced;
            let unchanged = match *body {
                RecordBody::Entries { first, .. } => LogIndex(first.0 - 1),
                RecordBody::Note(life) => {
                    self.notes.ended.insert(life);
                    continue;
                }
                RecordBody::Lost(_)
                | RecordBody::Founding(_)
                | RecordBody::Deleted(_)
                | RecordBody::Kept(_) => continue,
                RecordBody::Forget | RecordBody::Relist(_) => {
                    log.apply(body);
                    continue;
                }
                _ => log.last(),
            };
            let before = log.hard_state;
            log.apply(body);
            if let RecordBody::Drop = body {
                self.copy_mut(node, world).owes = LogIndex(0);
            }
            self.count_vote(node, world, before)?;
            self.count_entries(node, world, unchanged)?;
        }
        Ok(())
    }

    /// Promises 1 and 2, for an entry that a node is about to execute.
    pub(crate) fn commit(&mut self, node: NodeId, world: WorldId, entry: EntryId) -> Checked {
        let group = self.groups.get_mut(&world).ok_or_else(|| unlisted(world))?;
        group.commit(node, entry)
    }

    fn commit_through(&mut self, node: NodeId, world: WorldId, last: LogIndex) -> Checked {
        let log = &self.copies[&(node, world)].written;
        let group = self.groups.get_mut(&world).ok_or_else(|| unlisted(world))?;
        let mut entries = log.after(log.commit).take_while(|it| it.index <= last);
        entries.try_for_each(|entry| group.commit(node, entry))
    }

    /// A node builds on an entry that it does not have.
    fn relies_on(&self, node: NodeId, world: WorldId, entry: EntryId) -> Checked {
        require!(
            DurableFirst,
            self.group(world)?.is_committed(entry),
            "node {node} builds its log of world {world} on {entry:?}, which is not committed"
        );
        Ok(())
    }

    /// Promise 2: a seated life gives up no entry that it knew to be committed.
    fn keeps(&self, node: NodeId, world: WorldId, commit: LogIndex) -> Checked {
        let (group, life) = (self.group(world)?, self.life(node, world));
        let log = &self.copies[&(node, world)].written;
        require!(
            Survival,
            log.reaches(commit, &group.committed)
                || !group
                    .open()
                    .flat_map(Configuration::lives)
                    .any(|it| it == life),
            "node {node} gives up entry {commit} of world {world}, which it knew to be committed"
        );
        Ok(())
    }

    fn count_entries(&mut self, node: NodeId, world: WorldId, after: LogIndex) -> Checked {
        let life = self.durable_life(node, world);
        let copy = self.copies.entry((node, world)).or_default();
        copy.has_had_entries |= copy.synced.last() > LogIndex(0);
        let group = self.groups.get_mut(&world).ok_or_else(|| unlisted(world))?;
        group.synced(life, &copy.synced, after);
        Ok(())
    }

    /// The life that a machine's copy has, or would have if it were created now.
    fn life(&self, node: NodeId, world: WorldId) -> VoterId {
        let copy = self.copies.get(&(node, world));
        self.incarnation(node, copy.map_or(0, |it| it.written.incarnation))
    }

    /// The life that the records now being synced belong to.
    fn durable_life(&self, node: NodeId, world: WorldId) -> VoterId {
        let copy = self.copies.get(&(node, world));
        self.incarnation(node, copy.map_or(0, |it| it.synced.incarnation))
    }

    fn incarnation(&self, node: NodeId, incarnation: u32) -> VoterId {
        let life = self.lives.get(&node).and_then(|it| it.last());
        VoterId {
            incarnation,
            ..life.copied().unwrap_or_default()
        }
    }

    fn copy_mut(&mut self, node: NodeId, world: WorldId) -> &mut Copy {
        self.copies.entry((node, world)).or_default()
    }

    fn group(&self, world: WorldId) -> Checked<&Group> {
        self.groups.get(&world).ok_or_else(|| unlisted(world))
    }

    fn group_mut(&mut self, world: WorldId) -> Checked<&mut Group> {
        self.groups.get_mut(&world).ok_or_else(|| unlisted(world))
    }

    fn committed(&self, world: WorldId) -> &[Epoch] {
        (self.groups.get(&world)).map_or(&[], |it| it.committed.as_slice())
    }
}

fn unlisted(world: WorldId) -> Violation {
    DurableFirst.broken(format!(
        "world {world} has a log before the directory lists it"
    ))
}
