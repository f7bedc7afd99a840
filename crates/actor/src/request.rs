//! What can be asked over HTTP.

use std::net::IpAddr;

use reprise_auth::Need;
use reprise_directory::{Grant, Newcomer, Place, Template};
use reprise_types::failed_timers::TimerOrder;
use reprise_types::input::{Restoration, Staging};
use reprise_types::membership::EntryId;
use reprise_types::protocol::Freshness;
use reprise_types::{Bytes, DiskId, Identity, NodeId, Position, Timestamp, WorldId, WorldNonce};

/// An HTTP request.
#[derive(Clone, Debug)]
pub struct Request {
    /// The world's name. `Guest` and `Health` ignore it.
    pub world: String,
    /// Which of the worlds that have had the name it means, if it says.
    pub nonce: Option<WorldNonce>,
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
        /// The text of a JSON object, as it arrived.
        arguments: Bytes,
        key: Option<String>,
    },
    /// Is answered with rows. The arguments are for `$1`, `$2` and so on.
    Sql {
        sql: String,
        arguments: Vec<reprise_query::Argument>,
        freshness: Freshness,
    },
    /// An administrator's `INSERT`, `UPDATE` and `DELETE`, as one transaction. `{"position", "rows": [], "affected"}`,
    /// with a number of rows for each statement.
    Write {
        sql: String,
        /// Which parts of the text are run, and with what. With none, all of it is run once.
        arguments: Vec<reprise_query::Execution>,
        key: Option<String>,
    },
    /// The [`Outline`](reprise_query::Outline) of such a query, with any types that are declared for its arguments.
    Outline {
        sql: String,
        declared: Vec<Option<reprise_query::SqlType>>,
    },
    /// `{"nonce", "role", "epoch", "position", "hash", "receipts_hash", "node", "primary", "votes",
    /// "revision", "newest_revision", "serving", "refusal", "stopped_at", "stop", "overloaded",
    /// "refused"}`
    /// for this node's copy, and for the owner `"throttled"`, `"archive"`, `"used_bytes"` and
    /// `"quota_bytes"`.
    Status,
    /// `{"tables": [{"name", "columns"}], "reducers": [{"name", "parameters", "returns"}]}`.
    Schema,
    /// Creates the world if it is new. [`Until`] has the answers.
    Publish(Publication),
    /// Takes a step of a restore, and creates the world if it is new. `{"position", "value": null}`.
    Restore {
        step: Restoration,
        key: Option<String>,
    },
    /// Writes rows into a table. `{"position", "value": null, "counts": {"added", "changed", "unchanged", "deleted"}}`.
    Import {
        table: String,
        /// The text of JSON objects, as it arrived.
        rows: Bytes,
        options: ImportOptions,
        /// If it comes in parts: which import, and which step of it.
        staged: Option<(u128, Staging)>,
        key: Option<String>,
    },
    /// `{"position", "lines": [{"position", "time", "level", "reducer", "message"}]}`.
    Logs { after: Position },
    /// A page of the world's failed timers, from the oldest on: `{"position", "count", "discarded",
    /// "timers": [{"id", "time", "table", "reducer", "kind", "error", "obstacle", "row"}]}`.
    FailedTimers {
        table: Option<String>,
        after: Position,
    },
    /// Puts failed timers back, or drops them. `{"position", "value": {"done", "refused": [{"id", "reason"}]}}`.
    DisposeOfTimers {
        order: TimerOrder,
        key: Option<String>,
    },
    /// About the outbox, settings, secrets and webhooks.
    Outside {
        request: crate::OutsideRequest,
        key: Option<String>,
    },
    /// Makes another copy the primary. `{"epoch", "primary"}` once one is.
    Failover,
    /// Gives the world a quota of its own, or takes that away. `{"position"}`.
    SetQuota { bytes: Option<u64> },
    /// `{"identity", "token"}` for a new player. Needs no token.
    Guest,
    /// `{"node"}` if this node serves the directory. Needs no token.
    Health,
    /// `{}` if the token allows this, by a directory that is up to date. It is for what the shell does
    /// by itself.
    Permit(Need),
    /// About nodes, worlds and copies.
    Fleet(FleetRequest),
    /// About administrators' tokens. It ignores the request's world.
    Tokens(TokenRequest),
    /// About machines and data that are gone.
    Recover(RecoveryRequest),
    /// About the directory's record of restores.
    Restores(RestoreRequest),
}

