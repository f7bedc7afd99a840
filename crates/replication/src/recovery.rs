//! Going on when no majority of seated lives is left, as after a power cut.
//!
//! There is no second protocol. New lives stand, vote and acknowledge by Raft's own rules, and the `raft`
//! crate ignores them, since they have no seats. Here they are counted again, as stand-ins, by
//! [`rules::is_quorum`]. The primary that they elect then seats them like any other learner.

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::{self, EntryType, MessageType};
use raft::{CAMPAIGN_ELECTION, GetEntriesContext, INVALID_ID, StateRole};
use reprise_types::membership::{Configuration, EntryId, Growth, LEAST_SEATS, VoterId};
use reprise_types::probe::reached;
use reprise_types::{DiskId, Epoch, LogIndex, Moment, NodeId};

use crate::message::Hello;
use crate::rules::{self, era};
use crate::{Group, Host};

pub(crate) struct Recovery {
    /// An entry that is known to be committed, and that the log may lack.
    floor: EntryId,
    /// What the floor was, while it rests on the word of a copy that knows of only one seat.
    floor_before_lone: Option<EntryId>,
    /// The latest era in which another copy has said that the world has grown.
    grown_in: Option<u64>,
    /// The stage of a campaign that the votes are for, and its epoch.
    ballot: (StateRole, Epoch),
    votes: BTreeMap<NodeId, VoterId>,
    /// The latest from each node, and the life that said it.
    pub hellos: BTreeMap<NodeId, (VoterId, Hello)>,
    /// The nodes that have said hello since this copy last had a primary. One that finds a primary tells no one, so
    /// an older hello says nothing of whether it has one now.
    pub lately_heard: BTreeSet<NodeId>,
    /// When a lone voter's word that it is barred from leading grows old.
    pub barred_until: Moment,
    /// The nodes that have said that they have no copy, and nothing since.
    pub without_copy: BTreeSet<NodeId>,
    /// The configuration from the log, while a forced one takes its place.
    pub displaced: Option<Configuration>,
    /// The latest era whose primary is known to have all that this copy has committed.
    pub followed_era: u64,
    /// The write that holds the last configuration which it applied as a stand-in, until that is durable.
    pub seating_write: Option<u64>,
    /// Whether it has met a copy of another history.
    pub has_rival: bool,
}

impl Recovery {
    pub(crate) fn new(floor: EntryId) -> Self {
        Self {
            floor,
            floor_before_lone: None,
            grown_in: None,
            ballot: Default::default(),
            votes: BTreeMap::new(),
            hellos: BTreeMap::new(),
            lately_heard: BTreeSet::new(),
            barred_until: Moment::default(),
            without_copy: BTreeSet::new(),
            displaced: None,
            followed_era: 0,
            seating_write: None,
            has_rival: false,
        }
    }
}

impl Group {
    /// Whether it has a seat or stands in for one, lacks nothing that it knows of, and reaches a quorum.
    pub(crate) fn could_lead(&self, host: &impl Host) -> bool {
        (self.configuration.names(self.life.node) || self.is_forced())
            && (self.last_index() > LogIndex(0) || self.is_forced() || host.may_found(self.life))
            && !self.recovery.has_rival
            && self.log().reaches(self.floor())
            && self.reaches_quorum(host)
            && (self.is_primary() || self.unheard(host).is_some_and(|it| it.is_empty()))
    }

    /// The nodes without a seat that must be heard before this copy stands, or `None` if that is not known yet.
    ///
    /// Of two seats, one may be known to be harmed while the other cannot prove that it is not. If that one is an old
    /// image, only the third node can show that it has had its seat back since. Its hello then raises the floor.
    pub(crate) fn unheard(&self, host: &impl Host) -> Option<Vec<NodeId>> {
        let seats = self.with_heirs(host).voters;
        let is_proven = |seat: VoterId| self.life_of(seat.node) == Some(seat);
        let is_harmed = |seat: VoterId| {
            self.life_of(seat.node)
                .is_some_and(|it| !it.continues(seat))
        };
        if seats.len() != LEAST_SEATS
            || self.is_forced()
            || seats.lives().any(is_proven)
            || !seats.lives().any(is_harmed)
        {
            return Some(Vec::new());
        }
        let is_unheard = |&node: &NodeId| {
            !self.configuration.names(node)
                && node != self.life.node
                && self.hello_from(node).is_none()
                && !self.recovery.without_copy.contains(&node)
        };
        Some(
            host.intended_voters()?
                .into_iter()
                .filter(is_unheard)
                .collect(),
        )
    }

    fn reaches_quorum(&self, host: &impl Host) -> bool {
        self.is_quorum(host, |node| self.life_of(node).filter(|_| host.is_up(node)))
    }

