//! A copy's log as it is in memory: every entry since the last snapshot, flushed or not.

use reprise_disk::snapshot::Label;
use reprise_disk::{Entry, RecordBody};
use reprise_types::roster::Roster;
use reprise_types::{Epoch, LogIndex};
use serde::{Deserialize, Serialize};

use super::reel::Reel;
use super::rosters::Rosters;
use super::turn::Turn;
use crate::limits::ENTRIES_PER_BLOCK;

/// Names an entry. Of two logs, the one whose last entry is greater is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Tip {
    pub epoch: Epoch,
    pub index: LogIndex,
}

impl From<Label> for Tip {
    fn from(Label { index, epoch, .. }: Label) -> Self {
        Self { epoch, index }
    }
}

#[derive(Default)]
pub(super) struct Entries {
    base: Tip,
    entries: Reel<Entry, ENTRIES_PER_BLOCK>,
    bytes: u64,
    rosters: Rosters,
}

impl Entries {
    pub(super) fn new(base: Tip, entries: Vec<Entry>, committed: Roster) -> Self {
        let mut rosters = Rosters::new(committed);
        rosters.read(LogIndex(base.index.0 + 1), &entries);
        Self {
            base,
            rosters,
            bytes: bytes_of(entries.iter()),
            entries: entries.into_iter().collect(),
        }
    }

    /// The entry before the first that is held.
    pub(super) fn base(&self) -> Tip {
        self.base
    }

    pub(super) fn tip(&self) -> Tip {
        Tip {
            epoch: self
                .entries
                .back()
                .map_or(self.base.epoch, |last| last.epoch),
            index: LogIndex(self.base.index.0 + self.entries.len() as u64),
        }
    }

    pub(super) fn at(&self, index: LogIndex) -> Option<Tip> {
        let epoch = match self.count_through(index)? {
            0 => self.base.epoch,
            count => self.entries[count - 1].epoch,
        };
        Some(Tip { epoch, index })
    }

    pub(super) fn contains(&self, tip: Tip) -> bool {
        self.at(tip.index) == Some(tip)
    }

    /// Whether it holds, or has trimmed, an entry that is known to be committed.
    pub(super) fn reaches(&self, committed: Tip) -> bool {
        self.contains(committed) || self.base.index > committed.index
    }

    /// The entries in `(after, through]`, cut short once they pass `max_bytes`.
    pub(super) fn between(
        &self,
        after: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    ) -> impl Iterator<Item = &Entry> {
        let place = |index| {
            self.count_through(index)
                .expect("the range is within the log")
        };
        fitting(self.entries.range(place(after)..place(through)), max_bytes)
    }

    /// The last entries up to `through`, about `max_bytes` of them, and the one before those.
    pub(super) fn ending_at(&self, through: Tip, max_bytes: usize) -> Option<(Tip, Vec<Entry>)> {
        self.contains(through).then_some(())?;
        let end = self.count_through(through.index)?;
        let count = fitting(self.entries.range(0..end).rev(), max_bytes).count();
        let after = self.at(LogIndex(through.index.0 - count as u64))?;
        let entries = self.entries.range(end - count..end).cloned();
        (count > 0).then(|| (after, entries.collect()))
    }

    /// Puts back the entries that follow `after`, if they end at the base. Says whether they do.
    pub(super) fn prepend(&mut self, after: Tip, entries: &[Entry]) -> bool {
        let last = entries.last().map(|last| Tip {
            epoch: last.epoch,
            index: LogIndex(after.index.0.saturating_add(entries.len() as u64)),
        });
        if last != Some(self.base) {
            return false;
        }
        self.base = after;
        self.bytes += bytes_of(entries.iter());
        (entries.iter().rev()).for_each(|entry| self.entries.push_front(entry.clone()));
        true
    }

    /// Replaces everything from `first` on.
    pub(super) fn replace(&mut self, first: LogIndex, entries: &[Entry]) {
        let kept = self.count_through(LogIndex(first.0 - 1));
        let kept = kept.expect("a log has no gaps");
        let replaced = self.entries.range(kept..self.entries.len());
        self.bytes = self.bytes + bytes_of(entries.iter()) - bytes_of(replaced);
        self.rosters.read(first, entries);
        self.entries.truncate(kept);
        self.entries.extend(entries.iter().cloned());
    }

    /// Drops the entries up to `through`, which becomes the base.
    pub(super) fn trim(&mut self, through: LogIndex) -> Tip {
        let count = self
            .count_through(through)
            .expect("only what is held is trimmed");
        self.base = self.at(through).expect("it was just counted");
        self.bytes -= bytes_of(self.entries.range(0..count));
        self.entries.drop_front(count);
        self.base
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The one in force.
    pub(super) fn roster(&self) -> Roster {
        self.rosters.in_force()
    }

    pub(super) fn committed_roster(&self) -> Roster {
        self.rosters.committed()
    }

    /// See [`Rosters::take_through`]. The result must be learned before its entry is trimmed.
    pub(super) fn take_rosters_through(&mut self, commit: LogIndex) -> Option<Roster> {
        self.rosters.take_through(commit)
    }

    /// Takes a roster that is committed, and returns whether it is news.
    pub(super) fn learn(&mut self, roster: Roster, turn: &mut Turn<'_>) -> bool {
        let is_news = self.rosters.learn(roster);
        if is_news {
            turn.write(RecordBody::Roster(roster));
        }
        is_news
    }

    fn count_through(&self, index: LogIndex) -> Option<usize> {
        let count = usize::try_from(index.0.checked_sub(self.base.index.0)?).ok()?;
        (count <= self.entries.len()).then_some(count)
    }
}

fn fitting<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    max_bytes: usize,
) -> impl Iterator<Item = &'a Entry> {
    let mut bytes = 0;
    entries.take_while(move |entry| {
        let has_room = bytes <= max_bytes;
        bytes += entry.data.len() + 1;
        has_room
    })
}

fn bytes_of<'a>(entries: impl Iterator<Item = &'a Entry>) -> u64 {
    entries.map(|entry| entry.data.len() as u64).sum()
}
