//! What can happen to an executor.

use std::sync::Arc;

use reprise_disk::Entry;
use reprise_query::{FeedId, LiveQuery, Query};
use reprise_types::{Bytes, Error, Identity, LogIndex, Position};

use crate::gateway::Ticket;

/// An event for an [`Executor`](super::Executor).
pub enum ExecutorEvent {
    /// The next entries of the log, which are durable on the primary and a replica. Each holds a
    /// [`Batch`](reprise_types::input::Batch), or nothing if it only opens an epoch.
    Committed {
        /// Where the first of them is.
        first: LogIndex,
        /// In order.
        entries: Vec<Entry>,
    },
    /// Another actor of this node wants something read.
    Local(ToExecutor),
}

/// From a gateway, the replicator or a job.
pub enum ToExecutor {
    /// Tells the ticket's gateway that everything before this event has been executed.
    Sync(Ticket),
    /// Runs a query once.
    Query {
        ticket: Ticket,
        edition: Edition,
        viewer: Identity,
        query: Box<Query>,
    },
    /// Opens feeds and reads their first rows.
    Watch(Watch),
    /// A job has read the first rows for a `Watch`.
    Loaded {
        ticket: Ticket,
        rows: Result<Vec<Bytes>, Error>,
    },
    /// Gives back feeds that a `Watch` opened.
    Release {
        ticket: Ticket,
        edition: Edition,
        feeds: Vec<FeedId>,
    },
    /// Asks for the position and the hashes.
    Inspect(Ticket),
    /// Asks for the module's recent log lines.
    Logs { ticket: Ticket, after: Position },
}

/// Queries that a connection wants to add to its view.
pub struct Watch {
    pub(crate) ticket: Ticket,
    pub(crate) edition: Edition,
    pub(crate) viewer: Identity,
    pub(crate) queries: Arc<[LiveQuery]>,
    pub(crate) resume_from: Option<Position>,
}

/// Counts the times that a copy's plans and feeds became void, as they do when its schema changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Edition(pub(crate) u64);
