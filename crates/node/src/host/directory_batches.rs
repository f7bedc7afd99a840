//! A busy directory's primary sends its log in batches to the nodes that are not waiting for it.
//!
//! Every node replays the directory, and one match takes about ten messages to each. Most nodes have no part in
//! that match. So a node that does not vote is sent only so many messages at once. Further ones are merged, and go
//! after `Tuning::check_interval`, or as soon as the node needs them:
//!
//! - before the answer to any question of its own, such as a read;
//! - when the voters have agreed on a change that concerns it, or on an input that it has forwarded;
//! - when a match is listed that it may have asked for, or is to lead;
//! - when they have agreed on a new world, whose name it may still take for a deleted one's.
//!
//! No promise depends on this, since any node's directory may be behind. `journal/decisions/what-a-match-costs.md` has the figures.

use std::collections::{BTreeMap, BTreeSet};

use reprise_actor::Tuning;
use reprise_replication::Message;
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment, NodeId};

use crate::limits::DIRECTORY_BURST_MESSAGES;

#[derive(Default)]
pub(crate) struct DirectoryBatches {
    learners: BTreeMap<NodeId, Learner>,
    /// When all that is held is sent.
    due_at: Option<Moment>,
    /// What is to be sent before anything else, in order.
    released: Vec<(NodeId, Message)>,
    /// The worlds whose deletion may be among what is held.
    freed_names: BTreeSet<String>,
}

#[derive(Default)]
struct Learner {
    held: Option<Message>,
    /// Each message that it is sent unasked takes one interval, and a burst may run so many ahead of the clock.
    paid_until: Moment,
    /// The first and the last entry that may hold an input which it has forwarded, and which is not yet agreed.
    awaited: Option<(LogIndex, LogIndex)>,
}

impl Learner {
    fn charge(&mut self, tuning: &Tuning, now: Moment) {
        self.paid_until = self.paid_until.max(now) + tuning.check_interval;
    }
}

impl DirectoryBatches {
    /// Holds a message, or releases it behind whatever was held for that node.
    pub(crate) fn add(
        &mut self,
        (node, votes): (NodeId, bool),
        message: Message,
        tuning: &Tuning,
        now: Moment,
    ) {
        // Raft's window must not fill with what has yet to leave.
        let may_wait = |it: &Message| {
            it.update_size().is_some_and(|(count, bytes)| {
                count < tuning.messages_in_flight / 2 && bytes < tuning.message_bytes / 8
            })
        };
        if votes || !may_wait(&message) {
            self.release(node);
            return self.released.push((node, message));
        }

        let learner = self.learners.entry(node).or_default();
        let burst_ends_at = now + tuning.check_interval * DIRECTORY_BURST_MESSAGES;
        match &mut learner.held {
            Some(held) => match held.merge(message) {
                None if may_wait(held) => {}
                unmerged => {
                    self.release(node);
                    self.released.extend(unmerged.map(|it| (node, it)));
                }
            },
            None if learner.paid_until < burst_ends_at => {
                learner.charge(tuning, now);
                self.released.push((node, message));
            }
            None => {
                reached("node: the directory's log waits for a batch");
                learner.held = Some(message);
                self.due_at.get_or_insert(now + tuning.check_interval);
            }
        }
    }

    fn release(&mut self, node: NodeId) {
        let held = self.learners.get_mut(&node).and_then(|it| it.held.take());
        self.released.extend(held.map(|it| (node, it)));
    }

    /// The input will be in that entry, or a later one.
    pub(crate) fn on_forwarded(&mut self, from: NodeId, entry: LogIndex) {
        let awaited = &mut self.learners.entry(from).or_default().awaited;
        *awaited = Some((awaited.map_or(entry, |it| it.0.min(entry)), entry));
    }

    /// A match has been listed, by an entry up to `commit`. Whoever has forwarded an input may be waiting to hear its id.
    pub(crate) fn on_new_match(&mut self, first_primary: NodeId, commit: LogIndex) {
        for (&node, learner) in &mut self.learners {
            if node == first_primary || learner.awaited.is_some_and(|it| it.0 <= commit) {
                self.released
                    .extend(learner.held.take().map(|it| (node, it)));
            }
        }
    }

    /// The node has a new process, or is no longer linked. It starts with a whole burst.
    pub(crate) fn on_lost_touch(&mut self, node: NodeId) {
        self.learners.remove(&node);
    }

    /// Whether this node has sent or been forwarded anything as the primary.
    pub(crate) fn is_in_use(&self) -> bool {
        !self.learners.is_empty()
    }

    /// Returns whether some node may take a new world's name for an old one's. It would pass requests on to the old
    /// world's nodes, and have messages for the new one refused.
    pub(crate) fn on_names(&mut self, freed: BTreeSet<String>, taken: &BTreeSet<String>) -> bool {
        if self.due_at.is_some() {
            self.freed_names.extend(freed);
        }
        !self.freed_names.is_disjoint(taken)
    }

    /// The voters have agreed on a later directory, as it was at the entry `round`.
    pub(crate) fn on_agreed(&mut self, round: LogIndex, is_concerned: impl Fn(NodeId) -> bool) {
        for (&node, learner) in &mut self.learners {
            if learner.awaited.is_some_and(|it| it.0 <= round) || is_concerned(node) {
                self.released
                    .extend(learner.held.take().map(|it| (node, it)));
            }
            learner.awaited.take_if(|it| it.1 <= round);
        }
    }

    /// Releases all that is held if its time has come, and otherwise says when that is.
    pub(crate) fn review(&mut self, tuning: &Tuning, now: Moment) -> Option<Moment> {
        if self.due_at.take_if(|it| *it <= now).is_some() {
            self.freed_names.clear();
            for (&node, learner) in &mut self.learners {
                if let Some(held) = learner.held.take() {
                    learner.charge(tuning, now);
                    self.released.push((node, held));
                }
            }
        }
        self.due_at
    }

    pub(crate) fn take_released(&mut self) -> Vec<(NodeId, Message)> {
        std::mem::take(&mut self.released)
    }
}
