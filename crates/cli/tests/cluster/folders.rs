//! Data folders that a node must refuse, repair or wait for.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use crate::rig::files::{edit, files, flip_a_bit, length};
use crate::rig::{Crowd, NODES, Newcomer, Stage, assert_says, find, others, output, wait_until};

/// What a node says as it refuses to start. It must leave the log as it was.
fn complaint(stage: &Stage, node: usize) -> String {
    let folder = stage.data(node);
    let contents = || Vec::from_iter(segments(folder).iter().map(|it| fs::read(it).unwrap()));
    let before = contents();
    let output = stage.node_command(node).output().unwrap();
    assert!(!output.status.success());
    assert!(contents() == before, "the log was touched");
    String::from_utf8(output.stderr).unwrap()
}

fn segments(folder: &Path) -> Vec<PathBuf> {
    files(folder, "log-")
}

#[test]
fn two_processes_cannot_share_a_folder() {
    let stage = Stage::with("bank");
    let second = stage.node_command(0).output().unwrap();

    assert!(!second.status.success());
    assert_says(
        String::from_utf8(second.stderr).unwrap(),
        "another process is using it",
    );
    stage.run("open", json!({"first": 1, "count": 2, "balance": 100}));
    stage.settle();
}

#[test]
fn another_nodes_folder_is_refused() {
    let mut stage = Stage::with("bank");
    stage.kill_together(&[0, 1]);
    stage.restore(0, stage.data(1)).unwrap();

    assert_says(complaint(&stage, 0), "belongs to node 2 of cluster");
}

#[test]
fn another_clusters_folder_is_refused() {
    let foreign = tempfile::tempdir().unwrap();
    {
        let mut other = Stage::with("bank");
        other.kill(0).unwrap();
        for segment in segments(other.data(0)) {
            fs::copy(&segment, foreign.path().join(segment.file_name().unwrap())).unwrap();
        }
    }
    let mut stage = Stage::with("bank");
    stage.kill(0).unwrap();
    stage.restore(0, &foreign).unwrap();

    assert_says(complaint(&stage, 0), "belongs to node 1 of cluster");
}

#[test]
fn a_folder_in_a_newer_format_is_refused() {
    let mut stage = Stage::with("bank");
    stage.kill(0).unwrap();
    // The version and the checksum, where `crates/wal/README.md` puts them.
    edit(segments(stage.data(0)).last().unwrap(), |bytes| {
        bytes[8..16].copy_from_slice(&99_u64.to_le_bytes());
        let checksum = xxh3_64(&bytes[..48]);
        bytes[48..56].copy_from_slice(&checksum.to_le_bytes());
    });

    assert_says(complaint(&stage, 0), "format 99");
}

#[test]
fn damage_inside_the_log_is_repaired_from_peers() {
    let mut stage = Stage::with("mischief");
    let tallies = Crowd::gather(&stage).disperse();
    let primary = stage.leader();
    stage.kill(primary).unwrap();
    flip_a_bit(&segments(stage.data(primary))[0]);

    stage.restart(primary).unwrap();

    tallies.assert_kept(&stage);
    assert_says(stage.log(primary).unwrap(), "damaged");
    stage.kill(others(primary)[0]).unwrap();
    Crowd::gather(&stage).disperse();
}

#[test]
fn three_full_disks_refuse_writes_with_a_clear_error_until_there_is_room() {
    refused_until_there_is_room(|_| NODES.to_vec());
}

#[test]
fn two_full_disks_make_the_third_node_refuse_writes_too() {
    refused_until_there_is_room(|primary| others(primary).to_vec());
}

#[test]
fn two_full_disks_give_the_same_error_once_the_primary_has_stepped_down_over_one() {
    let stage = Stage::with("mischief");
    let primary = stage.leader();
    for node in [primary, others(primary)[0]] {
        stage.fill_disk(node).unwrap();
    }
    let pay = |node| stage.call(node, "mischief", "bump", &json!({"name": "rent"}), None);
    wait_until("every copy to stop serving", || {
        _ = pay(primary);
        NODES.map(|node| stage.copy(node, "mischief")["serving"] == false) == [true; 3]
    });

    for node in NODES {
        wait_until("the right refusal", || {
            pay(node).unwrap().body["error"]["code"] == "disk_full"
        });
    }
}

