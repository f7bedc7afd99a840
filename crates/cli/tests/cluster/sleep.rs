//! Idle worlds, which leave memory and wake when they are needed.

use std::time::{Duration, Instant};

use reprise_harness::Shop;
use serde_json::json;

use crate::outside::set_secret;
use crate::rig::{NODES, Player, Stage, json_lines, others, wait_until};

fn start() -> Stage {
    Stage::start("mischief", &["vale"], &["--sleep-after-ms=300"])
}

/// Unlike a request to the world, a scrape does not wake it.
pub(crate) fn is_asleep(stage: &Stage, node: usize, world: &str) -> bool {
    let page = stage.metrics(node, &stage.token).unwrap_or_default();
    page.contains(&format!("reprise_world_asleep{{world=\"{world}\"}} 1"))
}

pub(crate) fn wait_for_sleep(stage: &Stage) {
    wait_until("every copy to sleep", || {
        stage.running().all(|node| is_asleep(stage, node, "vale"))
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

/// Nothing is asked of the world until its timer has fired.
#[test]
fn a_sleeping_worlds_timer_fires_after_every_machine_has_rebooted() {
    let mut stage = start();
    wait_for_sleep(&stage);
    let alarm = (Duration::from_secs(20), None::<Duration>, false);
    let nearly_due = Instant::now() + alarm.0 - Duration::from_secs(1);
    Player::starting_at(&stage, 0).run::<u64>("set_alarm", &alarm);
    wait_for_sleep(&stage);
    let saved_position = |stage: &Stage| -> Option<u64> {
        let log = stage.log(0).unwrap();
        let (_, rest) = log.rsplit_once("world 1: snapshot at position ")?;
        rest.split(',').next()?.parse().ok()
    };
    let mut before = saved_position(&stage);
    stage.kill_together(&NODES);
    NODES.iter().for_each(|&it| stage.erase_mark(it).unwrap());
    stage.restart_all(&NODES);

    wait_until("the world to run, and be saved again", || {
        let saved = saved_position(&stage);
        if Instant::now() < nearly_due {
            before = before.max(saved);
        }
        saved > before
    });

    assert_eq!(stage.rows("SELECT alarm FROM ring"), json!([{"alarm": 1}]));
}

#[test]
fn a_sleeping_world_outlasts_each_of_its_disks() {
    let mut stage = start();
    stage.run("write", json!({"text": "kept"}));

    for node in NODES {
        wait_for_sleep(&stage);
        stage.kill(node).unwrap();
        stage.wipe(node).unwrap();
        stage.restart(node).unwrap();
        stage.wait_until_ready(node);
    }

    assert_eq!(
        stage.rows("SELECT text FROM note"),
        json!([{"text": "kept"}])
    );
}

#[test]
fn a_world_that_sleeps_through_a_rotation_keeps_its_secrets() {
    let shop = Shop::open().unwrap();
    let allowed = format!("--allow-http={}", shop.url);
    let mut stage = Stage::start("caravan", &["vale"], &["--sleep-after-ms=300", &allowed]);
    set_secret(&stage, "shop", "hush");

    for step in ["add", "switch", "finish"] {
        // The primary goes last, so its heir is asleep as it takes over.
        let primary = stage.leader();
        wait_for_sleep(&stage);
        let file = stage.data(0).with_file_name("secrets.json");
        let token =
            json_lines(stage.command().args(["cluster", "rotate", step]).arg(file))[0]["token"]
                .take();
        stage.set_token(token.as_str().unwrap());
        for node in others(primary).into_iter().chain([primary]) {
            wait_for_sleep(&stage);
            stage.terminate(node).unwrap();
            stage.restart(node).unwrap();
            stage.wait_until_ready(node);
        }
    }

    stage.run("buy", json!({"url": shop.url}));
    wait_until("the order", || !shop.orders().is_empty());
    assert_eq!(shop.orders()[0].authorization, "Bearer hush");
}

#[test]
fn a_sleeping_match_can_be_asked_for_again() {
    let stage = start();
    stage.order("world template vale --expire-after 0");
    let made = stage.order("world match vale one");
    wait_until("the match to sleep", || {
        NODES.iter().all(|&it| is_asleep(&stage, it, "vale--one"))
    });

    assert_eq!(stage.order("world match vale one")["nonce"], made["nonce"]);
}

#[test]
fn a_node_is_not_ready_until_each_sleeping_copy_has_its_state() {
    let mut stage = start();
    let (module, worlds) = (
        reprise_builder::bundled_module("mischief").unwrap(),
        1..=200,
    );
    for world in worlds.clone().skip(1) {
        stage.publish(&format!("w{world}"), &module).unwrap();
    }
    wait_until("every copy to sleep", || {
        let page = stage.metrics(0, &stage.token).unwrap_or_default();
        let is_asleep = |it: &&str| it.starts_with("reprise_world_asleep{") && it.ends_with(" 1");
        page.lines().filter(is_asleep).count() == *worlds.end()
    });
    stage.terminate(0).unwrap();
    let packs = |stage: &Stage, world| {
        let mut files = crate::rig::files::files(stage.data(0), &format!("snapshot-{world}-"));
        files.retain(|it| it.extension().is_some_and(|it| it == "pack"));
        files
    };
    // Copies wake in turn, so this one is found out last.
    for pack in packs(&stage, *worlds.end()) {
        std::fs::remove_file(pack).unwrap();
    }

    stage.restart(0).unwrap();
    stage.wait_until_ready(0);

    let lacking = Vec::from_iter(worlds.filter(|&it| packs(&stage, it).is_empty()));
    assert!(lacking.is_empty(), "it has no state of {lacking:?}");
}
