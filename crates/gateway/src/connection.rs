//! One client's socket: the messages that come in, the frames that go out, and its end.

use std::net::IpAddr;

use reprise_actor::{ConnectionId, Effect, MAX_SLOTS, Proposal, Ticket};
use reprise_api::Route;
use reprise_api::SocketQuery;
use reprise_auth::only_reads;
use reprise_limits::Principal;
use reprise_query::{EventDelivery, merge_delta};
use reprise_types::input::{Input, Invocation};
use reprise_types::probe::reached;
use reprise_types::protocol::{ClientMessage, NEWEST_MINOR, ServerMessage};
use reprise_types::{
    Answer, Bytes, Error, ErrorCode, Identity, Moment, Sequence, SessionId, Trigger, WorldId,
};

use super::Gateway;
use super::backpressure::Unread;
use super::calls::Calls;
use super::flow_control::FlowControl;
use super::greeting::{Greeting, out_of_turn};
use super::outbox::Outbox;
use super::pacing::Pace;
use super::progress::Progress;
use super::queries::Queries;
use super::signatures::Informed;
use super::unsent::{FrameSize, Unsent};
use super::view::View;
use super::world_route::Parting;
use crate::compression::Compression;
use crate::limits::MAX_DETACH_TRIES;

pub(super) struct Connection {
    pub outbox: Outbox,
    pub flow: FlowControl,
    /// Once its client has asked for it.
    pub compression: Option<Box<Compression>>,
    pub id: ConnectionId,
    pub ticket: Ticket,
    pub stage: Stage,
    /// See [`heartbeat`](super::heartbeat).
    pub checks_since_heard: u8,
    pub progress: Progress,
    pub unread: Unread,
    /// The protocol's minor version, as the client gave it in its URL, or else 0.
    pub minor: u32,
}

/// What became of a client's message.
enum Reading {
    Done,
    /// It is to be read again later.
    Deferred,
}

pub(super) enum Stage {
    Greeting(Box<Greeting>),
    Playing(Box<Player>),
}

/// A connection that has its session.
pub(super) struct Player {
    pub world: WorldId,
    pub identity: Identity,
    pub principal: Principal,
    pub unsent: Unsent,
    pub session: SessionId,
    pub attachment: u64,
    pub welcomed_at: Moment,
    /// Whether the session began elsewhere, or on an earlier connection.
    pub has_moved: bool,
    pub may_call: bool,
    pub calls: Calls,
    pub informed: Informed,
    pub _counted: reprise_actor::Counted,
    pub view: View,
    pub pace: Pace,
    pub queries_in_flight: usize,
    pub queries: Queries,
}

impl Connection {
    pub(super) fn event_delivery(&self) -> EventDelivery {
        EventDelivery::for_minor(self.minor)
    }

    pub(super) fn world(&self) -> Option<WorldId> {
        match &self.stage {
            Stage::Greeting(greeting) => greeting.world(),
            Stage::Playing(player) => Some(player.world),
        }
    }

    /// `None` until it has said hello.
    pub(super) fn identity(&self) -> Option<Identity> {
        match &self.stage {
            Stage::Greeting(greeting) => greeting.identity(),
            Stage::Playing(player) => Some(player.identity),
        }
    }

    pub(super) fn is_playing(&self) -> bool {
        matches!(self.stage, Stage::Playing(_))
    }

    pub(super) fn player(&mut self) -> &mut Player {
        match &mut self.stage {
            Stage::Playing(player) => player,
            Stage::Greeting(_) => unreachable!("only a player's messages get this far"),
        }
    }

    pub(super) fn outbox_and_view(&mut self) -> (&mut Outbox, &mut View) {
        match &mut self.stage {
            Stage::Playing(player) => (&mut self.outbox, &mut player.view),
            Stage::Greeting(_) => unreachable!("only a player has a view"),
        }
    }

    pub(super) fn is_stuck(&self, now: Moment) -> bool {
        self.outbox
            .backlogged_since
            .is_some_and(|since| self.progress.is_stuck(since, now))
    }
}

impl Gateway {
    pub(super) fn open(
        &mut self,
        id: ConnectionId,
        world: String,
        address: Option<IpAddr>,
        minor: u32,
    ) {
        let slot = self.connections.vacant_key();
        if slot >= MAX_SLOTS {
            return self.effects.push(Effect::CloseClient(id));
        }
        let ticket = self.issue_ticket(slot);
        let listed = self.directory.world(&world);
        let expires_at = self.now + self.process.config.tuning.request_timeout;
        let stage = Stage::Greeting(Box::new(Greeting::new(world, address, expires_at)));
        self.connections.insert(Connection {
            outbox: Outbox::default(),
            flow: FlowControl::default(),
            compression: None,
            id,
            ticket,
            stage,
            checks_since_heard: 0,
            progress: Progress::default(),
            unread: Unread::new(),
            minor,
        });
        self.slots.insert(id, slot);
        if minor >= NEWEST_MINOR {
            self.introduce(slot, listed);
        }
        self.keep_sweeping();
    }

