//! What can happen to a gateway.

#![allow(
    missing_docs,
    reason = "most fields of a message are what their types say"
)]

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use reprise_query::{Catalog, FeedChanges, FeedId, Passage};
use reprise_sandbox::Module;
use reprise_types::protocol::Rows;
use reprise_types::upgrade::Standing;
use reprise_types::{Bytes, Error, LogLine, Moment, NodeId, Position, RequestId, WorldId};
use reprise_world::{Hashes, Notice, QuotaUsage};
use serde::{Deserialize, Serialize};

use crate::{
    CatalogVersion, ConnectionId, Dated, DirectorySnapshot, LaneChange, LaneId, Request,
    StateGeneration, Status, Ticket,
};

/// An event for a gateway.
pub enum GatewayEvent {
    /// A client opened a WebSocket to the named world.
    Opened {
        connection: ConnectionId,
        world: String,
        /// As in a [`Request`].
        address: Option<IpAddr>,
        /// The [minor version](reprise_types::protocol::MINOR) that it gave, or 0.
        minor: u32,
    },
    /// It sent a binary frame.
    Frame {
        connection: ConnectionId,
        bytes: Bytes,
    },
    /// It sent bytes that make no frame for the gateway, such as part of a large message.
    Heard { connection: ConnectionId },
    /// It answered a WebSocket ping, and so has read all that was sent before that.
    Pong { connection: ConnectionId },
    /// It broke the WebSocket rules, say with a frame that is too large, and should be told.
    Violation {
        connection: ConnectionId,
        error: Error,
    },
    /// Its socket is still full, but has taken more of what was queued.
    Draining { connection: ConnectionId },
    /// Its socket stopped taking bytes, or has taken all that was queued.
    Backlogged {
        connection: ConnectionId,
        backlogged: bool,
    },
    /// Its socket closed.
    Closed { connection: ConnectionId },
    /// An HTTP request arrived. It gets exactly one [`Effect::Respond`](crate::Effect::Respond),
    /// [`Effect::Found`](crate::Effect::Found), [`Effect::Returned`](crate::Effect::Returned) or
    /// [`Effect::Redirect`](crate::Effect::Redirect).
    Request {
        id: RequestId,
        request: Box<Request>,
    },
    /// Its client has hung up. The answer is still given, to no one.
    Abandoned { id: RequestId },
    /// Another actor of this node has something to say about one world.
    Local(WorldId, ToGateway),
}

/// From the replicator, a view actor or a job. An executor speaks through a view actor.
pub enum ToGateway {
    /// The directory has changed.
    Listed(DirectorySnapshot),
    /// This state of the directory has been given up. The directory snapshot is the last that a majority confirmed.
    Withdrawn(StateGeneration, DirectorySnapshot),
    /// Some copy has been found wrong, so a view that was resumed here may have wrong rows.
    InvalidateViews,
    /// These feeds have given way to others, and get no more changes.
    Displaced(LaneId, Vec<FeedId>),
    /// This node's link to a peer has come up, or gone down. It is sent as news of the directory.
    Link(NodeId, bool),
    /// Answers a [`Sample`](crate::ToViews::Sample).
    Sampled(Box<crate::Samples>),
    /// The copy's standing has changed.
    Status(Status),
    /// The copy has a new state or its first module, and every feed has ended.
    Catalog(CatalogVersion, Arc<Catalog>),
    /// The world's latest upgrade has moved on.
    Upgrade(Arc<Standing>),
    /// Another node has room for some of the world's players. The gateways count down together how
    /// many more may be asked.
    Invited(Arc<Invited>),
    /// The world has switched to a new module.
    Switched(Arc<Switch>),
    /// The world has moved on.
    Advanced(Arc<Advance>),
    /// A lane has moved on. Its next round waits for [`RoundWritten`](crate::ToViews::RoundWritten).
    Round(Arc<LaneRound>),
    /// This connection is to take no more changes from its lane, and to release its feeds there.
    LeftLane(Ticket),
    /// A connection's view goes on in another lane.
    JoinedLane(Box<LaneChange>),
    /// The view actor has no timer, and asks to be sent some mail at this time.
    WakeViewsAt(Moment),
    /// What the gateway proposed before this moment has been executed here, or lost.
    Traced(Moment),
    /// The result of something that the gateway asked for.
    Done(Ticket, Done),
}

