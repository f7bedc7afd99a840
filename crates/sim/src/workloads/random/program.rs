//! What a generated reducer is told to do.
//!
//! A program travels as two arguments: assembled for the interpreter, and as it is for the model.

use reprise_types::{FailureKind, IndexId, TableId};
use serde::{Deserialize, Serialize};

/// A whole row, packed. Steps that want a key take it from one of these.
pub(super) type Packed = Vec<u8>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Step {
    pub(super) table: TableId,
    pub(super) operation: Operation,
    /// Whether the caller takes the place of the row's first column.
    pub(super) is_signed: bool,
    /// Whether a missing row or a clash fails the whole transaction.
    pub(super) is_required: bool,
}

/// Each adds what it finds to the transcript that the reducer returns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Operation {
    /// Upserts a timer, due so many microseconds from now.
    Schedule(Packed, i64),
    Upsert(Packed),
    Insert(Packed),
    Update(Packed),
    Delete(Packed),
    /// Visits the first row that has the same key as this one.
    Get(Visit, Packed),
    /// Visits the rows of a range.
    Scan(Visit, Walk),
    Count,
    Emit(Packed),
    /// Raises a byte of memory, which every call expects to find at zero.
    Scribble(u16),
    Fail(FailureKind),
}

/// How rows are found, and what is done to them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Visit {
    pub(super) index: IndexId,
    /// Whether each is written back with its last column, the tally, raised by one.
    pub(super) bumps: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Walk {
    pub(super) lower: Option<Edge>,
    pub(super) upper: Option<Edge>,
    pub(super) is_backward: bool,
    /// The rows of a batch are all read before any is bumped.
    pub(super) batch_rows: u8,
    pub(super) batches: u8,
}

/// One end of a range: what a row has in an index's leading columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Edge {
    pub(super) row: Packed,
    pub(super) columns: usize,
    pub(super) is_excluded: bool,
}

impl Step {
    pub(super) fn new(table: TableId, operation: Operation) -> Self {
        Self {
            table,
            operation,
            is_signed: false,
            is_required: false,
        }
    }
}
