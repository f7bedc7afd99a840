//! One copy's part in a Raft group: messages in, and writes and messages out in a safe order.

use std::collections::{BTreeMap, VecDeque};

use raft::eraftpb::{self, MessageType};
use raft::{RawNode, StateRole};
use reprise_disk::{Entry, HardState, RecordBody, WorldLog};
use reprise_types::membership::{Configuration, EntryId, Life};
use reprise_types::probe::{planted, reached};
use reprise_types::{Epoch, LogIndex, NodeId};

use crate::counts::Counts;
use crate::election::Election;
use crate::membership::latest_committed;
use crate::message::{Body, RaftMessage, asks_for_vote};
use crate::primary::Leadership;
use crate::raw::{at_least, empty_append, speaks_for_disk, start_raft};
use crate::recovery::Recovery;
use crate::storage::{Storage, from_raft_entry};
use crate::{Host, Log, Message, Settings};

/// One copy's part in its world's Raft group.
///
/// Tell it of events, then call [`keep_a_primary`](Self::keep_a_primary), propose, and call
/// [`advance`](Self::advance). Do the same after every flush for as long as it
/// [awaits one](Self::awaits_flush), and whenever a link goes up or down.
pub struct Group {
    pub(crate) life: Life,
    pub(crate) settings: Settings,
    pub(crate) raft: RawNode<Storage>,
    /// The last that has been applied.
    pub(crate) configuration: Configuration,
    /// The life that each node's copy was last heard to have.
    pub(crate) peers: BTreeMap<NodeId, Life>,
    pub(crate) election: Election,
    pub(crate) leadership: Leadership,
    pub(crate) recovery: Recovery,
    pub(crate) counts: Counts,
    /// As last written, and the write that holds it.
    hard_state: (HardState, u64),
    commit: LogIndex,
    /// The entries up to here have been searched for a configuration to write.
    saved_commit: LogIndex,
    unflushed: VecDeque<Unflushed>,
    read_answers: Vec<(Vec<u8>, LogIndex)>,
    /// A primary's last word of where its log begins, if this log did not reach that.
    unanswered: Option<(Life, Epoch, EntryId)>,
}

/// What waits for one write to be durable.
#[derive(Default)]
struct Unflushed {
    write: u64,
    /// The last of Raft's batches that the write completes.
    ready: u64,
    /// Messages that speak for what is on disk.
    messages: Vec<eraftpb::Message>,
}

/// Why a copy cannot follow its primary by entries alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// A snapshot from this entry or later, since the primary's log begins there.
    Snapshot(LogIndex),
    /// To be dropped and made again, since the world has gone on without entries that it may hold.
    FreshStart,
    /// The same, since it has been put back to when it was the only voter, or has followed one that was.
    Company,
    /// An operator's choice, since it has met a copy of another history. It takes no more part.
    Choice,
}

impl Group {
    /// Starts from what the disk holds. `life` is the node's.
    pub fn new(life: Life, stored: WorldLog, settings: Settings) -> Self {
        let life = Life {
            incarnation: stored.incarnation,
            ..life
        };
        let (configuration, commit) = latest_committed(&stored);
        let (index, epoch) = stored.base;
        let log = Log::new(EntryId { epoch, index }, stored.entries).with_earlier(stored.earlier);

        let floor = stored.floor.max(configuration.at);
        let hard_state = at_least(stored.hard_state, floor.epoch);
        let mut group = Self {
            raft: start_raft(life, log, hard_state, commit, &configuration, &settings),
            life,
            settings,
            configuration,
            peers: BTreeMap::new(),
            election: Election::default(),
            leadership: Leadership::default(),
            recovery: Recovery::new(floor),
            counts: Counts::from(commit),
            hard_state: (stored.hard_state, 0),
            commit,
            saved_commit: commit,
            unflushed: VecDeque::new(),
            read_answers: Vec::new(),
            unanswered: None,
        };
        group.commit_own_change();
        group
    }

    /// This copy's.
    pub fn life(&self) -> Life {
        self.life
    }

