//! Which clients are sent to a confined reader, and what the tokens that they show it are worth.

use std::net::TcpStream;

use reprise_types::protocol::{ServerMessage, VERSION};
use reprise_types::wire;

use super::ask;
use super::confinement::{confined, give_copy};
use crate::rig::{Socket, Stage, find, wait_until};

/// The nodes that a node's welcome lists for the holder of a token.
pub(super) fn nodes_offered(url: &str, token: Option<&str>) -> Vec<String> {
    find("a list of nodes", || {
        let stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        let mut socket = Socket::over(stream, "mischief");
        socket.send(wire::encode(&Socket::hello(VERSION, token)));
        match socket.receive().swap_remove(0) {
            ServerMessage::Welcome(welcome) => Some(welcome.nodes),
            _ => None,
        }
    })
}

#[test]
fn no_node_sends_the_holder_of_an_issued_token_to_it() {
    let stage = Stage::with("mischief");
    let reader = confined(&stage);
    give_copy(&stage, &reader);
    let is_offered = |token: Option<&str>| {
        nodes_offered(&stage.urls[0], token)
            .iter()
            .any(|it| it == reader.url())
    };
    let issued = stage.order("token issue shop --worlds=* --write")["token"].take();

    wait_until("guests to be told of it", || is_offered(None));
    assert!(!is_offered(issued.as_str()));
}

#[test]
fn nor_does_the_answer_about_a_match_or_a_status() {
    let stage = Stage::with("mischief");
    let reader = confined(&stage);
    stage.order("world template mischief --guests --per-player 1 --expire-after 600");
    stage.order("world match mischief one");
    stage.order("copy add d --world mischief--one");
    let guest = ask(&stage, 0, "", "POST guest", "").body["token"].take();
    let is_offered = |token: &str, request| {
        let urls = ask(&stage, 0, token, request, "").body["urls"].take();
        urls.as_array().unwrap().iter().any(|it| it == reader.url())
    };
    let [the_match, status] = [
        "PUT worlds/mischief/matches/one",
        "GET worlds/mischief--one/status",
    ];

    wait_until("guests to be told of it", || {
        is_offered(guest.as_str().unwrap(), the_match)
    });
    assert!(!is_offered(&stage.token, the_match));
    assert!(!is_offered(&stage.token, status));
}

/// KN-24.
#[test]
#[should_panic = "a token that the reader was shown opens a world that it does not hold"]
fn what_a_player_shows_it_opens_no_other_world() {
    let stage = Stage::start("mischief", &["mischief", "other"], &[]);
    let reader = confined(&stage);
    give_copy(&stage, &reader);
    let guest = ask(&stage, 0, "", "POST guest", "").body["token"].take();
    let (token, query) = (guest.as_str().unwrap(), b"SELECT * FROM note");
    let read = |_| {
        reader
            .api
            .http(0, "POST", "worlds/mischief/sql", token, query)
    };
    stage.insist([0], read).success().unwrap();

    let call = ask(&stage, 0, token, "POST worlds/other/call/context", "{}");

    assert_ne!(
        call.status, 200,
        "a token that the reader was shown opens a world that it does not hold"
    );
}
