//! A lost cluster that is restored in several steps loses and doubles nothing, or the step that would is refused.

use reprise_harness::Shop;
use serde_json::json;
use tempfile::TempDir;

use crate::lone_restores::{EARLIER_RESTORE, TWO_CLUSTERS, assert_refused_for, insist};
use crate::outside::{crates, set_secret, ship, trading_pair, wait_for_outbox};
use crate::restore_plans::{
    assert_each_crate_is_in_one_place, attempt, copy_world, cut_at_the_first_message, flag, now,
    publish, wait_for_archives,
};
use crate::restore_sequels::life_in;
use crate::rig::{NODES, Stage, assert_says, wait_until};

/// A trading pair whose west has shipped its first crate since that time.
pub(crate) fn traded_since() -> (Stage, TempDir, String) {
    let (stage, folder, _) = trading_pair();
    let time = now();
    ship(&stage, "east");
    wait_for_outbox(&stage);
    (stage, folder, time)
}

/// Loses a cluster once its worlds are archived, and starts an empty one with no archive.
pub(crate) fn lose(old: Stage) -> Stage {
    replace(old, &[])
}

/// The same, but the new one goes on with that archive.
pub(crate) fn lose_and_go_on(old: Stage, archive: &str) -> Stage {
    replace(old, &[archive, "--archive-interval=100ms"])
}

fn replace(mut old: Stage, flags: &[&str]) -> Stage {
    wait_for_archives(&mut old);
    drop(old);
    Stage::start("caravan", &[], flags)
}

/// An archive whose east ends before its first crate. The west had shipped that, and was then restored under `name`.
/// Also the life that it began.
pub(crate) fn cut_before_a_restored_sender(name: &'static str) -> (TempDir, String) {
    let (mut old, folder, archive) = trading_pair();
    let cut = TempDir::new().unwrap();
    wait_for_birth(&mut old, &folder, "east");
    copy_world("east", folder.path(), cut.path());
    ship(&old, "east");
    wait_for_outbox(&old);
    old.order("world delete west --yes");
    old.order(&format!("restore --world west --as {name} {archive}"));
    old.worlds = vec![name];
    let life = wait_for_birth(&mut old, &folder, name);
    for world in ["west", name] {
        copy_world(world, folder.path(), cut.path());
    }
    (cut, life)
}

/// Waits until the archive has the worlds' logs, and knows that one's cluster. Returns its life.
pub(crate) fn wait_for_birth(stage: &mut Stage, folder: &TempDir, world: &str) -> String {
    wait_for_archives(stage);
    let life = life_in(folder, stage, world);
    wait_until("a birth", || life.birth().unwrap().is_some());
    life.life().to_string()
}

#[test]
fn a_sender_that_was_once_restored_is_compared_with_its_receiver_however_the_two_come_back() {
    let (cut, life) = cut_before_a_restored_sender("west");
    let (new, archive) = (Stage::start("caravan", &[], &[]), flag(&cut));

    let both = attempt(&new, &format!("restore --world east --with west {archive}"));
    assert_says(both.unwrap_err(), "an earlier world named west");

    new.order(&format!("restore --all --except west {archive}"));
    for worlds in ["--all".to_owned(), format!("--world west --life {life}")] {
        assert_refused_for("east", &new, &format!("restore {worlds} {archive}"));
    }
}

#[test]
fn a_waiting_message_goes_to_a_receiver_that_was_restored_first() {
    for second_step in ["--all", "--all --except east"] {
        let cut = cut_at_the_first_message("east", "west");
        let (new, archive) = (Stage::start("caravan", &[], &[]), flag(&cut));
        new.order(&format!("restore --all --except west {archive}"));

        new.order(&format!(
            "restore {second_step} --max-rollback=1h {archive}"
        ));

        assert_each_crate_is_in_one_place(&new);
    }
}

#[test]
fn a_receiver_is_refused_if_a_sender_that_was_restored_first_has_a_message_for_its_old_self() {
    let (old, folder, _) = traded_since();
    let (new, archive) = (lose(old), flag(&folder));
    let outcome = new.order(&format!(
        "history --world west --reducer shipped -n 1 {archive}"
    ));
    let on_its_way = outcome["position"].as_u64().unwrap() - 1;
    new.order(&format!(
        "restore --world west --at {on_its_way} --closed {archive}"
    ));

    for worlds in ["--all", "--world east"] {
        assert_refused_for("west", &new, &format!("restore {worlds} {archive}"));
    }
}