    /// Returns the rest of the frame, if it begins with a call that must wait.
    pub(super) fn read_frame(&mut self, slot: usize, frame: &Bytes) -> Option<Bytes> {
        let mut rest = &frame[..];
        while !rest.is_empty() && self.connections.contains(slot) {
            let (before, waiting_bytes) = (rest, self.connections[slot].outbox.len());
            let message = ClientMessage::take(&mut rest);
            match message.and_then(|message| self.on_message(slot, message)) {
                Ok(Reading::Done) => {}
                Ok(Reading::Deferred) => return Some(frame.slice_ref(before)),
                Err(error) => self.close(slot, error),
            }
            if let Some(connection) = self.connections.get_mut(slot)
                && !connection.outbox.count_answers(waiting_bytes)
            {
                self.overflow(slot);
            }
        }
        None
    }

    /// An error ends the connection.
    fn on_message(&mut self, slot: usize, message: ClientMessage) -> Result<Reading, Error> {
        use ClientMessage::{Compress, Ping, Probe, Timestamps};

        let connection = &mut self.connections[slot];
        let has_greeted = connection.identity().is_some();
        match (message, connection.is_playing()) {
            (Ping, _) if has_greeted => self.on_ping(slot, &ServerMessage::Pong),
            (Probe { number }, _) if has_greeted => self.on_probe(slot, number),
            (Compress, _) if has_greeted => _ = connection.compression.get_or_insert_default(),
            (Timestamps, _) if has_greeted => connection.outbox.start_timestamps(),
            (ClientMessage::Goodbye, _) => {
                self.hang_up(slot);
                self.remove(slot, true);
            }
            (
                ClientMessage::Hello {
                    token,
                    claim,
                    attachment,
                    ..
                },
                _,
            ) => self.on_hello(slot, token, claim, attachment)?,
            (ClientMessage::Subscribe(subscribe), false) => {
                self.keep_early_view(slot, subscribe, None)?;
            }
            (ClientMessage::Resubscribe(subscribe, held), false) => {
                self.keep_early_view(slot, subscribe, Some(held))?;
            }
            (_, false) | (Ping | Probe { .. } | Compress | Timestamps, _) => {
                return Err(out_of_turn());
            }
            (
                ClientMessage::Call {
                    sequence,
                    acknowledged,
                    invocation,
                },
                true,
            ) => {
                return Ok(self.on_call(slot, sequence, acknowledged, Some(invocation)));
            }
            (ClientMessage::Withdraw { sequence }, true) => {
                return Ok(self.on_call(slot, sequence, Sequence(0), None));
            }
            (ClientMessage::Noted, true) => self.connections[slot].player().view.note(),
            (ClientMessage::Adopted { position }, true) => {
                self.connections[slot].player().informed = Informed::at(position);
            }
            (ClientMessage::Subscribe(subscribe), true) => {
                self.on_subscribe(slot, subscribe, None)?
            }
            (ClientMessage::Resubscribe(subscribe, held), true) => {
                self.on_subscribe(slot, subscribe, Some(held))?
            }
            (
                ClientMessage::Query {
                    request,
                    sql,
                    freshness,
                },
                true,
            ) => {
                let query = SocketQuery {
                    request,
                    sql,
                    freshness,
                };
                self.on_query(slot, query)?;
            }
        }
        Ok(Reading::Done)
    }

    fn on_probe(&mut self, slot: usize, number: u32) {
        // The welcome came of an entry, so the route has heard a time that was fresh.
        let time = match &self.connections[slot].stage {
            Stage::Greeting(_) => 0,
            Stage::Playing(player) => {
                let route = self.routes.get(player.world);
                let since = self.now.since(route.time_heard_at);
                u64::try_from((route.time + since).0).unwrap_or_default()
            }
        };
        self.on_ping(slot, &ServerMessage::Probed { number, time });
    }

    fn on_query(&mut self, slot: usize, query: SocketQuery) -> Result<(), Error> {
        // Another node will answer it, where this one would refuse.
        let world = self.connections[slot].player().world;
        if let Some(refusal) = self.routes.get(world).refusal() {
            return Err(refusal);
        }
        self.run_query(slot, query);
        Ok(())
    }

