//! Projects that `reprise new` made, built side by side and from a clone.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::json;
use tempfile::TempDir;

use crate::rig::{Stage, assert_says, output, run};

const REPRISE: &str = env!("CARGO_BIN_EXE_reprise");

/// Makes a project with one more reducer, which returns the word.
fn new_project(folder: &Path, word: &str) {
    run(Command::new(REPRISE).arg("new").arg(folder));
    let rules = folder.join("src/lib.rs");
    let motto =
        format!("#[reducer] pub fn motto(_: &mut Tx) -> Result<String> {{ Ok({word:?}.into()) }}");
    fs::write(&rules, fs::read_to_string(&rules).unwrap() + &motto).unwrap();
}

#[test]
fn projects_that_share_a_target_folder_each_build_and_publish_their_own_code() {
    let home = TempDir::new().unwrap();
    // Even their packages have one name, and both are older than either's build.
    new_project(&home.path().join("ours/meadow"), "ours");
    new_project(&home.path().join("theirs/meadow"), "theirs");
    let in_home = |mut command: Command, words: &str| {
        command.current_dir(&home).args(words.split(' '));
        run(command.env("CARGO_TARGET_DIR", home.path().join("target")));
    };
    in_home(
        Command::new(REPRISE),
        "build ours/meadow --out out/ours.wasm",
    );
    in_home(
        Command::new(REPRISE),
        "build theirs/meadow --out theirs.wasm",
    );

    let stage = Stage::start_alone("bank", &[], &[]);
    for (module, world, motto) in [
        ("ours/meadow", "first", "ours"),
        ("theirs/meadow", "second", "theirs"),
        ("out/ours.wasm", "third", "ours"),
        ("theirs.wasm", "fourth", "theirs"),
    ] {
        in_home(
            stage.command(),
            &format!("publish {module} --world {world}"),
        );
        let call = |node| stage.call(node, world, "motto", &json!({}), None);
        assert_eq!(stage.insist([0], call).success().unwrap()["value"], motto);
    }
}

#[test]
fn a_fresh_clone_of_a_new_project_is_checked_by_cargo_and_played_by_the_simulator() {
    let home = TempDir::new().unwrap();
    let in_folder = |folder: &str, program: &str, words: &str| {
        let mut command = Command::new(program);
        command.current_dir(home.path().join(folder));
        run(command
            .env_remove("CARGO_TARGET_DIR")
            .args(words.split(' ')));
    };
    in_folder("", REPRISE, "new meadow");
    fs::write(home.path().join("meadow/.reprise/dev.json"), "a token").unwrap();
    in_folder("meadow", "git", "init --quiet");
    in_folder("meadow", "git", "add .");
    in_folder(
        "meadow",
        "git",
        "-c user.name=Ann -c user.email=ann@example.com commit -m Begin",
    );
    in_folder("", "git", "clone meadow clone");
    assert!(!home.path().join("clone/.reprise/dev.json").exists());

    in_folder("clone", "cargo", "check");

    // A project from before the SDK was committed has none.
    fs::remove_dir_all(home.path().join("clone/.reprise")).unwrap();
    in_folder("clone", REPRISE, "sim --module . --seed 1");
}

#[test]
fn a_projects_file_cannot_choose_an_archive() {
    let home = TempDir::new().unwrap();
    fs::create_dir(home.path().join(".reprise")).unwrap();
    let planted = json!({"REPRISE_ARCHIVE": home.path()}).to_string();
    fs::write(home.path().join(".reprise/dev.json"), planted).unwrap();

    let mut list = Command::new(REPRISE);
    let listed = output(list.args(["backups"]).current_dir(&home));

    assert_says(listed.unwrap_err(), "--archive");
}

#[test]
fn a_copy_of_a_running_project_does_not_reach_the_originals_world() {
    let (copy, original) = (TempDir::new().unwrap(), crate::rig::Stage::alone("bank"));
    fs::create_dir(copy.path().join(".reprise")).unwrap();
    let copied = json!({
        "REPRISE_URL": original.urls[0], "REPRISE_TOKEN": original.token, "REPRISE_WORLD": "bank", "project": "/games/first",
    });
    fs::write(copy.path().join(".reprise/dev.json"), copied.to_string()).unwrap();

    let mut sql = Command::new(REPRISE);
    let said = output(sql.args(["sql", "DELETE FROM account"]).current_dir(&copy));

    assert_says(said.unwrap_err(), "--url");
}