/// A copy's request for some of a peer's players.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Invitation {
    pub players: usize,
    /// How many it takes the peer to have, so that each gateway there can work out its part.
    pub out_of: usize,
}

/// An invitation, for all of a node's gateways to pass on.
pub struct Invited {
    pub to: NodeId,
    pub invitation: Invitation,
    /// How long a player who has moved before must have been here.
    pub least_stay: Duration,
    /// How many have yet to be invited.
    pub left: AtomicUsize,
}

/// What a run of transactions did, for every gateway to share.
pub struct Advance {
    pub at: Dated,
    /// When the first of the transactions was handed to the executor.
    pub waiting_since: Moment,
    /// How much of the time since then went on running them.
    pub ran_for: Duration,
    pub changes: FeedChanges,
    /// Only those for this process.
    pub notices: Vec<Notice>,
}

/// The result of something that a gateway asked for.
pub enum Done {
    /// Which state is up to date.
    Synced(StateGeneration),
    Admitted(Result<(), Error>),
    Compiled(Result<Arc<Module>, Error>),
    /// The query was planned under a schema that has gone, or the read was meant for another state.
    Outdated,
    Queried(Result<Rows, Error>),
    Watching(Result<Watching, Error>),
    /// In place of that: the rows do not allow for the view's query at this place.
    Spoilt(usize, Error),
    /// The number is that of the clients on all nodes.
    Inspected(Position, Hashes, QuotaUsage, usize),
    Logs(LogPage),
    FailedTimers(Box<FailedTimersPage>),
    Outside(
        Position,
        std::sync::Arc<reprise_world::outside::Outside>,
        Box<[reprise_types::input::Ancestor]>,
    ),
    Surveyed(Box<crate::survey::Inventory>),
    /// The leap of the calendar that had been withheld.
    ClockAccepted(Result<Duration, Error>),
    Founded(Result<(), Error>),
    LossNoted(Result<Vec<WorldId>, Error>),
    /// With a position that no copy has passed, if the world has ended.
    Ending(crate::Ending, Position),
    /// How near its copies are to abandoning it.
    Abandoning(crate::Ending),
    /// The world has committed an entry.
    Started,
    /// It is a match, and has no room for its template's rows.
    Unfillable,
}

/// Feeds that are open, with the operations that bring each to one position.
pub struct Watching {
    pub at: Dated,
    /// When the rows were read, which a job may have done earlier. Those of a query with `EVERY` are still so.
    pub read_at: Position,
    pub catalog_version: CatalogVersion,
    pub lane: LaneId,
    pub resumed: bool,
    /// If it is not resumed, see [`FirstRows::kept`](crate::FirstRows::kept).
    pub kept: Vec<usize>,
    pub has_every_event: bool,
    pub feeds: Vec<(FeedId, Bytes)>,
}

/// What an upgrade did to a copy's feeds. The gateways have had every change from before it.
pub struct Switch {
    pub catalog_version: CatalogVersion,
    pub position: Position,
    pub catalog: Arc<Catalog>,
    pub passage: Arc<Passage>,
    /// The feeds that could not be carried over, in order. They are silent until they are released.
    pub ended: Vec<(LaneId, FeedId)>,
}

/// Some of a world's failed timers.
pub struct FailedTimersPage {
    /// Where the world stood.
    pub position: Position,
    /// How many it keeps in all.
    pub count: u64,
    /// How many it has ever had to discard.
    pub discarded: u64,
    /// From the oldest on.
    pub timers: Vec<reprise_world::KeptTimer>,
}

/// What the changes since a lane's last round did to its feeds.
pub struct LaneRound {
    pub lane: LaneId,
    pub at: Dated,
    pub changes: FeedChanges,
    /// When the first of the changes was handed to the executor.
    pub waiting_since: Moment,
    /// Whether there is too little time for sending, so that the lane's watchers are to get fewer updates.
    pub is_paced: bool,
}

/// Some of a module's log. The copy has run what lies after `since` and up to `position`, and can have no other lines.
#[derive(Debug, Serialize)]
pub struct LogPage {
    pub since: Position,
    /// Up to here some of the lines that were asked for have gone.
    pub dropped: Option<Position>,
    pub position: Position,
    pub lines: Vec<LogLine>,
}
