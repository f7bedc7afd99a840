//! What a revoked token gets from a node that has not heard, or before the node has asked.

use postgres::error::SqlState;
use postgres::{Client, NoTls};
use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, ServerMessage, VERSION};
use reprise_types::{ErrorCode, wire};
use serde_json::json;
use tempfile::TempDir;

use super::ask;
use crate::rig::{Operator, Socket, Stage, assert_says, find, output, wait_until};

fn issue(stage: &Stage) -> String {
    let arguments = ["token", "issue", "intern", "--worlds=*", "--write"];
    let printed = output(stage.command().args(arguments));
    printed.unwrap().trim().to_owned()
}

fn revoke(stage: &Stage) {
    find("the revocation", || {
        output(stage.command().args(["token", "revoke", "intern"])).ok()
    });
}

#[test]
fn a_node_that_has_not_heard_shows_no_history() {
    let folder = TempDir::new().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let (_, mut stage) = Operator::with_cluster("mischief", &[place], &[]);
    let token = issue(&stage);
    stage.run("shout", json!({"text": "secret"}));
    stage.wait_for_archive();
    wait_until("the history", || {
        ask(&stage, 2, &token, "GET worlds/mischief/history", "").status == 200
    });
    // So that the node has noted on its disk that the token's issue is committed.
    ask(&stage, 2, &stage.token, "PUT worlds/other", "")
        .success()
        .unwrap();

    stage.kill(2).unwrap();
    revoke(&stage);
    stage.kill_together(&[0, 1]);
    stage.restart(2).unwrap();
    ask(&stage, 2, &token, "GET worlds/mischief/status", "")
        .success()
        .unwrap();

    let history = stage.http(2, "GET", "worlds/mischief/history", &token, b"");
    assert_eq!(history.unwrap().status, 503);
    stage.restart_all(&[0, 1]);
    let history = ask(&stage, 2, &token, "GET worlds/mischief/history", "");
    assert_eq!(history.status, 401);
}

#[test]
fn its_body_is_not_looked_at() {
    let stage = Stage::with("mischief");
    let token = issue(&stage);
    let nonsense = "\u{7f}".repeat(100_000);
    let statuses = || {
        ["restore", "import/score", "call/shout"].map(|path| {
            let request = format!("POST worlds/mischief/{path}");
            ask(&stage, 1, &token, &request, &nonsense).status
        })
    };
    assert_eq!(statuses(), [400; 3]);

    revoke(&stage);

    assert_eq!(statuses(), [401; 3]);
}

#[test]
fn its_socket_lasts_only_while_the_node_can_ask_the_directory() {
    let mut stage = Stage::fleet(6, &["mischief"], &[], 3_600_000);
    let (token, voters) = (issue(&stage), stage.voters("mischief"));
    let others = Vec::from_iter((0..3).filter(|node| !voters.contains(node)));
    assert!(others.len() >= 2, "the world is on {voters:?}");

    // It is pinged every six seconds, so by the second ping its first lease is over.
    let mut socket = find("a socket that lasts", || {
        let mut socket = Socket::open(&stage, voters[2]);
        socket.send(wire::encode(&ClientMessage::Hello {
            version: VERSION,
            token: Some(token.clone()),
            claim: Claim::Open {
                nonce: rand::random(),
            },
            attachment: 1,
        }));
        let is_welcome = matches!(socket.receive()[..], [ServerMessage::Welcome(_)]);
        (is_welcome && socket.answer_pings(2).is_ok()).then_some(socket)
    });
    stage.kill_together(&others);

    let closing = socket.answer_pings(6).unwrap_err();
    assert_eq!(closing.code, ErrorCode::Unavailable);
}

#[test]
fn its_open_cursor_stops_giving_rows() {
    let stage = Stage::with("bank");
    stage.run("open", json!({"first": 1, "count": 50, "balance": 1}));
    let address = stage.urls[0].trim_start_matches("http://");
    let url = format!("postgres://anyone:{}@{address}/bank", issue(&stage));
    let mut client = find("a connection", || Client::connect(&url, NoTls).ok());
    let mut transaction = client.transaction().unwrap();
    let portal = find("a cursor", || {
        transaction.bind("SELECT id FROM account", &[]).ok()
    });

    revoke(&stage);
    std::thread::sleep(std::time::Duration::from_secs(1));

    let refusal = transaction.query_portal(&portal, 1).unwrap_err();
    let refusal = refusal.as_db_error().unwrap();
    if *refusal.code() != SqlState::CANNOT_CONNECT_NOW {
        assert_says(refusal.message(), "revoked");
    }
}
