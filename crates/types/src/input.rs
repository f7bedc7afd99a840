//! What the log holds: everything that can change a world, and nothing else.
//!
//! Any input may be lost on its way to the primary, or logged late or twice, so each is safe to
//! repeat, and whoever wants it repeats it until they hear the result. The order of variants and
//! fields is the log's format: add new variants last.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::failed_timers::{FailedTimer, TimerForm, TimerOrder};
use crate::membership::Configuration;
use crate::write::Write;
use crate::{
    BootId, Digest, Error, Field, Identity, LogIndex, Malformed, NodeId, Pledge, Position,
    Revision, Sequence, SessionId, Signature, TableId, Timestamp, seal, wire,
};

/// One log entry: inputs, with the time and the seed that the primary gave them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// A world's time is the latest of these so far, so it never goes back.
    pub time: Timestamp,
    /// With a transaction's position, or a call's session and sequence, decides its random numbers. No player ever sees it.
    pub seed: [u8; 16],
    /// What the copies say to each other, which follows the inputs. The world never sees these.
    pub checks: Vec<Check>,
    /// Run in order.
    pub inputs: Vec<Input>,
}

impl Batch {
    /// A batch with no checks.
    pub fn new(time: Timestamp, seed: [u8; 16], inputs: Vec<Input>) -> Self {
        let checks = Vec::new();
        Self {
            time,
            seed,
            checks,
            inputs,
        }
    }

    /// The batch in an entry's data, which must not be empty.
    pub fn from_entry(data: &[u8]) -> Result<Self, Malformed> {
        wire::decode(seal::contents(data))
    }

    /// An entry's checks, without the cost of decoding its inputs.
    pub fn peek_checks(data: &[u8]) -> Vec<Check> {
        let mut encoded = seal::contents(data);
        // Taking the seed through serde, a byte at a time, would be most of the cost.
        let rest = wire::take::<Timestamp>(&mut encoded)
            .ok()
            .and(encoded.get(16..));
        rest.and_then(|mut it| wire::take(&mut it).ok())
            .unwrap_or_default()
    }
}

/// A step in comparing the copies' hashes, in changing the voters, or in holding a world still.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Check {
    /// Each copy notes its hashes here.
    Round,
    /// One copy says what they were.
    Attest(Attestation),
    /// These are the voters from here on.
    Configuration(Box<Configuration>),
    /// No copy runs this entry, and so none catches up or serves, until a later one lifts the fence.
    Fence,
    /// Lifts it.
    Unfence,
    /// The world is being deleted. No copy ever runs this entry or any after it.
    End,
    /// As `Fence`, for the fence with this number that a restore has put in the directory. From revision 8.
    Hold(u64),
    /// Lifts that.
    Release,
}

impl Check {
    /// As a log entry of its own: a batch with no inputs, so that whatever reads a log can read this too.
    pub fn into_entry(self) -> Vec<u8> {
        let mut batch = Batch::new(Timestamp::default(), [0; 16], Vec::new());
        batch.checks.push(self);
        wire::encode(&batch)
    }
}

/// A copy's hashes at a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// Whose copy.
    pub node: NodeId,
    /// The entry that opened the round.
    pub round: LogIndex,
    /// The state hash.
    pub state: Digest,
    /// The hash of the sessions and receipts.
    pub receipts: Digest,
    /// The low bits of each table's hash, to say where a difference lies.
    pub tables: Vec<u32>,
}

/// Where an input came in, and so where its result is awaited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// The node.
    pub node: NodeId,
    /// The run of its process.
    pub boot: BootId,
    /// The connection or request, in terms that only that process needs to understand.
    pub ticket: u64,
}

