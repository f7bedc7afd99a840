//! The rows that a view actor reads: a mirror of the tables that its gateways watch.
//!
//! The mirror starts as a frozen view from the executor and then follows the changes, so the world's
//! thread copies a leaf once, and not after every batch. Those copies are the mirror's memory. When
//! they come to too much it starts again from a new frozen view, and with no watcher it is dropped.
//! Either way its copies are first compared with the executor's rows, since nothing else checks them.

use std::collections::BTreeSet;

use reprise_actor::{Effect, Ran, Tuning};
use reprise_query::ChangeLog;
use reprise_store::{Mirror, Tables};
use reprise_types::probe::planted;
use reprise_types::{Moment, TableId};

use crate::limits::{MAX_MIRROR_BYTES, MIRROR_ONE_IN, MIRROR_RESTART_GAP};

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

    /// Returns the tables after the changes. Those that the open feeds read are there.
    pub(super) fn follow(
        &mut self,
        changes: &ChangeLog,
        on_corrupted: impl FnOnce(),
    ) -> Option<&Tables> {
        let mirror = self.mirror.as_mut()?;
        // A flipped bit may have been shown, so it must not be written over unnoticed.
        if !changes.write_to(mirror) && !planted("trust-any-mirror") {
            on_corrupted();
        }
        Some(mirror.tables())
    }

    /// Whether to start again. Each feed may keep a leaf or so hot, which the world's thread would
    /// only have to copy again.
    pub(super) fn is_due_to_restart(&mut self, ran: &Ran, feeds: usize, tuning: &Tuning) -> bool {
        let share = match ran.waiting_since < self.spared_until {
            true => MAX_MIRROR_BYTES,
            false => MAX_MIRROR_BYTES.min(ran.world_bytes / MIRROR_ONE_IN),
        };
        let allowance = share + feeds * tuning.mirror_bytes_per_feed;
        let is_due = (self.mirror.as_ref()).is_some_and(|it| it.own_bytes() > allowance);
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
