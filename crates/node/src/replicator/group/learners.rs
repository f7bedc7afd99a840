//! Read copies as Raft sees them: learners, which are sent the log and count for nothing.
//!
//! No quorum changes when one comes or goes, so each voter changes its own configuration, and the
//! change is never logged.

use raft::eraftpb::{ConfChangeType, Message, MessageType};
use reprise_types::{LogIndex, NodeId};

use super::Group;
use crate::limits::CATCH_UP_MESSAGES;
use crate::replicator::turn::Turn;

impl Group {
    /// Returns whether the node is new to the group.
    pub(in crate::replicator) fn admit(&mut self, node: NodeId) -> bool {
        let is_new = self.node.raft.prs().get(node.0).is_none() && self.shunned() != Some(node);
        if is_new {
            self.forget_acknowledgements(node);
            self.reconfigure(Some((ConfChangeType::AddLearnerNode, node)));
        }
        is_new
    }

    pub(in crate::replicator) fn dismiss(&mut self, node: NodeId) {
        let is_learner = self.node.raft.prs().conf().learners().contains(&node.0);
        if is_learner && node.0 != self.node.raft.id {
            self.reconfigure(Some((ConfChangeType::RemoveNode, node)));
            self.forget_acknowledgements(node);
        }
    }

    /// Raft answers one copy's question with a heartbeat to all. Every node follows the directory and
    /// asks after an election, so that would be the square of the fleet.
    pub(super) fn sparing_learners(&mut self, asker: Option<NodeId>, act: impl FnOnce(&mut Self)) {
        let earlier = self.node.raft.msgs.len();
        act(self);
        let is_needless = |message: &mut Message| {
            let to = NodeId(message.to);
            message.msg_type == MessageType::MsgHeartbeat
                && Some(to) != asker
                && !self.roster.is_voter(to)
        };
        (self.node.raft.msgs)
            .extract_if(earlier.., is_needless)
            .for_each(drop);
    }

    /// Raft sends a copy that is far behind a whole window of full messages in one turn. A narrow
    /// window keeps a new read copy from holding up the primary's thread.
    pub(super) fn pace_learners(&mut self, turn: &Turn<'_>) {
        let (last, usual) = (self.last_index().0, turn.tuning().messages_in_flight);
        for (&id, progress) in self.node.raft.mut_prs().iter_mut() {
            let is_far_behind = progress.matched + (usual as u64) < last;
            let window = match is_far_behind && !self.roster.is_voter(NodeId(id)) {
                true => CATCH_UP_MESSAGES.min(usual),
                false => usual,
            };
            progress.ins.set_cap(window);
        }
    }

    /// The voters and the learners.
    pub(in crate::replicator) fn copies(&self) -> impl Iterator<Item = NodeId> {
        self.node.raft.prs().iter().map(|(&id, _)| NodeId(id))
    }

    /// How much of the log every read copy within reach has. Only the primary knows.
    pub(in crate::replicator) fn held_by_learners(&self, turn: &Turn<'_>) -> LogIndex {
        let progress = self.node.raft.prs().iter().filter(|&(&id, _)| {
            let node = NodeId(id);
            self.is_primary() && !self.roster.is_voter(node) && turn.host.peers.is_up(node)
        });
        LogIndex(progress.map(|(_, it)| it.matched).min().unwrap_or(u64::MAX))
    }
}
