//! Between the `raft` crate's types and ours.

use raft::eraftpb::{self, ConfState, HardState, MessageType};
use raft::{GetEntriesContext, RaftState, StorageError};
use reprise_disk::Entry;
use reprise_types::{Epoch, LogIndex, NodeId};

use crate::replicator::entries::Entries;
use crate::replicator::message::{Message, RaftMessage};
use crate::replicator::stage::Ledger;
use crate::replicator::turn::Turn;

/// The kinds of message that cross between nodes, by their number on the wire.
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

pub(in crate::replicator) fn is_from_primary(message: &RaftMessage) -> bool {
    let kind = KINDS.get(usize::from(message.kind));
    matches!(
        kind,
        Some(MessageType::MsgAppend | MessageType::MsgHeartbeat)
    )
}

pub(super) fn asks_for_vote(message: &RaftMessage) -> bool {
    let kind = KINDS.get(usize::from(message.kind));
    matches!(
        kind,
        Some(MessageType::MsgRequestPreVote | MessageType::MsgRequestVote)
    )
}

pub(super) fn node(id: u64) -> Option<NodeId> {
    (id != raft::INVALID_ID).then_some(NodeId(id))
}

pub(super) fn to_entry(entry: &eraftpb::Entry) -> Entry {
    Entry {
        epoch: Epoch(entry.term),
        data: entry.data.clone(),
    }
}

fn from_entries(after: u64, entries: impl Iterator<Item = Entry>) -> Vec<eraftpb::Entry> {
    let convert = |(Entry { epoch, data }, offset)| eraftpb::Entry {
        index: after.saturating_add(offset),
        term: epoch.0,
        data,
        ..Default::default()
    };
    entries.zip(1..).map(convert).collect()
}

pub(super) fn send(message: eraftpb::Message, turn: &mut Turn<'_>) {
    let kind = KINDS.iter().position(|&kind| kind == message.msg_type);
    let wire = RaftMessage {
        kind: kind.expect("Raft sends no other kind") as u8,
        roster: turn.roster.version,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        reject_hint: message.reject.then_some(message.reject_hint),
        entries: message.entries.iter().map(to_entry).collect(),
        context: message.context,
    };
    turn.send(NodeId(message.to), Message::Raft(wire));
}

pub(super) fn from_wire(wire: RaftMessage, from: NodeId, to: NodeId) -> Option<eraftpb::Message> {
    Some(eraftpb::Message {
        msg_type: *KINDS.get(usize::from(wire.kind))?,
        from: from.0,
        to: to.0,
        term: wire.term,
        log_term: wire.log_term,
        index: wire.index,
        commit: wire.commit,
        reject: wire.reject_hint.is_some(),
        reject_hint: wire.reject_hint.unwrap_or_default(),
        context: wire.context,
        entries: from_entries(wire.index, wire.entries.into_iter()).into(),
        ..Default::default()
    })
}

/// The log, as Raft reads it.
pub(super) struct Storage {
    pub entries: Entries,
    pub commit: LogIndex,
    initial: RaftState,
}

impl Storage {
    pub(super) fn new(ledger: Ledger, node: NodeId) -> Self {
        let Ledger {
            standing,
            entries,
            commit,
        } = ledger;
        let hard_state = HardState {
            term: standing.epoch.0,
            vote: standing.vote.map_or(raft::INVALID_ID, |node| node.0),
            commit: commit.0,
            ..Default::default()
        };
        let seated = entries.roster().seated();
        let is_seated = seated.clone().any(|voter| voter == node);
        let members = (seated.map(|it| it.0), (!is_seated).then_some(node.0));
        Self {
            entries,
            commit,
            initial: RaftState::new(hard_state, ConfState::from(members)),
        }
    }
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.entries.base().index.0 {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_size.into().map_or(usize::MAX, |bytes| bytes as usize);
        let entries = self
            .entries
            .between(LogIndex(low - 1), LogIndex(high - 1), max_bytes);
        Ok(from_entries(low - 1, entries.cloned()))
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.entries.at(LogIndex(index)) {
            Some(tip) => Ok(tip.epoch.0),
            None if index < self.entries.base().index.0 => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.entries.base().index.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.entries.tip().index.0)
    }

    /// Raft never carries a snapshot. A copy that needs one fetches it by itself.
    fn snapshot(&self, _index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
