//! Going on when no majority of seated lives is left, as after a power cut.
//!
//! There is no second protocol. New lives stand, vote and acknowledge by Raft's own rules, and the `raft`
//! crate ignores them, since they have no seats. Here they are counted again, as stand-ins, by
//! [`rules::is_quorum`]. The primary that they elect then seats them like any other learner.

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::{self, MessageType};
use raft::{CAMPAIGN_ELECTION, INVALID_ID, StateRole};
use reprise_types::membership::{EntryId, Life};
use reprise_types::probe::reached;
use reprise_types::{DiskId, Epoch, LogIndex, NodeId};

use crate::message::{Hello, asks_for_vote};
use crate::rules::{self, Losses};
use crate::{Group, Host, Message, Obstacle};

/// Accepting a loss moves the epoch on to the next multiple of this. The epochs that were lost are then
/// never used again, and any copy can tell that it has missed the decision.
const EPOCHS_PER_ERA: u64 = 1 << 32;

pub(crate) struct Recovery {
    /// An entry that is known to be committed, and that the log may lack.
    floor: EntryId,
    /// The stage of a campaign that the votes are for, and its epoch.
    ballot: (StateRole, Epoch),
    votes: BTreeMap<NodeId, Life>,
    /// The latest from each node, and the life that said it.
    hellos: BTreeMap<NodeId, (Life, Hello)>,
    /// The nodes that have said that they have no copy, and nothing since.
    pub without_copy: BTreeSet<NodeId>,
    /// An operator has said to go on even if entries are missing, and the world has not yet.
    accepts_loss: bool,
    /// The latest era whose primary is known to have all that this copy has committed.
    followed_era: u64,
}

impl Recovery {
    pub(crate) fn new(floor: EntryId) -> Self {
        Self {
            floor,
            ballot: Default::default(),
            votes: BTreeMap::new(),
            hellos: BTreeMap::new(),
            without_copy: BTreeSet::new(),
            accepts_loss: false,
            followed_era: 0,
        }
    }
}

impl Group {
    /// Whether it has a seat or stands in for one, lacks nothing that it knows of, and reaches a quorum.
    pub(crate) fn could_lead(&self, host: &impl Host) -> bool {
        self.configuration.names(self.life.node)
            && self.log().reaches(self.floor())
            && self.reaches_quorum(host)
            && (self.is_primary() || self.better_voter(host).is_none())
    }

    /// Once a loss is accepted, an old configuration may need few votes, or none. So a copy leaves it to any
    /// voter that has a better log, even if that has gone out of reach, and waits to hear whether one does.
    pub(crate) fn better_voter(&self, host: &impl Host) -> Option<NodeId> {
        let may_be_better = |&node: &NodeId| match self.hello_from(node) {
            _ if node == self.life.node => false,
            _ if !host.is_up(node) && host.declared_lost().contains(&node) => false,
            Some(hello) => hello.has_seat && hello.last > self.log().last(),
            None => host.is_up(node),
        };
        // The directory may be behind, so whoever has said that it is a voter counts too.
        let listed = self.accepts_loss().then(|| host.likely_voters())?;
        let heard = (self.recovery.hellos.keys()).filter(|&&it| self.hello_from(it).is_some());
        listed.into_iter().chain(heard.copied()).find(may_be_better)
    }

    fn reaches_quorum(&self, host: &impl Host) -> bool {
        self.is_quorum(host, |node| self.life_of(node).filter(|_| host.is_up(node)))
    }

    pub(crate) fn is_quorum(
        &self,
        host: &impl Host,
        agrees: impl Fn(NodeId) -> Option<Life>,
    ) -> bool {
        let lost = self.lost_seats(host);
        rules::is_quorum(&self.configuration, self.losses(&lost), agrees)
    }

    /// The latest from a node's present life.
    pub(crate) fn hello_from(&self, node: NodeId) -> Option<&Hello> {
        let (life, hello) = self.recovery.hellos.get(&node)?;
        (self.peers.get(&node) == Some(life)).then_some(hello)
    }