#[test]
fn a_world_of_the_first_step_counts_although_it_has_passed_its_crate_on_and_gone() {
    let (old, folder, time) = traded_since();
    let archive = flag(&folder);
    let mut new = lose_and_go_on(old, &archive);
    new.order(&format!(
        "restore --all --except east --at {time} {archive}"
    ));
    publish(&new, "caravan", "north");
    new.order("messages accept west --world north");
    new.order("outbox release --world west");
    new.worlds = vec!["west"];
    ship(&new, "north");
    wait_for_outbox(&new);
    new.order("world delete west --yes");

    assert_refused_for("west", &new, &format!("restore --world east {archive}"));
    let restore = format!("restore --all --max-rollback=1h {archive}");
    assert_refused_for("north", &new, &restore);
    new.order(&(restore + " --accept-loss"));

    assert_eq!([crates(&new, "east"), crates(&new, "north")].concat(), [1]);
}

#[test]
fn a_second_run_does_not_bring_back_a_world_that_has_called_a_service_and_gone_since_the_first() {
    let (old, folder, archive) = trading_pair();
    let times = [now(), now()];
    let restore = |time| format!("restore --all --assume-idle --at {time} {archive}");
    let shop = Shop::open().unwrap();
    let allowed = format!("--allow-http={}", shop.url);
    let mut new = replace(old, &[&archive, "--archive-interval=100ms", &allowed]);
    new.order(&restore(&times[0]));
    new.order("outbox release --world west");
    new.worlds = vec!["west", "east"];
    set_secret(&new, "shop", "hush");
    new.run("buy", json!({"url": format!("{}/buy", shop.url)}));
    wait_for_outbox(&new);
    wait_for_birth(&mut new, &folder, "east");
    new.order("world delete west --yes");

    for time in &times {
        let refusal = attempt(&new, &restore(time)).unwrap_err();
        assert_says(refusal, "west would come back a second time");
    }
}

/// A cluster that was restored to before the west paid `young`, which began later. Also the west's new life.
fn with_an_undone_payee() -> (Stage, TempDir, String) {
    let (mut first, folder, archive) = trading_pair();
    first.order("world delete east --yes");
    let time = now();
    publish(&first, "caravan", "young");
    first.order("messages accept west --world young");
    ship(&first, "young");
    wait_for_outbox(&first);
    first.worlds = vec!["west", "young"];
    wait_for_birth(&mut first, &folder, "young");
    let mut second = lose_and_go_on(first, &archive);
    second.order(&format!(
        "restore --all --at {time} --assume-idle {archive}"
    ));
    second.worlds = vec!["west"];
    let life = wait_for_birth(&mut second, &folder, "west");
    (second, folder, life)
}

fn assert_payee_is_left_behind_by_weald(mut stage: Stage, folder: &TempDir) {
    stage.worlds = vec!["weald"];
    wait_for_birth(&mut stage, folder, "weald");

    let drill = stage.order(&format!("restore --all --dry-run {}", flag(folder)));

    assert_eq!(drill["worlds"]["left_behind"], json!(["young"]));
}

#[test]
fn a_world_that_one_restore_has_undone_stays_so_after_its_peer_is_renamed() {
    let (stage, folder, life) = with_an_undone_payee();
    let archive = flag(&folder);
    stage.order("world delete west --yes");
    let rename = format!("restore --world west --life {life} --as weald {archive}");
    insist(&stage, &rename, EARLIER_RESTORE);

    assert_payee_is_left_behind_by_weald(stage, &folder);
}

#[test]
fn and_after_its_peer_is_replaced_by_a_copy() {
    let (stage, folder, life) = with_an_undone_payee();
    let archive = flag(&folder);
    stage.order(&format!(
        "restore --world west --life {life} --as weald {archive}"
    ));
    stage.order("world delete west --yes");

    assert_payee_is_left_behind_by_weald(stage, &folder);
}

