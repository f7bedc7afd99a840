//! Today's nodes on the data folders and archives that released versions wrote.

#[path = "../old_data/release.rs"]
mod release;

use std::fs;

use reprise_types::Revision;
use serde_json::Value as Json;

use self::release::{Release, WORLD};
use crate::rig::{NODES, Stage, assert_says, run, wait_until};

/// Puts a release's folders and secrets in the place of a new cluster's. Every run of this test has the
/// same cluster id, so the nodes keep no marks, which they would share.
fn start_on(release: &Release) -> Stage {
    let mut stage = Stage::start("bank", &[], &["--no-mark"]);
    stage.kill_together(&NODES);
    for (node, data) in release.data_folders().iter().enumerate() {
        stage.restore(node, data).unwrap();
    }
    let secrets = fs::read(release.path("cluster/secrets.json")).unwrap();
    fs::write(stage.data(0).with_file_name("secrets.json"), &secrets).unwrap();
    let secrets: Json = serde_json::from_slice(&secrets).unwrap();
    stage.set_token(secrets["token"].as_str().unwrap());
    stage.restart_all(&NODES);
    stage
}

/// The rows are as the release left them, keyed calls get their first outcomes, and the timer runs on.
fn assert_whole(stage: &Stage, world: &str, release: &Release) {
    eprintln!("{world} of {}", release.name);
    let retries = release.expected["retries"].as_array().unwrap();
    for retry in retries {
        let (reducer, key) = (retry["reducer"].as_str().unwrap(), retry["key"].as_str());
        let call = |node| stage.call(node, world, reducer, &retry["arguments"], key);
        let answer = stage.insist(NODES, call);
        assert_eq!(answer.status, retry["status"], "{retry}: {answer:?}");
        for field in ["/position", "/error/message"] {
            assert_eq!(answer.body.pointer(field), retry["body"].pointer(field));
        }
        // Before revision 5 a receipt did not keep its value's type, which an upgrade may have changed.
        // Only the last call came after the last upgrade.
        let is_untyped =
            release.expected["revision"].as_u64() < Some(5) && Some(retry) != retries.last();
        if !(is_untyped && answer.body["omitted"].is_string()) {
            assert_eq!(answer.body["value"], retry["body"]["value"], "{retry}");
        }
    }

    let pulses = || {
        let sql = "SELECT * FROM tally WHERE name = 'pulse'";
        stage.rows_from(NODES, world, sql)[0]["count"].as_u64()
    };
    let before = pulses();
    wait_until("the timer", || pulses() > before);

    for (sql, rows) in release.expected["rows"].as_object().unwrap() {
        assert_eq!(&stage.rows_from(NODES, world, sql), rows, "{sql}");
    }
    wait_until("today's revision", || {
        let is_raised = |&node: &usize| stage.copy(node, world)["revision"] == Revision::NEWEST.0;
        NODES.iter().all(is_raised)
    });
}

/// The worlds that slept have their rows, and the message that was held arrives.
fn assert_others_whole(stage: &Stage, release: &Release) {
    for (world, expected) in release.others() {
        let sql = format!("SELECT * FROM {}", expected["table"].as_str().unwrap());
        assert_eq!(stage.rows_from(NODES, world, &sql), expected["rows"]);
    }
    if release.others().any(|(world, _)| world == "west") {
        run(stage.command().args(["outbox", "release", "--world=west"]));
        wait_until("the held message", || {
            stage.rows_from(NODES, "east", "SELECT * FROM route")[0]["received"] == 9
        });
    }
}

#[test]
fn nodes_start_on_each_releases_folders_and_restore_its_archive() {
    for release in Release::all() {
        let stage = start_on(&release);
        assert_whole(&stage, WORLD, &release);
        assert_others_whole(&stage, &release);

        let mut restore = stage.command();
        restore.args(["restore", "--world", WORLD, "--as", "restored", "--archive"]);
        run(restore.arg(release.path("archive")));
        assert_whole(&stage, "restored", &release);
    }
}

#[test]
fn a_restore_says_that_a_releases_archive_does_not_know_its_templates() {
    let is_before_terms = |it: &Release| it.expected["revision"].as_u64() < Some(7);
    for release in Release::all().into_iter().filter(is_before_terms) {
        let mut drill = std::process::Command::new(env!("CARGO_BIN_EXE_reprise"));
        drill.args(["restore", "--world", WORLD, "--dry-run", "--archive"]);

        let done = drill.arg(release.path("archive")).output().unwrap();

        assert_says(String::from_utf8_lossy(&done.stderr), "world template");
    }
}

#[test]
fn an_empty_cluster_gets_every_world_of_each_releases_archive() {
    for release in Release::all() {
        let stage = Stage::start_alone("bank", &[], &[]);
        let archive = release.path("archive");

        let answer = stage.order(&format!("restore --all --archive={}", archive.display()));

        eprintln!("{}: {answer}", release.name);
        for (sql, rows) in release.expected["rows"].as_object().unwrap() {
            assert_eq!(&stage.rows_from([0], WORLD, sql), rows, "{sql}");
        }
        for (world, expected) in release.others() {
            let sql = format!("SELECT * FROM {}", expected["table"].as_str().unwrap());
            assert_eq!(stage.rows_from([0], world, &sql), expected["rows"]);
        }
    }
}
