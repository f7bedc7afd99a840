//! A node, without its I/O: four kinds of actor that take events and return effects.
//!
//! ```text
//! client ─▶ Gateway ─▶ Replicator ─▶ Executor ─▶ ViewActor ─▶ Gateway ─▶ client
//!           admits     logs on       runs the    matches      sends
//!                      three disks   reducers    views
//! ```
//!
//! The real server and the simulator are both shells around these. A shell hands each [`Actor`] its
//! events, keeps the order of those from any one sender, and carries out the [`Effect`]s.
//!
//! The folders are layers, and each uses only those before it: `peers`, `host`, `fleet`, `commit`,
//! `outside`, `state`, `backup`, `copy` and `replicator`.

// The fixture shares a file with the tests outside the crate.
#[cfg(test)]
extern crate self as reprise_node;

mod backup;
mod commit;
mod copy;
#[cfg(test)]
mod fixture;
mod fleet;
mod host;
mod limits;
mod outside;
mod pass;
mod peers;
mod replicator;
mod state;

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use reprise_actor::limits::{frozen_pool, unsent_pool};
use reprise_actor::metrics::Metrics;
use reprise_actor::{Process, Refusals};
use reprise_limits::MemoryPool;
use reprise_sandbox::Runtime;
use reprise_types::BootId;
use reprise_wal::{Folder, Recovered};

pub use outside::parcel_posted;
pub use pass::{PASS_INTERVAL, Pass};
pub use peers::message::names_a_module;
pub use replicator::{Replicator, Threads, leadership_claimed};
pub use reprise_actor::Pressure;
pub use reprise_actor::{
    Actor, AgreedCalendar, AllowedOrigin, ArchiveNews, Archiving, Config, ConnectionId,
    CrashRecord, ENDED, Effect, ExecutorEvent, Fetch, Fetched, FleetRequest, GatewayEvent,
    GatewayId, ImportOptions, Job, Leads, Member, Now, OutsideRequest, Publication, Reach,
    RecoveryRequest, ReplicatorEvent, Report, Request, RequestKind, RestoreRequest, Role, Rope,
    Severity, Shortfall, Stopwatch, ToGateway, ToReplicator, TokenRequest, Tuning, Until,
    ViewActorId, ViewEvent, WaitingWrites, date_of_key, dated_key, hash_of_key, metrics, survey,
};
pub use reprise_directory::{Duty, Grant, MAX_FOUNDERS, Machine, Newcomer};
pub use reprise_executor::{Executor, Verified, Verifier};
pub use reprise_gateway::Gateway;
pub use reprise_query::Outline;
pub use reprise_views::{ViewActor, ViewActors};

/// The actors that a node starts with. Executors follow as [`Effect::StartExecutor`].
pub struct Node {
    /// The only one.
    pub replicator: Replicator,
    /// Numbered by [`GatewayId`].
    pub gateways: Vec<Gateway>,
    /// Makes the view actors.
    pub view_actors: ViewActors,
    /// Where they all leave their figures.
    pub metrics: Arc<Metrics>,
    /// How loaded each gateway is, for choosing which gets a new socket.
    pub waiting_writes: Arc<WaitingWrites>,
    /// For all that waits to be sent to clients, by the shell too.
    pub unsent: MemoryPool,
    /// By which the shell judges tokens too.
    pub calendar: AgreedCalendar,
}

impl Node {
    /// Starts from what the log held. `seed` must be secret, and new each time. The shell should
    /// poll every actor once straight away.
    pub fn start(
        config: Config,
        recovered: Recovered,
        runtime: Arc<Runtime>,
        folder: Arc<dyn Folder>,
        crash_record: Arc<dyn CrashRecord>,
        seed: [u8; 32],
        now: Now,
    ) -> Self {
        let mut random = ChaCha12Rng::from_seed(seed);
        let boot = BootId(random.random_range(1..=u64::MAX));
        let waiting_writes = Arc::new(WaitingWrites::new(config.gateways));
        let calendar = AgreedCalendar::default();
        let process = Arc::new(Process {
            unsent: MemoryPool::new(unsent_pool(config.machine.memory_bytes)),
            is_short_of_memory: false.into(),
            free_bytes: Default::default(),
            frozen: MemoryPool::new(frozen_pool(config.machine.memory_bytes)),
            addresses: reprise_actor::Addresses::default(),
            importing: Default::default(),
            crowding: Default::default(),
            rigid_clients: Default::default(),
            translating_clients: Default::default(),
            pulse: reprise_actor::Pulse::default(),
            calendar: calendar.clone(),
            changes: reprise_actor::Tally::default(),
            founding: Default::default(),
            lost_disks: reprise_actor::LostDisks::default(),
            config,
            boot,
            life: recovered.life,
            refusals: Refusals::default(),
            entrance: Default::default(),
            waiting_writes: waiting_writes.clone(),
            metrics: Arc::default(),
            runtime,
            folder,
            crash_record,
        });

        let gateway = |id| Gateway::new(id, process.clone(), ChaCha12Rng::from_rng(&mut random));
        let gateways = process.config.gateway_ids().map(gateway).collect();
        let (metrics, unsent) = (process.metrics.clone(), process.unsent.clone());
        let view_actors = ViewActors::new(process.clone(), random.random());
        let replicator = Replicator::new(process, recovered, random, now);
        Self {
            replicator,
            gateways,
            view_actors,
            metrics,
            waiting_writes,
            unsent,
            calendar,
        }
    }
}
