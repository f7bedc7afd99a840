//! The actor that keeps live queries up to date, so that a world's thread only runs reducers.
//!
//! A world has one for each group of the node's gateways. It matches the executor's changes to
//! its gateways' queries, loads and resumes their views, and keeps the history that resuming needs.
//!
//! All that an executor tells a gateway goes through that gateway's view actor, in order. So a
//! reply, the result of a query or a new schema never overtakes the changes before it (promises 5
//! and 9), however far behind the view actor is. Watchers who cost too much to keep prompt are followed
//! on other threads, in [`lanes`], and their gateways hold their answers back instead.

mod audit;
mod following;
mod lanes;
mod laps;
mod limits;
mod memory;
mod queue;
mod recorder;
mod refusals;
mod resumes;
mod rows;
mod sampler;
mod unindexed;
mod watches;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use reprise_actor::{
    Actor, Advance, Effect, ExecutorEvent, FromExecutor, GatewayEvent, GatewayId, LaneChange,
    LaneId, Now, Process, StateGeneration, Ticket, ToExecutor, ToGateway, ToViews, ViewActorId,
    ViewEvent,
};
use reprise_query::{Feeds, WorkLimits};
use reprise_types::{Moment, WorldId};

use self::audit::AuditAllowance;
use self::following::Following;
use self::limits::BUDGET_NS_PER_BATCH_UPDATE;
use self::memory::FeedPools;

/// Makes a node's view actors. A shell makes each when it first has mail, and never replaces it.
#[derive(Clone)]
pub struct ViewActors {
    process: Arc<Process>,
    rooms: FeedPools,
    audits: AuditAllowance,
    thread_clock: Option<ThreadClock>,
    seed: u64,
}

/// Reads the processor time that the calling thread has had.
pub type ThreadClock = fn() -> Duration;

/// Serves the views of one world to some of a node's gateways.
pub struct ViewActor {
    place: Place,
    /// Keeps clients from choosing queries that collide in a hash table.
    seed: u64,
    /// The latest state that it has heard of. News of an earlier one is ignored...
    generation: StateGeneration,
    /// ...and so is news of this one, once it has been retired or some of its news has been lost.
    has_ended: bool,
    /// `None` until that state has a module.
    following: Option<Box<Following>>,
    /// News that waits for the other lanes. The executor's pings wait with it, which bounds it.
    deferred: VecDeque<FromExecutor>,
}

/// Which view actor this is.
#[derive(Clone)]
struct Place {
    world: WorldId,
    id: ViewActorId,
    process: Arc<Process>,
    rooms: FeedPools,
    audits: AuditAllowance,
    thread_clock: Option<ThreadClock>,
}

impl ViewActors {
    /// The seed must be secret.
    pub fn new(process: Arc<Process>, seed: u64) -> Self {
        let rooms = FeedPools::new(process.config.machine.memory_bytes);
        Self {
            process,
            rooms,
            audits: AuditAllowance::default(),
            thread_clock: None,
            seed,
        }
    }

    /// Has load measured. Without a clock it is only estimated, which gives the same result on every run.
    pub fn timed_by(self, clock: ThreadClock) -> Self {
        Self {
            thread_clock: Some(clock),
            ..self
        }
    }

    /// Each world's.
    pub fn ids(&self) -> impl Iterator<Item = ViewActorId> + use<> {
        self.process.config.view_actor_ids()
    }

    /// One that has heard nothing yet.
    pub fn make(&self, world: WorldId, id: ViewActorId) -> ViewActor {
        let (process, rooms) = (self.process.clone(), self.rooms.clone());
        ViewActor {
            place: Place {
                world,
                id,
                process,
                rooms,
                audits: self.audits.clone(),
                thread_clock: self.thread_clock,
            },
            seed: self.seed,
            generation: StateGeneration::default(),
            has_ended: false,
            following: None,
            deferred: VecDeque::new(),
        }
    }
}

impl Actor for ViewActor {
    type Event = ViewEvent;

    fn handle(&mut self, event: ViewEvent, now: Now, effects: &mut Vec<Effect>) {
        match event {
            ViewEvent::Executor(generation, _) if generation < self.generation => {}
            ViewEvent::Executor(generation, news) => {
                if generation > self.generation {
                    self.end_state(effects);
                    (self.generation, self.has_ended) = (generation, false);
                }
                if !self.has_ended {
                    self.deferred.push_back(news);
                    self.take_news(now.steady, effects);
                }
            }
            ViewEvent::Local(request) => {
                // Otherwise the gateways are told that there is no state, and give up what they asked.
                if let Some(following) = &mut self.following {
                    following.follow_queued(now.steady, effects);
                    following.on_request(request, now.steady, effects);
                }
            }
        }
    }

    fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) {
        self.take_news(now.steady, effects);
        if let Some(following) = &mut self.following {
            following.follow_queued(now.steady, effects);
            following.bind_new(now.steady, effects);
            following.poll_lanes(!self.deferred.is_empty(), now.steady, effects);
            following.end_turn(effects);
        }
    }

    fn deadline(&self) -> Option<Moment> {
        None
    }
}

impl ViewActor {
    /// A shell calls this after a panic, and reports [`Panicked`](reprise_actor::ReplicatorEvent::Panicked).
    /// Changes may have been lost, so nothing more is passed on until the copy has a new state.
    pub fn recover(&mut self, effects: &mut Vec<Effect>) {
        self.end_state(effects);
    }

