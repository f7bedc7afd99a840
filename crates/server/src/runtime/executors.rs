//! Runs each world's executor, on one thread at a time and only while it has events. Its [load](crate::runtime::load)
//! says whether that thread is a shard's or the pool's.
//!
//! When more worlds are busy than there are threads, they take short turns, so a quiet world never
//! waits for a busy one's whole backlog. A turn that overruns has another thread [started in its
//! place](crate::runtime::pool), and the directory has one to itself. A world that is about to be retired gives up its thread at
//! once, even in the middle of a call. A world that has [a core of its own](crate::runtime::cores) keeps its
//! thread, and spins between events.

use std::collections::VecDeque;
use std::mem;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock};
use reprise_node::{Actor, Effect, Executor, ExecutorEvent, ReplicatorEvent};
use reprise_sandbox::Interrupt;
use reprise_types::{WorldId, whereabouts};
use rustc_hash::FxHashMap;

use crate::limits::EXECUTOR_SLICE;
use crate::runtime::clock;
use crate::runtime::cores::{Claim, Cores, Stage};
use crate::runtime::load::{Load, TurnTimer};
use crate::runtime::pool::{Pool, spin};
use crate::runtime::router::{Addresses, Router};
use crate::runtime::shards::Turn;
use crate::runtime::stopwatch::ThreadStopwatch;
use crate::runtime::supervisor::panic_message;

pub(crate) struct Executors {
    pool: Pool,
    directory_pool: Pool,
    cores: Cores,
    worlds: RwLock<FxHashMap<WorldId, Arc<Slot>>>,
}

struct Slot {
    world: WorldId,
    inbox: Mutex<Inbox>,
    /// Whether the inbox may have changed, for a spinning thread to see without taking its lock.
    has_news: AtomicBool,
    /// Raised for each `Retire` that the executor has yet to come to.
    interrupt: Interrupt,
    load: Arc<Mutex<Load>>,
}

struct Inbox {
    events: VecDeque<ExecutorEvent>,
    /// Here while it is idle. Whoever takes it runs it.
    idle: Option<Box<Running>>,
    has_ended: bool,
}

struct Running {
    executor: Box<Executor>,
    router: Router,
    events: VecDeque<ExecutorEvent>,
    effects: Vec<Effect>,
    claim: Claim,
}

impl Executors {
    pub(crate) fn new(pool: Pool, directory_pool: Pool, cores: Cores) -> Self {
        let worlds = RwLock::default();
        Self {
            pool,
            directory_pool,
            cores,
            worlds,
        }
    }

    pub(crate) fn start(
        &self,
        world: WorldId,
        mut executor: Box<Executor>,
        addresses: &Arc<Addresses>,
    ) {
        // The view actors outlast an executor that is replaced, and share this with it.
        let load = self.load(world).unwrap_or_default();
        executor.set_stopwatch(Box::new(ThreadStopwatch::new()));
        let idle = Some(Box::new(Running {
            executor,
            router: Router::of_world(world, load.clone(), addresses.clone()),
            events: VecDeque::new(),
            effects: Vec::new(),
            claim: self.cores.claim(Stage::Executor),
        }));
        let inbox = Mutex::new(Inbox {
            events: VecDeque::new(),
            idle,
            has_ended: false,
        });
        let slot = Arc::new(Slot {
            world,
            inbox,
            has_news: AtomicBool::new(false),
            interrupt: Interrupt::default(),
            load,
        });
        let replaced = self.worlds.write().insert(world, slot);
        replaced.inspect(|slot| slot.end());
        self.post(world, [], addresses);
    }

    pub(crate) fn forget(&self, world: WorldId) {
        let removed = self.worlds.write().remove(&world);
        removed.inspect(|slot| slot.end());
    }

    /// `None` if the world has no executor.
    pub(crate) fn load(&self, world: WorldId) -> Option<Arc<Mutex<Load>>> {
        Some(self.worlds.read().get(&world)?.load.clone())
    }

