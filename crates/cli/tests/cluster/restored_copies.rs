//! A copy takes no world's place, so later restores go as if it had never been made.

use serde_json::json;
use tempfile::TempDir;

use crate::lone_restores::assert_refused_for;
use crate::outside::{crates, ship, trading_pair, wait_for_outbox};
use crate::restore_plans::{copy_world, flag, now, publish, wait_for_archives};
use crate::restore_steps::{lose, lose_and_go_on, traded_since};
use crate::rig::Stage;

/// A lost cluster whose west had paid the east, and ended. Also the start of a command that takes it back before that.
fn with_an_ended_payer() -> (Stage, TempDir, String) {
    let (mut old, folder, time) = traded_since();
    old.order("world delete west --yes");
    old.worlds = vec!["east"];
    let restore = format!(
        "restore --world west --at {time} --closed {}",
        flag(&folder)
    );
    (lose_and_go_on(old, &flag(&folder)), folder, restore)
}

#[test]
fn a_copy_of_an_ended_world_does_not_take_its_peer_back() {
    let (mut new, folder, copy) = with_an_ended_payer();
    new.order(&format!("{copy} --as look"));
    new.worlds = vec!["look"];
    new.wait_for_archive();

    let answer = new.order(&format!("restore --all {}", flag(&folder)));

    assert_eq!(answer["worlds"]["deleted"], json!(["west"]));
    assert_eq!(crates(&new, "east"), [1]);
}

#[test]
fn nor_does_a_world_that_has_gone_back_alone_under_its_own_name() {
    let (new, folder, alone) = with_an_ended_payer();
    new.order(&alone);
    let restore = format!("restore --all {}", flag(&folder));

    assert_refused_for("west", &new, &restore);
    new.order(&(restore + " --accept-loss"));

    assert_eq!(crates(&new, "east"), [1]);
}

#[test]
fn a_copy_of_a_later_state_does_not_hide_where_a_world_was_restored_from() {
    let (old, folder, time) = traded_since();
    let (new, archive) = (lose(old), flag(&folder));
    new.order(&format!(
        "restore --all --except east --at {time} {archive}"
    ));
    new.order(&format!("restore --world west --as look {archive}"));

    assert_refused_for("west", &new, &format!("restore --world east {archive}"));
    new.order(&format!("restore --all --max-rollback=1h {archive}"));

    assert_eq!(crates(&new, "east"), [0; 0]);
}

#[test]
fn a_deleted_world_comes_back_for_its_last_message_although_it_was_once_copied() {
    let (mut old, folder, archive) = trading_pair();
    let cut = TempDir::new().unwrap();
    wait_for_archives(&mut old);
    old.order(&format!("restore --world west --as beside {archive}"));
    old.worlds.push("beside");
    wait_for_archives(&mut old);
    copy_world("east", folder.path(), cut.path());
    copy_world("beside", folder.path(), cut.path());
    ship(&old, "east");
    wait_for_outbox(&old);
    old.order("world delete west --yes");
    copy_world("west", folder.path(), cut.path());

    let drill = old.order(&format!(
        "restore --all --dry-run --max-rollback=1h {}",
        flag(&cut)
    ));

    assert_eq!(
        drill["worlds"],
        json!({"checked": ["beside", "east", "west"]})
    );
}

#[test]
fn a_copy_of_a_world_that_has_come_and_gone_does_not_hold_its_peer() {
    let (stage, _folder, archive) = trading_pair();
    let restore = format!("restore --world west --at {} {archive}", now());
    publish(&stage, "caravan", "shop");
    stage.order("messages accept west --world shop");
    ship(&stage, "shop");
    wait_for_outbox(&stage);
    stage.order("world delete shop --yes");
    stage.order(&format!(
        "restore --world shop --as look --closed {archive}"
    ));
    stage.order("world delete west --yes");

    stage.order(&restore);
}
