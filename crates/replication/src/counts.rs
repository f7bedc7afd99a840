//! A second count of votes and acknowledgements, beside Raft's.
//!
//! No seal or hash covers Raft's own, and one flipped bit there could commit an entry that no other copy has, or
//! elect two primaries. So nothing that follows from them is written or sent unless it was also heard here.

use raft::eraftpb::{self, MessageType};
use reprise_types::{Epoch, LogIndex};
use reprise_wal::HardState;

use crate::Group;

const MISCOUNT: &str =
    "this machine's memory is corrupted: Raft's count is not what its peers have said";

#[derive(Default)]
pub(crate) struct Counts {
    /// The last entry that is known to be committed.
    committed: LogIndex,
    /// The last of this log's entries that another copy has acknowledged.
    acknowledged: LogIndex,
    /// The last epoch in which another copy voted for this one.
    supported: Epoch,
}

impl From<LogIndex> for Counts {
    fn from(committed: LogIndex) -> Self {
        Self {
            committed,
            ..Self::default()
        }
    }
}

impl Counts {
    pub(crate) fn note_commit(&mut self, index: LogIndex) {
        self.committed = self.committed.max(index);
    }

    pub(crate) fn note_support(&mut self, epoch: Epoch) {
        self.supported = self.supported.max(epoch);
    }

    pub(crate) fn note_acknowledgement(&mut self, index: LogIndex) {
        self.acknowledged = self.acknowledged.max(index);
    }

    /// Takes a message as Raft is given it.
    pub(crate) fn note(&mut self, message: &eraftpb::Message) {
        let index = LogIndex(message.index);
        self.note_commit(LogIndex(message.commit));
        match message.msg_type {
            _ if message.reject => {}
            MessageType::MsgReadIndexResp => self.note_commit(index),
            MessageType::MsgAppendResponse => self.note_acknowledgement(index),
            MessageType::MsgRequestVoteResponse => self.note_support(Epoch(message.term)),
            _ => {}
        }
    }

    /// No one has acknowledged the entries that are being written from here on.
    pub(crate) fn note_entries(&mut self, first: LogIndex) {
        self.acknowledged = self.acknowledged.min(LogIndex(first.0 - 1));
    }
}

impl Group {
    /// A lone voter needs no one else's. This must come before it ceases to be one.
    pub(crate) fn count_own_word(&mut self) {
        if (self.configuration.nodes()).all(|it| it == self.life.node) {
            (self.counts).note_commit(LogIndex(self.raft.raft.raft_log.committed));
            self.counts.note_support(self.epoch());
        }
    }

    /// Ends the process unless Raft's state can have followed from what was heard, and from what was `written`.
    pub(crate) fn check_counts(&mut self, written: HardState, present: HardState) {
        let commit = LogIndex(self.raft.raft.raft_log.committed);
        self.count_own_word();
        let counts = &self.counts;
        let is_confirmed = commit <= counts.committed.max(counts.acknowledged);
        let is_elected = !self.is_primary() || present.epoch == counts.supported;
        let keeps_its_word = present.epoch > written.epoch
            || present.epoch == written.epoch
                && written.vote.is_none_or(|it| present.vote == Some(it));
        assert!(is_confirmed && is_elected && keeps_its_word, "{MISCOUNT}");
        self.counts.note_commit(commit);
    }

    /// For a test that means to corrupt it.
    pub fn raft_mut(&mut self) -> &mut raft::Raft<impl raft::Storage> {
        &mut self.raft.raft
    }
}
