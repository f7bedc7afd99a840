//! What the copies of a world say to each other about its log.

use raft::eraftpb::{self, MessageType};
use reprise_types::membership::{EntryId, Growth, VoterId};
use reprise_types::{Bytes, Epoch, LogIndex, NodeId, seal};
use reprise_wal::Entry;
use serde::{Deserialize, Serialize};

use crate::Obstacle;
use crate::storage::{from_raft_entry, to_raft_entries};

/// From one copy of a world to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) from: VoterId,
    /// The id of the life that has the addressee's seat, as far as the sender knows.
    pub(crate) seat: Option<u64>,
    pub(crate) lone: Option<Lone>,
    pub(crate) growth: Option<Growth>,
    pub(crate) body: Body,
}

/// What every message says of the history that its sender has, for those that travel some other way.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub(crate) lone: Option<Lone>,
    pub(crate) growth: Option<Growth>,
}

/// The sender knows of only one seat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Lone {
    /// It takes that for its own, in this epoch.
    Voter(Epoch),
    /// It only follows, and this is the last entry that it takes for committed, with its seal if that is at hand.
    Learner(EntryId, Option<[u8; seal::BYTES]>),
    /// It only follows, and has this epoch, which is beyond the addressee's. It is not trusted to begin one.
    Ahead(Epoch),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Raft(RaftMessage),
    Hello(Hello),
    /// The primary would have sent entries that it has trimmed. Its log goes on after `base`.
    Trimmed {
        epoch: Epoch,
        base: EntryId,
    },
    /// Asks the primary to hand over, to this voter or to any.
    Transfer(Option<NodeId>),
    /// An operator has accepted a loss, and the addressee's log, which ends here, is the best that is left.
    AcceptLoss(EntryId),
    /// What the addressee has said of itself comes from a lone voter that went on after the world had others.
    Outgrown(Lone),
    /// The world has two histories, and the sender has stopped.
    Rival,
}

/// The sender exists, wants the log, and is not the primary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// Whom it believes to be.
    pub primary: Option<NodeId>,
    /// The last entry that it knows to be committed.
    pub commit: EntryId,
    pub epoch: Epoch,
    /// Where its log ends.
    pub last: EntryId,
    /// What stands in the way of a primary, as far as it can see.
    pub obstacle: Option<Obstacle>,
    /// Whether it is a quorum by itself, and may not lead because its log is too old.
    pub is_barred: bool,
    /// The nodes that an operator has told this very life are lost.
    pub declared_lost: Vec<NodeId>,
}

/// The parts of the `raft` crate's message that we use, so that its protobuf parser never sees bytes
/// from outside.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub kind: u8,
    pub to: u64,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    pub commit_term: u64,
    pub reject_hint: Option<u64>,
    pub context: Bytes,
    pub entries: Vec<Entry>,
}

/// The kinds that cross between nodes, by their number on the wire.
const KINDS: [MessageType; 11] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
    MessageType::MsgReadIndex,
    MessageType::MsgReadIndexResp,
];

impl Message {
    /// The epoch that its sender leads, if only a primary would send it.
    pub fn leads(&self) -> Option<Epoch> {
        match &self.body {
            Body::Raft(message) => match message.kind()? {
                MessageType::MsgAppend | MessageType::MsgHeartbeat => Some(Epoch(message.term)),
                _ => None,
            },
            Body::Trimmed { epoch, .. } => Some(*epoch),
            Body::Hello(_)
            | Body::Transfer(_)
            | Body::AcceptLoss(_)
            | Body::Outgrown(_)
            | Body::Rival => None,
        }
    }

    /// An epoch that it shows to have had a primary: its sender's, or the last in a candidate's log.
    pub(crate) fn led_epoch(&self) -> Option<Epoch> {
        use MessageType::{MsgRequestPreVote, MsgRequestVote};
        match &self.body {
            Body::Raft(it) if matches!(it.kind()?, MsgRequestPreVote | MsgRequestVote) => {
                Some(Epoch(it.log_term))
            }
            _ => self.leads(),
        }
    }

    /// If it has a primary's entries: its epoch, and the entry that they follow.
    pub fn entries_after(&self) -> Option<(Epoch, LogIndex)> {
        match &self.body {
            Body::Raft(it) if !it.entries.is_empty() => Some((Epoch(it.term), LogIndex(it.index))),
            _ => None,
        }
    }

    /// The size of the entries that it carries.
    pub fn entry_bytes(&self) -> usize {
        match &self.body {
            Body::Raft(it) => it.entries.iter().map(|it| it.data.len()).sum(),
            _ => 0,
        }
    }

    /// Whether it is an append, a heartbeat, or the answer to one.
    pub fn is_routine(&self) -> bool {
        use MessageType::{MsgAppend, MsgAppendResponse, MsgHeartbeat, MsgHeartbeatResponse};

        let Body::Raft(message) = &self.body else {
            return false;
        };
        matches!(
            message.kind(),
            Some(MsgAppend | MsgAppendResponse | MsgHeartbeat | MsgHeartbeatResponse)
        )
    }

    /// Who sent it.
    pub fn sender(&self) -> VoterId {
        self.from
    }
}

impl RaftMessage {
    pub(crate) fn new(message: eraftpb::Message) -> Self {
        let kind = KINDS.iter().position(|&kind| kind == message.msg_type);
        Self {
            kind: kind.expect("Raft sends no other kind") as u8,
            to: message.to,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject_hint: message.reject.then_some(message.reject_hint),
            entries: message.entries.iter().map(from_raft_entry).collect(),
            context: message.context,
        }
    }

    pub(crate) fn kind(&self) -> Option<MessageType> {
        KINDS.get(usize::from(self.kind)).copied()
    }

    pub(crate) fn into_raft(self, from: VoterId) -> Option<eraftpb::Message> {
        Some(eraftpb::Message {
            msg_type: self.kind()?,
            from: from.id(),
            to: self.to,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or_default(),
            context: self.context,
            entries: to_raft_entries(self.index, self.entries.into_iter()).into(),
            ..Default::default()
        })
    }
}

pub(crate) fn asks_for_vote(message: &eraftpb::Message) -> bool {
    matches!(
        message.msg_type,
        MessageType::MsgRequestPreVote | MessageType::MsgRequestVote
    )
}
