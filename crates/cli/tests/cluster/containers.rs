//! What supervisors and schedulers do to a node.

use std::net::TcpStream;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use crate::proxies::Running;
use crate::rig::{Crowd, PATIENCE, Stage, others, repository, run, wait_until};

#[test]
fn a_hangup_does_no_harm() {
    let mut stage = Stage::with("mischief");
    let (primary, crowd) = (stage.leader(), Crowd::gather(&stage));
    let signal = format!("kill -HUP {}", stage.pid(primary).unwrap());
    assert!(
        Command::new("sh")
            .args(["-c", &signal])
            .status()
            .unwrap()
            .success()
    );

    crowd.make_progress();
    assert!(!stage.has_died(primary).unwrap());
    crowd.disperse().assert_kept(&stage);
}

#[test]
fn the_directory_follows_a_node_to_another_peer_address() {
    const D: usize = 3;
    let mut stage = Stage::fleet(4, &[], &[], 3_600_000);
    let address = reprise_harness::free_address().unwrap().to_string();
    stage.terminate(D).unwrap();

    let usual = stage.node_command(D);
    let arguments = usual.get_args().map(|it| {
        it.to_str()
            .unwrap()
            .replace(stage.peer_address(D), &address)
    });
    let moved = Running(
        Command::new(usual.get_program())
            .args(arguments)
            .spawn()
            .unwrap(),
    );
    wait_until("the new address to be listed", || {
        stage.nodes()[D]["peer"] == address
    });
    TcpStream::connect(&address).unwrap();
    drop(moved);
}

/// Each pause is too short for a time-out, as under a quota of processor time.
#[test]
fn a_primary_that_runs_for_a_fifth_of_the_time_hands_over() {
    let stage = Stage::with("mischief");
    let (crowd, primary) = (Crowd::gather(&stage), stage.leader());
    let is_over = AtomicBool::new(false);
    let heir = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                stage.pause(primary).unwrap();
                sleep(Duration::from_millis(40));
                stage.resume(primary).unwrap();
                sleep(Duration::from_millis(10));
            }
        });
        let leads = |node: &usize| {
            stage
                .status(*node, stage.world())
                .is_ok_and(|it| it["role"] == "primary")
        };
        let heir = reprise_harness::wait_for("a hand-over", PATIENCE, || {
            others(primary).into_iter().find(leads)
        });
        is_over.store(true, Ordering::Relaxed);
        heir
    });

    heir.unwrap();
    crowd.make_progress();
    crowd.disperse().assert_kept(&stage);
}

fn rehearse(scene: &str) {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let module = reprise_builder::bundled_module("mischief").unwrap();
    std::fs::write(folder.path().join("game.wasm"), module).unwrap();
    // The mock of S3 has brought a library for YAML.
    let mut command = Command::new("unshare");
    command.args([
        "--map-root-user",
        "--net",
        "--mount",
        "--pid",
        "--kill-child",
        "--mount-proc",
    ]);
    command.arg(std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("../s3/bin/python"));
    command.arg("-B").arg(repository("tests/deploy/scenes.py"));
    run(command
        .args([scene, env!("CARGO_BIN_EXE_reprise")])
        .current_dir(&folder));
}

#[test]
fn the_shipped_stateful_set_is_founded_updated_evicted_and_rescheduled() {
    rehearse("stateful_set");
}

#[test]
fn nodes_with_bare_peer_addresses_move_in_turn_and_all_at_once() {
    rehearse("bare_addresses");
}

#[test]
fn nodes_run_and_restart_under_the_shipped_units_settings() {
    rehearse("unit");
}
