//! Runs each world's view actors, each on one thread at a time and only while it has events.
//!
//! Waking a thread costs more than a small world's views do. So while a world is light, the
//! executor's thread runs them itself as it hands over its changes. Otherwise they take turns on a pool.

use std::collections::VecDeque;
use std::mem;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use reprise_node::{Actor, Effect, ReplicatorEvent, ViewActor, ViewActorId, ViewActors, ViewEvent};
use reprise_types::{Moment, WorldId};
use rustc_hash::FxHashMap;

use crate::limits::{EXECUTOR_SLICE, LIGHT_WORLD_DIVISOR, WORLD_LOAD_PERIOD};
use crate::runtime::clock;
use crate::runtime::pool::Pool;
use crate::runtime::router::{Addresses, Router};
use crate::runtime::supervisor::panic_message;

pub(crate) struct Views {
    actors: ViewActors,
    pool: Pool,
    worlds: RwLock<FxHashMap<WorldId, Arc<WorldViews>>>,
}

struct WorldViews {
    world: WorldId,
    /// By view actor.
    inboxes: Vec<Mutex<Inbox>>,
    load: Mutex<Load>,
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
}

/// The time that a world's executor and view actors have been taking, together.
#[derive(Default)]
struct Load {
    period_began_at: Moment,
    used: Duration,
    was_heavy: bool,
}

impl Views {
    pub(crate) fn new(actors: ViewActors, pool: Pool) -> Self {
        Self {
            actors,
            pool,
            worlds: RwLock::default(),
        }
    }

    /// The view actors that have work, and no thread to do it on.
    pub(crate) fn waiting(&self) -> usize {
        self.pool.waiting()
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

        if is_from_executor && running.is_some() && views.load.lock().is_light() {
            running = running.and_then(|running| views.take_turn(running));
        }
        if running.is_some() {
            self.pool.submit(move || {
                let began_at = clock::steady();
                running = running.take().and_then(|running| views.take_turn(running));
                views.load.lock().add(began_at, clock::steady());
                running.is_some()
            });
        }
    }

    /// An executor's turn has just ended. It includes any view actors that it ran.
    pub(crate) fn count_turn(&self, world: WorldId, began_at: Moment) {
        if let Some(views) = self.worlds.read().get(&world) {
            views.load.lock().add(began_at, clock::steady());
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
        let inbox = |id| {
            let idle = Some(Box::new(Running {
                id,
                actor: self.actors.make(world, id),
                router: Router::of_world(world, addresses.clone()),
                events: VecDeque::new(),
                effects: Vec::new(),
            }));
            let events = VecDeque::new();
            Mutex::new(Inbox { events, idle })
        };
        let make = || {
            Arc::new(WorldViews {
                world,
                inboxes: self.actors.ids().map(inbox).collect(),
                load: Mutex::default(),
            })
        };
        let mut worlds = self.worlds.write();
        (addresses.executors.has(world)).then(|| worlds.entry(world).or_insert_with(make).clone())
    }
}

impl WorldViews {
    /// Returns the view actor if it has more to do.
    fn take_turn(&self, mut running: Box<Running>) -> Option<Box<Running>> {
        let inbox = &self.inboxes[usize::from(running.id.0)];
        if running.events.is_empty() {
            mem::swap(&mut inbox.lock().events, &mut running.events);
        }
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| running.run())) {
            running.recover(self.world, panic_message(&*panic));
        }

        let mut inbox = inbox.lock();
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

impl Load {
    fn is_light(&self) -> bool {
        !self.was_heavy && self.used * LIGHT_WORLD_DIVISOR < WORLD_LOAD_PERIOD
    }

    fn add(&mut self, start: Moment, end: Moment) {
        self.used += end.since(start);
        let length = end.since(self.period_began_at);
        if length >= WORLD_LOAD_PERIOD {
            self.was_heavy = mem::take(&mut self.used) * LIGHT_WORLD_DIVISOR >= length;
            self.period_began_at = end;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Spends this share of each millisecond of a second.
    fn work(load: &mut Load, second: u64, percent: u64) {
        for millisecond in second * 1000..(second + 1) * 1000 {
            let start = Moment(0) + Duration::from_millis(millisecond);
            load.add(start, start + Duration::from_micros(percent * 10));
        }
    }

    #[test]
    fn views_leave_the_executors_thread_only_while_the_world_is_heavy() {
        let mut load = Load::default();
        work(&mut load, 0, 15);
        assert!(load.is_light());
        work(&mut load, 1, 40);
        assert!(!load.is_light());
        work(&mut load, 2, 15);
        assert!(load.is_light());
    }

    #[test]
    fn one_long_turn_is_enough_to_send_them_away() {
        let mut load = Load::default();
        load.add(Moment(0), Moment(0) + WORLD_LOAD_PERIOD / 2);
        assert!(!load.is_light());
    }
}
