//! Who votes, and who else is sent the log.
//!
//! A new life starts as a learner, whether its node has rebooted or is new to the world. Once it has
//! caught up, the primary seats it by an ordinary joint change: one entry for the old and new seats
//! together, and another for the new alone. Each takes effect when it is applied.

use std::collections::BTreeSet;

use raft::eraftpb::{
    self, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
    EntryType,
};
use raft::{Changer, ProgressTracker};
use reprise_types::membership::{Configuration, EntryId, Seats, VoterId};
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, NodeId};
use reprise_wal::{Entry, WorldLog};

use crate::primary::Follower;
use crate::{Group, Host, rules};

impl Group {
    /// The one in force: the last that this copy has applied.
    pub fn configuration(&self) -> &Configuration {
        &self.configuration
    }

    /// Whether another life has this node's seat, in either half of the configuration, or would have after a
    /// power cut. Until its own disk knows better, the primary may be alone in knowing that this one is seated.
    pub fn is_stand_in(&self) -> bool {
        self.recovery.seating_write.is_some() || self.has_another_life_seated()
    }

    /// Whether the world can count on this copy as a voter. It cannot on a joiner while the change is joint.
    pub fn is_seated(&self) -> bool {
        let Configuration {
            voters, outgoing, ..
        } = self.configuration;
        let earlier = if self.configuration.is_joint() {
            outgoing
        } else {
            voters
        };
        earlier.of(self.life.node) == Some(self.life) && !self.is_stand_in()
    }

    fn has_another_life_seated(&self) -> bool {
        let mut seats = self.configuration.lives();
        seats.any(|seat| seat.node == self.life.node && seat != self.life)
    }

    /// The nodes that have a seat, and any other that has been heard from.
    pub fn copies(&self) -> impl Iterator<Item = NodeId> {
        let learners = self.peers.keys().copied();
        (self.configuration.nodes()).chain(learners.filter(|&it| !self.configuration.names(it)))
    }

    /// Whether a node's copy is this one, or has been heard from.
    pub fn has_met(&self, node: NodeId) -> bool {
        node == self.life.node || self.peers.contains_key(&node)
    }

    /// A node has a new process, whose copy may have a new life.
    pub fn forget(&mut self, node: NodeId) {
        if self.primary() == Some(node) {
            self.disbelieve();
        }
        self.recovery.without_copy.remove(&node);
        // Its disk may have gone with it, so what is not committed yet must be acknowledged again.
        if let Some(life) = self.peers.remove(&node)
            && !planted("trust-old-acknowledgements")
        {
            self.forget_acknowledgements(life);
        }
        self.leadership.has_admitted_all = false;
    }

    pub(crate) fn meet(&mut self, life: VoterId) {
        if self.peers.get(&life.node) != Some(&life) {
            self.forget_impostor(life);
        }
        self.recovery.without_copy.remove(&life.node);
        let earlier = self.peers.insert(life.node, life);
        self.leadership.has_admitted_all &= earlier == Some(life);
        // It could otherwise give such an id up just before the owner comes.
        if let Some(earlier) = earlier.filter(|it| it.id() != life.id() && !self.is_voter(it.id()))
        {
            self.forget_acknowledgements(earlier);
        }
    }

    /// A node's next id can be foreseen, and a copy that lies may have acknowledged entries under it.
    fn forget_impostor(&mut self, owner: VoterId) {
        let mut others = self.peers.values().filter(|it| it.node != owner.node);
        if let Some(other) = others.find(|it| it.id() == owner.id()) {
            self.forget(other.node);
        }
    }

    /// A node's present life, which is taken to be the seated one until another is heard from.
    pub(crate) fn life_of(&self, node: NodeId) -> Option<VoterId> {
        let known = (node == self.life.node).then_some(self.life);
        let known = known.or_else(|| self.peers.get(&node).copied());
        known.or_else(|| self.configuration.lives().find(|it| it.node == node))
    }

    /// The life that has an id in Raft.
    pub(crate) fn find(&self, id: u64) -> Option<VoterId> {
        let others = self
            .configuration
            .lives()
            .chain(self.peers.values().copied());
        [self.life]
            .into_iter()
            .chain(others)
            .find(|it| it.id() == id)
    }

    pub(crate) fn is_voter(&self, id: u64) -> bool {
        self.configuration.lives().any(|it| it.id() == id)
    }

    /// Has the primary send its log to every life that it has heard from.
    pub(crate) fn admit_learners(&mut self) {
        if std::mem::replace(&mut self.leadership().has_admitted_all, true) {
            return;
        }
        self.track_copies();
        let (flushed, target) = (LogIndex(0), self.last_index());
        let mut known = std::mem::take(&mut self.leadership.followers);
        for life in Vec::from_iter(self.copies().filter_map(|node| self.life_of(node))) {
            let follower = known.remove(&life.id());
            if follower.is_none()
                && self.configuration.names(life.node)
                && !self.is_voter(life.id())
            {
                self.leadership.barrier = LogIndex(target.0 + 1);
            }
            let follower = follower.unwrap_or(Follower { flushed, target });
            self.leadership.followers.insert(life.id(), follower);
        }
    }

