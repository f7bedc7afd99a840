//! What the core asks of its driver, and tells its user.

use std::fmt;
use std::time::Duration;

use reprise_types::protocol::Rows;
use reprise_types::{Data, Error, Failure, Identity, Position, RequestId, Sequence, SessionId};

use crate::PackedValue;

/// One attempt to connect, and the connection that comes of it. A client has up to three at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u32);

/// Something for the driver to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Open a WebSocket to the world on this node, at `/v1/worlds/NAME/connect?minor=3`.
    /// The other links stay open.
    Open {
        /// What to call it.
        link: LinkId,
        /// The node's URL, as it was given or learned.
        url: String,
    },
    /// Send a binary frame.
    Send {
        /// Where.
        link: LinkId,
        /// One or more messages.
        frame: Vec<u8>,
    },
    /// Close a link, whatever state it is in. Every `Open` is followed by one of these.
    Close {
        /// Which.
        link: LinkId,
    },
    /// Tell the user.
    Event(Event),
}

/// Something that the user may want to know.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A node has welcomed the client.
    Connected {
        /// Which.
        url: String,
        /// Who the client is.
        identity: Identity,
        /// The same as before, unless that one expired.
        session: SessionId,
    },
    /// The client has left its node, which was lost or has asked it to move.
    Disconnected(Error),
    /// A node has no room for the player just now. The client will ask again by itself.
    Waiting {
        /// What the node said.
        reason: Error,
        /// When it will.
        retry_in: Duration,
    },
    /// The view has moved. [`Cache::changes`](crate::Cache::changes) says how.
    Updated {
        /// Where the whole view now stands.
        position: Position,
        /// The view had to be reloaded. Its rows are right, but events since the last update are
        /// lost.
        missed_events: bool,
    },
    /// A change of view is in the cache, or was refused and left the view as it was.
    ViewChanged {
        /// Which.
        request: RequestId,
        /// Where the view stands.
        result: Result<Position, Error>,
    },
    /// The view could not be restored, as when a publish has dropped its table. It is now empty.
    /// If the error is transient and the client goes on, it comes back once a node can load it.
    ViewLost(Error),
    /// The view has been restored without a query that the rows do not allow for, such as a sum that
    /// does not fit. If the error is transient, the query comes back once a node can load it.
    QueryLost {
        /// Which.
        sql: String,
        /// Why.
        error: Error,
    },
    /// A call is over. Every call gets exactly one of these.
    Settled {
        /// Which.
        call: Sequence,
        /// What came of it.
        verdict: Verdict,
    },
    /// A query is answered.
    Rows {
        /// Which.
        request: RequestId,
        /// What it found.
        result: Result<Rows, Error>,
    },
    /// The client has stopped for good: because it was asked to, or for this reason.
    Closed(Option<Error>),
}

/// What came of a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It ran once, and its effects are durable and in the cache.
    Committed {
        /// Where it ran.
        position: Position,
        /// What it returned, packed.
        value: PackedValue,
    },
    /// It ran once, and was rolled back.
    Failed {
        /// Where it ran.
        position: Position,
        /// Why.
        failure: Failure,
    },
    /// It has not run and never will. The error says whether and when to call again.
    Refused(Error),
    /// It ran once or not at all, and the client can no longer find out which.
    Unknown(Error),
}

impl Verdict {
    /// What the call returned, if it committed and returned a `T`.
    pub fn value<T: Data>(&self) -> Option<T> {
        match self {
            Self::Committed { value, .. } => value.unpack().ok(),
            _ => None,
        }
    }

    /// Where the call ran, if it is known to have.
    pub fn position(&self) -> Option<Position> {
        match self {
            Self::Committed { position, .. } | Self::Failed { position, .. } => Some(*position),
            Self::Refused(_) | Self::Unknown(_) => None,
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Committed { position, .. } => write!(formatter, "committed at {position}"),
            Self::Failed { failure, .. } => write!(formatter, "failed: {}", failure.message),
            Self::Refused(error) => write!(formatter, "refused: {error}"),
            Self::Unknown(error) => write!(formatter, "outcome unknown: {error}"),
        }
    }
}
