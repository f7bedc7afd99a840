//! What a restore must know of the worlds that came and went before it, and leave for the next.

use std::time::{Duration, UNIX_EPOCH};

use reprise_archive::Archive;
use serde_json::json;
use tempfile::TempDir;

use crate::lone_restores::{EARLIER_RESTORE, TWO_CLUSTERS, insist};
use crate::outside::{crates, ship, trading_pair, wait_for_outbox};
use crate::restore_plans::{
    attempt, copy_world, cut_at_the_first_message, flag, now, publish, wait_for_archives,
};
use crate::restore_steps::{cut_before_a_restored_sender, lose, lose_and_go_on};
use crate::rig::{NODES, Stage, assert_says, output, wait_until};
use crate::sites::refusing;

/// What a folder has of a live world.
pub(crate) fn life_in(folder: &TempDir, stage: &Stage, world: &str) -> Archive {
    let bucket = reprise_server::open_bucket(folder.path().to_str().unwrap()).unwrap();
    let life = stage.listed(world)["nonce"].as_str().unwrap().parse();
    Archive::new(bucket, world, life.unwrap())
}

#[test]
fn a_world_that_was_deleted_comes_back_if_its_peers_archive_lacks_its_last_message() {
    let (mut old, folder, _) = trading_pair();
    let cut = TempDir::new().unwrap();
    publish(&old, "caravan", "quiet");
    wait_for_archives(&mut old);
    copy_world("east", folder.path(), cut.path());
    ship(&old, "east");
    wait_for_outbox(&old);
    for world in ["west", "quiet"] {
        old.order(&format!("world delete {world} --yes"));
        copy_world(world, folder.path(), cut.path());
    }
    drop(old);
    let new = Stage::start("caravan", &[], &[]);

    let outcomes =
        new.order(&format!("restore --all --max-rollback=1h {}", flag(&cut)))["worlds"].take();

    assert_eq!(
        outcomes,
        json!({"restored_together": ["east", "west"], "deleted": ["quiet"]})
    );
    new.order("outbox release --world west");
    wait_for_outbox(&new);
    assert_eq!(
        [crates(&new, "east"), crates(&new, "west")].concat(),
        [1, 2, 3, 4, 5, 6]
    );
}

#[cfg(debug_assertions)]
fn skew_all(stage: &Stage, seconds: i64) {
    (NODES.iter()).for_each(|&node| crate::clocks::skew(stage, node, seconds));
}

/// A trading pair in its second cluster, whose clocks are ten minutes behind the worlds' time.
#[cfg(debug_assertions)]
fn restored_under_slow_clocks() -> (Stage, TempDir, String) {
    let (first, folder, archive) = trading_pair();
    let mut second = lose_and_go_on(first, &archive);
    skew_all(&second, -600);
    crate::clocks::allow_skew(&mut second);
    second.order(&format!("restore --all {archive}"));
    (second, folder, archive)
}

#[test]
#[cfg(debug_assertions)]
fn so_it_does_if_the_clocks_were_behind_the_worlds_time_however_long_that_archive_lags() {
    let (mut old, folder, _) = restored_under_slow_clocks();
    old.order("outbox release --world west");
    old.worlds = vec!["west", "east"];
    wait_for_archives(&mut old);
    let cut = TempDir::new().unwrap();
    let copy_heartbeats = || {
        copy_world(".heartbeats", folder.path(), cut.path());
        life_in(&cut, &old, "east").last_vouched().unwrap()
    };
    wait_until("a heartbeat", || copy_heartbeats().is_some());
    crate::rig::files::block(&folder.path().join("east"), &cut.path().join("east"));
    ship(&old, "east");
    wait_for_outbox(&old);
    let west = life_in(&cut, &old, "west");
    old.order("world delete west --yes");
    copy_world("west", folder.path(), cut.path());
    let drill = format!("restore --all --dry-run --max-rollback=1h {}", flag(&cut));
    let both = json!({"checked": ["east", "west"]});

    assert_eq!(old.order(&drill)["worlds"], both);

    let later = west.deletion().unwrap().unwrap().time + Duration::from_secs(40);
    skew_all(&old, -555);
    wait_until("a later heartbeat", || copy_heartbeats() > Some(later));

    assert_eq!(old.order(&drill)["worlds"], both);
}

