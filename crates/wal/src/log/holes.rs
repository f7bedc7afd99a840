//! What becomes of a world's log when damage has left a *hole*: entries that it should have, and lacks.
//!
//! Raft lets a copy do without committed entries, as it does after a snapshot. So a log whose holes
//! are committed begins after the last of them, and the copy has broken no promise. Any other hole cuts
//! the log, and the copy becomes a new incarnation, which its peers count as harmed.

use reprise_types::{Epoch, LogIndex, probe};

use super::world::{LiveBytes, World};
use crate::Run;

impl World {
    /// Ends the log before any hole that it cannot begin after. Returns whether there was one.
    pub(super) fn cut_uncommitted_holes(&mut self, sequence: u64, live: &mut LiveBytes) -> bool {
        let last = self.last;
        while let Some(missing) = self.last_missing()
            && self.base_after(missing).is_none()
        {
            let before = self.entries.range(..missing).next_back();
            self.last = LogIndex(before.map_or(0, |(&index, _)| index));
            self.settle(live);
        }
        if self.last < last {
            probe::reached("disk: damage cuts one world's log");
            self.summary.incarnation = self.summary.incarnation.wrapping_add(1);
            self.summary.rewritten = sequence;
        }
        self.last < last
    }

    /// Moves the base past the holes. Returns whether there were any.
    pub(super) fn begin_after_holes(&mut self) -> bool {
        let base = self.last_missing().and_then(|it| self.base_after(it));
        if let Some(base) = base {
            probe::reached("disk: a log begins after a hole");
            self.summary.base = base;
        }
        self.unseen.clear();
        base.is_some()
    }

    fn last_missing(&self) -> Option<u64> {
        let base = self.summary.base.0.0;
        let wanted = (base..self.last.0).rev().map(|before| before + 1);
        let mut held = self.entries.keys().rev();
        wanted.into_iter().find(|index| held.next() != Some(index))
    }

    /// A base is committed, and its epoch is known: from a recap, or else by taking the next entry.
    fn base_after(&self, missing: u64) -> Option<(LogIndex, Epoch)> {
        let (index, epoch) = match self.unseen.get(&missing) {
            Some(&epoch) => (missing, epoch),
            None => (self.entries.range(missing..).next()).map(|it| (*it.0, it.1.entry.epoch))?,
        };
        (index <= self.commit.0).then_some((LogIndex(index), epoch))
    }

    /// The entries that lie before the base. The first after a hole serves only as its run's base.
    pub(super) fn earlier_runs(&self) -> Vec<Run> {
        let empty = |base| Run {
            base,
            entries: Vec::new(),
        };
        let mut runs = vec![empty(self.summary.trimmed)];
        for (&index, held) in self.entries.range(..=self.summary.base.0.0) {
            match runs.last_mut() {
                Some(run) if run.base.0.0 + run.entries.len() as u64 == index - 1 => {
                    run.entries.push(held.entry.clone());
                }
                _ => runs.push(empty((LogIndex(index), held.entry.epoch))),
            }
        }
        runs.retain(|run| !run.entries.is_empty());
        runs
    }
}
