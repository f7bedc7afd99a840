//! Idle worlds, which leave memory and wake when they are needed.

use std::time::Duration;

use serde_json::json;

use crate::rig::{NODES, Player, Stage, wait_until};

fn start() -> Stage {
    Stage::start("mischief", &["vale"], &["--sleep-after-ms=300"])
}

/// Unlike a request to the world, a scrape does not wake it.
fn is_asleep(stage: &Stage, node: usize) -> bool {
    let page = stage.metrics(node, &stage.token).unwrap_or_default();
    page.contains("reprise_world_asleep{world=\"vale\"} 1")
}

fn wait_for_sleep(stage: &Stage) {
    wait_until("every copy to sleep", || {
        stage.running().all(|node| is_asleep(stage, node))
    });
}

#[test]
fn a_sleeping_world_answers_the_first_request_and_keeps_its_receipts() {
    let mut stage = start();
    let write = |stage: &Stage, node| {
        let response = stage.call(node, "vale", "write", &json!({"text": "once"}), Some("key"));
        response.unwrap().success().unwrap()
    };
    let first = write(&stage, 0);

    for node in NODES {
        wait_for_sleep(&stage);
        assert_eq!(
            stage.http(node, "GET", "ready", "", b"").unwrap().status,
            200
        );
        assert_eq!(write(&stage, node), first);
    }
    let primary = stage.leader();
    wait_for_sleep(&stage);
    stage.kill(primary).unwrap();

    assert_eq!(
        stage.rows("SELECT text FROM note"),
        json!([{"text": "once"}])
    );
}

#[test]
fn a_world_sleeps_until_its_next_timer() {
    let stage = start();
    wait_for_sleep(&stage);
    let alarm = (Duration::from_secs(20), None::<Duration>, false);
    Player::starting_at(&stage, 0).run::<u64>("set_alarm", &alarm);
    wait_for_sleep(&stage);
    let saved_position = || -> u64 {
        let log = stage.log(0).unwrap();
        let (_, rest) = log.rsplit_once("world 1: snapshot at position ").unwrap();
        rest.split(',').next().unwrap().parse().unwrap()
    };
    let before = saved_position();

    wait_until("the world to run, and be saved again", || {
        saved_position() > before
    });

    assert_eq!(stage.rows("SELECT alarm FROM ring"), json!([{"alarm": 1}]));
}
