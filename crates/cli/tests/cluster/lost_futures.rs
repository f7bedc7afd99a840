//! An accepted loss gives up writes, but takes back neither a name's time nor its position.

use std::time::SystemTime;

use serde_json::json;

use crate::backups::with_folder;
use crate::clocks::{allow_skew, forget_the_time, skew};
use crate::rig::{NODES, Stage, wait_until};

const HOUR: i64 = 3600;

/// The position and the time of a new call.
fn call(stage: &Stage, key: &str) -> [u64; 2] {
    let send = |node| stage.call(node, stage.world(), "context", &json!({}), Some(key));
    let answer = stage.insist(NODES, send).success().unwrap();
    [&answer["position"], &answer["value"]["1"]].map(|it| it.as_u64().unwrap())
}

/// Only node 2 is left, which has been off.
fn lose_two_disks(stage: &mut Stage) {
    stage.wait_for_archive();
    stage.kill_together(&[0, 1]);
    (0..2).for_each(|node| stage.wipe(node).unwrap());
    stage.restart_all(&NODES);
    wait_until("the world to go on", || {
        _ = crate::restore_plans::attempt(stage, "recover --accept-loss");
        let answer = stage.call(2, stage.world(), "context", &json!({}), None);
        answer.is_ok_and(|it| it.success().is_ok())
    });
}

#[test]
fn a_time_that_is_ahead_of_the_calendars_goes_on_from_what_was_given_up() {
    let (_folder, _, mut stage) = with_folder("mischief");
    allow_skew(&mut stage);
    call(&stage, "first");
    stage.settle();
    stage.kill(2).unwrap();
    for seconds in [HOUR, 0] {
        stage.kill_together(&[0, 1]);
        for node in [0, 1] {
            forget_the_time(&stage, node);
            skew(&stage, node, seconds);
        }
        stage.restart_all(&[0, 1]);
        call(&stage, &format!("at {seconds}"));
    }
    let [_, seen] = call(&stage, "lost");
    assert!(seen > SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64);

    lose_two_disks(&mut stage);

    assert!(call(&stage, "kept")[1] >= seen);
}

#[test]
fn a_position_goes_on_from_beyond_the_restores_that_were_given_up() {
    let (folder, _, mut stage) = with_folder("mischief");
    call(&stage, "first");
    stage.settle();
    stage.kill(2).unwrap();
    let restore = format!(
        "restore --world mischief --replace --archive {}",
        folder.path().display()
    );
    (0..4).for_each(|_| _ = stage.order(&restore));
    let [seen, _] = call(&stage, "lost");

    lose_two_disks(&mut stage);

    assert!(call(&stage, "kept")[0] > seen);
}