#[test]
fn a_restore_that_was_played_and_given_up_whole_does_not_bind_the_next() {
    let (mut old, folder, early) = traded_since();
    let restore = |time| format!("restore --all --assume-idle --at {time} {}", flag(&folder));
    old.order("world delete west --yes");
    old.worlds = vec!["east"];
    let late = now();
    let mut new = lose_and_go_on(old, &flag(&folder));
    new.order(&restore(early));
    new.order("outbox release --world west");
    new.worlds = vec!["west"];
    ship(&new, "east");
    wait_for_outbox(&new);
    new.order("world delete west --yes");
    new.order("world delete east --yes");

    let answer = new.order(&restore(late));

    assert_eq!(answer["worlds"]["deleted"], json!(["west"]));
    assert_eq!(crates(&new, "east"), [1]);
}

#[test]
fn a_waiting_message_goes_to_a_receiver_that_was_restored_first_and_lost_again() {
    let cut = cut_at_the_first_message("east", "west");
    let archive = flag(&cut);
    let mut second = Stage::start("caravan", &[], &[&archive, "--archive-interval=100ms"]);
    second.order(&format!("restore --all --except west {archive}"));
    second.worlds = vec!["east"];
    wait_for_birth(&mut second, &cut, "east");
    let third = lose(second);

    insist(
        &third,
        &format!("restore --all --max-rollback=1h {archive}"),
        TWO_CLUSTERS,
    );

    assert_each_crate_is_in_one_place(&third);
}

#[test]
fn a_lost_world_does_not_come_back_beside_its_successor_of_another_name() {
    let (old, folder, _) = traded_since();
    let (new, archive) = (lose(old), flag(&folder));
    new.order(&format!("restore --world east --as eastern {archive}"));

    let refusal = attempt(&new, &format!("restore --all {archive}")).unwrap_err();
    assert_says(refusal, "restored as `eastern`");

    new.order(&format!("restore --all --except east {archive}"));
}

#[test]
fn a_later_step_is_compared_with_a_world_that_was_restored_from_a_data_folder() {
    let (mut old, folder, _) = trading_pair();
    let cut = TempDir::new().unwrap();
    wait_for_birth(&mut old, &folder, "west");
    copy_world("west", folder.path(), cut.path());
    ship(&old, "east");
    wait_for_outbox(&old);
    wait_for_archives(&mut old);
    copy_world("east", folder.path(), cut.path());
    old.worlds = vec!["east"];
    old.run("stock", json!({"first": 0, "count": 0}));
    old.settle();
    old.kill_together(&NODES);
    let (new, data) = (Stage::start("caravan", &[], &[]), old.data(0).display());
    new.order(&format!("restore --world east --data {data} --unconfirmed"));

    assert_refused_for("east", &new, &format!("restore --all {}", flag(&cut)));
}

#[test]
fn a_second_run_goes_on_without_the_log_of_a_live_worlds_earlier_life() {
    let (mut old, folder, archive) = trading_pair();
    let first = life_in(&folder, &old, "west").life();
    old.order("world delete west --yes");
    old.order(&format!("restore --world west {archive}"));
    wait_for_birth(&mut old, &folder, "west");
    let new = lose(old);
    std::fs::remove_dir_all(folder.path().join(format!("west/{first}/log"))).unwrap();
    new.order(&format!("restore --all --except east {archive}"));

    new.order(&format!("restore --all {archive}"));
}

#[test]
fn an_undone_world_does_not_return_unasked_from_an_archive_that_names_no_clusters() {
    let folder = TempDir::new().unwrap();
    let archive = flag(&folder);
    let flags = [&*archive, "--archive-interval=100ms", "--max-revision=6"];
    let mut first = Stage::start("caravan", &["west"], &flags);
    first.run("stock", json!({"first": 1, "count": 2}));
    let time = now();
    publish(&first, "caravan", "young");
    first.order("messages accept west --world young");
    ship(&first, "young");
    wait_for_outbox(&first);
    first.worlds.push("young");
    let mut second = replace(first, &flags);
    second.order(&format!(
        "restore --all --at {time} --assume-idle {archive}"
    ));
    second.worlds = vec!["west"];
    let third = lose(second);

    let refusal = attempt(&third, &format!("restore --all {archive}")).unwrap_err();

    assert_says(refusal, "`young` with life");
}