/// Something for a world to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// A call in a session.
    Call(Call),
    /// A request outside any session.
    Keyed(Box<Keyed>),
    /// Opens a session, or moves one to a new connection.
    Attach(Box<Attach>),
    /// A session's connection has closed.
    Detach {
        /// Whose.
        session: SessionId,
        /// Which; if the session has moved on, nothing happens.
        attachment: u64,
        /// Whether the client said goodbye, so that there is no need to wait for it.
        for_good: bool,
    },
    /// A process is taken for dead: detaches every session that is attached to it.
    NodeLost {
        /// The node.
        node: NodeId,
        /// The run of its process.
        boot: BootId,
    },
    /// A [`TickExpiring`](Self::TickExpiring) with the batch's time, which fires background timers too.
    /// Nodes do not log it, but tools that drive a world without a primary do.
    Tick,
    /// Sets the quota, in bytes, that holds unless the world has one of its own.
    DefaultQuota(u64),
    /// A copy has compiled the module of an upgrade.
    Compiled {
        /// Where the upgrade began.
        upgrade: Position,
        /// Whose copy.
        node: NodeId,
    },
    /// Converts a slice of an upgrade's tables and, if that was the last, switches to its module.
    Upgrade {
        /// Where the upgrade began.
        upgrade: Position,
        /// The size of the slice, in nominal microseconds.
        budget_us: u32,
    },
    /// What each node that holds the world can run. Later inputs run under the newest revision that
    /// they all can, unless the world is beyond that already.
    Revise(Vec<Pledge>),
    /// Fires the ordinary timers that are due by the batch's time, and sees out the players whose grace is over
    /// by then. It also drops the receipts, and the abandoned sessions, whose expiry is no later than
    /// the time given, which the primary chooses by how long the world has served since they were made.
    TickExpiring(Timestamp),
    /// A connection closed before its node had heard what came of this claim. If the claim got it a
    /// session, that is detached.
    Abandon(Box<Attach>),
    /// The primary had no time for an input, and logged this in its place.
    Throttled(Box<Throttled>),
    /// Fires the background timers that are due by the batch's time.
    BackgroundTick,
    /// The primary's first input in a new world, or in a new era.
    Begin(Beginning),
    /// Some copy has been found wrong, and may have shown wrong rows. This changes nothing in the world,
    /// but no view from before it is built on any further.
    InvalidateViews,
    /// A node that holds the world is nearly full, so it may not grow beyond this size, whatever its
    /// quota. `None` lifts that. From revision 5.
    Cap(Option<u64>),
    /// A mark of service: the world had had this many, and has served for another
    /// [`MARKS_PER_LIFETIME`]th of a receipt's lifetime since the last. From revision 5.
    Served(u64),
    /// An [`Upgrade`](Self::Upgrade) that says how much memory the world's nodes have for it. From revision 5.
    UpgradeWithin {
        /// Where the upgrade began.
        upgrade: Position,
        /// The size of the slice, in nominal microseconds.
        budget_us: u32,
        /// What the trees that it makes beside the old ones may weigh. It fails if a step leaves them
        /// heavier, and the next still has too little. 0 is too little for any upgrade.
        room_bytes: u64,
    },
    /// The world's nodes can spare the memory for its keyed receipts to weigh this much in all, if they are
    /// small. With 0, they have only their usual room. From revision 5.
    ReceiptLimit(u64),
    /// A [`Keyed`](Self::Keyed) request whose key says that it was made at this time. From revision 6.
    Dated(Box<Keyed>, Timestamp),
    /// An [`Attach`](Self::Attach), with the packed `Option<Account>` that the game's `connect` takes. From revision 6.
    AttachAs(Box<Attach>, Bytes),
    /// The same for a [`Keyed`](Self::Keyed) request, which may be [`Dated`](Self::Dated). From revision 6.
    KeyedAs(Box<Keyed>, Option<Timestamp>, Bytes),
    /// News from beyond the world, or a step in delivering its outbox. From revision 6.
    Outside(Box<crate::outside::OutsideInput>),
    /// A [`Keyed`](Self::Keyed) request, which may be [`Dated`](Self::Dated), from a token whose number lacks the
    /// [bits of its name](Identity::TOKEN_NAME_BITS), with those bits. From revision 7.
    KeyedNamed(Box<Keyed>, Option<Timestamp>, u64),
}

impl Input {
    /// The request, if it is one outside any session.
    pub fn keyed(&self) -> Option<&Keyed> {
        match self {
            Self::Keyed(keyed)
            | Self::Dated(keyed, _)
            | Self::KeyedAs(keyed, ..)
            | Self::KeyedNamed(keyed, ..) => Some(keyed),
            _ => None,
        }
    }

