//! Carries effects from one thread to the others, with one hand-over for each that gets any.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::Mutex;
use reprise_limits::{Class, MemoryPool, Principal};
use reprise_node::{
    Effect, ExecutorEvent, GatewayEvent, Job, ReplicatorEvent, ToGateway, ViewActorId, ViewEvent,
    WaitingWrites,
};
use reprise_types::{Escaped, Identity, Moment, WorldId};
use rustc_hash::FxHashMap;

use crate::front::clients::Mail;
use crate::limits::MAX_QUEUED_REPLAYS;
use crate::runtime::clock;
use crate::runtime::executors::Executors;
use crate::runtime::jobs::{Jobs, Readers};
use crate::runtime::load::{Load, TurnTimer};
use crate::runtime::mailbox::Mailbox;
use crate::runtime::pool::Pool;
use crate::runtime::shards::Turn;
use crate::runtime::supervisor::{Supervisor, panic_message};
use crate::runtime::views::Views;

/// How to reach every thread.
pub(crate) struct Addresses {
    pub(crate) calendar: reprise_node::AgreedCalendar,
    pub(crate) replicator: Arc<Mailbox<ReplicatorEvent>>,
    pub(crate) waiting_writes: Arc<WaitingWrites>,
    pub(crate) gateways: Vec<Arc<Mailbox<Mail>>>,
    /// For each of those.
    pub(crate) sent: Vec<Arc<crate::front::clients::Sent>>,
    pub(crate) executors: Executors,
    pub(crate) views: Views,
    /// One thread for the light worlds that have no players here, while the node is batching.
    pub(crate) replay: Pool,
    pub(crate) unsent: MemoryPool,
    pub(crate) jobs: Jobs,
    pub(crate) urgent_jobs: Jobs,
    pub(crate) readers: Readers,
    /// On the threads of `jobs`.
    pub(crate) token_reads: Jobs<()>,
    pub(crate) remote_jobs: Jobs,
    pub(crate) compilations: Jobs<Identity>,
    pub(crate) supervisor: Supervisor,
}

impl Addresses {
    /// Has a turn of a world's actor taken wherever the world's load says.
    pub(crate) fn place(&self, world: WorldId, load: &Mutex<Load>, turn: Turn) {
        let (now, load) = (clock::steady(), load.lock());
        let (home, is_brief) = (load.home(now), load.has_brief_turns(now));
        drop(load);
        match home {
            Some(gateway) => self.gateways[usize::from(gateway.0)].post_turn(turn),
            None if is_brief
                && world != WorldId::DIRECTORY
                && self.waiting_writes.is_batching()
                && self.replay.waiting() < MAX_QUEUED_REPLAYS =>
            {
                turn.take_slice_on(&self.replay)
            }
            None => turn.send_to_pool(),
        }
    }
}

/// One sender's sorting trays.
pub(crate) struct Router {
    addresses: Arc<Addresses>,
    to_replicator: Vec<ReplicatorEvent>,
    to_gateways: Vec<Vec<Mail>>,
    to_executors: FxHashMap<WorldId, Vec<ExecutorEvent>>,
    to_views: FxHashMap<(WorldId, ViewActorId), Vec<ViewEvent>>,
    jobs: Vec<Job>,
    /// The world that the sender runs, if it is an executor or a view actor.
    world: Option<WorldId>,
    load: Option<Arc<Mutex<Load>>>,
}

impl Router {
    pub(crate) fn new(addresses: Arc<Addresses>) -> Self {
        Self {
            to_replicator: Vec::new(),
            to_gateways: addresses.gateways.iter().map(|_| Vec::new()).collect(),
            to_executors: FxHashMap::default(),
            to_views: FxHashMap::default(),
            jobs: Vec::new(),
            world: None,
            load: None,
            addresses,
        }
    }

    pub(crate) fn of_world(
        world: WorldId,
        load: Arc<Mutex<Load>>,
        addresses: Arc<Addresses>,
    ) -> Self {
        Self {
            world: Some(world),
            load: Some(load),
            ..Self::new(addresses)
        }
    }

    /// Adds a turn that has just ended to the load of the sender's world.
    pub(crate) fn waiting_writes(&self) -> &WaitingWrites {
        &self.addresses.waiting_writes
    }

    pub(crate) fn count_turn(&self, timer: &TurnTimer, now: Moment) {
        if let Some(load) = &self.load {
            timer.stop(load, now);
        }
    }

    /// For a sender that has no sockets or log of its own.
    pub(crate) fn deliver(&mut self, effects: impl IntoIterator<Item = Effect>) {
        effects.into_iter().for_each(|effect| self.sort(effect));
        self.flush();
    }

