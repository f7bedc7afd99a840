//! The thread that writes a node's log: it takes whatever is waiting, writes it, and later syncs it.

use std::mem;
use std::time::Duration;

use reprise_node::ReplicatorEvent;
use reprise_types::{Moment, NodeId};
use reprise_wal::{Folder, Log, LogError, Record, RecordBody, Scrub};

use super::{Ending, Internal, Mail};
use crate::checks::{Checked, Promise, describe_seats, require};
use crate::faults::Cue;
use crate::simulation::Simulation;

/// How long the writer waits before it tries a full disk again.
const FULL_DISK_RETRY: Duration = Duration::from_millis(50);
/// The disk is audited after one in so many of the syncs that drop entries.
const TRIMS_PER_AUDIT: u32 = 8;

pub(super) struct Writer {
    pub(super) log: Log,
    pub(super) scrub: Option<Scrub>,
    waiting: Writes,
    /// Given to the log, and not yet synced.
    taken: Writes,
    pub(super) is_busy: bool,
    /// Whether the log has room even on a full disk.
    pub(super) has_ballast: bool,
    has_lacked_room: bool,
}

#[derive(Default)]
struct Writes {
    last: u64,
    records: Vec<Record>,
}

impl Writer {
    pub(super) fn new(log: Log) -> Self {
        Self {
            log,
            scrub: None,
            waiting: Writes::default(),
            taken: Writes::default(),
            is_busy: false,
            has_ballast: false,
            has_lacked_room: false,
        }
    }
}

impl Simulation {
    /// Whether a node has been asked for a write that it has yet to flush.
    pub(crate) fn is_writing(&self, node: NodeId) -> bool {
        let process = self.machines[node.0 as usize - 1].process.as_ref();
        process.is_some_and(|it| it.writer.is_busy)
    }

    /// Whether a node's disk has nothing free, though every write to its log has so far fitted in the padding.
    pub(crate) fn is_on_its_last_padding(&self, node: NodeId) -> bool {
        let machine = &self.machines[node.0 as usize - 1];
        let writer = machine.process.as_ref().map(|it| &it.writer);
        machine.disk.free_bytes() == Some(0)
            && writer.is_some_and(|it| !it.has_lacked_room && !it.has_ballast)
    }

    pub(crate) fn is_flushing_founding(&self, node: NodeId) -> bool {
        let process = self.machines[node.0 as usize - 1].process.iter();
        (process.flat_map(|it| &it.writer.taken.records))
            .any(|it| matches!(it.body, RecordBody::Founding(_)))
    }

    pub(super) fn append_to_log(
        &mut self,
        node: NodeId,
        write: u64,
        mut records: Vec<Record>,
    ) -> Checked {
        self.checker.ledger.long_absent = self.long_out_of_reach(node);
        for (world, configuration) in self.checker.ledger.appended(node, &records)? {
            self.harass_move(self.name_of(node), world, &configuration);
        }
        for Record { world, body } in &records {
            let is_primary = self.checker.ledger.primary(*world) == Some(node);
            if is_primary && matches!(body, RecordBody::Entries { .. }) {
                self.spring_ambush(node, *world);
            }
            let votes = self.checker.ledger.votes_in(node, *world);
            if matches!(body, RecordBody::Reset { .. } | RecordBody::Drop) || !votes {
                self.may_have_missed_entries(node, *world);
            }
        }
        let writer = &mut self.process(node).writer;
        writer.waiting.last = write;
        writer.waiting.records.append(&mut records);
        if !mem::replace(&mut writer.is_busy, true) {
            let time = self.hand_over_time();
            self.schedule(node, time, Internal::WriteLog);
        }
        Ok(())
    }

