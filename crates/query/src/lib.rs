//! Reading a world: a subset of SQL, run once or kept up to date. `docs/guide/sql.md` is the user's side
//! of this.
//!
//! Text becomes a syntax tree in `sql`. `plan` binds that to a schema and a viewer, which gives a
//! filter with the visibility rules folded in, and picks indexes for it. `once` runs it, and `live`
//! follows it as the tables change. `compute` binds the formulas of an administrator's reports and writes.
//! Only a [`Catalog`] makes queries, so nothing reads a row
//! without those rules.

mod budget;
mod catalog;
mod compute;
pub mod limits;
mod live;
mod once;
mod plan;
mod prepared;
mod sql;
mod write;

pub use budget::Budget;
pub use catalog::{Catalog, Outline};
pub use live::{
    ChangeLog, Cost, Digests, Event, EventDelivery, FeedChanges, FeedEvents, FeedId, Feeds,
    History, Holdings, Hurry, Lease, LiveQuery, Loader, Memory, Passage, Past, Sample,
    SharedResumes, Watcher, WorkLimits, merge_delta, unstamped,
};
pub use once::Query;
pub use plan::MissingIndex;
pub use sql::{
    Argument, Execution, Lexeme, LexemeKind, SqlType, is_write, lex, needs_time_zone, read_time,
    write_time,
};

use reprise_types::{Error, ErrorCode};

fn bad_query(message: impl Into<String>) -> Error {
    ErrorCode::BadQuery.because(message)
}
