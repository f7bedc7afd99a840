//! One run of a node: its actors, and what is waiting for each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use reprise_limits::MemoryPool;
use reprise_node::{
    Actor, Effect, Executor, ExecutorEvent, Gateway, GatewayEvent, GatewayId, Node, Now, Pass,
    Replicator, ReplicatorEvent, ViewActor, ViewActorId, ViewActors, ViewEvent,
};
use reprise_types::{FoundingId, Moment, NodeId, Position, RequestId, WorldId};
use reprise_wal::Log;
use reprise_world::Hashes;

use super::writer::Writer;
use crate::agenda::Fifo;
use crate::fleet::Order;

const PRESSURE_STEP_US: i64 = 700_000;

pub(crate) struct Process {
    replicator: Seat<Replicator>,
    gateways: Vec<Seat<Gateway>>,
    executors: BTreeMap<WorldId, Seat<Executor>>,
    view_actors: BTreeMap<(WorldId, ViewActorId), Seat<ViewActor>>,
    maker: ViewActors,
    /// Counts each world's executors, since mail for one that has been replaced is lost with it.
    generations: BTreeMap<WorldId, u32>,
    /// The last state that it has had of each forfeit world. A copy that sleeps has none to show.
    pub(super) last_states: BTreeMap<WorldId, (Position, Hashes)>,
    /// Only what passes between the same two actors keeps its order.
    channels: BTreeMap<(Address, Address), Fifo>,
    pub(super) writer: Writer,
    /// The peers that it keeps connections to.
    pub(super) dialled: BTreeSet<(NodeId, String)>,
    /// For all that waits to be sent to clients.
    pub(crate) unsent: MemoryPool,
    /// It says whether the node is batching.
    pub(crate) waiting_writes: std::sync::Arc<reprise_node::WaitingWrites>,
    /// The latest of the one shard that its replicator and its gateways share.
    pass: Pass,
    /// How many its copies have had.
    pub(crate) reviews: u64,
    pub(crate) paused_until: Moment,
    pub(crate) is_exiting: bool,
    pub(crate) expects_reboot: bool,
    pub(crate) has_flipped_entry: bool,
    pub(crate) will_flip_input: bool,
    /// Whether it has said that its calendar has leapt, and not yet that this is over.
    pub(crate) has_clock_alarm: bool,
    pub(crate) has_served_directory: bool,
    /// The founding that it has found in its log, or flushed to it.
    pub(crate) founding: Option<FoundingId>,
    /// The operator's orders that it has yet to answer.
    pub(crate) orders: BTreeMap<RequestId, Order>,
}

/// Which actor of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Address {
    Replicator,
    Gateway(GatewayId),
    Executor(WorldId),
    Views(WorldId, ViewActorId),
}

/// An event, and who it is for.
pub(crate) enum Mail {
    Replicator(ReplicatorEvent),
    Gateway(GatewayId, GatewayEvent),
    Executor(WorldId, u32, ExecutorEvent),
    Views(WorldId, ViewActorId, ViewEvent),
}

struct Seat<A: Actor> {
    actor: A,
    has_panicked: bool,
    inbox: VecDeque<A::Event>,
    schedule: Schedule,
}

/// When an actor will next run.
#[derive(Default)]
pub(crate) struct Schedule {
    pub(super) is_woken: bool,
    pub(super) alarm: Option<Moment>,
    /// Its thread has other things to do until then.
    pub(crate) busy_until: Moment,
    /// How long it waits for each turn, and until when.
    pub(crate) starved: Option<(Duration, Moment)>,
}

impl<A: Actor> Seat<A> {
    fn new(actor: A) -> Self {
        Self {
            actor,
            has_panicked: false,
            inbox: VecDeque::new(),
            schedule: Schedule::default(),
        }
    }

    fn run(&mut self, now: Now, effects: &mut Vec<Effect>) {
        self.schedule.is_woken = false;
        if self.has_panicked {
            return self.inbox.clear();
        }
        while let Some(event) = self.inbox.pop_front() {
            self.actor.handle(event, now, effects);
        }
        self.actor.poll(now, effects);
    }
}

