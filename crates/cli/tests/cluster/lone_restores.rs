//! A restore does not undo one side of a message unless it is told to.

use crate::outside::{crates, ship, trading_pair, wait_for_outbox};
use crate::restore_plans::{
    attempt, copy_world, cut_at_the_first_message, flag, now, publish, wait_for_archives,
};
use crate::rig::{Stage, assert_says, wait_until};

pub(crate) fn assert_refused_for(peer: &str, stage: &Stage, restore: &str) {
    assert_says(
        attempt(stage, restore).unwrap_err(),
        &format!("messages to or from {peer},"),
    );
}

/// Runs a restore that the archive cannot settle, and so is refused in these words until the loss is accepted.
pub(crate) fn insist(stage: &Stage, restore: &str, refusal: &str) -> serde_json::Value {
    assert_says(attempt(stage, restore).unwrap_err(), refusal);
    stage.order(&format!("{restore} --accept-loss"))
}

pub(crate) const EARLIER_RESTORE: &str = "which messages the earlier restore";
pub(crate) const TWO_CLUSTERS: &str = "are of different clusters";

#[test]
fn a_world_does_not_go_back_beyond_a_message_unless_that_is_accepted_or_it_is_a_copy() {
    let (stage, _folder, archive) = trading_pair();
    publish(&stage, "caravan", "north");
    let before = format!("--at {} {archive}", now());
    ship(&stage, "east");
    wait_for_outbox(&stage);
    stage.wait_for_archive();
    stage.order(&format!("restore --world west --as beside {before}"));
    for world in ["west", "east", "north"] {
        stage.order(&format!("world delete {world} --yes"));
    }

    for (worlds, peer) in [
        ("west", "east"),
        ("east", "west"),
        ("west --as other", "east"),
        ("west --with north", "east"),
    ] {
        assert_refused_for(peer, &stage, &format!("restore --world {worlds} {before}"));
    }

    stage.order(&format!(
        "restore --world west --as staging --closed {before}"
    ));
    stage.order(&format!("restore --world east {archive}"));
    stage.order(&format!("restore --world west --accept-loss {before}"));
    assert_eq!(crates(&stage, "west").len(), 6);
}

#[test]
fn a_live_world_is_asked_about_messages_that_the_archive_lacks() {
    let (mut stage, folder, _) = trading_pair();
    let stale = tempfile::tempdir().unwrap();
    wait_for_archives(&mut stage);
    copy_world("west", folder.path(), stale.path());
    ship(&stage, "east");
    wait_for_outbox(&stage);
    stage.settle();
    stage.order("world delete west --yes");

    for worlds in ["--world west", "--all"] {
        assert_refused_for(
            "east",
            &stage,
            &format!("restore {worlds} {}", flag(&stale)),
        );
    }
}

#[test]
fn worlds_that_were_lost_together_are_not_restored_one_by_one_if_their_archives_disagree() {
    for (behind, ahead) in [("east", "west"), ("west", "east")] {
        let cut = cut_at_the_first_message(behind, ahead);
        let new = Stage::start("caravan", &[], &[]);

        assert_refused_for(
            behind,
            &new,
            &format!("restore --world {ahead} {}", flag(&cut)),
        );
    }
}

#[test]
fn an_earlier_life_does_not_undo_the_messages_of_a_later_one() {
    let (stage, _folder, archive) = trading_pair();
    stage.order("world delete west --yes");
    let life = stage.order(&format!("restore --world west {archive}"))["life"].take();
    stage.order("outbox release --world west");
    ship(&stage, "east");
    wait_for_outbox(&stage);
    stage.order("world delete west --yes");

    let life = life.as_str().unwrap();
    assert_refused_for(
        "east",
        &stage,
        &format!("restore --world west --life {life} {archive}"),
    );
}

#[test]
fn a_restore_in_two_steps_compares_the_second_with_what_the_first_had_heard() {
    let cut = cut_at_the_first_message("west", "east");
    let new = Stage::start("caravan", &[], &[]);
    new.order(&format!("restore --all --except west {}", flag(&cut)));

    for worlds in ["--all", "--world west"] {
        assert_refused_for("east", &new, &format!("restore {worlds} {}", flag(&cut)));
    }
}

#[test]
fn an_earlier_life_does_not_bring_back_a_message_that_its_peer_has_undone() {
    let (stage, _folder, archive) = trading_pair();
    let before = now();
    ship(&stage, "east");
    wait_for_outbox(&stage);
    stage.order("world delete west --yes");
    stage.order("world delete east --yes");
    let both = stage.order(&format!(
        "restore --world west --with east --at {before} {archive}"
    ));
    stage.order("world delete east --yes");

    let life = both["worlds"][0]["life"].as_str().unwrap();
    assert_refused_for(
        "west",
        &stage,
        &format!("restore --world east --life {life} {archive}"),
    );
}

#[test]
fn a_message_that_had_yet_to_leave_at_the_point_counts_as_undone() {
    let (stage, _folder, archive) = trading_pair();
    let sent = stage
        .attempt("ship", serde_json::json!({"to": "east"}))
        .body["position"]
        .take();
    wait_for_outbox(&stage);
    stage.order("world delete west --yes");

    assert_refused_for(
        "east",
        &stage,
        &format!("restore --world west --at {sent} {archive}"),
    );
}

#[test]
fn a_world_that_has_come_and_gone_since_the_point_counts_only_for_what_it_passed_on() {
    for to in ["west", "east"] {
        let (mut stage, _folder, archive) = trading_pair();
        stage.order("messages accept we* --world west");
        let restore = format!("restore --world west --at {} {archive}", now());
        publish(&stage, "caravan", "west-fair");
        stage.order("messages accept west --world west-fair");
        ship(&stage, "west-fair");
        wait_for_outbox(&stage);
        stage.worlds = vec!["west-fair"];
        ship(&stage, to);
        wait_until("the outcome", || {
            stage.order("outbox show --world west-fair")["outbox"]["delivered"] == 1
        });
        stage.order("world delete west-fair --yes");
        stage.order("world delete west --yes");

        match to {
            "west" => _ = stage.order(&restore),
            _ => assert_refused_for("east", &stage, &restore),
        }
    }
}

#[test]
fn a_world_that_has_come_and_gone_counts_if_it_is_restored_before_its_peer_or_after() {
    for is_first in [true, false] {
        let (stage, _folder, archive) = trading_pair();
        let hub = format!("restore --world west --at {} {archive}", now());
        let shop = format!("restore --world shop --as store {archive}");
        publish(&stage, "caravan", "shop");
        stage.order("messages accept west --world shop");
        ship(&stage, "shop");
        wait_for_outbox(&stage);
        stage.order("world delete shop --yes");
        stage.order("world delete west --yes");
        let (first, peer, second) = match is_first {
            true => (shop, "store", hub),
            false => (hub, "west", shop),
        };

        stage.order(&first);

        assert_refused_for(peer, &stage, &second);
    }
}

#[test]
fn a_world_is_compared_with_a_peer_that_has_gone_back_under_another_name() {
    let (stage, _folder, archive) = trading_pair();
    let before = now();
    ship(&stage, "east");
    wait_for_outbox(&stage);
    stage.order("world delete east --yes");
    stage.order("world delete west --yes");
    stage.order(&format!(
        "restore --world west --as weald --at {before} --accept-loss {archive}"
    ));

    assert_refused_for("weald", &stage, &format!("restore --world east {archive}"));
}
