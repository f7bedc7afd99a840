//! Keeps one link to each peer. Of any two nodes, the one with the higher id dials.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::mem;

use mio::net::{TcpListener, TcpStream};
use reprise_node::ReplicatorEvent;
use reprise_types::{Moment, NodeId};

use super::handshake::Credentials;
use super::link::Link;
use crate::reactor::{Reactor, Ready};
use crate::settings::Peer;
use crate::socket::Socket;
use crate::{clock, limits};

const LISTENER: u64 = 0;

pub(crate) struct Network {
    reactor: Reactor<ReplicatorEvent>,
    listener: TcpListener,
    credentials: Credentials,
    to_dial: Vec<Peer>,
    links: BTreeMap<u64, Link>,
    /// The link that each peer proved itself on last.
    routes: BTreeMap<NodeId, u64>,
    last_link: u64,
    upkeep_at: Moment,
    /// So that a misconfigured peer, which dials again and again, is reported once.
    pub(super) last_complaint: String,
    /// Lost peers, and messages, that the replicator has yet to hear of.
    news: Vec<ReplicatorEvent>,
    ready: Vec<Ready>,
    buffer: Vec<u8>,
}

impl Network {
    pub(crate) fn new(
        reactor: Reactor<ReplicatorEvent>,
        listener: std::net::TcpListener,
        credentials: Credentials,
        mut peers: Vec<Peer>,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        reactor.watch(&mut listener, LISTENER)?;
        peers.retain(|peer| peer.node < credentials.node);
        Ok(Self {
            reactor,
            listener,
            credentials,
            to_dial: peers,
            links: BTreeMap::new(),
            routes: BTreeMap::new(),
            last_link: LISTENER,
            upkeep_at: Moment(0),
            last_complaint: String::new(),
            news: Vec::new(),
            ready: Vec::new(),
            buffer: vec![0; limits::READ_BYTES],
        })
    }

    /// Holds a message for the next exchange, or drops it if the peer cannot take it.
    pub(super) fn queue(&mut self, node: NodeId, message: &[u8]) {
        if let Some(link) = self.routes.get(&node).and_then(|id| self.links.get_mut(id)) {
            link.queue(message);
        }
    }

    /// Sends what is queued, waits, and fills the empty `events` with mail and the peers' messages.
    pub(super) fn exchange(
        &mut self,
        deadline: Option<Moment>,
        events: &mut Vec<ReplicatorEvent>,
    ) -> io::Result<()> {
        let now = clock::steady();
        self.for_each_link(|link, _, _| link.flush(now));

        let has_unread = self.links.values().any(|link| link.socket.can_read());
        let at_once = (has_unread || !self.news.is_empty()).then_some(now);
        let deadline = clock::earliest([deadline, at_once, Some(self.upkeep_at)]);
        let mut ready = mem::take(&mut self.ready);
        self.reactor.wait(deadline, &mut ready, events)?;
        ready.drain(..).for_each(|ready| self.notice(ready));
        self.ready = ready;

        let now = clock::steady();
        self.receive(now);
        if now >= self.upkeep_at {
            self.upkeep(now);
        }
        events.append(&mut self.news);
        Ok(())
    }

    fn notice(&mut self, ready: Ready) {
        if ready.socket == LISTENER {
            self.accept();
        } else if let Some(link) = self.links.get_mut(&ready.socket) {
            link.socket.notice(ready);
            if ready.can_write
                && let Err(error) = link.socket.resume()
            {
                self.close(ready.socket, &error);
            }
        }
    }

    fn receive(&mut self, now: Moment) {
        self.for_each_link(|link, buffer, news| {
            for _ in 0..limits::PEER_READS_PER_TURN {
                if !link.socket.can_read() {
                    break;
                }
                link.receive(buffer, now, news)?;
            }
            Ok(())
        });

        // A peer that dials again has given up on its old link, even if we have not noticed.
        for (&id, link) in &self.links {
            if let Some(node) = link.peer() {
                self.routes.insert(node, id);
            }
        }
        let routes = &self.routes;
        (self.links).retain(|id, link| link.peer().is_none_or(|node| routes[&node] == *id));
    }

    fn upkeep(&mut self, now: Moment) {
        self.upkeep_at = now + limits::LINK_UPKEEP;
        self.for_each_link(|link, _, _| link.keep_alive(now));
        self.accept();

        for Peer { node, address } in self.to_dial.clone() {
            if !self.links.values().any(|link| link.dialled == Some(node)) {
                // Whatever goes wrong, the next upkeep tries again.
                _ = TcpStream::connect(address).and_then(|stream| self.add(stream, Some(node)));
            }
        }
    }

    fn accept(&mut self) {
        while let Ok((stream, _)) = self.listener.accept() {
            let is_stranger = |link: &Link| link.peer().is_none() && link.dialled.is_none();
            let mut strangers = self.links.iter().filter(|(_, link)| is_stranger(link));
            if let Some((&oldest, _)) = strangers.nth_back(limits::MAX_STRANGERS - 1) {
                self.links.remove(&oldest);
            }
            _ = self.add(stream, None);
        }
    }

    fn add(&mut self, mut stream: TcpStream, dialled: Option<NodeId>) -> io::Result<()> {
        self.last_link += 1;
        self.reactor.watch(&mut stream, self.last_link)?;
        let link = Link::new(Socket::new(stream)?, dialled, &self.credentials)?;
        self.links.insert(self.last_link, link);
        Ok(())
    }

    /// Closes the links on which `step` fails. It is lent the read buffer and the news.
    fn for_each_link(
        &mut self,
        mut step: impl FnMut(&mut Link, &mut [u8], &mut Vec<ReplicatorEvent>) -> io::Result<()>,
    ) {
        let mut failed = Vec::new();
        for (&id, link) in &mut self.links {
            let result = step(link, &mut self.buffer, &mut self.news);
            failed.extend(result.err().map(|error| (id, error)));
        }
        for (id, error) in failed {
            self.close(id, &error);
        }
    }

    fn close(&mut self, id: u64, error: &io::Error) {
        if let Some(node) = self.links.remove(&id).and_then(|link| link.peer())
            && self.routes.get(&node) == Some(&id)
        {
            self.routes.remove(&node);
            self.news.push(ReplicatorEvent::PeerClosed(node));
        }
        if error.kind() == ErrorKind::InvalidData && error.to_string() != self.last_complaint {
            self.last_complaint = error.to_string();
            tracing::warn!("closed a peer's connection: {error}");
        }
    }
}
