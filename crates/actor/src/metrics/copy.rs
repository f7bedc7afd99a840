//! The figures of one copy of a world, and those among them that its replicator knows.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use reprise_metrics::{Count, Family, Page, Repeats, Traffic, Work, lock, traffic};
use reprise_types::{Identity, Moment, Position, Schema};
use reprise_world::Output;
use reprise_world::outside::Outside;

use super::FailedAttempts;
use crate::{GatewayId, Role, Status};

const ROLE: Family = Family("reprise_world_role", "1 for the role that this copy has.");
const EPOCH: Family = Family("reprise_world_epoch", "It rises at each election.");
const REVISION: Family = Family(
    "reprise_world_revision",
    "The rules that this copy runs under.",
);
const SERVING: Family = Family("reprise_world_serving", "Whether this copy takes clients.");
const ASLEEP: Family = Family(
    "reprise_world_asleep",
    "1 for a copy whose rows are only on disk. It has few other figures.",
);
const VOTES: Family = Family("reprise_world_votes", "Whether this copy is a voter.");
const OUT_OF_ROOM: Family = Family(
    "reprise_world_out_of_room",
    "Whether writes are refused because too many disks are full.",
);
const POSITION: Family = Family(
    "reprise_world_position",
    "The last transaction that this copy has run.",
);
const BACKLOG: Family = Family(
    "reprise_world_backlog_entries",
    "Committed entries that are waiting with the executor.",
);
const LAG: Family = Family(
    "reprise_world_lag_seconds",
    "How long the oldest of those has waited.",
);
const BUSY: Family = Family(
    "reprise_world_busy_seconds_total",
    "The time for which the world's thread had work to do.",
);
const AGREED: Family = Family(
    "reprise_world_agreed_position",
    "The last position at which most copies had this one's hashes.",
);
const DISPUTED: Family = Family(
    "reprise_world_disputed",
    "Whether another copy has other hashes, with no majority yet.",
);
const ARCHIVED: Family = Family(
    "reprise_world_archived_position",
    "The last transaction that this copy has seen archived.",
);
const ARCHIVE_FAILING: Family = Family(
    "reprise_world_archive_failing",
    "Whether this copy's work for the archive is failing.",
);
const ARCHIVE_FORSAKEN: Family = Family(
    "reprise_world_archive_forsaken_total",
    "Times that this copy had no room to keep its log for the archive, or found a gap there.",
);
const FAILED_TIMERS: Family = Family(
    "reprise_world_failed_timers",
    "Timers that are kept because their reducers failed.",
);
const FAILING_TIMERS: Family = Family(
    "reprise_world_failing_timers",
    "Repeating timers that have failed their last three runs, counted up to 8 in a table.",
);
const DISCARDED_TIMERS: Family = Family(
    "reprise_world_failed_timers_discarded_total",
    "Failed timers that the world has had no room to keep.",
);
const MEMORY: Family = Family(
    "reprise_world_memory_bytes",
    "The memory that this copy takes, by its `purpose`.",
);

/// Each part has its own lock, so that no actor ever waits for another.
#[derive(Default)]
pub struct CopyMeter {
    /// The figures of its view actors.
    pub lanes: super::LaneMeter,
    status: Mutex<Option<Status>>,
    headway: Mutex<Headway>,
    memory: Mutex<MemoryUse>,
    work: Mutex<Work>,
    busy_us: Count,
    /// How many are kept, and how many have been discarded.
    failed_timers: Mutex<(u64, u64)>,
    repeats: Mutex<Repeats>,
    outside: Mutex<Option<Arc<Outside>>>,
    failed_attempts: Mutex<FailedAttempts>,
    traffic: Mutex<BTreeMap<GatewayId, Arc<Traffic>>>,
}

/// How far a copy has got with its log.
#[derive(Clone, Copy, Default)]
#[allow(missing_docs)]
pub struct Headway {
    pub position: Position,
    pub backlog: u64,
    pub behind_since: Option<Moment>,
    pub agreed: Option<Position>,
    pub is_disputed: bool,
    /// It started asleep, and has yet to load its state.
    pub is_unchecked: bool,
}

/// The bytes of memory that a copy takes.
#[derive(Clone, Copy, Default)]
pub struct MemoryUse {
    /// Its rows and indexes, with an upgrade's second copy of them, its failed timers and a large module's constants.
    pub rows: u64,
    /// Its keyed receipts.
    pub receipts: u64,
    /// The entries since its last snapshot.
    pub log: u64,
    /// An estimate of what any copy takes, such as its instance of the module and its buffers.
    pub fixed: u64,
}

impl CopyMeter {
    /// Notes the memory that the copy takes.
    pub fn on_memory(&self, memory: MemoryUse) {
        *lock(&self.memory) = memory;
    }

    /// Notes the copy's standing.
    pub fn on_status(&self, status: &Status) {
        *lock(&self.status) = Some(status.clone());
    }

    /// Notes how far its log has come.
    pub fn on_headway(&self, headway: Headway) {
        *lock(&self.headway) = headway;
    }

    /// How far the copy had come at its last review or report.
    pub fn position(&self) -> Position {
        lock(&self.headway).position
    }

    /// Counts what a run of transactions did.
    pub fn on_work(&self, schema: &Arc<Schema>, output: &Output, now: Moment) {
        lock(&self.work).add(schema, output, now);
    }

