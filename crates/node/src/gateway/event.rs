//! What can happen to a gateway.

use std::net::IpAddr;
use std::sync::Arc;

use reprise_query::{Catalog, FeedChanges, FeedId};
use reprise_sandbox::Module;
use reprise_types::input::Restoration;
use reprise_types::protocol::{Freshness, Rows};
use reprise_types::upgrade::Standing;
use reprise_types::{
    Bytes, Error, Identity, LogLine, Moment, NodeId, Position, RequestId, WorldId,
};
use reprise_world::directory::{Grant, Newcomer};
use reprise_world::{Hashes, Notice, Room};

use super::{Publication, Switch, Ticket};
use crate::ConnectionId;
use crate::executor::Edition;
use crate::listing::Listing;
use crate::status::Status;

/// An event for a [`Gateway`](super::Gateway).
#[allow(missing_docs)]
pub enum GatewayEvent {
    /// A client opened a WebSocket to the named world.
    Opened {
        connection: ConnectionId,
        world: String,
        /// As in a [`Request`].
        address: Option<IpAddr>,
    },
    /// It sent a binary frame.
    Frame {
        connection: ConnectionId,
        bytes: Bytes,
    },
    /// It sent bytes that make no frame for the gateway: a pong, or part of a large message.
    Heard { connection: ConnectionId },
    /// It broke the WebSocket rules, say with a frame that is too large, and should be told.
    Violation {
        connection: ConnectionId,
        error: Error,
    },
    /// Its socket stopped taking bytes, or has taken all that was queued.
    Backlogged {
        connection: ConnectionId,
        backlogged: bool,
    },
    /// Its socket closed.
    Closed { connection: ConnectionId },
    /// An HTTP request arrived. It gets exactly one [`Effect::Respond`](crate::Effect::Respond),
    /// [`Effect::Found`](crate::Effect::Found) or [`Effect::Redirect`](crate::Effect::Redirect).
    Request {
        id: RequestId,
        request: Box<Request>,
    },
    /// Another actor of this node has something to say about one world.
    Local(WorldId, ToGateway),
}

/// An HTTP request.
#[derive(Clone, Debug)]
pub struct Request {
    /// The world's name. `Guest` and `Health` ignore it.
    pub world: String,
    /// The bearer token.
    pub token: Option<String>,
    /// Where it comes from, unless that is a proxy which speaks for many.
    pub address: Option<IpAddr>,
    /// What is wanted.
    pub kind: RequestKind,
}

/// What an HTTP request can ask for, with the JSON that answers it.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum RequestKind {
    /// `{"position", "value"}`, or `ReducerFailed` with the reducer's message.
    Call {
        reducer: String,
        arguments: serde_json::Value,
        key: Option<String>,
    },
    /// Is answered with rows. The arguments are for `$1`, `$2` and so on.
    Sql {
        sql: String,
        arguments: Vec<String>,
        freshness: Freshness,
    },
    /// The [`Outline`](crate::Outline) of such a query.
    Outline { sql: String },
    /// `{"role", "epoch", "position", "hash", "receipts_hash", "node", "primary", "votes",
    /// "revision", "newest_revision", "serving", "refusal", "stopped_at", "stop", "overloaded",
    /// "refused"}`
    /// for this node's copy, and for the owner `"throttled"`, `"archive"`, `"used_bytes"` and
    /// `"quota_bytes"`.
    Status,
    /// `{"tables": [{"name", "columns"}], "reducers": [{"name", "parameters", "returns"}]}`.
    Schema,
    /// Creates the world if it is new. [`Until`](super::Until) has the answers.
    Publish(Publication),
    /// Takes a step of a restore, and creates the world if it is new. `{"position", "value": null}`.
    Restore {
        step: Restoration,
        key: Option<String>,
    },
    /// Writes rows into a table. `{"position", "value": null}`.
    Import {
        table: String,
        rows: Vec<serde_json::Value>,
        is_whole: bool,
        key: Option<String>,
    },
    /// `{"position", "lines": [{"position", "time", "level", "reducer", "message"}]}`.
    Logs { after: Position },
    /// Makes another copy the primary. `{"epoch", "primary"}` once one is.
    Failover,
    /// Gives the world a quota of its own, or takes that away. `{"position"}`.
    SetQuota { bytes: Option<u64> },
    /// `{"identity", "token"}` for a new player. Needs no token.
    Guest,
    /// `{"node"}` if this node serves the directory. Needs no token.
    Health,
    /// About nodes, worlds and copies.
    Fleet(FleetRequest),
    /// About administrators' tokens. It ignores the request's world.
    Tokens(TokenRequest),
    /// About machines and data that are gone.
    Recover(RecoveryRequest),
}

