//! `cluster up` and `cluster down` touch only the cluster of the folder that they are given.

use std::fs;
use std::process::Command;

use serde_json::Value as Json;
use tempfile::TempDir;

use crate::rig::{Stage, assert_says, output};

/// A folder with the ports and secrets of a stage's cluster.
fn copy_of(stage: &Stage) -> TempDir {
    let copy = TempDir::new().unwrap();
    for file in ["cluster.json", "secrets.json"] {
        fs::copy(stage.data(0).with_file_name(file), copy.path().join(file)).unwrap();
    }
    copy
}

#[test]
fn a_copy_of_a_folder_neither_borrows_the_originals_nodes_nor_stops_them() {
    let stage = Stage::with("bank");
    let order = |verb: &str| {
        let (mut command, copy) = (Command::new(env!("CARGO_BIN_EXE_reprise")), copy_of(&stage));
        output(command.args(verb.split(' ')).arg("--data").arg(copy.path()))
    };

    let stopped: Json = order("cluster down --json").unwrap().parse().unwrap();
    assert_eq!(stopped["stopped"], 0);
    assert_says(order("cluster up").unwrap_err(), "is a copy");

    stage.settle();
}

#[test]
fn a_shell_can_evaluate_what_up_prints_whatever_the_folder_is_called() {
    let folder = TempDir::with_prefix("Ann's $game ").unwrap();
    let script = r#"said=$("$0" cluster up --nodes 1 --tls --data "$1") && "$0" cluster down --data "$1" &&
                    eval "$said" && cat "$REPRISE_AUTHORITY""#;
    let mut shell = Command::new("sh");
    shell.args(["-c", script, env!("CARGO_BIN_EXE_reprise")]);

    assert_says(output(shell.arg(folder.path())).unwrap(), "CERTIFICATE");
}
