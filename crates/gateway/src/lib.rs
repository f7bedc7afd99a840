//! The actor that talks to clients: it signs them in, admits their calls, and sends them replies
//! and the changes to their views. A node has several, each with its share of the sockets.

mod admission;
mod api_host;
mod backpressure;
mod cadence;
mod calls;
mod client_drain;
mod closed_worlds;
mod compression;
mod connection;
mod cut_off;
mod events;
mod fan_out;
mod flow_control;
mod forgetting;
mod greeting;
mod heartbeat;
mod held_hellos;
mod lag;
mod leases;
mod limits;
mod outbox;
mod pacing;
mod planning;
mod prefetch;
mod progress;
mod queries;
mod retraction;
mod retry;
mod samples;
mod schedule;
mod shedding;
mod signatures;
mod spares;
mod switch;
mod unsent;
mod view;
mod whereabouts;
mod world_route;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand_chacha::ChaCha12Rng;
use reprise_actor::{
    Actor, ConnectionId, DirectorySnapshot, Done, Effect, ExecutorEvent, GatewayEvent, GatewayId,
    Now, Process, ReplicatorEvent, Status, Ticket, ToExecutor, ToGateway, ToReplicator, ToViews,
    ViewEvent,
};
use reprise_api::Requests;
use reprise_types::{Error, ErrorCode, Moment, Timestamp, WorldId};
use rustc_hash::FxHashMap;
use slab::Slab;

use self::client_drain::ClientDrain;
use self::connection::Connection;
use self::cut_off::Untold;
use self::heartbeat::Heartbeats;
use self::held_hellos::HeldHellos;
use self::leases::Leases;
use self::pacing::Rounds;
use self::planning::Planning;
use self::retraction::Trust;
use self::samples::Sampling;
use self::schedule::Schedule;
use self::spares::Spares;
use self::unsent::InSockets;
use self::whereabouts::UnreadyCopies;
use self::world_route::WorldRoute;

/// Serves some of a node's clients, whichever worlds they want.
pub struct Gateway {
    id: GatewayId,
    process: Arc<Process>,
    random: ChaCha12Rng,
    /// The time of the present event, and its effects so far.
    now: Moment,
    wall: Timestamp,
    effects: Vec<Effect>,

    directory: DirectorySnapshot,
    trust: Trust,
    routes: WorldRoutes,

    connections: Slab<Connection>,
    slots: FxHashMap<ConnectionId, usize>,
    /// Paused connections whose waiting calls are to be tried again.
    resumable: BTreeSet<Ticket>,
    requests: Requests,
    tickets_issued: u64,
    schedule: Schedule,
    rounds: Rounds,
    sampling: Sampling,
    heartbeats: Heartbeats,
    leases: Leases,
    planning: Planning,
    in_sockets: InSockets,
    /// When to look for things that have waited too long. `None` while nothing waits.
    sweep_at: Option<Moment>,
    client_drain: ClientDrain,
    untold: Untold,
    late_worlds: lag::LateWorlds,
    unready: UnreadyCopies,
    spares: Spares,
    held_hellos: HeldHellos,
}

#[derive(Default)]
struct WorldRoutes {
    by_world: BTreeMap<WorldId, Box<WorldRoute>>,
    /// Those that may have partings.
    parting: BTreeSet<WorldId>,
    /// Those that may have proposals.
    visited: Vec<WorldId>,
    /// Those that the directory does not list, or has changed since they were last swept.
    unswept: BTreeSet<WorldId>,
    /// Whether any of them may be of a world that has been deleted.
    may_have_deleted: bool,
}

impl Actor for Gateway {
    type Event = GatewayEvent;

    fn handle(&mut self, event: GatewayEvent, now: Now, effects: &mut Vec<Effect>) {
        (self.now, self.wall) = (now.steady, self.process.calendar.date(now));
        self.review_leases();
        match event {
            GatewayEvent::Opened {
                connection,
                world,
                address,
                minor,
            } => self.open(connection, world, address, minor),
            GatewayEvent::Frame { connection, bytes } => {
                self.with_slot(connection, |this, slot| this.on_frame(slot, bytes));
            }
            GatewayEvent::Heard { connection } => self.with_slot(connection, Self::on_part),
            GatewayEvent::Draining { connection } => self.with_slot(connection, Self::on_draining),
            GatewayEvent::Pong { connection } => self.with_slot(connection, Self::on_pong),
            GatewayEvent::Violation { connection, error } => {
                self.with_slot(connection, |this, slot| this.close(slot, error));
            }
            GatewayEvent::Backlogged {
                connection,
                backlogged,
            } => {
                self.with_slot(connection, |this, slot| {
                    this.on_backlogged(slot, backlogged)
                });
            }
            GatewayEvent::Closed { connection } => {
                self.with_slot(connection, |this, slot| this.remove(slot, false));
            }
            GatewayEvent::Request { id, request } => {
                self.with_api(|api| api.on_request(id, *request))
            }
            GatewayEvent::Abandoned { id } => self.with_api(|api| api.on_abandoned(id)),
            GatewayEvent::Local(world, news) => self.on_news(world, news),
        }
        effects.append(&mut self.effects);
    }

    fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) {
        self.now = now.steady;
        self.review_leases();
        if self.sweep_at.take_if(|at| *at <= now.steady).is_some() {
            self.sweep();
        }
        self.review_sockets();
        self.review_backlogs();
        self.see_players_off();
        self.go_on_telling();
        self.check_heartbeats();
        self.resume_reading();
        self.resume_planning();
        self.begin_sample_rounds();
        self.submit_proposals();
        while let Some(slot) = self.schedule.take_urgent() {
            self.write(slot);
        }
        for _ in 0..self.schedule.writes_per_poll() {
            if let Some(slot) = self.schedule.take_due(self.now) {
                self.prefetch_later_writes();
                self.write(slot);
            }
        }
        self.write_rounds();
        (self.schedule).compare_loads(self.id, &self.process.waiting_writes);
        // Writing can close a connection, which the world has to be told.
        self.submit_proposals();
        if self.routes.may_have_deleted {
            self.keep_sweeping();
        }
        effects.append(&mut self.effects);
    }

    fn deadline(&self) -> Option<Moment> {
        [self.sweep_at, self.schedule.deadline(self.now)]
            .into_iter()
            .flatten()
            .chain(self.client_drain.deadline())
            .chain(self.untold.deadline())
            .chain(self.heartbeats.deadline())
            .chain(self.leases.deadline())
            .chain(self.sampling.deadline())
            .chain(self.rounds.deadline(self.now))
            .chain(self.planning.has_waiting().then_some(self.now))
            .min()
    }
}

impl Gateway {
    /// It has no clients yet.
    pub fn new(id: GatewayId, process: Arc<Process>, random: ChaCha12Rng) -> Self {
        Self {
            id,
            directory: process.empty_directory(),
            trust: Trust::default(),
            schedule: Schedule::new(&process.config.tuning),
            leases: Leases::new(process.config.tuning.token_lease),
            process,
            random,
            now: Moment::default(),
            wall: Timestamp::default(),
            effects: Vec::new(),
            routes: WorldRoutes::default(),
            connections: Slab::new(),
            slots: FxHashMap::default(),
            resumable: BTreeSet::new(),
            requests: Requests::default(),
            tickets_issued: 0,
            heartbeats: Heartbeats::default(),
            rounds: Rounds::default(),
            sampling: Sampling::default(),
            planning: Planning::default(),
            in_sockets: InSockets::default(),
            sweep_at: None,
            client_drain: ClientDrain::default(),
            untold: Untold::default(),
            late_worlds: Default::default(),
            unready: UnreadyCopies::default(),
            spares: Spares::default(),
            held_hellos: HeldHellos::default(),
        }
    }

    fn on_news(&mut self, world: WorldId, news: ToGateway) {
        match news {
            _ if world == WorldId::DIRECTORY && !self.heeds(&news) => {}
            ToGateway::Withdrawn(state, agreed) => self.on_withdrawn(state, agreed),
            ToGateway::InvalidateViews => self.on_invalidate_views(world),
            ToGateway::Displaced(lane, feeds) => self.drop_displaced_watchers(world, lane, &feeds),
            ToGateway::Round(round) => self.on_round(world, &round),
            ToGateway::Sampled(samples) => self.on_samples(world, *samples),
            ToGateway::LeftLane(ticket) => self.on_left_lane(world, ticket),
            ToGateway::JoinedLane(change) => self.on_joined_lane(world, *change),
            ToGateway::WakeViewsAt(at) => self.rounds.wake_views_at(world, at),
            ToGateway::Link(peer, is_up) => self.on_link(peer, is_up),
            ToGateway::Listed(directory) => self.on_listed(directory),
            ToGateway::Traced(asked_at) => self.routes.get(world).traced_before = asked_at,
            ToGateway::Status(status) => self.on_status(world, status),
            ToGateway::Catalog(catalog_version, _)
                if catalog_version < self.routes.get(world).catalog_version => {}
            ToGateway::Catalog(catalog_version, catalog) => {
                let error =
                    ErrorCode::Unavailable.because("this copy has been reloaded; reconnect");
                self.close_all(world, &error, Connection::is_playing);
                let route = self.routes.get(world);
                route.changed = Default::default();
                route.adopt(catalog_version, catalog);
                self.sampling.forget(world);
            }
            ToGateway::Switched(switch)
                if switch.catalog_version < self.routes.get(world).catalog_version => {}
            ToGateway::Switched(switch) => self.on_switch(world, &switch),
            ToGateway::Invited(invited) => self.on_invited(world, &invited),
            ToGateway::Upgrade(standing) => self.with_api(|api| api.on_upgrade(world, standing)),
            ToGateway::Advanced(advance) => {
                self.prefetch_recipients(&advance.notices);
                self.on_advance(world, &advance);
            }
            ToGateway::Done(ticket, Done::Watching(result)) => {
                self.on_watching(world, ticket, result);
            }
            ToGateway::Done(ticket, Done::Spoilt(place, error)) => {
                self.on_spoilt(world, ticket, place, error);
            }
            ToGateway::Done(ticket, Done::Synced(_)) if self.leases.on_synced(ticket) => {}
            ToGateway::Done(ticket, done) => match self.slot_of(ticket) {
                Some(slot) => self.on_located(slot),
                None => self.with_api(|api| api.on_request_done(ticket, done)),
            },
        }
    }

