//! What a copy knows of its world's voters: the rosters in its log, and the latest one that it knows
//! to be committed.
//!
//! That one may come from a snapshot, a peer or the directory, and so be ahead of the log. Obeying
//! it is safe. A quorum of its voters has it in their logs, and none of those would vote for a copy
//! that does not.

use reprise_disk::Entry;
use reprise_types::LogIndex;
use reprise_types::input::{Batch, Check};
use reprise_types::roster::Roster;

#[derive(Default)]
pub(super) struct Rosters {
    committed: Roster,
    /// Those in the log that have not been seen to be committed, in order.
    logged: Vec<(LogIndex, Roster)>,
}

impl Rosters {
    pub(super) fn new(committed: Roster) -> Self {
        let logged = Vec::new();
        Self { committed, logged }
    }

    /// The one to obey.
    pub(super) fn in_force(&self) -> Roster {
        let last = self.logged.last();
        last.map_or(self.committed, |&(_, last)| self.committed.or_later(last))
    }

    pub(super) fn committed(&self) -> Roster {
        self.committed
    }

    /// These entries replace everything from `first` on.
    pub(super) fn read(&mut self, first: LogIndex, entries: &[Entry]) {
        self.logged.retain(|&(index, _)| index < first);
        for (index, entry) in (first.0..).map(LogIndex).zip(entries) {
            if let [Check::Roster(roster)] = Batch::peek_checks(&entry.data)[..] {
                self.logged.push((index, roster));
            }
        }
    }

    /// Takes those in the log up to `commit`, and returns the last.
    pub(super) fn take_through(&mut self, commit: LogIndex) -> Option<Roster> {
        let count = self.logged.partition_point(|&(index, _)| index <= commit);
        self.logged.drain(..count).next_back().map(|(_, it)| it)
    }

    /// Takes a roster that is committed, and returns whether it is news.
    pub(super) fn learn(&mut self, roster: Roster) -> bool {
        let is_news = roster.version > self.committed.version;
        self.committed = self.committed.or_later(roster);
        is_news
    }
}
