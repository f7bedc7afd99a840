//! What can happen to the replicator.

#![allow(
    missing_docs,
    reason = "most fields of a message are what their types say"
)]

use std::sync::Arc;

use reprise_types::input::Attestation;
use reprise_types::membership::EntryId;
use reprise_types::upgrade::Standing;
use reprise_types::whereabouts::Place;
use reprise_types::{
    BootId, DiskId, Guarded, LogIndex, NodeId, Position, Revision, Timestamp, WorldId,
};
use reprise_world::Candidate;
use reprise_world::outside::Outside;

use crate::{
    CatalogVersion, DirectorySnapshot, DisconnectCosts, Divergence, Proposal, StateGeneration,
    Ticket, Timings,
};

/// An event for the replicator.
pub enum ReplicatorEvent {
    /// A peer sent this with [`Effect::SendPeer`](crate::Effect::SendPeer).
    Peer(Vec<u8>),
    /// More of a peer's next message has come. Its pings wait behind that.
    PeerSending(NodeId),
    /// The same, from one that has proved only that it is this confined reader.
    Reader(NodeId, Vec<u8>),
    /// A peer's connection was reset or refused, so there is no need to wait for its silence.
    PeerClosed(NodeId),
    /// What came of a [knock](crate::Effect::Knock).
    Knocked {
        /// Whose machine it was for.
        peer: NodeId,
        /// Whether a connection was accepted or refused.
        is_answered: bool,
    },
    /// The log is durable through this write.
    Flushed {
        /// As in [`Effect::WriteLog`](crate::Effect::WriteLog).
        write: u64,
    },
    /// The log has no room. The shell keeps trying, and reports `Flushed` when it succeeds.
    DiskFull,
    /// The process is about to exit: pass every world and client on, then report
    /// [`Drained`](crate::Report::Drained).
    HandOver,
    /// The clients have gone: leave a note with a peer if that would help, then report
    /// [`Exiting`](crate::Report::Exiting).
    Stop {
        /// Whether the mark is unlikely to be there at the next start.
        expects_reboot: bool,
    },
    /// A world's executor panicked and has been dropped, or a job that was vital to it panicked.
    Panicked {
        /// Whose.
        world: WorldId,
        /// The panic's message.
        reason: String,
        /// What [`whereabouts`](reprise_types::whereabouts) said that the thread was executing.
        place: Option<Place>,
    },
    /// Another actor of this node has something to say about one world.
    Local(WorldId, ToReplicator),
}

/// From a gateway or an executor.
pub enum ToReplicator {
    /// Logs these, or loses them.
    Propose(Vec<Proposal>),
    /// Gives this moment back to a gateway once all that it has proposed so far has been executed here, or lost.
    Trace(crate::GatewayId, reprise_types::Moment),
    /// Tells the ticket's gateway when this copy has executed all that was committed before now.
    Sync(Ticket),
    /// A client has made a request of a match, which may need nothing else of the replicator.
    Use,
    /// A player has been told to come back after so long, and a match must not expire meanwhile.
    Awaited(std::time::Duration),
    /// The world's changes keep reaching a gateway late.
    Slow,
    /// They have lately waited at least this long between their commit and a gateway.
    StandingWait(std::time::Duration),
    /// Makes another copy the primary, if this one is.
    Failover,
    /// The executor has caught up with some of what it was given.
    Executed(Box<Progress>),
    /// The executor has given up its state.
    Faulted(StateGeneration, Box<Fault>),
    /// A view actor's rows have failed their audit, in this way.
    Corrupted(StateGeneration, String),
    /// From another world on this node.
    Outside(crate::Mail),
    /// A job has a result for the copy.
    Wake,
    /// An operator says that something is gone for good.
    Loss(Ticket, Loss),
    /// Asks the world's voters whether it has started. Only a yes is answered, to the ticket's gateway.
    AwaitStart(Ticket),
    /// A step in deleting the world, wherever its copies are. Any answer goes to the ticket's gateway.
    End {
        ticket: Ticket,
        request: EndRequest,
        /// How far the world is known to have come. The directory is told this if the world is abandoned.
        reach: Position,
    },
    /// Asks the world's primary, wherever that is, to complete its archive and say how far that goes.
    AwaitArchive(Ticket),
    /// An operator is deleting a world, which must be logged even if the disks are full.
    Deleting,
    /// The directory has changed.
    Listed(DirectorySnapshot),
    /// An operator asks what this node holds.
    Survey(Ticket),
    /// An operator says that it is about this time, and that this node's calendar is right if it agrees.
    AcceptClock(Ticket, Timestamp),
    /// The operator's order to found the cluster.
    Init { ticket: Ticket, replace: bool },
}

