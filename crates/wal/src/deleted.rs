//! All that a node keeps of the worlds that have been deleted.
//!
//! A directory that has gone back may list one again. The node must then not take it for a new world, nor
//! take up a seat that it once had. Ids are counters, so there is at most one run between two worlds that exist.

use std::collections::BTreeMap;

use reprise_types::WorldId;
use serde::{Deserialize, Serialize};

/// Consecutive worlds that have been deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedRun {
    /// The first of them.
    pub first: WorldId,
    /// The last.
    pub last: WorldId,
    /// Later than that of any copy of them that has been forgotten here.
    pub incarnation: u32,
}

/// Every run that has been added, in any order and however often.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Deleted {
    /// From the last of each to the first. No two touch.
    runs: BTreeMap<WorldId, WorldId>,
    incarnation: u32,
}

impl Deleted {
    /// Returns whether that is news.
    pub fn add(&mut self, run: DeletedRun) -> bool {
        let (mut first, mut last) = (run.first, run.last);
        let is_covered = self.from(last).is_some_and(|it| it.0 <= first);
        if first > last || is_covered && run.incarnation <= self.incarnation {
            return false;
        }
        self.incarnation = self.incarnation.max(run.incarnation);
        while let Some(other) = self.from(WorldId(first.0.saturating_sub(1)))
            && other.0.0 <= last.0.saturating_add(1)
        {
            self.runs.remove(&other.1);
            (first, last) = (first.min(other.0), last.max(other.1));
        }
        self.runs.insert(last, first);
        true
    }

    /// The incarnation that a copy must begin with, if its world is one of these and the log has no more of it.
    pub fn incarnation_of(&self, world: WorldId) -> Option<u32> {
        let is_one = self.from(world).is_some_and(|it| it.0 <= world);
        is_one.then_some(self.incarnation)
    }

    /// In order.
    pub fn runs(&self) -> impl Iterator<Item = DeletedRun> {
        self.runs.iter().map(|(&last, &first)| DeletedRun {
            first,
            last,
            incarnation: self.incarnation,
        })
    }

    /// The bounds of the first run that reaches this world.
    fn from(&self, world: WorldId) -> Option<(WorldId, WorldId)> {
        let run = self.runs.range(world..).next();
        run.map(|(&last, &first)| (first, last))
    }
}
