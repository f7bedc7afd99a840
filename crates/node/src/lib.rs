//! A node, without its I/O: three kinds of actor that take events and return effects.
//!
//! ```text
//! client ─▶ Gateway ─▶ Replicator ─▶ Executor ─▶ Gateway ─▶ client
//!           admits     logs on       runs, and   sends
//!                      three disks   matches views
//! ```
//!
//! The real server and the simulator are both shells around these. A shell hands each [`Actor`] its
//! events, keeps the order of those from any one sender, and carries out the [`Effect`]s.

mod access;
mod alarms;
mod breadcrumbs;
mod config;
mod effect;
mod executor;
mod gateway;
mod limits;
mod listing;
pub mod metrics;
mod pending;
mod proposal;
mod refusals;
mod replicator;
mod report;
mod scheduler;
mod status;
mod verify;
mod views;

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use reprise_disk::{Folder, Recovered};
use reprise_sandbox::Runtime;
use reprise_types::membership::Life;
use reprise_types::{BootId, WorldId};
use reprise_world::World;

use self::metrics::Metrics;
use self::refusals::Refusals;

pub use access::{Account, Bearer, Issuer, SignIn};
pub use breadcrumbs::{Breadcrumbs, Reach};
pub use config::{Config, Member, OtherSecrets, Tuning};
pub use effect::{Actor, ConnectionId, Effect, GatewayId, Job, Now, ViewActorId};
pub use executor::{Executor, ExecutorEvent};
pub use gateway::{
    FleetRequest, Gateway, GatewayEvent, Publication, RecoveryRequest, Request, RequestKind,
    TokenRequest, Until,
};
pub use replicator::{Archiving, Replicator, ReplicatorEvent, leadership_claimed};
pub use report::{ArchiveNews, Report, Severity, Shortfall};
pub use reprise_query::Outline;
pub use reprise_world::directory::{Duty, Grant, MAX_FOUNDERS, Machine, Newcomer};
pub use scheduler::Stopwatch;
pub use status::Role;
pub use verify::{Verified, Verifier};
pub use views::{ViewActor, ViewActors, ViewEvent};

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
}

/// What all the actors of one process share. None of it changes but the counters.
pub(crate) struct Process {
    config: Config,
    boot: BootId,
    life: Life,
    refusals: Refusals,
    metrics: Arc<Metrics>,
    runtime: Arc<Runtime>,
    folder: Arc<dyn Folder>,
    breadcrumbs: Arc<dyn Breadcrumbs>,
}

fn empty_world(id: WorldId, runtime: &Arc<Runtime>) -> World {
    match id {
        WorldId::DIRECTORY => World::directory(runtime.clone()),
        _ => World::new(runtime.clone()),
    }
}

impl Process {
    fn empty_listing(&self) -> listing::Listing {
        listing::Listing::of(&empty_world(WorldId::DIRECTORY, &self.runtime))
    }

    fn tell_gateways(
        &self,
        world: WorldId,
        effects: &mut Vec<Effect>,
        news: impl Fn() -> gateway::ToGateway,
    ) {
        let tell = |id| Effect::Gateway(id, GatewayEvent::Local(world, news()));
        effects.extend(self.config.gateway_ids().map(tell));
    }
}

impl Node {
    /// Starts from what the log held. `seed` must be secret, and new each time. The shell should
    /// poll every actor once straight away.
    pub fn start(
        config: Config,
        recovered: Recovered,
        runtime: Arc<Runtime>,
        folder: Arc<dyn Folder>,
        breadcrumbs: Arc<dyn Breadcrumbs>,
        seed: [u8; 32],
        now: Now,
    ) -> Self {
        let mut random = ChaCha12Rng::from_seed(seed);
        let boot = BootId(random.random_range(1..=u64::MAX));
        let process = Arc::new(Process {
            config,
            boot,
            life: recovered.life,
            refusals: Refusals::default(),
            metrics: Arc::default(),
            runtime,
            folder,
            breadcrumbs,
        });

        let gateway = |id| Gateway::new(id, process.clone(), ChaCha12Rng::from_rng(&mut random));
        let gateways = process.config.gateway_ids().map(gateway).collect();
        let metrics = process.metrics.clone();
        let view_actors = ViewActors::new(process.clone(), random.random());
        let replicator = Replicator::new(process, recovered, random, now);
        Self {
            replicator,
            gateways,
            view_actors,
            metrics,
        }
    }
}
