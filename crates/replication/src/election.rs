//! Keeping a primary without a heartbeat for each world.
//!
//! A copy believes in its primary for as long as the link to that node is up, the same process is at
//! the other end, and it has not said [`Hello`], which no primary does. While it believes, it ignores
//! candidates. Once it does not, it says hello and campaigns until it hears from a primary. None of
//! this bears on safety.

use std::time::Duration;

use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, StateRole};
use reprise_types::membership::{EntryId, VoterId};
use reprise_types::probe::reached;
use reprise_types::{Epoch, LogIndex, Moment, NodeId};

use crate::backoff::Backoff;
use crate::message::{Body, Hello};
use crate::{Group, Host, rules};

/// How many retries longer a copy that would rather not lead waits for another to stand. It must stand
/// in the end, since its log may be the only one that can win.
const RELUCTANCE: u32 = 10;
/// However many elections have failed, the next waits no longer than this.
const MAX_ELECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A change of primary takes a flush at the successor and one at a voter, and each may wait behind another.
const FLUSHES_PER_CHANGE: u32 = 4;
/// However slow the disks are, no wait is longer by more than this.
const MAX_FLUSH_ALLOWANCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Election {
    /// When to campaign next. `None` while there is a primary.
    campaign_at: Option<Moment>,
    /// When to say hello next. `None` once the primary has been heard from.
    hello_at: Option<Moment>,
    /// The epoch at the last turn, and how many have passed since one had a primary.
    epoch: Epoch,
    failures: u32,
    is_reluctant: bool,
    /// The last epoch in which it has made way for another candidate.
    made_way_in: Option<Epoch>,
    /// Whether this copy was the primary at the last turn.
    has_led: bool,
    /// While there is no primary.
    backoff: Backoff<Box<Prospects>>,
}

/// All that a copy without a primary would say, and whom to. A repeat tells no one anything while it stays the same.
#[derive(PartialEq)]
struct Prospects {
    hello: Hello,
    could_lead: bool,
    /// Each node that is greeted, whether it is within reach, and the life that has been heard from there.
    nodes: Vec<(NodeId, bool, Option<VoterId>)>,
}

impl Election {
    pub(crate) fn on_primary_heard(&mut self) {
        self.hello_at = None;
    }
}

impl Group {
    /// Campaigns, steps down or hands over, as need be. `is_willing` says whether this copy would make a
    /// good primary.
    pub fn keep_a_primary(&mut self, is_willing: bool, host: &mut impl Host) {
        let was_reluctant = std::mem::replace(&mut self.election.is_reluctant, !is_willing);
        if was_reluctant && is_willing && self.election.failures == 0 {
            // Its turn was put off for a reason that has passed, as when a new copy gets its state.
            self.election.campaign_at = None;
        }

        let is_lost = match self.primary() {
            Some(_) if self.is_primary() => !self.could_lead(host),
            Some(primary) => !host.is_up(primary),
            None => self.raft.raft.leader_id != INVALID_ID,
        };
        if is_lost {
            reached("replication: the primary is out of reach");
            self.disbelieve();
        }

        self.review_prospects(host);
        self.say_hello(host);
        match self.primary() {
            None => self.seek_primary(host),
            Some(_) => {
                (self.election.campaign_at, self.election.failures) = (None, 0);
                self.recovery.barred_until = Moment::default();
                self.recovery.lately_heard.clear();
            }
        }
        if self.is_primary() && !is_willing {
            self.transfer(None, host);
        }
        self.election.epoch = self.epoch();
    }

    /// Some of a node's messages have been lost. One of them may have said that it no longer leads, or held its last
    /// entries or acknowledgement. Returns whether that matters here.
    pub fn on_messages_lost(&mut self, node: NodeId, now: Moment) -> bool {
        if self.is_primary() {
            return self.on_acknowledgements_lost(node, now);
        }
        let is_primary = self.primary() == Some(node);
        if is_primary {
            self.election.hello_at.get_or_insert(now);
        }
        is_primary
    }

    /// Any news ends the back-off at once. A copy that is barred has none, since its peers' belief in that grows old.
    fn review_prospects(&mut self, host: &mut impl Host) {
        let was_backed_off = self.repeat_wait(host) > self.settings.retry;
        if self.primary().is_some() || self.is_barred() {
            self.election.backoff.reset();
        } else {
            let describe = |node| (node, host.is_up(node), self.peers.get(&node).copied());
            let prospects = Prospects {
                hello: self.hello(host),
                could_lead: self.could_lead(host),
                nodes: self.greeted(host).into_iter().map(describe).collect(),
            };
            (self.election.backoff).observe(Box::new(prospects), host.now());
        }
        if was_backed_off && self.repeat_wait(host) == self.settings.retry {
            let (now, soon) = (host.now(), host.now() + self.timeout(host));
            (self.election.hello_at.iter_mut()).for_each(|at| *at = now);
            (self.election.campaign_at.iter_mut()).for_each(|at| *at = soon.min(*at));
        }
    }

