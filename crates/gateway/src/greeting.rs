//! From a client's hello to its welcome.
//!
//! The claim to a session goes through the log. So by the time that it is welcomed, this copy has
//! executed everything that the client can have seen elsewhere (promise 5).

use std::net::IpAddr;
use std::time::Duration;

use rand::Rng;
use reprise_actor::{DirectorySnapshot, Payer, Process, Proposal, ToReplicator, unknown_world};
use reprise_api::Route;
use reprise_auth::{Bearer, Need, revoked};
use reprise_directory as directory;
use reprise_limits::Principal;
use reprise_types::input::{Attach, Claim, Input};
use reprise_types::limits::MAX_GREETING_BYTES;
use reprise_types::probe::reached;
use reprise_types::protocol::{
    HASHING_MINOR, HeldRows, MINOR, NEWEST_MINOR, ServerMessage, Subscribe, Welcome,
};
use reprise_types::{
    Bytes, Error, ErrorCode, Identity, Moment, Position, SessionId, Trigger, WorldId, wire,
};
use reprise_world::limits::EXPIRY_STEP;

use super::Gateway;
use super::calls::Calls;
use super::connection::{Player, Stage};
use super::signatures::Informed;
use super::unsent::Unsent;
use super::view::View;
use super::world_route::WorldRoute;

pub(super) struct Greeting {
    pub name: String,
    address: Option<IpAddr>,
    /// When the socket is closed, unless it has been welcomed.
    pub expires_at: Moment,
    /// The world for which its hello is [held](super::held_hellos), or once was.
    pub held_for: Option<WorldId>,
    /// `None` until the client has said hello.
    attach: Option<Attach>,
    /// Who said it.
    bearer: Option<Bearer>,
    /// What the game's `connect` is to be told of them.
    account: Option<Bytes>,
    /// Whether it has waited for the copy to show its module.
    has_awaited_module: bool,
    may_call: bool,
    /// Set once the claim is on its way.
    world: Option<WorldId>,
    /// When that was last proposed.
    pub proposed_at: Moment,
    /// The view that it has asked for without waiting to be welcomed, which saves it a round trip.
    early_view: Option<(Subscribe, Option<HeldRows>)>,
}

pub(super) fn out_of_turn() -> Error {
    ErrorCode::Malformed.because("say hello, then wait to be welcomed")
}

/// Lets a new session in, or says how long it is to wait. A match's players wait only if the match itself is overloaded.
fn admit_newcomer(
    process: &Process,
    route: &WorldRoute,
    is_match: bool,
    now: Moment,
) -> Result<(), Duration> {
    let entrance = &process.entrance;
    match route.admission.is_full(now) && entrance.is_crowded(&process.config.tuning) {
        true => Err(entrance.turn_away(now)),
        false if is_match => Ok(()),
        false => entrance.admit(now),
    }
}

impl Greeting {
    pub(super) fn new(name: String, address: Option<IpAddr>, expires_at: Moment) -> Self {
        Self {
            name,
            address,
            expires_at,
            held_for: None,
            attach: None,
            bearer: None,
            account: None,
            has_awaited_module: false,
            may_call: false,
            world: None,
            proposed_at: Moment::default(),
            early_view: None,
        }
    }

    pub(super) fn world(&self) -> Option<WorldId> {
        self.world
    }

    pub(super) fn identity(&self) -> Option<Identity> {
        self.bearer.as_ref().map(|bearer| bearer.identity)
    }

    pub(super) fn is_resuming(&self) -> bool {
        (self.attach.as_ref()).is_some_and(|it| matches!(it.claim, Claim::Resume(_)))
    }

    /// Gives up the claim, if it is on its way. This copy may never execute it, as when its disk is
    /// full, so the gateway cannot wait to hear which session to detach.
    pub(super) fn abandon(&mut self) -> Option<(WorldId, Proposal)> {
        let (world, attach) = (self.world?, self.attach.take()?);
        // It follows the claim through the scheduler.
        let payer = Payer::new(attach.identity, self.address);
        Some((world, payer.propose(Input::Abandon(Box::new(attach)))))
    }

    pub(super) fn propose(&mut self, route: &mut WorldRoute, now: Moment) {
        self.proposed_at = now;
        if let Some(attach) = self.attach.clone() {
            let payer = Payer::new(attach.identity, self.address);
            let payer = route.for_hook(payer, Trigger::Connect);
            (route.proposals).push(
                payer.propose(Input::Attach(Box::new(attach)).with_account(self.account.clone())),
            );
        }
    }
}