    /// The seats to count as lost. A disk stays lost for ever, but the world may since have replaced it,
    /// and a stand-in may have been rolled back to before that. So each must have heard the operator itself.
    pub(crate) fn lost_seats(&self, host: &impl Host) -> Vec<DiskId> {
        let has_heard = |life: Life, lost| match life == self.life {
            true => host.declared_lost().contains(&lost),
            false => {
                (self.hello_from(life.node)).is_some_and(|it| it.declared_lost.contains(&lost))
            }
        };
        // A founder that no one had met has no disk id to fence. All such seats share one that stands for none.
        let is_written_off = |seat: &Life| {
            let mut alike = self.configuration.lives().filter(|it| it.disk == seat.disk);
            host.lost_disks().contains(&seat.disk)
                || *seat == Life::unknown(seat.node)
                    && host.declared_lost().contains(&seat.node)
                    && alike.all(|it| it == *seat)
        };
        let is_lost = |seat: &Life| {
            let present = |other: Life| self.life_of(other.node).filter(|&it| it != other);
            let others = self.configuration.lives().filter(|it| it.node != seat.node);
            self.accepts_loss() && self.has_left(*seat, host)
                || is_written_off(seat)
                    && others
                        .filter_map(present)
                        .all(|it| has_heard(it, seat.node))
        };
        self.configuration
            .lives()
            .filter(is_lost)
            .map(|seat| seat.disk)
            .collect()
    }

    /// The best log that is left may be from before a move, and a world that has accepted a loss does not wait
    /// for the leaver.
    pub(crate) fn has_left(&self, seat: Life, host: &impl Host) -> bool {
        self.has_no_copy(seat.node, host) && seat != Life::unknown(seat.node)
    }

    /// Whether a node says so, or is away and no longer meant to have one.
    pub(crate) fn has_no_copy(&self, node: NodeId, host: &impl Host) -> bool {
        match host.is_up(node) {
            true => self.recovery.without_copy.contains(&node),
            false => !host.likely_voters().contains(&node),
        }
    }

    /// A node has answered that it has no copy.
    pub fn on_no_copy(&mut self, node: NodeId) {
        self.forget(node);
        self.recovery.without_copy.insert(node);
    }

