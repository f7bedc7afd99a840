//! Networks on loopback, taking turns on one thread.

use std::net::SocketAddr;
use std::time::Duration;

use reprise_node::ReplicatorEvent;
use reprise_types::{ClusterId, NodeId};

use super::{Credentials, Network};
use crate::limits;
use crate::runtime::reactor::Reactor;
use crate::runtime::{clock, socket};

const FIRST: NodeId = NodeId(1);
const SECOND: NodeId = NodeId(2);

struct End {
    network: Network,
    address: SocketAddr,
    messages: Vec<Vec<u8>>,
    closed: Vec<NodeId>,
    /// How often a part of a message has come.
    parts: usize,
}

impl End {
    fn new(node: NodeId, secret: u8, first: Option<&End>) -> Self {
        Self::proving(node, ([secret; 32], false), first)
    }

    fn proving(node: NodeId, (secret, is_confined): ([u8; 32], bool), first: Option<&End>) -> Self {
        let listener = socket::listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let credentials = Credentials {
            cluster: ClusterId(1),
            node,
            secret,
            other_secret: None,
            is_confined,
            tls: None,
        };
        let address = listener.local_addr().unwrap();
        let mut network = Network::new(Reactor::new().unwrap(), listener, credentials).unwrap();
        network.dial(Vec::from_iter(
            first.map(|it| (FIRST, it.address.to_string())),
        ));
        Self {
            address,
            network,
            messages: Vec::new(),
            closed: Vec::new(),
            parts: 0,
        }
    }

    fn turn(&mut self) {
        let (soon, mut events) = (clock::steady() + Duration::from_micros(200), Vec::new());
        self.network.flush();
        let deadline = self.network.deadline().min(soon);
        self.network.wait(Some(deadline), &mut events).unwrap();
        self.network.read(&mut events);
        for event in events {
            match event {
                ReplicatorEvent::Peer(message) => self.messages.push(message),
                ReplicatorEvent::PeerClosed(node) => self.closed.push(node),
                ReplicatorEvent::PeerSending(_) => self.parts += 1,
                _ => unreachable!("nothing posts mail"),
            }
        }
    }
}

fn until_heard(first: &mut End, second: &mut End, message: &[u8]) {
    while !second.messages.iter().any(|heard| heard == message) {
        first.network.queue(SECOND, message);
        first.turn();
        second.turn();
    }
}

fn connected_pair() -> (End, End) {
    let mut first = End::new(FIRST, 0, None);
    let mut second = End::new(SECOND, 0, Some(&first));
    until_heard(&mut first, &mut second, b"hello");
    (first, second)
}

#[test]
fn messages_of_any_size_arrive_whole_and_in_order() {
    let (mut first, mut second) = connected_pair();
    let sent = [1, 20 << 20, 70_000, 3].map(|length| vec![length as u8; length]);
    sent.iter().for_each(|it| second.network.queue(FIRST, it));
    while first.messages.len() < sent.len() {
        second.turn();
        first.turn();
    }
    assert!(first.messages == sent);
}

#[test]
fn a_long_message_is_a_sign_of_life_before_it_is_whole_and_waits_for_its_reader() {
    let (mut first, mut second) = connected_pair();
    let long = vec![7; 8 * limits::LEAST_LINK_WINDOW_BYTES];
    second.network.queue(FIRST, &long);
    (0..10).for_each(|_| second.turn());
    while first.parts == 0 {
        first.turn();
    }
    (0..10).for_each(|_| first.turn());
    assert!(first.messages.is_empty());
}

#[test]
fn two_ends_that_both_have_much_to_send_do_not_wait_for_each_other() {
    let (mut first, mut second) = connected_pair();
    let long = vec![7; 4 << 20];
    first.network.queue(SECOND, &long);
    second.network.queue(FIRST, &long);
    while !first.messages.contains(&long) || !second.messages.contains(&long) {
        first.turn();
        second.turn();
        assert!(first.closed.is_empty());
    }
}

