//! The rows that a view actor reads: a mirror of the tables that its gateways watch.
//!
//! The mirror starts as a frozen view from the executor and then follows the changes, so the world's
//! thread copies a leaf once, and not after every batch. Those copies are the mirror's memory. When
//! they come to too much it starts again from a new frozen view, and with no watcher it is dropped.

use std::collections::BTreeSet;

use reprise_actor::{Effect, Tuning};
use reprise_query::ChangeLog;
use reprise_store::{Mirror, Tables};
use reprise_types::TableId;
use reprise_types::probe::{planted, reached};

use crate::limits::{MAX_MIRROR_BYTES, MIRROR_ONE_IN};

#[derive(Default)]
pub(super) struct Rows {
    mirror: Option<Mirror>,
    /// Every table that an open feed reads, or a view that waits to be loaded or resumed.
    wanted: BTreeSet<TableId>,
    /// Whether the executor has been asked for a frozen view that has yet to come.
    has_asked: bool,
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

    /// Returns the tables after the changes. Those that the open feeds read are there.
    pub(super) fn follow(&mut self, changes: &ChangeLog) -> Option<&Tables> {
        let mirror = self.mirror.as_mut()?;
        changes.write_to(mirror);
        Some(mirror.tables())
    }

    /// Each feed may keep a leaf or so hot, which a new mirror would only have to copy again.
    pub(super) fn is_too_large(&self, world_bytes: usize, feeds: usize, tuning: &Tuning) -> bool {
        let share = MAX_MIRROR_BYTES.min(world_bytes / MIRROR_ONE_IN);
        let allowance = share + feeds * tuning.mirror_bytes_per_feed;
        (self.mirror.as_ref()).is_some_and(|mirror| mirror.own_bytes() > allowance)
    }

    /// Says whether a frozen view should be asked for, which it should be only once.
    pub(super) fn ask(&mut self) -> bool {
        !std::mem::replace(&mut self.has_asked, true)
    }

    /// Starts again from a frozen view of the present position.
    pub(super) fn restart(&mut self, tables: Tables, effects: &mut Vec<Effect>) {
        if self.mirror.is_some() {
            reached("views: a mirror starts again");
        }
        let new = Mirror::new(tables, self.wanted.clone());
        effects.extend(self.mirror.replace(new).map(Effect::discard));
        self.has_asked = false;
    }

    pub(super) fn clear(&mut self, effects: &mut Vec<Effect>) {
        self.wanted.clear();
        effects.extend(self.mirror.take().map(Effect::discard));
    }
}
