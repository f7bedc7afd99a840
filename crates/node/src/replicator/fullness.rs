//! Measuring how much memory the node has left, by which primaries [cap their worlds](crate::commit::cap).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use reprise_actor::{Effect, ExecutorEvent, ToExecutor};
use reprise_directory::{self as directory, WORLDS_MEMORY_PERCENT};
use reprise_types::{Identity, Moment, WorldId};

use crate::copy::WorldCopy;
use crate::copy::footprint::Footprint;
use crate::host::DiskNeed;
use crate::host::load_queue::{Claim, LoadLimits};
use crate::limits::{
    COPIES_MEASURED_PER_RETRY, FAILED_TIMER_COPIES, FREE_BYTES_PER_RECEIPT_BYTE,
    FREE_OVERHEAD_BYTES, MAX_CROWDING_CALLERS, MEMORY_PER_WAITING_IMPORT_BYTE, SLEEPING_COPY_BYTES,
    WORLD_BYTES_PER_FREE_BYTE,
};
use crate::peers::reports::Memory;
use crate::replicator::Replicator;
use crate::replicator::disk_room::DISK_BYTES_PER_NEW_BYTE;

impl Replicator {
    /// The others are asleep, and have no rows in memory.
    fn active_copies(&self) -> impl Iterator<Item = &WorldCopy> {
        self.active.iter().filter_map(|it| self.copies.get(it))
    }

    /// Reads only the copies that have had an event, so an idle one costs next to nothing.
    fn renew_footprints(&mut self) {
        for world in self.copies.take_changed() {
            let copy = self.active.get(&world).and_then(|it| self.copies.get(it));
            match copy.map(WorldCopy::footprint) {
                Some(footprint) => self.footprints.insert(world, footprint),
                None => self.footprints.remove(&world),
            };
        }
        debug_assert!(
            (self.footprints.keys()).eq(self.active.intersection(self.copies.worlds())),
            "a copy has become active, or ceased to be, without an event"
        );
    }

    fn total(&self, bytes: impl Fn(&Footprint) -> u64) -> u64 {
        self.footprints.values().map(bytes).sum()
    }

    /// What its copies take beside their rows. For small worlds that is most of what they take.
    fn overhead_bytes(&self) -> u64 {
        // A log that is longer is about to be trimmed, or is a large world's, which has room set aside for it.
        let usual_log = self.host.process.config.tuning.snapshot_log_bytes;
        self.total(|it| it.memory.fixed + it.memory.log.min(usual_log))
            + self.copies.len().saturating_sub(self.active.len()) as u64 * SLEEPING_COPY_BYTES
            + self.host.process.changes.bytes()
    }

    /// What they take that the directory's weights leave out: that, failed timers, modules' constants, rows too few to
    /// have been weighed, and what they may yet take though no cap could stop it: their first rows, and the memory
    /// that their modules declare.
    ///
    /// A node that is running out of addresses has no use for the memory that is left, and says that it has none.
    pub(crate) fn unweighed_bytes(&mut self) -> u64 {
        self.renew_footprints();
        if self
            .active_copies()
            .filter(|it| it.sleeping_bytes().is_none())
            .count()
            > self.host.process.config.tuning.awake_copies
        {
            return self.host.process.config.machine.memory_bytes;
        }
        let tables = self.host.directory.tables();
        let rows = self
            .active
            .iter()
            .filter_map(|it| Some((it, self.copies.get(it)?)))
            .filter(|it| it.1.promised_bytes() + it.1.declared_memory_bytes() > 0)
            .map(|(&world, copy)| {
                let listed = directory::placement(tables, world).map_or(0, |it| it.weight.bytes);
                directory::unweighed_bytes(copy.promised_bytes(), listed)
                    + copy.declared_memory_bytes()
                    + copy.unweighed_bytes()
            });
        (self.overhead_bytes() + rows.sum::<u64>()).saturating_sub(FREE_OVERHEAD_BYTES)
    }

    fn largest_sleeper_bytes(&mut self) -> u64 {
        let sleepers = &mut self.shard.common().sleepers;
        let is_current = |&(bytes, world): &(u64, WorldId)| {
            self.copies.get(&world).and_then(|it| it.sleeping_bytes()) == Some(bytes)
        };
        if sleepers.len() > self.copies.len() {
            sleepers.retain(is_current);
        }
        while sleepers.last().is_some_and(|it| !is_current(it)) {
            sleepers.pop_last();
        }
        sleepers.last().map_or(0, |it| it.0)
    }

