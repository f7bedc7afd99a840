//! A module may declare how often its players are sent a stream of changes.

use std::thread;
use std::time::{Duration, Instant};

use mischief::people::Shout;
use reprise_builder::bundled_module;
use reprise_types::protocol::{ClientMessage, ServerMessage, Subscribe, delta};
use reprise_types::resources::{SECTION, UPDATES_PER_S};
use reprise_types::{QueryId, RequestId, wire};
use serde_json::json;

use crate::rig::{Player, Socket, Stage};

const SHOUTS: usize = 50;
const SQL: &str = "SELECT * FROM shout";

/// The bytes of a custom section, which may follow any module.
fn declaring(updates_per_s: u32) -> Vec<u8> {
    let declaration = UPDATES_PER_S.declare(updates_per_s);
    let section = [&[SECTION.len() as u8], SECTION.as_bytes(), &declaration].concat();
    [&[0, section.len() as u8], &section[..]].concat()
}

fn watcher(stage: &Stage) -> Socket {
    let mut socket = Socket::welcomed(stage, 0);
    socket.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
        request: RequestId(1),
        add: vec![(QueryId(1), SQL.into())],
        remove: Vec::new(),
        resume_from: None,
    })));
    let is_answer = |it: &_| matches!(it, ServerMessage::Subscribed { result: Ok(_), .. });
    while !socket.receive().iter().any(is_answer) {}
    socket
}

/// How many updates it takes to bring every shout.
fn count_updates(mut socket: Socket) -> u64 {
    let (mut updates, mut shouts) = (0, 0);
    while shouts < SHOUTS {
        for message in socket.receive() {
            if let ServerMessage::Update { delta, .. } = message {
                let sections = delta::sections(&delta).map(|it| it.unwrap().1);
                shouts += sections.flat_map(delta::operations).count();
                updates += 1;
            }
        }
    }
    updates
}

/// A slow machine only raises the bound.
#[test]
fn a_publish_that_declares_a_rate_spaces_a_watchers_updates_and_lets_no_reply_overtake_one() {
    let stage = Stage::alone("mischief");
    let module = [bundled_module("mischief").unwrap(), declaring(1)].concat();
    let file = tempfile::NamedTempFile::with_suffix(".wasm").unwrap();
    std::fs::write(&file, module).unwrap();
    let path = file.path().display();
    stage.order(&format!("publish {path} --world {}", stage.world()));

    let (socket, began_at) = (watcher(&stage), Instant::now());
    let counting = thread::spawn(|| count_updates(socket));
    for _ in 0..SHOUTS {
        stage.run("shout", json!({"text": "often"}));
        thread::sleep(Duration::from_millis(40));
    }
    let (updates, elapsed) = (counting.join().unwrap(), began_at.elapsed());
    // Each second may have a change that follows a quiet gap, and one that has waited.
    let most = 3 * (elapsed.as_secs() + 2);
    assert!(updates <= most, "{updates} updates in {elapsed:?}");

    let caller = Player::bound_to(&stage, 0);
    caller.watch(&[SQL]);
    let heard = caller.record::<Shout>("shout");
    for count in 1..=10 {
        caller.run::<()>("shout", &("mine".to_owned(),));
        assert_eq!(heard.so_far().len(), count);
    }
}
