//! What only the primary does: count acknowledgements, and see that every copy gets the log.
//!
//! Left alone, Raft would commit an entry that two replicas hold before the primary's own flush, against
//! promise 1. So it never sees an acknowledgement for more than the primary has flushed: the rest is held
//! back here until the flush catches up. The commit index is then right wherever it appears, and none of
//! its many ways out needs a guard.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::ProgressState;
use raft::eraftpb::{self, MessageType};
use reprise_types::membership::VoterId;
use reprise_types::probe::{planted, reached};
use reprise_types::{Epoch, LogIndex, Moment, NodeId};

use crate::backoff::Backoff;
use crate::message::Body;
use crate::transfer::Transfers;
use crate::uncommitted::Uncommitted;
use crate::{Group, Host};

/// The messages of entries that may be on their way to a copy that is far behind.
const CATCH_UP_MESSAGES: usize = 4;
/// A primary that cruises waits this many of `Settings::retry` before a first heartbeat. So does a [quiet](Group::set_quiet)
/// one that has only a commit to tell of.
pub(crate) const QUIET_RETRIES: u32 = 6;

/// What the primary knows in one epoch.
#[derive(Default)]
pub(crate) struct Leadership {
    pub epoch: Epoch,
    pub uncommitted: Uncommitted,
    /// By the id of each one's life.
    pub followers: BTreeMap<u64, Follower>,
    /// Whether Raft has been told of every life that has come or gone.
    pub has_admitted_all: bool,
    /// The first entry since the configuration was applied, or a stand-in was met. Whoever acknowledges it
    /// does so after that, and knows the configuration to be committed.
    pub barrier: LogIndex,
    pub transfers: Transfers,
    /// Set while some copy within reach has not caught up.
    pub heartbeat_at: Option<Moment>,
    backoff: Backoff<(LogIndex, usize)>,
    /// When each node was last sent one for that reason.
    heartbeats: BTreeMap<NodeId, Moment>,
    pub is_quiet: bool,
    /// The last entry that every copy was seen to have while the primary was quiet.
    pub settled: u64,
    /// Whether it has begun to send the log to a copy that has acknowledged nothing.
    has_streamed: bool,
}

