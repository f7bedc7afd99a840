//! Keeping Raft's configuration that of the roster in force.
//!
//! The crate changes voters when an entry is applied. Here they change when it is appended, as in
//! the Raft thesis, so that a log alone says whom its copy may have counted on. A suspect needs that.

use std::collections::BTreeSet;

use raft::eraftpb::{ConfChangeSingle, ConfChangeType};
use raft::{Changer, ProgressTracker, StateRole};
use reprise_types::probe::{planted, reached};
use reprise_types::roster::{Phase, Roster};
use reprise_types::{LogIndex, NodeId};

use super::{Group, translate};
use crate::replicator::message::RaftMessage;
use crate::replicator::turn::Turn;

impl Group {
    /// Takes a roster that is committed.
    pub(in crate::replicator) fn learn(&mut self, roster: Roster, turn: &mut Turn<'_>) {
        if !roster.is_known() || !self.node.mut_store().entries.learn(roster, turn) {
            return;
        }
        // The world has gone on without this copy, which must not count old answers in a new way.
        let is_news = self.entries().roster() != self.roster;
        if is_news && self.node.raft.state != StateRole::Follower {
            reached("node: a copy learns of a roster that its log does not have");
            self.disbelieve();
        }
        self.obey_roster();
    }

    pub(super) fn review_roster(&mut self, turn: &mut Turn<'_>) {
        self.obey_roster();
        let commit = self.commit();
        if let Some(roster) = self.node.mut_store().entries.take_rosters_through(commit) {
            self.learn(roster, turn);
        }
        turn.roster = self.roster;
    }

    /// Whether this is the primary, and may log the next roster.
    pub(in crate::replicator) fn may_change_roster(&self) -> bool {
        let is_committed = self.roster == self.entries().committed_roster();
        self.is_primary()
            && self.node.raft.commit_to_current_term()
            && (is_committed || planted("hurry-rosters"))
    }

    /// Such a candidate lacks a committed entry, and counts on copies that may since have left. One
    /// that has left is free to forget its log, and comparing logs would then no longer stop it.
    pub(super) fn is_outdated_candidacy(&self, message: &RaftMessage) -> bool {
        translate::asks_for_vote(message)
            && message.roster < self.entries().committed_roster().version
    }

    /// How much of the primary's log a node has flushed.
    pub(in crate::replicator) fn held_by(&self, node: NodeId) -> LogIndex {
        let progress = self.node.raft.prs().get(node.0);
        LogIndex(progress.map_or(0, |progress| progress.matched))
    }

    /// The leaver is sent nothing until its farewell is committed. It cannot stand once it has that
    /// entry, and if no voter had it too, it would refuse its vote to all who can.
    pub(super) fn shunned(&self) -> Option<NodeId> {
        let (roster, committed) = (self.entries().roster(), self.entries().committed_roster());
        let farewell = roster.change_in(Phase::Farewell);
        (farewell.filter(|_| roster != committed)).map(|change| change.leaver)
    }

    pub(super) fn obey_roster(&mut self) {
        let roster = self.entries().roster();
        let old = std::mem::replace(&mut self.roster, roster);
        if old == roster {
            return;
        }
        let raft = &self.node.raft;
        if !roster.is_voter(NodeId(raft.id)) && raft.state != StateRole::Follower {
            self.disbelieve();
        }
        self.reconfigure(None);
        let unseated = old.voters().filter(|&node| !roster.is_voter(node));
        unseated
            .chain(self.shunned())
            .for_each(|it| self.dismiss(it));
    }

    /// Gives Raft the roster's voters, and makes one change to its learners.
    ///
    /// The crate changes learners only in a simple configuration, and reaches most others only by
    /// way of a joint one. Raft acts on none but the last of those that this passes through.
    pub(super) fn reconfigure(&mut self, learner: Option<(ConfChangeType, NodeId)>) {
        let (roster, next) = (self.roster, self.last_index().0);
        let mut tracker = Tracker(self.node.raft.mut_prs(), next);
        tracker.leave_joint();
        tracker.enter_joint(roster.seated());
        tracker.leave_joint();
        if let Some((kind, node)) = learner {
            tracker.change_learner(kind, node);
        }
        if roster.change_in(Phase::Joint).is_some() {
            tracker.enter_joint(roster.successors());
        }
        self.node.raft.post_conf_change();
    }
}

/// Raft's record of the copies, and the entry that it should first try on a new one.
struct Tracker<'a>(&'a mut ProgressTracker, u64);

impl Tracker<'_> {
    /// Those who lose their votes become learners, so that how far they have come is remembered.
    fn enter_joint(&mut self, voters: impl Iterator<Item = NodeId>) {
        let old = BTreeSet::from_iter(self.0.conf().to_conf_state().voters);
        let new = BTreeSet::from_iter(voters.map(|node| node.0));
        let changes = old
            .symmetric_difference(&new)
            .map(|&node| match new.contains(&node) {
                true => change(ConfChangeType::AddNode, node),
                false => change(ConfChangeType::AddLearnerNode, node),
            });
        let changes: Vec<_> = changes.collect();
        if !changes.is_empty() {
            let changed = Changer::new(self.0).enter_joint(false, &changes);
            let (configuration, changes) = changed.expect("a group's roster has a voter");
            self.0.apply_conf(configuration, changes, self.1);
        }
    }

    fn leave_joint(&mut self) {
        if !self.0.conf().to_conf_state().voters_outgoing.is_empty() {
            let changed = Changer::new(self.0).leave_joint();
            let (configuration, changes) = changed.expect("it was just seen to be joint");
            self.0.apply_conf(configuration, changes, self.1);
        }
    }

    fn change_learner(&mut self, kind: ConfChangeType, node: NodeId) {
        let changed = Changer::new(self.0).simple(&[change(kind, node.0)]);
        let (configuration, changes) = changed.expect("a learner can always come or go");
        self.0.apply_conf(configuration, changes, self.1);
    }
}

fn change(change_type: ConfChangeType, node_id: u64) -> ConfChangeSingle {
    ConfChangeSingle {
        change_type,
        node_id,
        ..Default::default()
    }
}