/// What a restore asks, beside giving each world its state. Each run of one has a random number, which is `restore`.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum RestoreRequest {
    /// `{"generation", "pending": [{"name", "from", "nonce", "position"}], "ledger"}`, for the lines that the token is for.
    Ledger,
    /// `{"allowance"}`: what the caller's restores are held to.
    Allowance,
    /// `{}`, if the nodes have room for some worlds. Nothing is set aside.
    Room(reprise_directory::RoomRequest),
    /// Keeps one part of a record. `{}`.
    Stage {
        restore: u64,
        index: u32,
        bytes: Bytes,
    },
    /// Puts the record into effect that so many parts make up. `{"generation"}`.
    Commit { restore: u64, parts: u32 },
    /// `{"archived"}`, once the archive has the directory as it is now. That is false if the cluster has no archive.
    AwaitArchive,
    /// `{"archived"}`, once the archive has the request's world through this position.
    AwaitWorldArchive(reprise_types::Position),
    /// Fences the request's world. `{"fence", "index", "has_module"}`, once the archive has all of its log that can be run.
    Fence(u64),
    /// The same for a world that a rewind has already fenced in its own log. `{"fence"}`, without waiting for the archive.
    ForceFence(u64),
    /// Has a run's fences stand for longer. `{}`.
    RenewFences(u64),
    /// Lets those worlds go on. `{}`.
    LiftFences(u64),
    /// Frees the request's name, which is pending. `{"deleted"}`.
    DeletePending,
}

/// What the owner can tell one node about a loss, even while the directory is down. The answer is
/// `{"worlds", "nodes": [{"id", "name", "url"}]}`: the worlds that it concerns there, and whom else to tell.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum RecoveryRequest {
    /// The machine with this name is gone for good. An id comes before the name, which may have been used again.
    /// The id passes to a replacement too, so with `disks` it is refused if the node has been seen with another.
    Lost {
        name: String,
        id: Option<NodeId>,
        disks: Option<Vec<DiskId>>,
    },
    /// The founders, which are all empty, are to found the cluster. With `replace` they do so even if one
    /// remembers an earlier cluster. The answer is `{}`.
    Init { replace: bool },
    /// This node's [`Inventory`](crate::survey::Inventory).
    Survey,
    /// A survey has found this node's copy of this world to be the best, with a log that ends here. It is to
    /// go on without the writes that it may lack.
    AcceptLoss(WorldId, EntryId, crate::survey::Horizon),
    /// The archive has this entry of this world. The answer names the world if this node's copy lacks it, and has no
    /// primary. That copy then waits for the entry, or for a loss to be accepted.
    Archived(WorldId, EntryId),
    /// A survey has found that no one can run that copy's log. It is to keep only the part that can be run.
    CutBack(WorldId, EntryId),
    /// The request's world, if its primary has stopped at an input, is to be fenced. Or the fence is to be
    /// lifted. The answer names the world if this node knows it to be fenced.
    Fence(bool),
    /// It is about this time, so this node's calendar is right if it agrees. The answer is `{"leap_s"}`: by how
    /// much the calendar had leapt.
    AcceptClock(Timestamp),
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
    /// Lists a node, and answers as `Nodes` does. With the number of retirements that it knows of, a
    /// request that is held up cannot undo a later one.
    Join(Newcomer, Option<u64>),
    /// Has a node emptied, or calls that off, and answers as `Nodes` does.
    Drain(String, bool),
    /// Removes a node that has no votes, and answers as `Nodes` does.
    Retire(String),
    /// The same two by id, so that an order which is held up cannot reach a later node of the name.
    DrainById(NodeId, bool),
    /// See `DrainById`.
    RetireById(NodeId),
    /// `{"worlds": [{"id", "name", "nonce", "voters", "joining", "read_copies", "bytes", "work_us_per_s",
    /// "closed", "testers"}], "pending"}`. This and those above ignore the request's world.
    Worlds,
    /// Creates the world if it is new, and answers with its part of `Worlds`.
    CreateWorld,
    /// The same, where there is room for so many bytes of rows. It weighs at least that until it opens.
    CreateWorldFor(u64),
    /// The same, even on nodes that are full. It is for a world that takes the place of another.
    ForceWorld(u64),
    /// As either of those, but a world that it creates is closed to players.
    CreateClosedWorld {
        /// The rows that it is about to be given.
        bytes: u64,
        /// Whether to go ahead on nodes that are full.
        is_forced: bool,
    },
    /// Creates the world of a pending name, with the settings that its record gave it, and answers as `CreateWorld` does.
    Fill {
        /// The state that it is about to be given.
        source: Place,
        /// The rows of that.
        bytes: u64,
        /// Whether to go ahead on nodes that are full.
        is_forced: bool,
    },
    /// Closes the world to all players but these testers, or with `None` opens it. It answers with the
    /// world's part of `Worlds`.
    SetAccess(Option<Vec<Identity>>),
    /// Makes the world a template, or with `None` an ordinary world. It answers with the world's part of `Worlds`.
    SetTemplate(Option<Template>),
    /// Makes a match from the world, unless it has one with this key. `{"name", "nonce", "urls"}`, once that can be entered.
    CreateMatch(String),
    /// Makes a world that has been restored or rewound the match that it was. The world's description.
    AdoptMatch(reprise_types::settings::MatchTerms),
    /// `{"deleted"}`, once the world has ended in its own log and its archive is complete. If it is
    /// forced, that is only tried.
    DeleteWorld {
        /// Whether to go ahead without.
        is_forced: bool,
        /// Only if it ends at this position, and is paused or has no module. It is then never abandoned.
        idle_at: Option<Position>,
        /// The final receipts of a world that cannot give them itself, as a rewind has found them.
        receipts: Option<Bytes>,
    },
    /// `{"nonce", "departed", "closed", "testers", "copies": [{"node", "url", "votes", "ready"}]}`.
    Copies,
    /// Gives a node a read copy, and answers as `Copies` does.
    AddCopy(String),
    /// Takes it away, and answers as `Copies` does.
    RemoveCopy(String),
}