impl Leadership {
    /// Whether it is of this epoch, and has nothing left to do for a copy that has come or gone.
    pub(crate) fn is_settled(&self, epoch: Epoch, last: LogIndex) -> bool {
        self.epoch == epoch && self.has_admitted_all && last >= self.barrier
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Follower {
    /// How far it has really flushed.
    pub flushed: LogIndex,
    /// It has caught up once it has this entry, which was the last when the primary met it.
    pub target: LogIndex,
}

impl Group {
    pub(crate) fn leadership(&mut self) -> &mut Leadership {
        let epoch = self.epoch();
        if self.leadership.epoch != epoch {
            self.leadership = Leadership {
                epoch,
                ..Leadership::default()
            };
        }
        &mut self.leadership
    }

    pub(crate) fn lead(&mut self, host: &mut impl Host) {
        self.admit_learners();
        self.pace_laggards();
        self.stream_to_predecessor(host);
        self.stream_to_founders();
        self.count_held_acknowledgements();
        self.count_stand_in_acknowledgements(host);
        self.send_heartbeats(host);
        self.continue_transfer(host);
        self.continue_change(host);
        if self.last_index() < self.leadership.barrier {
            self.propose(Vec::new());
        }
        if std::mem::take(&mut self.express.has_unsent) && self.is_primary() {
            self.raft.raft.bcast_append();
        }
    }

    /// A quiet primary sends no message only to tell of a commit. The copies hear of it with the next
    /// entry, or from a heartbeat if none follows soon.
    pub fn set_quiet(&mut self, is_quiet: bool) {
        let is_quiet = is_quiet && self.is_primary();
        self.leadership.is_quiet = is_quiet;
        self.raft.skip_bcast_commit(is_quiet);
    }

    /// How much of its own log the primary has flushed.
    pub(crate) fn flushed(&self) -> LogIndex {
        LogIndex(self.raft.raft.raft_log.persisted)
    }

    /// How much of the primary's log a life has.
    pub(crate) fn flushed_by(&self, life: VoterId) -> Option<LogIndex> {
        Some(self.leadership.followers.get(&life.id())?.flushed)
    }

    /// For the primary: whether a node's seated life is its present one, and has all that is committed.
    pub fn is_keeping_up(&self, node: NodeId) -> bool {
        let life = self.life_of(node).filter(|it| self.is_voter(it.id()));
        life.is_some_and(|it| it == self.life || self.flushed_by(it) >= Some(self.commit()))
    }

    /// Lowers an acknowledgement to what the primary has flushed, and remembers the truth.
    pub(crate) fn hold_back(&mut self, ack: &mut eraftpb::Message) {
        if !self.is_primary() || ack.term != self.epoch().0 {
            return;
        } else if ack.reject {
            return self.stop_streaming(ack.from);
        }
        self.admit_learners();
        if let Some(follower) = self.leadership.followers.get_mut(&ack.from) {
            follower.flushed = follower.flushed.max(LogIndex(ack.index));
        }
        if !planted("answer-before-primary-flush") {
            ack.index = ack.index.min(self.flushed().0);
        }
    }

    pub(crate) fn forget_acknowledgements(&mut self, life: VoterId) {
        self.leadership.followers.remove(&life.id());
        self.probe_afresh(life.id());
    }

    /// Raft sends a copy no more than one message until it has an answer, which takes a flush. So a primary that
    /// has handed over because its disk has stalled would hear of no commit, and its players would all have to
    /// leave at once. Its hello says where its log ends, and it is sent the rest. That counts as no acknowledgement.
    fn stream_to_predecessor(&mut self, host: &impl Host) {
        if self.leadership.has_streamed {
            return;
        }
        let found = self.configuration.lives().find_map(|life| {
            self.raft
                .raft
                .prs()
                .get(life.id())
                .filter(|it| it.matched == 0)?;
            let hello = self
                .hello_from(life.node)
                .filter(|it| it.epoch == self.epoch())?;
            let is_ailing = host.is_up(life.node) && !host.is_willing_to_lead(life.node);
            (is_ailing && self.life_of(life.node) == Some(life) && self.log().contains(hello.last))
                .then_some((life.id(), hello.last.index))
        });
        let Some((id, last)) = found else { return };
        reached("replication: the log is streamed to a copy that cannot answer");
        self.leadership.has_streamed = true;
        let progress = self
            .raft
            .raft
            .mut_prs()
            .get_mut(id)
            .expect("it was just found");
        progress.become_replicate();
        progress.next_idx = last.0 + 1;
        self.raft.raft.send_append(id);
    }

    /// Raft would go back to what the copy has acknowledged, which is nothing, and so to a snapshot.
    fn stop_streaming(&mut self, id: u64) {
        let is_unproven =
            |it: &raft::Progress| it.matched == 0 && it.state == ProgressState::Replicate;
        if self.raft.raft.prs().get(id).is_some_and(is_unproven) {
            self.probe_afresh(id);
        }
    }

    fn probe_afresh(&mut self, id: u64) {
        let fresh = raft::Progress::new(self.last_index().0 + 1, self.settings.messages_in_flight);
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(id) {
            *progress = fresh;
        }
    }

    fn count_held_acknowledgements(&mut self) {
        let followers = std::mem::take(&mut self.leadership.followers);
        for (&from, follower) in &followers {
            let index = follower.flushed.min(self.flushed()).0;
            if (self.raft.raft.prs().get(from)).is_some_and(|it| it.matched < index) {
                self.step(eraftpb::Message {
                    msg_type: MessageType::MsgAppendResponse,
                    from,
                    term: self.epoch().0,
                    index,
                    ..Default::default()
                });
            }
        }
        self.leadership.followers = followers;
    }

    /// The other copies within reach, and how far Raft takes each to have come.
    fn progress(&self, host: &impl Host) -> impl Iterator<Item = (VoterId, &raft::Progress)> {
        let nodes = self
            .copies()
            .filter(|&it| it != self.life.node && host.is_up(it));
        let lives = nodes.filter_map(|node| self.life_of(node));
        lives.filter_map(|life| Some((life, self.raft.raft.prs().get(life.id())?)))
    }

    /// Heartbeats only make up for lost messages, so they stop when every copy has caught up.
    fn send_heartbeats(&mut self, host: &mut impl Host) {
        let (last, commit) = (self.last_index().0, self.raft.raft.raft_log.committed);
        let is_behind = |it: &raft::Progress| it.matched < last || it.committed_index < commit;
        let is_anyone_behind = self.progress(host).any(|(_, it)| is_behind(it));

        let retry = self.settings.retry;
        let soon = host.now() + retry;
        let mut due = self.leadership.heartbeat_at.unwrap_or(soon);
        let wait = match is_anyone_behind {
            true => self.heartbeat_wait(host),
            false => retry,
        };
        let lacks_entries = || self.progress(host).any(|(_, it)| it.matched < last);
        if self.express.is_cruising {
            // The express path has just timed it.
        } else if !self.leadership.is_quiet || lacks_entries() {
            due = due.min(host.now() + wait);
        } else if std::mem::replace(&mut self.leadership.settled, last) != last {
            due = host.now() + retry * QUIET_RETRIES;
        }
        self.leadership.heartbeat_at = if !is_anyone_behind {
            self.leadership.backoff.reset();
            None
        } else if host.has_come(due) {
            self.ping_those_that_have_had_time(host);
            self.tell_of_trimming(host);
            Some(host.wake_after(wait))
        } else {
            Some(due)
        };
    }

    /// A copy that is fetching a snapshot, or has yet to be made, speaks up when it is ready. So heartbeats grow seldom
    /// while only such copies are behind.
    fn heartbeat_wait(&mut self, host: &impl Host) -> Duration {
        let (last, base) = (self.last_index(), self.log().base().index.0);
        let is_met = |life: VoterId| self.has_met(life.node);
        let may_have_lost_some = self.progress(host).any(|(life, it)| {
            let is_behind = it.matched < last.0 || it.committed_index < self.commit.0;
            is_behind && it.next_idx > base && is_met(life)
        });
        if may_have_lost_some {
            self.leadership.backoff.reset();
        } else {
            let met = self.progress(host).filter(|it| is_met(it.0)).count();
            self.leadership.backoff.observe((last, met), host.now());
        }
        (self.leadership.backoff).wait(self.settings.retry, host.now())
    }

    /// Over a slow link, the last heartbeat or its answer may still be on the way.
    fn ping_those_that_have_had_time(&mut self, host: &impl Host) {
        let (earlier, now) = (self.raft.raft.msgs.len(), host.now());
        self.raft.ping();
        for heartbeat in self.raft.raft.msgs.split_off(earlier) {
            if let Some(VoterId { node, .. }) = self.find(heartbeat.to)
                && (self.leadership.heartbeats.get(&node))
                    .is_none_or(|&at| now >= at + host.lag(node))
            {
                self.leadership.heartbeats.insert(node, now);
                self.raft.raft.msgs.push(heartbeat);
            }
        }
    }

    /// Until Raft knows where a copy's log ends, it takes each answer for a sign that its entries were lost. But
    /// they may only be slow, and the heartbeats that have queued behind them would each have them sent again.
    pub(crate) fn on_heartbeat_answer(
        &mut self,
        from: VoterId,
        answer: eraftpb::Message,
        host: &impl Host,
    ) {
        let earlier = self.raft.raft.msgs.len();
        self.step(answer);
        let raft = &mut self.raft.raft;
        if (raft.prs().get(from.id())).is_none_or(|it| it.state != ProgressState::Probe) {
            return;
        }
        let is_probe = |it: &eraftpb::Message| it.to == from.id() && !it.entries.is_empty();
        if let Some(place) = raft.msgs[earlier..].iter().position(is_probe) {
            let (term, index) = (raft.term, raft.msgs[earlier + place].index);
            let is_same =
                |it: &eraftpb::Message| is_probe(it) && (it.term, it.index) == (term, index);
            if raft.msgs[..earlier].iter().any(is_same)
                || host.is_sending(from.node, Epoch(term), LogIndex(index))
            {
                raft.msgs.remove(earlier + place);
            }
        }
    }

    /// Raft has nothing to send to a copy whose next entry has been trimmed.
    fn tell_of_trimming(&self, host: &mut impl Host) {
        let (epoch, base) = (self.epoch(), self.log().base());
        let behind = (self.progress(host)).filter(|(_, it)| it.next_idx <= base.index.0);
        for node in Vec::from_iter(behind.map(|(life, _)| life.node)) {
            self.send(node, Body::Trimmed { epoch, base }, host);
        }
    }

    /// Whether this is the primary, and a copy within reach needs entries from before its log's first.
    pub fn has_trimmed_past_a_copy(&self, host: &impl Host) -> bool {
        let base = self.log().base().index.0;
        self.is_primary() && self.progress(host).any(|(_, it)| it.next_idx <= base)
    }

    /// How much of the log every learner within reach has. Only the primary knows.
    pub fn held_by_learners(&self, host: &impl Host) -> LogIndex {
        let is_learner = |life: &VoterId| self.is_primary() && !self.is_voter(life.id());
        let learners = self.progress(host).filter(|(life, _)| is_learner(life));
        LogIndex(learners.map(|(_, it)| it.matched).min().unwrap_or(u64::MAX))
    }

    /// Raft counts messages and not bytes, so it would send a copy that is far behind a gigabyte at once, ahead of
    /// every other world's entries. Such a copy gets a narrow window. Any other lacks no more than would fill that,
    /// beside what is not yet committed.
    fn pace_laggards(&mut self) {
        let usual = self.settings.messages_in_flight;
        let narrow = CATCH_UP_MESSAGES.min(usual);
        let most_bytes = (narrow * self.settings.message_bytes) as u64;
        let (commit, raft) = (self.commit, &mut self.raft.raft);
        // Nearly always there is none, and then nothing is allocated.
        let log = &raft.raft_log.store.log;
        let laggards = (raft.prs().iter())
            .filter(|(_, it)| log.bytes_between(LogIndex(it.matched), commit) > most_bytes);
        let laggards = Vec::from_iter(laggards.map(|(&id, _)| id));
        for (id, progress) in raft.mut_prs().iter_mut() {
            if !laggards.contains(id) {
                progress.ins.set_cap(usual);
                continue;
            }
            // What is in flight may all be lost, and Raft would free only one place for each heartbeat. It may also
            // be only slow, so it is not sent again, but counted as one full window.
            let is_wide = progress.ins.count() > narrow;
            progress.ins.set_cap(narrow);
            if is_wide {
                reached("replication: the window of a copy that lags is narrowed");
                progress.ins.reset();
                (0..narrow).for_each(|_| progress.ins.add(progress.next_idx - 1));
            }
        }
    }

    /// Raft answers one copy's question with a heartbeat to all. Every node follows the directory and asks
    /// after an election, so that would be the square of the fleet.
    pub(crate) fn sparing_learners(&mut self, asker: Option<NodeId>, act: impl FnOnce(&mut Self)) {
        let earlier = self.raft.raft.msgs.len();
        act(self);
        let asker = asker.and_then(|node| self.life_of(node));
        let needed = self.configuration.lives().chain(asker).map(VoterId::id);
        let is_needless = |message: &mut eraftpb::Message| {
            message.msg_type == MessageType::MsgHeartbeat
                && needed.clone().all(|id| id != message.to)
        };
        (self.raft.raft.msgs.extract_if(earlier.., is_needless)).for_each(drop);
    }
}