    pub(crate) fn is_quorum(
        &self,
        host: &impl Host,
        agrees: impl Fn(NodeId) -> Option<VoterId>,
    ) -> bool {
        if self.is_forced() {
            return rules::is_unanimous(&self.configuration, agrees);
        }
        !rules::is_void(self.configuration.at, self.epoch())
            && rules::is_quorum(&self.with_heirs(host), &self.lost_seats(host), agrees)
    }

    fn with_heirs(&self, host: &impl Host) -> Configuration {
        rules::with_heirs(&self.configuration, host.successions())
    }

    /// The latest from a node's present life.
    pub(crate) fn hello_from(&self, node: NodeId) -> Option<&Hello> {
        let (life, hello) = self.recovery.hellos.get(&node)?;
        (self.peers.get(&node) == Some(life)).then_some(hello)
    }

    /// The seats to count as lost. A disk stays lost for ever, but the world may since have replaced it,
    /// and a stand-in may have been rolled back to before that. So each must have heard the operator itself.
    pub(crate) fn lost_seats(&self, host: &impl Host) -> Vec<DiskId> {
        let has_heard = |life: VoterId, lost| match life == self.life {
            true => host.declared_lost().contains(&lost),
            false => {
                (self.hello_from(life.node)).is_some_and(|it| it.declared_lost.contains(&lost))
            }
        };
        // A founder that no one had met has no disk id to fence. All such seats share one that stands for none.
        let is_written_off = |seat: &VoterId| {
            let mut alike = self.configuration.lives().filter(|it| it.disk == seat.disk);
            host.lost_disks().contains(&seat.disk)
                || *seat == VoterId::unknown(seat.node)
                    && host.declared_lost().contains(&seat.node)
                    && alike.all(|it| it == *seat)
        };
        let is_lost = |seat: &VoterId| {
            let present = |other: VoterId| self.life_of(other.node).filter(|&it| it != other);
            let others = self.configuration.lives().filter(|it| it.node != seat.node);
            is_written_off(seat)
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

    pub(crate) fn campaign(&mut self) {
        if self.is_forced() {
            self.choose_era();
            // Raft elects a lone voter at once, so there is no round of pre-votes to end in the new era.
            if self.needs_no_vote() {
                let before = self.next_epoch() - 1;
                self.raft.raft.become_follower(before, INVALID_ID);
            }
        }
        self.choose_lone_epoch();
        // A primary must know of itself, even if it has no seat.
        self.track_copies();
        self.recovery.votes.clear();
        self.raft.campaign().expect("any copy may campaign");
    }

    /// The epoch that a pre-vote is for.
    pub(crate) fn next_epoch(&self) -> u64 {
        (self.epoch().0 + 1).max(self.configuration.at.epoch.0)
    }

    pub(crate) fn note_vote(&mut self, from: VoterId, answer: &eraftpb::Message) {
        let raft = &self.raft.raft;
        let asked = match raft.state {
            StateRole::PreCandidate => (MessageType::MsgRequestPreVoteResponse, self.next_epoch()),
            StateRole::Candidate => (MessageType::MsgRequestVoteResponse, raft.term),
            StateRole::Follower | StateRole::Leader => return,
        };
        if !answer.reject && (answer.msg_type, answer.term) == asked {
            self.votes().insert(from.node, from);
        }
    }

    /// Those for the present stage of the present campaign, this copy's own included.
    fn votes(&mut self) -> &mut BTreeMap<NodeId, VoterId> {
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
            let before = self.next_epoch() - 1;
            self.raft.raft.become_follower(before, INVALID_ID);
            self.raft.raft.campaign(CAMPAIGN_ELECTION);
        } else if self.has_flushed_hard_state(host) {
            if votes.values().any(|it| !self.is_voter(it.id())) {
                reached("replication: stand-ins elect a primary");
            }
            self.counts.note_support(self.epoch());
            self.raft.raft.become_leader();
            self.raft.raft.bcast_append();
        }
    }

    pub(crate) fn count_stand_in_acknowledgements(&mut self, host: &impl Host) {
        let lost = self.lost_seats(host);
        let is_present =
            |seat: VoterId| self.life_of(seat.node) == Some(seat) && !lost.contains(&seat.disk);
        if self.configuration.lives().all(is_present) {
            return;
        }
        let followers = self.peers.values();
        let followers = followers.filter_map(|&life| Some((life, self.flushed_by(life)?)));
        let held: Vec<_> = [(self.life, self.flushed())]
            .into_iter()
            .chain(followers)
            .collect();
        let index = rules::commit_index(&self.with_heirs(host), &lost, &held);

        // As with votes, every stand-in must have been there before the question was put.
        let raft = &mut self.raft.raft;
        if index >= self.leadership.barrier && raft.r.raft_log.maybe_commit(index.0, raft.r.term) {
            reached("replication: stand-ins commit an entry");
            raft.bcast_append();
            self.counts.note_commit(index);
        }
    }

    pub(crate) fn floor(&self) -> EntryId {
        self.floor_in(self.epoch().max(self.configuration.at.epoch))
    }

    fn floor_in(&self, epoch: Epoch) -> EntryId {
        let floor = Some(self.recovery.floor).filter(|&it| !rules::is_void(it, epoch));
        floor.unwrap_or_default()
    }

    /// What a copy that knows of only one seat has committed is then either old, or from a founder that was put
    /// back. As a floor, it could keep this copy from voting for any real log.
    pub(crate) fn hear_of(&mut self, growth: Growth) {
        // This one has been put back itself. No one wants its vote, and its floor is all that keeps it from leading.
        if rules::is_own_quorum(&self.configuration, self.life) {
            return;
        }
        let recovery = &mut self.recovery;
        recovery.grown_in = recovery.grown_in.max(Some(growth.era));
        if era(recovery.floor.epoch) <= growth.era {
            recovery.floor = recovery.floor_before_lone.take().unwrap_or(recovery.floor);
        }
    }

    /// The archive has this entry, so it is committed. As after a hello that names it, a copy that lacks it then
    /// neither leads nor votes for a log without it, until a loss is accepted. Returns whether this is such a copy.
    pub fn hear_of_commit(&mut self, entry: EntryId) -> bool {
        // The era that an accepted loss would begin must make it void, even if it is of a later one.
        let last_of_era = Epoch(rules::next_era(self.epoch()).0 - 1);
        let epoch = entry.epoch.min(last_of_era);
        let entry = EntryId { epoch, ..entry };
        if self.primary().is_some() || self.log().last() >= entry {
            return false;
        }
        self.recovery.floor = self.recovery.floor.max(entry);
        self.recovery.floor_before_lone = None;
        self.disbelieve();
        true
    }

    pub(crate) fn learn_from(&mut self, from: VoterId, hello: Hello, is_lone: bool) {
        let is_outgrown = is_lone && self.recovery.grown_in >= Some(era(hello.commit.epoch));
        let is_lacking = |entry| !self.log().reaches(entry);
        let is_news = !is_outgrown && (!is_lacking(self.floor()) || hello.commit > self.floor());
        if is_lacking(hello.commit) && is_news && era(hello.commit.epoch) == era(self.epoch()) {
            let before = self
                .recovery
                .floor_before_lone
                .or(Some(self.recovery.floor));
            self.recovery.floor_before_lone = before.filter(|_| is_lone);
            self.recovery.floor = hello.commit;
            // The same hello may complete a quorum for a log that it has just shown to be stale.
            if self.raft.raft.state != StateRole::Follower {
                self.disbelieve();
            }
        }
        self.learn_commit(hello.commit);
        self.recovery.hellos.insert(from.node, (from, hello));
        self.recovery.lately_heard.insert(from.node);
    }

    /// A node that has left may be the only one to know that it has. It cannot lead, and if its log is the
    /// longest it votes for no one, so the others must hear from it that they no longer need its vote.
    fn learn_commit(&mut self, EntryId { epoch, index }: EntryId) {
        if self.primary().is_none()
            && era(epoch) == era(self.epoch())
            && self.raft.raft.raft_log.maybe_commit(index.0, epoch.0)
        {
            reached("replication: a hello commits an entry");
            self.counts.note_commit(index);
            // A primary that has handed over says such a hello, and that must not end its successor's campaign.
            if self.is_forced() || self.has_configuration_to_apply() {
                self.disbelieve();
            }
        }
    }

    /// Whether any campaign was begun under a configuration that is about to end.
    fn has_configuration_to_apply(&self) -> bool {
        let (log, context) = (&self.raft.raft.raft_log, GetEntriesContext::empty(false));
        let is_ordinary = |it: &eraftpb::Entry| it.entry_type == EntryType::EntryNormal;
        let entries = log.slice(log.applied + 1, log.committed + 1, None, context);
        !entries.is_ok_and(|it| it.iter().all(is_ordinary))
    }

    /// A forced candidate may not have heard from every copy that its voters have.
    pub(crate) fn may_consider(
        &self,
        from: NodeId,
        request: &eraftpb::Message,
        host: &impl Host,
    ) -> bool {
        let epoch = Epoch(request.term);
        let last = EntryId {
            epoch: Epoch(request.log_term),
            index: LogIndex(request.index),
        };
        let is_forced = era(epoch) > era(Epoch(epoch.0 - 1));
        rules::may_vote_for(last, self.floor_in(epoch))
            && !(is_forced && self.better_candidate(last, from, host).is_some())
    }
}
