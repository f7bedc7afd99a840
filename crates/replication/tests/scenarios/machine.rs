//! One machine: a group, a disk that flushes when it is told to, and what the node would know.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use reprise_replication::{Group, Host, Item, Logged, Message, Need, Outcome, Settings};
use reprise_types::membership::VoterId;
use reprise_types::{DiskId, LogIndex, Moment, NodeId};
use reprise_wal::{RecordBody, WorldLog};

const SETTINGS: Settings = Settings {
    retry: Duration::from_millis(40),
    transfer_timeout: Duration::from_millis(160),
    message_bytes: 1 << 10,
    messages_in_flight: 64,
    uncommitted_bytes: 1 << 20,
    rotation: 0,
};

/// A group that cruises is made to run Raft once in so many turns, as a node would have it do.
const TURNS_PER_REVIEW: u32 = 5;

pub(crate) struct Machine {
    pub group: Group,
    pub node: Node,
    pub is_willing: bool,
    /// Nothing times out while this holds.
    pub has_stopped_clock: bool,
    pub need: Option<Need>,
    turns: u32,
}

/// The group's host.
#[derive(Default)]
pub(crate) struct Node {
    pub life: VoterId,
    pub now: Moment,
    pub disk: WorldLog,
    pub is_stalled: bool,
    /// Its disk flushes, but is always so far behind the others that it counts as stalled.
    pub is_slow: bool,
    pub is_backlogged: bool,
    /// How many turns a flush takes, here and on every peer, if that is more than none.
    pub flush_turns: u32,
    pub peers: Vec<NodeId>,
    /// That of each of its links.
    pub lag: Duration,
    pub likely_voters: Vec<NodeId>,
    /// Those that say in their pings that they vote, if they are not the listed ones.
    pub claimants: Option<Vec<NodeId>>,
    pub stalled_peers: Vec<NodeId>,
    pub outbox: Vec<(NodeId, Message)>,
    /// The messages in the outbox that were sent as items, by their place there.
    pub items: BTreeMap<usize, Item>,
    pub logged: VecDeque<Logged>,
    pub lost_disks: Vec<DiskId>,
    pub declared_lost: Vec<NodeId>,
    unflushed: Vec<RecordBody>,
    /// A write that has begun, which later records are too late for.
    flushing: Option<Vec<RecordBody>>,
    flushed: u64,
}

impl Machine {
    pub(crate) fn start(life: VoterId, disk: WorldLog) -> Self {
        let mut group = Group::new(life, disk.clone(), SETTINGS);
        group.allow_express(crate::USES_EXPRESS_PATH);
        Self {
            group,
            node: Node {
                life,
                disk,
                ..Node::default()
            },
            is_willing: true,
            has_stopped_clock: false,
            need: None,
            turns: 0,
        }
    }

    pub(crate) fn receive(&mut self, message: Message) {
        let need = self.group.on_message(message, &mut self.node);
        self.need = need.or(self.need);
    }

    /// Gives an item to the group's row, if it has one that the item fits.
    pub(crate) fn receive_item(&mut self, sender: VoterId, item: Item) {
        let Some(mut row) = self.group.row().filter(|_| !self.node.is_backlogged) else {
            return self.receive(item.into_message(sender));
        };
        let taken = row.take(sender, item, |record| self.node.write(record));
        self.group.fold(&mut row);
        match taken {
            Ok(outcome) => self.node.obey(outcome),
            Err(item) => self.receive(item.into_message(sender)),
        }
    }

    fn tell_of_flushes(&mut self) {
        let flushed = self.node.flushed;
        while let Some(logged) = self.node.logged.pop_front_if(|it| it.write <= flushed) {
            let mut row = self.group.row();
            let outcome = row.as_mut().and_then(|it| it.on_flushed(logged));
            row.iter_mut().for_each(|it| self.group.fold(it));
            match outcome {
                Some(outcome) => self.node.obey(outcome),
                None => self.group.on_logged_flushed(logged, &mut self.node),
            }
        }
    }