    fn losses<'a>(&self, disks: &'a [DiskId]) -> Losses<'a> {
        Losses {
            disks,
            is_accepted: self.recovery.accepts_loss,
        }
    }

    pub(crate) fn campaign(&mut self) {
        // A primary must know of itself, even if it has no seat.
        self.track_copies();
        self.recovery.votes.clear();
        self.raft.campaign().expect("any copy may campaign");
    }

    pub(crate) fn note_vote(&mut self, from: Life, answer: &eraftpb::Message) {
        let raft = &self.raft.raft;
        let asked = match raft.state {
            StateRole::PreCandidate => (MessageType::MsgRequestPreVoteResponse, raft.term + 1),
            StateRole::Candidate => (MessageType::MsgRequestVoteResponse, raft.term),
            StateRole::Follower | StateRole::Leader => return,
        };
        if !answer.reject && (answer.msg_type, answer.term) == asked {
            self.votes().insert(from.node, from);
        }
    }

    /// Those for the present stage of the present campaign, this copy's own included.
    fn votes(&mut self) -> &mut BTreeMap<NodeId, Life> {
        let ballot = (self.raft.raft.state, self.epoch());
        if std::mem::replace(&mut self.recovery.ballot, ballot) != ballot {
            self.recovery.votes.clear();
        }
        self.recovery.votes.insert(self.life.node, self.life);
        &mut self.recovery.votes
    }

    pub(crate) fn count_stand_in_votes(&mut self, host: &impl Host) {
        let state = self.raft.raft.state;
        if matches!(state, StateRole::Follower | StateRole::Leader) {
            return;
        }
        let votes = self.votes().clone();
        let vote_of = |node| {
            votes
                .get(&node)
                .copied()
                .filter(|&it| self.life_of(node) == Some(it))
        };
        if !self.is_quorum(host, vote_of) {
            return;
        }
        if state == StateRole::PreCandidate {
            self.raft.raft.campaign(CAMPAIGN_ELECTION);
        } else if self.has_flushed_hard_state(host) {
            reached("replication: stand-ins elect a primary");
            self.raft.raft.become_leader();
            self.raft.raft.bcast_append();
        }
    }

    pub(crate) fn count_stand_in_acknowledgements(&mut self, host: &impl Host) {
        let lost = self.lost_seats(host);
        let is_present =
            |seat: Life| self.life_of(seat.node) == Some(seat) && !lost.contains(&seat.disk);
        if self.configuration.lives().all(is_present) {
            return;
        }
        let followers = self.peers.values();
        let followers = followers.filter_map(|&life| Some((life, self.flushed_by(life)?)));
        let held: Vec<_> = [(self.life, self.flushed())]
            .into_iter()
            .chain(followers)
            .collect();
        let index = rules::commit_index(&self.configuration, self.losses(&lost), &held);

        // As with votes, every stand-in must have been there before the question was put.
        let raft = &mut self.raft.raft;
        if index >= self.leadership.barrier && raft.r.raft_log.maybe_commit(index.0, raft.r.term) {
            reached("replication: stand-ins commit an entry");
            raft.bcast_append();
        }
    }

    /// An entry from before a loss was accepted may be one of those that were given up.
    pub(crate) fn floor(&self) -> EntryId {
        let is_void = era(self.recovery.floor.epoch) < era(self.epoch());
        if is_void {
            EntryId::default()
        } else {
            self.recovery.floor
        }
    }

    pub(crate) fn learn_from(&mut self, from: Life, hello: Hello, host: &impl Host) {
        if let Some(epoch) = hello.accepts_loss
            && era(epoch) > era(self.epoch())
            && self.primary().is_none()
            && (hello.names_addressee || self.may_be_voter(host))
        {
            self.enter_era(era(epoch));
        }

        let is_lacking = |entry| !self.log().reaches(entry);
        let is_news = !is_lacking(self.floor()) || hello.commit > self.floor();
        if is_lacking(hello.commit) && is_news && era(hello.commit.epoch) == era(self.epoch()) {
            self.recovery.floor = hello.commit;
            // The same hello may complete a quorum for a log that it has just shown to be stale.
            if self.raft.raft.state != StateRole::Follower {
                self.disbelieve();
            }
        }
        self.learn_commit(hello.commit);
        self.recovery.hellos.insert(from.node, (from, hello));
    }

    /// A node that has left may be the only one to know that it has. It cannot lead, and if its log is the
    /// longest it votes for no one, so the others must hear from it that they no longer need its vote.
    fn learn_commit(&mut self, EntryId { epoch, index }: EntryId) {
        if self.primary().is_none()
            && era(epoch) == era(self.epoch())
            && self.raft.raft.raft_log.maybe_commit(index.0, epoch.0)
        {
            reached("replication: a hello commits an entry");
            // Any campaign was begun under a configuration that may be about to end.
            self.disbelieve();
        }
    }

    pub(crate) fn is_safe_to_heed(&self, message: &eraftpb::Message) -> bool {
        let last = EntryId {
            epoch: Epoch(message.log_term),
            index: LogIndex(message.index),
        };
        !self.has_missed_loss(Epoch(message.term))
            && (!asks_for_vote(message) || rules::may_vote_for(last, self.floor()))
    }

    /// Goes on with the best log among the nodes that answer, even if it lacks acknowledged entries. It does
    /// nothing unless that is the [`Obstacle`]. The other voters hear of it from this one.
    pub fn accept_loss(&mut self, host: &impl Host) -> bool {
        let is_needed = self.obstacle(host) == Some(Obstacle::Incomplete)
            && !self.accepts_loss()
            && self.may_be_voter(host);
        if is_needed {
            self.enter_era(era(self.epoch()) + 1);
        }
        is_needed
    }

    /// Any other copy is not asked for its vote, and so may have entries that the next primary lacks.
    fn may_be_voter(&self, host: &impl Host) -> bool {
        self.configuration.names(self.life.node) || host.likely_voters().contains(&self.life.node)
    }

    fn enter_era(&mut self, era: u64) {
        reached("replication: a loss is accepted");
        self.recovery.accepts_loss = true;
        (self.raft.raft).become_follower(era.saturating_mul(EPOCHS_PER_ERA), INVALID_ID);
    }

    pub(crate) fn accepts_loss(&self) -> bool {
        self.recovery.accepts_loss
    }

    pub(crate) fn on_configuration_applied(&mut self) {
        let is_of_this_era = era(self.configuration.at.epoch) == era(self.epoch());
        self.recovery.accepts_loss &= self.configuration.is_joint() || !is_of_this_era;
    }

    /// Whether a loss has given the world a primary that may lack entries which this copy has committed. One
    /// that it voted for does not.
    pub(crate) fn is_left_behind_by(&mut self, message: &Message) -> bool {
        let followed = self.recovery.followed_era.max(era(self.log().last().epoch));
        let Some(epoch) = message.leads().filter(|&epoch| era(epoch) > followed) else {
            return false;
        };
        let has_voted = (self.epoch(), self.raft.raft.vote) == (epoch, message.from.id());
        let is_safe = has_voted || self.commit() == LogIndex(0);
        if is_safe {
            self.recovery.followed_era = era(epoch);
        }
        !is_safe
    }

    /// A copy that has a world to serve is not drawn into another's acceptance of a loss.
    fn has_missed_loss(&self, epoch: Epoch) -> bool {
        era(epoch) > era(self.epoch()) && self.commit() > LogIndex(0) && !self.accepts_loss()
    }
}

fn era(epoch: Epoch) -> u64 {
    epoch.0 / EPOCHS_PER_ERA
}