    /// The same input with a packed `Option<Account>`, if it is one that may run the game's `connect`.
    pub fn with_account(self, account: Option<Bytes>) -> Self {
        match (self, account) {
            (Self::Attach(attach), Some(account)) => Self::AttachAs(attach, account),
            (Self::Keyed(keyed), Some(account)) => Self::KeyedAs(keyed, None, account),
            (Self::Dated(keyed, date), Some(account)) => Self::KeyedAs(keyed, Some(date), account),
            (input, _) => input,
        }
    }

    /// Whether it writes the parts of an import that have been waiting.
    pub fn completes_import(&self) -> bool {
        matches!(self.keyed(), Some(keyed) if matches!(
            keyed.action,
            Action::Sent { packing: Packing::Staged { step: Staging::Apply(_), .. }, .. }
        ))
    }
}

/// See [`Input::Served`].
pub const MARKS_PER_LIFETIME: u32 = 20;

/// What a history starts from, so that nothing of an earlier one means anything in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beginning {
    /// The era of the primary's epoch. A later one than the world's follows an accepted loss.
    pub era: u64,
    /// The cluster's, which a new world starts at.
    pub revision: Revision,
    /// How far earlier worlds of its name are known to have come, if there may have been any. For an era, they
    /// include those that had taken its place, and have been given up.
    pub predecessors: Option<Position>,
}

/// An attempt that is answered with `throttled`, and runs nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Throttled {
    /// Who awaits the answer.
    pub attempt: Attempt,
    /// Who made it.
    pub caller: Identity,
    /// The reducer that it named, if any.
    pub reducer: String,
    /// When another attempt might be let in.
    pub retry_after_ms: u32,
}

/// What is left of an input that was [`Throttled`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attempt {
    /// A session's call, without its invocation. The refusal settles it, unless it has already run.
    Call(Call),
    /// A [`Keyed`] request. The refusal leaves no receipt, but gives way to one that is there.
    Request {
        /// Who awaits the answer.
        origin: Origin,
        /// As in the request.
        key: u128,
        /// A hash of what was asked.
        action: u128,
    },
    /// An [`Attach`].
    Attach(Origin),
    /// As `Request`, for an [`Action::Sent`].
    Sent {
        /// Who awaits the answer.
        origin: Origin,
        /// As in the request.
        key: u128,
        /// What was asked.
        hashes: RequestHashes,
    },
}

/// What tells a retry of an [`Action::Sent`] from another request with the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestHashes {
    /// As in the action.
    pub digest: Option<u128>,
    /// Of what it was packed into, if it could be.
    pub packed: Option<u128>,
    /// What it was packed for, if it is a call.
    pub signature: Option<Signature>,
}

/// A reducer and its packed arguments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invocation {
    /// By name, since a publish may come between the call and its turn. It is
    /// [signed](Self::signed) on its way to the log, so look it up by [`name`](Self::name).
    pub reducer: String,
    /// Packed like a row.
    pub arguments: Bytes,
}

/// One attempt at a session's call.
///
/// With `last` the highest sequence that the session has settled: if `sequence <= last`, the
/// answer is the receipt, or that it never runs if there is none. Otherwise it runs if
/// `after <= last`, and is passed over in silence if not, since it has overtaken a lost call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Whose call it is.
    pub session: SessionId,
    /// Which call it is.
    pub sequence: Sequence,
    /// The latest earlier call that its connection sent to the log, or 0.
    pub after: Sequence,
    /// The client needs no receipt up to here.
    pub acknowledged: Sequence,
    /// What to run. With `None` the call is withdrawn, unless it has already run.
    pub invocation: Option<Invocation>,
}

/// A request that runs once for its caller and key, for as long as the receipt is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keyed {
    /// Who awaits the answer.
    pub origin: Origin,
    /// Who asks.
    pub caller: Identity,
    /// A hash of the client's idempotency key. Otherwise it is random, or for a call, one more than
    /// that of its gateway's last.
    pub key: u128,
    /// What they ask for.
    pub action: Action,
}