    /// Gives a turn to each copy that may load its rows, or must make room. Returns the memory to count for rows: what
    /// is loaded, or if that is more, what is in use and the largest of the other worlds. So any one can always be woken.
    fn review_loads(&mut self, largest_sleeper: u64, now: Moment) -> u64 {
        let worlds = (self.footprints.iter()).filter(|it| *it.0 != WorldId::DIRECTORY);
        let claims = Vec::from_iter(worlds.map(|(&world, it)| (world, it.claim(now))));
        let (mut in_use, mut unused, mut largest) = (self.directory_copy().used_bytes(), 0, 0);
        for &(_, claim) in &claims {
            match claim {
                Claim::None => {}
                Claim::Waiting(bytes) => largest = largest.max(bytes),
                Claim::InUse(bytes) => (in_use, largest) = (in_use + bytes, largest.max(bytes)),
                Claim::Unused(bytes) => unused += bytes,
            }
        }

        let (config, loads) = (&self.host.process.config, &mut self.host.fullness.loads);
        loads.set_margin(largest_sleeper + largest / WORLD_BYTES_PER_FREE_BYTE);
        let turns = loads.review(
            &claims,
            LoadLimits::of(config),
            config.tuning.request_timeout,
            now,
        );
        if !turns.is_empty() {
            self.woken.extend(turns);
            self.turns_due_at = Some(now);
        }
        in_use + unused.max(largest_sleeper)
    }

    /// What snapshots of all its worlds at once would take beside their rows. It only stops growth, and keeps no world asleep.
    fn bytes_for_saving(&self) -> u64 {
        self.total(|it| it.failed_timer_bytes) * FAILED_TIMER_COPIES
    }

    /// An executor frees what it can at the end of a turn, which an idle one must be given.
    fn set_short_of_memory(&self, is_short: bool, effects: &mut Vec<Effect>) {
        self.host.process.set_short_of_memory(is_short);
        if is_short {
            let turn = |&world| Effect::Executor(world, ExecutorEvent::Local(ToExecutor::Continue));
            let with_some = self.footprints.iter().filter(|it| it.1.spare_bytes > 0);
            effects.extend(with_some.map(|it| turn(it.0)));
        }
    }

    /// A restore asks a gateway whether its worlds will fit.
    fn share_free_bytes(&self, own: u64) {
        let (process, peers) = (&self.host.process, &self.host.peers);
        let others = peers.memories().map(|(peer, it)| (peer, it.free_bytes));
        let all = others.chain([(process.config.node, own)]).collect();
        *process.free_bytes.lock().expect("it is only assigned") = all;
    }

    pub(crate) fn measure_fullness(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        if now >= self.host.fullness.measure_at {
            self.renew_footprints();
            let largest_sleeper = self.largest_sleeper_bytes();
            let rows = self.review_loads(largest_sleeper, now) + self.bytes_for_saving();
            let config = &self.host.process.config;
            let spare = self.total(|it| it.spare_bytes);
            let used = rows + (self.overhead_bytes() + spare).saturating_sub(FREE_OVERHEAD_BYTES);
            let room = config.machine.memory_bytes / 100 * WORLDS_MEMORY_PERCENT;
            let free_bytes = room.saturating_sub(used);
            // This comes before any cap.
            self.set_short_of_memory(free_bytes < room / WORLD_BYTES_PER_FREE_BYTE, effects);
            let receipts = self.total(|it| it.memory.receipts);
            let spare_bytes = (free_bytes / FREE_BYTES_PER_RECEIPT_BYTE).saturating_sub(receipts);
            let staged = self.footprints.values().flat_map(|it| &it.staged_bytes);
            let crowding = crowding(staged.copied(), config.machine.memory_bytes);
            let heavy = self.total(|it| it.is_heavy.into());
            self.host.process.metrics.heavy_copies.set(heavy);
            (self.host.process.metrics.history_bytes).set(self.host.process.changes.bytes());
            self.host.peers.set_crowding(crowding);
            let sleeper = DiskNeed {
                world_bytes: largest_sleeper,
                ..DiskNeed::default()
            };
            let needs = self.footprints.values().map(|it| it.disk).chain([sleeper]);
            let disk_bytes = self.disk_room.for_growth(needs);
            let uncapped = disk_bytes.saturating_sub(used / WORLD_BYTES_PER_FREE_BYTE);
            self.host.fullness.spare_disk_bytes =
                Some(uncapped.saturating_mul(DISK_BYTES_PER_NEW_BYTE));
            let free_bytes = free_bytes.min(disk_bytes);
            self.host.fullness.memory = Some(Memory {
                free_bytes,
                spare_bytes,
            });
            self.share_free_bytes(free_bytes);
            let rounds = 1 + self.active.len() / COPIES_MEASURED_PER_RETRY;
            self.host.fullness.measure_at = now + config.tuning.peer_retry * rounds as u32;
        }
    }
}

/// Those whose waiting imports take more than is left of the room for all. So each leaves half for the next.
fn crowding(staged: impl Iterator<Item = (Identity, u64)>, memory_bytes: u64) -> Vec<Identity> {
    let mut held = BTreeMap::<Identity, u64>::new();
    staged.for_each(|(caller, bytes)| *held.entry(caller).or_default() += bytes);
    let room = memory_bytes / MEMORY_PER_WAITING_IMPORT_BYTE;
    // Parts that were on their way can take one caller past half, which must cost the others nothing.
    let left = room.saturating_sub(held.values().map(|&it| it.min(room / 2)).sum());

    let mut over = Vec::from_iter(held.into_iter().filter(|it| it.1 > left));
    over.sort_by_key(|it| Reverse(it.1));
    Vec::from_iter(over.into_iter().take(MAX_CROWDING_CALLERS).map(|it| it.0))
}
