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
    /// An overdue timer of `table` has set one in each of `targets` for no later than it was `due`.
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
