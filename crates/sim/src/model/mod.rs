//! The plain model that the real system is compared with.
//!
//! It shares nothing with the store, the sandbox, the world or the query engine: tables are sorted
//! lists of unpacked rows, a query is a closure, and a rollback is a copy thrown away.

mod failed_timers;
mod imports;
mod keys;
mod room;
mod rows;
mod sessions;
mod state;
mod timers;
mod upgrades;
mod world;

use std::rc::Rc;

use reprise_types::{Identity, Position, Revision, Sequence, SessionId, TableId, Timestamp, Value};

pub use rows::Rows;
pub use state::{Conflict, State, pack_all};
pub(crate) use upgrades::Blame;
pub(crate) use world::{Fate, Hints, Model, Run, Source, Told};

/// One value for each column.
pub type Row = Rc<[Value]>;

/// What a reducer's model works on. If the reducer fails, all of it is thrown away.
#[derive(Debug)]
pub struct Transaction {
    /// The tables.
    pub state: State,
    /// The events so far, in order.
    pub events: Vec<(TableId, Row)>,
    /// Who calls.
    pub caller: Identity,
    /// The session that it is made in, or is about.
    pub session: Option<SessionId>,
    /// The call's number in that session.
    pub sequence: Option<Sequence>,
    /// The players whose sessions it ends.
    pub endings: Vec<Identity>,
    /// Whether it will be undone however it ends, as when `connect` is asked about an HTTP call.
    pub is_trial: bool,
    /// The assigned time.
    pub time: Timestamp,
    /// The seed of the batch that holds the call.
    pub seed: [u8; 16],
    /// Where the transaction runs.
    pub position: Position,
    /// The world's there.
    pub revision: Revision,
}