/// What a node that is deleting a world asks of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndRequest {
    /// Asks the primary to get ready, and to say how near the world is to its end.
    Prepare,
    /// Orders the primary to log the end, unless the world has something to deliver.
    Order,
    /// Orders the primary to log the end, and to give up whatever the world has yet to deliver.
    Force,
    /// Orders the primary to log the end, only if the world is at this position and runs no reducer.
    OrderIfIdle(Position),
    /// Asks every copy of a world that cannot log its end to take no more part in it. It is answered at once.
    Abandon {
        /// Whether they are to do so, and not only to say that they would. Once enough have, the
        /// directory is told to delete the world.
        is_order: bool,
    },
}

/// How far an executor has come, and what the primary should log on the world's behalf.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    pub generation: StateGeneration,
    pub index: LogIndex,
    pub position: Position,
    pub revision: Revision,
    /// The latest that the world has begun.
    pub era: u64,
    pub time: Guarded<Timestamp>,
    pub next_timer: Option<Timestamp>,
    /// How long after that it may fire, on a node that is batching.
    pub timer_slack: std::time::Duration,
    /// The next of the background timers, which `next_timer` leaves out.
    pub next_background: Option<Timestamp>,
    pub next_expiry: Option<Timestamp>,
    pub service_marks: u64,
    /// The inputs after this position have only aged or dropped receipts.
    pub last_use: Position,
    /// By those marks, the world has served for a receipt's lifetime since then.
    pub served_since: Option<Timestamp>,
    pub default_quota_bytes: Option<u64>,
    pub cap_bytes: Option<u64>,
    pub catalog_version: CatalogVersion,
    /// Of the inputs since the last report.
    pub timings: Timings,
    /// The costly runs of `disconnect` among those inputs.
    pub departures: DisconnectCosts,
    /// The processes that have sessions attached, and how many.
    pub processes: Vec<(NodeId, BootId, usize)>,
    /// Its long queries, whose answers would be lost with its state.
    pub queries: crate::ReadJobs,
    /// Whether some player without a connection has yet to be seen to leave.
    pub has_departures: bool,
    /// The upgrade that is under way.
    pub upgrade: Option<(Arc<Standing>, Candidate)>,
    pub effort: Effort,
    /// How much of its quota the world has used.
    pub bytes: u64,
    /// The memory that its module declares.
    pub declared_memory_bytes: u64,
    /// What it gives back if the node is short: as much of that as calls have used, and older lines of the module's log.
    pub spare_memory_bytes: u64,
    /// What it holds that neither its quota nor its weight counts: failed timers, and a large module with its constants.
    pub unweighed_bytes: u64,
    /// How much of that is failed timers.
    pub failed_timer_bytes: u64,
    /// What an upgrade holds beside that.
    pub draft_bytes: u64,
    pub is_upgrade_short_of_room: bool,
    /// What its indexes of visible rows would take if no row were hidden, if it has any. No quota counts them.
    pub partial_index_reserve: Option<u64>,
    /// The same for those that an upgrade is making beside them.
    pub draft_partial_index_reserve: u64,
    /// What its keyed receipts weigh, and what they may come to.
    pub receipt_bytes: u64,
    pub receipt_limit_bytes: u64,
    /// About how much of them is the parts of each administrator's imports.
    pub staged_bytes: Vec<(reprise_types::Identity, u64)>,
    /// Whether it has rules, and so is neither empty nor half restored.
    pub is_published: bool,
    pub is_paused: bool,
    /// Whether its module has anything to do with messages, HTTP calls or webhooks.
    pub can_reach_outside: bool,
    pub checks: CheckProgress,
    /// It gives the budgets of the messages that come. Every report has one.
    pub schema: Option<Arc<reprise_types::Schema>>,
    /// Its outbox, inboxes and settings.
    pub outside: Arc<Outside>,
    /// What the directory said when a majority last had its hashes.
    pub agreed_directory: Option<DirectorySnapshot>,
}

