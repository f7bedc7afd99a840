//! One world's log on one machine, as its records describe it. Only the entries' epochs are kept.

use reprise_types::membership::EntryId;
use reprise_types::{Epoch, LogIndex};
use reprise_wal::{Entry, HardState, RecordBody, WorldLog};

#[derive(Clone, Default)]
pub(super) struct Log {
    pub(super) is_held: bool,
    pub(super) incarnation: u32,
    pub(super) hard_state: HardState,
    /// Whether the disk knows only that the world was deleted.
    pub(super) is_forgotten: bool,
    /// How often it has come to that, since it was recovered.
    pub(super) forgettings: u32,
    /// Trims are ignored, so it still has whatever was trimmed since it was last recovered or reset.
    pub(super) base: LogIndex,
    epochs: Vec<Epoch>,
    /// How far it says that the log is committed.
    pub(super) commit: LogIndex,
    /// The entry of the latest configuration that it has recorded as being in force.
    pub(super) applied: LogIndex,
}

impl Log {
    pub(super) fn recovered(log: &WorldLog) -> Self {
        Self {
            is_held: log.is_held,
            incarnation: log.incarnation,
            hard_state: log.hard_state,
            base: log.base.0,
            epochs: epochs(&log.entries).collect(),
            commit: log.commit,
            applied: log.configuration.at.index,
            ..Self::default()
        }
    }

    pub(super) fn apply(&mut self, body: &RecordBody) {
        match *body {
            RecordBody::Entries { first, ref entries } => {
                let kept = first.0.saturating_sub(self.base.0 + 1);
                self.epochs.truncate(kept as usize);
                self.epochs.extend(epochs(entries));
            }
            RecordBody::Earlier { base, ref entries } => {
                let missing = self.base.0.saturating_sub(base.0.0) as usize;
                self.epochs.splice(..0, epochs(entries).take(missing));
                self.base = self.base.min(base.0);
            }
            RecordBody::Reset { index, .. } => {
                (self.base, self.commit, self.epochs) = (index, index, Vec::new());
            }
            RecordBody::Commit(index) => self.commit = self.commit.max(index.min(self.last())),
            RecordBody::HardState(hard_state) => self.hard_state = hard_state,
            RecordBody::Configuration(ref configuration) => self.applied = configuration.at.index,
            RecordBody::Create { .. } => self.is_held = true,
            RecordBody::Drop => {
                *self = Self {
                    incarnation: self.incarnation.wrapping_add(1),
                    hard_state: self.hard_state,
                    forgettings: self.forgettings,
                    ..Self::default()
                }
            }
            RecordBody::Forget => {
                (self.is_forgotten, self.hard_state) = (true, HardState::default());
                self.forgettings += 1;
            }
            RecordBody::Relist(it) => (self.is_forgotten, self.incarnation) = (false, it),
            RecordBody::Trim { .. }
            | RecordBody::Lost(_)
            | RecordBody::Note(_)
            | RecordBody::Kept(_)
            | RecordBody::Founding(_)
            | RecordBody::Deleted(_)
            | RecordBody::Abandon
            | RecordBody::Archived(_)
            | RecordBody::Asleep(_)
            | RecordBody::Owed(_)
            | RecordBody::Nonce(_) => {}
        }
    }

    pub(super) fn last(&self) -> LogIndex {
        LogIndex(self.base.0 + self.epochs.len() as u64)
    }

    pub(super) fn entry(&self, index: LogIndex) -> Option<EntryId> {
        let place = index.0.checked_sub(self.base.0 + 1)?;
        let epoch = *self.epochs.get(place as usize)?;
        Some(EntryId { epoch, index })
    }

    /// Whether it has that very entry, or begins after its place.
    pub(super) fn covers(&self, entry: EntryId) -> bool {
        entry.index <= self.base || self.entry(entry.index) == Some(entry)
    }

    /// Its entries that come after an index.
    pub(super) fn after(&self, index: LogIndex) -> impl Iterator<Item = EntryId> {
        (index.max(self.base).0 + 1..).map_while(|index| self.entry(LogIndex(index)))
    }

    /// Whether it has the committed entries up to one of them, or a snapshot in their place.
    pub(super) fn reaches(&self, index: LogIndex, committed: &[Epoch]) -> bool {
        let is_committed = |it: EntryId| committed.get(index.0 as usize - 1) == Some(&it.epoch);
        index <= self.base || self.entry(index).is_some_and(is_committed)
    }

    /// How far it agrees with the committed entries.
    pub(super) fn agreement(&self, committed: &[Epoch]) -> LogIndex {
        let rest = committed.iter().skip(self.base.0 as usize);
        let same = self.epochs.iter().zip(rest).take_while(|(a, b)| a == b);
        LogIndex(self.base.0 + same.count() as u64)
    }
}

fn epochs(entries: &[Entry]) -> impl Iterator<Item = Epoch> {
    entries.iter().map(|entry| entry.epoch)
}
