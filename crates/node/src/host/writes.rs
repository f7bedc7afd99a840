//! The writes to the node's log that all of a shard's worlds share.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::Effect;
use reprise_replication::Logged;
use reprise_types::probe::planted;
use reprise_types::{Moment, WorldId};
use reprise_wal::{Record, RecordBody};

#[derive(Default)]
pub(crate) struct Writes {
    /// For the next write.
    records: Vec<Record>,
    record_bytes: usize,
    issued: u64,
    flushed: u64,
    /// When each unflushed write was issued, its size, and one of the worlds that it is for.
    unflushed: VecDeque<(Moment, usize, WorldId)>,
    unflushed_bytes: usize,
    /// What has been logged on the express path and not yet been called durable, in the order of its writes.
    express_entries: VecDeque<(WorldId, Logged)>,
    last_flush_time: Duration,
    last_flush_at: Moment,
}

impl Writes {
    /// Adds a record to the next write, and returns that write's number.
    pub(crate) fn push(&mut self, world: WorldId, body: RecordBody) -> u64 {
        if let RecordBody::Entries { entries, .. } = &body {
            self.record_bytes += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        }
        self.records.push(Record { world, body });
        self.issued + 1
    }

    /// Lets a worker gather records for the node's next write.
    pub(super) fn follow(&mut self, node: &Self) {
        debug_assert!(self.records.is_empty() && self.express_entries.is_empty());
        (self.issued, self.flushed) = (node.issued, node.flushed);
        self.unflushed_bytes = node.unflushed_bytes();
        if planted("worker-takes-issued-for-flushed") {
            self.flushed = node.issued;
        }
    }

    /// Takes what a worker has gathered. A world's records keep their order, since one worker has it.
    pub(super) fn join(&mut self, worker: &mut Self) {
        assert_eq!(worker.issued, self.issued, "no write is issued meanwhile");
        self.records.append(&mut worker.records);
        self.record_bytes += std::mem::take(&mut worker.record_bytes);
        self.express_entries.append(&mut worker.express_entries);
    }

    /// The size of the entries that wait for the next write.
    pub(crate) fn unissued_bytes(&self) -> usize {
        self.record_bytes
    }

    /// Keeps these until their write, which is the next, is durable.
    pub(crate) fn await_flush(&mut self, world: WorldId, logged: Logged) {
        debug_assert_eq!(logged.write, self.issued + 1);
        self.express_entries.push_back((world, logged));
    }

    /// The first of those that is durable.
    pub(crate) fn take_flushed_entries(&mut self) -> Option<(WorldId, Logged)> {
        let flushed = self.flushed();
        (self.express_entries).pop_front_if(|it| it.1.write <= flushed)
    }

    pub(crate) fn has_unissued(&self) -> bool {
        !self.records.is_empty()
    }

    pub(crate) fn issue(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        if self.records.is_empty() {
            return;
        }
        let bytes = std::mem::take(&mut self.record_bytes);
        self.issued += 1;
        let has_entries = |it: &&Record| matches!(it.body, RecordBody::Entries { .. });
        let record = self.records.iter().find(has_entries);
        let world = record.unwrap_or(&self.records[0]).world;
        self.unflushed.push_back((now, bytes, world));
        self.unflushed_bytes += bytes;

        let records = std::mem::take(&mut self.records);
        effects.push(Effect::WriteLog {
            write: self.issued,
            records,
        });
    }

    pub(crate) fn on_flushed(&mut self, write: u64, now: Moment) {
        (self.last_flush_time, self.last_flush_at) = (self.wait(now), now);

        while self.flushed < write {
            self.flushed += 1;
            let (_, bytes, _) = self
                .unflushed
                .pop_front()
                .expect("only issued writes are flushed");
            self.unflushed_bytes -= bytes;
        }
    }

    /// The last write that is durable.
    pub(crate) fn flushed(&self) -> u64 {
        self.flushed
    }

    pub(crate) fn unflushed_bytes(&self) -> usize {
        self.unflushed_bytes + self.record_bytes
    }

    pub(crate) fn flush_time(&self, now: Moment) -> Duration {
        // An old flush fades, or an idle disk that once stalled would excuse a peer's stall for ever.
        let last = (self.last_flush_time).saturating_sub(now.since(self.last_flush_at));
        last.max(self.wait(now))
    }

    /// A world whose voters were given the same work as this disk is doing. Other nodes may be idle,
    /// and so look fast in a stall that they share.
    pub(crate) fn yardstick(&self) -> Option<WorldId> {
        self.unflushed.front().map(|&(.., world)| world)
    }

    /// How long the oldest unflushed write has waited.
    pub(crate) fn wait(&self, now: Moment) -> Duration {
        let oldest = self.unflushed.front();
        oldest.map_or(Duration::ZERO, |&(issued, ..)| now.since(issued))
    }
}
