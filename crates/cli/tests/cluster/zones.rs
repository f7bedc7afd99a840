//! What `reprise node zones` makes of a node that is ready in part, or whose address another has taken.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::thread;

use serde_json::{Value as Json, json};

use crate::poison::{Poisoning, WORLD};
use crate::rig::{Stage, find, wait_until};
use crate::seats::NO_REPAIRS;

/// What a restart would stop, for each zone.
fn would_stop(stage: &Stage) -> Vec<Json> {
    let zones = stage.order("node zones")["zones"].take();
    let zones = zones.as_array().unwrap().iter();
    zones.map(|it| it["would_stop"].clone()).collect()
}

#[test]
fn a_dead_node_is_not_ready_because_another_answers_at_its_address() {
    let mut stage = Stage::fleet(3, &["vale"], &["--zones=3"], NO_REPAIRS);
    wait_until("every zone to be free", || {
        would_stop(&stage) == [json!([]), json!([]), json!([])]
    });

    stage.kill(2).unwrap();
    let address = stage.urls[2].replace("http://", "");
    let successor = find("the address", || TcpListener::bind(&address).ok());
    thread::spawn(move || {
        for mut stream in successor.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            lines.take_while(|it| !it.is_empty()).for_each(drop);
            let body = json!({"node": "successor"}).to_string();
            let head = format!("HTTP/1.1 200 OK\r\nContent-Length: {}", body.len());
            _ = write!(stream, "{head}\r\nConnection: close\r\n\r\n{body}");
        }
    });

    let all = json!(["the directory", "vale"]);
    assert_eq!(would_stop(&stage)[..2], [all.clone(), all]);
}

#[test]
fn a_copy_that_does_not_serve_counts_against_its_own_world_and_no_other() {
    let flags = ["--zones=3"];
    let mut stage = Stage::up("mischief", &[WORLD, "bystander"], &flags);
    for node in 0..3 {
        stage.terminate(node).unwrap();
        stage.set_variable(node, "REPRISE_SABOTAGE", "panic");
        stage.restart(node).unwrap();
    }
    let stage = Poisoning::of(stage, "panic").stage;

    wait_until("only that world to be named", || {
        would_stop(&stage) == [json!([WORLD]), json!([WORLD]), json!([WORLD])]
    });
}