/// What an import may do to the rows that its table has.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// Whether the table's other rows are deleted.
    pub is_whole: bool,
    /// Whether that may leave it with none.
    pub may_empty: bool,
    /// Whether a row is written even if it has changed since it was exported.
    pub may_overwrite: bool,
    /// Whether it is a later piece of a file whose first piece found the table empty.
    pub was_empty: bool,
    /// Whether it is a piece of a file that has stamps in another.
    pub is_export: bool,
    /// The only columns to write, if not all.
    pub columns: Option<Vec<String>>,
}

/// A module for a world.
#[derive(Clone, Debug, Default)]
pub struct Publication {
    /// Its WebAssembly.
    pub module: Bytes,
    /// The largest budget that a reducer may declare, if that is to change.
    pub ceiling_us: Option<u32>,
    /// Each `table` and `table.column` whose data it may destroy, and a waiver for each declaration that it may
    /// leave unused.
    pub destroy: Vec<String>,
    /// Publishes with the same key run once between them, so a late retry cannot undo a later one.
    pub key: Option<String>,
    /// When to answer.
    pub until: Until,
}

/// How far a publish goes before it is answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Until {
    /// It changes nothing. `{"is_new", "steps": [{"text", "destroys", "breaks_clients", "breaks_players"}], "unused"}`.
    Planned,
    /// As `Live`, unless it is an upgrade: then `{"upgrade"}`, as in the world's status.
    Begun,
    /// `{"position", "value": null}`, once the module is the world's.
    #[default]
    Live,
}

impl RequestKind {
    /// `None` if anyone may ask.
    pub fn need(&self) -> Option<Need> {
        use FleetRequest::{
            AddCopy, Copies, CreateClosedWorld, CreateWorld, CreateWorldFor, DeleteWorld, Nodes,
            RemoveCopy, SetAccess, Worlds,
        };

        Some(match self {
            Self::Guest | Self::Health => return None,
            Self::Outside { request, .. } => match request {
                crate::OutsideRequest::Webhook(..) => return None,
                crate::OutsideRequest::Describe => Need::Inspect,
                crate::OutsideRequest::Order(_) | crate::OutsideRequest::SealedSecret(..) => {
                    Need::Manage
                }
            },
            Self::Permit(need) => *need,
            Self::Sql { .. } | Self::Outline { .. } | Self::Status | Self::Schema => Need::Look,
            Self::Call { .. } | Self::Fleet(FleetRequest::CreateMatch(_)) => Need::Act,
            Self::Logs { .. } | Self::FailedTimers { .. } | Self::Fleet(Copies) => Need::Inspect,
            Self::Publish { .. }
            | Self::Restore { .. }
            | Self::Import { .. }
            | Self::Write { .. }
            | Self::DisposeOfTimers { .. }
            | Self::Failover
            | Self::Restores(
                RestoreRequest::Fence(_)
                | RestoreRequest::AwaitWorldArchive(_)
                | RestoreRequest::DeletePending,
            )
            | Self::Fleet(
                CreateWorld
                | CreateWorldFor(_)
                | CreateClosedWorld {
                    is_forced: false, ..
                }
                | FleetRequest::Fill {
                    is_forced: false, ..
                }
                | SetAccess(_)
                | DeleteWorld { .. }
                | AddCopy(_)
                | RemoveCopy(_),
            ) => Need::Manage,
            Self::Fleet(Nodes | Worlds) => Need::Oversee,
            Self::Restores(RestoreRequest::ForceFence(_)) => Need::Own,
            Self::Restores(_) => Need::Administer,
            // Whoever can list a node can have clients sent to it, with their tokens.
            Self::Fleet(_) | Self::Tokens(_) | Self::Recover(_) => Need::Own,
            // It protects other worlds from this one's administrators.
            Self::SetQuota { .. } => Need::Own,
        })
    }
}
