//! Promise 1: nothing is answered or shown until it is durable on the primary and one replica.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use mischief::misdeeds::Note;
use mischief::people::Shout;
use reprise_client::{Event, RowChange};
use serde_json::json;

use crate::rig::{NODES, Player, Stage, finish, others, wait_until};

const SECRET: &str = "not yet durable";

#[test]
fn with_both_replicas_flushes_stalled_nothing_is_answered_or_shown() {
    let stage = Stage::with("mischief");
    let players = NODES.map(|node| watcher(&stage, node));
    let replicas = others(stage.leader());

    replicas.iter().for_each(|&it| stage.stall(it).unwrap());
    assert_silent_until(&stage, &players, || {
        stage.unstall(replicas[0]).unwrap();
        wait_until("one replica to be enough", || {
            players.iter().any(is_answered)
        });
        // The player who is bound to the other cannot be served until it is well too.
        stage.unstall(replicas[1]).unwrap();
    });
}

#[test]
fn with_the_primarys_flush_stalled_and_no_one_to_take_over_nothing_is_answered_or_shown() {
    let mut stage = Stage::with("mischief");
    let primary = stage.leader();
    let [survivor, dead] = others(primary);
    let players = [primary, survivor].map(|node| watcher(&stage, node));

    stage.kill(dead).unwrap();
    stage.stall(primary).unwrap();
    assert_silent_until(&stage, &players, || stage.unstall(primary).unwrap());
}

#[test]
fn with_the_primarys_flush_stalled_nothing_is_answered_or_shown_until_another_has_taken_over() {
    let stage = Stage::with("mischief");
    let players = NODES.map(|node| Player::starting_at(&stage, node));
    (players.iter()).for_each(|it| it.watch(&["SELECT * FROM note"]));
    let primary = stage.leader();
    let epoch = stage.copy(primary, "mischief")["epoch"].as_u64();

    stage.stall(primary).unwrap();
    let write = |player: &Player| player.client.call("write", &(SECRET.to_owned(),));
    let calls: Vec<_> = players.iter().map(write).collect();
    let has_taken_over = || {
        let copies = others(primary).map(|node| stage.copy(node, "mischief"));
        (copies.iter()).any(|copy| copy["epoch"].as_u64() > epoch && !copy["primary"].is_null())
    };
    wait_until("another to take over", || {
        let is_shown = |it: &Player| !it.sees::<Note>("note").is_empty() || is_answered(it);
        let was_shown = players.iter().any(is_shown);
        let has_taken_over = has_taken_over();
        assert!(has_taken_over || !was_shown);
        has_taken_over
    });

    let ids = calls.into_iter().map(|call| finish(call).value::<u64>());
    assert_eq!(ids.sum::<Option<u64>>(), Some(1 + 2 + 3));
    stage.unstall(primary).unwrap();
    stage.settle();
}

fn watcher(stage: &Stage, node: usize) -> Player {
    let player = Player::bound_to(stage, node);
    player.watch(&["SELECT * FROM note", "SELECT * FROM shout"]);
    player
}

/// Whether any of the player's calls has been given an outcome.
fn is_answered(player: &Player) -> bool {
    let has_run = |it| matches!(it, Event::Settled { verdict, .. } if verdict.position().is_some());
    player.events().into_iter().any(has_run)
}

/// Makes calls of every kind by every way in, and watches every way out for as long as a node takes
/// to give up on an HTTP call. Then `mend` must let all the players' calls through.
fn assert_silent_until(stage: &Stage, players: &[Player], mend: impl FnOnce()) {
    let shouts: Vec<_> = players
        .iter()
        .map(|it| it.record::<Shout>("shout"))
        .collect();
    let mut calls = Vec::new();
    for player in players {
        for reducer in ["write", "shout", "mutter"] {
            calls.push(player.client.call(reducer, &(SECRET.to_owned(),)));
        }
    }
    let failure = players[0].client.call("write_then_fail", &());

    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let is_over = &is_over;
        for node in stage.running() {
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    assert_shows_nothing(stage, node);
                }
            });
        }
        let callers = stage
            .running()
            .map(|node| scope.spawn(move || call_in_vain(stage, node)));
        let callers: Vec<_> = callers.collect();
        wait_until("the nodes to give up", || {
            callers.iter().all(|it| it.is_finished())
        });
        is_over.store(true, SeqCst);
    });
    for (player, shouts) in players.iter().zip(&shouts) {
        assert!(!is_answered(player));
        assert_eq!(player.sees::<Note>("note"), []);
        assert_eq!(shouts.so_far(), []);
    }

    mend();
    for call in calls {
        let verdict = finish(call);
        assert!(verdict.position().is_some(), "{verdict}");
    }
    assert_eq!(
        finish(failure).to_string(),
        "failed: no, on second thoughts"
    );
    let notes = stage.rows(&format!("SELECT id FROM note WHERE text = '{SECRET}'"));
    assert_eq!(notes.as_array().unwrap().len(), players.len());
    let is_secret = |it: &RowChange<Shout>| matches!(it, RowChange::Event(it) if it.text == SECRET);
    assert!(shouts.iter().all(|it| it.so_far().iter().any(is_secret)));
}

fn call_in_vain(stage: &Stage, node: usize) {
    let arguments = json!({"text": format!("{SECRET}, over HTTP")});
    let response = stage.call(node, "mischief", "write", &arguments, None);
    let response = response.unwrap();
    assert!([503, 504].contains(&response.status), "{response:?}");
}

fn assert_shows_nothing(stage: &Stage, node: usize) {
    let query = b"SELECT * FROM note";
    let paths = [
        ("POST", "sql?freshness=local"),
        ("POST", "sql"),
        ("GET", "logs"),
    ];
    for (method, path) in paths {
        let body = if method == "POST" { &query[..] } else { &[] };
        let path = format!("worlds/mischief/{path}");
        let response = stage.http(node, method, &path, &stage.token, body).unwrap();
        assert!([200, 503, 504].contains(&response.status), "{response:?}");
        assert!(!response.body.to_string().contains(SECRET), "{response:?}");
    }
}
