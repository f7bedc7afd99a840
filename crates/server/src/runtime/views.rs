//! Runs each world's view actors, each on one thread at a time and only while it has events.
//!
//! While a world is [light](crate::runtime::load), the executor's thread runs them itself as it hands over
//! its changes. Otherwise they take turns on a pool, or poll on [cores of their own](crate::runtime::cores).

use std::collections::VecDeque;
use std::mem;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock};
use reprise_node::{Actor, Effect, ReplicatorEvent, ViewActor, ViewActorId, ViewActors, ViewEvent};
use reprise_types::WorldId;
use rustc_hash::FxHashMap;

use crate::limits::EXECUTOR_SLICE;
use crate::runtime::clock;
use crate::runtime::cores::{Claim, Cores, Stage};
use crate::runtime::load::{Load, TurnTimer};
use crate::runtime::pool::{Pool, spin};
use crate::runtime::router::{Addresses, Router};
use crate::runtime::shards::Turn;
use crate::runtime::supervisor::panic_message;

pub(crate) struct Views {
    actors: ViewActors,
    pool: Pool,
    cores: Cores,
    worlds: RwLock<FxHashMap<WorldId, Arc<WorldViews>>>,
}

struct WorldViews {
    world: WorldId,
    /// By view actor.
    inboxes: Vec<Mutex<Inbox>>,
    /// Whether each inbox may have changed, for a polling thread to see without taking its lock.
    has_news: Vec<AtomicBool>,
    load: Arc<Mutex<Load>>,
}

struct Inbox {
    events: VecDeque<ViewEvent>,
    /// Here while it is idle. Whoever takes it runs it.
    idle: Option<Box<Running>>,
}

struct Running {
    id: ViewActorId,
    actor: ViewActor,
    router: Router,
    events: VecDeque<ViewEvent>,
    effects: Vec<Effect>,
    claim: Claim,
}

impl Views {
    pub(crate) fn new(actors: ViewActors, pool: Pool, cores: Cores) -> Self {
        Self {
            actors,
            pool,
            cores,
            worlds: RwLock::default(),
        }
    }

    /// The view actors that have work, and no thread to do it on.
    pub(crate) fn waiting(&self) -> usize {
        self.pool.waiting()
    }

    pub(crate) fn add_waits_to(&self, sum: &reprise_metrics::Histogram) {
        self.pool.add_waits_to(sum);
    }

    pub(crate) fn post(
        &self,
        (world, id): (WorldId, ViewActorId),
        events: Vec<ViewEvent>,
        is_from_executor: bool,
        addresses: &Arc<Addresses>,
    ) {
        let Some(views) = self.of_world(world, addresses) else {
            return;
        };
        let mut inbox = views.inboxes[usize::from(id.0)].lock();
        inbox.events.extend(events);
        let mut running = inbox.idle.take();
        drop(inbox);
        views.has_news[usize::from(id.0)].store(true, Ordering::Release);

        if is_from_executor && running.is_some() && views.load.lock().is_light() {
            running = running.and_then(|mut running| {
                views.run(&mut running);
                views.rest(running)
            });
        }
        if running.is_some() {
            let (load, pool) = (views.load.clone(), self.pool.clone());
            let task = Box::new(move || {
                running = running.take().and_then(|running| views.serve(running));
                running.is_some()
            });
            addresses.place(world, &load, Turn { task, pool });
        }
    }

    /// The world's executor must have been forgotten first, so that late events do not make them again.
    pub(crate) fn forget(&self, world: WorldId) {
        self.worlds.write().remove(&world);
    }

    fn of_world(&self, world: WorldId, addresses: &Arc<Addresses>) -> Option<Arc<WorldViews>> {
        if let Some(views) = self.worlds.read().get(&world) {
            return Some(views.clone());
        }
        let mut worlds = self.worlds.write();
        let load = addresses.executors.load(world)?;
        let inbox = |id| {
            let idle = Some(Box::new(Running {
                id,
                actor: self.actors.make(world, id),
                router: Router::of_world(world, load.clone(), addresses.clone()),
                events: VecDeque::new(),
                effects: Vec::new(),
                claim: self.cores.claim(Stage::ViewActor),
            }));
            let events = VecDeque::new();
            Mutex::new(Inbox { events, idle })
        };
        let make = || {
            Arc::new(WorldViews {
                world,
                inboxes: self.actors.ids().map(inbox).collect(),
                has_news: self.actors.ids().map(|_| AtomicBool::new(false)).collect(),
                load: load.clone(),
            })
        };
        Some(worlds.entry(world).or_insert_with(make).clone())
    }
}

impl WorldViews {
    /// Takes one turn, or as many as the view actor has a core for. Returns it if it has more to do.
    fn serve(&self, mut running: Box<Running>) -> Option<Box<Running>> {
        loop {
            let timer = TurnTimer::start(&running.claim);
            self.run(&mut running);
            let now = clock::steady();
            running.router.count_turn(&timer, now);
            running.claim.on_turn(now.since(timer.began_at), now);
            if !running.claim.hold() {
                return self.rest(running);
            }
            Pool::note_turn();
            if running.events.is_empty() {
                spin(
                    &self.has_news[usize::from(running.id.0)],
                    running.claim.review_at(),
                );
            }
        }
    }

    fn run(&self, running: &mut Running) {
        let place = usize::from(running.id.0);
        if running.events.is_empty() {
            self.has_news[place].swap(false, Ordering::Acquire);
            mem::swap(&mut self.inboxes[place].lock().events, &mut running.events);
        }
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| running.run())) {
            running.recover(self.world, panic_message(&*panic));
        }
    }

    /// Leaves the view actor idle, or returns it if it has more to do.
    fn rest(&self, running: Box<Running>) -> Option<Box<Running>> {
        let mut inbox = self.inboxes[usize::from(running.id.0)].lock();
        if inbox.events.is_empty() && running.events.is_empty() {
            inbox.idle = Some(running);
            return None;
        }
        Some(running)
    }
}

impl Running {
    fn run(&mut self) {
        let mut now = clock::now();
        let end = now.steady + EXECUTOR_SLICE;
        while now.steady < end
            && let Some(event) = self.events.pop_front()
        {
            self.actor.handle(event, now, &mut self.effects);
            if !self.effects.is_empty() {
                self.router.deliver(self.effects.drain(..));
            }
            now = clock::now();
        }
        self.actor.poll(now, &mut self.effects);
        self.router.deliver(self.effects.drain(..));
    }

    fn recover(&mut self, world: WorldId, reason: String) {
        self.effects.clear();
        self.actor.recover(&mut self.effects);
        self.effects
            .push(Effect::Replicator(ReplicatorEvent::Panicked {
                world,
                reason,
                place: None,
            }));
        self.router.deliver(self.effects.drain(..));
    }
}