#[test]
#[cfg(debug_assertions)]
fn so_it_does_for_a_time_that_its_peer_reached_long_before_the_clocks() {
    let (mut old, folder, archive) = restored_under_slow_clocks();
    publish(&old, "caravan", "wee");
    old.worlds = vec!["wee", "east", "west"];
    old.run("stock", json!({"first": 7, "count": 1}));
    wait_for_archives(&mut old);
    let micros = old.order(&format!(
        "restore --world east --dry-run --life {} {archive}",
        life_in(&folder, &old, "east").life()
    ))["time"]
        .take();
    let time = humantime::format_rfc3339_micros(
        UNIX_EPOCH + Duration::from_micros(micros.as_u64().unwrap()),
    );
    ship(&old, "east");
    wait_until("the outcome", || {
        old.order("outbox show --world wee")["outbox"]["delivered"] == 1
    });
    let wee = life_in(&folder, &old, "wee");
    old.order("world delete wee --yes");
    let later = wee.deletion().unwrap().unwrap().time + Duration::from_secs(40);
    skew_all(&old, -555);
    wait_until("later heartbeats", || {
        life_in(&folder, &old, "east").whole_until().unwrap() > Some(later)
    });

    let drill = old.order(&format!(
        "restore --all --except west --dry-run --at {time} --assume-idle --max-rollback=1h {archive}"
    ));

    assert_eq!(drill["worlds"], json!({"checked": ["east", "wee"]}));
}

#[test]
fn a_world_that_one_restore_has_undone_stays_so_though_it_heard_from_no_other() {
    let (mut first, _folder, archive) = trading_pair();
    publish(&first, "caravan", "put-off");
    let time = now();
    publish(&first, "caravan", "young");
    first.worlds.extend(["put-off", "young"]);
    let mut second = lose_and_go_on(first, &archive);
    second.order(&format!(
        "restore --all --except put-off --at {time} --assume-idle {archive}"
    ));
    second.worlds = vec!["west", "east"];
    wait_for_archives(&mut second);
    let restore = |flags| second.order(&format!("restore --all {flags}{archive}"))["worlds"].take();

    assert_eq!(
        restore("--dry-run --accept-loss "),
        json!({"checked": ["east", "put-off", "west"], "left_behind": ["young"]})
    );
    assert_eq!(
        restore(""),
        json!({"restored": ["put-off"], "live": ["east", "west"], "left_behind": ["young"]})
    );
    second.order(&format!("restore --world young {archive}"));
}

#[test]
fn a_world_that_one_restore_has_undone_is_not_brought_back_by_the_next() {
    let (mut first, _folder, archive) = trading_pair();
    let time = now();
    publish(&first, "caravan", "young");
    first.order("messages accept west --world young");
    ship(&first, "young");
    wait_for_outbox(&first);
    first.worlds.push("young");
    let mut second = lose_and_go_on(first, &archive);
    second.order(&format!(
        "restore --all --at {time} --assume-idle {archive}"
    ));
    second.worlds = vec!["west", "east"];
    wait_for_archives(&mut second);
    let drill = format!("restore --all --dry-run --at {} {archive}", now());
    wait_until("a drill to a later time to pass", || {
        attempt(&second, &drill).is_ok()
    });
    let left_behind = |stage: Stage| {
        stage.order(&format!("restore --all {archive}"))["worlds"]["left_behind"].take()
    };

    assert_eq!(left_behind(second), json!(["young"]));
    assert_eq!(
        left_behind(Stage::start("caravan", &[], &[])),
        json!(["young"])
    );
}

#[test]
fn a_world_that_an_unfinished_restore_has_yet_to_open_is_not_left_behind() {
    let cut = cut_at_the_first_message("west", "east");
    let new = Stage::start(
        "caravan",
        &["north"],
        &[&flag(&cut), "--archive-interval=100ms"],
    );
    new.wait_for_archive();
    let (restore, broken) = (
        ["restore", "--all", &flag(&cut)],
        refusing("east/restore", &new.urls[0]),
    );
    output(new.command().args(restore).env("REPRISE_URL", broken)).unwrap_err();

    let outcomes = new.order(&restore.join(" "))["worlds"].take();

    assert_eq!(
        outcomes,
        json!({"restored_together": ["east", "west"], "live": ["north"]})
    );
}

