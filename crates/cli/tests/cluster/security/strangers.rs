//! Someone who has not signed in, and wants to use a node up or to pass for one.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::thread;

use reprise_types::protocol::{ClientMessage, VERSION};
use reprise_types::wire;

use super::confinement::{key_in, read_json};
use crate::rig::{Newcomer, Player, Socket, Stage, assert_says, connect_from, wait_until};

/// More than a node's hello, and less than that and its proof.
const HELLO_BYTES: usize = 64;

/// Only the address that the rig itself uses is trusted.
fn guarded(limit: &str) -> Stage {
    Stage::start(
        "mischief",
        &["mischief"],
        &["--trusted-networks=127.0.0.1/32", limit],
    )
}

/// The status of the answer, or `None` if the node hangs up.
fn status(mut stream: &TcpStream, request: &str, headers: &str) -> Option<u16> {
    write!(stream, "{request} HTTP/1.1\r\nHost: node\r\n{headers}\r\n").ok()?;
    let lines = BufReader::new(stream).lines().map_while(Result::ok);
    let head: Vec<_> = lines.take_while(|line| !line.starts_with('{')).collect();
    head.first()?.split(' ').nth(1)?.parse().ok()
}

#[test]
fn one_address_has_only_so_many_connections_of_either_kind() {
    let stage = guarded("--connections-per-address=4");
    let knock = |host| status(&connect_from(host, &stage.urls[0]), "POST /v1/guest", "");

    let idle = [(); 2].map(|()| connect_from(2, &stage.urls[0]));
    (idle.iter()).for_each(|mut stream| stream.write_all(b"GET").unwrap());
    let sockets = [(); 2].map(|()| {
        let stream = connect_from(2, &stage.urls[0]);
        let mut socket = Socket::over(stream, stage.world());
        socket.send(wire::encode(&Socket::hello(VERSION, None)));
        socket
    });
    assert_eq!([knock(2), knock(3)], [None, Some(200)]);

    drop((idle, sockets));
    wait_until("room for another", || knock(2) == Some(200));
}

#[test]
fn headers_are_taken_up_to_their_limit_and_no_further() {
    let stage = guarded("--connections-per-address=100");
    let knock = |bytes| {
        let mut stream = connect_from(1, &stage.urls[0]);
        let filler = "x".repeat(bytes);
        let request = format!("GET /v1/health HTTP/1.1\r\nHost: node\r\nX: {filler}\r\n\r\n");
        // The node may hang up before it has read all of it.
        stream.write_all(request.as_bytes()).ok()?;
        let line = BufReader::new(stream).lines().next()?.ok()?;
        line.split(' ').nth(1)?.parse::<u16>().ok()
    };

    wait_until("headers that just fit", || knock(65_400) == Some(200));
    for bytes in [65_536, 70_000, 100_000] {
        assert!(matches!(knock(bytes), None | Some(431)), "{bytes}");
    }
}

#[test]
fn one_address_gets_only_so_many_guests_and_guesses() {
    let stage = guarded("--arrivals-per-second=1");
    let guess = "Authorization: Bearer guess\r\n";
    for (host, request, headers, usual) in [
        (2, "POST /v1/guest", "", 200),
        (3, "GET /v1/nodes", guess, 401),
    ] {
        let stream = connect_from(host, &stage.urls[0]);
        let statuses = [(); 50].map(|()| status(&stream, request, headers).unwrap());
        assert_eq!(statuses[0], usual);
        assert!(
            statuses.iter().filter(|it| **it == 429).count() > 25,
            "{statuses:?}"
        );
    }

    let knocks = [(); 50].map(|()| status(&connect_from(4, &stage.urls[0]), "GET /", ""));
    assert!(knocks.iter().filter(|it| it.is_none()).count() > 25);
    Player::bound_to(&stage, 0).catch_up();
}

#[test]
fn a_request_that_a_node_passes_on_counts_against_its_client_and_not_against_the_node() {
    // The nodes' own address is trusted, and the one that passes requests on has a limit that is out of reach.
    let stage = guarded("--arrivals-per-second=1");
    let flags = [
        "--reader",
        "--trusted-networks=127.0.0.1/32",
        "--arrivals-per-second=100000",
    ];
    let entrance = Newcomer::join(&stage, "d", &flags);
    let webhook = "POST /v1/worlds/mischief/webhooks/paid";
    let made_up = "Cookie: reprise-client=~0\r\n";
    let deliver = |host| status(&connect_from(host, entrance.url()), webhook, made_up);
    wait_until("a request to be passed on", || deliver(1) == Some(404));

    wait_until("the stranger to be throttled", || deliver(2) == Some(429));

    wait_until("another to be answered", || deliver(3) == Some(404));
}

