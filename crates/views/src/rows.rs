//! The rows that a view actor reads: a mirror of the tables that its gateways watch.
//!
//! The mirror starts as a frozen view from the executor and then follows the changes, so the world's
//! thread copies a leaf once, and not after every batch. Those copies are the mirror's memory, as are
//! those that the world makes for writes that it then takes back. When they come to too much it starts
//! again from a new frozen view, and with no watcher it is dropped.
//! Either way its copies are first compared with the executor's rows, since nothing else checks them.

use std::collections::BTreeSet;
use std::sync::Arc;

use reprise_actor::{Effect, Ran, Tuning};
use reprise_query::ChangeLog;
use reprise_store::{Mirror, Tables};
use reprise_types::probe::planted;
use reprise_types::{Moment, TableId};

use crate::limits::{
    MAX_MIRROR_BYTES, MIRROR_DIVISOR, MIRROR_RESTART_GAP, SMALL_MIRROR_BYTES, SMALL_MIRROR_LIFETIME,
};

#[derive(Default)]
pub(super) struct Rows {
    mirror: Option<Mirror>,
    /// Every table that an open feed reads, or a view that waits to be loaded or resumed.
    wanted: BTreeSet<TableId>,
    /// Whether the executor has been asked for a frozen view that has yet to come.
    has_asked: bool,
    /// Until then, it starts again only if it is as large as any may be.
    spared_until: Moment,
}

impl Rows {
    pub(super) fn want(&mut self, tables: impl Iterator<Item = TableId>) {
        tables.for_each(|table| _ = self.wanted.insert(table));
    }

    pub(super) fn want_only(&mut self, tables: impl Iterator<Item = TableId>) {
        self.wanted = tables.collect();
    }

    /// The tables, if all that are wanted are there.
    pub(super) fn tables(&self) -> Option<&Tables> {
        let is_whole =
            |it: &&Mirror| self.wanted.is_subset(it.held()) || planted("mirror-lacks-table");
        self.mirror.as_ref().filter(is_whole).map(Mirror::tables)
    }

    /// The tables, of which those that any open feed reads are there.
    pub(super) fn mirrored(&self) -> Option<&Tables> {
        self.mirror.as_ref().map(Mirror::tables)
    }

    pub(super) fn has_all(&self, mut tables: impl Iterator<Item = TableId>) -> bool {
        (self.mirror.as_ref()).is_some_and(|mirror| tables.all(|it| mirror.held().contains(&it)))
    }

    /// Returns the tables after the changes. Those that the open feeds read are there.
    pub(super) fn follow(
        &mut self,
        changes: &[Arc<ChangeLog>],
        on_corrupted: impl FnOnce(),
    ) -> Option<&Tables> {
        let mirror = self.mirror.as_mut()?;
        // A flipped bit may have been shown, so it must not be written over unnoticed.
        let unsound = changes.iter().filter(|it| !it.write_to(mirror)).count();
        if unsound > 0 && !planted("trust-any-mirror") {
            on_corrupted();
        }
        Some(mirror.tables())
    }

    /// Whether to start again. Each feed may keep a leaf or so hot, which the world's thread would
    /// only have to copy again.
    pub(super) fn is_due_to_restart(
        &mut self,
        ran: &Ran,
        feeds: usize,
        tuning: &Tuning,
        is_batching: bool,
    ) -> bool {
        let share = match ran.waiting_since < self.spared_until {
            true => MAX_MIRROR_BYTES,
            false => MAX_MIRROR_BYTES.min(ran.world_bytes / MIRROR_DIVISOR),
        };
        let is_young = ran.waiting_since < self.spared_until + SMALL_MIRROR_LIFETIME;
        let share = share.max(SMALL_MIRROR_BYTES * usize::from(is_batching && is_young));
        let allowance = share + feeds * tuning.mirror_bytes_per_feed;
        let undone = |it: &Mirror| ran.undone_bytes.saturating_sub(it.tables().undone_bytes());
        let is_due =
            (self.mirror.as_ref()).is_some_and(|it| it.own_bytes() + undone(it) > allowance);
        if is_due {
            self.spared_until = ran.waiting_since + MIRROR_RESTART_GAP;
        }
        is_due
    }

