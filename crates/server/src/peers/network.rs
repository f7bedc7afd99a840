//! Keeps one link to each peer. Either end may dial, and if both do, the higher id's link is kept.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::mem;
use std::net::IpAddr;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use reprise_node::ReplicatorEvent;
use reprise_types::{Moment, NodeId};

use super::contacts::Contacts;
use super::handshake::Credentials;
use super::handshake_limiter::HandshakeLimiter;
use super::knocks::Knocks;
use super::link::Link;
use super::losses::{LinkCounts, Losses};
use crate::limits;
use crate::runtime::clock;
use crate::runtime::reactor::{Handle, Reactor, Ready};
use crate::runtime::socket::Socket;

const LISTENER: u64 = 0;

pub(crate) struct Network {
    reactor: Reactor<ReplicatorEvent>,
    listener: TcpListener,
    /// Whether connections may be waiting there.
    may_accept: bool,
    handshake_limiter: HandshakeLimiter,
    credentials: Credentials,
    contacts: Contacts,
    pub(super) knocks: Knocks,
    links: BTreeMap<u64, Link>,
    /// The link that each peer proved itself on last.
    routes: BTreeMap<NodeId, u64>,
    last_link: u64,
    upkeep_at: Moment,
    losses: Losses,
    /// The least time between two flushes, so that messages share packets. It is zero unless the network is full.
    pub(super) write_spacing: Duration,
    flushed_at: Moment,
    /// Whether a flush has been put off for that.
    owes_flush: bool,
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
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        reactor.watch(&mut listener, LISTENER)?;
        Ok(Self {
            reactor,
            listener,
            may_accept: false,
            handshake_limiter: HandshakeLimiter::default(),
            credentials,
            contacts: Contacts::default(),
            knocks: Knocks::default(),
            links: BTreeMap::new(),
            routes: BTreeMap::new(),
            last_link: LISTENER,
            upkeep_at: Moment(0),
            losses: Losses::default(),
            write_spacing: Duration::ZERO,
            flushed_at: Moment(0),
            owes_flush: false,
            last_complaint: String::new(),
            news: Vec::new(),
            ready: Vec::new(),
            buffer: vec![0; limits::READ_BYTES],
        })
    }

    /// These are the peers to keep links to. Any other link that this side dialled is closed.
    pub(super) fn dial(&mut self, peers: Vec<(NodeId, String)>) {
        self.upkeep_at = clock::steady();
        self.contacts.replace(peers, self.upkeep_at);
        let is_unwanted = |link: &Link| link.dialled.is_some_and(|it| !self.contacts.contains(it));
        let unwanted = self.links.iter().filter(|(_, link)| is_unwanted(link));
        for id in unwanted.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.close(id, &ErrorKind::NotConnected.into());
        }
    }

    /// Holds a message for the next flush, or drops it if the peer cannot take it.
    pub(super) fn queue(&mut self, node: NodeId, message: &[u8]) {
        if let Some(link) = self.routes.get(&node).and_then(|id| self.links.get_mut(id)) {
            link.queue(message);
        }
    }

    /// Sends what is queued, in one write for each peer.
    pub(super) fn flush(&mut self) {
        let now = clock::steady();
        self.owes_flush = now < self.flushed_at + self.write_spacing;
        if !self.owes_flush {
            self.flushed_at = now;
            self.for_each_link(|link, _, _| link.flush(now));
        }
    }

    pub(super) fn is_losing_packets(&self) -> bool {
        self.losses.are_many
    }

    pub(super) fn handle(&self) -> io::Result<Handle> {
        self.reactor.handle()
    }

    /// When it must next be read, if nothing happens before then.
    pub(super) fn deadline(&self) -> Moment {
        let has_unread = self.links.values().any(|link| link.socket.can_read());
        match has_unread || self.may_accept || !self.news.is_empty() {
            true => Moment(0),
            false if self.owes_flush => self.upkeep_at.min(self.flushed_at + self.write_spacing),
            false => self.upkeep_at,
        }
    }

    /// Waits for anything to happen, and adds the mail to `events`.
    pub(super) fn wait(
        &mut self,
        deadline: Option<Moment>,
        events: &mut Vec<ReplicatorEvent>,
    ) -> io::Result<()> {
        self.reactor.wait(deadline, &mut self.ready, events)
    }

    /// Adds the mail and the peers' messages to `events`.
    pub(super) fn read(&mut self, events: &mut Vec<ReplicatorEvent>) {
        self.reactor.collect(events);
        let mut ready = mem::take(&mut self.ready);
        ready.drain(..).for_each(|ready| self.notice(ready));
        self.ready = ready;

        let now = clock::steady();
        self.accept(now);
        self.receive(now);
        if now >= self.upkeep_at {
            self.upkeep(now);
        }
        events.append(&mut self.news);
    }

    fn notice(&mut self, ready: Ready) {
        if ready.socket == LISTENER {
            self.may_accept = true;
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

        if self.links.len() > self.routes.len() {
            self.choose_routes();
        }
    }

    /// A peer that dials again has given up on its old link, even if we have not noticed. If each
    /// end has dialled the other, both keep the same link.
    fn choose_routes(&mut self) {
        let own = self.credentials.node;
        let proven = self.links.iter().filter_map(|(&id, link)| {
            let node = link.peer()?;
            Some((link.dialled.is_some() == (own > node), id, node))
        });
        let ranked: BTreeSet<_> = proven.collect();
        self.routes = ranked.into_iter().map(|(_, id, node)| (node, id)).collect();

        let routes = &self.routes;
        for (&node, id) in routes {
            self.handshake_limiter
                .on_proven(node, self.links[id].address);
        }
        (self.links).retain(|id, link| link.peer().is_none_or(|node| routes[&node] == *id));
    }

    fn upkeep(&mut self, now: Moment) {
        self.upkeep_at = now + limits::LINK_UPKEEP;
        self.for_each_link(|link, _, _| link.keep_alive(now));
        let counts = self.links.iter_mut().map(|(&id, link)| {
            let sent = link.socket.take_written().packets;
            LinkCounts {
                link: id,
                sent,
                resent: link.socket.resent_packets(),
            }
        });
        self.losses.review(counts, now);
        self.news.extend(self.knocks.take_finished());
        // An earlier try may have failed for want of a file descriptor.
        self.may_accept = true;

        let linked = self
            .links
            .values()
            .filter_map(|link| link.peer().or(link.dialled));
        let linked: BTreeSet<_> = linked.collect();
        let is_linked = |node| linked.contains(&node);
        for (node, address) in self.contacts.due(self.credentials.node, is_linked, now) {
            // Whatever goes wrong, the next upkeep tries again.
            _ = TcpStream::connect(address)
                .and_then(|stream| self.add(stream, address.ip(), Some(node)));
        }
    }

    fn accept(&mut self, now: Moment) {
        let most = limits::PEER_ACCEPTS_PER_TURN * usize::from(self.may_accept);
        for _ in 0..most {
            let Ok((stream, from)) = self.listener.accept() else {
                return self.may_accept = false;
            };
            if !self.handshake_limiter.admit(from.ip(), now) {
                continue;
            }
            let is_stranger = |link: &Link| link.peer().is_none() && link.dialled.is_none();
            let mut handshake_limiter = self.links.iter().filter(|(_, link)| is_stranger(link));
            if let Some((&oldest, _)) = handshake_limiter.nth_back(limits::MAX_STRANGERS - 1) {
                self.links.remove(&oldest);
            }
            _ = self.add(stream, from.ip(), None);
        }
    }

    fn add(
        &mut self,
        mut stream: TcpStream,
        address: IpAddr,
        dialled: Option<NodeId>,
    ) -> io::Result<()> {
        self.last_link += 1;
        self.reactor.watch(&mut stream, self.last_link)?;
        let link = Link::new(Socket::new(stream)?, address, dialled, &self.credentials)?;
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
