//! One copy's part in a Raft group: its state, and the messages that come in.

use std::collections::{BTreeMap, VecDeque};

use raft::eraftpb::{self, MessageType};
use raft::{RawNode, StateRole};
use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::probe::reached;
use reprise_types::{Epoch, LogIndex, NodeId};
use reprise_wal::{Entry, HardState, RecordBody, WorldLog};

use crate::counts::Counts;
use crate::election::Election;
use crate::express::Express;
use crate::membership::latest_committed;
use crate::message::{Body, Lone};
use crate::primary::Leadership;
use crate::raw::{at_least, empty_append, start_raft};
use crate::ready::Unflushed;
use crate::recovery::Recovery;
use crate::storage::Storage;
use crate::{Host, Log, Message, Settings, rules};

/// About how many bytes of entries go in one record when they are written to the disk again.
const PUT_BACK_BYTES: usize = 1 << 20;

/// One copy's part in its world's Raft group.
///
/// Tell it of events, then call [`keep_a_primary`](Self::keep_a_primary), propose, and call
/// [`advance`](Self::advance). Do the same after every flush for as long as it
/// [awaits one](Self::awaits_flush), and whenever a link goes up or down.
pub struct Group {
    pub(crate) life: VoterId,
    pub(crate) settings: Settings,
    pub(crate) raft: RawNode<Storage>,
    /// The last that has been applied.
    pub(crate) configuration: Configuration,
    /// The life that each node's copy was last heard to have.
    pub(crate) peers: BTreeMap<NodeId, VoterId>,
    pub(crate) election: Election,
    pub(crate) leadership: Leadership,
    pub(crate) recovery: Recovery,
    pub(crate) counts: Counts,
    pub(crate) express: Express,
    /// As last written, and the write that holds it.
    pub(crate) hard_state: (HardState, u64),
    pub(crate) commit: LogIndex,
    /// The entries up to here have been searched for a configuration to write.
    pub(crate) saved_commit: LogIndex,
    pub(crate) unflushed: VecDeque<Unflushed>,
    pub(crate) read_answers: Vec<(Vec<u8>, LogIndex)>,
    /// A primary's last word of where its log begins, if this log did not reach that.
    unanswered: Option<(VoterId, Option<Lone>, Epoch, EntryId)>,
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
    /// Frees what an idle group does not need. It is allocated again when entries flow.
    pub fn free_buffers(&mut self) {
        self.raft.raft.maybe_free_inflight_buffers();
        self.leadership.uncommitted.free_buffer();
    }

    /// Starts from what the disk holds. `life` is the node's.
    pub fn new(life: VoterId, stored: WorldLog, settings: Settings) -> Self {
        let life = VoterId {
            incarnation: stored.incarnation,
            ..life
        };
        let (configuration, commit) = latest_committed(&stored);
        let (index, epoch) = stored.base;
        let log = Log::new(EntryId { epoch, index }, stored.entries).with_earlier(stored.earlier);

        let floor = stored.floor.max(configuration.at);
        let hard_state = at_least(stored.hard_state, floor.epoch);
        let mut group = Self {
            express: Express::new(log.last().index),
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
    pub fn life(&self) -> VoterId {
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
        let data = Entry::sealed(self.epoch(), &entry).data;
        let bytes = data.len();
        if !self.takes_entries() || !self.has_room_for(bytes) {
            return false;
        }
        // It is sent in the next `advance`, by whichever path is open then.
        let is_logged = match self.express.is_allowed && self.is_voter(self.life.id()) {
            true => {
                self.express.has_unsent = true;
                let entry = eraftpb::Entry {
                    data,
                    ..Default::default()
                };
                self.raft.raft.append_entry(&mut [entry])
            }
            false => self.raft.propose(Vec::new(), data.into()).is_ok(),
        };
        if is_logged {
            let index = self.last_index();
            self.leadership().uncommitted.add(index, bytes);
        }
        is_logged
    }

    /// Whether the entries that are not yet committed leave room for one of this size.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        let (leadership, limit) = (&self.leadership, self.settings.uncommitted_bytes);
        leadership.epoch != self.epoch() || leadership.uncommitted.has_room_for(bytes, limit)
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
            && (last.at == self.configuration.at
                || rules::supersedes(&last, &self.configuration, self.epoch()))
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
            self.trim_disk(through, host);
            self.raft.mut_store().log.trim(through);
        }
        has_any
    }

