//! A short run of each kind of fault test. `./x nightly chaos` runs them for longer, and with new seeds.
//!
//! They start the `reprise` that is built beside the fault test, so run them with `--workspace`.

use std::process::Command;

fn assert_every_promise_is_kept(arguments: &[&str]) {
    let mut chaos = Command::new(env!("CARGO_BIN_EXE_reprise-chaos"));
    assert!(
        chaos.args(arguments).status().unwrap().success(),
        "{chaos:?}"
    );
}

#[test]
fn three_nodes_fail_under_load() {
    assert_every_promise_is_kept(&["--seconds=30", "--seed=1", "--rate=1000"]);
}

#[test]
fn a_fleet_fails_while_its_copies_move() {
    assert_every_promise_is_kept(&["--seconds=20", "--seed=1", "--rate=300", "--fleet"]);
}

#[test]
fn matches_are_made_and_sleep_through_the_faults() {
    assert_every_promise_is_kept(&["--seconds=20", "--seed=3", "--rate=300", "--matches"]);
}

#[test]
fn an_operator_works_through_the_faults() {
    assert_every_promise_is_kept(&["--seconds=20", "--seed=2", "--rate=300", "--operator"]);
}

#[test]
fn whole_machines_are_rebooted_replaced_and_lost() {
    assert_every_promise_is_kept(&[
        "--seconds=45",
        "--seed=1",
        "--rate=300",
        "--machines",
        "--only=machines",
    ]);
}

#[test]
fn late_requests_meet_a_later_world_of_their_name() {
    assert_every_promise_is_kept(&[
        "--seconds=15",
        "--seed=1",
        "--lives",
        "--only=late requests",
    ]);
}

#[test]
fn a_world_that_has_slept_serves_again_once_a_loss_is_accepted() {
    assert_every_promise_is_kept(&[
        "--seconds=25",
        "--seed=9401",
        "--lives",
        "--only=accept a loss",
        "--",
        "--sleep-after-ms=500",
    ]);
}
