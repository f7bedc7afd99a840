//! An archive with no directory is listed folder by folder, and what it cannot tell is refused.

use std::fs;

use serde_json::json;
use tempfile::TempDir;

use crate::outside::{crates, ship, wait_for_outbox};
use crate::restore_plans::{attempt, flag, now, publish, wait_for_archives};
use crate::restore_sequels::life_in;
use crate::rig::{Stage, assert_says, wait_until};

/// One node that stays at a revision.
fn cluster_at(revision: u8, folder: &TempDir, worlds: &[&'static str]) -> Stage {
    let revision = format!("--max-revision={revision}");
    Stage::start_alone(
        "caravan",
        worlds,
        &[&flag(folder), "--archive-interval=100ms", &revision],
    )
}

fn empty_cluster() -> Stage {
    Stage::start_alone("caravan", &[], &[])
}

/// Ends a cluster of revision 7, once the archive has its worlds' logs and births.
fn lose(mut stage: Stage, folder: &TempDir) {
    wait_for_archives(&mut stage);
    for world in &stage.worlds {
        let life = life_in(folder, &stage, world);
        wait_until("a birth", || life.birth().unwrap().is_some());
    }
}

#[test]
fn a_time_gives_the_worlds_of_that_time_and_folders_that_hold_no_world_are_passed_over() {
    let folder = TempDir::new().unwrap();
    let mut old = cluster_at(7, &folder, &["west", "gone", "late"]);
    old.order("world delete gone --yes");
    let time = now();
    old.order("world delete late --yes");
    publish(&old, "caravan", "young");
    old.worlds = vec!["west", "young"];
    lose(old, &folder);
    for path in ["lost+found", "tidied", "forked/00000000000000aa/access"] {
        fs::create_dir_all(folder.path().join(path)).unwrap();
    }

    let restore = format!("restore --all --assume-idle --at {time} {}", flag(&folder));

    assert_eq!(
        empty_cluster().order(&restore)["worlds"],
        json!({"restored": ["late", "west"]})
    );
}

#[test]
fn a_trader_comes_back_first_and_its_peer_waits() {
    let folder = TempDir::new().unwrap();
    let old = cluster_at(7, &folder, &["west", "east"]);
    old.order("messages accept west --world east");
    old.run("stock", json!({"first": 1, "count": 2}));
    ship(&old, "east");
    wait_for_outbox(&old);
    lose(old, &folder);
    let (new, archive) = (cluster_at(8, &folder, &[]), flag(&folder));

    new.order(&format!("restore --world west {archive}"));
    assert_eq!(new.order("world list")["pending"], json!(["east"]));
    new.order(&format!("restore --all {archive}"));

    assert_eq!([crates(&new, "east"), crates(&new, "west")], [[1], [2]]);
}

#[test]
fn a_sender_goes_back_for_a_young_receiver_of_which_the_archive_has_nothing() {
    let folder = TempDir::new().unwrap();
    let old = cluster_at(7, &folder, &["west", "east"]);
    old.order("messages accept west --world east");
    old.run("stock", json!({"first": 1, "count": 2}));
    ship(&old, "east");
    wait_for_outbox(&old);
    wait_until("a heartbeat", || {
        life_in(&folder, &old, "west")
            .last_vouched()
            .unwrap()
            .is_some()
    });
    lose(old, &folder);
    for part in ["east", ".ends"] {
        fs::remove_dir_all(folder.path().join(part)).unwrap();
    }
    let new = empty_cluster();

    let answer = new.order(&format!(
        "restore --all --max-rollback=1h {}",
        flag(&folder)
    ));

    assert!(answer["states"][0]["rolled_back_from"].is_u64());
    assert_eq!(
        new.order("outbox show --world west")["outbox"]["waiting"],
        1
    );
}

#[test]
fn the_worlds_of_two_clusters_are_not_mixed_unasked() {
    let folder = TempDir::new().unwrap();
    lose(cluster_at(7, &folder, &["west"]), &folder);
    lose(cluster_at(7, &folder, &["east"]), &folder);
    let (new, restore) = (empty_cluster(), format!("restore --all {}", flag(&folder)));

    assert_says(
        attempt(&new, &restore).unwrap_err(),
        "are of different clusters",
    );

    let answer = new.order(&format!("{restore} --except west"));
    assert_eq!(answer["worlds"], json!({"restored": ["east"]}));
}

#[test]
fn a_new_cluster_that_has_a_world_already_is_not_taken_for_the_one_to_restore() {
    let folder = TempDir::new().unwrap();
    let old = cluster_at(7, &folder, &["west"]);
    let west = life_in(&folder, &old, "west");
    wait_until("a heartbeat", || {
        life_in(&folder, &old, "west")
            .last_vouched()
            .unwrap()
            .is_some()
    });
    lose(old, &folder);
    let cluster = west.birth().unwrap().unwrap().cluster.to_string();
    let (new, restore) = (
        cluster_at(8, &folder, &["north"]),
        format!("restore --all {}", flag(&folder)),
    );

    assert_says(attempt(&new, &restore).unwrap_err(), &cluster);

    let answer = new.order(&format!("{restore} --cluster {cluster}"));
    assert_eq!(answer["worlds"], json!({"restored": ["west"]}));
}

#[test]
fn an_undone_world_does_not_return_unasked_from_an_archive_that_names_no_clusters() {
    let folder = TempDir::new().unwrap();
    let (mut first, archive) = (
        cluster_at(6, &folder, &["west", "young", "hermit"]),
        flag(&folder),
    );
    let unpaid = first.attempt("stock", json!({"first": 1, "count": 2})).body["position"].take();
    first.order("messages accept west --world young");
    ship(&first, "young");
    wait_for_outbox(&first);
    wait_for_archives(&mut first);
    let hermit = life_in(&folder, &first, "hermit").life();
    drop(first);
    // A restore at that revision left no more trace than these two copies do.
    let mut second = cluster_at(6, &folder, &[]);
    second.order(&format!(
        "restore --world west --at {unpaid} --as step --closed {archive}"
    ));
    second.order(&format!("fork --world step --as west {archive}"));
    second.order("world delete step --yes");
    second.worlds = vec!["west"];
    second.wait_for_archive();
    drop(second);
    let (third, restore) = (empty_cluster(), format!("restore --all {archive}"));

    assert_says(attempt(&third, &restore).unwrap_err(), "`young` with life");

    let restore = format!("{restore} --except young");
    let refusal = attempt(&third, &restore).unwrap_err();
    assert_says(
        refusal,
        &format!("not been played since: `hermit` ({hermit})."),
    );
    let vouched = third.order(&format!("{restore} --life {hermit} --dry-run"));
    assert_eq!(vouched["worlds"], json!({"checked": ["hermit", "west"]}));

    third.order(&format!("{restore} --except hermit"));
    assert_eq!(crates(&third, "west"), [1, 2]);
    assert_eq!(third.listed_worlds().len(), 1);
    assert_eq!(third.order("world list")["pending"], json!([]));
}

#[test]
fn a_world_whose_deletion_has_no_date_is_neither_restored_nor_left_out_unasked() {
    let folder = TempDir::new().unwrap();
    let mut old = cluster_at(6, &folder, &["west", "east"]);
    old.run("stock", json!({"first": 1, "count": 2}));
    wait_for_archives(&mut old);
    let (time, life) = (now(), life_in(&folder, &old, "west"));
    // A file's date is coarser than the clock.
    std::thread::sleep(std::time::Duration::from_millis(50));
    old.order("world delete west --yes");
    wait_until("the mark", || life.deletion().unwrap().is_some());
    drop(old);
    let new = empty_cluster();
    let restore = format!("restore --all --at {time} --assume-idle {}", flag(&folder));

    assert_says(attempt(&new, &restore).unwrap_err(), "or after it: west");

    let left_out = new.order(&format!("{restore} --assume-deleted --dry-run"));
    assert_eq!(left_out["worlds"], json!({"checked": ["east"]}));
    new.order(&format!("{restore} --life {}", life.life()));
    assert_eq!(crates(&new, "west"), [1, 2]);
}