#[test]
fn a_world_that_was_played_on_beside_a_lone_restore_is_not_left_behind() {
    let (old, _folder, archive) = trading_pair();
    let before = now();
    ship(&old, "east");
    wait_for_outbox(&old);
    old.order("world delete west --yes");
    old.order(&format!(
        "restore --world west --at {before} --accept-loss {archive}"
    ));
    let new = lose(old);
    new.order(&format!("restore --all --except east {archive}"));

    insist(&new, &format!("restore --all {archive}"), EARLIER_RESTORE);

    assert_eq!(new.listed_worlds().len(), 2);
}

#[test]
fn a_restore_that_is_cut_short_once_a_sender_is_finished_finishes_its_receiver() {
    let (old, _folder, archive) = trading_pair();
    old.order("outbox hold --world west");
    ship(&old, "east");
    let new = lose(old);
    let (restore, broken) = (
        ["restore", "--all", &archive],
        refusing("east/settings", &new.urls[0]),
    );
    output(new.command().args(restore).env("REPRISE_URL", broken)).unwrap_err();

    new.order(&restore.join(" "));

    assert_eq!(
        new.order("setting list --world east")["settings"],
        json!([])
    );
}

#[test]
fn a_world_that_was_played_is_not_passed_over_because_its_restore_was_never_finished() {
    let (stage, _folder, archive) = trading_pair();
    stage.order("world delete west --yes");
    stage.order("world delete east --yes");
    let restore = ["restore", "--world=west", "--with=east", &archive];
    let broken = refusing("east/restore", &stage.urls[0]);
    output(stage.command().args(restore).env("REPRISE_URL", broken)).unwrap_err();
    ship(&stage, "east");
    stage.order("world delete west --yes");

    assert_says(
        attempt(&stage, &restore.join(" ")).unwrap_err(),
        "was played",
    );
}

