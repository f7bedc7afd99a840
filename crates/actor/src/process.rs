//! What the actors of one process share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use reprise_limits::MemoryPool;
use reprise_sandbox::Runtime;
use reprise_types::input::Origin;
use reprise_types::membership::VoterId;
use reprise_types::{BootId, DiskId, FoundingId, Identity, NodeId, WorldId};
use reprise_wal::Folder;
use reprise_world::World;

use crate::metrics::Metrics;
use crate::{
    Addresses, AgreedCalendar, Config, CrashRecord, DirectorySnapshot, Effect, GatewayEvent, Pulse,
    Refusals, Tally, Ticket, ToGateway, WaitingWrites,
};

/// What all the actors of one process share. None of it changes but the counters.
#[allow(missing_docs)]
pub struct Process {
    pub config: Config,
    pub boot: BootId,
    pub life: VoterId,
    pub refusals: Refusals,
    pub pulse: Pulse,
    pub calendar: AgreedCalendar,
    /// Which founding of the cluster this node belongs to, once it knows.
    pub founding: OnceLock<FoundingId>,
    pub lost_disks: LostDisks,
    /// For all that waits to be sent to clients.
    pub unsent: MemoryPool,
    /// For the old rows that reads keep alive.
    pub frozen: MemoryPool<()>,
    /// What the worlds' recent changes take.
    pub changes: Tally,
    /// Whether its worlds have nearly all the memory that they may. They then keep nothing that only saves time.
    pub is_short_of_memory: AtomicBool,
    /// The room for rows that this node and each of its peers last had left.
    pub free_bytes: Mutex<BTreeMap<NodeId, u64>>,
    pub addresses: Addresses,
    /// Held by the executor that is writing the parts of an import. A node has the memory for only one.
    pub importing: Mutex<()>,
    pub crowding: Crowding,
    pub entrance: crate::Entrance,
    /// The clients that carry on when types grow, and those whose libraries are too old to.
    pub translating_clients: crate::Census,
    pub rigid_clients: crate::Census,
    pub waiting_writes: Arc<WaitingWrites>,
    pub metrics: Arc<Metrics>,
    pub runtime: Arc<Runtime>,
    pub folder: Arc<dyn Folder>,
    pub crash_record: Arc<dyn CrashRecord>,
}

/// The disks that have been declared lost, as the replicator last knew them. A gateway that has synced
/// finds all that were known by then.
#[derive(Default)]
pub struct LostDisks(Mutex<Vec<DiskId>>);

impl LostDisks {
    /// Adds one.
    pub fn note(&self, disk: DiskId) {
        let mut disks = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if !disks.contains(&disk) {
            disks.push(disk);
        }
    }

    /// Every one.
    pub fn all(&self) -> Vec<DiskId> {
        self.0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }
}

/// The callers whose waiting imports have taken their share of a node, as the replicator last knew them.
#[derive(Default)]
pub struct Crowding(Mutex<Vec<(NodeId, Identity)>>);

impl Crowding {
    /// Replaces them.
    pub fn set(&self, callers: Vec<(NodeId, Identity)>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = callers;
    }

    /// Whether this is one.
    pub fn has(&self, node: NodeId, caller: Identity) -> bool {
        (self.0.lock().unwrap_or_else(PoisonError::into_inner)).contains(&(node, caller))
    }
}

/// A world as it is before its first entry.
pub fn empty_world(id: WorldId, runtime: &Arc<Runtime>) -> World {
    match id {
        WorldId::DIRECTORY => World::directory(runtime.clone()),
        _ => World::new(runtime.clone()),
    }
}

impl Process {
    /// As the replicator last found.
    pub fn is_short_of_memory(&self) -> bool {
        self.is_short_of_memory.load(Ordering::Relaxed)
    }

    /// For the replicator.
    pub fn set_short_of_memory(&self, is_short: bool) {
        self.is_short_of_memory.store(is_short, Ordering::Relaxed);
    }

    /// Marks an input as this process's, so that its answer comes back to whoever has the ticket.
    pub fn origin(&self, ticket: Ticket) -> Origin {
        Origin {
            node: self.config.node,
            boot: self.boot,
            ticket: ticket.0,
        }
    }

    /// What a node knows before it has heard from the directory.
    pub fn empty_directory(&self) -> DirectorySnapshot {
        let empty = empty_world(WorldId::DIRECTORY, &self.runtime);
        (crate::UnauditedDirectory::of(&empty).audit()).expect("it has no rows")
    }

    /// Sends every gateway the same news of a world.
    pub fn tell_gateways(
        &self,
        world: WorldId,
        effects: &mut Vec<Effect>,
        news: impl Fn() -> ToGateway,
    ) {
        let tell = |id| Effect::Gateway(id, GatewayEvent::Local(world, news()));
        effects.extend(self.config.gateway_ids().map(tell));
    }
}
