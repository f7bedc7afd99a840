//! What Raft has ready: writes and messages out, in a safe order.

use raft::eraftpb::{self, EntryType, MessageType};
use reprise_types::membership::VoterId;
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, NodeId};
use reprise_wal::{HardState, RecordBody};

use crate::message::{Body, RaftMessage, asks_for_vote};
use crate::raw::speaks_for_disk;
use crate::storage::from_raft_entry;
use crate::{Group, Host, Message};

/// What waits for one write to be durable.
#[derive(Default)]
pub(crate) struct Unflushed {
    write: u64,
    /// The last of Raft's batches that the write completes.
    ready: u64,
    /// Messages that speak for what is on disk.
    messages: Vec<eraftpb::Message>,
}

impl Unflushed {
    pub(crate) fn new(write: u64) -> Self {
        Self {
            write,
            ..Self::default()
        }
    }
}

impl Group {
    pub(crate) fn take_ready(&mut self, host: &mut impl Host) {
        self.raft.mut_store().last_of_use = Some(self.express.last_configuration);
        let mut ready = self.raft.ready();
        self.raft.mut_store().last_of_use = None;
        let mut write = self.write(ready.entries(), host);

        // A primary sends entries ahead of its own flush, but not before it is sure to remember its epoch.
        let holds_all = self.is_primary() && !self.has_flushed_hard_state(host);
        let mut held = Vec::new();
        for message in (ready.take_messages().into_iter()).chain(ready.take_persisted_messages()) {
            // The disk has never held a vote that was cast in an epoch which has already passed.
            if message.msg_type == MessageType::MsgRequestVoteResponse
                && message.term < self.epoch().0
            {
                continue;
            }
            match holds_all || speaks_for_disk(&message) {
                true => held.push(message),
                false => self.send_raft(message, host),
            }
        }
        let answers = ready.take_read_states().into_iter();
        (self.read_answers).extend(answers.map(|it| (it.request_ctx, LogIndex(it.index))));

        // With nothing to write, its messages still rest on whatever was written before.
        if !held.is_empty() && !planted("raft-answers-for-an-unflushed-row") {
            write = write.max(self.express.write);
        }
        if self.unflushed.back().is_none_or(|last| last.write < write) {
            self.unflushed.push_back(Unflushed::new(write));
        }
        let last = self.unflushed.back_mut().expect("there is one now");
        last.ready = ready.number();
        last.messages.append(&mut held);

        let committed = ready.take_committed_entries();
        self.raft.advance_append_async(ready);
        committed.iter().for_each(|entry| self.apply(entry, host));
        self.raft.advance_apply();
    }

    /// Logs what has changed. Returns the number of the write, or 0 if nothing has.
    pub(crate) fn write(&mut self, entries: &[eraftpb::Entry], host: &mut impl Host) -> u64 {
        let mut write = 0;
        let hard_state = self.present_hard_state();
        self.check_counts(self.hard_state.0, hard_state);
        if self.hard_state.0 != hard_state {
            let vote = hard_state.vote.filter(|_| !planted("forget-vote"));
            write = host.write(RecordBody::HardState(HardState { vote, ..hard_state }));
            self.hard_state = (hard_state, write);
        }
        self.commit = LogIndex(self.raft.raft.raft_log.committed);
        self.leadership.uncommitted.on_commit(self.commit);

        let is_configuration = |it: &&eraftpb::Entry| it.entry_type != EntryType::EntryNormal;
        if let Some(last) = entries.iter().rfind(is_configuration) {
            self.express.last_configuration = LogIndex(last.index);
        }
        if let Some(first) = entries.first().map(|first| LogIndex(first.index)) {
            if first <= self.log().end().index {
                reached("replication: a replica drops entries that were never committed");
            }
            let entries: Vec<_> = entries.iter().map(from_raft_entry).collect();
            self.counts.note_entries(first);
            self.raft.mut_store().log.replace(first, &entries);
            host.write(RecordBody::Entries { first, entries });
            write = self.save_commit(host);
        }
        write
    }

    pub(crate) fn on_flushed(&mut self, host: &mut impl Host) {
        (self.recovery.seating_write).take_if(|write| host.is_flushed(*write));
        let mut messages = Vec::new();
        while let Some(mut flushed) = self.unflushed.pop_front_if(|it| host.is_flushed(it.write)) {
            self.raft.on_persist_ready(flushed.ready);
            messages.append(&mut flushed.messages);
        }

        // Acknowledgements are cumulative, so the highest speaks for those before it.
        messages.dedup_by(|later, earlier| {
            let is_ack = |it: &eraftpb::Message| it.msg_type == MessageType::MsgAppendResponse;
            let is_same_primary = (later.to, later.term) == (earlier.to, earlier.term);
            let is_run = is_ack(later) && is_ack(earlier) && is_same_primary;
            if is_run {
                earlier.index = earlier.index.max(later.index);
                earlier.commit = earlier.commit.max(later.commit);
            }
            is_run
        });
        for message in messages {
            self.send_raft(message, host);
        }
    }

    pub(crate) fn has_flushed_hard_state(&self, host: &impl Host) -> bool {
        let (written, write) = self.hard_state;
        written == self.present_hard_state() && host.is_flushed(write)
    }

    pub(crate) fn present_hard_state(&self) -> HardState {
        let vote = self.raft.raft.vote;
        HardState {
            epoch: self.epoch(),
            vote: (vote != raft::INVALID_ID).then_some(vote),
        }
    }

    /// A request for a vote goes to the life that a seat's node has now, so every stand-in that a candidate
    /// counts was there when it asked. Otherwise one harmed copy after another could add up to a quorum.
    pub(crate) fn send_raft(&self, mut message: eraftpb::Message, host: &mut impl Host) {
        let present = self.find(message.to).and_then(|to| self.life_of(to.node));
        let Some(to) = present.filter(|it| it.node != self.life.node) else {
            return;
        };
        if message.msg_type == MessageType::MsgRequestPreVote && self.is_forced() {
            message.term = self.next_epoch();
        }
        if !self.is_outdated(&message) && (to.id() == message.to || asks_for_vote(&message)) {
            message.to = to.id();
            self.send(to.node, Body::Raft(RaftMessage::new(message)), host);
        }
    }

    pub(crate) fn send(&self, node: NodeId, body: Body, host: &mut impl Host) {
        let from = self.life;
        let is_real = !self.is_forced() || self.is_primary() && self.has_all_of(node);
        let seat = self.configuration.voters.of(node).filter(|_| is_real);
        let seat = seat.map(VoterId::id);
        let message = Message {
            from,
            seat,
            lone: self.lone(),
            growth: self.growth(),
            body,
        };
        host.send(node, message);
    }
}