    /// The latest that it has heard of.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.raft.raft.term)
    }

    /// The epoch and vote that its disk has been given. A copy that is made again goes on from them.
    pub fn written_hard_state(&self) -> HardState {
        self.hard_state.0
    }

    /// The node whose copy it takes for the primary.
    pub fn primary(&self) -> Option<NodeId> {
        self.find(self.raft.raft.leader_id).map(|life| life.node)
    }

    /// Whether that is this one.
    pub fn is_primary(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    /// The log, as of the last [`advance`](Self::advance).
    pub fn log(&self) -> &Log {
        &self.raft.store().log
    }

    /// How much of [that](Self::log) is durable on the primary and a replica.
    pub fn commit(&self) -> LogIndex {
        self.commit
    }

    /// The last entry, even if it has only just been proposed.
    pub fn last_index(&self) -> LogIndex {
        LogIndex(self.raft.raft.raft_log.last_index())
    }

    /// Whether it has written something that is not yet durable.
    pub fn awaits_flush(&self) -> bool {
        !self.unflushed.is_empty() || self.recovery.seating_write.is_some()
    }

    /// Seals and appends an entry, if this is the primary and it has room.
    pub fn propose(&mut self, entry: Vec<u8>) -> bool {
        let sealed = Entry::sealed(self.epoch(), &entry).data.into();
        self.takes_entries() && self.raft.propose(Vec::new(), sealed).is_ok()
    }

    /// Whether the entries that are not yet committed leave room for one of this size.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        let taken = self.raft.raft.uncommitted_size();
        taken == 0 || taken + bytes <= self.settings.uncommitted_bytes
    }

    /// Asks how much had been committed by now. The question needs a name that no other has had.
    pub fn read_index(&mut self, name: Vec<u8>) {
        if !self.is_forced() {
            self.sparing_learners(None, |group| group.raft.read_index(name));
        }
    }

    /// The answers that have come. A question may get none.
    pub fn take_read_answers(&mut self) -> Vec<(Vec<u8>, LogIndex)> {
        std::mem::take(&mut self.read_answers)
    }

    /// Writes the commit index, which is otherwise written only along with entries. Any configuration that
    /// it covers goes first, so that the disk can lose a committed entry and not forget who votes.
    pub fn save_commit(&mut self, host: &mut impl Host) -> u64 {
        let after = self.saved_commit.max(self.log().base().index);
        let entries = self.log().between(after, self.commit, usize::MAX);
        let configurations = entries.filter_map(|it| Configuration::from_entry(&it.data));
        if let Some(last) = configurations.last()
            && last.at >= self.configuration.at
        {
            host.write(RecordBody::Configuration(Box::new(last)));
        }
        self.saved_commit = self.commit;
        host.write(RecordBody::Commit(self.commit))
    }

    /// Drops the entries up to `through`, or as many of them as Raft has finished with. Returns whether
    /// there were any.
    pub fn trim(&mut self, through: LogIndex, host: &mut impl Host) -> bool {
        let through = through.min(LogIndex(self.raft.raft.raft_log.applied));
        let has_any = through > self.log().base().index;
        if has_any {
            let EntryId { index, epoch } = self.raft.mut_store().log.trim(through);
            host.write(RecordBody::Trim { index, epoch });
        }
        has_any
    }

    /// Makes the log begin earlier, if these entries end where it begins now. Returns the write.
    pub fn prepend(
        &mut self,
        after: EntryId,
        entries: Vec<Entry>,
        host: &mut impl Host,
    ) -> Option<u64> {
        self.raft.mut_store().log.prepend(after, &entries).then(|| {
            reached("replication: a log is made to begin earlier");
            let base = (after.index, after.epoch);
            host.write(RecordBody::Earlier { base, entries })
        })
    }

    /// Makes sure that the log goes on from a snapshot, whose last entry is `base`. That entry is
    /// committed, so a log that lacks it holds nothing of value beyond it. Returns such a log.
    pub fn install_snapshot(
        &mut self,
        base: EntryId,
        configuration: Configuration,
        host: &mut impl Host,
    ) -> Option<Log> {
        if self.log().contains(base) {
            return None;
        }
        reached("replication: a log starts again from a snapshot");
        self.stop_forcing();
        self.counts.note_commit(base.index);
        let EntryId { epoch, index } = base;
        let hard_state = at_least(self.present_hard_state(), epoch);
        let (was_stand_in, followed) = (self.is_stand_in(), self.raft.raft.leader_id);
        if configuration.at > self.configuration.at {
            self.configuration = configuration;
        }
        host.write(RecordBody::HardState(hard_state));
        host.write(RecordBody::Configuration(Box::new(self.configuration)));
        let write = host.write(RecordBody::Reset { index, epoch });
        self.recovery.seating_write = was_stand_in.then_some(write);

        let old = std::mem::take(&mut self.raft.mut_store().log);
        let (log, settings) = (Log::new(base, Vec::new()), &self.settings);
        self.raft = start_raft(
            self.life,
            log,
            hard_state,
            index,
            &self.configuration,
            settings,
        );
        (self.hard_state, self.commit) = ((hard_state, write), index);
        self.saved_commit = index;
        self.unflushed = VecDeque::from([Unflushed {
            write,
            ..Unflushed::default()
        }]);
        // Answers the primary at once, since by the time that it asks again it may have trimmed past this snapshot.
        if let Some((primary, epoch, base)) = self.unanswered.take()
            && (primary.id(), epoch) == (followed, self.epoch())
            && self.log().reaches(base)
        {
            self.step(empty_append(primary, epoch, base));
        }
        Some(old)
    }

    /// Takes a message from the copy on another node.
    pub fn on_message(&mut self, message: Message, host: &mut impl Host) -> Option<Need> {
        if !self.is_well_formed(&message) {
            reached("replication: a malformed message is dropped");
            return None;
        }
        if self.stops_for(&message) {
            return Some(Need::Choice);
        }
        if self.is_left_behind_by(&message) {
            return Some(Need::FreshStart);
        }
        if let Some(lone) = message.lone.filter(|&it| self.has_outgrown(it)) {
            self.send(message.from.node, Body::Outgrown(lone), host);
            return None;
        }
        let Message { from, body, .. } = message;
        self.meet(from);
        match body {
            Body::Raft(message) => self.on_raft_message(from, message.into_raft(from)?, host),
            Body::Hello(hello) => self.on_hello(from, hello, host),
            Body::Trimmed { epoch, base } if !self.log().reaches(base) => {
                self.unanswered = Some((from, epoch, base));
                return Some(Need::Snapshot(base.index));
            }
            Body::Trimmed { epoch, base } => self.step(empty_append(from, epoch, base)),
            Body::Transfer(successor) if self.is_primary() => self.transfer(successor, host),
            Body::AcceptLoss(last) if last == self.log().last() => _ = self.accept_loss(host),
            Body::Outgrown(lone) if self.is_still(lone) => return Some(Need::Company),
            Body::Transfer(_) | Body::AcceptLoss(_) | Body::Outgrown(_) => {}
        }
        None
    }

    fn on_raft_message(&mut self, from: Life, mut message: eraftpb::Message, host: &mut impl Host) {
        if message.to != self.life.id() {
            reached("replication: a message is for another life");
            return self.introduce_to(from.node, host);
        }
        if !self.heeds(from.node, &message, host) {
            return;
        }
        match message.msg_type {
            MessageType::MsgAppend if host.is_disk_backlogged() => return,
            MessageType::MsgAppend | MessageType::MsgHeartbeat => self.election.on_primary_heard(),
            MessageType::MsgAppendResponse => self.hold_back(&mut message),
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                self.note_vote(from, &message);
                // Raft would be content with a majority.
                if self.is_forced() {
                    return;
                }
            }
            // Whatever an era begins with must have been committed before anything is read.
            MessageType::MsgReadIndex if self.is_forced() => return,
            MessageType::MsgReadIndex => {
                return self.sparing_learners(None, |group| group.step(message));
            }
            _ => {}
        }
        self.step(message);
    }

    pub(crate) fn step(&mut self, message: eraftpb::Message) {
        self.counts.note(&message);
        // Raft refuses only messages that are of no use to it.
        let _ = self.raft.raft.step(message);
    }

    /// Does all that follows from what has happened.
    pub fn advance(&mut self, host: &mut impl Host) {
        loop {
            self.on_flushed(host);
            self.review_forcing(host);
            self.count_stand_in_votes(host);
            if self.is_primary() {
                self.lead(host);
            }
            if !self.raft.has_ready() {
                break;
            }
            self.take_ready(host);
        }
    }

    fn take_ready(&mut self, host: &mut impl Host) {
        let mut ready = self.raft.ready();
        let write = self.write(ready.entries(), host);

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
        if self.unflushed.back().is_none_or(|last| last.write < write) {
            self.unflushed.push_back(Unflushed {
                write,
                ..Unflushed::default()
            });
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
    fn write(&mut self, entries: &[eraftpb::Entry], host: &mut impl Host) -> u64 {
        let mut write = 0;
        let hard_state = self.present_hard_state();
        self.check_counts(self.hard_state.0, hard_state);
        if self.hard_state.0 != hard_state {
            let vote = hard_state.vote.filter(|_| !planted("forget-vote"));
            write = host.write(RecordBody::HardState(HardState { vote, ..hard_state }));
            self.hard_state = (hard_state, write);
        }
        self.commit = LogIndex(self.raft.raft.raft_log.committed);

        if let Some(first) = entries.first().map(|first| LogIndex(first.index)) {
            if first <= self.log().last().index {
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

    fn on_flushed(&mut self, host: &mut impl Host) {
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

    fn present_hard_state(&self) -> HardState {
        let vote = self.raft.raft.vote;
        HardState {
            epoch: self.epoch(),
            vote: (vote != raft::INVALID_ID).then_some(vote),
        }
    }

    /// A request for a vote goes to the life that a seat's node has now, so every stand-in that a candidate
    /// counts was there when it asked. Otherwise one harmed copy after another could add up to a quorum.
    fn send_raft(&self, mut message: eraftpb::Message, host: &mut impl Host) {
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
        let is_real = self.is_primary() || !self.is_forced();
        let seat = self.configuration.voters.of(node).filter(|_| is_real);
        let seat = seat.map(Life::id);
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