/// What a [`Keyed`] request can ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Runs a reducer.
    Invoke(Invocation),
    /// Makes this the world's first module, or begins an upgrade to it.
    Publish {
        /// The WebAssembly, as its author built it.
        module: Bytes,
        /// The version of the rules that it is metered by, for as long as it is live.
        metering: u32,
        /// Sets the largest budget that a reducer may declare, in nominal microseconds.
        ceiling_us: Option<u32>,
        /// Each `table` and `table.column` whose data it may destroy, and a [waiver](crate::upgrade::waiver) for
        /// each declaration that it may leave unused.
        destroy: Vec<String>,
    },
    /// Takes a step towards giving a new world the state that another once had.
    Restore(Restoration),
    /// Writes the owner's rows into a table, all or none.
    Import(Import),
    /// Gives the world a quota of its own, in bytes, or with `None` goes back to the default.
    SetQuota(Option<u64>),
    /// A call or an import that its caller sent as JSON. An upgrade changes how that is packed, so
    /// its receipt knows it by what was sent.
    Sent {
        /// A hash of that, if the key is the caller's own and so may come again.
        digest: Option<u128>,
        /// What the gateway's schema made of it.
        packing: Packing,
    },
    /// Puts failed timers back, or drops them.
    FailedTimers(TimerOrder),
    /// Changes how the world deals with the outside, or hands it a webhook. From revision 6.
    Outside(crate::outside::Order),
}

/// What a schema makes of a request in JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Packing {
    /// If its signature is not the live one it leaves no receipt, so that it can be packed again.
    Call(Invocation),
    /// Rows.
    Import(Import),
    /// Nothing. It gets this refusal unless its key has a receipt, and leaves none.
    Unfit(Error),
    /// As `Unfit`, after an attempt that did fit, or from revision 7 may have. It leaves a receipt, so that no repeat of that runs.
    NoLongerFit(Error),
    /// A step of an import that comes in parts.
    Staged {
        /// Which of its caller's imports.
        id: u128,
        /// Which step.
        step: Staging,
        /// What the world's nodes have the memory for its parts to weigh. It is 0 while the caller's others have taken their share.
        room_bytes: u64,
        /// The table, and the rows of this step.
        import: Import,
    },
    /// An administrator's SQL. From revision 6.
    Write(Write),
    /// As `NoLongerFit`, for a publish, with what it was allowed to destroy. From revision 7.
    UnfitModule(Error, Vec<String>),
}

/// A step of an import that comes in parts. A number says how many parts came before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Staging {
    /// Keeps some rows out of sight.
    Part(u32),
    /// Writes them all, in one transaction.
    Apply(u32),
    /// Drops them.
    Discard,
}

impl Action {
    /// The call, if it is one.
    pub fn invocation(&self) -> Option<&Invocation> {
        match self {
            Self::Invoke(call)
            | Self::Sent {
                packing: Packing::Call(call),
                ..
            } => Some(call),
            _ => None,
        }
    }

    /// Whether it is an attempt at a call that came with no key, so that only its gateway can repeat it.
    pub fn is_unkeyed_call(&self) -> bool {
        matches!(
            self,
            Self::Sent {
                digest: None,
                packing: Packing::Call(_) | Packing::NoLongerFit(_),
            }
        )
    }

    /// The SQL, if it is an administrator's write.
    pub fn write(&self) -> Option<&Write> {
        match self {
            Self::Sent {
                packing: Packing::Write(write),
                ..
            } => Some(write),
            _ => None,
        }
    }

    /// The import, if it is one or completes one.
    pub fn import(&self) -> Option<&Import> {
        match self {
            Self::Import(import)
            | Self::Sent {
                packing:
                    Packing::Import(import)
                    | Packing::Staged {
                        step: Staging::Apply(_),
                        import,
                        ..
                    },
                ..
            } => Some(import),
            _ => None,
        }
    }
}