impl Mail {
    pub(super) fn address(&self) -> Address {
        match self {
            Self::Replicator(_) => Address::Replicator,
            Self::Gateway(gateway, _) => Address::Gateway(*gateway),
            Self::Executor(world, ..) => Address::Executor(*world),
            Self::Views(world, actor, _) => Address::Views(*world, *actor),
        }
    }
}

/// Evaluates `$body` with the seat at an address, whichever kind of actor it holds.
macro_rules! with_seat {
    ($process:expr, $address:expr, |$seat:ident| $body:expr) => {
        match $address {
            Address::Replicator => {
                let $seat = &mut $process.replicator;
                $body
            }
            Address::Gateway(gateway) => {
                let $seat = &mut $process.gateways[usize::from(gateway.0)];
                $body
            }
            Address::Executor(world) => {
                let $seat = $process.executors.get_mut(&world);
                let $seat = $seat.expect("an executor is never taken away");
                $body
            }
            Address::Views(world, actor) => {
                let $seat = $process.view_actor(world, actor);
                $body
            }
        }
    };
}

impl Process {
    pub(crate) fn asleep_at(&self, world: WorldId) -> Option<Position> {
        self.replicator.actor.asleep_at(world)
    }

    pub(crate) fn shown_position(&self, world: WorldId) -> Position {
        self.replicator.actor.shown_position(world)
    }

    pub(super) fn new(node: Node, log: Log) -> Self {
        Self {
            replicator: Seat::new(node.replicator),
            gateways: node.gateways.into_iter().map(Seat::new).collect(),
            executors: BTreeMap::new(),
            last_states: BTreeMap::new(),
            view_actors: BTreeMap::new(),
            maker: node.view_actors,
            generations: BTreeMap::new(),
            channels: BTreeMap::new(),
            writer: Writer::new(log),
            dialled: BTreeSet::new(),
            unsent: node.unsent,
            waiting_writes: node.waiting_writes,
            pass: Pass::default(),
            reviews: 0,
            paused_until: Moment(0),
            is_exiting: false,
            expects_reboot: false,
            has_flipped_entry: false,
            will_flip_input: false,
            has_clock_alarm: false,
            has_served_directory: false,
            founding: None,
            orders: BTreeMap::new(),
        }
    }

    pub(crate) fn addresses(&self) -> Vec<Address> {
        let gateways = (0..self.gateways.len() as u8).map(|it| Address::Gateway(GatewayId(it)));
        let executors = self.executors.keys().copied().map(Address::Executor);
        let all = [Address::Replicator].into_iter().chain(gateways);
        let views = self.view_actors.keys();
        let views = views.map(|&(world, actor)| Address::Views(world, actor));
        all.chain(executors).chain(views).collect()
    }

    pub(crate) fn replicator(&self) -> &Replicator {
        &self.replicator.actor
    }

    pub(crate) fn executor(&self, world: WorldId) -> Option<&Executor> {
        let seat = self.executors.get(&world)?;
        (!seat.has_panicked).then_some(&seat.actor)
    }

    pub(crate) fn executor_mut(&mut self, world: WorldId) -> Option<&mut Executor> {
        let seat = self.executors.get_mut(&world)?;
        (!seat.has_panicked).then_some(&mut seat.actor)
    }

    pub(crate) fn replicator_mut(&mut self) -> &mut Replicator {
        &mut self.replicator.actor
    }

    pub(crate) fn gateways(&self) -> impl Iterator<Item = &Gateway> {
        self.gateways.iter().map(|seat| &seat.actor)
    }

    pub(crate) fn view_actors_mut(
        &mut self,
        world: WorldId,
    ) -> impl Iterator<Item = &mut ViewActor> {
        let theirs = self
            .view_actors
            .iter_mut()
            .filter(move |it| it.0.0 == world);
        theirs.map(|(_, seat)| &mut seat.actor)
    }