    /// Holds an effect for [`flush`](Self::flush).
    pub(crate) fn sort(&mut self, effect: Effect) {
        match effect {
            Effect::Replicator(event) => self.to_replicator.push(event),
            Effect::Executor(world, event) => {
                self.to_executors.entry(world).or_default().push(event)
            }
            Effect::Views(world, actor, event) => {
                (self.to_views.entry((world, actor)).or_default()).push(event)
            }
            Effect::Gateway(gateway, event) => {
                if let Some(load) = &self.load
                    && matches!(event, GatewayEvent::Local(_, ToGateway::Advanced(_)))
                {
                    load.lock().set_home(gateway, clock::steady());
                }
                self.to_gateways[usize::from(gateway.0)].push(Mail::Event(event));
            }
            Effect::StartExecutor(world, process) => {
                let executor = Box::new(reprise_node::Executor::new(world, process));
                self.flush_executors();
                self.addresses
                    .executors
                    .start(world, executor, &self.addresses);
            }
            Effect::ForgetWorld(world) => {
                self.addresses.executors.forget(world);
                self.addresses.views.forget(world);
            }
            Effect::Run(job) => self.jobs.push(job),
            Effect::Fetch(fetch) => {
                // The first reads the system's certificates, which is too slow for an actor's thread.
                let addresses = self.addresses.clone();
                let done = move |effect| Self::new(addresses).deliver([effect]);
                (self.addresses.jobs).submit(None, move || crate::fetch::start(*fetch, done));
            }
            Effect::Report(report) => self.addresses.supervisor.report(report),
            Effect::SendPeer(..)
            | Effect::Dial(_)
            | Effect::Knock(..)
            | Effect::SpacePeerWrites(_)
            | Effect::WriteLog { .. }
            | Effect::UseBallast(_)
            | Effect::SendClient(..)
            | Effect::PingClient(_)
            | Effect::PauseClient(..)
            | Effect::CloseClient(_)
            | Effect::Respond(..)
            | Effect::Found(..)
            | Effect::Returned(..)
            | Effect::Redirect(..) => unreachable!("a thread does its own I/O"),
        }
    }

    pub(crate) fn flush(&mut self) {
        self.flush_executors();
        if !self.to_replicator.is_empty() {
            self.addresses.replicator.post(self.to_replicator.drain(..));
        }
        for (gateway, mail) in self.addresses.gateways.iter().zip(&mut self.to_gateways) {
            if !mail.is_empty() {
                gateway.post(mail.drain(..));
            }
        }
        for (actor, events) in self.to_views.drain() {
            let is_executor = self.world.is_some();
            (self.addresses.views).post(actor, events, is_executor, &self.addresses);
        }
        for job in self.jobs.drain(..) {
            let jobs = match job.is_remote {
                true => &self.addresses.remote_jobs,
                false if job.is_urgent => &self.addresses.urgent_jobs,
                false => &self.addresses.jobs,
            };
            let (world, addresses) = (job.vital_to.or(self.world), self.addresses.clone());
            let reader = job.reader.filter(|it| it.class() != Class::Owner);
            match (job.publisher, reader, move || run_job(job, addresses)) {
                (Some(publisher), _, run) => self.addresses.compilations.submit(publisher, run),
                (None, Some(reader), run) => submit_read(&self.addresses, reader, world, run),
                (None, None, run) => jobs.submit(world, run),
            }
        }
    }

    fn flush_executors(&mut self) {
        for (world, events) in self.to_executors.drain() {
            self.addresses
                .executors
                .post(world, events, &self.addresses);
        }
    }
}

fn submit_read(
    addresses: &Arc<Addresses>,
    reader: Principal,
    world: Option<WorldId>,
    run: impl FnOnce() + Send + 'static,
) {
    let threads = addresses.clone();
    addresses.readers.submit(reader.share(), move |turn| {
        let run = move || {
            run();
            drop(turn);
        };
        match reader.is_administrator() {
            true => threads.token_reads.submit((), run),
            false => threads.jobs.submit(world, run),
        }
    });
}

fn run_job(job: Job, addresses: Arc<Addresses>) {
    let (name, vital_to) = (job.name, job.vital_to);
    let effects = catch_unwind(AssertUnwindSafe(|| job.run())).unwrap_or_else(|panic| {
        let reason = format!("the job to {name} failed: {}", panic_message(&*panic));
        tracing::error!("{}", Escaped(&reason));
        let panicked = |world| {
            Effect::Replicator(ReplicatorEvent::Panicked {
                world,
                reason,
                place: None,
            })
        };
        vital_to.map(panicked).into_iter().collect()
    });
    Router::new(addresses).deliver(effects);
}
