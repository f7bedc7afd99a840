//! A fork for staging, the live world's players, and the testers whom a studio lets in.

use postgres::NoTls;
use reprise_types::protocol::VERSION;
use reprise_types::{ErrorCode, wire};
use serde_json::json;
use tempfile::TempDir;

use super::{ask, refusal};
use crate::rig::{NODES, Operator, Player, Socket, Stage, assert_says, wait_until};
use crate::seats::NO_REPAIRS;

fn start() -> (TempDir, Operator, Stage) {
    let folder = TempDir::new().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let (operator, stage) = Operator::with_cluster("mischief", &[place], &[]);
    stage.run("write", json!({"text": "live"}));
    (folder, operator, stage)
}

fn query_status(stage: &Stage, node: usize, token: &str, world: &str) -> u16 {
    let request = format!("POST worlds/{world}/sql");
    ask(stage, node, token, &request, "SELECT * FROM note").status
}

#[test]
fn a_fork_lets_in_no_player_of_the_live_world_until_it_is_told_which() {
    let (_folder, operator, stage) = start();
    let [ann, bob] = [0, 1].map(|node| Player::starting_at(&stage, node));

    assert_says(
        operator.reads(&["fork", "--as=staging"]).unwrap(),
        "closed to players",
    );

    for node in NODES {
        let error = refusal(&stage.guest_at(node).token(&ann.token), "staging");
        assert_eq!(error.code, ErrorCode::Forbidden);
        assert_says(error, &ann.identity.to_string());
        for request in [
            "GET worlds/staging/schema",
            "GET worlds/staging/status",
            "POST worlds/staging/call/context",
            "DELETE worlds/staging/closed",
        ] {
            assert_eq!(
                ask(&stage, node, &ann.token, request, "").status,
                403,
                "{request}"
            );
        }
        assert_eq!(query_status(&stage, node, &ann.token, "staging"), 403);
        assert_eq!(query_status(&stage, node, &stage.token, "staging"), 200);
    }
    assert_eq!(
        refusal(&stage.guest_at(0), "staging").code,
        ErrorCode::Forbidden
    );
    let address = stage.urls[0].replace("http://", "");
    let psql = format!("postgres://ann:{}@{address}/staging", ann.token);
    let rows = postgres::Client::connect(&psql, NoTls)
        .and_then(|mut it| it.simple_query("SELECT * FROM note"));
    assert_says(format!("{:?}", rows.unwrap_err()), "closed to players");

    let only_ann = [
        "world",
        "close",
        "staging",
        "--testers",
        &ann.identity.to_string(),
    ];
    operator.reads(&only_ann).unwrap();
    assert_eq!(
        NODES.map(|it| query_status(&stage, it, &ann.token, "staging")),
        [200; 3]
    );
    assert_eq!(query_status(&stage, 0, &bob.token, "staging"), 403);

    operator.reads(&["world", "open", "staging"]).unwrap();
    let [tester, stranger] =
        [&ann, &bob].map(|it| Player::connect(&stage.guest_at(2).token(&it.token), "staging"));

    operator.reads(&only_ann).unwrap();
    wait_until("the stranger to be sent away", || {
        let verdict = stranger.call("context", &());
        format!("{verdict:?}").contains("closed to players")
    });
    assert_eq!(tester.run::<u64>("write", &("staged".to_owned(),)), 2);
}

#[test]
fn a_players_retry_is_answered_from_its_receipt_however_long_an_idle_world_was_closed() {
    let stage = Stage::start_alone(
        "mischief",
        &["mischief", "open"],
        &["--receipt-lifetime-ms=8000"],
    );
    let guest = ask(&stage, 0, "", "POST guest", "").body["token"].take();
    let call = |world: &str| {
        let (path, token) = (
            format!("worlds/{world}/call/context"),
            guest.as_str().unwrap(),
        );
        let answer = stage.insist([0], |node| stage.call_as(node, &path, token, "once"));
        answer.success().unwrap()
    };
    let first = call("mischief");
    ask(&stage, 0, &stage.token, "PUT worlds/mischief/closed", "")
        .success()
        .unwrap();

    // The other world shows when a receipt that had aged would have gone.
    let later = call("open");
    wait_until("a later receipt to go", || call("open") != later);
    let last = call("open");
    wait_until("the next to go", || call("open") != last);
    ask(&stage, 0, &stage.token, "DELETE worlds/mischief/closed", "")
        .success()
        .unwrap();

    assert_eq!(call("mischief"), first);
}

