//! What a client and a node say to each other over a WebSocket at `/v1/worlds/NAME/connect`.
//!
//! Each binary frame holds one or more messages, end to end, in the [`wire`](crate::wire) format.
//! The order of variants and fields is the protocol: add new variants last.

pub mod compression;
pub mod delta;
mod rows_hash;
pub mod sample;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::rows_hash::RowsHash;
use crate::input::{Claim, Invocation};
use crate::limits::MAX_COLUMNS;
use crate::schema::check::check_type;
use crate::upgrade::Source;
use crate::{
    Answer, Error, ErrorCode, Field, Identity, Malformed, NodeId, Position, QueryId, RequestId,
    Schema, Sequence, SessionId, TableId, wire, write_length,
};

/// The version that this build speaks.
pub const VERSION: u32 = 1;

/// The least that a client may give as `minor` in its URL. Each later number adds to what it reads.
pub const MINOR: u32 = 1;

/// From this one, a client reads [`ServerMessage::TakesHashes`] and [`ServerMessage::Kept`].
pub const HASHING_MINOR: u32 = 2;

/// From this one, a client is sent [`ServerMessage::Speaks`] and all that comes after it in the list. It
/// also gets each event once and in order, however many of its queries match.
pub const NEWEST_MINOR: u32 = 3;

/// From a client. It says `Hello`, and then only pings until it is welcomed. A node that has sent `Speaks`
/// also takes one change of view meanwhile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientMessage {
    /// Signs in and claims a session.
    Hello {
        /// First, so that it can be read whatever follows.
        version: u32,
        /// The admin token, or a player's. Without one, the client becomes a new guest.
        token: Option<String>,
        /// Which session.
        claim: Claim,
        /// Higher at each attempt to connect.
        attachment: u64,
    },
    /// Runs a reducer. A new connection first repeats the unsettled calls, in order.
    Call {
        /// Higher for each new call. Gaps are allowed.
        sequence: Sequence,
        /// The client will never ask about calls up to here again.
        acknowledged: Sequence,
        /// What to run.
        invocation: Invocation,
    },
    /// Asks for a call's outcome and, if it has not run, that it never does.
    Withdraw {
        /// Which call.
        sequence: Sequence,
    },
    /// Changes the view, wholly or not at all. Changes are answered in order.
    Subscribe(Subscribe),
    /// Runs a query once.
    Query {
        /// Repeated in the response.
        request: RequestId,
        /// The query.
        sql: String,
        /// How recent the answer must be.
        freshness: Freshness,
    },
    /// Asks for a `Pong`, to learn whether the node is still there.
    Ping,
    /// Ends the session.
    Goodbye,
    /// Answers an `Upgraded` that dropped the view. Until then the node ignores `Subscribe`.
    Noted,
    /// Answers an `Upgraded` that changed or dropped a reducer. Until then the node takes a call of
    /// such a reducer to have been packed for its old form, and refuses it.
    Adopted {
        /// That of the `Upgraded`.
        position: Position,
    },
    /// A `Subscribe` whose added queries the client holds rows for. Rows that are right are not sent again.
    Resubscribe(Subscribe, HeldRows),
    /// A `Ping` whose answer names it, so that it can be timed. For a node that has sent `Speaks`.
    Probe {
        /// Repeated in the answer.
        number: u32,
    },
    /// Takes up the [`Compression`] that `Speaks` has offered. It may follow the hello at once.
    Compress,
    /// Asks for [`ServerMessage::Time`] from now on. For a node that has sent `Speaks`. It may follow the hello at once.
    Timestamps,
}

impl ClientMessage {
    /// Takes one message from the front of a frame.
    pub fn take(frame: &mut &[u8]) -> Result<Self, Error> {
        // Another version's hello may be unreadable, but it starts as ours does.
        if let [0, rest @ ..] = *frame
            && let Ok(version) = wire::take::<u32>(&mut { rest })
            && version != VERSION
        {
            let message = format!("this node speaks protocol {VERSION}, not {version}");
            return Err(ErrorCode::UnsupportedVersion.because(message));
        }
        let advice = "see docs/reference/protocol.md for what a frame holds";
        wire::take(frame)
            .map_err(|error| ErrorCode::Malformed.because(format!("{error}; {advice}")))
    }
}

/// A change of view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscribe {
    /// Repeated in the response.
    pub request: RequestId,
    /// Live queries to start, under ids that are not in use.
    pub add: Vec<(QueryId, String)>,
    /// Live queries to end. Unknown ids are ignored.
    pub remove: Vec<QueryId>,
    /// The client already holds the added queries' rows as of this position.
    pub resume_from: Option<Position>,
}