    /// Gives Raft the configuration, with this life and those that have been heard from as learners. The
    /// crate changes no learner while it is joint, so its record is built afresh.
    pub(crate) fn track_copies(&mut self) {
        let lives = self.peers.values().chain([&self.life]).map(|it| it.id());
        let learners: BTreeSet<_> = lives.filter(|&id| !self.is_voter(id)).collect();
        let next = self.last_index().0 + 1;
        let mut tracker = tracker(&self.configuration, learners, next, &self.raft.raft);

        let raft = &mut self.raft.raft;
        for (&id, progress) in tracker.iter_mut() {
            if let Some(known) = raft.mut_prs().get_mut(id) {
                std::mem::swap(progress, known);
            }
        }
        *raft.mut_prs() = tracker;
        raft.post_conf_change();
    }

    /// The configuration, if this is the primary and no change is under way. A majority then knows that it
    /// is committed, so a node that it left out may drop its copy.
    pub fn settled_configuration(&self) -> Option<&Configuration> {
        let is_announced = self.commit() >= self.leadership.barrier;
        let is_changing = self.configuration.is_joint() || self.is_forced();
        (self.may_change() && is_announced && !is_changing).then_some(&self.configuration)
    }

    /// Begins to give the seats to `nodes`, if the configuration is [settled](Self::settled_configuration)
    /// and every newcomer has caught up. Returns whether it has begun.
    pub fn change_voters(&mut self, nodes: &[NodeId], order: u64, host: &impl Host) -> bool {
        let seats = self.next_seats(nodes.iter().copied(), host);
        let seats = seats.filter(|seats| {
            // The joint entry is committed by the old seats alone, and nothing after it is.
            self.settled_configuration().is_some()
                && self.count_present(seats, host) >= seats.majority()
                && !self.is_premature(seats, host)
        });
        seats.is_some_and(|seats| self.propose_change(seats, self.configuration.voters, order))
    }

    /// Whether these seats leave out a node that is within reach, while one that stays has yet to be seated
    /// again. The change could not end if the joiner failed, and waiting costs nothing.
    fn is_premature(&self, seats: &Seats, host: &impl Host) -> bool {
        let is_returning = |seat: VoterId| {
            seat != self.life && host.is_up(seat.node) && self.peers.get(&seat.node) != Some(&seat)
        };
        let mut leavers = (self.configuration.nodes()).filter(|&it| seats.of(it).is_none());
        leavers.any(|it| host.is_up(it)) && seats.lives().any(is_returning)
    }

    /// Takes the primary's next step in a change, or begins one to seat the new life of a seated node.
    pub(crate) fn continue_change(&mut self, host: &impl Host) {
        if !self.may_change() {
            return;
        }
        let Configuration { voters, order, .. } = self.configuration;
        if self.configuration.is_joint() {
            self.propose_change(voters, Seats::default(), order);
        } else if self.is_forced() {
            self.propose_change(voters, voters, order);
        } else if let Some(seats) = self.next_seats(voters.nodes(), host)
            && seats != voters
        {
            reached("replication: a new life is given its node's seat");
            self.propose_change(seats, voters, order);
        }
    }

    fn count_present(&self, seats: &Seats, host: &impl Host) -> usize {
        let is_present =
            |&life: &VoterId| host.is_up(life.node) && self.life_of(life.node) == Some(life);
        seats.lives().filter(is_present).count()
    }

    fn may_change(&self) -> bool {
        let raft = &self.raft.raft;
        self.takes_entries() && raft.commit_to_current_term() && !raft.has_pending_conf()
    }

    fn next_seats(&self, nodes: impl Iterator<Item = NodeId>, host: &impl Host) -> Option<Seats> {
        let has_caught_up = |life: &VoterId| {
            let follower = self.leadership.followers.get(&life.id());
            *life == self.life
                || follower.is_some_and(|it| it.flushed >= it.target)
                || planted("vote-before-catching-up")
        };
        rules::next_seats(&self.configuration.voters, nodes, |node| {
            self.life_of(node)
                .filter(|life| host.is_up(node) && has_caught_up(life))
        })
    }

    fn propose_change(&mut self, voters: Seats, outgoing: Seats, order: u64) -> bool {
        let at = EntryId {
            epoch: self.epoch(),
            index: LogIndex(self.last_index().0 + 1),
        };
        let next = Configuration {
            at,
            order,
            voters,
            outgoing,
            growth: rules::next_growth(&self.configuration, &voters, at),
        };
        let context: Vec<u8> = Entry::sealed(at.epoch, &next.to_entry()).data.into();
        // A change that has begun must end, however much is uncommitted.
        (!next.is_joint() || self.has_room_for(context.len()))
            && (self.raft.propose_conf_change(context, conf_change(&next))).is_ok()
    }