impl Progress {
    /// Whether the world has something to deliver, or an outcome to hear of. A held outbox has not.
    pub fn has_outbox(&self) -> bool {
        self.outside.outbox.waiting() > 0 && !self.outside.is_held
    }

    /// Whether a majority has borne out what became of every message that the world has taken.
    pub fn are_inboxes_agreed(&self) -> bool {
        let agreed = self.checks.agreed_outside.as_ref();
        let received = agreed.map_or(self.checks.proven_received, |it| it.totals.received);
        self.outside.totals.received == received
    }

    /// Whether a message, a call or a receipt waits for a majority to attest the world's hashes.
    pub fn awaits_agreement(&self) -> bool {
        self.outside.news()
            > self
                .checks
                .agreed_outside
                .as_ref()
                .map_or(0, |it| it.news())
    }
}

/// What it would take to replay all that a state has run since it was loaded.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// An estimate from the count of transactions, and the metered work of the costly ones.
    pub replay_us: u64,
    /// What running them took on this node.
    pub measured: std::time::Duration,
    pub log_bytes: u64,
    /// The reducers' own nominal time, of which `replay_us` counts only the costly.
    pub work_us: u64,
}

/// Why a state cannot be trusted or cannot go on.
pub struct Fault {
    pub reason: String,
    /// The fault lies at or before this entry.
    pub through: LogIndex,
    /// What could not be executed, if that is the fault.
    pub place: Option<Place>,
    pub divergence: Option<Box<Divergence>>,
    /// The one that the world has gone on to, if the fault is that this node cannot run it.
    pub unknown_revision: Option<Revision>,
}

/// What the replicator needs to know of the checks.
#[derive(Clone, Debug, Default)]
pub struct CheckProgress {
    /// Where the latest round was.
    pub checked: Option<Position>,
    pub agreed: Option<Position>,
    /// The world's dealings with the outside as they were there, if it has had any.
    pub agreed_outside: Option<Arc<Outside>>,
    /// The entry of that round.
    pub agreed_round: LogIndex,
    /// How many messages it had taken in the snapshot that this copy began from, if a majority had borne that out.
    pub proven_received: u64,
    /// What [`Outside::news`] was at the latest round.
    pub checked_news: u64,
    /// Ours for each round that had news for the outside, and has no majority yet. Each has the number of
    /// the latest request that the world had made by then.
    pub urgent: Vec<(Attestation, u64)>,
    /// Ours for the latest round, until it is in the log.
    pub owed: Option<Attestation>,
    /// Another copy has other hashes, and there is no majority to say who is right.
    pub is_disputed: bool,
    /// Some copy has attested other hashes than ours, and no doubt has been logged since.
    pub is_invalidation_owed: bool,
    /// The last entry that held a doubt.
    pub doubted: LogIndex,
    /// Every other voter has the log up to here.
    pub held_by_all: LogIndex,
}

/// An operator's word, as a gateway passes it on.
pub enum Loss {
    /// This machine is gone for good, unless it has a disk other than those that the operator knows of.
    Node(NodeId, Option<Vec<DiskId>>),
    /// This world is to go on from this copy, if its log ends here, even if it lacks acknowledged entries.
    Accepted(WorldId, EntryId, crate::survey::Horizon),
    /// The archive has this entry of this world, which must not go on without it until a loss is accepted.
    Archived(WorldId, EntryId),
    /// This copy, if its log ends here and cannot be run, is to keep only the part that can.
    CutBack(WorldId, EntryId),
    /// Whether this world is to be fenced, so that it can be rewound.
    Fence(WorldId, bool),
}