    fn on_call(
        &mut self,
        slot: usize,
        sequence: Sequence,
        acknowledged: Sequence,
        invocation: Option<Invocation>,
    ) -> Reading {
        self.hurry_resume(slot);
        let Player {
            world,
            calls,
            may_call,
            informed,
            ..
        } = self.connections[slot].player();
        let (world, tuning) = (*world, &self.process.config.tuning);
        let route = self.routes.get(world);
        calls.acknowledge(acknowledged);

        let allowed = match invocation {
            Some(_) if !*may_call => Err(only_reads()),
            Some(call) => informed.check(call, &route.changed).map(Some),
            None => Ok(None),
        };
        let admitted =
            allowed.and_then(|call| calls.admit(sequence, call, route, tuning, self.now));
        match admitted {
            Ok(()) => {}
            Err(error) if calls.should_wait(&error, self.now) => return Reading::Deferred,
            Err(error) => self.reply(slot, world, sequence, Answer::Refused(error)),
        }
        Reading::Done
    }

    /// Writes are most of a gateway's work, so while it is overloaded a reply waits for the next.
    pub(super) fn reply(
        &mut self,
        slot: usize,
        world: WorldId,
        sequence: Sequence,
        answer: Answer,
    ) {
        if let Answer::Refused(error) | Answer::NeverRuns(error) = &answer {
            self.count_refusal(Some(world), error);
        }
        let outbox = &mut self.connections[slot].outbox;
        outbox.say(&ServerMessage::Reply { sequence, answer });
        outbox.cadence.note_reply(self.now);

        if !self.routes.get(world).admission.is_limiting() {
            self.hurry(slot);
        } else {
            self.schedule.soon(slot, outbox, self.now);
        }
    }

    /// Sends a message at the next poll, even to a slow reader, who may take its lack for silence.
    pub(super) fn say(&mut self, slot: usize, message: &ServerMessage) {
        self.connections[slot].outbox.say(message);
        self.connections[slot].flow.exempt_next_write();
        self.hurry(slot);
    }

    pub(super) fn hurry(&mut self, slot: usize) {
        self.schedule
            .now(slot, &mut self.connections[slot].outbox, self.now);
    }

    pub(super) fn on_backlogged(&mut self, slot: usize, is_backlogged: bool) {
        if !is_backlogged {
            self.on_draining(slot);
        }
        let since = &mut self.connections[slot].outbox.backlogged_since;
        *since = is_backlogged.then(|| since.unwrap_or(self.now));
        if !is_backlogged {
            self.count_frame(slot, FrameSize::default());
        }
        self.hurry(slot);
        self.keep_sweeping();
    }

    pub(super) fn on_pong(&mut self, slot: usize) {
        self.on_heard(slot);
        let flow = &mut self.connections[slot].flow;
        let was_behind = flow.behind_since(self.now).is_some();
        flow.on_pong(&self.process.config.tuning, self.now);
        if was_behind {
            self.merge_changes(slot, 0);
            self.hurry(slot);
        }
    }

    pub(super) fn write(&mut self, slot: usize) {
        let Some(Connection {
            outbox,
            flow,
            progress,
            ..
        }) = self.connections.get_mut(slot)
        else {
            return;
        };
        if !outbox.claim(self.now) {
            return;
        }
        match (outbox.backlogged_since, flow.behind_since(self.now)) {
            (Some(_), _) => self.hold(slot),
            (None, Some(since)) if progress.is_deaf(since, self.now) => {
                self.close(slot, too_slow());
            }
            (None, Some(_)) => self.await_pong(slot),
            (None, None) => self.send(slot),
        }
        if (self.connections.get_mut(slot)).is_some_and(Connection::outgrows_room) {
            self.overflow(slot);
        }
    }

    fn send(&mut self, slot: usize) {
        let Connection {
            outbox,
            flow,
            compression,
            id,
            ..
        } = &mut self.connections[slot];
        if let Some(mut frame) = outbox.take_frame(self.now) {
            // A slow reader falls behind by what it has to apply, however few bytes that took.
            let needs_ping = flow.on_write(frame.len(), &self.process.config.tuning, self.now);
            // What many clients share is too large to be compressed for each.
            if let Some((compression, plain)) = compression.as_mut().zip(frame.as_slice())
                && let Some(compressed) = compression.compress(plain, self.now)
            {
                frame = compressed.into();
            }
            let (bytes, shared) = (frame.len(), frame.shared_len());
            self.effects.push(Effect::SendClient(*id, frame));
            self.schedule.writes += 1;
            self.effects
                .extend(needs_ping.then_some(Effect::PingClient(*id)));
            let own = bytes - shared;
            self.count_frame(slot, FrameSize { own, shared });
            self.ask_postponed(slot);
        }
    }