/// What a client holds of the queries that it adds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldRows {
    /// Of each hash.
    pub seed: u32,
    /// A [`RowsHash`] for each added query, in order.
    pub hashes: Vec<u64>,
}

/// What a swap that is not resumed spares its client.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    /// The added queries that carry on from the rows which the client holds. The others start empty.
    pub queries: Vec<QueryId>,
    /// Whether the swap has every event since `resume_from`.
    pub has_every_event: bool,
}

/// How recent a query's answer must be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Freshness {
    /// It sees every write that was acknowledged, to anyone, before it was sent.
    #[default]
    Latest,
    /// It sees whatever this copy has executed.
    Local,
}

/// From a node. The positions of `Welcome`, `Update` and `Subscribed` never go down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerMessage {
    /// The session is attached to this connection.
    Welcome(Box<Welcome>),
    /// Brings the whole view to a position.
    Update {
        /// Where the view stands afterwards.
        position: Position,
        /// See [`delta`].
        delta: Bytes,
    },
    /// Answers a call. The view has already been brought to the call's position or past it.
    Reply {
        /// Which call.
        sequence: Sequence,
        /// What came of it.
        answer: Answer,
    },
    /// Answers a `Subscribe`. After an error the view is as it was.
    Subscribed {
        /// Which one.
        request: RequestId,
        /// The swap.
        result: Result<Swap, Error>,
    },
    /// Answers a `Query`.
    Rows {
        /// Which one.
        request: RequestId,
        /// What it found.
        result: Result<Rows, Error>,
    },
    /// Answers a `Ping`.
    Pong,
    /// The node is closing the connection. If the error is transient, try another node.
    Closing(Error),
    /// The URLs of the nodes that serve the world, when they change or this node is not among them.
    /// It may be an [invitation](Self::invitation).
    Nodes(Vec<String>),
    /// The world has a new module.
    Upgraded(Box<Upgraded>),
    /// The `Subscribed` that comes next is a refusal for what this query now finds, and the others
    /// may load without it.
    Spoilt(QueryId),
    /// This node takes `Resubscribe`. It comes just before the `Welcome` of a client of just [`HASHING_MINOR`].
    TakesHashes,
    /// Comes just before the answer to a `Resubscribe`, unless that is resumed or refused.
    Kept(Kept),
    /// The first message to a client of [`NEWEST_MINOR`], which does not wait for its hello.
    Speaks(Speaks),
    /// Answers a `Probe`.
    Probed {
        /// Which one.
        number: u32,
        /// The world's clock, in microseconds since 1970, or 0 before the welcome.
        time: u64,
    },
    /// Whether this copy has lost touch with its world. While it has, the view stands still and calls
    /// wait. The connection stays open, and the client may open another meanwhile.
    CutOff(bool),
    /// For a client that has not said hello, whenever this differs from what it was last told.
    Standing(Standing),
    /// Brings one query that has `EVERY` to a position of its own. That may be before the view's, or after.
    Sampled {
        /// Which.
        query: QueryId,
        /// When its rows were so.
        position: Position,
        /// All of those rows, as [`sample::Piece`]s.
        pieces: Bytes,
    },
    /// The world's time at the `Update` or the `Subscribed` that comes next, for a client that has sent
    /// `Timestamps`. It is left out if the time has not moved.
    Time {
        /// How far it is past the last one on this connection, or else past 1970.
        step_ms: u64,
    },
}

/// What a client that already has a connection needs, to decide whether to move to this one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Whether this node's copy of the world is known to be turning clients away.
    pub is_refusing: bool,
    /// The nodes with copies of the world that this one has lost touch with.
    pub unreachable: Vec<NodeId>,
}

/// What a node can do for a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Speaks {
    /// The lower of the client's minor version and the node's.
    pub minor: u32,
    /// What it will do to frames if it is asked.
    pub compression: Compression,
    /// Which node this is, whatever URL it was reached by.
    pub node: NodeId,
}

impl Speaks {
    /// That of a node that offers nothing but the newest minor version.
    pub fn plain(node: NodeId) -> Self {
        Self {
            minor: NEWEST_MINOR,
            compression: Compression::None,
            node,
        }
    }
}

/// How a node's frames are compressed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compression {
    /// They are not.
    #[default]
    None,
    /// See [`compression`].
    Slots,
}

impl ServerMessage {
    /// The first bytes of some messages, for code that does not decode them.
    const WELCOME: u8 = 0;
    const UPDATE: u8 = 1;
    const ROWS: u8 = 4;
    const UPGRADED: u8 = 8;

    /// Asks a client to move to one of the nodes that serve its world, by naming that one first and
    /// then again among them all. A client that knows nothing of invitations sees only the list.
    pub fn invitation(to: String, mut nodes: Vec<String>) -> Self {
        nodes.insert(0, to);
        Self::Nodes(nodes)
    }

