//! What replicators say to each other.

use std::time::Duration;

use reprise_disk::Entry;
use reprise_disk::snapshot::Proof;
use reprise_types::input::{Check, Input};
use reprise_types::roster::Roster;
use reprise_types::{BootId, Bytes, Epoch, LogIndex, NodeId, Revision, Timestamp, WorldId, wire};
use serde::{Deserialize, Serialize};

use super::entries::Tip;
use super::group::is_from_primary;
use super::steward::Census;

/// Every message, with what the receiver needs to tell whether it is current.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Envelope {
    pub from: NodeId,
    pub boot: BootId,
    /// The receiver's process, as far as the sender knows.
    pub to_boot: Option<BootId>,
    /// Counts up, so that a message that was overtaken or repeated can be dropped.
    pub sequence: u64,
    pub hears_you: bool,
    pub body: Body,
}

/// The world and epoch that a message between nodes claims to lead, if it does. The simulator uses
/// this to see every primary, even one that is deposed before it can report or log anything.
pub fn leadership_claimed(message: &[u8]) -> Option<(WorldId, Epoch)> {
    match wire::decode::<Envelope>(message).ok()?.body {
        Body::World(world, Message::Raft(raft)) if is_from_primary(&raft) => {
            Some((world, Epoch(raft.term)))
        }
        _ => None,
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Body {
    Ping(Ping),
    World(WorldId, Message),
    Census(Census),
}

/// The one sign of life that all of a node's worlds share.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Ping {
    /// A process that the sender does not know yet must echo this to be believed.
    pub challenge: u64,
    pub echo: u64,
    pub clock: Timestamp,
    pub health: Health,
    /// Whether the sender needs this link. One that neither end needs is dropped.
    pub is_wanted: bool,
    /// The directory's committed roster, so that any node can lead another to it.
    pub directory: Roster,
}

/// Whether a node is fit to take on more.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Health {
    /// Its latest flush, or the present one if that has already taken longer.
    pub flush_time: Duration,
    pub willing_to_lead: bool,
    pub is_disk_full: bool,
    /// The newest that it can run.
    pub revision: Revision,
}

/// From one copy of a world to another.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    Raft(RaftMessage),
    /// Inputs for the primary to log.
    Forward {
        inputs: Vec<Input>,
        checks: Vec<Check>,
    },
    /// The primary would have sent entries that it has trimmed. Its log goes on after `base`.
    Behind {
        epoch: Epoch,
        base: Tip,
    },
    Snapshot(SnapshotMessage),
    Follow(FollowMessage),
    /// The sender knows of no primary, so it is not one either.
    Leaderless,
    /// The sender votes, and its executor is far behind its log.
    Lagging {
        /// Whether that is from a great deal of new work.
        is_swamped: bool,
    },
    /// Asks the primary to hand over, to this voter or to any.
    Failover(Option<NodeId>),
    /// The steward would like the receiver to be the primary.
    Nominate,
    /// The sender has seen this order give it a seat, and is fit to take it.
    Volunteer {
        order: u64,
    },
    /// A suspect asks how far the receiver has come.
    Inquire {
        nonce: u64,
    },
    /// The answer.
    Testify {
        nonce: u64,
        testimony: Box<Testimony>,
    },
    /// Where the directory's members are, for a suspect that cannot yet read the directory.
    Addresses(Vec<(NodeId, String)>),
    /// A suspect asks for the entries after one that it has.
    Fetch {
        nonce: u64,
        after: Tip,
    },
    /// Those entries; none if the sender's log does not go on from there.
    Fetched {
        nonce: u64,
        epoch: Epoch,
        after: Tip,
        entries: Vec<Entry>,
        commit: LogIndex,
    },
    /// Those entries have been trimmed, up to `base`.
    Trimmed {
        base: Tip,
    },
    /// A copy with no snapshot that its log goes on from asks for the entries that end at its base.
    Recall {
        base: Tip,
    },
    /// As many of them as fit, which follow `after`.
    Recalled {
        after: Tip,
        entries: Vec<Entry>,
    },
}

/// How far a copy has come.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Testimony {
    pub epoch: Epoch,
    pub tip: Tip,
    pub in_force: Roster,
    pub committed: Roster,
}

/// Between a copy and a member of its world. The nonce names one life of the copy.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum FollowMessage {
    /// Asks to be sent the log.
    Ask(u64),
    /// The answer, with the committed roster, in case the copy has missed it.
    Admit(u64, Roster),
    /// The sender's copy has been dropped.
    Quit,
}

/// A snapshot's transfer. Snapshots are named by their last entry.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum SnapshotMessage {
    /// Asks for one from this entry or later, to be taken if there is none.
    Want {
        first: LogIndex,
        /// The least that will do.
        proof: Proof,
    },
    Offer {
        index: LogIndex,
        manifest: Bytes,
        proof: Proof,
    },
    WantPiece {
        index: LogIndex,
        number: u32,
    },
    Piece {
        index: LogIndex,
        number: u32,
        bytes: Bytes,
    },
    /// It is no longer there to be fetched.
    Withdrawn {
        index: LogIndex,
    },
}

impl Message {
    pub(super) fn is_from_primary(&self) -> bool {
        matches!(self, Self::Raft(message) if super::group::is_from_primary(message))
    }
}

/// The parts of the `raft` crate's message that we use, so that its protobuf parser never sees
/// bytes from outside.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RaftMessage {
    pub kind: u8,
    /// The version of the roster that its sender obeys.
    pub roster: u64,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    pub reject_hint: Option<u64>,
    pub context: Bytes,
    pub entries: Vec<Entry>,
}
