//! A change feed goes on only from where this history has been, and a repeat of it adds nothing.

use std::collections::BTreeMap;

use serde_json::{Value as Json, json};

use crate::backups::{backups, with_folder};
use crate::rig::{NODES, Operator, Stage, assert_says, json_lines, wait_until};

/// Writes a note, and returns the feed's last line once it has that.
fn write_and_read(operator: &Operator, stage: &Stage, text: &str) -> Json {
    stage.run("write", json!({"text": text}));
    crate::rig::find("the note in the feed", || {
        let printed = operator.reads(&["changes", "--tables=note"]).ok()?;
        printed
            .lines()
            .last()
            .filter(|it| it.contains(text))?
            .parse()
            .ok()
    })
}

fn resume(operator: &Operator, after: &Json) -> Result<String, String> {
    operator.reads(&["changes", "--after", after.to_string().trim_matches('"')])
}

#[test]
fn a_feed_does_not_skip_to_a_restored_world() {
    let (_folder, operator, stage) = with_folder("mischief");
    let stored = write_and_read(&operator, &stage, "read");
    stage.run("write", json!({"text": "missed"}));
    stage.order("world delete mischief --yes");
    operator.reads(&["restore"]).unwrap();
    let afresh = write_and_read(&operator, &stage, "restored");

    for cursor in ["position", "cursor"] {
        assert_says(
            resume(&operator, &stored[cursor]).unwrap_err(),
            "begin again",
        );
        resume(&operator, &afresh[cursor]).unwrap();
    }
}

#[test]
fn a_feed_does_not_go_on_from_a_position_that_two_histories_have() {
    let (_folder, operator, mut stage) = with_folder("mischief");
    stage.kill_together(&NODES);
    let images = NODES.map(|node| stage.back_up(node).unwrap());
    stage.restart_all(&NODES);
    let stored = write_and_read(&operator, &stage, "given up");

    stage.kill_together(&NODES);
    for node in NODES {
        stage.restore(node, &images[node]).unwrap();
        stage.erase_mark(node).unwrap();
    }
    stage.restart_all(&NODES);
    (0..10).for_each(|_| _ = stage.run("write", json!({"text": "other"})));
    let afresh = write_and_read(&operator, &stage, "newest");

    resume(&operator, &stored["position"]).unwrap_err();
    resume(&operator, &stored["cursor"]).unwrap_err();
    resume(&operator, &afresh["cursor"]).unwrap();
}

#[test]
fn the_opening_reset_shares_no_key_with_the_changes_of_its_position() {
    let folder = tempfile::tempdir().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let (operator, stage) = Operator::with_cluster("mischief", &[place], &["--sleep-after-ms=300"]);
    let position = stage.attempt("write", json!({"text": "only"})).body["position"].take();
    wait_until("a snapshot of that write", || {
        let opening = || json_lines(&mut operator.command(&["changes"])).remove(0);
        backups(&operator).iter().any(|it| it["snapshots"] != 0)
            && opening()["position"].as_u64() >= position.as_u64()
    });

    let mut table = BTreeMap::new();
    for start in [&["--after=0"][..], &[]] {
        let printed = operator
            .reads(&[&["changes", "--tables=note", "--sql"], start].concat())
            .unwrap();
        for row in printed.lines().filter(|it| it.starts_with('(')) {
            let fields = Vec::from_iter(row.split(", "));
            let key = [1, 2].map(|it| fields[it].parse::<u64>().unwrap());
            table.entry(key).or_insert(fields[5].to_owned());
        }
    }

    assert_eq!(
        Vec::from_iter(table.values()),
        ["'reset'", "'insert'", "'reset'", "'insert'"]
    );
}
