//! Connections that take something from a node, and then do nothing.

use std::io::{Read, Write};
use std::net::TcpStream;

use postgres::error::SqlState;
use postgres::{Client, NoTls};
use reprise_types::{Revision, Type};
use serde_json::json;

use super::amplification::{publish_list_of, wide_struct};
use super::{ask, giving_module, guest};
use crate::rig::{Stage, find, wait_until};

#[test]
fn one_player_cannot_take_every_place_for_postgres() {
    let stage = Stage::alone("mischief");
    let address = stage.urls[0].trim_start_matches("http://");
    let connect = |token: &str| {
        let url = format!("postgres://anyone:{token}@{address}/mischief");
        find("an answer", || match Client::connect(&url, NoTls) {
            Err(error) if error.code() == Some(&SqlState::CANNOT_CONNECT_NOW) => None,
            result => Some(result.ok()),
        })
    };
    let glutton = guest(&stage);

    let mut held = Vec::from_iter(std::iter::from_fn(|| connect(&glutton)));

    assert!(connect(&guest(&stage)).is_some());
    held.pop().unwrap();
    find("the place to be free again", || connect(&glutton));
}

#[test]
#[cfg(target_os = "linux")]
fn an_answer_that_is_never_read_is_dropped_with_its_connection() {
    let mut stage = Stage::start_alone("mischief", &[], &[]);
    let studio = publish_list_of(&mut stage, wide_struct());
    // Some 30 MB as JSON, which is far more than the sockets hold.
    let row = json!({"id": 1, "list": vec![json!({}); 500]}).to_string();
    let imported = stage.post(0, "import/thing", &studio, row.as_bytes());
    imported.success().unwrap();
    let (player, sql) = (guest(&stage), "SELECT * FROM thing");

    let mut stream = TcpStream::connect(stage.urls[0].trim_start_matches("http://")).unwrap();
    let request = format!(
        "POST /v1/worlds/odd/sql?freshness=local HTTP/1.1\r\nHost: node\r\n\
         Authorization: Bearer {player}\r\nContent-Length: {}\r\n\r\n{sql}",
        sql.len()
    );
    stream.write_all(request.as_bytes()).unwrap();
    let mut status = [0; 12];
    stream.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");

    wait_until("the node to hang up", || stream.write_all(b"\n").is_err());
}

#[test]
fn a_player_whose_receipts_take_much_room_is_throttled_alone() {
    let stage = Stage::start_alone("mischief", &[], &[]);
    let owner = |request, body: &[u8]| ask(&stage, &stage.token, request, body).success().unwrap();
    owner("POST worlds/odd/publish", &giving_module(Type::U8));
    owner("PUT worlds/odd/quota?bytes=2000000", b"");
    wait_until("the newest rules", || {
        stage.copy(0, "odd")["revision"] == Revision::NEWEST.0
    });
    let give = |player: &str| {
        let key = rand::random::<u128>().to_string();
        (stage.call_as(0, "worlds/odd/call/give", player, &key)).unwrap()
    };
    let glutton = guest(&stage);

    // A seventeenth of 128 MiB holds 122 of them.
    let mut ran = 0;
    wait_until("the refusal", || {
        let answer = give(&glutton);
        ran += usize::from(answer.status == 200);
        answer.status == 429 && answer.body.to_string().contains("receipts")
    });

    assert!((1..=122).contains(&ran), "{ran} ran");
    let other = guest(&stage);
    wait_until("another player's call", || give(&other).status == 200);
}