    fn on_status(&mut self, world: WorldId, status: Status) {
        let meter = self.process.metrics.meter(world);
        meter.on_gateway(self.id, &self.routes.get(world).traffic);

        let reign = |status: &Status| status.primary.map(|primary| (status.epoch, primary));
        let old = self.routes.get(world).status.replace(status.clone());
        self.tell_spares(world);

        let held_players = old.as_ref().is_some_and(|it| it.holds_players);
        let is_back = self.routes.get(world).has_told_of_cut && status.refusal.is_none();
        if is_back {
            self.release_players(world);
        }
        if let Some(refusal) = &status.refusal {
            let notice = |status: &Status| status.refusal.as_ref().map(|_| status.notice);
            if status.holds_players {
                if !held_players {
                    self.hold_players(world, refusal);
                }
            } else if held_players || old.as_ref().and_then(notice) != notice(&status) {
                self.give_notice(world, &status, refusal);
            }
            if !status.has_state {
                self.with_api(|api| api.abandon_reads(world, refusal));
            }
            self.with_api(|api| api.turn_requests_away(world));
        } else if !status.has_state {
            self.with_api(|api| api.repeat_reads(world));
        }
        if reign(&status).is_some() && old.as_ref().and_then(reign) != reign(&status) {
            self.on_new_primary(world);
        } else if is_back {
            self.propose_kept_calls(world);
        }
        self.review_held_hellos(world, &status);
    }

    fn submit_proposals(&mut self) {
        while let Some(world) = self.routes.visited.pop() {
            let route = self
                .routes
                .by_world
                .get_mut(&world)
                .expect("it was visited");
            let inputs = std::mem::take(&mut route.proposals);
            let needs_trace = std::mem::take(&mut route.needs_trace);
            if !inputs.is_empty() {
                self.tell_replicator(world, ToReplicator::Propose(inputs));
                self.keep_sweeping();
            }
            if needs_trace {
                self.tell_replicator(world, ToReplicator::Trace(self.id, self.now));
            }
        }
    }

    fn with_slot(&mut self, connection: ConnectionId, act: impl FnOnce(&mut Self, usize)) {
        if let Some(&slot) = self.slots.get(&connection) {
            act(self, slot);
        }
    }

    fn slot_of(&self, ticket: Ticket) -> Option<usize> {
        let connection = self.connections.get(ticket.slot())?;
        (connection.ticket == ticket).then_some(ticket.slot())
    }

    fn close_all(&mut self, world: WorldId, error: &Error, which: impl Fn(&Connection) -> bool) {
        let connections = self.connections.iter();
        let chosen = connections.filter(|(_, it)| it.world() == Some(world) && which(it));
        for slot in chosen.map(|(slot, _)| slot).collect::<Vec<_>>() {
            self.close(slot, error.clone());
        }
    }

    fn players_of(&self, world: WorldId) -> Vec<usize> {
        let connections = self.connections.iter();
        let players = connections.filter(|(_, it)| it.is_playing() && it.world() == Some(world));
        players.map(|(slot, _)| slot).collect()
    }

    fn count_refusal(&self, world: Option<WorldId>, error: &Error) {
        self.routes.count_refusal(world, error, &self.process);
    }

    fn issue_ticket(&mut self, slot: usize) -> Ticket {
        self.tickets_issued += 1;
        Ticket::new(self.id, slot, self.tickets_issued)
    }

    fn tell_replicator(&mut self, world: WorldId, message: ToReplicator) {
        self.effects
            .push(Effect::Replicator(ReplicatorEvent::Local(world, message)));
    }

    fn tell_view_actor(&mut self, world: WorldId, message: ToViews) {
        let actor = self.process.config.view_actor_of(self.id);
        (self.effects).push(Effect::Views(world, actor, ViewEvent::Local(message)));
    }

    fn tell_executor(&mut self, world: WorldId, message: ToExecutor) {
        self.effects
            .push(Effect::Executor(world, ExecutorEvent::Local(message)));
    }
}

impl WorldRoutes {
    fn count_refusal(&self, world: Option<WorldId>, error: &Error, process: &Process) {
        process.refusals.count(error);
        if let Some(route) = world.and_then(|world| self.by_world.get(&world))
            && error.code != ErrorCode::ReducerFailed
        {
            route.traffic.count_refusal(error.code);
        }
    }

    fn get(&mut self, world: WorldId) -> &mut WorldRoute {
        if self.visited.last() != Some(&world) {
            self.visited.push(world);
        }
        self.by_world.entry(world).or_insert_with(|| {
            self.may_have_deleted = true;
            self.unswept.insert(world);
            Box::default()
        })
    }
}