    /// Notes how many failed timers the world keeps, and how many it has ever discarded.
    pub fn on_failed_timers(&self, count: u64, discarded: u64) {
        *lock(&self.failed_timers) = (count, discarded);
    }

    /// How the world's repeating timers fare.
    pub fn repeats(&self) -> MutexGuard<'_, Repeats> {
        lock(&self.repeats)
    }

    /// Why the HTTP calls that this copy has made as primary are being tried again.
    pub fn failed_attempts(&self) -> MutexGuard<'_, FailedAttempts> {
        lock(&self.failed_attempts)
    }

    /// Notes the world's dealings with the outside.
    pub fn on_outside(&self, outside: &Arc<Outside>) {
        *lock(&self.outside) = Some(outside.clone());
    }

    /// What was last noted of those.
    pub fn outside(&self) -> Arc<Outside> {
        lock(&self.outside).clone().unwrap_or_default()
    }

    /// Counts a turn that the executor had on a thread.
    pub fn on_turn(&self, length: Duration) {
        self.busy_us.add(length.as_micros() as u64);
    }

    /// Who has lately been throttled, for the world's status.
    pub fn describe_throttled(&self) -> serde_json::Value {
        lock(&self.work).describe_throttled()
    }

    /// Counts a read that was refused, or a live query that was too costly to follow.
    pub fn on_throttled_reader(&self, viewer: Identity, now: Moment) {
        lock(&self.work).add_throttled_reader(viewer, now);
    }

    /// Says where a gateway keeps its figures for this world.
    pub fn on_gateway(&self, gateway: GatewayId, traffic: &Arc<Traffic>) {
        lock(&self.traffic).insert(gateway, traffic.clone());
    }

    pub(super) fn is_unchecked(&self) -> bool {
        lock(&self.headway).is_unchecked
    }

    pub(super) fn votes(&self) -> bool {
        lock(&self.status).as_ref().is_some_and(|it| it.votes)
    }

    /// Why it is not serving, if it is not.
    pub(super) fn is_being_rebuilt(&self) -> bool {
        (lock(&self.status).as_ref()).is_some_and(|it| it.is_being_rebuilt)
    }

    pub(super) fn refusal(&self) -> Option<String> {
        match &*lock(&self.status) {
            Some(status) => status.refusal.as_ref().map(|error| error.message.clone()),
            None => Some("this copy is starting".to_owned()),
        }
    }

    pub(super) fn write(&self, world: &str, page: &mut Page, now: Moment) {
        let Some(status) = lock(&self.status).clone() else {
            return;
        };
        let labels = &[("world", world)];
        page.add_flag(SERVING, labels, status.refusal.is_none());
        page.add_flag(VOTES, labels, status.votes);

        // A world may sleep with what an alert rings for. The figures are then those from when it was last awake.
        let is_asleep = status.is_asleep && status.refusal.is_none();
        let ((failed, discarded), outside) = (*lock(&self.failed_timers), self.outside());
        let alarms = super::outside::alarms(&outside).into_iter();
        let failing = self.repeats().count_failing();
        for (family, value) in alarms.chain([(FAILED_TIMERS, failed), (FAILING_TIMERS, failing)]) {
            if value > 0 || !is_asleep {
                page.add(family, labels, value);
            }
        }
        if is_asleep {
            return page.add_flag(ASLEEP, labels, true);
        }
        for role in [
            Role::Primary,
            Role::Replica,
            Role::Recovering,
            Role::Stopped,
        ] {
            page.add_flag(
                ROLE,
                &[labels[0], ("role", role.name())],
                role == status.role,
            );
        }
        page.add(EPOCH, labels, status.epoch);
        if let Some(revision) = status.revision {
            page.add(REVISION, labels, revision);
        }
        page.add_flag(OUT_OF_ROOM, labels, status.is_out_of_room);
        if let Some(archive) = &status.archive {
            page.add(ARCHIVED, labels, archive.position.unwrap_or_default());
            page.add_flag(ARCHIVE_FAILING, labels, archive.alarm.is_some());
            page.add(ARCHIVE_FORSAKEN, labels, archive.forsaken);
        }

        let headway = *lock(&self.headway);
        let lag = now.since(headway.behind_since.unwrap_or(now));
        page.add(POSITION, labels, headway.position);
        page.add(BACKLOG, labels, headway.backlog);
        page.add(LAG, labels, lag.as_secs_f64());
        page.add(AGREED, labels, headway.agreed.unwrap_or_default());
        page.add_flag(DISPUTED, labels, headway.is_disputed);

        let memory = *lock(&self.memory);
        for (purpose, bytes) in [
            ("rows", memory.rows),
            ("receipts", memory.receipts),
            ("log", memory.log),
            ("fixed", memory.fixed),
        ] {
            page.add(MEMORY, &[labels[0], ("purpose", purpose)], bytes);
        }

        page.add(DISCARDED_TIMERS, labels, discarded);
        self.repeats().write_lateness(world, page);
        super::outside::write(&outside, world, page);
        self.failed_attempts().write(world, page);

        self.lanes.write(world, page);
        page.add_micros(BUSY, labels, self.busy_us.get());
        let work = lock(&self.work).clone();
        work.write(world, page, now);
        let gateways: Vec<_> = lock(&self.traffic).values().cloned().collect();
        traffic::write(&gateways, world, page);
    }
}
