//! What can happen to a view actor.

#![allow(
    missing_docs,
    reason = "most fields of a message are what their types say"
)]

use std::sync::Arc;
use std::time::Duration;

use reprise_limits::Principal;
use reprise_query::{Catalog, ChangeLog, FeedId, LiveQuery, Passage};
use reprise_store::Tables;
use reprise_types::protocol::HeldRows;
use reprise_types::{Bytes, Error, Moment, Position, SessionId};
use reprise_world::Notice;

use crate::{
    CatalogVersion, Dated, GatewayId, LaneId, Purpose, ReadLimiter, Recipient, StateGeneration,
    Ticket, ToGateway,
};

/// An event for a view actor.
pub enum ViewEvent {
    /// News of one of the copy's states, from the executor or one of its jobs.
    Executor(StateGeneration, FromExecutor),
    /// A gateway wants something, or one of its own jobs has ended.
    Local(ToViews),
}

/// What an executor says, in the order of the log.
pub enum FromExecutor {
    /// The state has a module: its first, or the next.
    Published(Arc<Published>),
    /// It has run some entries.
    Ran(Ran),
    /// The tables as they are at this point, for the mirror to be checked against and to start from.
    Tables(Tables),
    /// The next entry says that some copy has been found wrong.
    InvalidateViews,
    /// For a gateway, once it has had everything before.
    Forward(GatewayId, ToGateway),
    /// To be answered at once, so that the executor knows that everything before has been handled.
    Ping,
    /// An audit begins, of the feeds too. It is all that a world which has fallen quiet has to age its history by.
    Audited { world_bytes: usize },
    /// The state has been given up.
    Retired,
}

/// A world as it is just after a module became live.
pub struct Published {
    pub catalog_version: CatalogVersion,
    pub at: Dated,
    pub catalog: Arc<Catalog>,
    pub tables: Tables,
    /// How feeds carry over, if it was an upgrade. Otherwise they all end.
    pub passage: Option<Arc<Passage>>,
    pub read_limiter: ReadLimiter,
}

/// What some entries did.
pub struct Ran {
    /// The same for every view actor.
    pub changes: Arc<ChangeLog>,
    /// Only those for this one's gateways.
    pub notices: Vec<Notice>,
    pub at: Dated,
    /// When the first of the entries was handed to the executor.
    pub waiting_since: Moment,
    /// How much of the time since then went on running them.
    pub ran_for: Duration,
    /// The size of the world's rows.
    pub world_bytes: usize,
    /// See [`Tables::undone_bytes`].
    pub undone_bytes: usize,
}

/// From a gateway or a job.
pub enum ToViews {
    /// Opens feeds and reads their first rows.
    Watch(Watch),
    /// A connection has made a call, whose reply will wait for the view that it is resuming.
    Hurry(Ticket),
    /// From the view actor itself: it may go on with the `Watch`es that it has put off.
    NextLap,
    /// From the view actor itself: it may go on checking its feeds.
    AuditMore,
    /// A job has read the first rows for a `Watch`.
    Loaded {
        ticket: Ticket,
        catalog_version: CatalogVersion,
        rows: Result<FirstRows, Unloaded>,
    },
    /// A job has worked out what some views had missed.
    Resumed {
        catalog_version: CatalogVersion,
        views: Vec<(Ticket, Missed)>,
    },
    /// Runs queries that have a rate.
    Sample(crate::SampleRound),
    /// A job has done that. It is passed on from here, unless the state that it read has ended.
    Sampled(crate::Samples),
    /// A job has carried out a round of this lane.
    RoundEnded(LaneId),
    /// A gateway has written out a lane's round, and has time for the next.
    RoundWritten(LaneId, GatewayId),
    /// A gateway takes longer to pass changes on than the world takes to make them.
    GatewayFull,
    /// Gives back feeds that a `Watch` opened.
    Release {
        ticket: Ticket,
        catalog_version: CatalogVersion,
        lane: LaneId,
        feeds: Vec<FeedId>,
    },
}

/// Queries that a connection wants to add to its view.
pub struct Watch {
    pub ticket: Ticket,
    pub catalog_version: CatalogVersion,
    pub viewer: Principal,
    pub session: SessionId,
    pub recipient: Recipient,
    pub queries: Arc<[LiveQuery]>,
    pub resume_from: Option<Position>,
    pub held: Option<HeldRows>,
    pub purpose: Purpose,
    /// Whether a call's reply is waiting for it.
    pub holds_replies: bool,
}

/// What loading a view's queries found.
pub struct FirstRows {
    /// For each query, as operations.
    pub rows: Vec<Bytes>,
    /// The places, in order, of those whose rows are left out, since the client's hash shows that it has them.
    pub kept: Vec<usize>,
    /// Whether its queries of events have all those since the position that the client asked to resume from.
    pub has_events: bool,
}

/// Why a view's rows were not loaded.
pub struct Unloaded {
    pub error: Error,
    /// The place of the query that is at fault, if one is.
    pub culprit: Option<usize>,
}

impl From<Error> for Unloaded {
    fn from(error: Error) -> Self {
        let culprit = None;
        Self { error, culprit }
    }
}

/// For each of a view's queries, the operations that it has missed. `None` if it must be reloaded.
pub type Missed = Option<Vec<Bytes>>;
