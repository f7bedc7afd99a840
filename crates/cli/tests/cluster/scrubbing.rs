//! Damage to a snapshot that lies idle, on a node that goes on running.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::json;

use crate::rig::files::files;
use crate::rig::{NODES, Stage, repository, run, wait_until};

const JUNK: u8 = 0xAA;
const EAGER: &[&str] = &["--snapshot-log-bytes=20000", "--snapshot-scrub-ms=200"];

fn snapshot_files(stage: &Stage, ending: &str) -> Vec<PathBuf> {
    let mut paths = files(stage.data(0), "snapshot-1-");
    paths.retain(|path| path.to_str().unwrap().ends_with(ending));
    paths
}

/// In place, and to no effect if the node has just removed the file.
fn spoil(path: &Path) {
    if let Ok(file) = OpenOptions::new().write(true).open(path) {
        let length = file.metadata().unwrap().len() as usize;
        file.write_all_at(&vec![JUNK; length], 0).unwrap();
    }
}

fn is_replaced_without_a_restart_or_a_write(ending: &str) {
    let mut stage = Stage::start("mischief", &["amber"], EAGER);
    stage.run("write", json!({"text": "kept"}));
    wait_until("a proven snapshot", || {
        !snapshot_files(&stage, ".proven.manifest").is_empty()
    });
    stage.settle();

    let complaint = format!("{ending} is damaged");
    wait_until("a scrub to find the damage", || {
        let is_found = stage.log(0).unwrap().contains(&complaint);
        if !is_found {
            snapshot_files(&stage, ending)
                .iter()
                .for_each(|it| spoil(it));
        }
        is_found
    });
    wait_until("the folder to be sound again", || {
        let is_sound = |path| fs::read(path).is_ok_and(|it| it.iter().any(|byte| *byte != JUNK));
        snapshot_files(&stage, "").into_iter().all(is_sound)
            && !snapshot_files(&stage, ".proven.manifest").is_empty()
    });

    stage.kill_together(&NODES);
    assert!(stage.verify(0).1);
}

#[test]
fn a_damaged_pack_is_found_and_replaced() {
    is_replaced_without_a_restart_or_a_write(".pack");
}

#[test]
fn a_damaged_manifest_is_found_and_replaced() {
    is_replaced_without_a_restart_or_a_write(".manifest");
}

#[test]
#[cfg(target_os = "linux")]
fn a_snapshot_outlasts_a_spell_of_failed_reads() {
    let scratch = tempfile::tempdir().unwrap();
    let [shim, spell] = ["shim.so", "spell"].map(|it| scratch.path().join(it));
    let source = repository("crates/cli/tests/cluster/rig/failing_reads.c");
    run(Command::new("cc")
        .args(["-shared", "-fPIC", "-o"])
        .args([&shim, &source]));

    let mut stage = Stage::start("mischief", &["amber"], EAGER);
    stage.run("write", json!({"text": "kept"}));
    wait_until("a proven snapshot", || {
        !snapshot_files(&stage, ".proven.manifest").is_empty()
    });
    stage.kill(0).unwrap();
    stage.set_variable(0, "LD_PRELOAD", shim.to_str().unwrap());
    stage.set_variable(0, "FAILING_READS", spell.to_str().unwrap());
    stage.restart(0).unwrap();
    stage.wait_to_serve(0);
    stage.settle();

    fs::write(&spell, "").unwrap();
    // The scrub fails, then a new snapshot, and then the folder is tidied before the next attempt.
    wait_until("three failures", || {
        stage.log(0).unwrap().matches("cannot be read").count() >= 3
    });
    stage.kill_together(&NODES);
    fs::remove_file(&spell).unwrap();
    assert!(!snapshot_files(&stage, ".proven.manifest").is_empty());
    assert!(stage.verify(0).1);
}