    pub(crate) fn end_executor(&mut self, world: WorldId) {
        (self.executors.entry(world)).and_modify(|seat| seat.has_panicked = true);
    }

    pub(super) fn remembers(&self, world: WorldId) -> bool {
        self.replicator.actor.remembers(world)
            || self.gateways.iter().any(|it| it.actor.remembers(world))
    }

    fn view_actor(&mut self, world: WorldId, actor: ViewActorId) -> &mut Seat<ViewActor> {
        let make = || Seat::new(self.maker.make(world, actor));
        self.view_actors.entry((world, actor)).or_insert_with(make)
    }

    /// Has a view actor go on after a panic.
    pub(super) fn recover(&mut self, world: WorldId, actor: ViewActorId) -> Vec<Effect> {
        let mut effects = Vec::new();
        self.view_actor(world, actor).actor.recover(&mut effects);
        effects
    }

    pub(super) fn start_executor(&mut self, world: WorldId, executor: Executor) {
        *self.generations.entry(world).or_default() += 1;
        self.executors.insert(world, Seat::new(executor));
    }

    pub(super) fn generation(&self, world: WorldId) -> u32 {
        self.generations.get(&world).copied().unwrap_or_default()
    }

    pub(super) fn channel(&mut self, from: Address, to: Address) -> &mut Fifo {
        self.channels.entry((from, to)).or_default()
    }

    /// Says whose inbox the mail went into, unless it is for an executor that is not there.
    pub(super) fn post(&mut self, mail: Mail) -> Option<Address> {
        let address = mail.address();
        match mail {
            Mail::Replicator(event) => self.replicator.inbox.push_back(event),
            Mail::Gateway(gateway, event) => {
                self.gateways[usize::from(gateway.0)].inbox.push_back(event)
            }
            Mail::Views(world, actor, event) => {
                self.view_actor(world, actor).inbox.push_back(event)
            }
            Mail::Executor(world, generation, _) if generation != self.generation(world) => {
                return None;
            }
            Mail::Executor(world, _, event) => {
                self.executors.get_mut(&world)?.inbox.push_back(event)
            }
        }
        Some(address)
    }

    pub(super) fn run(&mut self, address: Address, now: Now, effects: &mut Vec<Effect>) {
        with_seat!(self, address, |seat| seat.run(now, effects));
    }

    /// The replicator has no other turn until the reviews of its last would have ended.
    pub(super) fn charge_for_reviews(&mut self, each: Duration, time: Moment) {
        let Seat {
            actor, schedule, ..
        } = &mut self.replicator;
        let reviews = actor.take_review_count();
        self.reviews += u64::from(reviews);
        if reviews > 0 {
            schedule.busy_until = schedule.busy_until.max(time + each * reviews);
        }
    }

    /// An actor that is on the shard has had its turn in this pass, and waits for the next.
    pub(super) fn count_in_pass(&mut self, address: Address, time: Moment) {
        if matches!(address, Address::Replicator | Address::Gateway(_)) {
            if time >= self.pass.next_at() {
                // Simulated work takes no time, so the pressure just comes and goes.
                let percent = [0, 50, 100, 100][(time.0 / PRESSURE_STEP_US % 4) as usize];
                (self.waiting_writes).set_pressure(reprise_node::Pressure::from_percent(percent));
                self.pass = Pass::begin(time, &self.waiting_writes, false);
            }
            let (next_at, schedule) = (self.pass.next_at(), self.schedule(address));
            schedule.busy_until = schedule.busy_until.max(next_at);
        }
    }

    pub(super) fn deadline(&mut self, address: Address) -> Option<Moment> {
        with_seat!(self, address, |seat| seat.actor.deadline())
    }

    pub(crate) fn schedule(&mut self, address: Address) -> &mut Schedule {
        with_seat!(self, address, |seat| &mut seat.schedule)
    }
}
