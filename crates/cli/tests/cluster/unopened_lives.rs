//! A life whose archive has no module is passed over only if its world had none.

use std::fs;

use serde_json::json;
use tempfile::TempDir;

use crate::outside::trading_pair;
use crate::restore_plans::{drill, now};
use crate::restore_steps::{lose_and_go_on, wait_for_birth};
use crate::rig::{Stage, assert_says, wait_until};

/// Loses a cluster, and all that its archive has of east's log.
fn lose_with_easts_log(mut stage: Stage, folder: &TempDir) {
    let life = wait_for_birth(&mut stage, folder, "east");
    let end = folder.path().join(format!(".ends/east_{life}"));
    wait_until("a note of the log's end", || end.exists());
    drop(stage);
    remove_log(folder, "east", &life);
}

pub(crate) fn remove_log(folder: &TempDir, world: &str, life: &str) {
    for part in ["log", "snapshots"] {
        let part = folder.path().join(format!("{world}/{life}/{part}"));
        if part.exists() {
            fs::remove_dir_all(part).unwrap();
        }
    }
}

#[test]
fn a_world_whose_module_is_not_in_the_archive_is_not_said_to_have_had_none() {
    let (mut old, folder, archive) = trading_pair();
    wait_for_birth(&mut old, &folder, "east");
    let all = format!("restore --all {archive}");
    let until_now = format!("{all} --at {}", now());
    wait_until("the nodes to vouch for both", || drill(&until_now).is_ok());
    lose_with_easts_log(old, &folder);

    for restore in [all, until_now] {
        assert_says(drill(&restore).unwrap_err(), "1 of the worlds");
        drill(&format!("{restore} --except east")).unwrap();
    }
}

#[test]
fn nor_is_the_life_before_it_taken_in_its_place() {
    let (old, folder, archive) = trading_pair();
    let mut new = lose_and_go_on(old, &archive);
    new.order(&format!("restore --all {archive}"));
    new.worlds = vec!["west", "east"];
    lose_with_easts_log(new, &folder);

    let alone = drill(&format!("restore --world east {archive}"));
    assert_says(alone.unwrap_err(), "a node has seen it reach");
    drill(&format!("restore --all {archive}")).unwrap_err();
}

#[test]
fn a_lost_clusters_world_that_had_no_module_holds_up_no_later_restore() {
    let (mut old, folder, archive) = trading_pair();
    old.order("world create bare");
    for world in ["west", "bare"] {
        wait_for_birth(&mut old, &folder, world);
    }
    let new = lose_and_go_on(old, &archive);
    new.order(&format!("restore --all {archive}"));

    let again = new.order(&format!("restore --all --at {} {archive}", now()));

    assert_eq!(again["worlds"]["unopened"], json!(["bare"]));
}

#[test]
fn nor_does_one_that_its_voters_last_saw_without_one() {
    let (mut stage, folder, archive) = trading_pair();
    stage.order("world create bare");
    stage.worlds = vec!["bare"];
    wait_for_birth(&mut stage, &folder, "bare");
    let until_now = || {
        let worlds = "--all --except west --except east";
        drill(&format!("restore {worlds} --at {} {archive}", now()))
    };
    wait_until("the nodes to vouch for it", || until_now().is_ok());
    drop(stage);

    assert_says(until_now().unwrap(), "unopened (1): bare");
}
