//! One thread's WebSockets: what they send becomes news for the gateway.

use std::collections::VecDeque;
use std::sync::Arc;
use std::{io, mem};

use reprise_node::{ConnectionId, GatewayEvent, Rope};
use reprise_types::Moment;
use rustc_hash::FxHashMap;
use tungstenite::protocol::frame::coding::OpCode;

use super::outgoing::Outgoing;
use super::websocket::{self, Decoder, Message};
use super::{Sent, Upgraded};
use crate::front::http::Seat;
use crate::limits;
use crate::runtime::clock;
use crate::runtime::reactor::{Reactor, Ready};
use crate::runtime::socket::Socket;

pub(super) struct Connections {
    open: FxHashMap<ConnectionId, Connection>,
    opened: u64,
    /// Those with more to read. Each gets one read a turn, so that a flood delays nobody else.
    readable: Vec<ConnectionId>,
    /// Those that are being closed, and when their time is up.
    lingering: VecDeque<(Moment, ConnectionId)>,
    shared: Shared,
    read_buffer: Vec<u8>,
    sent: Arc<Sent>,
}

struct Shared {
    news: Vec<GatewayEvent>,
    write_buffer: Vec<u8>,
}

struct Connection {
    id: ConnectionId,
    socket: Socket,
    outgoing: Outgoing,
    decoder: Decoder,
    stage: Stage,
    /// Whether the gateway wants no more from it for now.
    is_paused: bool,
    wants_pieces: bool,
    /// What the last ping carried. A pong with anything else says nothing of how far the client has read.
    last_ping: u8,
    _seat: Seat,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Open,
    /// It broke the rules. Nothing more is read from it, and the gateway will say why.
    Ignored,
    /// The gateway has forgotten it. Dropping a socket with unread bytes would reset it, and could
    /// destroy our last words on their way, so it is drained until the client closes too.
    Closing,
}

impl Connections {
    pub(super) fn new(sent: Arc<Sent>) -> Self {
        Self {
            sent,
            open: FxHashMap::default(),
            opened: 0,
            readable: Vec::new(),
            lingering: VecDeque::new(),
            shared: Shared {
                news: Vec::new(),
                write_buffer: Vec::new(),
            },
            read_buffer: vec![0; limits::READ_BYTES],
        }
    }

    pub(super) fn news(&mut self) -> impl Iterator<Item = GatewayEvent> {
        self.shared.news.drain(..)
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        if self.readable.is_empty() && self.shared.news.is_empty() {
            self.lingering.front().map(|&(until, _)| until)
        } else {
            Some(Moment(0))
        }
    }

