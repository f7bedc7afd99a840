//! What a group needs from the node that it runs on.

use std::time::Duration;

use reprise_types::membership::{EntryId, Succession, VoterId};
use reprise_types::{DiskId, Epoch, LogIndex, Moment, NodeId};
use reprise_wal::RecordBody;

use crate::{Item, Logged, Message};

/// Intervals and sizes. None of them bears on safety.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How long to wait for a peer's answer before asking again.
    pub retry: Duration,
    /// How long a transfer of leadership may take.
    pub transfer_timeout: Duration,
    /// About the most bytes of entries in one message.
    pub message_bytes: usize,
    /// How many messages of entries a replica may owe an answer for.
    pub messages_in_flight: usize,
    /// A primary logs nothing more while this much is uncommitted.
    pub uncommitted_bytes: usize,
    /// Decides which voter stands first. It differs between worlds, to spread their primaries.
    pub rotation: u64,
}

/// The node, as one of its groups sees it. Nothing here blocks.
pub trait Host {
    /// By a clock that never goes back.
    fn now(&self) -> Moment;
    /// Has [`Group::advance`](crate::Group::advance) called again by then.
    fn wake_at(&mut self, moment: Moment);
    /// Between `wait` and half as much again, at random.
    fn jitter(&mut self, wait: Duration) -> Duration;

    /// Logs a record, and returns the number of the write that will hold it. Writes count up from 1,
    /// and each is durable wholly or not at all.
    fn write(&mut self, record: RecordBody) -> u64;
    /// Whether a write, and every one before it, is durable.
    fn is_flushed(&self, write: u64) -> bool;
    /// Has the group, or its [row](crate::Row), told when these entries are durable, before either hears of a later write.
    fn await_flush(&mut self, logged: Logged);
    /// Whether the disk owes so much that it should be given no more entries.
    fn is_disk_backlogged(&self) -> bool;
    /// Whether the disk is far behind a peer's.
    fn is_disk_stalled(&self) -> bool;

    /// Sends a message to a node's copy. Messages keep their order, but may be lost.
    fn send(&mut self, node: NodeId, message: Message);
    /// The same, on the express path. Items and messages keep one order.
    fn send_item(&mut self, node: NodeId, item: Item);
    /// Whether a large message with [these entries](Message::entries_after) is known to be on its way there.
    fn is_sending(&self, _node: NodeId, _epoch: Epoch, _after: LogIndex) -> bool {
        false
    }
    /// How much longer than [`Settings::retry`] an answer from there may take, since the link is slow.
    fn lag(&self, _node: NodeId) -> Duration {
        Duration::ZERO
    }
    /// How long that node's last flush took, or its present one has so far.
    fn flush_time(&self, _node: NodeId) -> Duration {
        Duration::ZERO
    }
    /// Whether this node and that one hear each other. A node hears itself.
    fn is_up(&self, node: NodeId) -> bool;
    /// Whether a peer is up, and fit to take on a primary's work.
    fn is_willing_to_lead(&self, node: NodeId) -> bool;
    /// Whether a peer is up, and its disk would take a vote.
    fn can_vote(&self, node: NodeId) -> bool {
        self.is_willing_to_lead(node)
    }
    /// Where else to look for a primary, since a copy that has been away has an old configuration.
    fn likely_voters(&self) -> Vec<NodeId>;
    /// The voters that the directory lists, unless it has yet to hear of the configuration at this entry.
    fn listed_voters(&self, at: EntryId) -> Vec<NodeId>;
    /// The disks that an operator has declared gone for good.
    fn lost_disks(&self) -> &[DiskId];
    /// The nodes of which an operator has said so to this very process.
    fn declared_lost(&self) -> &[NodeId];
    /// Whether a node is one of those, and no other machine has been seen to take its place.
    fn is_lost(&self, node: NodeId) -> bool;
    /// The nodes that the directory means to vote, but for any that is known to be lost. It is `None` until this node has
    /// read so much of the directory.
    fn intended_voters(&self) -> Option<Vec<NodeId>> {
        Some(Vec::new())
    }
    /// Whether this life may be the world's first primary, and so stand with an empty log.
    fn may_found(&self, _life: VoterId) -> bool {
        true
    }
    /// The lives that are known to have heirs.
    fn successions(&self) -> &[Succession] {
        &[]
    }

    /// Whether `moment` has come. If it has not, the group is woken when it does.
    fn has_come(&mut self, moment: Moment) -> bool {
        let has_come = moment <= self.now();
        if !has_come {
            self.wake_at(moment);
        }
        has_come
    }

    /// Has the group woken after `wait`, and returns when that is.
    fn wake_after(&mut self, wait: Duration) -> Moment {
        let moment = self.now() + wait;
        self.wake_at(moment);
        moment
    }
}
