//! The console, in Chromium. The stories are in `tests/browser`.

use reprise_builder::bundled_module;
use serde_json::json;
use tempfile::TempDir;

use crate::rig::{Crowd, Operator, Player, Stage, assert_says, browse};

#[test]
fn an_operator_sees_the_cluster_its_tables_its_log_and_its_history_and_then_a_node_fail() {
    let folder = TempDir::new().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let (operator, mut stage) = Operator::with_cluster("mischief", &[place], &[]);
    let issued = operator.gets(&["token", "issue", "console", "--worlds", "*", "--write"]);
    let (token, players_token) = (
        issued["token"].as_str().unwrap(),
        Player::starting_at(&stage, 1).token,
    );
    let refusal = stage.http(1, "GET", "worlds/mischief/history", &players_token, &[]);
    assert_says(refusal.unwrap().body, "needs an admin token");
    let (crowd, url) = (Crowd::gather(&stage), stage.urls[0].clone());

    browse(
        "console.js",
        &[&url, token, &players_token],
        |wish| match wish.split_once(' ') {
            Some(("kill", _)) => stage.kill(0).unwrap(),
            Some(("stop", _)) => stage.kill(1).unwrap(),
            Some(("start", _)) => stage.restart(1).unwrap(),
            Some((reducer, text)) => {
                stage.run(reducer, json!({"text": text}));
                stage.wait_for_archive();
            }
            None => panic!("cannot {wish}"),
        },
    );

    crowd.disperse().assert_kept_by(&stage, &[1, 2]);
}

#[test]
fn a_watch_shows_what_a_run_does_and_nothing_outlasts_a_deletion_or_an_outage() {
    let mut stage = Stage::with("gamut");
    for (tag, worth, text) in [(1, 20, "b"), (2, 30, "c"), (3, 10, "a")] {
        stage.run("place", json!({"tag": tag, "zone": 1, "worth": worth}));
        stage.run("label", json!({"tag": tag, "text": text}));
    }
    stage
        .publish("bank", &bundled_module("bank").unwrap())
        .unwrap();
    stage.order("call open first=1 count=150 balance=1 --world=bank");
    let (url, token) = (stage.urls[0].clone(), stage.token.clone());

    let number = |digits: &str| digits.parse::<u32>().unwrap();
    browse("console-queries.js", &[&url, &token], |wish| {
        match wish.split(' ').collect::<Vec<_>>()[..] {
            ["place", tag, zone, worth] => {
                _ = stage.run(
                    "place",
                    json!({"tag": number(tag), "zone": number(zone), "worth": number(worth)}),
                )
            }
            ["label", tag, text] => {
                _ = stage.run("label", json!({"tag": number(tag), "text": text}))
            }
            ["bump"] => _ = stage.run("bump", json!({})),
            ["delete", world] => _ = stage.order(&format!("world delete {world} --yes")),
            ["stop", ..] => stage.kill_together(&[1, 2]),
            ["start", ..] => stage.restart_all(&[1, 2]),
            _ => panic!("cannot {wish}"),
        }
    });
}

#[test]
fn a_token_that_may_only_read_sees_every_page_on_a_phone_and_changes_nothing() {
    let folder = TempDir::new().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let (operator, stage) = Operator::with_cluster("mischief", &[place], &[]);
    stage
        .publish("bank", &bundled_module("bank").unwrap())
        .unwrap();
    stage.order("call open first=1 count=150 balance=1 --world=bank");
    operator
        .reads(&[
            "call",
            "transfer",
            "from=1",
            "to=2",
            "amount=9",
            "--world=bank",
        ])
        .unwrap_err();
    stage.run("write", json!({"text": "as it was"}));
    stage.run("mutter", json!({"text": "a lantern is lost"}));
    stage.wait_for_archive();
    let issued = operator.gets(&["token", "issue", "support", "--worlds", "*"]);

    let token = issued["token"].as_str().unwrap();
    browse("console-phone.js", &[&stage.urls[0], token], |wish| {
        panic!("cannot {wish}")
    });

    assert_eq!(
        json!(stage.rows("SELECT text FROM note")),
        json!([{"text": "as it was"}])
    );
}

#[test]
fn a_change_runs_as_it_was_pasted_and_once_however_often_it_is_sent() {
    let mut stage = Stage::with("bank");
    stage.run("open", json!({"first": 1, "count": 3, "balance": 0}));
    let (url, token) = (stage.urls[0].clone(), stage.token.clone());

    browse("console-changes.js", &[&url, &token], |wish| match wish {
        "count the players" => assert_eq!(
            [0, 1, 2].map(|it| stage.players(it, "bank").unwrap()),
            [0; 3]
        ),
        _ => stage.kill(2).unwrap(),
    });

    assert_eq!(
        stage.rows("SELECT SUM(balance) FROM account")[0]["sum"],
        1103
    );
}