    pub(crate) fn take_turn(&mut self) {
        if !self.node.is_stalled && self.turns.is_multiple_of(self.node.flush_turns.max(1)) {
            self.node.flush();
            if self.node.flush_turns > 0 {
                self.node.begin_flush();
            }
        }
        self.tell_of_flushes();
        self.turns += 1;
        if self.turns.is_multiple_of(TURNS_PER_REVIEW) {
            self.group.want_raft();
        }
        let is_willing = self.is_willing && !self.node.is_stalled;
        self.group.keep_a_primary(is_willing, &mut self.node);
        self.group.advance(&mut self.node);
    }
}

impl Node {
    fn obey(&mut self, Outcome { logged, answer, .. }: Outcome) {
        self.logged.extend(logged);
        answer
            .into_iter()
            .for_each(|(node, item)| self.send_item(node, item));
    }

    pub(crate) fn begin_flush(&mut self) {
        self.flushing = Some(std::mem::take(&mut self.unflushed));
    }

    pub(crate) fn flush(&mut self) {
        self.flushed += 1;
        let records = self.flushing.take();
        let log = &mut self.disk;
        for record in records.unwrap_or_else(|| std::mem::take(&mut self.unflushed)) {
            let count = |through: LogIndex| (through.0 - log.base.0.0) as usize;
            match record {
                RecordBody::Entries { first, entries } => {
                    log.entries.splice(count(first) - 1.., entries);
                }
                RecordBody::Trim { index, epoch } => {
                    log.entries.drain(..count(index));
                    log.base = (index, epoch);
                }
                RecordBody::Reset { index, epoch } => {
                    (log.base, log.entries) = ((index, epoch), Vec::new())
                }
                RecordBody::Earlier { base, entries } => {
                    log.entries.splice(..0, entries);
                    log.base = base;
                }
                RecordBody::Commit(index) => log.commit = log.commit.max(index),
                RecordBody::HardState(hard_state) => log.hard_state = hard_state,
                RecordBody::Configuration(configuration) => log.configuration = *configuration,
                record => panic!("a group does not write {record:?}"),
            }
            log.commit = log.commit.max(log.base.0);
        }
    }
}

impl Host for Node {
    fn now(&self) -> Moment {
        self.now
    }

    fn wake_at(&mut self, _: Moment) {}

    fn jitter(&mut self, wait: Duration) -> Duration {
        wait + wait * self.life.node.0 as u32 / 12
    }

    fn write(&mut self, record: RecordBody) -> u64 {
        self.unflushed.push(record);
        self.flushed + 1 + u64::from(self.flushing.is_some())
    }

    fn is_flushed(&self, write: u64) -> bool {
        write <= self.flushed
    }

    fn await_flush(&mut self, logged: Logged) {
        self.logged.push_back(logged);
    }

    fn is_disk_backlogged(&self) -> bool {
        self.is_backlogged
    }

    fn is_disk_stalled(&self) -> bool {
        self.is_stalled || self.is_slow
    }

    fn send(&mut self, node: NodeId, message: Message) {
        self.items.remove(&self.outbox.len());
        self.outbox.push((node, message));
    }

    fn send_item(&mut self, node: NodeId, item: Item) {
        self.send(node, item.clone().into_message(self.life));
        self.items.insert(self.outbox.len() - 1, item);
    }

    fn lag(&self, _: NodeId) -> Duration {
        self.lag
    }

    fn flush_time(&self, _: NodeId) -> Duration {
        Duration::from_millis(self.flush_turns.into())
    }

    fn is_up(&self, node: NodeId) -> bool {
        node == self.life.node || self.peers.contains(&node)
    }

    fn is_willing_to_lead(&self, node: NodeId) -> bool {
        self.peers.contains(&node) && !self.stalled_peers.contains(&node)
    }

    fn listed_voters(&self, _: reprise_types::membership::EntryId) -> Vec<NodeId> {
        self.likely_voters.clone()
    }

    fn likely_voters(&self) -> Vec<NodeId> {
        (self.claimants.as_ref().unwrap_or(&self.likely_voters)).clone()
    }

    fn lost_disks(&self) -> &[DiskId] {
        &self.lost_disks
    }

    fn declared_lost(&self) -> &[NodeId] {
        &self.declared_lost
    }

    fn is_lost(&self, node: NodeId) -> bool {
        self.declared_lost.contains(&node)
    }
}
