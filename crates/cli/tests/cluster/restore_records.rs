//! `reprise restore` checks before it deletes, writes one record, and then only fills the names that are pending.

use serde_json::json;
use tempfile::TempDir;

use crate::outside::{crates, ship, wait_for_outbox};
use crate::restore_plans::{attempt, flag, now, publish, wait_for_whole_archive};
use crate::rig::{Stage, assert_says, delayed_request, held_request, run, wait_until};

/// One node that archives to the folder.
fn cluster(folder: &TempDir, worlds: &[&'static str]) -> Stage {
    Stage::start_alone(
        "caravan",
        worlds,
        &[&flag(folder), "--archive-interval=100ms"],
    )
}

/// The west has six crates, and the others take its messages.
fn traders() -> (Stage, TempDir, String) {
    let folder = TempDir::new().unwrap();
    let stage = cluster(&folder, &["west", "east", "north"]);
    for world in ["east", "north"] {
        stage.order(&format!("messages accept * --world {world}"));
    }
    stage.run("stock", json!({"first": 1, "count": 6}));
    let archive = flag(&folder);
    (stage, folder, archive)
}

fn pay(stage: &mut Stage, from: &'static str, to: &str) {
    stage.worlds = vec![from];
    ship(stage, to);
    let show = format!("outbox show --world {from}");
    wait_until("the outcome", || {
        stage.order(&show)["outbox"]["waiting"] == 0
    });
}

/// Loses a cluster once the archive has all of it, and starts an empty one on that archive.
fn replace_cluster(old: Stage, folder: &TempDir) -> Stage {
    wait_for_whole_archive(folder);
    drop(old);
    cluster(folder, &[])
}

fn pending(stage: &Stage) -> serde_json::Value {
    stage.order("world list")["pending"].take()
}

#[test]
fn a_dry_run_and_a_replacement_name_every_world_that_is_needed_before_any_is_deleted() {
    let (mut stage, _folder, archive) = traders();
    let restore = format!("restore --world west --at {} {archive}", now());
    pay(&mut stage, "west", "east");
    pay(&mut stage, "east", "north");
    let before = stage.listed_worlds();

    for how in ["--dry-run", "--replace"] {
        let refusal = attempt(&stage, &format!("{restore} {how}")).unwrap_err();
        assert_says(refusal, "--with east,north");
    }
    let nonces =
        |all: Vec<serde_json::Value>| Vec::from_iter(all.iter().map(|it| it["nonce"].clone()));
    assert_eq!(nonces(stage.listed_worlds()), nonces(before));

    stage.order(&format!("{restore} --with east,north --dry-run"));
    stage.order(&format!("{restore} --with east,north --replace"));

    assert_eq!(crates(&stage, "west"), [1, 2, 3, 4, 5, 6]);
    assert_eq!(crates(&stage, "north"), [0; 0]);
}

#[test]
fn a_message_just_before_the_fence_refuses_a_replacement_and_the_world_serves_on() {
    let (stage, _folder, archive) = traders();
    let mut restore = stage.command();
    restore.args([
        "restore",
        "--world=west",
        "--replace",
        "--at",
        &now(),
        &archive,
    ]);
    let trade = || {
        ship(&stage, "east");
        wait_for_outbox(&stage);
    };

    let refusal = delayed_request(&mut restore, &stage.urls[0], "fence?restore", trade);

    assert_says(refusal.unwrap_err(), "--with east");
    trade();
    assert_eq!(crates(&stage, "east"), [1, 2]);
}

#[test]
fn a_closed_world_is_replaced_twice_and_what_its_second_life_has_sent_is_listed() {
    let (mut stage, _folder, archive) = traders();
    stage.order("world close west");
    let restore = format!("restore --world west --replace --at {} {archive}", now());
    assert_eq!(stage.order(&restore)["closed"], true);
    stage.order("outbox release --world west");
    pay(&mut stage, "west", "east");

    let again = stage.order(&format!("{restore} --accept-loss"));

    assert_eq!(again["outbox"]["crossed"][0]["peer"], "east");
    assert_eq!(again["closed"], true);
}

#[test]
fn a_replacement_is_of_the_live_world_although_only_its_namesake_had_been_archived() {
    let folder = TempDir::new().unwrap();
    let archive = flag(&folder);
    let stage = Stage::start_alone("caravan", &["west"], &[&archive, "--archive-interval=1h"]);
    stage.order("world delete west --yes");
    publish(&stage, "caravan", "west");
    stage.run("stock", json!({"first": 1, "count": 2}));

    let answer = stage.order(&format!(
        "restore --world west --replace --dry-run {archive}"
    ));

    assert_eq!(answer["life"], stage.listed("west")["nonce"]);
}

#[test]
fn a_template_makes_no_match_while_it_is_fenced() {
    let (stage, _folder, archive) = traders();
    stage.order("world template west --expire-after 3600");
    let mut restore = stage.command();
    restore.args(["restore", "--world=west", "--replace", &archive]);
    let ask = || {
        let answer = stage.http(0, "PUT", "worlds/west/matches/one", &stage.token, b"");
        assert_says(answer.unwrap().body, "its template is being restored");
    };

    delayed_request(&mut restore, &stage.urls[0], "?parts=", ask).unwrap();

    stage.order("world match west one");
}

#[test]
fn a_running_cluster_goes_back_whole_with_the_worlds_that_it_had_although_others_come_and_go() {
    let (mut stage, _folder, archive) = traders();
    let time = now();
    publish(&stage, "caravan", "young");
    stage.order("messages accept * --world young");
    pay(&mut stage, "west", "young");
    stage.order("world delete north --yes");

    let mut restore = stage.command();
    restore.args([
        "--json",
        "restore",
        "--all",
        "--replace",
        "--at",
        &time,
        &archive,
    ]);
    let come_and_go = || {
        stage.order("world delete east --yes");
        publish(&stage, "caravan", "younger");
    };

    let answer = delayed_request(&mut restore, &stage.urls[0], "fence?restore", come_and_go);

    let answer: serde_json::Value = answer.unwrap().parse().unwrap();
    assert_eq!(
        answer["worlds"],
        json!({"restored": ["east", "north", "west"]})
    );
    assert_eq!(stage.listed_worlds().len(), 3);
    assert_eq!(crates(&stage, "west"), [1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_world_that_is_left_for_later_keeps_its_name_and_its_messages_wait_for_it() {
    let (old, folder, archive) = traders();
    old.order("outbox hold --world west");
    ship(&old, "east");
    let new = replace_cluster(old, &folder);

    let first = new.order(&format!("restore --all --except east,north {archive}"));
    new.order("outbox release --world west");

    assert_eq!(
        first["worlds"],
        json!({"restored": ["west"], "pending": ["east", "north"]})
    );
    assert_says(
        attempt(&new, "world create east").unwrap_err(),
        "waiting to be restored",
    );
    new.order("world delete north");
    assert_eq!(pending(&new), json!(["east"]));

    new.order(&format!("restore --world east {archive}"));

    assert_eq!(wait_for_outbox(&new)["outbox"]["delivered"], 1);
    assert_eq!((crates(&new, "east"), pending(&new)), (vec![1], json!([])));
}

#[test]
fn a_template_is_one_from_its_creation_wherever_its_restore_is_cut_short() {
    let (stage, _folder, archive) = traders();
    stage.order("world template west --expire-after 3600");
    let terms = stage.listed("west")["template"].take();
    stage.order("world delete west --yes");
    let restore = ["restore", "--world=west", &archive];

    held_request(stage.command().args(restore), &stage.urls[0], "?fill=");
    assert_eq!(pending(&stage), json!(["west"]));
    held_request(
        stage.command().args(restore),
        &stage.urls[0],
        "west/restore",
    );
    assert_eq!(stage.listed("west")["template"], terms);
    stage.order(&restore.join(" "));

    assert_eq!(crates(&stage, "west").len(), 6);
    assert_eq!(stage.listed("west")["template"], terms);
}

#[test]
fn a_restore_that_was_cut_short_gives_way_to_one_that_asks_for_another_state() {
    let (stage, _folder, archive) = traders();
    let time = now();
    run(stage
        .command()
        .args(["sql", "DELETE FROM cargo WHERE id = 6", "--world=west"]));
    stage.order("world delete west --yes");
    let early = ["restore", "--world=west", "--at", &time, &archive];
    held_request(stage.command().args(early), &stage.urls[0], "west/restore");

    stage.order(&format!("restore --world west --at {} {archive}", now()));

    assert_eq!(crates(&stage, "west"), [1, 2, 3, 4, 5]);
}

#[test]
fn no_position_goes_down_when_an_early_life_follows_quick_restores_and_a_lost_cluster() {
    let (old, folder, archive) = traders();
    let position = |stage: &Stage| {
        let write = |node| {
            stage.call(
                node,
                "west",
                "stock",
                &json!({"first": 0, "count": 0}),
                None,
            )
        };
        stage.insist([0], write).body["position"].as_u64().unwrap()
    };
    let time = now();
    for _ in 0..3 {
        old.order(&format!("restore --world west --replace {archive}"));
    }
    let seen = position(&old);
    let new = replace_cluster(old, &folder);

    new.order(&format!("restore --all --at {time} {archive}"));

    assert!(position(&new) > seen);
}

#[test]
fn a_world_that_a_restore_has_undone_stays_so_when_the_next_cluster_is_lost() {
    let (mut first, folder, archive) = traders();
    let time = now();
    publish(&first, "caravan", "young");
    first.order("messages accept * --world young");
    pay(&mut first, "west", "young");
    let second = replace_cluster(first, &folder);
    second.order(&format!("restore --all --at {time} {archive}"));
    second.order(&format!(
        "restore --world west --as look --closed --life {} {archive}",
        life_of(&second)
    ));
    second.order("world delete west --yes");
    let third = replace_cluster(second, &folder);

    let answer = third.order(&format!("restore --all {archive}"));

    assert_eq!(
        answer["worlds"],
        json!({"restored": ["east", "look", "north"]})
    );
    let refusal = attempt(&third, &format!("restore --world young {archive}"));
    assert_says(
        refusal.unwrap_err(),
        "`young` keeps its side of messages with `west`",
    );
}

/// The present life of the west, once the archive has all of it.
fn life_of(stage: &Stage) -> String {
    wait_until("the archive", || {
        let status = stage.copy(0, "west");
        status["archive"]["position"].as_u64() >= status["position"].as_u64()
    });
    stage.listed("west")["nonce"].as_str().unwrap().to_owned()
}

#[test]
fn a_cluster_that_cannot_record_a_restore_says_so_and_takes_a_copy() {
    let (old, _folder, archive) = traders();
    life_of(&old);
    let behind = Stage::start_alone("caravan", &[], &["--max-revision=7"]);
    let restore = format!("restore --world west {archive}");

    assert_says(
        attempt(&behind, &restore).unwrap_err(),
        "only from revision 8",
    );

    behind.order(&format!("{restore} --as look --closed"));
    assert_eq!(crates(&behind, "look").len(), 6);
}
