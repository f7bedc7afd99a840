//! A tick that outgrows its budget, and an HTTP call that keeps failing, are shown to the operator.

use std::io::Write;

use reprise_builder::bundled_module;
use reprise_harness::Shop;
use serde_json::json;

use crate::outside::{set_secret, wait_for_outbox};
use crate::rig::{NODES, Stage, assert_says, browse, find, others, output, wait_until};

#[test]
fn a_tick_that_keeps_failing_is_shown_everywhere_until_it_sheds_work_alike_on_every_copy() {
    const ALARM: &str = r#"reprise_world_failing_timers{world="horde"} 1"#;
    let stage = Stage::with("horde");
    let failing = |node| stage.copy(node, "horde")["failing_timers"].take();
    stage.run("spawn", json!({"count": 250}));

    stage.run("start", json!({"sheds": false}));

    wait_until("every copy to tell", || {
        NODES
            .iter()
            .all(|&node| failing(node)[0]["reducer"] == "tick")
    });
    let status = output(stage.command().args(["status", "--world", "horde"]));
    assert_says(status.unwrap(), "a repeating timer of `tick` has failed");
    assert_says(stage.metrics(0, &stage.token).unwrap(), ALARM);
    browse("console-ticks.js", &[&stage.urls[0], &stage.token], |_| {});

    stage.run("start", json!({"sheds": true}));

    wait_until("the last monster to move", || {
        stage.rows("SELECT id FROM monster WHERE id = 249 AND moves > 1") != json!([])
    });
    stage.run("stop", json!({}));
    stage.settle();
    assert_eq!(NODES.map(failing), NODES.map(|_| json!([])));
    let page = stage.metrics(0, &stage.token).unwrap();
    assert!(!page.contains(ALARM));
    assert_says(
        page,
        r#"reprise_world_tick_lateness_seconds_count{world="horde"}"#,
    );
}

#[test]
fn a_module_that_reads_its_budget_is_refused_before_revision_8() {
    let stage = Stage::start_alone("bank", &[], &["--max-revision=7"]);
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(&bundled_module("horde").unwrap()).unwrap();

    let mut publish = stage.command();
    let refusal = output(
        publish
            .arg("publish")
            .arg(file.path())
            .args(["--world", "horde"]),
    );

    assert_says(
        refusal.unwrap_err(),
        "the module needs revision 8, and the cluster is at",
    );
}

#[test]
fn any_node_leads_to_why_an_http_call_is_failing() {
    let shop = Shop::open().unwrap();
    let stage = Stage::start(
        "caravan",
        &["west"],
        &[&format!("--allow-http={}", shop.url)],
    );
    set_secret(&stage, "shop", "hush");
    shop.set_failing(true);

    stage.run("buy", json!({"url": format!("{}/buy", shop.url)}));

    let shown = find("a second attempt to be shown", || {
        let replica = &stage.urls[others(stage.leader())[0]];
        let shown = stage.order(&format!("outbox show --world west --url {replica}"));
        Some(shown["failing_calls"][0].clone()).filter(|it| it["attempts"].as_u64() > Some(1))
    });
    assert_says(&shown["error"], "it answered 503");
    wait_until("a node's log to tell", || {
        (NODES.iter()).any(|&it| stage.log(it).unwrap().contains("will be tried again"))
    });
    shop.set_failing(false);
    assert_eq!(wait_for_outbox(&stage)["failing_calls"], json!([]));
}
