//! WebSockets: ordered and reliable, until they are reset or fall silent.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_client::LinkId;
use reprise_node::{ConnectionId, GatewayEvent, GatewayId};
use reprise_types::protocol::ServerMessage;
use reprise_types::protocol::compression::{Decompressor, is_compressed};
use reprise_types::protocol::{MINOR, NEWEST_MINOR};
use reprise_types::{Answer, Moment, NodeId, Position, probe, wire};

use super::PlayerEvent;
use crate::agenda::Fifo;
use crate::checks::{Checked, Promise};
use crate::cluster::{Ending, Mail};
use crate::faults::Blow;
use crate::network::Way;
use crate::simulation::{Event, Simulation};

/// The connections that both ends still think are open, or may.
#[derive(Default)]
pub(crate) struct Sockets {
    open: BTreeMap<ConnectionId, Socket>,
    count: u64,
}

struct Socket {
    player: usize,
    link: LinkId,
    node: NodeId,
    gateway: GatewayId,
    opened_at: Moment,
    is_accepted: bool,
    /// By which the checkers read what its client will.
    decompressor: Decompressor,
    is_backlogged: bool,
    /// What has arrived while the node is not reading.
    unread: Option<Vec<SocketEvent>>,
    to_node: Fifo,
    to_player: Fifo,
}

/// Something reaching a socket's node.
pub(crate) enum SocketEvent {
    Connect,
    Frame(Vec<u8>),
    Pong,
    /// The player has read all that was queued.
    Drained,
    Close,
}

impl Sockets {
    pub(super) fn node(&self, connection: ConnectionId) -> Option<NodeId> {
        self.open.get(&connection).map(|socket| socket.node)
    }
}

/// Some players are offered no hashes and get an event for each query, as older clients do.
pub(super) fn minor_of(player: usize) -> u32 {
    [NEWEST_MINOR, NEWEST_MINOR, MINOR][player % 3]
}

impl Simulation {
    pub(super) fn open_socket(
        &mut self,
        player: usize,
        link: LinkId,
        node: NodeId,
    ) -> ConnectionId {
        self.sockets.count += 1;
        let connection = ConnectionId(self.sockets.count);
        let socket = Socket {
            player,
            link,
            node,
            gateway: GatewayId(self.dice.within(0..self.settings.gateways)),
            opened_at: self.now(),
            is_accepted: false,
            decompressor: Decompressor::default(),
            is_backlogged: false,
            unread: None,
            to_node: Fifo::default(),
            to_player: Fifo::default(),
        };
        self.sockets.open.insert(connection, socket);
        self.send_to_node(connection, SocketEvent::Connect);
        connection
    }

    pub(super) fn send_to_node(&mut self, connection: ConnectionId, event: SocketEvent) {
        let (wanted, now) = (self.client_arrival(), self.now());
        if let Some(socket) = self.sockets.open.get_mut(&connection) {
            let wait = (self.network.pass(socket.node, Way::In, now)).since(now);
            let time = socket.to_node.admit(wanted + wait);
            self.agenda.at(time, Event::Socket(connection, event));
        }
    }

    pub(crate) fn socket_event(&mut self, connection: ConnectionId, event: SocketEvent) {
        let Some(socket) = self.sockets.open.get_mut(&connection) else {
            return;
        };
        if let (Some(unread), SocketEvent::Frame(_) | SocketEvent::Pong) =
            (&mut socket.unread, &event)
        {
            return unread.push(event);
        }
        let (node, gateway) = (socket.node, socket.gateway);
        let event = match event {
            SocketEvent::Connect => return self.accept(connection, node),
            SocketEvent::Frame(frame) => GatewayEvent::Frame {
                connection,
                bytes: frame.into(),
            },
            SocketEvent::Pong => GatewayEvent::Pong { connection },
            SocketEvent::Drained => {
                socket.is_backlogged = false;
                GatewayEvent::Backlogged {
                    connection,
                    backlogged: false,
                }
            }
            SocketEvent::Close => {
                self.sockets.open.remove(&connection);
                GatewayEvent::Closed { connection }
            }
        };
        self.deliver(node, Mail::Gateway(gateway, event));
    }