#[test]
fn a_quota_that_a_token_granted_outlives_its_cluster() {
    let folder = TempDir::new().unwrap();
    let mut old = Stage::start(
        "caravan",
        &[],
        &[&flag(&folder), "--archive-interval=100ms"],
    );
    let issued = old.order("token issue studio --worlds west --write --quota-mb 2");
    let module = reprise_builder::bundled_module("caravan").unwrap();
    let file = tempfile::Builder::new().suffix(".wasm").tempfile().unwrap();
    std::fs::write(&file, module).unwrap();
    let mut publish = old.command();
    publish.args(["publish", "--world=west"]).arg(file.path());
    output(publish.env("REPRISE_TOKEN", issued["token"].as_str().unwrap())).unwrap();
    let quota = |stage: &mut Stage| {
        stage.worlds = vec!["west"];
        stage.settle();
        stage.copy(0, "west")["quota_bytes"].take()
    };
    let granted = quota(&mut old);
    old.wait_for_archive();
    drop(old);
    let mut new = Stage::start("caravan", &[], &[]);

    new.order(&format!("restore --all {}", flag(&folder)));

    assert_eq!(quota(&mut new), granted);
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
fn an_ended_match_whose_key_was_used_again_does_not_lose_its_last_message_unnoticed() {
    let (mut old, folder, _) = trading_pair();
    let cut = TempDir::new().unwrap();
    old.order("world template west --expire-after 3600");
    wait_for_archives(&mut old);
    copy_world("east", folder.path(), cut.path());
    old.worlds = vec!["west--x"];
    for sends in [true, false] {
        old.order("world match west x");
        if sends {
            ship(&old, "east");
            wait_until("the outcome", || {
                old.order("outbox show --world west--x")["outbox"]["delivered"] == 1
            });
        }
        old.order("world delete west--x --yes");
    }
    copy_world("west--x", folder.path(), cut.path());
    drop(old);

    let refusal = attempt(
        &Stage::start("caravan", &[], &[]),
        &format!("restore --all {}", flag(&cut)),
    );

    assert_says(refusal.unwrap_err(), "an earlier world named west--x");
}

#[test]
fn a_quota_that_has_been_lifted_does_not_come_back_with_an_earlier_time() {
    let (stage, _folder, archive) = trading_pair();
    let set = |method, path| {
        let send = |node| stage.http(node, method, path, &stage.token, b"");
        stage.insist(NODES, send).success().unwrap();
    };
    set("PUT", "worlds/west/quota?bytes=7654321");
    let time = now();
    set("DELETE", "worlds/west/quota");
    stage.order("world delete west --yes");

    stage.order(&format!("restore --world west --at {time} {archive}"));

    assert_eq!(
        stage.order("copy list --world west")["quota_bytes"],
        json!(null)
    );
}

#[test]
fn a_world_that_is_a_message_ahead_of_one_that_was_restored_first_goes_back_to_agree() {
    let cut = cut_at_the_first_message("east", "west");
    let new = Stage::start("caravan", &[], &[]);
    new.order(&format!("restore --world east {}", flag(&cut)));
    let restore = |limit| format!("restore --all --max-rollback={limit} {}", flag(&cut));

    assert_says(attempt(&new, &restore("0s")).unwrap_err(), "failed");
    let answer = new.order(&restore("1h"));

    assert_eq!(
        answer["worlds"],
        json!({"restored_together": ["west"], "live": ["east"]})
    );
    assert!(answer["states"][0]["rolled_back_from"].is_u64());
}

#[test]
fn a_second_run_to_a_time_does_not_bring_back_what_was_played_and_deleted_since_the_first() {
    let (mut old, _folder, archive) = trading_pair();
    publish(&old, "caravan", "annex");
    old.worlds.push("annex");
    let restore = |time: &str| format!("restore --all --assume-idle --at {time} {archive}");
    let time = now();
    wait_for_archives(&mut old);
    let other_time = now();
    drop(old);
    let mut new = Stage::start("caravan", &[], &[&archive, "--archive-interval=100ms"]);
    new.order(&(restore(&time) + " --except annex"));
    new.worlds = vec!["west", "east"];
    new.order("outbox release --world west");
    ship(&new, "east");
    wait_for_outbox(&new);
    wait_for_archives(&mut new);
    new.order("world delete west --yes");

    assert_says(
        attempt(&new, &restore(&other_time)).unwrap_err(),
        "messages to or from east",
    );
    assert_eq!(
        new.order(&restore(&time))["worlds"],
        json!({"restored": ["annex"], "live": ["east"], "deleted": ["west"]})
    );
}

#[test]
fn a_sender_that_was_restored_since_its_receivers_archive_ends_loses_no_message_unnoticed() {
    for name in ["west", "weald"] {
        let (cut, _) = cut_before_a_restored_sender(name);
        let (new, restore) = (
            Stage::start("caravan", &[], &[]),
            format!("restore --all {}", flag(&cut)),
        );

        assert_says(
            attempt(&new, &restore).unwrap_err(),
            "an earlier world named west",
        );
        new.order(&(restore + " --accept-loss"));

        assert_eq!(new.listed_worlds().len(), 2);
    }
}

#[test]
fn a_world_that_was_played_on_without_its_peer_is_not_left_behind_with_it() {
    let (mut first, folder, _) = trading_pair();
    let cut = TempDir::new().unwrap();
    ship(&first, "east");
    wait_for_outbox(&first);
    first.order("outbox hold --world west");
    ship(&first, "east");
    wait_for_archives(&mut first);
    copy_world("west", folder.path(), cut.path());
    first.order("outbox release --world west");
    wait_for_outbox(&first);
    wait_for_archives(&mut first);
    copy_world("east", folder.path(), cut.path());
    drop(first);
    let mut second = Stage::start("caravan", &[], &[&flag(&cut), "--archive-interval=100ms"]);
    second.order(&format!("restore --all --except east {}", flag(&cut)));
    second.worlds = vec!["west"];
    second.order("outbox release --world west");
    wait_for_outbox(&second);
    second.wait_for_archive();

    let drill = format!("restore --all --dry-run --max-rollback=1h {}", flag(&cut));
    let drill = insist(&second, &drill, TWO_CLUSTERS);

    assert_eq!(drill["worlds"], json!({"checked": ["east", "west"]}));
    for state in drill["states"].as_array().unwrap() {
        assert_eq!(state["rolled_back_from"].is_u64(), state["world"] == "east");
    }
}