    /// The node that such a list invites a client to, if any.
    pub fn invited_to(nodes: &[String]) -> Option<&String> {
        let (first, rest) = nodes.split_first()?;
        rest.contains(first).then_some(first)
    }

    /// Appends an `Update` without first making one, which would copy the delta.
    pub fn write_update(out: &mut Vec<u8>, position: Position, delta: &[u8]) {
        Self::begin_update(out, position, delta.len());
        out.extend_from_slice(delta);
    }

    /// Appends what comes before an update's delta, which takes `length` bytes.
    pub fn begin_update(out: &mut Vec<u8>, position: Position, length: usize) {
        out.push(Self::UPDATE);
        write_length(out, position.0);
        write_length(out, length as u64);
    }
}

/// What a client needs to know to take part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// Who the client is.
    pub identity: Identity,
    /// For a new guest, the token to present from now on.
    pub token: Option<String>,
    /// The session to resume after a broken connection.
    pub session: SessionId,
    /// No lower than any position that anyone had seen when the client said hello.
    pub position: Position,
    /// The world's tables and reducers.
    pub schema: Arc<Schema>,
    /// The URLs of the nodes that serve this world.
    pub nodes: Vec<String>,
}

/// What becomes of a view when the world switches to a new module.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgraded {
    /// Where the world switched.
    pub position: Position,
    /// Its tables and reducers from there on.
    pub schema: Arc<Schema>,
    /// If the view carries on: for each new table, how to reshape the rows that are held under its
    /// name, or nothing if they stay as they are. If not, the client must subscribe again.
    pub kept: Option<Vec<Vec<Source>>>,
}

/// A change of view, to be applied as one step: drop the removed queries, then apply the delta.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Swap {
    /// Where the whole view stands afterwards.
    pub position: Position,
    /// The table that each added query reads, in the order they were asked for, or
    /// [`ResultShape::TABLE`].
    pub tables: Vec<TableId>,
    /// Whether the added queries carry on from `resume_from`, events included. If not they start
    /// empty, and events since then have been missed.
    pub resumed: bool,
    /// The added queries' rows, and any changes to the others. See [`delta`].
    pub delta: Bytes,
}

/// What the rows of a live query hold, if it names columns or totals and so has a result of its own.
///
/// In the [`Swap`] that adds such a query, its first operation is an event that holds this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultShape {
    /// What each row holds.
    pub columns: Vec<Field>,
    /// Which of them make up a row's key. Totals have one row, whose key is empty.
    pub key: Vec<u16>,
}

impl ResultShape {
    /// Stands in a [`Swap`] for the table of such a query. No schema has so many.
    pub const TABLE: TableId = TableId(u16::MAX);
    /// The same for one that has `EVERY`. Its rows are in order, and have no key.
    pub const SAMPLED_TABLE: TableId = TableId(u16::MAX - 1);

    /// Checks that rows of this shape can be read, and their keys worked out.
    pub fn check(&self) -> Result<(), Malformed> {
        let is_key = |&place: &u16| {
            (self.columns.get(usize::from(place))).is_some_and(|it| it.ty.is_indexable())
        };
        let is_valid = self.columns.len() <= MAX_COLUMNS
            && self.columns.iter().all(|it| check_type(&it.ty).is_ok())
            && self.key.iter().all(is_key);
        is_valid
            .then_some(())
            .ok_or(Malformed("a result's columns are not valid"))
    }
}

/// What a query found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    /// The state that it read.
    pub position: Position,
    /// What each row holds.
    pub columns: Vec<Field>,
    /// Packed.
    pub rows: Vec<Bytes>,
}

impl Rows {
    /// Checks that a schema could have these columns, which bounds what unpacking a row takes.
    pub fn check(&self) -> Result<(), Malformed> {
        let checked = self.columns.iter().try_for_each(|it| check_type(&it.ty));
        checked.map_err(|_| Malformed("a column's type is not valid"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_update_written_directly_reads_back_as_one() {
        let mut frame = Vec::new();
        ServerMessage::write_update(&mut frame, Position(300), &[7; 200]);

        let (position, delta) = (Position(300), Bytes::from(vec![7; 200]));
        assert_eq!(
            wire::decode(&frame),
            Ok(ServerMessage::Update { position, delta })
        );
    }

    #[test]
    fn a_hello_of_another_version_is_named_as_such_even_if_it_is_unreadable() {
        let error = ClientMessage::take(&mut &[0, 99, 0xff, 0xff][..]).unwrap_err();
        assert_eq!(error.code, ErrorCode::UnsupportedVersion);
    }
}