    /// Takes an entry that is committed and on this node's disk.
    pub(crate) fn apply(&mut self, entry: &eraftpb::Entry, host: &mut impl Host) {
        if entry.entry_type != EntryType::EntryConfChangeV2 {
            return;
        }
        let next =
            Configuration::from_entry(&entry.context).expect("that is what gave it its type");
        // A log that was cut short by damage meets again those that it had applied.
        if !rules::supersedes(&next, &self.configuration, self.epoch()) {
            return;
        }
        let was_stand_in = self.has_another_life_seated();
        let last = std::mem::replace(&mut self.configuration, next);
        // A new primary may never have heard from a life that its predecessor seated.
        next.lives().for_each(|seat| self.forget_impostor(seat));
        self.recovery.displaced = None;
        let write = self.save_commit(host);
        if was_stand_in {
            self.recovery.seating_write = Some(write);
        }
        if follows(&next, &last) {
            let applied = self.raft.apply_conf_change(&conf_change(&next));
            applied.expect("it follows from the one before");
        } else {
            self.track_copies();
        }

        self.leadership.barrier = LogIndex(self.last_index().0 + 1);
        self.leadership.has_admitted_all = false;
        if self.is_primary() && !next.names(self.life.node) {
            reached("replication: a primary has given up its node's seat");
            self.disbelieve();
            host.wake_at(host.now());
        }
    }
}

/// Whether Raft can get from one to the other by a change. It cannot to a forced configuration, nor to the
/// first that a copy hears of.
fn follows(next: &Configuration, last: &Configuration) -> bool {
    match next.is_joint() {
        true => !last.is_joint() && next.outgoing == last.voters,
        false => last.is_joint() && next.voters == last.voters,
    }
}

/// The last configuration that a stored log shows to be committed, and how much of the log is.
pub(crate) fn latest_committed(stored: &WorldLog) -> (Configuration, LogIndex) {
    let last = LogIndex(stored.base.0.0 + stored.entries.len() as u64);
    let commit = stored.commit.max(stored.configuration.at.index.min(last));
    let committed = &stored.entries[..(commit.0 - stored.base.0.0) as usize];
    let logged = committed
        .iter()
        .rev()
        .find_map(|it| Configuration::from_entry(&it.data));
    let epoch = stored.hard_state.epoch;
    let later = logged.filter(|it| rules::supersedes(it, &stored.configuration, epoch));
    (later.unwrap_or(stored.configuration), commit)
}

pub(crate) fn conf_state(configuration: &Configuration) -> ConfState {
    ConfState {
        voters: configuration.voters.lives().map(VoterId::id).collect(),
        voters_outgoing: configuration.outgoing.lives().map(VoterId::id).collect(),
        ..Default::default()
    }
}

/// The change that leads to a configuration. An outgoing life becomes a learner, so that it hears of it.
fn conf_change(next: &Configuration) -> ConfChangeV2 {
    if !next.is_joint() {
        return ConfChangeV2::default();
    }
    let unseated = next
        .outgoing
        .lives()
        .filter(|&it| next.voters.of(it.node) != Some(it));
    let demotions = unseated.map(|it| change(ConfChangeType::AddLearnerNode, it.id()));
    let promotions = next
        .voters
        .lives()
        .map(|it| change(ConfChangeType::AddNode, it.id()));
    ConfChangeV2 {
        transition: ConfChangeTransition::Explicit,
        changes: promotions.chain(demotions).collect(),
        ..Default::default()
    }
}

/// Raft's record of these copies, none of which is known to have any entry.
fn tracker(
    configuration: &Configuration,
    learners: BTreeSet<u64>,
    next: u64,
    raft: &raft::Raft<impl raft::Storage>,
) -> ProgressTracker {
    let first = match configuration.is_joint() {
        true => configuration.outgoing,
        false => configuration.voters,
    };
    let voters = first
        .lives()
        .map(|it| vec![change(ConfChangeType::AddNode, it.id())]);
    let learners = learners
        .into_iter()
        .map(|id| change(ConfChangeType::AddLearnerNode, id));

    let mut tracker = ProgressTracker::new(raft.max_inflight);
    for changes in voters.chain([learners.collect()]) {
        let changed = Changer::new(&tracker).simple(&changes);
        let (conf, changes) = changed.expect("one voter is added at a time");
        tracker.apply_conf(conf, changes, next);
    }
    if configuration.is_joint() {
        let changed =
            Changer::new(&tracker).enter_joint(false, &conf_change(configuration).changes);
        let (conf, changes) = changed.expect("it has a voter");
        tracker.apply_conf(conf, changes, next);
    }
    tracker
}

fn change(change_type: ConfChangeType, node_id: u64) -> ConfChangeSingle {
    ConfChangeSingle {
        change_type,
        node_id,
        ..Default::default()
    }
}
