//! Logs that are damaged, on every node at once or while their node runs.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde_json::json;

use crate::rig::files::files;
use crate::rig::{Crowd, NODES, Stage, assert_says, wait_until};

/// Logs an entry that can be found on disk. It is alone in its frames, and known there to be committed.
pub(crate) fn write_marker(stage: &Stage, number: usize) -> String {
    let marker = format!("the marker with number {number}");
    for text in ["before", &marker, "after"] {
        stage.run("write", json!({"text": text}));
        stage.settle();
    }
    marker
}

pub(crate) fn flip_a_bit_in(stage: &Stage, node: usize, marker: &str) -> PathBuf {
    let find = |path: PathBuf| {
        let bytes = fs::read(&path).unwrap();
        let mut windows = bytes.windows(marker.len());
        Some((windows.position(|it| it == marker.as_bytes())?, path))
    };
    let mut segments = files(stage.data(node), "log-").into_iter();
    let (at, path) = segments.find_map(find).unwrap();
    let file = OpenOptions::new().write(true).open(&path).unwrap();
    (file.write_all_at(&[marker.as_bytes()[0] ^ 1], at as u64)).unwrap();
    path
}

fn cut_power(stage: &mut Stage) {
    stage.kill_together(&NODES);
    for node in NODES {
        stage.erase_mark(node).unwrap();
    }
}

fn assert_all_hold(stage: &Stage, markers: &[String]) {
    for (node, marker) in NODES
        .iter()
        .flat_map(|&node| markers.iter().map(move |it| (node, it)))
    {
        let sql = format!("SELECT text FROM note WHERE text = '{marker}'");
        let rows = stage.rows_from([node], stage.world(), &sql);
        assert_eq!(rows[0], json!({"text": marker}));
    }
}

#[test]
fn a_flipped_bit_in_each_log_and_a_power_cut_lose_nothing() {
    let mut stage = Stage::with("mischief");
    let early = Crowd::gather(&stage).disperse();
    let markers = NODES.map(|node| write_marker(&stage, node));
    let late = Crowd::gather(&stage).disperse();

    cut_power(&mut stage);
    for node in NODES {
        flip_a_bit_in(&stage, node, &markers[node]);
    }
    stage.restart_all(&NODES);

    early.assert_kept(&stage);
    late.assert_kept(&stage);
    assert_all_hold(&stage, &markers);
    for node in NODES {
        let log = stage.log(node).unwrap();
        let line = log
            .lines()
            .find(|line| line.contains("is damaged"))
            .unwrap();
        assert_says(line, "ERROR");
        assert_says(line, "lost committed entries");
    }
}

#[test]
fn an_entry_that_rots_on_all_three_disks_is_written_again_from_memory() {
    let mut stage = Stage::with("mischief");
    let marker = write_marker(&stage, 0);

    let damaged = NODES.map(|node| flip_a_bit_in(&stage, node, &marker));
    wait_until("the scrubs", || damaged.iter().all(|path| !path.exists()));

    cut_power(&mut stage);
    stage.restart_all(&NODES);
    assert_all_hold(&stage, &[marker]);
    for node in NODES {
        assert_says(stage.log(node).unwrap(), "is damaged. Nothing is lost");
    }
}

/// KN-10. The entry rots on every disk while the machines are off, and there is no archive.
#[test]
#[should_panic(expected = "the world waits for an operator")]
fn a_world_goes_on_after_an_entry_is_damaged_on_every_disk() {
    let mut stage = Stage::with("mischief");
    let marker = write_marker(&stage, 0);

    cut_power(&mut stage);
    for node in NODES {
        flip_a_bit_in(&stage, node, &marker);
    }
    stage.restart_all(&NODES);

    wait_until("the world to serve", || {
        let copy = stage.copy(0, stage.world());
        let is_waiting = copy["refusal"].to_string().contains("--accept-loss");
        assert!(!is_waiting, "the world waits for an operator");
        copy["serving"] == true
    });
}
