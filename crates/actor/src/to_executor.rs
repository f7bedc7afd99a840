//! What can happen to an executor.

#![allow(
    missing_docs,
    reason = "most fields of a message are what their types say"
)]

use reprise_limits::Principal;
use reprise_query::Query;
use reprise_snapshot::{Label, Proof};
use reprise_types::input::Action;
use reprise_types::membership::{Configuration, Seats};
use reprise_types::{Epoch, Identity, LogIndex, Moment, Position, Timestamp};
use reprise_wal::Entry;
use reprise_world::{Audit, Frozen, World};

use crate::{Divergence, Promise, Recipient, Ticket, ViewActorId};

/// An event for an executor.
pub enum ExecutorEvent {
    /// The next entries of the log, which are durable on the primary and a replica. Each holds a
    /// [`Batch`](reprise_types::input::Batch), or nothing if it only opens an epoch.
    Committed {
        /// Where the first of them is.
        first: LogIndex,
        /// In order.
        entries: Vec<Entry>,
        /// When they were handed over. From here on, any wait is for a thread.
        at: Moment,
    },
    /// The world as of some entry, in place of any that it has. Entries go on from there.
    Restore(Box<State>),
    /// Gives up the world, and ignores everything until the next `Restore`.
    Retire,
    /// Another actor of this node wants something read.
    Local(ToExecutor),
}

/// From a gateway, a view actor or the replicator.
pub enum ToExecutor {
    /// Tells the ticket's gateway that everything before this event has been executed.
    Sync(Ticket),
    /// A read that follows a sync, for the state that answered that. Any other says that it is outdated,
    /// since it may be replaying from further back.
    AfterSync(StateGeneration, Ticket, Box<ToExecutor>),
    /// Asks whether the game would let in a player who wants to read without a session.
    Admit(Admit),
    /// Runs a query once.
    Query {
        ticket: Ticket,
        catalog_version: CatalogVersion,
        recipient: Recipient,
        query: Box<Query>,
    },
    /// Asks for a frozen view of the tables, for a view actor's mirror.
    Share(ViewActorId),
    /// A view actor has come to the last ping of this state.
    Pong(StateGeneration),
    /// Has the executor go on with the events that it has held back.
    Continue,
    /// This player watched a feed that was too costly to follow.
    Blame(Identity),
    /// Freezes the world for a snapshot: at once, or, if it is to be proven, at a position where a
    /// majority has the same hashes. It takes the place of any earlier request.
    Freeze(Proof, Promise<(Label, Frozen)>),
    /// Freezes the world for an audit.
    Lend(Promise<Audit>),
    /// Asks for the actions that make a new world a match of this one, or why there can be none.
    Template(Promise<Result<Vec<Action>, String>>),
    /// Asks for the position and the hashes.
    Inspect(Ticket),
    /// Asks for the module's recent log lines.
    Logs { ticket: Ticket, after: Position },
    /// Asks for the outbox and the settings.
    Outside(Ticket),
    /// Asks for a page of the failed timers: those of one table if it is named, and after a position.
    FailedTimers(Ticket, Option<String>, Position),
}

/// A player whom the game's `connect` is to be asked about.
pub struct Admit {
    pub ticket: Ticket,
    pub player: Principal,
    /// Their packed `Option<Account>`, if `connect` takes it.
    pub account: Option<reprise_types::Bytes>,
    /// The node's, since an idle world's time stands still.
    pub time: Timestamp,
}

/// A world, ready to run.
pub struct State {
    pub generation: StateGeneration,
    pub world: Box<World>,
    /// The last entry that it has run.
    pub index: LogIndex,
    pub epoch: Epoch,
    pub configuration: Configuration,
    /// Whether it is from a snapshot that a majority has confirmed.
    pub is_proven: bool,
    /// Who compares hashes until the log has a configuration.
    pub voters: Seats,
    /// How the state that it replaces went astray.
    pub suspicion: Option<Divergence>,
}

/// Counts the states that a copy has had in this process, so that news of an old one is ignored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct StateGeneration(pub u32);

impl StateGeneration {
    /// The one that follows.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Rises whenever a copy's plans become void.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CatalogVersion {
    pub generation: StateGeneration,
    pub publishes: u32,
}

/// What a read is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// The view of a connection that has none, as after reconnecting.
    FirstView,
    /// A change of view that adds no query. It reads nothing, and is how a player in debt watches less.
    Unsubscribe,
    Other,
}
