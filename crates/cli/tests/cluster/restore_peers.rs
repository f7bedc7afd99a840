//! A restore does not pass because the world that it would contradict is silent, restored with it, or deleted.

use reprise_types::Timestamp;
use tempfile::TempDir;

use crate::lone_restores::{EARLIER_RESTORE, assert_refused_for, insist};
use crate::outside::{crates, ship, trading_pair, wait_for_outbox};
use crate::restore_plans::{attempt, flag, now, publish};
use crate::restore_sequels::life_in;
use crate::rig::{Stage, assert_says, output, wait_until};
use crate::sites::answering;

/// Deletes a world, and waits until the archive has its birth and its whole log. Returns its life.
fn delete(stage: &Stage, folder: &TempDir, world: &str) -> String {
    let life = life_in(folder, stage, world);
    wait_until("a birth", || life.birth().unwrap().is_some());
    stage.order(&format!("world delete {world} --yes"));
    wait_until("the whole log", || life.is_complete().unwrap());
    life.life().to_string()
}

/// A shop has come after a point and taken a crate from the west, and both are deleted. Also the restore of the west
/// to that point, and the west's life.
fn after_a_passing_shop() -> (Stage, TempDir, String, String) {
    let (stage, folder, archive) = trading_pair();
    let west = format!("restore --world west --at {} {archive}", now());
    publish(&stage, "caravan", "shop");
    stage.order("messages accept west --world shop");
    ship(&stage, "shop");
    wait_for_outbox(&stage);
    delete(&stage, &folder, "shop");
    let life = delete(&stage, &folder, "west");
    (stage, folder, west, life)
}

#[test]
fn a_restore_fails_if_a_peer_may_live_on_in_a_world_that_does_not_answer() {
    for is_shop_first in [true, false] {
        let (stage, folder, west, _) = after_a_passing_shop();
        let shop = format!("restore --world shop --as store {}", flag(&folder));
        let (first, silent, second) = match is_shop_first {
            true => (shop, "store/outside", west),
            false => (west, "west/outside", shop),
        };
        stage.order(&first);

        let broken = answering("500 Internal Server Error", silent, &stage.urls[0]);
        let mut command = stage.command();
        let refusal = output(command.args(second.split(' ')).env("REPRISE_URL", broken));

        assert_says(refusal.unwrap_err(), "did not answer");
    }
}

#[test]
fn a_world_is_not_restored_with_a_peer_that_has_undone_their_messages() {
    let (stage, folder, west, first_life) = after_a_passing_shop();
    stage.order(&west);
    delete(&stage, &folder, "west");
    let both = format!("restore --world shop --with west {}", flag(&folder));

    assert_says(
        attempt(&stage, &both).unwrap_err(),
        "an earlier restore of `west`",
    );

    insist(
        &stage,
        &format!("{both} --life {first_life}"),
        EARLIER_RESTORE,
    );
    assert_eq!(crates(&stage, "shop"), [1]);
    assert_eq!(crates(&stage, "west"), [2, 3, 4, 5, 6]);
}

#[test]
fn a_world_is_restored_with_the_life_of_its_peer_that_it_last_dealt_with_and_no_earlier_one() {
    let (stage, folder, archive) = trading_pair();
    let (east, time) = (format!("restore --world east {archive}"), now());
    ship(&stage, "east");
    wait_for_outbox(&stage);
    let first = delete(&stage, &folder, "east");
    stage.order(&format!("{east} --at {time} --accept-loss"));
    let second = delete(&stage, &folder, "east");
    stage.order(&format!("{east} --life {second} --accept-loss"));
    ship(&stage, "east");
    wait_for_outbox(&stage);
    delete(&stage, &folder, "east");
    delete(&stage, &folder, "west");
    let both = format!("restore --world west --with east {archive}");

    let earlier = attempt(&stage, &format!("{both} --life {first}"));
    assert_says(earlier.unwrap_err(), "another life of `east`");

    insist(&stage, &both, EARLIER_RESTORE);
    assert_eq!(crates(&stage, "east"), [2]);
    assert_eq!(crates(&stage, "west"), [3, 4, 5, 6]);
}

/// The east has sent the west a crate after that time. It was then deleted with a message of the west's on its way, and
/// the west has read its final receipts and is deleted too. Also the west's life.
fn after_a_bounce() -> (Stage, TempDir, String, String) {
    let (mut stage, folder, archive) = trading_pair();
    stage.order("messages accept east --world west");
    ship(&stage, "east");
    wait_for_outbox(&stage);
    delete(&stage, &folder, "west");
    // Only a restore leaves a message on its way for as long as it takes.
    let outcome = stage.order(&format!(
        "history --world west --reducer shipped -n 1 {archive}"
    ));
    let on_its_way = outcome["position"].as_u64().unwrap() - 1;
    stage.order(&format!(
        "restore --world west --at {on_its_way} --accept-loss {archive}"
    ));
    let time = now();
    stage.worlds = vec!["east"];
    ship(&stage, "west");
    wait_until("the outcome", || {
        stage.order("outbox show --world east")["outbox"]["delivered"] == 1
    });
    delete(&stage, &folder, "east");
    stage.order("outbox release --world west");
    wait_for_outbox(&stage);
    let life = delete(&stage, &folder, "west");
    (stage, folder, time, life)
}

#[test]
fn a_message_that_has_bounced_does_not_hide_an_earlier_trade() {
    for is_west_first in [true, false] {
        let (stage, folder, time, life) = after_a_bounce();
        let archive = flag(&folder);
        let west = format!("restore --world west --life {life} {archive}");
        let east = format!("restore --all --except west --at {time} {archive}");
        let (first, peer, second) = match is_west_first {
            true => (west, "west", east),
            false => (east, "east", west),
        };

        stage.order(&format!("{first} --accept-loss"));

        assert_refused_for(peer, &stage, &second);
    }
}

#[test]
fn a_tenant_restores_a_world_whose_peers_it_can_ask() {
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

#[test]
fn a_world_whose_deletion_has_no_date_is_neither_restored_nor_left_out_unasked() {
    let folder = TempDir::new().unwrap();
    let archive = flag(&folder);
    let flags = [&*archive, "--archive-interval=100ms", "--max-revision=6"];
    let stage = Stage::start("caravan", &["west"], &flags);
    stage.run("stock", serde_json::json!({"first": 1, "count": 2}));
    stage.wait_for_archive();
    let (time, life) = (now(), life_in(&folder, &stage, "west"));
    // A file's date is coarser than the clock.
    std::thread::sleep(std::time::Duration::from_millis(50));
    stage.order("world delete west --yes");
    wait_until("the mark", || life.deletion().unwrap().is_some());
    drop(stage);
    assert_eq!(
        life.was_deleted_by(Timestamp(i64::MAX)).unwrap(),
        Some(true)
    );
    assert_eq!(life.was_deleted_by(Timestamp(1)).unwrap(), None);
    let new = Stage::start("caravan", &[], &[]);

    let restore = format!("restore --all --at {time} --assume-idle {archive}");

    assert_says(attempt(&new, &restore).unwrap_err(), "or after it: west");
    let left_out = new.order(&format!("{restore} --assume-deleted"));
    assert_eq!(left_out["worlds"], serde_json::json!({"deleted": ["west"]}));
    new.order(&format!("{restore} --life {}", life.life()));

    assert_eq!(crates(&new, "west"), [1, 2]);
}
