//! Which world a name means in a folder or an archive, whatever else has had that name.

use reprise_types::input::Restoration;
use reprise_types::wire;
use serde_json::json;
use tempfile::TempDir;

use crate::backups::{backups, with_folder};
use crate::poison::{Poisoning, WORLD};
use crate::rig::files::{edit, files};
use crate::rig::{NODES, Stage, assert_says, find, json_lines, output, wait_until};

const NOTES: &str = "SELECT text FROM note";

#[test]
fn a_folder_does_not_give_one_world_for_another_whose_name_is_its_id() {
    let stage = Stage::with("mischief");
    let id = stage.listed("mischief")["id"].to_string();
    let drill = |name| {
        let mut command = stage.command();
        command.args(["restore", "--dry-run", "--world", name, "--data"]);
        output(command.arg(stage.data(0)))
    };
    wait_until("the folder to have it", || drill("mischief").is_ok());

    assert_eq!(id, "1");
    assert_says(drill(&id).unwrap_err(), "this folder has no world `1`");
}

#[test]
fn nor_does_it_if_its_directory_cannot_be_read() {
    let mut stage = Stage::start("mischief", &["amber"], &["--snapshot-log-bytes=2000"]);
    let mut count = 0;
    wait_until("a snapshot of the directory", || {
        count += 1;
        stage.order(&format!("world create other-{count}"));
        let snapshots = files(stage.data(0), "snapshot-0-");
        (snapshots.iter()).any(|it| it.to_str().unwrap().ends_with(".proven.manifest"))
    });
    stage.kill_together(&NODES);
    for path in files(stage.data(0), "snapshot-0-") {
        edit(&path, |bytes| bytes.fill(0xAA));
    }
    let drill = |name| {
        let mut command = stage.command();
        command.args(["restore", "--dry-run", "--unconfirmed", "--world", name]);
        output(command.arg("--data").arg(stage.data(0)))
    };

    assert_says(drill("1").unwrap_err(), "cannot tell which world `1` is");
    drill("by-id-1").unwrap();
}

#[test]
fn a_restore_that_was_cut_short_before_its_first_step_can_be_run_again() {
    let (folder, operator, stage) = with_folder("mischief");
    stage.run("write", json!({"text": "kept"}));
    stage.order("world delete mischief --yes");
    stage.order("world create mischief");
    let has_leapt = |node| {
        (stage.status(node, "mischief")).is_ok_and(|it| it["position"].as_u64() > Some(1 << 40))
    };
    wait_until("the empty world to run its first input", || {
        NODES.into_iter().all(has_leapt)
    });
    stage.wait_for_archive();
    let lives = folder.path().join("mischief").read_dir().unwrap();
    assert_eq!((lives.count(), backups(&operator).len()), (2, 1));

    operator.reads(&["restore"]).unwrap();

    assert_eq!(stage.rows(NOTES), json!([{"text": "kept"}]));
}

#[test]
fn a_poison_input_in_an_archive_hides_neither_the_state_before_it_nor_any_other_backup() {
    let folder = TempDir::new().unwrap();
    let archive = format!("--archive={}", folder.path().display());
    let flags = [&archive, "--archive-interval=100ms"];
    let mut stage = Stage::sabotaged_with(&[WORLD], &flags, |_| String::new());
    // Only a replay can tell that this was refused.
    let step = Restoration::Rows {
        table: reprise_types::TableId(0),
        rows: Vec::new(),
    };
    let refused = stage.post(0, "restore", &stage.token, &wire::encode(&step));
    assert_eq!(refused.status, 403);
    let poison = json!({"text": "{panic}"});
    let position = stage.attempt("write", poison).success().unwrap()["position"].take();
    stage.wait_for_archive();
    stage.kill_together(&NODES);
    for node in NODES {
        stage.set_variable(node, "REPRISE_SABOTAGE", "panic");
    }
    stage.restart_all(&NODES);
    let poisoning = Poisoning::of(stage, "panic");
    poisoning.rewind(0, &["--accept-loss"]).unwrap();

    let stage = &poisoning.stage;
    let command = |words: &[&str]| {
        let mut command = stage.command();
        (command.args(words).args([&archive, "--world", WORLD])).envs(stage.variables(0));
        command
    };
    let lives = find("the rewound world's life", || {
        let listed = json_lines(&mut command(&["backups"])).remove(0);
        (listed["backups"].as_array().cloned()).filter(|it| it.len() == 2)
    });
    let latest = json_lines(&mut command(&["sql", NOTES, "--at=latest"])).remove(0);
    assert_eq!(latest["rows"], json!([{"text": "before"}]));

    let drill = |life: &serde_json::Value| {
        let life = life["life"].as_str().unwrap();
        output(&mut command(&["restore", "--dry-run", "--life", life])).err()
    };
    let before = position.as_u64().unwrap() - 1;
    let refusal = lives.iter().find_map(drill).unwrap();
    assert_says(refusal, &format!("`--at {before}` gives"));
}