    pub(super) fn add<T: Send + 'static>(&mut self, upgraded: Upgraded, reactor: &Reactor<T>) {
        self.opened += 1;
        let id = ConnectionId(self.opened);
        let mut stream = mio::net::TcpStream::from_std(upgraded.stream);
        let watched = reactor.watch(&mut stream, id.0);
        let Ok(socket) = watched.and_then(|()| Socket::new(stream)?.limit_unsent()) else {
            return;
        };
        let address = upgraded.seat.address();
        let connection = Connection {
            id,
            socket: socket.secure(upgraded.tls),
            outgoing: Outgoing::default(),
            decoder: Decoder::default(),
            stage: Stage::Open,
            is_paused: false,
            wants_pieces: upgraded.wants_pieces,
            last_ping: 0,
            _seat: upgraded.seat,
        };
        self.open.insert(id, connection);
        self.shared.news.push(GatewayEvent::Opened {
            connection: id,
            world: upgraded.world,
            address,
            minor: upgraded.minor,
        });
        self.with(id, |it, shared| it.receive(&upgraded.early, shared));
    }

    pub(super) fn serve(&mut self, ready: impl Iterator<Item = Ready>) {
        let mut readable = mem::take(&mut self.readable);
        for ready in ready {
            self.with(ConnectionId(ready.socket), |connection, shared| {
                let was_listed = connection.socket.can_read();
                connection.socket.notice(ready);
                if connection.socket.can_read() && !was_listed {
                    readable.push(connection.id);
                }
                connection.resume(ready, shared)
            });
        }

        let mut buffer = mem::take(&mut self.read_buffer);
        readable.retain(|&id| {
            let has_more = self.with(id, |connection, shared| {
                if connection.is_paused {
                    return Ok(false);
                }
                let fresh = connection.socket.read(&mut buffer)?;
                connection.receive(fresh, shared)?;
                Ok(connection.socket.can_read())
            });
            has_more.unwrap_or(false)
        });
        (self.readable, self.read_buffer) = (readable, buffer);

        let is_over = |&mut (until, _): &mut (Moment, _)| until <= clock::steady();
        while let Some((_, id)) = self.lingering.pop_front_if(is_over) {
            self.open.remove(&id);
        }
    }

    /// Lookups that follow each other wait for memory together, as those between system calls cannot.
    pub(super) fn prefetch(&self, id: ConnectionId) {
        self.open
            .get(&id)
            .inspect(|&it| reprise_store::prefetch(it));
    }

    /// The next step along its chain of allocations, to be taken one write ahead.
    pub(super) fn prefetch_socket(&self, id: ConnectionId) {
        self.open.get(&id).inspect(|it| it.socket.prefetch());
    }

    /// A ping that follows the message shares its write, which costs far more than the bytes in it.
    pub(super) fn send(&mut self, id: ConnectionId, message: Rope, adds_ping: bool) {
        self.send_message(id, websocket::BINARY, message, adds_ping);
    }

    pub(super) fn ping(&mut self, id: ConnectionId) {
        if let Some(number) = self.open.get_mut(&id).map(Connection::number_ping) {
            self.send_message(id, websocket::PING, number.to_vec().into(), false);
        }
    }

    pub(super) fn pause(&mut self, id: ConnectionId) {
        if let Some(connection) = self.open.get_mut(&id) {
            connection.is_paused = true;
        }
    }

    pub(super) fn unpause(&mut self, id: ConnectionId) {
        if let Some(connection) = self.open.get_mut(&id)
            && mem::take(&mut connection.is_paused)
            && connection.socket.can_read()
            && !self.readable.contains(&id)
        {
            self.readable.push(id);
        }
    }

    fn send_message(&mut self, id: ConnectionId, opcode: OpCode, payload: Rope, adds_ping: bool) {
        self.with(id, |connection, shared| match connection.stage {
            Stage::Closing => Ok(()),
            _ => connection.send_message(opcode, payload, adds_ping, shared),
        });
    }

    pub(super) fn close(&mut self, id: ConnectionId) {
        self.unpause(id);
        let closing = self.with(id, |connection, shared| {
            if mem::replace(&mut connection.stage, Stage::Closing) != Stage::Closing {
                connection.send(websocket::CLOSE, websocket::NORMAL_CLOSURE, shared)?;
            }
            connection.finish_if_closing()
        });
        if closing.is_some() {
            (self.lingering).push_back((clock::steady() + limits::CLOSE_LINGER, id));
        }
    }

    /// Takes a step on a connection, if it is still there, and drops it if the step fails.
    fn with<T>(
        &mut self,
        id: ConnectionId,
        step: impl FnOnce(&mut Connection, &mut Shared) -> io::Result<T>,
    ) -> Option<T> {
        let connection = self.open.get_mut(&id)?;
        let result = step(connection, &mut self.shared).ok();
        self.sent.add(connection.socket.take_written());
        if result.is_none() {
            if connection.stage != Stage::Closing {
                (self.shared.news).push(GatewayEvent::Closed { connection: id });
            }
            self.open.remove(&id);
        }
        result
    }
}

impl Connection {
    fn number_ping(&mut self) -> [u8; 1] {
        self.last_ping = self.last_ping.wrapping_add(1);
        [self.last_ping]
    }