    /// Says whether a frozen view should be asked for, which it should be only once.
    pub(super) fn ask(&mut self) -> bool {
        !std::mem::replace(&mut self.has_asked, true)
    }

    /// Starts again from a frozen view of the present position.
    pub(super) fn restart(&mut self, tables: Tables, effects: &mut Vec<Effect>) {
        let new = Mirror::new(tables, self.wanted.clone());
        effects.extend(self.mirror.replace(new).map(Effect::discard));
        self.has_asked = false;
    }

    /// Takes the mirror, if it has rows of its own.
    pub(super) fn take_written(&mut self) -> Option<Mirror> {
        self.mirror.take_if(|it| it.is_written())
    }

    pub(super) fn is_written(&self) -> bool {
        self.mirror.as_ref().is_some_and(Mirror::is_written)
    }

    pub(super) fn flip_bit(&mut self, choice: u64) -> Option<String> {
        self.mirror.as_mut()?.flip_bit(choice)
    }

    pub(super) fn clear(&mut self, effects: &mut Vec<Effect>) {
        self.wanted.clear();
        effects.extend(self.mirror.take().map(Effect::discard));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use reprise_store::Store;
    use reprise_types::{Field, Index, Schema, Table, TableKind, Type, Visibility};

    use super::*;

    const TABLE: TableId = TableId(0);
    const ROWS: u64 = 100_000;

    fn row(id: u64, name: u64) -> Vec<u8> {
        [id, name].map(u64::to_be_bytes).concat()
    }

    fn full_store() -> Store {
        let unique = |column: u16| Index {
            name: format!("by_{column}"),
            columns: vec![column],
            unique: true,
        };
        let tables = vec![Table {
            name: "player".into(),
            kind: TableKind::Rows,
            visibility: Visibility::Public,
            columns: ["id", "name"].map(|it| Field::new(it, Type::U64)).into(),
            indexes: vec![unique(0), unique(1)],
            auto_increment: None,
        }];
        let reducers = Vec::new();
        let mut store = Store::new(Arc::new(Schema { tables, reducers }));
        (0..ROWS).for_each(|id| _ = store.insert(TABLE, &row(2 * id, id)).unwrap());
        store.commit(&mut Vec::new());
        store
    }

    fn is_due(rows: &mut Rows, store: &Store) -> bool {
        is_due_after(Duration::ZERO, false, rows, store)
    }

    fn is_due_after(wait: Duration, is_batching: bool, rows: &mut Rows, store: &Store) -> bool {
        let ran = Ran {
            changes: Arc::default(),
            notices: Vec::new(),
            at: Default::default(),
            waiting_since: rows.spared_until + wait,
            ran_for: Duration::ZERO,
            world_bytes: store.tables().logical_bytes() as usize,
            undone_bytes: store.tables().undone_bytes(),
        };
        rows.is_due_to_restart(&ran, 1, &Tuning::default(), is_batching)
    }

    #[test]
    fn a_small_mirror_lasts_longer_while_the_node_is_batching() {
        let (mut store, rows) = (full_store(), &mut Rows::default());
        rows.want([TABLE].into_iter());
        rows.restart(store.freeze(), &mut Vec::new());
        for id in (0..ROWS).step_by(1000) {
            store.update(TABLE, &row(2 * id, ROWS)).unwrap();
            store.rollback();
        }

        assert!(!is_due_after(Duration::ZERO, true, rows, &store));
        assert!(is_due_after(SMALL_MIRROR_LIFETIME, true, rows, &store));
    }

    #[test]
    fn writes_that_are_taken_back_count_towards_starting_a_mirror_again() {
        let (mut store, mut rows) = (full_store(), Rows::default());
        rows.want([TABLE].into_iter());
        let fail: fn(&mut Store, u64) = |store, id| {
            store.update(TABLE, &row(2 * id, ROWS)).unwrap();
            store.rollback();
        };
        let clash: fn(&mut Store, u64) = |store, id| {
            store.insert(TABLE, &row(2 * id + 1, 0)).unwrap_err();
        };

        for write in [fail, clash] {
            rows.restart(store.freeze(), &mut Vec::new());
            write(&mut store, 0);
            assert!(!is_due(&mut rows, &store));

            (0..ROWS).step_by(100).for_each(|id| write(&mut store, id));
            assert!(is_due(&mut rows, &store));
        }
    }
}
