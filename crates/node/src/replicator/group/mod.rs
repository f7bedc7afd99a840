//! A copy's part in Raft: a thin wrapper around the `raft` crate.
//!
//! The crate keeps the log safe. It is never ticked, because elections and heartbeats are driven
//! from what the node knows of its peers; see [`election`].

mod election;
mod learners;
mod membership;
mod primary;
mod translate;

use std::collections::VecDeque;

use raft::eraftpb::{self, MessageType};
use raft::{RawNode, StateRole};
use reprise_disk::{RecordBody, Standing};
use reprise_types::probe::{planted, reached};
use reprise_types::roster::Roster;
use reprise_types::{Epoch, LogIndex, NodeId};

use self::election::Election;
use self::primary::Reign;
use self::translate::Storage;
pub(super) use self::translate::is_from_primary;
use super::entries::{Entries, Tip};
use super::message::Message;
use super::stage::Ledger;
use super::turn::Turn;
use crate::limits::MAX_UNFLUSHED_BYTES;

pub(super) struct Group {
    node: RawNode<Storage>,
    /// As last written.
    standing: Standing,
    /// What Raft has been configured with.
    roster: Roster,
    unflushed: VecDeque<Unflushed>,
    read_answers: Vec<(Vec<u8>, LogIndex)>,
    election: Election,
    reign: Reign,
}

/// What waits for one write to be durable.
struct Unflushed {
    write: u64,
    /// The last of Raft's batches that the write completes.
    ready: u64,
    /// Votes and acknowledgements: messages that vouch for what is on disk.
    promises: Vec<eraftpb::Message>,
}

impl Group {
    /// The ledger must be durable.
    pub(super) fn new(ledger: Ledger, turn: &Turn<'_>) -> Self {
        let settings = raft::Config {
            id: turn.config().node.0,
            applied: ledger.commit.0,
            pre_vote: true,
            max_size_per_msg: turn.tuning().message_bytes as u64,
            max_inflight_msgs: turn.tuning().messages_in_flight,
            max_uncommitted_size: turn.tuning().uncommitted_bytes as u64,
            ..raft::Config::default()
        };
        let standing = ledger.standing;
        let silence = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(
            &settings,
            Storage::new(ledger, turn.config().node),
            &silence,
        );
        let mut group = Self {
            node: node.expect("the settings are valid"),
            standing,
            roster: Roster::default(),
            unflushed: VecDeque::new(),
            read_answers: Vec::new(),
            election: Election::default(),
            reign: Reign::default(),
        };
        group.obey_roster();
        group
    }

    pub(super) fn epoch(&self) -> Epoch {
        Epoch(self.node.raft.term)
    }

    pub(super) fn standing(&self) -> Standing {
        let vote = translate::node(self.node.raft.vote);
        Standing {
            epoch: self.epoch(),
            vote,
            suspect: false,
        }
    }

    pub(super) fn primary(&self) -> Option<NodeId> {
        translate::node(self.node.raft.leader_id)
    }

