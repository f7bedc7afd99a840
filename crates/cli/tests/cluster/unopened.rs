//! A restore has replaced a world, and the new one has yet to open. Nothing takes the old one, or the empty one, for it.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use reprise_types::{Position, WorldNonce};
use serde_json::json;

use crate::backups::with_folder;
use crate::restore_routes::{ask, fence, replace_at};
use crate::restore_sequels::life_in;
use crate::rig::{assert_says, wait_until};

#[test]
fn a_world_that_awaits_its_restore_takes_no_order_and_its_feed_waits_for_it() {
    let (folder, operator, stage) = with_folder("mischief");
    let position = Position(
        stage.attempt("write", json!({"text": "kept"})).body["position"]
            .as_u64()
            .unwrap(),
    );
    let nonce = WorldNonce(replace_at(&stage, &fence(&stage), position).unwrap());
    ask(
        &stage,
        "PUT",
        &format!("worlds/mischief?fill={nonce}&position={position}"),
        b"",
    )
    .unwrap();
    let new = life_in(&folder, &stage, "mischief");
    wait_until("the new life's folder", || new.birth().unwrap().is_some());

    wait_until("the order to be refused", || {
        let answer = stage.http(
            0,
            "PUT",
            "worlds/mischief/secrets/key",
            &stage.token,
            b"new",
        );
        let refusal = answer.and_then(|it| it.success()).unwrap_err();
        refusal.to_string().contains("being restored")
    });
    let latest = operator.reads(&["sql", "--at=latest", "SELECT text FROM note"]);
    assert_says(latest.unwrap_err(), "has yet to open");
    wait_until("the old life's log", || {
        let then = ["sql", &format!("--at={position}"), "SELECT text FROM note"];
        operator.reads(&then).is_ok_and(|it| it.contains("kept"))
    });
    let mut feed = operator.command(&["changes", "--tables=note", "--follow"]);
    let mut feed = feed
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut notes = BufReader::new(feed.stderr.take().unwrap()).lines();
    let note = notes.next().unwrap().unwrap();

    operator.reads(&["restore"]).unwrap();
    stage.run("write", json!({"text": "later"}));

    let mut lines = BufReader::new(feed.stdout.take().unwrap()).lines();
    let has_later = note.contains("waiting") && lines.any(|it| it.unwrap().contains("later"));
    feed.kill().and_then(|()| feed.wait()).unwrap();
    assert!(has_later, "{note}");
}