    /// For the simulator: corrupts one bit of the mirror, which `choice` picks, and says where.
    pub fn flip_bit(&mut self, choice: u64) -> Option<String> {
        self.following.as_mut()?.flip_bit(choice)
    }

    /// For tests: corrupts one bit of the last feed.
    pub fn flip_bit_in_feed(&mut self) -> Option<()> {
        self.following.as_mut()?.flip_bit_in_feed()
    }

    fn end_state(&mut self, effects: &mut Vec<Effect>) {
        self.has_ended = true;
        self.deferred.clear();
        effects.extend(self.following.take().map(Effect::discard));
    }

    fn take_news(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        while let Some(news) = self.deferred.pop_front() {
            if let Some(following) = &mut self.following {
                if !matches!(news, FromExecutor::Ran(_)) {
                    following.follow_queued(now, effects);
                }
                if following.must_defer(&news, now, effects) {
                    reprise_types::probe::reached("views: news waits for a paced lane");
                    return self.deferred.push_front(news);
                }
            }
            self.on_news(news, now, effects);
        }
    }

    fn on_news(&mut self, news: FromExecutor, now: Moment, effects: &mut Vec<Effect>) {
        let place = &self.place;
        match (news, &mut self.following) {
            (FromExecutor::Ran(ran), Some(following)) => following.on_ran(ran, now, effects),
            (FromExecutor::Ran(ran), None) => {
                let advance = Advance {
                    at: ran.at,
                    waiting_since: ran.waiting_since,
                    ran_for: ran.ran_for,
                    changes: Default::default(),
                    notices: ran.notices,
                };
                place.hand_out(advance, |_| false, effects);
            }
            (FromExecutor::Published(published), following) => {
                match (&published.passage, following) {
                    (Some(passage), Some(following)) => {
                        following.switch(&published, passage, effects)
                    }
                    (_, following) => {
                        let new = Following::new(place.clone(), &published, self.seed, effects);
                        effects.extend(following.replace(Box::new(new)).map(Effect::discard));
                    }
                }
            }
            (FromExecutor::Tables(tables), Some(following)) => {
                following.on_tables(tables, now, effects)
            }
            (FromExecutor::InvalidateViews, Some(following)) => {
                following.on_invalidate_views(effects)
            }
            (FromExecutor::Audited { world_bytes }, Some(following)) => {
                following.on_audited(world_bytes, now, effects)
            }
            // There are no views without a module.
            (
                FromExecutor::Tables(_)
                | FromExecutor::InvalidateViews
                | FromExecutor::Audited { .. },
                None,
            ) => {}
            (FromExecutor::Forward(gateway, news), _) => effects.push(place.tell(gateway, news)),
            (FromExecutor::Ping, _) => {
                effects.push(place.tell_executor(ToExecutor::Pong(self.generation)))
            }
            (FromExecutor::Retired, _) => self.end_state(effects),
        }
    }
}

impl Place {
    fn new_feeds(&self, lane: LaneId, seed: u64) -> Feeds {
        let (tuning, mut limits) = (&self.process.config.tuning, WorkLimits::OWN_THREAD);
        if lane == LaneId::PROMPT {
            let budget = tuning.prompt_view_work.as_nanos() as usize;
            limits = WorkLimits::PROMPT;
            limits.batch_updates = limits
                .batch_updates
                .min(budget.div_ceil(BUDGET_NS_PER_BATCH_UPDATE));
        }
        let feeds = Feeds::new(seed, tuning.advance_bytes);
        feeds.with_memory(self.rooms.clone()).with_limits(limits)
    }

    fn gateways(&self) -> impl Iterator<Item = GatewayId> {
        let config = &self.process.config;
        (config.gateway_ids()).filter(|&gateway| config.view_actor_of(gateway) == self.id)
    }

    /// Wakes only the gateways that have something to do.
    fn hand_out(
        &self,
        advance: Advance,
        is_watching: impl Fn(GatewayId) -> bool,
        effects: &mut Vec<Effect>,
    ) {
        let advance = Arc::new(advance);
        for gateway in self.gateways() {
            let mut tickets = advance.notices.iter().map(|it| Ticket(it.to.ticket));
            if !advance.changes.is_empty() && is_watching(gateway)
                || tickets.any(|it| it.gateway() == gateway)
            {
                effects.push(self.tell(gateway, ToGateway::Advanced(advance.clone())));
            }
        }
    }

    fn tell(&self, gateway: GatewayId, news: ToGateway) -> Effect {
        Effect::Gateway(gateway, GatewayEvent::Local(self.world, news))
    }

    fn tell_of_lane(&self, change: LaneChange) -> Effect {
        self.tell(
            change.ticket.gateway(),
            ToGateway::JoinedLane(Box::new(change)),
        )
    }

    fn tell_executor(&self, message: ToExecutor) -> Effect {
        Effect::Executor(self.world, ExecutorEvent::Local(message))
    }

    /// For a job's result, or to come behind the mail that is waiting.
    fn tell_self(&self, message: ToViews) -> Effect {
        Effect::Views(self.world, self.id, ViewEvent::Local(message))
    }
}