    fn repeat_wait(&self, host: &impl Host) -> Duration {
        self.election.backoff.wait(self.settings.retry, host.now())
    }

    /// The primary, or else every node that may know of one.
    fn greeted(&self, host: &impl Host) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.primary());
        if nodes.is_empty() {
            nodes.extend(self.copies().chain(host.likely_voters()));
            nodes.extend(self.unheard(host).unwrap_or_default());
            nodes.sort_unstable();
            nodes.dedup();
        }
        nodes
    }

    fn say_hello(&mut self, host: &mut impl Host) {
        let is_primary = self.is_primary();
        if std::mem::replace(&mut self.election.has_led, is_primary) && !is_primary {
            // A copy that cannot hear the next primary would go on believing in this one.
            let followers: Vec<_> = self.copies().collect();
            (followers.into_iter()).for_each(|node| self.introduce_to(node, host));
        }

        let due = match self.primary() {
            Some(_) if is_primary => return self.election.hello_at = None,
            Some(_) => self.election.hello_at,
            None => self.election.hello_at.or(Some(host.now())),
        };
        if !due.is_some_and(|due| host.has_come(due)) {
            return;
        }
        (self.greeted(host).into_iter()).for_each(|node| self.introduce_to(node, host));
        let lag = self.lag(host).min(MAX_ELECTION_TIMEOUT);
        self.election.hello_at = Some(host.wake_after(self.repeat_wait(host) + lag));
    }

    /// How much longer than usual an answer may take: from the primary, or else from the nearest other voter.
    pub fn lag(&self, host: &impl Host) -> Duration {
        if let Some(primary) = self.primary().filter(|_| !self.is_primary()) {
            return host.lag(primary);
        }
        let voters = self.configuration.nodes();
        let others = voters.filter(|&it| it != self.life.node && host.is_up(it));
        others.map(|it| host.lag(it)).min().unwrap_or_default()
    }

    /// How much longer than usual a wait for the voters should be, because their disks are slow. A disk shows that
    /// only while it works, and they flush in turn. So the slowest counts, unless it is so far behind as to have stalled.
    fn flush_allowance(&self, host: &impl Host) -> Duration {
        let can_vote = |&node: &NodeId| match node == self.life.node {
            true => !host.is_disk_stalled(),
            false => host.can_vote(node),
        };
        let voters = self.configuration.nodes().filter(can_vote);
        let slowest = voters.map(|it| host.flush_time(it)).max();
        let allowance = slowest
            .unwrap_or_default()
            .saturating_mul(FLUSHES_PER_CHANGE);
        allowance.min(MAX_FLUSH_ALLOWANCE)
    }

    /// Whether a wait for the other voters that would usually end at `end` is over. If not, the copy is woken.
    pub fn has_waited(&self, end: Moment, host: &mut impl Host) -> bool {
        host.has_come(end) && host.has_come(end + self.flush_allowance(host))
    }

    /// Tells a node's copy who this one is, and whether it leads.
    pub fn introduce_to(&mut self, node: NodeId, host: &mut impl Host) {
        if self.is_primary() {
            self.admit_learners();
            self.sparing_learners(Some(node), |group| group.raft.ping());
        } else if node != self.life.node {
            self.send(node, Body::Hello(self.hello(host)), host);
        }
    }

    fn hello(&self, host: &impl Host) -> Hello {
        let commit = self.log().at(self.commit());
        Hello {
            primary: self.primary(),
            commit: commit.expect("what is committed is in the log"),
            epoch: self.epoch(),
            last: self.log().last(),
            obstacle: self.obstacle(host),
            is_barred: self.is_barred(),
            declared_lost: host.declared_lost().to_vec(),
        }
    }

    pub(crate) fn on_hello(
        &mut self,
        from: VoterId,
        hello: Hello,
        is_lone: bool,
        host: &mut impl Host,
    ) {
        if self.primary() == Some(from.node) {
            reached("replication: the primary has resigned");
            self.disbelieve();
        }
        let is_followed = hello.primary == Some(self.life.node);
        if hello.is_barred && self.configuration.names(from.node) {
            self.recovery.barred_until = host.now() + self.settings.transfer_timeout;
        }
        self.learn_from(from, hello, is_lone);
        if self.is_primary() || is_followed {
            self.introduce_to(from.node, host);
        }
    }

    fn seek_primary(&mut self, host: &mut impl Host) {
        // A vote needs a flush at each end, which may take any time. So the wait starts again at each new
        // epoch and after our own flush, and grows while epochs pass without a winner.
        let is_new_epoch = self.election.epoch != self.epoch() && self.election.epoch != Epoch(0);
        self.election.failures += u32::from(is_new_epoch);
        let is_voting = self.election.campaign_at.is_some() && !self.has_flushed_hard_state(host);
        if is_new_epoch || is_voting {
            self.election.campaign_at = Some(host.now() + self.timeout(host));
        }

        let first = host.now() + self.head_start(host);
        let campaign_at = *self.election.campaign_at.get_or_insert(first);
        // Entries that came in this very turn have yet to be written, and Raft elects a lone voter at once.
        let has_unwritten = self.flushed() < self.last_index();
        let is_due = match self.election.failures {
            0 => host.has_come(campaign_at),
            _ => self.has_waited(campaign_at, host),
        };
        if !is_due || self.awaits_flush() || has_unwritten {
            return;
        }
        let least = match self.could_lead(host) {
            true => {
                self.campaign();
                Duration::ZERO
            }
            false => self.repeat_wait(host),
        };
        let timeout = self.timeout(host).max(least);
        self.election.campaign_at = Some(host.wake_after(timeout));
    }

    /// How long to leave the first try to others. The voters take turns by world, which spreads the
    /// primaries and avoids most split votes.
    fn head_start(&self, host: &impl Host) -> Duration {
        let voters = self.configuration.nodes().filter(|&it| host.is_up(it));
        let place = voters.clone().position(|voter| voter == self.life.node);
        let rank = place.map_or(0, |place| {
            (place as u64 + self.settings.rotation) % voters.count() as u64
        });
        let rank = rank as u32 + 4 * u32::from(self.awaits_first_election());
        self.settings.retry * rank / 4 + self.reluctance() + self.wait_for_a_call()
    }

    /// Two copies that grant each other's pre-votes split the vote, and if there is no third, both then wait out a
    /// time-out. So the lesser puts its own campaign off. It does so once in an epoch, since the other may be unable to win.
    pub(crate) fn make_way_for(
        &mut self,
        rival: VoterId,
        request: &eraftpb::Message,
        host: &mut impl Host,
    ) {
        let merit = |life: VoterId, last| {
            let turn = life.node.0.wrapping_add(self.settings.rotation) % 3;
            (last, self.is_voter(life.id()), turn, life.node)
        };
        let last = EntryId {
            epoch: Epoch(request.log_term),
            index: LogIndex(request.index),
        };
        let epoch = self.epoch();
        // Two that are both reluctant must not both withdraw.
        let declines = self.election.is_reluctant
            && self.raft.raft.state == StateRole::Follower
            && last == self.log().last();
        if (declines || merit(rival, last) > merit(self.life, self.log().last()))
            && request.term > epoch.0
            && self.raft.raft.state != StateRole::Candidate
            && !self.is_forced()
            && self.election.made_way_in.replace(epoch) != Some(epoch)
        {
            reached("replication: a copy makes way for a better candidate");
            if self.raft.raft.state == StateRole::PreCandidate {
                self.disbelieve();
            }
            self.election.campaign_at = Some(host.now() + self.timeout(host));
        }
    }

    fn timeout(&self, host: &mut impl Host) -> Duration {
        let wait = self.settings.retry * (1 << self.election.failures.min(8)) + self.lag(host);
        host.jitter(wait.min(MAX_ELECTION_TIMEOUT)) + self.reluctance()
    }

    fn reluctance(&self) -> Duration {
        self.settings.retry * RELUCTANCE * u32::from(self.election.is_reluctant)
    }

    /// Steps down, or stops following.
    pub(crate) fn disbelieve(&mut self) {
        let raft = &mut self.raft.raft;
        raft.become_follower(raft.term, INVALID_ID);
    }

    /// Whether Raft queued this as the primary, and the copy has since said that it no longer is. Sent after
    /// that hello, it would make a follower believe in this copy again, and nothing would put it right.
    pub(crate) fn is_outdated(&self, message: &eraftpb::Message) -> bool {
        let claims_to_lead = matches!(
            message.msg_type,
            MessageType::MsgAppend | MessageType::MsgHeartbeat
        );
        claims_to_lead && !self.is_primary() && !self.election.has_led
    }

    /// Whether a message should reach Raft.
    pub(crate) fn heeds(&self, from: NodeId, message: &eraftpb::Message, host: &impl Host) -> bool {
        match message.msg_type {
            // A disk that is stuck on one epoch would have the candidate raise another in vain. One that
            // is only slow counts as stalled too, and may be all that the world has.
            MessageType::MsgRequestPreVote => {
                let is_stuck = host.is_disk_stalled() && !self.has_flushed_hard_state(host);
                self.primary().is_none() && !is_stuck && self.may_consider(from, message, host)
            }
            MessageType::MsgRequestVote => self.may_consider(from, message, host),
            MessageType::MsgTimeoutNow => {
                !self.election.is_reluctant
                    && !rules::is_void(self.configuration.at, Epoch(message.term))
            }
            _ => true,
        }
    }
}