impl Gateway {
    pub(super) fn on_hello(
        &mut self,
        slot: usize,
        token: Option<String>,
        claim: Claim,
        attachment: u64,
    ) -> Result<(), Error> {
        if self.connections[slot].minor < MINOR {
            return Err(ErrorCode::UnsupportedVersion.because(format!(
                "update this client, or if it is written by hand, add `?minor={NEWEST_MINOR}` to \
                 its URL (see docs/reference/protocol.md)"
            )));
        }
        self.spares.forget(slot);
        let ticket = self.connections[slot].ticket;
        let origin = self.process.origin(ticket);
        let greeting = match &mut self.connections[slot].stage {
            Stage::Greeting(greeting) if greeting.attach.is_none() => greeting,
            _ => return Err(ErrorCode::Malformed.because("say hello only once")),
        };

        let config = &self.process.config;
        if config.auth.must_sign_in_elsewhere(token.as_deref()) {
            let world = self.directory.world(&greeting.name);
            return Err(self.name_voters(slot, world));
        }
        let bearer = match token {
            Some(token) => config.auth.identify(&token, self.wall)?,
            None => config.auth.admit_guest(self.random.random())?,
        };
        let (identity, is_revocable) = (bearer.identity, bearer.is_revocable());
        let is_shut_out = bearer.is_shut_out_of(&greeting.name, self.directory.tables());
        greeting.bearer = Some(bearer);
        greeting.attach = Some(Attach {
            origin,
            identity,
            claim,
            attachment,
        });

        if is_revocable {
            self.leases.grant(ticket, self.now);
        }
        if self.directory.world(&greeting.name).is_some() && !is_revocable && !is_shut_out {
            self.on_located(slot);
        } else if let Some(refusal) = self.routes.get(WorldId::DIRECTORY).refusal() {
            return Err(refusal);
        } else {
            // The world may be new or newly opened, or the token newly revoked, and this node not have heard.
            self.tell_replicator(WorldId::DIRECTORY, ToReplicator::Sync(ticket));
        }
        Ok(())
    }

    pub(super) fn keep_early_view(
        &mut self,
        slot: usize,
        subscribe: Subscribe,
        held: Option<HeldRows>,
    ) -> Result<(), Error> {
        let connection = &mut self.connections[slot];
        let may_ask = connection.minor >= NEWEST_MINOR && connection.identity().is_some();
        let view = (subscribe, held);
        match &mut connection.stage {
            Stage::Greeting(greeting)
                if may_ask
                    && greeting.early_view.is_none()
                    && wire::encode(&view).len() <= MAX_GREETING_BYTES =>
            {
                greeting.early_view = Some(view);
                Ok(())
            }
            _ => Err(out_of_turn()),
        }
    }

    pub(super) fn on_located(&mut self, slot: usize) {
        let Stage::Greeting(greeting) = &mut self.connections[slot].stage else {
            return;
        };
        let bearer = greeting.bearer.as_ref().expect("it said hello");
        let check = |need| bearer.check(need, &greeting.name, self.directory.tables());
        if let Err(error) = check(Need::Look) {
            return self.close(slot, error);
        }
        greeting.may_call = check(Need::Act).is_ok();
        let caller = Principal::new(bearer.identity, greeting.address);

        let Some(world) = self.directory.world(&greeting.name) else {
            let error = unknown_world(&greeting.name);
            return self.close(slot, error);
        };
        if !self.directory.is_here(world, &self.process.config) {
            return self.send_elsewhere(slot, world);
        }
        if let Err(error) = directory::check_entry(self.directory.tables(), world) {
            return self.close(slot, error);
        }
        let route = self.routes.get(world);
        if let Some(refusal) = route.refusal() {
            let node = self.process.config.node;
            return match self.directory.servers(world).any(|server| server == node) {
                true => self.hold_or_refuse(slot, world, refusal),
                false => self.send_elsewhere(slot, world),
            };
        }
        // Only the module says whether the game takes accounts, and a copy that has started asleep has yet to load it.
        let has_account = !bearer.identity.is_guest() && !bearer.identity.is_owner();
        if has_account
            && route.catalog.is_none()
            && !std::mem::replace(&mut greeting.has_awaited_module, true)
        {
            let ticket = self.connections[slot].ticket;
            self.tell_replicator(world, ToReplicator::Use);
            return self.tell_replicator(world, ToReplicator::Sync(ticket));
        }
        match route
            .catalog
            .as_ref()
            .map_or(Ok(None), |it| bearer.account_for(it.schema()))
        {
            Ok(account) => greeting.account = account,
            Err(error) => return self.close(slot, error),
        }
        let is_new = !greeting.is_resuming();
        let is_match = directory::match_of(self.directory.tables(), world).is_some();
        if is_new
            && !caller.is_administrator()
            && let Err(wait) = admit_newcomer(&self.process, route, is_match, self.now)
        {
            reached("node: a newcomer is told when to come back");
            if is_match {
                self.tell_replicator(world, ToReplicator::Awaited(wait));
            }
            let error = ErrorCode::Overloaded.because("this node is full; wait for your turn");
            return self.close(slot, error.retry_after(wait));
        }
        if !(self.process.addresses).admit_session(world, caller, is_new, self.now) {
            let problem = "the sessions that guests of your address have left take too much room";
            let error = ErrorCode::Overloaded.because(problem);
            return self.close(slot, error.retry_after(EXPIRY_STEP));
        }
        greeting.world = Some(world);
        greeting.propose(route, self.now);
    }

