//! What an operator is told of the messages and webhooks that one world undoes alone.

use reprise_builder::bundled_module;
use serde_json::{Value as Json, json};

use crate::outside::{crates, deliver, open_webhook, ship, trading_pair, wait_for_outbox};
use crate::rig::{NODES, Stage, assert_says, find, json_lines, output, wait_until};

fn restart_with(stage: &mut Stage, sabotage: &str) {
    stage.kill_together(&NODES);
    for node in NODES {
        stage.set_variable(node, "REPRISE_SABOTAGE", sabotage);
    }
    stage.restart_all(&NODES);
}

fn column<'a>(rows: &'a Json, name: &str) -> Vec<&'a str> {
    rows.as_array()
        .unwrap()
        .iter()
        .map(|it| it[name].as_str().unwrap())
        .collect()
}

#[test]
fn a_lone_restore_lists_webhooks_and_the_messages_of_a_busy_route() {
    let (stage, _folder, archive) = trading_pair();
    open_webhook(&stage);
    let before = stage.order("outbox show --world west")["position"].take();

    assert_eq!(
        [0, 1].map(|node| deliver(&stage, node, "order 7")),
        [200; 2]
    );
    stage.run(
        "start",
        json!({"peers": ["east"], "every_ms": 40, "left": 6}),
    );
    wait_until("every crate to cross", || crates(&stage, "east").len() == 6);
    stage.wait_for_archive();

    let said = stage.order(&format!(
        "restore --world west --dry-run --accept-loss --at {before} {archive}"
    ));
    let crossed = &said["outbox"]["crossed"];
    assert_eq!(
        column(crossed, "what"),
        [&["paid"][..], &["arrive"; 6]].concat()
    );
    assert_eq!(crossed[0]["value"], "order 7");
    let history =
        output(
            stage
                .command()
                .args(["history", "--world=west", "--reducer=paid", &archive]),
        );
    assert_says(history.unwrap(), "by a webhook");
    let fork = stage.order(&format!("fork --world west --as copy {archive}"));
    assert_eq!(fork["outbox"]["held"], true);
}

#[test]
fn an_accepted_loss_lists_what_crossed_from_the_archive() {
    let (mut stage, _folder, archive) = trading_pair();
    ship(&stage, "east");
    wait_for_outbox(&stage);
    stage.settle();
    stage.terminate(2).unwrap();
    (0..2).for_each(|_| ship(&stage, "east"));
    wait_for_outbox(&stage);
    stage.wait_for_archive();
    stage.kill_together(&[0, 1]);
    (0..2).for_each(|node| stage.wipe(node).unwrap());
    stage.restart_all(&NODES);

    wait_until("the worlds to stop", || {
        stage.order("recover --dry-run")["losses"]["west"].is_object()
    });
    let loss = stage.order(&format!("recover --accept-loss {archive}"))["losses"]["west"].take();

    let crossed = loss["archive"]["crossed"].as_array().unwrap();
    assert_eq!(
        Vec::from_iter(crossed.iter().map(|it| &it["value"]["id"])),
        [2, 3]
    );
    // The east has lost the same messages, so the two still agree.
    assert_eq!(
        (&loss["peers"], crates(&stage, "east")),
        (&json!([]), vec![1])
    );
}

#[test]
fn a_rewind_names_the_worlds_that_remember_what_it_undoes() {
    rewind_past_two_messages(true);
}

#[test]
fn a_rewind_names_a_world_that_was_first_met_in_what_it_undoes() {
    rewind_past_two_messages(false);
}

fn rewind_past_two_messages(has_met_before: bool) {
    // The nodes first run the poison, and then are replaced by ones that cannot.
    let mut stage = Stage::start("caravan", &["west"], &[]);
    stage
        .publish("east", &bundled_module("caravan").unwrap())
        .unwrap();
    stage.order("messages accept west --world east");
    stage.run("stock", json!({"first": 1, "count": 6}));
    if has_met_before {
        ship(&stage, "east");
        wait_for_outbox(&stage);
    }
    stage.attempt("ship_and_fail", json!({"to": "{panic}"}));
    (0..2).for_each(|_| ship(&stage, "east"));
    wait_for_outbox(&stage);
    restart_with(&mut stage, "panic");
    for node in NODES {
        find("the copy to stop", || {
            stage.status(node, "west").ok()?["stopped_at"].as_u64()
        });
    }

    let mut rewind = stage.command();
    rewind.args(["rewind", "--world", "west", "--accept-loss", "--data"]);
    let said = json_lines(rewind.arg(stage.data(0))).remove(0);

    let peers = json!([{"peer": "east", "sent": 2, "received": 0}]);
    assert_eq!(
        said["outbox"],
        json!({"held": true, "waiting": 0, "peers": peers})
    );
    assert_eq!(stage.listed_worlds().len(), 2, "its spare is deleted");
}

#[test]
fn a_message_that_is_poison_waits_for_its_rewound_receiver_and_then_runs_once() {
    let (mut stage, _folder, _) = trading_pair();
    restart_with(&mut stage, "panic");
    stage.order("messages accept east --world west");
    let in_the_east = |reducer, arguments: Json, key| {
        let call = |node| stage.call(node, "east", reducer, &arguments, Some(key));
        stage.insist(NODES, call).success().unwrap();
    };
    let poison = u64::from_be_bytes(*b"\0{panic}");
    in_the_east("stock", json!({"first": poison - 1, "count": 2}), "stock");
    for key in ["sound", "poison"] {
        in_the_east("ship", json!({"to": "west"}), key);
    }
    for node in NODES {
        find("the copy to stop", || {
            stage.status(node, "west").ok()?["stopped_at"].as_u64()
        });
    }
    stage.order("outbox hold --world east");

    json_lines(
        stage
            .command()
            .args(["rewind", "--world", "west", "--data"])
            .arg(stage.data(0)),
    );

    restart_with(&mut stage, "");
    stage.order("outbox release --world east");
    crate::restore_plans::publish(&stage, "caravan", "west");
    wait_until("the outcomes", || {
        stage.order("outbox show --world east")["outbox"]["waiting"] == 0
    });
    let count = |world, table| {
        stage.rows_from(NODES, world, &format!("SELECT COUNT(*) AS n FROM {table}"))[0]["n"].take()
    };
    assert_eq!(
        [
            count("west", "cargo"),
            count("east", "cargo"),
            count("east", "doubt")
        ],
        [8, 0, 0]
    );
}