    pub(super) fn write_log(&mut self, node: NodeId) -> Checked {
        let writer = &mut self.process(node).writer;
        writer.log.append(writer.waiting.records.clone());
        writer.taken.last = writer.waiting.last;
        writer.taken.records.append(&mut writer.waiting.records);
        if let Err(error) = self.with_ballast(node, Log::write) {
            return self.log_failed(node, &error);
        }

        let usual = self.settings.sync;
        let time = self.now() + usual * self.dice.within(20..=180) / 100;
        self.schedule(node, time, Internal::SyncLog);
        Ok(())
    }

    fn with_ballast<T>(&mut self, node: NodeId, step: fn(&mut Log) -> T) -> T {
        let (is_full, has_ballast) = (
            self.machine(node).disk.is_full(),
            self.process(node).writer.has_ballast,
        );
        self.machine(node).disk.set_full(is_full && !has_ballast);
        let result = step(&mut self.process(node).writer.log);
        self.machine(node).disk.set_full(is_full);
        result
    }

    pub(super) fn sync_log(&mut self, node: NodeId) -> Checked {
        let stalled_until: Moment = self.machine(node).disk_stalled_until;
        if stalled_until > self.now() {
            self.schedule(node, stalled_until, Internal::SyncLog);
            return Ok(());
        }
        if let Err(error) = self.with_ballast(node, Log::sync) {
            return self.log_failed(node, &error);
        }
        if self.meets_doom(node) {
            return Ok(());
        }

        let writer = &mut self.process(node).writer;
        let (write, records) = (writer.taken.last, mem::take(&mut writer.taken.records));
        writer.is_busy = writer.waiting.last > write;
        if writer.is_busy {
            let time = self.hand_over_time();
            self.schedule(node, time, Internal::WriteLog);
        }
        self.deliver(node, Mail::Replicator(ReplicatorEvent::Flushed { write }));
        self.note_synced(node, &records)
    }

    fn note_synced(&mut self, node: NodeId, records: &[Record]) -> Checked {
        for Record { world, body } in records {
            self.trace.detail(self.agenda.now(), || match body {
                RecordBody::Entries { first, entries } => {
                    let epochs: Vec<_> = entries.iter().map(|entry| entry.epoch.0).collect();
                    format!("node {node} synced world {world} from {first}: epochs {epochs:?}")
                }
                RecordBody::Configuration(it) => {
                    format!("node {node} synced world {world}: {}", describe_seats(it))
                }
                _ => format!("node {node} synced world {world}: {body:?}"),
            });
            if matches!(body, RecordBody::HardState(it) if it.vote.is_some()) {
                self.cue(Cue::Voted, node);
            }
            match *body {
                RecordBody::Trim { index, .. } => self.tempt_lender(node, *world, index),
                RecordBody::Reset { index, .. } => self.audit_reset(node, *world, index)?,
                _ => {}
            }
        }
        self.checker.ledger.synced(node, records)?;
        self.machine(node).has_mark = self.settings.has_marks;

        let drops_entries =
            |it: &Record| matches!(it.body, RecordBody::Trim { .. } | RecordBody::Reset { .. });
        if records.iter().any(drops_entries) {
            self.cue(Cue::Trimmed, node);
            if self.is_tainted(node) || self.dice.one_in(TRIMS_PER_AUDIT) {
                self.audit_disk(node)?;
            }
        }
        Ok(())
    }

    pub(super) fn log_failed(&mut self, node: NodeId, error: &LogError) -> Checked {
        if self.meets_doom(node) {
            return Ok(());
        }
        if let LogError::Full = error {
            self.process(node).writer.has_lacked_room = true;
            self.deliver(node, Mail::Replicator(ReplicatorEvent::DiskFull));
            self.schedule(node, self.now() + FULL_DISK_RETRY, Internal::WriteLog);
            return Ok(());
        }

        let text = format!("node {node} exits: {error}");
        require!(
            Promise::NoBreakdown,
            self.machine(node).disk.has_erred(),
            "{text}"
        );
        self.trace.note(self.agenda.now(), &[node], text);
        self.stop(node, Ending::Crash);
        Ok(())
    }
}
