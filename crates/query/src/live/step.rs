//! The net effect of many changes: for each row, how it was at first and how it is at last.

use std::collections::hash_map::Entry;

use reprise_store::Change;
use reprise_types::{Table, TableId, row};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::plan::ColumnSet;

/// An event, and its place among the changes that it comes with.
#[derive(Clone, Copy, Debug)]
pub struct Event<'a> {
    /// Its table.
    pub table: TableId,
    /// Packed.
    pub row: &'a [u8],
    /// How many of those changes had been made when its transaction ended. Who may see the event is
    /// decided by the tables as they were then.
    pub changes_before: usize,
}

/// A change to one row, or several in a run.
#[derive(Clone, Copy, Debug)]
pub(super) struct Step<'a> {
    pub(super) table: TableId,
    pub(super) key: &'a [u8],
    pub(super) before: Option<&'a [u8]>,
    pub(super) after: Option<&'a [u8]>,
}

/// At most one step for each row, sorted by table. None of them leaves its row as it was.
pub(super) struct NetSteps<'a>(Vec<Step<'a>>);

impl<'a> From<&'a Change> for Step<'a> {
    fn from(change: &'a Change) -> Self {
        Self {
            table: change.table,
            key: &change.key,
            before: change.before.as_deref(),
            after: change.after.as_deref(),
        }
    }
}

impl<'a> Step<'a> {
    /// An event is kept as a change with no key.
    pub(super) fn event(table: TableId, event: &'a [u8]) -> Self {
        Self {
            table,
            key: &[],
            before: None,
            after: Some(event),
        }
    }

    /// Changes and events together, in the order in which they happened.
    pub(super) fn interleave<'b: 'a>(
        changes: &'a [Change],
        events: impl IntoIterator<Item = Event<'b>>,
    ) -> impl Iterator<Item = Self> {
        let (mut events, mut made) = (events.into_iter().peekable(), 0);
        std::iter::from_fn(move || {
            if let Some(event) = events.next_if(|it| it.changes_before.min(changes.len()) <= made) {
                return Some(Self::event(event.table, event.row));
            }
            made += 1;
            changes.get(made - 1).map(Self::from)
        })
    }

    pub(super) fn as_event(&self) -> Option<&'a [u8]> {
        self.after.filter(|_| self.key.is_empty())
    }

    /// Whether it adds or removes its row, or alters one of these columns.
    pub(super) fn touches(&self, table: &Table, columns: ColumnSet) -> bool {
        let (Some(before), Some(after)) = (self.before, self.after) else {
            return true;
        };
        let pairs = row::columns(&table.columns, before).zip(row::columns(&table.columns, after));
        let mut pairs = (0..columns.end()).zip(pairs);
        pairs.any(|(place, (old, new))| columns.contains(place) && old != new)
    }
}

impl<'a> NetSteps<'a> {
    /// Merges steps that come in the order in which they happened.
    pub(super) fn merge(steps: impl Iterator<Item = Step<'a>>) -> Self {
        let most = steps.size_hint().1.unwrap_or(0);
        let mut net = Vec::<Step<'_>>::with_capacity(most);
        let mut places = FxHashMap::<_, usize>::with_capacity_and_hasher(most, FxBuildHasher);
        for step in steps {
            match places.entry((step.table, step.key)) {
                Entry::Occupied(place) => net[*place.get()].after = step.after,
                Entry::Vacant(place) => {
                    place.insert(net.len());
                    net.push(step);
                }
            }
        }
        net.retain(|step| step.before != step.after);
        net.sort_by_key(|step| step.table);
        Self(net)
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn by_table(&self) -> impl Iterator<Item = (TableId, &[Step<'a>])> {
        let runs = self.0.chunk_by(|left, right| left.table == right.table);
        runs.map(|run| (run[0].table, run))
    }

    pub(super) fn of(&self, table: TableId) -> &[Step<'a>] {
        let start = self.0.partition_point(|step| step.table < table);
        let end = self.0.partition_point(|step| step.table <= table);
        &self.0[start..end]
    }
}
