//! What a revoked token gets from a node that has not heard, or before the node has asked.

use std::thread;

use postgres::error::SqlState;
use postgres::{Client, NoTls};
use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, Freshness, ServerMessage, VERSION};
use reprise_types::{ErrorCode, RequestId, wire};
use serde_json::json;
use tempfile::TempDir;

use super::ask;
use super::compilers::{Compiler, unseen_module};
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

fn welcomed(stage: &Stage, node: usize, token: &str) -> Option<Socket> {
    let mut socket = Socket::open(stage, node);
    socket.send(wire::encode(&ClientMessage::Hello {
        version: VERSION,
        token: Some(token.to_owned()),
        claim: Claim::Open {
            nonce: rand::random(),
        },
        attachment: 1,
    }));
    matches!(socket.receive()[..], [ServerMessage::Welcome(_)]).then_some(socket)
}

#[test]
fn a_node_that_has_not_heard_shows_no_status_history_or_metrics() {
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
    ask(&stage, 2, &stage.token, "GET worlds/mischief/status", "")
        .success()
        .unwrap();

    let paths = [
        "worlds/mischief/status",
        "worlds/mischief/history",
        "metrics",
    ];
    let unchecked = paths.map(|path| stage.http(2, "GET", path, &token, b"").unwrap());
    assert_eq!(unchecked.map(|it| it.status), [503; 3]);
    stage.restart_all(&[0, 1]);
    let checked = [1, 0, 2].map(|it| ask(&stage, 2, &token, &format!("GET {}", paths[it]), ""));
    assert_eq!(checked.map(|it| it.status), [401; 3]);
}

#[test]
fn a_node_that_is_alone_shows_its_metrics_for_its_own_secret_and_for_no_issued_token() {
    let secret = "the-secret-of-the-scraper";
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("{secret}\n")).unwrap();
    let flag = format!("--metrics-token-file={}", file.path().display());
    let mut stage = Stage::start("mischief", &["mischief"], &[&flag]);
    let token = issue(&stage);
    assert_eq!(
        ask(&stage, 2, secret, "GET worlds/mischief/status", "").status,
        401
    );
    assert_eq!(ask(&stage, 2, &secret[1..], "GET metrics", "").status, 401);
    find("the metrics", || stage.metrics(2, &token).ok());

    stage.kill_together(&[0, 1]);

    for good in [secret, &stage.token] {
        assert_says(stage.metrics(2, good).unwrap(), "reprise_world_serving");
    }
    let refusal = stage.http(2, "GET", "metrics", &token, b"").unwrap();
    assert_eq!(refusal.status, 503);
    assert_says(refusal.body, "--metrics-token-file");
    wait_until("the node to say why it does not serve", || {
        let status = ask(&stage, 2, &stage.token, "GET worlds/mischief/status", "");
        status.success().unwrap()["refusal"].is_string()
    });
}

#[test]
fn a_node_that_was_paused_throughout_answers_nothing_on_its_socket() {
    let stage = Stage::with("mischief");
    let token = issue(&stage);
    let mut socket = find("a welcome", || welcomed(&stage, 2, &token));

    stage.pause(2).unwrap();
    // So that the revocation is not waiting for it in a socket.
    wait_until("the others to give it up", || {
        let nodes = ask(&stage, 0, &stage.token, "GET nodes", "").body;
        nodes["nodes"][2]["up"] == false
    });
    revoke(&stage);
    socket.send(wire::encode(&ClientMessage::Ping));
    socket.send(wire::encode(&ClientMessage::Query {
        request: RequestId(1),
        sql: "SELECT * FROM banned".into(),
        freshness: Freshness::Local,
    }));
    stage.resume(2).unwrap();

    loop {
        let said = socket.receive();
        let is_answer =
            |it: &ServerMessage| matches!(it, ServerMessage::Pong | ServerMessage::Rows { .. });
        assert!(!said.iter().any(is_answer), "{said:?}");
        if let Some(ServerMessage::Closing(_)) = said.last() {
            break;
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_request_that_it_has_under_way_is_ended() {
    let (stage, mut tries) = (Stage::with("mischief"), 0_u8);
    let answer = find("a publish that the revocation cuts short", || {
        tries += 1;
        let (api, token) = (stage.at(stage.urls.clone()), issue(&stage));
        let module = unseen_module(tries);
        let path = "worlds/mischief/publish";
        let publish = thread::spawn(move || api.http(0, "POST", path, &token, &module));
        // The upgrade waits a while for each copy to compile it.
        let mut compiler = None;
        while compiler.is_none() && !publish.is_finished() {
            compiler = Compiler::stop_one_of(stage.pid(1).unwrap());
        }
        revoke(&stage);
        let answer = publish.join().unwrap().ok()?;
        (compiler.is_some() && answer.status == 504).then_some(answer)
    });
    assert_says(answer.body, "it may have run");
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
        let mut socket = welcomed(&stage, voters[2], &token)?;
        socket.answer_pings(2).is_ok().then_some(socket)
    });
    stage.kill_together(&others);

    let closing = socket.answer_pings(6).unwrap_err();
    assert_eq!(closing.code, ErrorCode::Unavailable);
}

#[test]
fn its_open_cursor_stops_giving_rows() {
    let stage = Stage::alone("bank");
    stage.run("open", json!({"first": 1, "count": 50, "balance": 1}));
    let address = stage.urls[0].trim_start_matches("http://");
    let url = format!("postgres://anyone:{}@{address}/bank", issue(&stage));
    let mut client = find("a connection", || Client::connect(&url, NoTls).ok());
    let mut transaction = client.transaction().unwrap();
    let portal = find("a cursor", || {
        transaction.bind("SELECT id FROM account", &[]).ok()
    });

    revoke(&stage);

    let refusal = transaction.query_portal(&portal, 1).unwrap_err();
    let refusal = refusal.as_db_error().unwrap();
    if *refusal.code() != SqlState::CANNOT_CONNECT_NOW {
        assert_says(refusal.message(), "revoked");
    }
}
