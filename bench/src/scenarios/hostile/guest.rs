//! A guest on a bare WebSocket, who ignores every request to wait.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::atomic::{AtomicU8, Ordering};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use reprise_types::input::Invocation;
use reprise_types::protocol::{ClientMessage, ServerMessage};
use reprise_types::{Data, Moment, Sequence, wire};
use socket2::{Domain, Socket, Type};
use tungstenite::{Message, WebSocket};

use crate::clock;
use crate::swarm::{Door, Secured, greet};
use crate::venue::Venue;

/// The last byte of the loopback address that honest clients come from.
pub(super) const HONEST: u8 = 1;
const TIMEOUT: Duration = Duration::from_secs(120);
const READ_GAP: Duration = Duration::from_millis(20);

pub(super) struct Guest {
    socket: WebSocket<Secured<TcpStream>>,
    pub token: String,
    latest: Sequence,
    unanswered: BTreeSet<Sequence>,
}

/// Each attack comes from an address of its own, so that it starts with no debts.
pub(super) fn fresh_host() -> u8 {
    static USED: AtomicU8 = AtomicU8::new(0);
    HONEST + 1 + USED.fetch_add(1, Ordering::Relaxed) % 128
}

/// Connects to a node, which `number` picks. Also returns the URL of the world's WebSocket there.
pub(super) fn dial(venue: &Venue, host: u8, number: usize) -> Result<(String, Secured<TcpStream>)> {
    let urls = &venue.cluster.urls;
    Door::of(venue)?.open(&urls[number % urls.len()], |address| {
        let node = address.to_socket_addrs()?.find(SocketAddr::is_ipv4);
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into())?;
        socket.connect(&node.ok_or(ErrorKind::NotFound)?.into())?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.set_tcp_nodelay(true)?;
        io::Result::Ok(socket.into())
    })
}

impl Guest {
    pub(super) fn connect(venue: &Venue, host: u8, number: usize) -> Result<Self> {
        let mut failure = String::new();
        let attempt = || {
            let guest = Self::try_connect(venue, host, number);
            guest.map_err(|it| failure = format!("{it:#}")).ok()
        };
        reprise_harness::wait_for("a guest to be welcomed", TIMEOUT, attempt).context(failure)
    }

    fn try_connect(venue: &Venue, host: u8, number: usize) -> Result<Self> {
        let (url, stream) = dial(venue, host, number)?;
        let mut socket = tungstenite::client(url, stream)?.0;
        Ok(Self {
            token: greet(&mut socket)?.token.context("no token")?,
            socket,
            latest: Sequence(0),
            unanswered: BTreeSet::new(),
        })
    }

    pub(super) fn send(&mut self, message: &ClientMessage) -> Result<()> {
        Ok(self.socket.send(Message::binary(wire::encode(message)))?)
    }

    pub(super) fn call(&mut self, reducer: &str, arguments: &impl Data) -> Result<()> {
        let mut packed = Vec::new();
        arguments.pack(&mut packed);
        self.latest.0 += 1;
        self.unanswered.insert(self.latest);
        self.send(&ClientMessage::Call {
            sequence: self.latest,
            acknowledged: Sequence(self.unanswered.first().map_or(0, |first| first.0 - 1)),
            invocation: Invocation {
                reducer: reducer.to_owned(),
                arguments: packed.into(),
            },
        })
    }

    /// Does something at each `gap` until `end`, or until the node hangs up.
    pub(super) fn repeat(
        &mut self,
        gap: Duration,
        end: Moment,
        mut act: impl FnMut(&mut Self) -> Result<()>,
    ) {
        let mut due = clock::now();
        while clock::now() < end && act(self).is_ok() {
            due = due + gap;
            if self.listen_until(due.min(end)).is_err() {
                return;
            }
        }
    }

    /// Fails if the node hangs up.
    pub(super) fn listen_until(&mut self, end: Moment) -> Result<()> {
        loop {
            self.socket.get_mut().inner().set_nonblocking(true)?;
            while self.read()? {}
            self.socket.get_mut().inner().set_nonblocking(false)?;
            match end.since(clock::now()) {
                Duration::ZERO => return Ok(()),
                left => sleep(left.min(READ_GAP)),
            }
        }
    }

    /// Returns whether there was anything to read.
    fn read(&mut self) -> Result<bool> {
        let frame = match self.socket.read() {
            Ok(Message::Binary(frame)) => frame,
            Ok(_) => return Ok(true),
            Err(tungstenite::Error::Io(it)) if it.kind() == ErrorKind::WouldBlock => {
                return Ok(false);
            }
            Err(error) => return Err(error.into()),
        };
        let mut rest = &frame[..];
        while !rest.is_empty() {
            match wire::take(&mut rest)? {
                ServerMessage::Reply { sequence, .. } => _ = self.unanswered.remove(&sequence),
                ServerMessage::Subscribed { result, .. } => drop(result?),
                ServerMessage::Closing(error) => return Err(error.into()),
                _ => {}
            }
        }
        Ok(true)
    }
}
