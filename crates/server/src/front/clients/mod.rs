//! A gateway, as a part of a shard. It owns some of the players' sockets, and answers some of the HTTP requests.

mod connections;
mod outgoing;
mod sent;
#[cfg(test)]
mod tests;
mod websocket;

use std::net::TcpStream;
use std::sync::Arc;
use std::{io, mem};

use anyhow::Result;
use reprise_node::{Actor, Effect, Gateway, GatewayEvent, Request};
use reprise_types::protocol::Rows;
use reprise_types::{Bytes, Error, Moment, Position, RequestId, Type};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use self::connections::Connections;
pub(crate) use self::sent::Sent;
use crate::front::http::Seat;
use crate::runtime::clock;
use crate::runtime::mailbox::Mailbox;
use crate::runtime::reactor::{Handle, Reactor, Ready};
use crate::runtime::router::Router;
use crate::runtime::shards::Part;
use crate::runtime::tls::Tls;

type Responder = oneshot::Sender<Result<Answer, Error>>;

/// What a gateway says to an HTTP request that it does not refuse.
pub(crate) enum Answer {
    Json(serde_json::Value),
    Rows(Rows),
    /// What a reducer returned, still packed.
    Value(Position, Box<Type>, Bytes),
    /// The URL of a node to ask instead.
    Elsewhere(String),
}

/// What other threads give a gateway's.
pub(crate) enum Mail {
    Event(GatewayEvent),
    Request(Box<Request>, Responder),
    Upgraded(Upgraded),
    /// Some request's client has hung up.
    HungUp,
}

/// A request that a gateway has. If this is dropped before the answer comes, the gateway is told.
pub(crate) struct Asked<'a> {
    pub(crate) gateway: &'a Mailbox<Mail>,
    pub(crate) response: oneshot::Receiver<Result<Answer, Error>>,
}

impl Asked<'_> {
    pub(crate) async fn answer(mut self) -> Option<Result<Answer, Error>> {
        (&mut self.response).await.ok()
    }
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        if !self.response.is_terminated() {
            self.response.close();
            self.gateway.post([Mail::HungUp]);
        }
    }
}

/// A socket whose WebSocket handshake is done.
pub(crate) struct Upgraded {
    pub(crate) stream: TcpStream,
    pub(crate) tls: Option<Box<Tls>>,
    pub(crate) world: String,
    /// Its client sees no part of a WebSocket message until it has it all.
    pub(crate) wants_pieces: bool,
    /// As in [`GatewayEvent::Opened`].
    pub(crate) minor: u32,
    /// What was read beyond the handshake.
    pub(crate) early: Bytes,
    /// Counts it against its gateway, and keeps the process from exiting, until it is gone.
    pub(crate) seat: Seat,
}

pub(crate) struct GatewayPart {
    gateway: Gateway,
    reactor: Reactor<Mail>,
    router: Router,
    connections: Connections,
    responders: FxHashMap<RequestId, Responder>,
    requests: u64,
    events: Vec<GatewayEvent>,
    effects: Vec<Effect>,
    ready: Vec<Ready>,
    mail: Vec<Mail>,
}

impl Part for GatewayPart {
    fn handle(&self) -> io::Result<Handle> {
        self.reactor.handle()
    }

    fn wait(&mut self, deadline: Option<Moment>) -> io::Result<()> {
        self.reactor.wait(deadline, &mut self.ready, &mut self.mail)
    }

    fn run(&mut self) -> Result<()> {
        let mut mail = mem::take(&mut self.mail);
        self.reactor.collect(&mut mail);
        mail.drain(..).for_each(|mail| self.open(mail));
        self.mail = mail;
        self.connections.serve(self.ready.drain(..));

        self.drive_gateway();
        self.carry_out();
        Ok(())
    }

    fn deadline(&self) -> Option<Moment> {
        clock::earliest([self.gateway.deadline(), self.connections.deadline()])
    }
}

impl GatewayPart {
    pub(crate) fn new(
        gateway: Gateway,
        reactor: Reactor<Mail>,
        router: Router,
        sent: Arc<Sent>,
    ) -> Self {
        Self {
            gateway,
            reactor,
            router,
            connections: Connections::new(sent),
            responders: FxHashMap::default(),
            requests: 0,
            events: Vec::new(),
            effects: Vec::new(),
            ready: Vec::new(),
            mail: Vec::new(),
        }
    }

    fn open(&mut self, mail: Mail) {
        match mail {
            Mail::Event(event) => self.events.push(event),
            Mail::Request(request, responder) => {
                self.requests += 1;
                let id = RequestId(self.requests);
                self.responders.insert(id, responder);
                self.events.push(GatewayEvent::Request { id, request });
            }
            Mail::Upgraded(upgraded) => self.connections.add(upgraded, &self.reactor),
            Mail::HungUp => {
                let closed = self.responders.extract_if(|_, it| it.is_closed());
                (self.events).extend(closed.map(|(id, _)| GatewayEvent::Abandoned { id }));
            }
        }
    }

    fn drive_gateway(&mut self) {
        let now = clock::now();
        for event in self.events.drain(..).chain(self.connections.news()) {
            self.gateway.handle(event, now, &mut self.effects);
        }
        self.gateway.poll(now, &mut self.effects);
    }

    /// The other threads get their work first, since writing to sockets is the slow part.
    fn carry_out(&mut self) {
        let is_for_others = |effect: &mut Effect| {
            use Effect::{
                CloseClient, Found, PauseClient, PingClient, Redirect, Respond, Returned,
                SendClient,
            };
            !matches!(
                effect,
                SendClient(..)
                    | PingClient(_)
                    | PauseClient(..)
                    | CloseClient(_)
                    | Respond(..)
                    | Found(..)
                    | Returned(..)
                    | Redirect(..)
            )
        };
        (self.router).deliver(self.effects.extract_if(.., is_for_others));

        let mut answer = |id, answer| {
            if let Some(responder) = self.responders.remove(&id) {
                // The client may have gone.
                _ = responder.send(answer);
            }
        };
        for effect in &self.effects {
            if let Effect::SendClient(connection, _) = effect {
                self.connections.prefetch(*connection);
            }
        }
        let mut effects = self.effects.drain(..).peekable();
        while let Some(effect) = effects.next() {
            match effect {
                Effect::SendClient(connection, bytes) => {
                    let is_its_ping =
                        |next: &_| matches!(next, Effect::PingClient(it) if *it == connection);
                    let adds_ping = effects.next_if(is_its_ping).is_some();
                    if let Some(&Effect::SendClient(next, _)) = effects.peek() {
                        self.connections.prefetch_socket(next);
                    }
                    self.connections.send(connection, bytes, adds_ping);
                }
                Effect::PingClient(connection) => self.connections.ping(connection),
                Effect::PauseClient(connection, true) => self.connections.pause(connection),
                Effect::PauseClient(connection, false) => self.connections.unpause(connection),
                Effect::CloseClient(connection) => self.connections.close(connection),
                Effect::Respond(id, result) => answer(id, result.map(Answer::Json)),
                Effect::Found(id, rows) => answer(id, Ok(Answer::Rows(rows))),
                Effect::Returned(id, at, ty, value) => answer(id, Ok(Answer::Value(at, ty, value))),
                Effect::Redirect(id, url) => answer(id, Ok(Answer::Elsewhere(url))),
                _ => unreachable!("the router has taken the rest"),
            }
        }
    }
}
