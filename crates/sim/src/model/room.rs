//! How much room a world uses, and how much it may.

use reprise_types::{Features, IndexId, Reducer, Revision, Table, TableId, Trigger};

use super::{Model, State};

/// What a world's indexes may take before they count, by docs/reference/limits.md.
const FREE_INDEX_BYTES: u64 = 1 << 20;
/// Counted for each entry of each index, the primary key's too.
const ENTRY_BYTES: usize = 4;

#[derive(Default)]
pub(crate) struct Room {
    /// The world's own. No run comes near the default.
    pub(super) quota: Option<u64>,
    /// What a primary has logged because a node is nearly full.
    pub(crate) cap: Option<u64>,
}

impl Model {
    /// What the quota counts of a state. Only a large game has more indexes than are free.
    pub(crate) fn used_bytes(&self, state: &State) -> u64 {
        let counts = self.game.is_large() && Features::at(self.revision).quota_counts_indexes;
        let indexes = if counts { state.index_bytes() } else { 0 };
        state.bytes() + indexes.saturating_sub(FREE_INDEX_BYTES)
    }

    /// What begins to count when the revision rises is added to the quota.
    pub(super) fn revise(&mut self, revision: Revision) {
        let before = self.used_bytes(&self.state);
        self.revision = self.revision.max(revision);
        let allowance = self.used_bytes(&self.state) - before;
        self.room.quota = self.room.quota.map(|it| it + allowance);
    }

    /// Whether a transaction that leads to this state has made the world larger, and too large.
    pub(super) fn outgrows_room(&self, reducer: Option<&Reducer>, after: &State) -> bool {
        let Some(room) = self.room.quota.into_iter().chain(self.room.cap).min() else {
            return false;
        };
        let most = match reducer.map(|it| it.trigger) {
            Some(Trigger::Timer | Trigger::Background | Trigger::Disconnect) => room + room / 8,
            Some(Trigger::Connect) if Features::at(self.revision).connects_to_a_full_world => {
                room + room / 16
            }
            Some(Trigger::Migration | Trigger::Upgrade) => u64::MAX,
            _ => room,
        };
        let before = self.used_bytes(&self.state) + self.step.freed_bytes;
        self.used_bytes(after) > most.max(before)
    }
}

impl State {
    /// What the entries of all the indexes add to the rows.
    fn index_bytes(&self) -> u64 {
        let tables = (0..).map(TableId).zip(&self.schema().tables);
        let of_table = |(id, table): (TableId, &Table)| {
            self.weigh_indexes(id, |row| {
                let indexes = (0..table.indexes.len() as u16).map(IndexId);
                indexes.map(|it| entry_bytes(table, it, row)).sum()
            })
        };
        tables.map(of_table).sum()
    }
}

/// An entry holds its key with that key's size, and then the row or else its primary key. The primary key
/// is part of a key that may have ties. Keys of a fixed size take less, but no large game has any.
fn entry_bytes(table: &Table, id: IndexId, row: &[u8]) -> usize {
    let size = |index| {
        let mut key = Vec::new();
        table.write_key(&mut key, index, row);
        key.len()
    };
    let has_ties = !table.indexes[usize::from(id.0)].unique;
    let primary_keys = usize::from(id != IndexId::PRIMARY) + usize::from(has_ties);
    ENTRY_BYTES + size_of::<u16>() + size(id) + primary_keys * size(IndexId::PRIMARY)
}