/// A step of a restore. None does anything to a world that has been opened or published to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restoration {
    /// Makes the module's tables, empty. The world stays closed: it takes no call and fires no timer.
    Begin {
        /// The WebAssembly.
        module: Bytes,
        /// The version of the rules that it was metered by.
        metering: u32,
        /// The ceiling that it ran under.
        ceiling_us: u32,
    },
    /// Puts some rows back.
    Rows {
        /// Whose.
        table: TableId,
        /// Packed.
        rows: Vec<Bytes>,
    },
    /// Opens the world, if it has come out right.
    Open {
        /// Each table's auto-increment counter, and then perhaps [where the restore began](Restoration::name_beginning).
        counters: Vec<u64>,
        /// The sessions that the game had seen arrive and not leave. It is told that they have left.
        present: Vec<(Identity, SessionId)>,
        /// The state hash that the original had.
        state: Digest,
    },
    /// As `Open`, but no reducer runs until the next publish.
    OpenPaused {
        /// As in `Open`.
        counters: Vec<u64>,
        /// As in `Open`. The game is told once it runs again.
        present: Vec<(Identity, SessionId)>,
        /// As in `Open`.
        state: Digest,
    },
    /// Carries over what the old world's clients rely on. These come between the rows and the opening.
    Carry {
        /// As in `Open`.
        counters: Vec<u64>,
        /// As in `Open`. The receipts are true of no other state, so the step is refused in any other.
        state: Digest,
        /// The new world goes on well beyond this.
        position: Position,
        /// And from no earlier than this.
        time: Timestamp,
        /// Some of the receipts of keyed requests, as the world stores them.
        receipts: Vec<Bytes>,
    },
    /// Carries over some of the old world's failed timers. These come after the rows.
    FailedTimers {
        /// What their rows are packed for.
        form: TimerForm,
        /// The timers.
        timers: Vec<FailedTimer>,
        /// How many the old world had to discard.
        discarded: u64,
    },
    /// Carries over some of the old world's outbox, inboxes and settings. From revision 6.
    Outside(Vec<Bytes>),
    /// Carries over the accounts of some of the sessions that the opening will name. From revision 7.
    Accounts(Vec<(SessionId, Bytes)>),
    /// Names the worlds that the new one comes from, the latest last. From revision 7.
    Ancestors(Vec<Ancestor>),
    /// Carries over the migration functions that have left the module, and that clients must hear of. From revision 7.
    Conversions(Vec<crate::Reducer>),
    /// Says where the new world comes from. It follows the steps for the outside. From revision 8.
    Provenance(crate::outside::Provenance),
    /// Carries over the names that the old world's columns have had. From revision 8.
    RetiredNames(crate::upgrade::RetiredNames),
    /// Says which of the sessions that the opening will name have yet to be seen by `connect`. From revision 8.
    Unannounced(Vec<SessionId>),
}

impl Restoration {
    /// Has a step that completes the restore say at which position its `Begin` ran. It is then refused if a later one has
    /// erased what came between. The position follows the last table's counter, where earlier revisions ignore it.
    pub fn name_beginning(&mut self, position: Position) {
        if let Self::Carry { counters, .. }
        | Self::Open { counters, .. }
        | Self::OpenPaused { counters, .. } = self
        {
            counters.push(position.0);
        }
    }
}

/// A world from which another was made, by a restore or a rewind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    /// Which world.
    pub nonce: u64,
    /// Its name, under which the archive has it.
    pub name: String,
    /// Where the other left its history.
    pub position: Position,
    /// What that meant for it.
    pub succession: Succession,
}

/// Whether a restored world took its ancestor's place, and why at that position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Succession {
    /// It took no one's place, and so undid nothing.
    Copy,
    /// It has all that the recording could give.
    Latest,
    /// It went back to a point that was chosen for it, and not for every world.
    Chosen,
    /// Every world was taken back to this time.
    AllAt(Timestamp),
}

/// Rows from outside the game, such as its static data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Import {
    /// The table's name.
    pub table: String,
    /// What the rows were packed for, in case a publish comes before their turn. Columns that take
    /// much to describe are given as one, which is named after their hash. Another such name says
    /// that the rows are not packed, but are encoded edits.
    pub columns: Vec<Field>,
    /// Each takes the place of any row with its primary key.
    pub rows: Vec<Bytes>,
    /// Whether the table's other rows are deleted.
    pub is_whole: bool,
}

/// A connection's claim to a session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attach {
    /// The connection, which gets the session's answers from here on.
    pub origin: Origin,
    /// Who signed in. A session only ever belongs to one identity.
    pub identity: Identity,
    /// Which session.
    pub claim: Claim,
    /// Counts the client's attempts to connect, so that a late one cannot displace a newer.
    pub attachment: u64,
}

/// Which session a client wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// A new one, or the one that an earlier attempt with this identity and nonce opened.
    Open {
        /// The client's random number.
        nonce: u64,
    },
    /// One that it has been welcomed to before.
    Resume(SessionId),
}
