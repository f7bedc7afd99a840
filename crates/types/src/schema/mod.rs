//! What a module declares: its tables and its reducers.

pub(crate) mod check;

use serde::{Deserialize, Serialize};

use crate::{Field, IndexId, ReducerId, TableId, Type};

/// Everything that a module declares. Nothing may rely on one before [`Schema::check`] passes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// Numbered by [`TableId`].
    pub tables: Vec<Table>,
    /// Numbered by [`ReducerId`].
    pub reducers: Vec<Reducer>,
}

/// A set of rows, or a stream of events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// As SQL spells it.
    pub name: String,
    /// What the rows are for.
    pub kind: TableKind,
    /// Who may read them.
    pub visibility: Visibility,
    /// In the order that they are packed.
    pub columns: Vec<Field>,
    /// Numbered by [`IndexId`], the primary key first. Events have none.
    pub indexes: Vec<Index>,
    /// An unsigned column that gets the table's next number, from 1, when it is inserted as 0.
    pub auto_increment: Option<u16>,
}

/// What a table's rows are for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableKind {
    /// State.
    Rows,
    /// Sent to those watching when the transaction commits, and not kept.
    Events,
    /// State, where each row is a call that is waiting for its time.
    Timers {
        /// Gets the row as its only argument.
        reducer: ReducerId,
        /// An index on one timestamp column: when the row is next due.
        due: IndexId,
        /// A duration column, or an optional one: how often the row repeats.
        every: Option<u16>,
    },
}

/// Who may read a table, besides the owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Visibility {
    /// No one.
    Private,
    /// Everyone.
    Public,
    /// Those for whom a SQL condition on the row holds, such as `owner = :caller`.
    Rule(String),
}

/// An ordering of a table's rows. Rows that tie are in the order of their primary keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    /// Named in errors.
    pub name: String,
    /// Places in [`Table::columns`], the most significant first.
    pub columns: Vec<u16>,
    /// Whether ties are refused.
    pub unique: bool,
}

/// A game rule, run as one transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reducer {
    /// As callers spell it.
    pub name: String,
    /// What makes it run.
    pub trigger: Trigger,
    /// In the order that they are packed.
    pub parameters: Vec<Field>,
    /// What it returns when it succeeds.
    pub returns: Type,
    /// The work it may do, in nominal microseconds, if not the default.
    pub budget_us: Option<u32>,
}

/// What makes a reducer run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trigger {
    /// A call from anyone.
    Anyone,
    /// A call from the owner.
    Owner,
    /// A row of a timer table coming due.
    Timer,
    /// The world's first publish.
    Init,
    /// A player arriving. If it fails, the player is turned away.
    Connect,
    /// A player leaving.
    Disconnect,
    /// A checker asking whether the game's own rules still hold. The owner may call it too.
    Invariant,
    /// An upgrade finding a table with the columns of its only parameter, which is named after that
    /// table. It returns the new row, and sees nothing else of the world.
    Migration,
    /// The switch to this module from another. If it fails, so does the upgrade.
    Upgrade,
    /// A [`Timer`](Self::Timer) whose work may wait for calls and for other timers.
    Background,
    /// A message from another world, which is its only argument.
    Message,
    /// The outcome of a message or an HTTP call. It takes the value that was sent, and the outcome.
    Outcome,
    /// A provider's signed request, whose headers and body are its only argument.
    Webhook,
}

impl Trigger {
    /// Whether it is a timer of either kind.
    pub fn is_timer(self) -> bool {
        matches!(self, Self::Timer | Self::Background)
    }
}

impl Schema {
    /// The table with this id.
    #[inline]
    pub fn table(&self, id: TableId) -> &Table {
        &self.tables[usize::from(id.0)]
    }

    /// The reducer with this id.
    #[inline]
    pub fn reducer(&self, id: ReducerId) -> &Reducer {
        &self.reducers[usize::from(id.0)]
    }

    /// Finds a table by name.
    pub fn table_id(&self, name: &str) -> Option<TableId> {
        let place = self.tables.iter().position(|table| table.name == name)?;
        Some(TableId(place as u16))
    }

    /// Finds a reducer by name.
    pub fn reducer_id(&self, name: &str) -> Option<ReducerId> {
        let place = self.reducers.iter().position(|it| it.name == name)?;
        Some(ReducerId(place as u16))
    }

    /// Finds the reducer for a trigger that has at most one.
    pub fn reducer_for(&self, trigger: Trigger) -> Option<ReducerId> {
        let place = self.reducers.iter().position(|it| it.trigger == trigger)?;
        Some(ReducerId(place as u16))
    }
}

impl Reducer {
    /// What it takes and returns, such as `{vein: u64} -> u32`. Bindings know it by this text.
    pub fn signature(&self) -> String {
        let parameters = Type::Struct(self.parameters.clone());
        format!("{parameters} -> {}", self.returns)
    }
}

impl Table {
    /// The place of its column of due times, if its rows are timers.
    pub fn due_column(&self) -> Option<u16> {
        match self.kind {
            TableKind::Timers { due, .. } => Some(self.indexes[usize::from(due.0)].columns[0]),
            TableKind::Rows | TableKind::Events => None,
        }
    }

    /// The place of its column of periods, if its rows are timers that may repeat.
    pub fn period_column(&self) -> Option<u16> {
        match self.kind {
            TableKind::Timers { every, .. } => every,
            TableKind::Rows | TableKind::Events => None,
        }
    }

    /// Finds a column by name.
    pub fn column_place(&self, name: &str) -> Option<u16> {
        let place = self.columns.iter().position(|it| it.name == name)?;
        Some(place as u16)
    }

    /// The columns of the primary key. Events have none.
    pub fn key_columns(&self) -> impl Iterator<Item = &Field> {
        let places = self.indexes.iter().take(1).flat_map(|it| &it.columns);
        places.map(|&place| &self.columns[usize::from(place)])
    }

    /// Finds the index that holds the same entries as one of a later version of this table.
    pub fn index_like(&self, later: &Self, index: IndexId) -> Option<IndexId> {
        let wanted = &later.indexes[usize::from(index.0)];
        let is_like = |(place, own): (usize, &Index)| {
            (place == 0) == (index == IndexId::PRIMARY)
                && (&own.columns, own.unique) == (&wanted.columns, wanted.unique)
        };
        let place = self.indexes.iter().enumerate().position(is_like)?;
        Some(IndexId(place as u16))
    }

    /// Appends a checked row's key in one of the indexes.
    #[inline]
    pub fn write_key(&self, out: &mut Vec<u8>, index: IndexId, row: &[u8]) {
        let index = &self.indexes[usize::from(index.0)];
        crate::row::write_key(out, &self.columns, &index.columns, row);
    }
}