    pub(crate) fn pause_socket(&mut self, connection: ConnectionId, is_paused: bool) {
        let Some(socket) = self.sockets.open.get_mut(&connection) else {
            return;
        };
        let unread = std::mem::replace(&mut socket.unread, is_paused.then(Vec::new));
        for event in unread.into_iter().flatten() {
            self.socket_event(connection, event);
        }
    }

    fn accept(&mut self, connection: ConnectionId, node: NodeId) {
        if self.life(node).is_none() {
            if self.machine(node).has_power {
                self.close_from_node(connection);
            }
            self.sockets.open.remove(&connection);
            return;
        }
        let player = self.socket(connection).player;
        if self.is_kept_from(player, node) {
            return self.close_from_node(connection);
        }
        let socket = self.socket(connection);
        socket.is_accepted = true;
        let gateway = socket.gateway;

        let world = self.checker.histories[self.players[player].realm]
            .name
            .clone();
        let opened = GatewayEvent::Opened {
            connection,
            world,
            address: super::address_of(player),
            minor: minor_of(player),
        };
        self.deliver(node, Mail::Gateway(gateway, opened));
        self.pass_to_player(connection, PlayerEvent::Opened);
    }

    /// A node whose directory is wrong may make anything of an issued token.
    fn is_kept_from(&self, player: usize, node: NodeId) -> bool {
        let player = &self.players[player];
        self.is_corrupt(node, player.realm) || player.holds.is_some() && self.is_corrupt(node, 0)
    }

    /// A frame leaves a node, and so must show nothing that could still be lost.
    pub(crate) fn send_to_player(
        &mut self,
        node: NodeId,
        connection: ConnectionId,
        frame: Vec<u8>,
    ) -> Checked {
        let now = self.now();
        self.trace.absorb(now, &frame);
        let Some(socket) = self.sockets.open.get_mut(&connection) else {
            return Ok(());
        };
        let (player, opened_at) = (socket.player, socket.opened_at);

        let bad = |problem| {
            Promise::NoBreakdown.broken(format!("node {node} sends a bad frame: {problem}"))
        };
        let (mut rest, mut plain, mut refusal) = (&frame[..], Vec::new(), None);
        if is_compressed(&frame) {
            socket
                .decompressor
                .decompress(&frame, &mut plain)
                .map_err(bad)?;
            rest = &plain;
        }
        while !rest.is_empty() {
            let message = wire::take(&mut rest).map_err(bad)?;
            (self.trace).detail(now, || {
                format!("node {node} to player {player}: {message:?}")
            });
            self.watch_holder((player, opened_at), node, &message)?;
            // Otherwise its client finds out which history has the position.
            if let Some(position) = shown_position(&message)
                && !self.is_broken_off(self.players[player].realm)
            {
                self.watch_exit(
                    node,
                    self.players[player].realm,
                    position,
                    matches!(message, ServerMessage::Reply { .. }),
                )?;
            }
            if let ServerMessage::Closing(error) = message {
                refusal = Some(error);
            }
        }

        self.back_up_if_unread(connection);
        let frame = frame.into();
        self.pass_to_player(connection, |socket| PlayerEvent::Frame(socket, frame));
        if let Some(error) = refusal {
            self.watch_blame(self.players[player].realm, &error)?;
            self.mind_refusal(player, &error);
        }
        Ok(())
    }

    /// A player who is paused reads nothing, and the node soon notices.
    fn back_up_if_unread(&mut self, connection: ConnectionId) {
        let (now, player) = (self.now(), self.socket(connection).player);
        let paused_until = self.players[player].paused_until;
        let socket = self.socket(connection);
        if paused_until <= now || std::mem::replace(&mut socket.is_backlogged, true) {
            return;
        }

        probe::reached("sim: a socket backs up");
        let (node, gateway, backlogged) = (socket.node, socket.gateway, true);
        let event = GatewayEvent::Backlogged {
            connection,
            backlogged,
        };
        self.deliver(node, Mail::Gateway(gateway, event));
        (self.agenda).at(
            paused_until,
            Event::Socket(connection, SocketEvent::Drained),
        );
    }

    pub(crate) fn ping_player(&mut self, connection: ConnectionId) {
        if self.sockets.open.contains_key(&connection) {
            self.pass_to_player(connection, |(socket, _)| PlayerEvent::Pinged(socket));
        }
    }

