//! The connections, against an independent WebSocket client on loopback.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use reprise_node::{ConnectionId, GatewayEvent, WaitingWrites};
use reprise_types::limits::MAX_CLIENT_FRAME_BYTES;
use reprise_types::{Bytes, ErrorCode};
use tungstenite::protocol::Role;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::{Message, WebSocket};

use super::{Connections, Upgraded};
use crate::runtime::reactor::Reactor;

const ID: ConnectionId = ConnectionId(1);

struct Server {
    reactor: Reactor<()>,
    connections: Connections,
    news: std::collections::VecDeque<GatewayEvent>,
}

impl Server {
    fn next(&mut self) -> GatewayEvent {
        loop {
            self.news.extend(self.connections.news());
            // How many of these come depends on how the bytes are split up.
            (self.news).retain(|it| {
                !matches!(
                    it,
                    GatewayEvent::Heard { .. } | GatewayEvent::Draining { .. }
                )
            });
            if let Some(event) = self.news.pop_front() {
                return event;
            }
            let (deadline, mut ready) = (self.connections.deadline(), Vec::new());
            (self.reactor.wait(deadline, &mut ready, &mut Vec::new())).unwrap();
            self.connections.serve(ready.into_iter());
        }
    }

    fn next_frame(&mut self) -> Bytes {
        match self.next() {
            GatewayEvent::Frame { bytes, .. } => bytes,
            _ => panic!("expected a frame"),
        }
    }

    fn next_backlog(&mut self) -> bool {
        match self.next() {
            GatewayEvent::Backlogged { backlogged, .. } => backlogged,
            _ => panic!("expected news of a backlog"),
        }
    }
}

fn connect() -> (Server, WebSocket<TcpStream>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let stream = listener.accept().unwrap().0;
    stream.set_nonblocking(true).unwrap();

    let mut server = Server {
        reactor: Reactor::new().unwrap(),
        connections: Connections::new(Arc::default()),
        news: Default::default(),
    };
    let upgraded = Upgraded {
        stream,
        tls: None,
        world: "bank".to_owned(),
        wants_pieces: false,
        minor: 0,
        early: Bytes::new(),
        seat: crate::front::http::Seats::new(
            Arc::new(WaitingWrites::new(1)),
            1,
            &Default::default(),
        )
        .take(
            "world",
            Arc::new(tokio::sync::RwLock::new(()))
                .try_read_owned()
                .unwrap(),
            Arc::new(crate::front::address_limiter::Visit::unlimited()),
        )
        .1,
    };
    server.connections.add(upgraded, &server.reactor);
    assert!(matches!(server.next(), GatewayEvent::Opened { .. }));
    let client = WebSocket::from_raw_socket(client, Role::Client, None);
    (server, client)
}

#[test]
fn a_paused_socket_is_not_read_until_it_is_unpaused() {
    let (mut server, mut client) = connect();
    server.connections.pause(ID);
    client.send(Message::binary(vec![7])).unwrap();

    let mut has_arrived = false;
    while !has_arrived {
        let mut ready = Vec::new();
        (server.reactor.wait(None, &mut ready, &mut Vec::new())).unwrap();
        has_arrived = ready.iter().any(|it| it.can_read);
        server.connections.serve(ready.into_iter());
    }
    assert!(server.connections.deadline().is_none());

    server.connections.unpause(ID);
    assert_eq!(server.next_frame(), [7][..]);
}

#[test]
fn a_fragmented_message_is_joined_and_a_ping_inside_it_is_answered() {
    let (mut server, mut client) = connect();
    let part = |text, kind, last| Message::Frame(Frame::message(text, OpCode::Data(kind), last));
    client.send(part("gat", Data::Binary, false)).unwrap();
    client.send(Message::Ping("there?".into())).unwrap();
    client.send(part("her", Data::Continue, true)).unwrap();

    assert_eq!(server.next_frame(), "gather");
    assert_eq!(client.read().unwrap(), Message::Pong("there?".into()));
}

#[test]
fn a_pong_that_does_not_repeat_the_last_ping_is_not_reported() {
    let (mut server, mut client) = connect();
    server.connections.ping(ID);
    client.send(Message::Pong(Default::default())).unwrap();
    client.close(None).unwrap();
    assert!(matches!(server.next(), GatewayEvent::Closed { .. }));
}

#[test]
fn a_client_that_has_read_up_to_a_ping_is_reported() {
    let (mut server, mut client) = connect();
    server.connections.ping(ID);
    assert!(client.read().unwrap().is_ping());
    client.flush().unwrap();
    assert!(matches!(server.next(), GatewayEvent::Pong { .. }));
}

#[test]
fn all_that_a_client_sent_arrives_before_its_close() {
    let (mut server, mut client) = connect();
    let largest = Bytes::from_iter((0..MAX_CLIENT_FRAME_BYTES).map(|at| (at % 251) as u8));
    let messages = ["hello".into(), largest, "goodbye".into()];
    let sent = messages.clone().map(Message::Binary);
    thread::spawn(move || sent.map(|message| client.send(message).unwrap()));

    assert!([(); 3].map(|()| server.next_frame()) == messages);
    assert!(matches!(server.next(), GatewayEvent::Closed { .. }));
}

#[test]
fn a_client_that_breaks_the_rules_is_told_why() {
    let huge = [&[0x82, 0xff][..], &[0x7f; 12]].concat();
    let (unmasked, text) = (vec![0x82, 1, 0], vec![0x81, 0x80, 0, 0, 0, 0]);
    for (bytes, code) in [
        (huge, ErrorCode::TooLarge),
        (unmasked, ErrorCode::Malformed),
        (text, ErrorCode::Malformed),
    ] {
        let (mut server, mut client) = connect();
        client.get_mut().write_all(&bytes).unwrap();
        let event = server.next();
        assert!(matches!(event, GatewayEvent::Violation { error, .. } if error.code == code));

        server.connections.send(ID, b"why".to_vec().into(), false);
        server.connections.close(ID);
        assert_eq!(client.read().unwrap(), Message::binary("why"));
        assert!(client.read().unwrap().is_close());
    }
}

#[test]
fn a_slow_reader_is_reported_and_loses_nothing() {
    let (mut server, mut client) = connect();
    let large = vec![7; 12 << 20];
    server.connections.send(ID, large.clone().into(), false);
    server.connections.send(ID, b"after".to_vec().into(), false);
    assert!(server.next_backlog());

    let reader = thread::spawn(move || ([(); 2].map(|()| client.read().unwrap()), client));
    assert!(!server.next_backlog());
    assert!(reader.join().unwrap().0 == [Message::binary(large), Message::binary("after")]);
}

#[test]
fn a_ping_that_rides_on_a_write_comes_after_its_message_and_is_answered() {
    let (mut server, mut client) = connect();
    server.connections.send(ID, vec![7].into(), true);

    assert_eq!(client.read().unwrap(), Message::binary(vec![7]));
    assert!(client.read().unwrap().is_ping());
    client.flush().unwrap();
    assert!(matches!(server.next(), GatewayEvent::Pong { .. }));
}
