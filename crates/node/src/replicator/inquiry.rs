//! Whom a suspect must hear from, when it cannot be sure even who its world's voters are.
//!
//! It asks those that it knows of, and then whoever the best log among them names. No roster is
//! logged until a quorum of the one before has that one, so the trail cannot end early: a node that
//! has dropped its copy still has the roster that left it out, and a node that has lost even that
//! is told it by the directory.

use std::collections::BTreeMap;

use reprise_types::NodeId;
use reprise_types::probe::{planted, reached};
use reprise_types::roster::{Phase, Roster};

use super::entries::{Entries, Tip};

/// The last entry of each node that has answered, and the roster that it obeys.
#[derive(Default)]
pub(super) struct Inquiry(BTreeMap<NodeId, (Tip, Roster)>);

pub(super) enum Finding {
    /// No one can be relying on anything that this copy has said.
    Bystander,
    /// It votes, and everyone who may rely on it has answered.
    Voter,
}

impl Inquiry {
    pub(super) fn hear(&mut self, witness: NodeId, tip: Tip, roster: Roster) {
        self.0.insert(witness, (tip, roster));
    }

    pub(super) fn has_heard(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub(super) fn tips(&self) -> impl Iterator<Item = (NodeId, Tip)> {
        self.0.iter().map(|(&node, &(tip, _))| (node, tip))
    }

    /// The best guess so far.
    pub(super) fn roster(&self, own: &Entries) -> Roster {
        if planted("suspect-keeps-old-roster") {
            return own.roster();
        }
        let logs = self.0.values().copied().chain([(own.tip(), own.roster())]);
        let (_, best) = logs.max_by_key(|&(tip, _)| tip).unwrap_or_default();
        own.committed_roster().or_later(best)
    }

    /// A joiner waits for the move to end, one way or the other. So does a leaver, until its farewell
    /// is committed.
    pub(super) fn finding(&self, node: NodeId, own: &Entries) -> Option<Finding> {
        let roster = self.roster(own);
        if roster.is_voter(node) {
            let mut others = roster.members().filter(|&member| member != node);
            let is_complete = others.all(|member| self.has_heard(member))
                || planted("suspect-asks-one-peer") && !self.0.is_empty();
            return is_complete.then_some(Finding::Voter);
        }
        let has_left =
            roster.change_in(Phase::Farewell).is_some() && roster == own.committed_roster();
        if roster.names(node) && !has_left {
            reached("node: a suspect waits for a move to end");
            return None;
        }
        // Had it been given a vote since, one of any quorum would have the roster that announced it.
        let is_complete = roster.is_quorum(|voter| self.has_heard(voter))
            || planted("trust-copy-without-vote") && roster.is_known();
        is_complete.then_some(Finding::Bystander)
    }
}
