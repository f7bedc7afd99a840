//! Large calls, views and answers on a narrow link, and a game that stops reading for a while.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use reprise_types::protocol::{ClientMessage, Freshness, ServerMessage, VERSION};
use reprise_types::{RequestId, wire};
use serde_json::json;

use super::player::Player;
use super::values::invention;
use super::views::place;
use crate::rig::{NarrowLink, Socket, Stage};

/// One node, so that a busy machine causes no failover, with this many samples of 50 kB.
fn stage_with(samples: u32, arguments: &[&str]) -> Stage {
    let stage = Stage::of_size(1, "gamut", &["gamut"], arguments);
    let mut sample = invention();
    sample["type"] = json!("x".repeat(50_000));
    for id in 0..samples {
        stage.run("store", json!({"id": id, "sample": sample}));
    }
    stage
}

/// Tells a story to every client at once, each on a link of its own, which it cannot get around.
fn tell(stage: &Stage, link: NarrowLink, patience: &str, story: impl Fn(&mut Player) + Sync) {
    thread::scope(|scope| {
        for mut player in Player::all() {
            let (url, story) = (link.to(&stage.urls[0]), &story);
            scope.spawn(move || {
                if let Some(authority) = &stage.authority {
                    player.ask(&format!("trust {}", authority.display()));
                }
                player.ask("confine");
                player.ask(&format!("connect {url} gamut - {patience}"));
                story(&mut player);
            });
        }
    });
}

/// Runs `story` while a piece keeps changing.
fn while_changing(stage: &Stage, story: impl FnOnce()) {
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            for worth in (0..1500).take_while(|_| !is_over.load(Relaxed)) {
                place(stage, 1, 1, worth);
                thread::sleep(Duration::from_millis(100));
            }
        });
        story();
        is_over.store(true, Relaxed);
    });
}

#[test]
fn the_largest_call_gets_through_the_slowest_link() {
    thread::scope(|scope| {
        for arguments in [&[][..], &["--tls"]] {
            scope.spawn(move || {
                let stage = stage_with(0, arguments);
                tell(&stage, NarrowLink::SLOWEST, "usual", |player| {
                    let answer = player.attempt(&format!("stumble {}", "x".repeat(520_000)));
                    assert!(answer.starts_with("error failed x"), "{answer}");
                });
            });
        }
    });
}

#[test]
fn a_body_that_takes_over_a_minute_to_arrive_is_read() {
    let stage = stage_with(0, &[]);
    let mut stream = TcpStream::connect(stage.urls[0].trim_start_matches("http://")).unwrap();
    let (seconds, each_second) = (65, [b' '; 62_500]);
    let head = format!(
        "POST /v1/worlds/gamut/publish HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\
         Authorization: Bearer {}\r\nContent-Length: {}\r\n\r\n",
        stage.token,
        seconds * each_second.len()
    );
    stream.write_all(head.as_bytes()).unwrap();

    for _ in 0..seconds {
        thread::sleep(Duration::from_secs(1));
        stream.write_all(&each_second).unwrap();
    }

    let answer = std::io::read_to_string(stream).unwrap();
    assert!(
        answer.starts_with("HTTP/1.1 ") && !answer.contains("too long"),
        "{answer}"
    );
}

#[test]
fn a_node_says_unasked_that_a_frame_is_still_arriving() {
    let stage = stage_with(0, &[]);
    let mut socket = Socket::welcomed(&stage, 0);
    socket.send_unframed(&[0x82, 0xfe, 0xff, 0xff, 0, 0, 0, 0]);
    let mut trickle = socket.stream();

    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            for _ in (0..6000).take_while(|_| !is_over.load(Relaxed)) {
                trickle.write_all(&[0]).unwrap();
                thread::sleep(Duration::from_millis(20));
            }
        });
        while !socket.receive().contains(&ServerMessage::Pong) {}
        is_over.store(true, Relaxed);
    });
}