#[test]
fn small_files_that_cannot_be_read_keep_no_node_from_starting() {
    let stage = Stage::with("bank");
    let mut node = Newcomer::join(&stage, "d", &[]);
    node.kill();
    let paths = ["aborts", "node.json"].map(|it| node.folder.path().join("data").join(it));
    let identity = fs::read(&paths[1]).unwrap();
    for path in &paths {
        fs::remove_file(path).unwrap();
        // Its first bytes give `EIO`.
        std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
    }

    node.restart();

    wait_until("the node to be well", || {
        assert_eq!(node.process.try_wait().unwrap(), None, "{}", node.log());
        let health = node.api.http(0, "GET", "health", &stage.token, &[]);
        health.is_ok_and(|it| it.status == 200)
    });
    assert!(paths.iter().all(|it| !it.is_symlink()));
    assert_eq!(fs::read(&paths[1]).unwrap(), identity);
}

fn refused_until_there_is_room(choose: impl FnOnce(usize) -> Vec<usize>) {
    let stage = Stage::with("mischief");
    let tallies = Crowd::gather(&stage).disperse();
    let full = choose(stage.leader());
    full.iter().for_each(|&it| stage.fill_disk(it).unwrap());

    let name = json!({"name": "rent"});
    let pay = |node| stage.call(node, "mischief", "bump", &name, Some("may"));
    for node in NODES {
        let refusal = find("a refusal", || {
            let response = pay(node).unwrap();
            assert!([503, 504].contains(&response.status), "{response:?}");
            (response.body["error"]["code"] == "disk_full").then_some(response.body)
        });
        assert_says(refusal, "disks are full");
    }

    full.iter().for_each(|&it| stage.free_disk(it).unwrap());
    assert_eq!(stage.insist(NODES, pay).body["value"], 1);
    tallies.assert_kept(&stage);
}

#[test]
fn the_primarys_full_disk_stops_no_one() {
    let stage = Stage::with("mischief");
    let crowd = Crowd::gather(&stage);
    let primary = stage.leader();

    stage.fill_disk(primary).unwrap();
    wait_until("the node to say so", || {
        stage.log(primary).unwrap().contains("the disk is full")
    });
    crowd.make_progress();
    stage.free_disk(primary).unwrap();

    crowd.disperse().assert_kept(&stage);
}

#[cfg(target_os = "linux")]
#[test]
fn a_reader_of_a_folder_begins_again_if_a_segment_goes_before_it_is_opened() {
    use std::os::unix::fs::MetadataExt;

    let stage = Stage::with("mischief");
    stage.run("write", json!({"text": "kept"}));
    stage.settle();
    let mut command = stage.command();
    let folder = stage.into_folder();
    command.args([
        "sql",
        "SELECT text FROM note",
        "--world=mischief",
        "--at=latest",
        "--unconfirmed",
        "--data",
    ]);
    command.arg(folder.path());

    // A reader locks each segment that it opens, so it can be held up between its listing and the rest.
    let paths = fs::read_dir(folder.path())
        .unwrap()
        .map(|it| it.unwrap().path());
    let is_spare = |path: &PathBuf| path.to_string_lossy().contains("/log-") && length(path) == 0;
    let spares = Vec::from_iter(paths.filter(is_spare));
    assert!(spares.len() > 1);
    let locks = Vec::from_iter(spares.iter().map(|it| fs::File::open(it).unwrap()));
    locks.iter().for_each(|file| file.lock().unwrap());
    let reader = std::thread::spawn(move || output(&mut command));
    let reached = find("the reader to wait for a segment", || {
        assert!(
            !reader.is_finished(),
            "it has not waited for any of {spares:?}"
        );
        let table = fs::read_to_string("/proc/locks").unwrap();
        locks.iter().position(|file| {
            let inode = format!(":{} ", file.metadata().unwrap().ino());
            (table.lines()).any(|line| line.contains("->") && line.contains(&inode))
        })
    });
    for path in spares.iter().filter(|it| **it != spares[reached]) {
        fs::remove_file(path).unwrap();
    }
    locks.iter().for_each(|file| file.unlock().unwrap());

    assert_says(reader.join().unwrap().unwrap(), "kept");
}
