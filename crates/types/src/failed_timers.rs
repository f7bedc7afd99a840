//! The timers that a world keeps because their reducers failed, and what an administrator may do with them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::schema::check::{check_fields, check_names};
use crate::{Data, FailureKind, Field, Position, Timestamp, Type, row};

/// How many failed timers one request may list, put back or drop.
pub const MAX_TIMERS_PER_REQUEST: usize = 256;

/// A timer whose row was consumed, and whose reducer then failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedTimer {
    /// The position of the transaction that failed. It is the timer's id here.
    pub id: Position,
    /// The world's time there.
    pub time: Timestamp,
    /// The name that the reducer had.
    pub reducer: String,
    /// How the reducer failed.
    pub kind: FailureKind,
    /// The beginning of the reducer's error.
    pub message: String,
    /// The row, packed for its [`TimerForm`].
    pub row: Bytes,
}

/// The table that failed timers belong to, with the columns that their rows are packed for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerForm {
    /// The table's name.
    pub table: String,
    /// Its columns.
    pub columns: Vec<Field>,
    /// Why the rows cannot be put back, if an upgrade could not convert them.
    pub obstacle: Option<String>,
}

impl TimerForm {
    /// Checks a form that comes from outside.
    pub fn check(&self) -> Result<(), String> {
        check_names([&self.table].into_iter())?;
        check_fields(&self.columns)
    }

    /// Whether a timer's row is packed for these columns.
    pub fn fits(&self, timer: &FailedTimer) -> bool {
        row::check(&self.columns, &timer.row).is_ok()
    }
}

/// What to do with a failed timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disposal {
    /// Puts its row back into its table, where it fires again.
    Retry,
    /// Forgets it.
    Drop,
}

/// An administrator's order about some failed timers. Each timer is dealt with by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerOrder {
    /// What to do with them.
    pub disposal: Disposal,
    /// Which ones. There are at most [`MAX_TIMERS_PER_REQUEST`].
    pub ids: Vec<Position>,
}

/// The result of a [`TimerOrder`]: how many timers it dealt with, and each other id with the reason why not.
pub type OrderResult = (u32, Vec<(u64, String)>);

impl TimerOrder {
    /// The type of a packed [`OrderResult`], with the names that it has in JSON.
    pub fn result_type() -> Type {
        let refusal = vec![
            Field::new("id", u64::ty()),
            Field::new("reason", String::ty()),
        ];
        Type::Struct(vec![
            Field::new("done", u32::ty()),
            Field::new("refused", Type::List(Box::new(Type::Struct(refusal)))),
        ])
    }
}