    fn receive(&mut self, fresh: &[u8], shared: &mut Shared) -> io::Result<()> {
        if self.stage != Stage::Open {
            return Ok(());
        }
        let (connection, mut ping, mut is_closed) = (self.id, None, false);
        let (news_before, mut has_pong) = (shared.news.len(), false);
        let parsed = self.socket.parse(fresh, |bytes| {
            while !is_closed && let Some(message) = self.decoder.take(bytes)? {
                match message {
                    Message::Binary(bytes) => {
                        let bytes = bytes.into();
                        shared.news.push(GatewayEvent::Frame { connection, bytes });
                    }
                    Message::Ping(payload) => ping = Some(payload),
                    Message::Pong(payload) => has_pong |= payload == [self.last_ping],
                    Message::Close => is_closed = true,
                }
            }
            Ok(())
        });

        if has_pong {
            shared.news.push(GatewayEvent::Pong { connection });
        } else if self.socket.has_read() && shared.news.len() == news_before {
            shared.news.push(GatewayEvent::Heard { connection });
        }
        if let Err(error) = parsed {
            self.stage = Stage::Ignored;
            (shared.news).push(GatewayEvent::Violation { connection, error });
        } else if is_closed {
            self.send(websocket::CLOSE, websocket::NORMAL_CLOSURE, shared)?;
            return Err(io::ErrorKind::ConnectionAborted.into());
        } else if let Some(payload) = ping.filter(|_| !self.is_backlogged()) {
            self.send(websocket::PONG, &payload, shared)?;
        }
        Ok(())
    }

    fn send(&mut self, opcode: OpCode, payload: &[u8], shared: &mut Shared) -> io::Result<()> {
        self.send_message(opcode, payload.to_vec().into(), false, shared)
    }

    fn send_message(
        &mut self,
        opcode: OpCode,
        payload: Rope,
        adds_ping: bool,
        shared: &mut Shared,
    ) -> io::Result<()> {
        if self.unsent_bytes() > limits::CLIENT_BACKLOG_BYTES {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        let (was_backlogged, buffer) = (self.is_backlogged(), &mut shared.write_buffer);
        // Nearly every message is small, and need not be queued.
        let is_small = |it: &&[u8]| it.len() <= limits::PIECE_BYTES && self.outgoing.is_empty();
        if let Some(payload) = payload.as_slice().filter(is_small) {
            buffer.clear();
            websocket::write_frame(buffer, opcode, payload);
            if adds_ping {
                websocket::write_frame(buffer, websocket::PING, &self.number_ping());
            }
            self.socket.send(buffer)?;
        } else {
            self.outgoing.push(opcode, payload, self.wants_pieces);
            if adds_ping {
                let number = self.number_ping().to_vec();
                self.outgoing.push(websocket::PING, number.into(), false);
            }
            self.fill_socket(buffer)?;
        }

        if self.is_backlogged() && !was_backlogged {
            self.report_backlog(shared);
        }
        Ok(())
    }

    /// Afterwards either the socket is full, or nothing waits for it.
    fn fill_socket(&mut self, buffer: &mut Vec<u8>) -> io::Result<()> {
        while !self.is_backlogged() && !self.outgoing.is_empty() {
            buffer.clear();
            self.outgoing
                .take(buffer, limits::CLIENT_UNSENT_BYTES as usize);
            self.socket.send(buffer)?;
        }
        Ok(())
    }

    fn resume(&mut self, ready: Ready, shared: &mut Shared) -> io::Result<()> {
        if ready.can_write && self.is_backlogged() {
            let (connection, unsent_bytes) = (self.id, self.socket.unsent_bytes());
            self.socket.resume()?;
            let has_drained = self.socket.unsent_bytes() < unsent_bytes;
            self.fill_socket(&mut shared.write_buffer)?;
            if !self.is_backlogged() {
                self.report_backlog(shared);
                self.finish_if_closing()?;
            } else if has_drained {
                shared.news.push(GatewayEvent::Draining { connection });
            }
        }
        Ok(())
    }

    fn unsent_bytes(&self) -> usize {
        self.socket.unsent_bytes() + self.outgoing.bytes()
    }

    fn finish_if_closing(&self) -> io::Result<()> {
        if self.stage == Stage::Closing && !self.is_backlogged() {
            self.socket.finish_sending()?;
        }
        Ok(())
    }

    fn is_backlogged(&self) -> bool {
        self.socket.unsent_bytes() > 0
    }

    fn report_backlog(&self, shared: &mut Shared) {
        if self.stage != Stage::Closing {
            shared.news.push(GatewayEvent::Backlogged {
                connection: self.id,
                backlogged: self.is_backlogged(),
            });
        }
    }
}