#[test]
fn a_large_frame_comes_in_pieces_if_the_client_asks() {
    let stage = stage_with(1, &[]);
    let stream = TcpStream::connect(stage.urls[0].trim_start_matches("http://")).unwrap();
    let url = "ws://node/v1/worlds/gamut/connect?pieces=true&minor=1";
    let mut socket = tungstenite::client(url, stream).unwrap().0;
    let mut ask = |message: &ClientMessage| {
        socket.send(wire::encode(message).into()).unwrap();
        let mut pieces = Vec::new();
        while pieces.last().is_none_or(|it: &Vec<u8>| it[0] == 126) {
            let message = socket.read().unwrap();
            pieces.extend(message.is_binary().then(|| message.into_data().to_vec()));
        }
        pieces
    };
    ask(&Socket::hello(VERSION, None));

    let pieces = ask(&ClientMessage::Query {
        request: RequestId(1),
        sql: "SELECT * FROM sample".to_owned(),
        freshness: Freshness::Latest,
    });

    assert!(pieces.iter().all(|it| it.len() <= 4097));
    assert_eq!(pieces.last().unwrap()[0], 127);
    let frame = Vec::from_iter(pieces.iter().flat_map(|it| &it[1..]).copied());
    let answer = wire::take(&mut &frame[..]);
    assert!(matches!(
        answer,
        Ok(ServerMessage::Rows { result: Ok(_), .. })
    ));
}

#[test]
fn a_view_that_takes_seconds_to_arrive_is_loaded() {
    thread::scope(|scope| {
        for arguments in [&[][..], &["--tls"]] {
            scope.spawn(move || {
                let stage = stage_with(8, arguments);
                tell(&stage, NarrowLink::SLOWEST, "usual", |player| {
                    player.ask("view samples");
                });
            });
        }
    });
}

#[test]
fn a_node_keeps_a_client_whose_view_takes_half_a_minute_to_arrive() {
    let stage = stage_with(42, &[]);
    (2..400).for_each(|tag| place(&stage, tag, 1, 0));
    let load = |is_deep| {
        let link = NarrowLink {
            is_deep,
            ..NarrowLink::SLOWEST
        };
        tell(&stage, link, "patient", |player| {
            // This much has the node begin to time the client's reading.
            player.ask("view zone:1");
            player.wait_for(1, "update");
            player.ask("subscribe samples");
            player.ask("count");
            assert_eq!(player.reported("disconnected"), [""; 0]);
        });
    };
    while_changing(&stage, || {
        thread::scope(|scope| _ = [false, true].map(|it| scope.spawn(move || load(it))));
    });
}

#[test]
fn large_queries_and_a_large_view_that_are_asked_for_together_are_all_answered() {
    let stage = stage_with(90, &[]);
    let link = NarrowLink {
        bytes_per_second: 4 << 20,
        is_deep: false,
    };
    tell(&stage, link, "patient", |player| {
        player.ask("fetch 4");
        // A player may have four large reads running, so the view is asked for behind the other three.
        player.wait_for(1, "fetched");
        player.ask("view samples");
        assert_eq!(player.wait_for(4, "fetched"), ["90"; 4]);
        assert_eq!(player.reported("disconnected"), [""; 0]);
    });
}

#[test]
fn a_game_that_does_not_pump_stays_connected() {
    let stage = stage_with(0, &[]);
    let mut player = Player::in_csharp();
    player.ask(&format!("connect {} gamut - patient", stage.urls[0]));
    player.ask("view zone:1");
    player.ask("rest");

    // More frames than the client queues, and then longer than a node waits for anything.
    (0..2000).for_each(|worth| place(&stage, 1, 1, worth));
    while_changing(&stage, || thread::sleep(Duration::from_secs(25)));

    player.ask("place 1 1 -1");
    player.comes_to_hold("1/1/-1");
    assert_eq!(player.reported("disconnected"), [""; 0]);
}