    pub(super) fn is_primary(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// The log as of the last turn.
    pub(super) fn entries(&self) -> &Entries {
        &self.node.store().entries
    }

    /// How much of [`Self::entries`] is durable on the primary and a replica.
    pub(super) fn commit(&self) -> LogIndex {
        self.node.store().commit
    }

    /// How much is committed and on this node's own disk. Raft may still need the rest.
    pub(super) fn durably_committed(&self) -> LogIndex {
        LogIndex(self.node.raft.raft_log.applied)
    }

    /// For changing where the log begins. Raft minds the rest.
    pub(super) fn entries_mut(&mut self) -> &mut Entries {
        &mut self.node.mut_store().entries
    }

    /// The primary's log begins after an entry that ours has, so this is as good as an empty append.
    fn go_on_after(&mut self, primary: NodeId, epoch: Epoch, base: Tip) {
        self.step(eraftpb::Message {
            msg_type: MessageType::MsgAppend,
            from: primary.0,
            term: epoch.0,
            index: base.index.0,
            log_term: base.epoch.0,
            commit: base.index.0,
            ..Default::default()
        });
    }

    pub(super) fn last_index(&self) -> LogIndex {
        LogIndex(self.node.raft.raft_log.last_index())
    }

    pub(super) fn awaits_flush(&self) -> bool {
        !self.unflushed.is_empty()
    }

    /// Appends an entry, if this is the primary and it has room.
    pub(super) fn propose(&mut self, entry: Vec<u8>) -> bool {
        self.takes_entries() && self.node.propose(Vec::new(), entry).is_ok()
    }

    pub(super) fn read_index(&mut self, name: Vec<u8>) {
        self.sparing_learners(None, |group| group.node.read_index(name));
    }

    pub(super) fn take_read_answers(&mut self) -> Vec<(Vec<u8>, LogIndex)> {
        std::mem::take(&mut self.read_answers)
    }

    pub(super) fn on_message(&mut self, from: NodeId, message: Message, turn: &mut Turn<'_>) {
        match message {
            Message::Leaderless => self.on_leaderless(from),
            Message::Behind { epoch, base } => self.go_on_after(from, epoch, base),
            Message::Failover(heir) if self.is_primary() => self.request_failover(heir, turn),
            Message::Raft(message) if self.is_outdated_candidacy(&message) => {
                reached("node: a candidate obeys a roster that has been replaced");
            }
            Message::Raft(message) => {
                if let Some(message) = translate::from_wire(message, from, turn.config().node) {
                    self.on_raft_message(message, turn);
                }
            }
            _ => {}
        }
    }

    fn on_raft_message(&mut self, mut message: eraftpb::Message, turn: &mut Turn<'_>) {
        let is_heeded = match message.msg_type {
            MessageType::MsgAppend => turn.host.writes.unflushed_bytes() < MAX_UNFLUSHED_BYTES,
            MessageType::MsgHeartbeat => message.commit <= self.last_index().0,
            MessageType::MsgAppendResponse => {
                self.hold_back(&mut message);
                true
            }
            _ => self.heeds(&message),
        };
        match message.msg_type {
            MessageType::MsgReadIndex => self.sparing_learners(None, |group| group.step(message)),
            _ if is_heeded => self.step(message),
            _ => {}
        }
    }

    fn step(&mut self, message: eraftpb::Message) {
        // Raft refuses only messages that are of no use to it.
        let _ = self.node.step(message);
    }

    /// Does what follows from everything since the last turn.
    pub(super) fn advance(&mut self, turn: &mut Turn<'_>) {
        loop {
            self.review_roster(turn);
            self.on_flushed(turn);
            self.lead(turn);
            if !self.node.has_ready() {
                break;
            }
            self.take_ready(turn);
        }
    }

    fn take_ready(&mut self, turn: &mut Turn<'_>) {
        let mut ready = self.node.ready();
        let write = self.write(ready.entries(), turn);

        let shunned = self.shunned().filter(|_| self.is_primary());
        let mut promises = Vec::new();
        for message in ready
            .take_messages()
            .into_iter()
            .chain(ready.take_persisted_messages())
            .filter(|message| Some(NodeId(message.to)) != shunned)
        {
            match is_promise(&message) {
                true => promises.push(message),
                false => translate::send(message, turn),
            }
        }
        let answers = ready.take_read_states().into_iter();
        self.read_answers
            .extend(answers.map(|it| (it.request_ctx, LogIndex(it.index))));

        // With nothing to write, its promises still rest on whatever was written before.
        match self.unflushed.back_mut() {
            Some(last) if write <= last.write => {
                last.ready = ready.number();
                last.promises.append(&mut promises);
            }
            _ => self.unflushed.push_back(Unflushed {
                write,
                ready: ready.number(),
                promises,
            }),
        }
        self.node.advance_append_async(ready);
        self.node.advance_apply();
    }

    /// Logs what has changed. Returns the number of the write, or 0 if nothing has.
    fn write(&mut self, entries: &[eraftpb::Entry], turn: &mut Turn<'_>) -> u64 {
        let mut write = 0;
        let standing = self.standing();
        if std::mem::replace(&mut self.standing, standing) != standing {
            let vote = standing.vote.filter(|_| !planted("forget-vote"));
            write = turn.write(RecordBody::Standing(Standing { vote, ..standing }));
        }

        let log = &self.node.raft.raft_log;
        let is_unclamped = planted("send-unclamped-commit") && self.is_primary();
        let commit = LogIndex(log.committed.min(if is_unclamped {
            log.persisted
        } else {
            u64::MAX
        }));
        let storage = self.node.mut_store();
        storage.commit = storage.commit.max(commit);

        if let Some(first) = entries.first().map(|first| LogIndex(first.index)) {
            if first <= storage.entries.tip().index {
                reached("node: a replica drops entries that were never committed");
            }
            let entries: Vec<_> = entries.iter().map(translate::to_entry).collect();
            storage.entries.replace(first, &entries);
            turn.write(RecordBody::Entries { first, entries });
            // It only saves waiting for a primary after a restart, so it never gets its own flush.
            write = turn.write(RecordBody::Commit(commit));
        }
        write
    }

    fn on_flushed(&mut self, turn: &mut Turn<'_>) {
        let mut promises = Vec::new();
        while let Some(mut flushed) = self.unflushed.pop_front_if(|it| turn.is_flushed(it.write)) {
            self.node.on_persist_ready(flushed.ready);
            promises.append(&mut flushed.promises);
        }

        // Acknowledgements are cumulative, so the highest speaks for those before it.
        promises.dedup_by(|later, earlier| {
            let is_ack = |it: &eraftpb::Message| it.msg_type == MessageType::MsgAppendResponse;
            let is_same_reign = (later.to, later.term) == (earlier.to, earlier.term);
            let is_run = is_ack(later) && is_ack(earlier) && is_same_reign;
            if is_run {
                earlier.index = earlier.index.max(later.index);
                earlier.commit = earlier.commit.max(later.commit);
            }
            is_run
        });
        promises
            .into_iter()
            .for_each(|promise| translate::send(promise, turn));
    }
}

fn is_promise(message: &eraftpb::Message) -> bool {
    match message.msg_type {
        MessageType::MsgRequestVote | MessageType::MsgRequestVoteResponse => true,
        MessageType::MsgAppendResponse => !message.reject && !planted("ack-before-replica-flush"),
        _ => false,
    }
}