    /// Closes the connections of the administrators whom the directory has just ceased to list.
    pub(super) fn expel_revoked(&mut self, before: &DirectorySnapshot) {
        let holders = directory::grants(before.tables()).map(|(holder, _)| holder);
        let is_revoked =
            |it: &Identity| directory::grant_to(self.directory.tables(), *it).is_none();
        for holder in holders.filter(is_revoked).collect::<Vec<_>>() {
            let theirs = (self.connections.iter()).filter(|(_, it)| it.identity() == Some(holder));
            for slot in theirs.map(|(slot, _)| slot).collect::<Vec<_>>() {
                self.close(slot, revoked());
            }
        }
    }

    /// The world has refused the claim, which leaves nothing to abandon. But a throttle is the
    /// verdict on one attempt, and a repeat may be let in before or after it.
    pub(super) fn reject(&mut self, slot: usize, mut error: Error) {
        match (&mut self.connections[slot].stage, error.code) {
            (Stage::Playing(_), ErrorCode::Throttled) => return,
            (Stage::Playing(_), _) | (_, ErrorCode::Throttled) => {}
            (Stage::Greeting(greeting), code) => {
                greeting.attach = None;
                let world = greeting.world.filter(|_| code == ErrorCode::UnknownWorld);
                error = (world.and_then(|it| self.directory.unfilled(it))).unwrap_or(error);
            }
        }
        self.close(slot, error);
    }

    pub(super) fn welcome(
        &mut self,
        slot: usize,
        world: WorldId,
        session: SessionId,
        position: Position,
    ) {
        let connection = &mut self.connections[slot];
        let Stage::Greeting(greeting) = &mut connection.stage else {
            return;
        };
        let Attach {
            identity,
            attachment,
            claim,
            ..
        } = greeting.attach.take().expect("it said hello");
        let principal = Principal::new(identity, greeting.address);
        let early_view = greeting.early_view.take();
        self.routes
            .get(world)
            .traffic
            .arrived
            .add((!principal.is_administrator()).into());
        let catalog = self.routes.get(world).catalog.as_ref();

        let welcome = ServerMessage::Welcome(Box::new(Welcome {
            identity,
            token: greeting.bearer.take().and_then(|bearer| bearer.new_token),
            session,
            position,
            schema: catalog
                .expect("a world without a module has no sessions")
                .client_schema(),
            nodes: self
                .directory
                .urls_for(identity, world, &self.process.config),
        }));
        let knows_hashes = connection.minor >= HASHING_MINOR;
        if connection.minor == HASHING_MINOR {
            connection.outbox.say(&ServerMessage::TakesHashes);
        }
        connection.outbox.say_at(position, &welcome);
        connection.stage = Stage::Playing(Box::new(Player {
            world,
            identity,
            principal,
            unsent: Unsent::new(self.process.unsent.open(principal)),
            session,
            attachment,
            welcomed_at: self.now,
            has_moved: matches!(claim, Claim::Resume(_)),
            may_call: greeting.may_call,
            calls: Calls::new(session, Payer::new(identity, greeting.address), self.now),
            informed: Informed::at(position),
            // The libraries that know hashes are those that translate types.
            _counted: match knows_hashes {
                true => self.process.translating_clients.add(world),
                false => self.process.rigid_clients.add(world),
            },
            view: View::default(),
            pace: Default::default(),
            queries_in_flight: 0,
            queries: Default::default(),
        }));
        self.process.entrance.on_welcome();
        self.schedule_heartbeat(slot);
        self.hurry(slot);
        if let Some((subscribe, held)) = early_view
            && let Err(error) = self.on_subscribe(slot, subscribe, held)
        {
            self.close(slot, error);
        }
    }
}
