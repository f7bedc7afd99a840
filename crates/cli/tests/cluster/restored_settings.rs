//! A world that is restored or rewound is all that it was: closed, paused, a template or a match, with its quota.

use std::fs;

use serde_json::Value as Json;
use tempfile::TempDir;

use crate::backups::with_folder;
use crate::poison::{Poisoning, WORLD};
use crate::restore_plans::{attempt, flag, wait_for_archives, wait_for_whole_archive};
use crate::rig::{NODES, Stage, assert_says, held_request, wait_until};

const TESTER: &str = "0123456789abcdef0123456789abcdef";

fn settings(stage: &Stage, world: &str) -> [Json; 4] {
    let listed = stage.listed(world);
    ["closed", "testers", "template", "match"].map(|it| listed[it].clone())
}

/// Whether the archive has a file of the world's whose path has these words.
fn has_file(archive: &TempDir, world: &str, words: &str) -> bool {
    let mut files = walkdir::WalkDir::new(archive.path().join(world))
        .into_iter()
        .flatten();
    files.any(|it| it.file_type().is_file() && it.path().to_str().unwrap().contains(words))
}

#[test]
fn templates_matches_testers_and_quotas_outlive_their_cluster() {
    let archive = TempDir::new().unwrap();
    let old = Stage::start(
        "mischief",
        &["vale"],
        &[&flag(&archive), "--archive-interval=100ms"],
    );
    let quota = |node| {
        old.http(
            node,
            "PUT",
            "worlds/vale/quota?bytes=7654321",
            &old.token,
            b"",
        )
    };
    old.insist(NODES, quota).success().unwrap();
    old.order("world template vale --expire-after 3600 --per-player 2");
    old.order("world match vale party");
    old.order(&format!("world close vale --testers {TESTER}"));
    wait_for_whole_archive(&archive);
    let before = ["vale", "vale--party"].map(|it| settings(&old, it));
    drop(old);

    let new = Stage::start("mischief", &[], &[]);
    new.order(&format!("restore --all {}", flag(&archive)));

    assert_eq!(["vale", "vale--party"].map(|it| settings(&new, it)), before);
    assert_eq!(
        new.order("copy list --world vale")["quota_bytes"],
        7_654_321
    );
    let nonce = new.listed("vale--party")["nonce"].take();
    assert_eq!(new.order("world match vale party")["nonce"], nonce);
}

#[test]
fn a_world_that_takes_a_closed_worlds_name_is_closed() {
    let (_folder, operator, stage) = with_folder("mischief");
    operator.reads(&["fork", "--as=staging"]).unwrap();
    stage.order("world delete staging --yes");

    assert_eq!(operator.gets(&["restore", "--as=staging"])["closed"], true);
}

#[test]
fn an_archive_that_is_emptied_gets_a_sleeping_world_again_and_that_it_is_closed() {
    let (archive, elsewhere) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let flags = [
        &flag(&archive),
        "--archive-interval=50ms",
        "--sleep-after-ms=300",
    ];
    let stage = Stage::start("mischief", &["vale"], &flags);
    stage.order("world close vale");
    wait_until("the mark", || has_file(&archive, "vale", "access/closed"));
    crate::sleep::wait_for_sleep(&stage);

    fs::rename(archive.path(), elsewhere.path().join("gone")).unwrap();

    let drill = format!("restore --world vale --dry-run {}", flag(&archive));
    wait_until("the world to be sent again", || {
        attempt(&stage, &drill).is_ok()
    });
    wait_until("the mark", || has_file(&archive, "vale", "access/closed"));
}

#[test]
fn a_rewound_template_is_a_template_and_its_copies_are_paused_as_it_is() {
    let archive = TempDir::new().unwrap();
    let flags = [&flag(&archive), "--archive-interval=100ms"];
    let stage = Stage::sabotaged_with(&[WORLD], &flags, |_| "panic".to_owned());
    stage.order("world template poisoned --expire-after 3600");
    let before = settings(&stage, WORLD);
    let poisoning = Poisoning::of(stage, "panic");
    let stage = &poisoning.stage;

    poisoning.rewind(0, &[]).unwrap();
    stage.order(&format!(
        "fork --world poisoned --as copy {}",
        flag(&archive)
    ));

    let is_paused = |node| stage.copy(node, "copy")["paused"] == true;
    assert_eq!(
        (settings(stage, WORLD), NODES.into_iter().any(is_paused)),
        (before, true)
    );
}

/// Runs a rewind as far as its first request with those words.
fn cut_rewind_at(poisoning: &Poisoning, words: &str) {
    let url = &poisoning.stage.urls[0];
    held_request(&mut poisoning.rewind_command(0), url, words);
}

#[test]
fn a_rewind_that_has_deleted_the_world_cannot_be_cancelled() {
    let poisoning = Poisoning::by("panic");
    let stage = &poisoning.stage;
    cut_rewind_at(&poisoning, "poisoned/restore");

    let refusal = attempt(stage, "rewind --cancel --world poisoned").unwrap_err();

    assert_says(refusal, "run the rewind again");
}