/// What the owner can tell one node about a loss, even while the directory is down. The answer is
/// `{"worlds", "nodes": [{"id", "name", "url"}]}`: the worlds that it concerns there, and whom else to tell.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum RecoveryRequest {
    /// The machine with this name is gone for good. Its id is for a node that has not heard of it.
    Lost { name: String, id: Option<NodeId> },
    /// The request's world, or every one if it names none, is to go on without the writes that it may lack.
    AcceptLoss,
}

/// What the owner can ask about administrators' tokens.
#[derive(Clone, Debug)]
pub enum TokenRequest {
    /// `{"tokens": [{"name", "identity", "worlds", "write"}]}`.
    List,
    /// `{"name", "identity", "token"}`.
    Issue(Grant),
    /// Ends the one with this name, and answers as `List` does.
    Revoke(String),
}

/// What the owner can ask of the directory. Nodes are given by name.
#[derive(Clone, Debug)]
pub enum FleetRequest {
    /// `{"nodes": [{"id", "name", "url", "peer", "duty", "zone", "up", "draining", "directory",
    /// "revision", "copies", "votes", "memory_bytes", "used_bytes", "work_us_per_s"}]}`.
    Nodes,
    /// Lists a node, and answers as `Nodes` does.
    Join(Newcomer),
    /// Has a node emptied, or calls that off, and answers as `Nodes` does.
    Drain(String, bool),
    /// Removes a node that has no votes, and answers as `Nodes` does.
    Retire(String),
    /// `{"worlds": [{"id", "name", "voters", "joining", "read_copies", "bytes", "work_us_per_s"}]}`.
    /// This and those above ignore the request's world.
    Worlds,
    /// Creates the world if it is new, and answers with its part of `Worlds`.
    CreateWorld,
    /// `{"deleted"}`.
    DeleteWorld,
    /// `{"copies": [{"node", "url", "votes", "ready"}]}`.
    Copies,
    /// Gives a node a read copy, and answers as `Copies` does.
    AddCopy(String),
    /// Takes it away, and answers as `Copies` does.
    RemoveCopy(String),
}

/// From the replicator, an executor or a job.
pub enum ToGateway {
    /// The directory has changed.
    Listed(Listing),
    /// The copy's standing has changed.
    Status(Status),
    /// The copy has a new state or its first module, and every feed has ended.
    Catalog(Edition, Arc<Catalog>),
    /// The world's latest upgrade has moved on.
    Upgrade(Arc<Standing>),
    /// The world has switched to a new module.
    Switched(Arc<Switch>),
    /// The world has moved on.
    Advanced(Arc<Advance>),
    /// The result of something that the gateway asked for.
    Done(Ticket, Done),
}

/// What a run of transactions did, for every gateway to share.
pub struct Advance {
    pub(crate) position: Position,
    /// When the first of the transactions was handed to the executor.
    pub(crate) waiting_since: Moment,
    pub(crate) changes: FeedChanges,
    /// Only those for this process.
    pub(crate) notices: Vec<Notice>,
}

/// The result of something that a gateway asked for.
pub enum Done {
    Synced,
    Admitted(Result<(), Error>),
    Compiled(Result<Arc<Module>, Error>),
    /// The query was planned under a schema that has gone.
    Outdated,
    Queried(Result<Rows, Error>),
    Watching(Result<Watching, Error>),
    Inspected(Position, Hashes, Room),
    Logs(Position, Vec<LogLine>),
    LossNoted(Result<Vec<WorldId>, Error>),
}

/// Feeds that are open, with the operations that bring each to `position`.
pub struct Watching {
    pub(crate) position: Position,
    pub(crate) edition: Edition,
    pub(crate) viewer: Identity,
    pub(crate) resumed: bool,
    pub(crate) feeds: Vec<(FeedId, Bytes)>,
}