    pub(crate) fn close_from_node(&mut self, connection: ConnectionId) {
        if self.sockets.open.contains_key(&connection) {
            self.pass_to_player(connection, PlayerEvent::Closed);
            self.sockets.open.remove(&connection);
        }
    }

    /// A node's process has ended.
    pub(crate) fn drop_sockets(&mut self, node: NodeId, ending: Ending) {
        let sockets = self.sockets.open.iter();
        let ours = sockets.filter(|(_, socket)| socket.node == node && socket.is_accepted);
        for connection in ours.map(|(id, _)| *id).collect::<Vec<_>>() {
            match ending {
                Ending::Crash => self.close_from_node(connection),
                Ending::PowerCut => drop(self.sockets.open.remove(&connection)),
            }
        }
    }

    /// Resets the sockets to a copy that has become unreliable.
    pub(crate) fn cut_off_sockets(&mut self, node: NodeId) {
        let is_affected = |socket: &Socket| {
            socket.node == node && socket.is_accepted && self.is_kept_from(socket.player, node)
        };
        let affected = self.sockets.open.iter().filter(|(_, it)| is_affected(it));
        for connection in affected.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.pass_to_player(connection, PlayerEvent::Closed);
            self.socket_event(connection, SocketEvent::Close);
        }
    }

    /// Both ends are told, and whatever was on its way to the node is lost.
    pub(crate) fn reset_socket(&mut self) -> Option<Blow> {
        let connection = self.any_socket()?;
        self.pass_to_player(connection, PlayerEvent::Closed);
        let player = self.socket(connection).player;
        self.socket_event(connection, SocketEvent::Close);
        Blow::sudden([], format!("the socket of player {player} is reset"))
    }

    /// A player gives a socket up, and its node is not told. Returns the player and the node.
    pub(crate) fn forsake_socket(&mut self, after: Duration) -> Option<(usize, NodeId)> {
        let connection = self.any_socket()?;
        let &mut Socket {
            player, link, node, ..
        } = self.socket(connection);
        let closed = PlayerEvent::Closed((connection, link));
        self.agenda.after(after, Event::Player(player, closed));
        Some((player, node))
    }

    /// Neither end is told, and nothing more gets through.
    pub(crate) fn silence_socket(&mut self) -> Option<Blow> {
        let connection = self.any_socket()?;
        let player = self.sockets.open.remove(&connection)?.player;
        Blow::sudden([], format!("the socket of player {player} falls silent"))
    }

    /// When something that a client or its node sends now arrives.
    pub(super) fn client_arrival(&mut self) -> Moment {
        let weather = self.settings.weather;
        self.now()
            + match self.is_calm() {
                true => weather.delay,
                false => weather.roll_delay(&mut self.dice),
            }
    }

    fn pass_to_player(
        &mut self,
        connection: ConnectionId,
        event: impl FnOnce((ConnectionId, LinkId)) -> PlayerEvent,
    ) {
        let (node, now) = (self.socket(connection).node, self.now());
        let wanted = self.client_arrival() + self.network.pass(node, Way::Out, now).since(now);
        let socket = self.socket(connection);
        let (time, player) = (socket.to_player.admit(wanted), socket.player);
        let event = event((connection, socket.link));
        self.agenda.at(time, Event::Player(player, event));
    }

    fn any_socket(&mut self) -> Option<ConnectionId> {
        let accepted = self.sockets.open.iter().filter(|(_, it)| it.is_accepted);
        let connections: Vec<_> = accepted.map(|(id, _)| *id).collect();
        self.dice.pick_any(&connections).copied()
    }

    fn socket(&mut self, connection: ConnectionId) -> &mut Socket {
        let socket = self.sockets.open.get_mut(&connection);
        socket.expect("the socket was looked up")
    }
}

/// The position of the state that a message was read from, if it was.
pub(super) fn shown_position(message: &ServerMessage) -> Option<Position> {
    match message {
        ServerMessage::Welcome(welcome) => Some(welcome.position),
        ServerMessage::Update { position, .. } => Some(*position),
        ServerMessage::Subscribed { result, .. } => Some(result.as_ref().ok()?.position),
        ServerMessage::Rows { result, .. } => Some(result.as_ref().ok()?.position),
        ServerMessage::Reply {
            answer: Answer::Ran(outcome),
            ..
        } => Some(outcome.position),
        _ => None,
    }
}