    /// The worlds that have work, and no thread to do it on.
    pub(crate) fn waiting(&self) -> usize {
        self.pool.waiting()
    }

    pub(crate) fn add_waits_to(&self, sum: &reprise_metrics::Histogram) {
        self.pool.add_waits_to(sum);
    }

    pub(crate) fn cores(&self) -> &Cores {
        &self.cores
    }

    pub(crate) fn post(
        &self,
        world: WorldId,
        events: impl IntoIterator<Item = ExecutorEvent>,
        addresses: &Addresses,
    ) {
        let Some(slot) = self.worlds.read().get(&world).cloned() else {
            return;
        };
        let mut inbox = slot.inbox.lock();
        if inbox.has_ended {
            return;
        }
        inbox.events.extend(events.into_iter().inspect(|event| {
            if matches!(event, ExecutorEvent::Retire) {
                slot.interrupt.raise();
            }
        }));
        let mut running = inbox.idle.take();
        drop(inbox);
        slot.has_news.store(true, Ordering::Release);

        if running.is_some() {
            let pool = match world {
                WorldId::DIRECTORY => self.directory_pool.clone(),
                _ => self.pool.clone(),
            };
            let load = slot.load.clone();
            let task = Box::new(move || {
                running = running.take().and_then(|running| slot.serve(running));
                running.is_some()
            });
            addresses.place(world, &load, Turn { task, pool });
        }
    }
}

impl Slot {
    /// Takes one turn, or as many as the world has a core for. Returns the executor if it has more to do.
    fn serve(&self, mut running: Box<Running>) -> Option<Box<Running>> {
        running = self.take_turn(running)?;
        while running.claim.hold() {
            Pool::note_turn();
            if running.events.is_empty() {
                spin(&self.has_news, running.claim.review_at());
            }
            running = self.take_turn(running)?;
        }

        let mut inbox = self.inbox.lock();
        if inbox.has_ended {
            None
        } else if inbox.events.is_empty() && running.events.is_empty() {
            inbox.idle = Some(running);
            None
        } else {
            Some(running)
        }
    }

    /// Returns the executor, unless it has ended.
    fn take_turn(&self, mut running: Box<Running>) -> Option<Box<Running>> {
        if running.events.is_empty() {
            self.has_news.swap(false, Ordering::Acquire);
            mem::swap(&mut self.inbox.lock().events, &mut running.events);
        }
        let run = || self.interrupt.guard(|| running.run(&self.interrupt));
        if let Err(panic) = catch_unwind(AssertUnwindSafe(run)) {
            self.end();
            let (world, reason) = (self.world, panic_message(&*panic));
            let place = whereabouts::leave().map(|(_, place)| place);
            let failed = ReplicatorEvent::Panicked {
                world,
                reason,
                place,
            };
            running.router.deliver([Effect::Replicator(failed)]);
            return None;
        }
        (!self.inbox.lock().has_ended).then_some(running)
    }

    fn end(&self) {
        let mut inbox = self.inbox.lock();
        inbox.has_ended = true;
        self.interrupt.raise();
        inbox.events = VecDeque::new();
        self.has_news.store(true, Ordering::Release);
    }
}

impl Running {
    fn run(&mut self, interrupt: &Interrupt) {
        let mut now = clock::now();
        let timer = TurnTimer::start(&self.claim);
        let began_at = timer.began_at;
        while now.steady < began_at + EXECUTOR_SLICE
            && let Some(event) = self.events.pop_front()
        {
            if matches!(event, ExecutorEvent::Retire) {
                interrupt.lower();
            }
            self.executor.handle(event, now, &mut self.effects);
            if !self.effects.is_empty() {
                self.router.deliver(self.effects.drain(..));
            }
            now = clock::now();
        }
        self.executor.poll(now, &mut self.effects);
        self.router.deliver(self.effects.drain(..));

        let now = clock::steady();
        self.executor.count_turn(now.since(began_at));
        self.router.count_turn(&timer, now);
        self.claim.set_transactions(self.executor.transactions());
        self.claim.on_turn(now.since(began_at), now);
    }
}