#[test]
fn a_rewind_that_is_cut_short_once_the_world_has_opened_finishes() {
    let poisoning = Poisoning::by("panic");
    let stage = &poisoning.stage;
    cut_rewind_at(&poisoning, "poisoned/restore");
    let file = stage.data(0).join("rewind-poisoned");
    let saved = fs::read(&file).unwrap();
    cut_rewind_at(&poisoning, "/rewind-");
    fs::write(&file, saved).unwrap();

    poisoning.rewind(0, &[]).unwrap();

    assert_eq!((stage.listed_worlds().len(), file.exists()), (2, false));
    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn the_file_of_a_cancelled_rewind_brings_back_no_old_state() {
    let poisoning = Poisoning::by("panic");
    let stage = &poisoning.stage;
    cut_rewind_at(&poisoning, "?parts=");
    stage.order("rewind --cancel --world poisoned");
    stage.order("world delete poisoned --yes --force");

    assert_says(poisoning.rewind(0, &[]).unwrap_err(), "was cancelled");
}

/// An archived world whose rewind has deleted it, and has yet to fill the new one.
fn half_rewound() -> (TempDir, Poisoning) {
    let archive = TempDir::new().unwrap();
    let flags = [&flag(&archive), "--archive-interval=100ms"];
    let stage = Stage::sabotaged_with(&[WORLD], &flags, |_| "panic".to_owned());
    let poisoning = Poisoning::of(stage, "panic");
    cut_rewind_at(&poisoning, "poisoned/restore");
    (archive, poisoning)
}

#[test]
fn a_world_whose_rewind_is_unfinished_does_not_pass_for_deleted() {
    let (archive, poisoning) = half_rewound();
    wait_for_whole_archive(&archive);
    drop(poisoning);
    let new = Stage::start("mischief", &[], &[]);

    new.order(&format!("restore --all {}", flag(&archive)));

    let notes = new.rows_from(NODES, WORLD, "SELECT text FROM note");
    assert_eq!(notes, serde_json::json!([{"text": "before"}]));
}

#[test]
fn a_rewind_whose_machine_is_lost_is_finished_from_its_spare() {
    let poisoning = Poisoning::by("panic");
    let stage = &poisoning.stage;
    cut_rewind_at(&poisoning, "?fill=");
    let names = stage
        .listed_worlds()
        .into_iter()
        .map(|it| it["name"].as_str().unwrap().to_owned());
    let spare = Vec::from_iter(names.filter(|it| it.starts_with("rewind-"))).remove(0);
    wait_until("a voter to have opened it", || {
        stage.copy(1, &spare)["paused"] == true
    });

    let data = stage.data(1).display();
    stage.order(&format!(
        "restore --world {spare} --as poisoned --data {data}"
    ));

    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn a_deletion_whose_archive_takes_no_write_leaves_an_idle_world_serving() {
    let (folder, _operator, stage) = with_folder("mischief");
    stage.wait_for_archive();
    let life = stage.copy(stage.leader(), "mischief")["archive"]["life"].take();
    let marks = folder
        .path()
        .join("mischief")
        .join(life.as_str().unwrap())
        .join("access");
    // No file can take a folder's place, whoever the tests run as.
    for name in ["deleted", "probe"] {
        fs::create_dir_all(marks.join(name)).unwrap();
    }

    attempt(&stage, "world delete mischief --yes").unwrap_err();

    stage.run("write", serde_json::json!({"text": "more"}));
}

#[test]
fn a_match_that_has_ended_comes_back_by_name_as_a_lasting_world() {
    let (folder, _operator, stage) = with_folder("mischief");
    stage.order("world template mischief --expire-after 3600");
    stage.order("world match mischief party");
    stage.order("world delete mischief--party --yes");

    stage.order(&format!(
        "restore --world mischief--party {}",
        flag(&folder)
    ));

    assert!(stage.listed("mischief--party")["match"].is_null());
}

#[test]
fn a_match_that_a_restore_replaced_is_a_match_in_the_next_cluster_and_one_that_ended_is_not() {
    let archive = TempDir::new().unwrap();
    let flags = [&flag(&archive), "--archive-interval=100ms"];
    let old = Stage::start("mischief", &["vale"], &flags);
    old.order("world template vale --expire-after 3600");
    let commands = ["vale--live", "vale--ended"].map(|world| {
        old.order(&format!("world match {}", world.replace("--", " ")));
        wait_for_whole_archive(&archive);
        let life = archive.path().join(world).read_dir().unwrap().next();
        let life = life.unwrap().unwrap().file_name();
        let command = format!(
            "restore --world {world} --replace --life {} {}",
            life.display(),
            flag(&archive)
        );
        old.order(&command);
        wait_until("the mark", || has_file(&archive, world, "access/deleted"));
        command
    });
    old.order("world delete vale--ended --yes");
    wait_for_whole_archive(&archive);
    drop(old);

    let new = Stage::start("mischief", &[], &[]);
    commands.iter().for_each(|it| _ = new.order(it));

    let is_match = |world| new.listed(world)["match"].is_object();
    assert_eq!(["vale--live", "vale--ended"].map(is_match), [true, false]);
}

#[test]
fn a_restored_template_has_the_old_ones_living_matches_and_a_namesake_does_not() {
    let archive = TempDir::new().unwrap();
    let flags = [&flag(&archive), "--archive-interval=100ms"];
    let mut stage = Stage::start("mischief", &["vale", "moor"], &flags);
    let [made, _] = ["vale", "moor"].map(|it| {
        stage.order(&format!("world template {it} --expire-after 3600"));
        stage.order(&format!("world match {it} party"))
    });
    wait_for_archives(&mut stage);
    stage.order("world delete vale --yes");
    stage.order("world delete moor --yes");

    stage.order(&format!("restore --world vale {}", flag(&archive)));
    let module = reprise_builder::bundled_module("mischief").unwrap();
    stage.publish("moor", &module).unwrap();
    stage.order("world template moor");

    assert_eq!(
        stage.order("world match vale party")["nonce"],
        made["nonce"]
    );
    assert_says(
        attempt(&stage, "world match moor party").unwrap_err(),
        "choose another key",
    );
}