#[test]
fn a_nodes_word_for_its_client_holds_whatever_a_proxy_says_of_the_address() {
    let stage = guarded("--arrivals-per-second=1");
    let secrets = read_json(&stage.data(0).with_file_name("secrets.json"));
    let webhook = "POST /v1/worlds/mischief/webhooks/paid";

    for (client, hops) in [
        ("127.0.0.2", "127.0.0.2, 127.0.0.1"),
        ("127.0.0.3", "127.0.0.1"),
    ] {
        let proof = blake3::keyed_hash(
            &key_in(&secrets["secret"]),
            format!("forwarded{client}").as_bytes(),
        );
        let headers =
            format!("X-Forwarded-For: {hops}\r\nCookie: a=b; reprise-client={client}~{proof}\r\n");

        // The node's own address is trusted, so only the client's can be throttled.
        wait_until("the client to be throttled", || {
            status(&connect_from(1, &stage.urls[0]), webhook, &headers) == Some(429)
        });
    }
}

#[test]
fn strangers_who_announce_large_bodies_take_no_room_from_a_player() {
    let stage = Stage::alone("mischief");
    let token = Player::starting_at(&stage, 0).token;
    let _strangers = [(); 64].map(|()| {
        let mut stream = connect_from(1, &stage.urls[0]);
        let request = "POST /v1/worlds/mischief/call/write HTTP/1.1\r\nContent-Length: 2000000";
        write!(stream, "{request}\r\nExpect: 100-continue\r\n\r\n").unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    });

    let body = " ".repeat(2_000_000);
    let answer = stage.http(
        0,
        "POST",
        "worlds/mischief/call/context",
        &token,
        body.as_bytes(),
    );
    let answer = answer.unwrap().body.to_string();
    assert!(!answer.contains("large requests"), "{answer}");
}

#[test]
fn a_websocket_must_sign_in_first_briefly_and_soon() {
    let stage = Stage::alone("mischief");
    let silent = Socket::open(&stage, 0);
    let last_words = |abuse: &dyn Fn(&mut Socket)| {
        let mut socket = Socket::open(&stage, 0);
        abuse(&mut socket);
        socket.last_words()
    };

    let (large, empty) = (vec![0; 17 << 10], [0x82, 0x80, 0, 0, 0, 0].repeat(3000));
    assert_says(
        last_words(&|it| it.send(large.clone())),
        "first 16384 bytes",
    );
    assert_says(
        last_words(&|it| it.send_unframed(&empty)),
        "first 16384 bytes",
    );
    assert_says(
        last_words(&|it| it.send(wire::encode(&ClientMessage::Ping))),
        "say hello",
    );
    assert_says(silent.last_words(), "took too long");
}

#[test]
fn a_tls_handshake_that_never_ends_is_cut_off_on_either_port() {
    let stage = Stage::secure("bank");
    let ports = [
        stage.urls[0].clone(),
        format!("http://{}", stage.peer_address(0)),
    ];
    for mut stream in ports.map(|url| connect_from(1, &url)) {
        stream.write_all(&[0x16, 3, 1, 2, 0, 1]).unwrap();
        assert_eq!(stream.read(&mut [0]).unwrap(), 0);
    }
}

/// Each node proves itself to whoever dials it. So a stranger dials two, and has each answer the
/// other's challenge.
#[test]
fn a_stranger_cannot_pass_for_a_node_by_relaying_its_proof() {
    let stage = Stage::with("bank");
    let [a, b] = [0, 1].map(|node| TcpStream::connect(stage.peer_address(node)).unwrap());
    let relay = |mut from: &TcpStream, mut to: &TcpStream| {
        let (mut buffer, mut heard) = ([0; 256], 0);
        while let Ok(length @ 1..) = from.read(&mut buffer)
            && heard < HELLO_BYTES
        {
            heard += length;
            _ = to.write_all(&buffer[..length]);
        }
        assert!(heard < HELLO_BYTES, "a node said more than hello");
    };
    thread::scope(|scope| {
        scope.spawn(|| relay(&a, &b));
        relay(&b, &a);
    });
}