    /// What is too large to keep is sent anyway. It may be one large view, which the socket can take.
    fn await_pong(&mut self, slot: usize) {
        reached("node: a write waits for a slow reader's pong");
        self.merge_changes(slot, self.process.config.tuning.merge_bytes);
        if self.connections[slot].outbox.len() > self.process.config.tuning.client_backlog_bytes {
            self.send(slot);
        }
    }

    /// Keeps what a slow reader cannot take yet, in as few bytes as will do.
    fn hold(&mut self, slot: usize) {
        self.merge_changes(slot, self.process.config.tuning.merge_bytes);
        if self.connections[slot].outbox.backlog() > self.process.config.tuning.client_backlog_bytes
        {
            self.overflow(slot);
        }
    }

    fn merge_changes(&mut self, slot: usize, at_least_bytes: usize) {
        let connection = &mut self.connections[slot];
        if !connection.is_playing()
            || !connection.outbox.is_worth_merging(at_least_bytes)
            || !connection.reserve_to_unshare()
        {
            return;
        }
        if let Stage::Playing(player) = &connection.stage
            && let Some(catalog) = &self.routes.get(player.world).catalog
        {
            connection.outbox.merge(|delta| {
                reached("node: a slow reader's updates are merged");
                merge_delta(|query| player.view.table_of(query, catalog.schema()), delta)
            });
        }
        connection.count_unsent();
    }

    /// Closes a connection whose outbox is full. That may hold part of an update, so none of it goes.
    pub(super) fn overflow(&mut self, slot: usize) {
        self.connections[slot].outbox = Outbox::default();
        self.close(slot, too_slow());
    }

    /// Tells the client why, and closes its socket.
    pub(super) fn close(&mut self, slot: usize, error: Error) {
        self.count_refusal(self.connections[slot].world(), &error);
        let connection = &mut self.connections[slot];
        if connection.outbox.backlogged_since.is_some() {
            connection.outbox = Outbox::default();
        }
        connection.outbox.say(&ServerMessage::Closing(error));
        self.hang_up(slot);
        self.remove(slot, false);
    }

    fn hang_up(&mut self, slot: usize) {
        let Connection { outbox, id, .. } = &mut self.connections[slot];
        let frame = outbox.take_frame(self.now);
        self.effects
            .extend(frame.map(|frame| Effect::SendClient(*id, frame)));
        self.effects.push(Effect::CloseClient(*id));
    }

    /// Forgets a connection whose socket has closed, and tells its world.
    pub(super) fn remove(&mut self, slot: usize, for_good: bool) {
        let Connection {
            id,
            ticket,
            mut stage,
            ..
        } = self.connections.remove(slot);
        self.slots.remove(&id);
        self.spares.forget(slot);
        self.leases.end(ticket);
        self.planning.forget(ticket);

        if let Stage::Greeting(greeting) = &mut stage {
            if let Some(world) = greeting.held_for {
                self.held_hellos.forget(world, slot);
            }
            if let Some((world, abandon)) = greeting.abandon() {
                self.detach(world, ticket, abandon);
            }
        }
        if let Stage::Playing(player) = stage {
            let Player {
                world,
                principal,
                session,
                attachment,
                mut calls,
                view,
                pace,
                unsent,
                ..
            } = *player;
            self.count_closed(unsent);
            self.process.entrance.on_departure();
            (self.process.addresses).note_departure(world, principal, self.now);
            self.routes
                .get(world)
                .traffic
                .left
                .add((!principal.is_administrator()).into());
            calls.release_all(self.routes.get(world));
            self.stop_watching(world, pace.lane, ticket, view.feeds());
            // It follows the session's calls through the scheduler, so as not to cut them off.
            let payer = (self.routes.get(world)).for_hook(calls.payer(), Trigger::Disconnect);
            let detach = Input::Detach {
                session,
                attachment,
                for_good,
            };
            self.detach(world, ticket, payer.propose(detach));
        }
    }

    pub(super) fn detach(&mut self, world: WorldId, ticket: Ticket, detach: Proposal) {
        self.routes.parting.insert(world);
        let route = self.routes.get(world);
        route.proposals.push(detach.clone());
        route.partings.insert(
            ticket,
            Parting {
                detach,
                tries_left: MAX_DETACH_TRIES,
            },
        );
    }
}

pub(super) fn too_slow() -> Error {
    reached("node: a slow reader is disconnected");
    ErrorCode::TooSlow.because("the client is not reading its updates as fast as they come")
}
