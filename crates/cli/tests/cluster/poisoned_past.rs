//! Looking into the past of a world that has met a poison input.

use reprise_builder::bundled_module;
use serde_json::json;
use tempfile::TempDir;

use crate::poison::{Poisoning, WORLD};
use crate::rig::{NODES, Stage, assert_says, output, wait_until};

fn archived(fault: &str) -> (TempDir, Stage) {
    let folder = TempDir::new().unwrap();
    let archive = format!("--archive={}", folder.path().display());
    let flags = [&archive, "--archive-interval=100ms"];
    (
        folder,
        Stage::sabotaged_with(&[WORLD], &flags, |_| fault.to_owned()),
    )
}

/// Runs a command that reads the archive, with a binary that has this fault.
fn read(stage: &Stage, folder: &TempDir, fault: &str, words: &[&str]) -> Result<String, String> {
    let mut command = stage.command();
    command.args(words).args(["--world", WORLD, "--archive"]);
    output(command.arg(folder.path()).env("REPRISE_SABOTAGE", fault))
}

/// Two timers go off in one tick. Returns the position of the first.
fn ring_twice(stage: &Stage, second: u64) -> u64 {
    let alarm = |id| json!({"id": id, "due": 0, "every": null, "fails": false}).to_string();
    let (path, alarms) = (
        format!("worlds/{WORLD}/import/alarm"),
        [1, second].map(alarm).join("\n"),
    );
    let import = |node| stage.http(node, "POST", &path, &stage.token, alarms.as_bytes());
    let imported = stage.insist([0], import).success().unwrap();
    wait_until("both to ring", || {
        stage.rows("SELECT alarm FROM ring")[1].is_object()
    });
    stage.wait_for_archive();
    imported["position"].as_u64().unwrap() + 1
}

fn module(scratch: &TempDir) -> String {
    let path = scratch.path().join("mischief.wasm");
    std::fs::write(&path, bundled_module("mischief").unwrap()).unwrap();
    path.display().to_string()
}

#[test]
fn a_page_of_history_that_meets_an_abort_leaves_its_node_running() {
    let (_folder, mut stage) = archived("");
    let poison = stage.attempt("write", json!({"text": "{abort}"}));
    let before = poison.success().unwrap()["position"].as_u64().unwrap() - 1;
    stage.wait_for_archive();
    stage.kill_together(&NODES);
    for node in NODES {
        stage.set_variable(node, "REPRISE_SABOTAGE", "abort");
        stage.launch(node, &[]).unwrap();
    }
    let mut stage = Poisoning::of(stage, "abort").stage;
    let page = |query: &str| {
        let path = format!("worlds/{WORLD}/history{query}");
        stage.http(0, "GET", &path, &stage.token, b"").unwrap()
    };
    wait_until("a page", || page(&format!("?to={before}")).status == 200);

    assert_says(page("").body.to_string(), "the replay failed");
    assert!(!stage.has_died(0).unwrap());
}

#[test]
fn every_command_names_an_input_that_only_its_own_binary_cannot_run_and_gives_what_came_before() {
    let (folder, stage) = archived("");
    ring_twice(&stage, u64::from_be_bytes(*b"\0{panic}"));
    let rung = ["sql", "SELECT alarm FROM ring", "--json", "--at"];
    let at = |point: &str| read(&stage, &folder, "panic", &[&rung[..], &[point]].concat());
    let refusal = read(&stage, &folder, "panic", &["restore", "--dry-run"]).unwrap_err();
    let (_, advice) = refusal.split_once("`--at ").unwrap();
    let (before, _) = advice.split_once('`').unwrap();
    // Only then is there a verdict to run on to.
    wait_until("the copies' hashes", || {
        stage.run("write", json!({"text": "later"}));
        let drill = read(
            &stage,
            &folder,
            "",
            &["restore", "--dry-run", "--at", before],
        );
        drill.unwrap().contains(&format!("hashes through {before}"))
    });

    assert_says(at(before).unwrap(), r#""rows":[{"alarm":1}]"#);
    let scratch = TempDir::new().unwrap();
    let search = ["bisect", "--until", "SELECT * FROM note WHERE id = 0"];
    let replay = ["replay", "--module", &module(&scratch)];
    for words in [&["history"][..], &["history", "--from=1"], &search, &replay] {
        let refusal = read(&stage, &folder, "panic", words).unwrap_err();
        assert_says(refusal, &format!("`--to {before}` gives"));
    }
}

#[test]
fn a_worlds_own_module_replays_the_same_to_the_middle_of_a_tick_and_through_a_pause() {
    let (folder, stage) = archived("panic");
    let scratch = TempDir::new().unwrap();
    let module = module(&scratch);
    let replay = |stage: &Stage, to: &str| {
        let words = ["replay", "--expect-same", "--module", &module, "--to", to];
        read(stage, &folder, "", &words).unwrap()
    };
    let first = ring_twice(&stage, 2);
    replay(&stage, &first.to_string());

    let poisoning = Poisoning::of(stage, "panic");
    poisoning.rewind(0, &[]).unwrap();
    poisoning.assert_paused_with(&["before"]);
    poisoning.stage.wait_for_archive();

    assert_says(
        replay(&poisoning.stage, "latest"),
        "Replayed 1 transaction,",
    );
}
