//! What a restore must know of the worlds that came and went before it, and leave for the next.

use reprise_archive::Archive;
use serde_json::json;
use tempfile::TempDir;

use crate::outside::{crates, ship, trading_pair, wait_for_outbox};
use crate::restore_plans::{
    archive_so_far, assert_each_crate_is_in_one_place, attempt, copy_world, flag, now, publish,
    wait_for_whole_archive,
};
use crate::rig::{NODES, Stage, assert_says, output, wait_until};

/// What a folder has of a live world.
pub(crate) fn life_in(folder: &TempDir, stage: &Stage, world: &str) -> Archive {
    let bucket = reprise_server::open_bucket(folder.path().to_str().unwrap()).unwrap();
    let life = stage.listed(world)["nonce"].as_str().unwrap().parse();
    Archive::new(bucket, world, life.unwrap())
}

#[test]
fn an_export_from_before_two_restores_brings_no_deleted_row_back_but_fills_a_fork() {
    let (mut stage, folder, archive) = trading_pair();
    let file = folder.path().join("cargo.jsonl");
    std::fs::write(&file, attempt(&stage, "export cargo --world west").unwrap()).unwrap();
    output(
        stage
            .command()
            .args(["sql", "DELETE FROM cargo", "--world=west"]),
    )
    .unwrap();
    for (old, new) in [("west", "west"), ("west", "north")] {
        stage.wait_for_archive();
        let life = stage.copy(stage.leader(), old)["archive"]["life"].take();
        stage.order(&format!("world delete {old} --yes"));
        stage.order(&format!(
            "restore --world {old} --life {} --as {new} --closed {archive}",
            life.as_str().unwrap()
        ));
    }
    stage.worlds = vec!["north"];
    stage.order(&format!("fork --world north --as copy {archive}"));
    stage.kill_together(&NODES);
    stage.restart_all(&NODES);
    let import = |world| {
        attempt(
            &stage,
            &format!("import cargo {} --world {world}", file.display()),
        )
    };

    assert_says(import("north").unwrap_err(), "deleted");
    import("copy").unwrap();
}

#[test]
fn a_world_that_was_deleted_comes_back_if_its_peers_archive_lacks_its_last_message() {
    let (old, folder, _) = trading_pair();
    publish(&old, "caravan", "quiet");
    let cut = archive_so_far(&old, &folder);
    old.order("world delete quiet --yes");
    ship(&old, "east");
    wait_for_outbox(&old);
    old.order("world delete west --yes");
    wait_for_whole_archive(&folder);
    for world in ["west", "quiet", ".directory"] {
        copy_world(world, folder.path(), cut.path());
    }
    drop(old);
    let new = Stage::start("caravan", &[], &[]);

    let answer = new.order(&format!("restore --all --max-rollback=1h {}", flag(&cut)));

    assert_eq!(answer["worlds"], json!({"restored": ["east", "west"]}));
    assert_each_crate_is_in_one_place(&new);
}

#[test]
fn a_world_does_not_go_back_beyond_a_message_unless_that_is_accepted_or_it_is_a_copy() {
    let (stage, _folder, archive) = trading_pair();
    let before = format!("--at {} {archive}", now());
    ship(&stage, "east");
    wait_for_outbox(&stage);
    stage.wait_for_archive();
    stage.order(&format!("restore --world west --as beside {before}"));
    stage.order("world delete west --yes");

    for how in ["west", "west --as other", "west --closed"] {
        let refusal = attempt(&stage, &format!("restore --world {how} {before}"));
        assert_says(refusal.unwrap_err(), "messages with `east`, which is live");
    }

    stage.order(&format!(
        "restore --world west --as staging --closed {before}"
    ));
    stage.order(&format!("restore --world west --accept-loss {before}"));
    assert_eq!(crates(&stage, "west").len(), 6);
}

#[test]
fn a_trader_goes_closed_to_a_cluster_of_its_own_without_its_peers() {
    let (live, _folder, archive) = trading_pair();
    ship(&live, "east");
    wait_for_outbox(&live);
    live.wait_for_archive();
    let (staging, restore) = (
        Stage::start("caravan", &[], &[]),
        format!("restore --world west {archive}"),
    );

    assert_says(attempt(&staging, &restore).unwrap_err(), "--accept-loss");

    assert_eq!(
        staging.order(&format!("{restore} --closed"))["closed"],
        true
    );
}

/// Deletes a world, and waits until the archive has its birth and its whole log. Returns its life.
fn delete(stage: &Stage, folder: &TempDir, world: &str) -> String {
    let life = life_in(folder, stage, world);
    wait_until("a birth", || life.birth().unwrap().is_some());
    stage.order(&format!("world delete {world} --yes"));
    wait_until("the whole log", || life.is_complete().unwrap());
    life.life().to_string()
}

#[test]
fn a_tenant_restores_a_world_that_has_traded() {
    let (stage, folder, archive) = trading_pair();
    publish(&stage, "caravan", "west-fair");
    stage.order("messages accept west --world west-fair");
    ship(&stage, "west-fair");
    wait_for_outbox(&stage);
    let token = stage.order("token issue tenant --worlds we* --write")["token"].take();
    delete(&stage, &folder, "west");

    let mut restore = stage.command();
    restore.args(["restore", "--world=west", &archive]);
    output(restore.env("REPRISE_TOKEN", token.as_str().unwrap())).unwrap();

    assert_eq!(crates(&stage, "west"), [2, 3, 4, 5, 6]);
}