#[test]
fn a_peer_that_exits_is_reported_and_may_return() {
    let (mut first, second) = connected_pair();
    drop(second);
    while first.closed.is_empty() {
        first.turn();
    }
    assert_eq!(first.closed, [SECOND]);

    let mut second = End::new(SECOND, 0, Some(&first));
    until_heard(&mut first, &mut second, b"welcome back");
}

#[test]
fn the_lower_id_dials_a_peer_that_does_not_know_it_is_wanted_even_by_name() {
    let (mut first, mut second) = (End::new(FIRST, 0, None), End::new(SECOND, 0, None));
    let name = format!("127.1:{}", second.address.port());
    first.network.dial(vec![(SECOND, name)]);
    until_heard(&mut first, &mut second, b"hello");
}

#[test]
fn two_nodes_that_dial_each_other_at_once_keep_the_same_link() {
    let mut first = End::new(FIRST, 0, None);
    let mut second = End::new(SECOND, 0, Some(&first));
    (first.network).dial(vec![(SECOND, second.address.to_string())]);
    let deferred_until = clock::steady() + limits::DIAL_DEFERENCE * 2;
    while clock::steady() < deferred_until {
        first.turn();
    }
    until_heard(&mut first, &mut second, b"hello");
    until_heard(&mut first, &mut second, b"still here");
}

#[test]
fn a_silent_link_is_replaced() {
    let (mut first, mut second) = connected_pair();
    while second.closed.is_empty() {
        second.turn();
    }
    until_heard(&mut first, &mut second, b"still here");
}

#[test]
fn a_node_without_the_secret_hears_nothing() {
    let mut first = End::new(FIRST, 0, None);
    let mut stranger = End::new(SECOND, 1, Some(&first));
    while !first.network.last_complaint.contains("secret") {
        first.network.queue(SECOND, b"private");
        stranger.network.queue(FIRST, b"forged");
        first.turn();
        stranger.turn();
    }
    assert!(first.messages.is_empty() && stranger.messages.is_empty());
}

#[test]
fn a_readers_key_proves_no_other_reader_and_no_node_with_the_secret() {
    let key = reprise_auth::link_key(&[0; 32], SECOND);
    for (node, is_confined) in [(SECOND, false), (NodeId(3), true)] {
        let mut first = End::new(FIRST, 0, None);
        let mut thief = End::proving(node, (key, is_confined), Some(&first));
        while !first.network.last_complaint.contains("secret") {
            first.network.queue(node, b"private");
            first.turn();
            thief.turn();
            assert!(thief.messages.is_empty());
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_flood_of_strangers_gets_few_handshakes_and_does_not_keep_a_peer_from_returning() {
    use std::io::Read;

    use socket2::{Domain, Socket, Type};

    let (mut first, second) = connected_pair();
    drop(second);
    let is_greeted = |first: &mut End| {
        let stranger = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        (stranger.bind(&SocketAddr::from(([127, 0, 0, 2], 0)).into())).unwrap();
        stranger.connect(&first.address.into()).unwrap();
        stranger.set_nonblocking(true).unwrap();
        loop {
            first.turn();
            if let Ok(bytes) = (&stranger).read(&mut [0]) {
                return bytes > 0;
            }
        }
    };

    let began = clock::steady();
    let greeted = (0..2000).filter(|_| is_greeted(&mut first)).count();

    let earned = (clock::steady().since(began)).div_duration_f64(limits::STRANGER_INTERVAL);
    assert!(
        greeted <= limits::STRANGER_BURST as usize + earned as usize + 1,
        "{greeted}"
    );
    let mut second = End::new(SECOND, 0, Some(&first));
    while !second.messages.iter().any(|it| it == b"welcome back") {
        is_greeted(&mut first);
        first.network.queue(SECOND, b"welcome back");
        second.turn();
    }
}