#[test]
fn a_restore_is_open_unless_it_is_of_a_closed_world_and_a_name_is_not_left_closed() {
    let (_folder, operator, stage) = start();
    let guest = Player::starting_at(&stage, 0).token;
    let is_open_after = |command: &str, world| {
        operator.reads(&Vec::from_iter(command.split(' '))).unwrap();
        match query_status(&stage, 1, &guest, world) {
            403 => false,
            status => status == 200 || panic!("{command} leads to {status}"),
        }
    };
    stage.wait_for_archive();

    assert!(is_open_after("restore --as mended", "mended"));
    assert!(!is_open_after("restore --as trial --closed", "trial"));
    assert!(!is_open_after("world close mischief", "mischief"));
    assert!(!is_open_after("restore --as heir", "heir"));
    assert!(is_open_after("restore --as public --open", "public"));

    // Once a world has been deleted, only its archive knows whether it was closed.
    let delete = |world| {
        operator
            .reads(&["world", "delete", world, "--yes"])
            .unwrap()
    };
    delete("mischief");
    assert!(!is_open_after("restore --as ghost", "ghost"));
    assert!(!is_open_after("restore --as twin", "twin"));
    delete("ghost");
    assert!(is_open_after("restore --open", "mischief"));

    assert!(!is_open_after("fork --as staging", "staging"));
    delete("staging");
    assert!(!is_open_after("restore --world staging", "staging"));

    assert!(is_open_after("world open heir", "heir"));
    delete("heir");
    assert!(is_open_after("restore --world heir", "heir"));
}

#[test]
fn a_restore_from_a_data_folder_is_closed_if_the_world_was() {
    let old = Stage::start("mischief", &["staging", "live"], &[]);
    old.order("world close staging");
    ask(&old, 0, &old.token, "GET worlds", "");
    let folder = old.into_folder();
    let stage = Stage::with("mischief");
    let guest = Player::starting_at(&stage, 0).token;

    let statuses = ["staging", "live"].map(|world| {
        stage.order(&format!(
            "restore --world {world} --unconfirmed --data {}",
            folder.path().display()
        ));
        query_status(&stage, 0, &guest, world)
    });

    assert_eq!(statuses, [403, 200]);
}

#[test]
fn a_node_that_missed_the_closure_and_has_no_directory_hears_of_it_from_a_peer() {
    let mut stage = Stage::fleet(6, &["mischief"], &[], NO_REPAIRS);
    let voters = stage.voters("mischief");
    let others = Vec::from_iter((0..6).filter(|node| !voters.contains(node)));
    assert!(others[1] < 3, "the world is on {voters:?}");
    let late = *voters.iter().max().unwrap();
    let peers = Vec::from_iter(voters.into_iter().filter(|&it| it != late));
    let guest = Player::starting_at(&stage, late).token;
    // So that the node has noted on its disk that it is to have the world.
    stage.order("world create other");
    assert_eq!(query_status(&stage, late, &guest, "mischief"), 200);

    stage.kill(late).unwrap();
    stage.order("world close mischief");
    for &node in &peers {
        ask(&stage, node, &stage.token, "GET worlds", "");
    }
    stage.kill_together(&others);
    stage.restart(late).unwrap();

    let read = |stage: &Stage| {
        let path = "worlds/mischief/sql?freshness=local";
        let answer = stage.http(late, "POST", path, &guest, b"SELECT * FROM note");
        answer.unwrap().body.to_string()
    };
    wait_until("the node to be told", || {
        read(&stage).contains("closed to players")
    });
    let mut socket = Socket::open(&stage, late);
    socket.send(wire::encode(&Socket::hello(VERSION, Some(&guest))));
    assert_eq!(socket.last_words().code, ErrorCode::Unavailable);

    stage.kill_together(&peers);
    wait_until("the copy to have another trouble", || {
        let status = stage.status(late, "mischief");
        status.is_ok_and(|it| {
            it["refusal"]
                .as_str()
                .is_some_and(|it| !it.contains("closed"))
        })
    });
    assert_says(read(&stage), "closed to players");
}