    /// Like [`trim`](Self::trim), but the entries stay in memory until that is called too.
    pub fn trim_disk(&mut self, through: LogIndex, host: &mut impl Host) -> bool {
        let through = through.min(LogIndex(self.raft.raft.raft_log.applied));
        let log = &mut self.raft.mut_store().log;
        let has_any = through > log.stored_base();
        if has_any {
            let EntryId { index, epoch } = log.at(through).expect("only what is held is trimmed");
            log.unstored = index;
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
        let log = &mut self.raft.mut_store().log;
        let mut stored_base = log.at(log.stored_base())?;
        log.prepend(after, &entries).then_some(())?;
        reached("replication: a log is made to begin earlier");
        log.unstored = LogIndex(0);

        // The log on disk must have no hole, so whatever was only in memory goes back first.
        let mut write = |after: EntryId, entries| {
            let base = (after.index, after.epoch);
            host.write(RecordBody::Earlier { base, entries })
        };
        let joint = LogIndex(after.index.0 + entries.len() as u64);
        while stored_base.index > joint {
            let (base, mut piece) = log.ending_at(stored_base, PUT_BACK_BYTES)?;
            stored_base = log.at(base.index.max(joint))?;
            piece.drain(..(stored_base.index.0 - base.index.0) as usize);
            write(stored_base, piece);
        }
        Some(write(after, entries))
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
        if rules::supersedes(&configuration, &self.configuration, hard_state.epoch) {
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
        (self.saved_commit, self.express.last_configuration) = (index, index);
        self.unflushed = VecDeque::from([Unflushed::new(write)]);
        // Answers the primary at once, since by the time that it asks again it may have trimmed past this snapshot.
        if let Some((primary, lone, epoch, base)) = self.unanswered.take()
            && (primary.id(), epoch) == (followed, self.epoch())
            && self.log().reaches(base)
            // The snapshot may have shown that it is a founder which has been put back.
            && !lone.is_some_and(|it| self.has_outgrown(it))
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
        if self.stops_for(&message, host) {
            return Some(Need::Choice);
        }
        if self.is_left_behind_by(&message) {
            return Some(Need::FreshStart);
        }
        if let Some(lone) = message.lone.filter(|&it| self.has_outgrown(it)) {
            self.send(message.from.node, Body::Outgrown(lone), host);
            return None;
        }
        if self.would_change_growth(&message) {
            return None;
        }
        self.note_growth(&message, host);
        message.growth.into_iter().for_each(|it| self.hear_of(it));
        if message.growth.is_some_and(|it| self.has_forgotten(it)) {
            return Some(Need::Company);
        }
        let Message {
            from, lone, body, ..
        } = message;
        self.meet(from);
        match body {
            Body::Raft(message) => self.on_raft_message(from, message.into_raft(from)?, host),
            Body::Hello(hello) => self.on_hello(from, hello, lone.is_some(), host),
            Body::Trimmed { epoch, base } if !self.log().reaches(base) => {
                self.unanswered = Some((from, lone, epoch, base));
                return Some(Need::Snapshot(base.index));
            }
            Body::Trimmed { epoch, base } => self.step(empty_append(from, epoch, base)),
            Body::Transfer(successor) if self.is_primary() => self.transfer(successor, host),
            Body::AcceptLoss(last) if last == self.log().last() => _ = self.accept_loss(host),
            Body::Outgrown(lone) if self.is_still(lone) => return Some(Need::Company),
            Body::Transfer(_) | Body::AcceptLoss(_) | Body::Outgrown(_) | Body::Rival => {}
        }
        None
    }

    fn on_raft_message(
        &mut self,
        from: VoterId,
        mut message: eraftpb::Message,
        host: &mut impl Host,
    ) {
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
            MessageType::MsgRequestPreVote => self.make_way_for(from, &message, host),
            MessageType::MsgAppendResponse => self.hold_back(&mut message),
            MessageType::MsgHeartbeatResponse => {
                return self.on_heartbeat_answer(from, message, host);
            }
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                self.note_vote(from, &message);
                // Raft would be content with a majority. And a founder's vote may come before our own is durable.
                if self.is_forced()
                    || self.awaits_first_election() && !self.has_flushed_hard_state(host)
                {
                    return;
                }
            }
            // Whatever an era begins with must have been committed before anything is read.
            MessageType::MsgReadIndex if self.is_forced() => return,
            MessageType::MsgReadIndex => return self.on_read(from, message),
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
        if self.cruise(host) {
            return;
        }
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
}
