//! The console, in Chromium. The story is in `tests/browser/console.js`.

use serde_json::json;
use tempfile::TempDir;

use crate::rig::{Crowd, Operator, Player, assert_says, browse};

#[test]
fn an_operator_sees_the_cluster_its_tables_its_log_and_its_history_and_then_a_node_fail() {
    let folder = TempDir::new().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let (operator, mut stage) = Operator::with_cluster("mischief", &[place], &[]);
    let issued = operator.gets(&["token", "issue", "console", "--worlds", "*"]);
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
            Some((reducer, text)) => {
                stage.run(reducer, json!({"text": text}));
                stage.wait_for_archive();
            }
            None => panic!("cannot {wish}"),
        },
    );

    crowd.disperse().assert_kept_by(&stage, &[1, 2]);
}
