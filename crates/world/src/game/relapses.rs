//! Telling overdue timers that go round in a circle from those that set a sequel.

use std::collections::BTreeSet;

use reprise_types::{TableId, Timestamp, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// The tables whose overdue timers have set others for no later than themselves, since the firing
/// last got beyond `due`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Relapses {
    due: Timestamp,
    tables: BTreeSet<TableId>,
}

impl Relapses {
    /// The latest time at which a timer in `target` gains no ground, if one of `table` that was `due` sets it.
    /// A circle may climb for a while before it falls back, so it is measured against where it last fell from.
    pub(super) fn bound(&self, table: TableId, due: Timestamp, target: TableId) -> Timestamp {
        match target != table && self.tables.contains(&target) {
            true => due.max(self.due),
            false => due,
        }
    }

    /// An overdue timer of `table` has set one in each of `targets` for no later than [its bound](Self::bound).
    /// Says whether that closes a circle.
    pub(super) fn note(
        &mut self,
        table: TableId,
        due: Timestamp,
        targets: &BTreeSet<TableId>,
    ) -> bool {
        if targets.is_empty() {
            return false;
        }
        if self.tables.is_empty() || due > self.due {
            (self.due, self.tables) = (due, BTreeSet::new());
        }
        self.tables.insert(table);
        !self.tables.is_disjoint(targets)
    }

    pub(crate) fn hash(&self) -> u128 {
        match self.tables.is_empty() {
            true => 0,
            false => xxh3_128(&wire::encode(self)),
        }
    }
}
