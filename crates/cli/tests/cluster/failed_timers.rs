//! A studio finds that its timers fail, mends its module, and has them run again.

use std::io::Write;

use reprise_builder::bundled_module;
use reprise_types::Revision;
use serde_json::json;

use crate::rig::{NODES, Stage, assert_says, output, wait_until};

fn reprise(stage: &Stage, arguments: &[&str]) -> Result<String, String> {
    output(
        stage
            .command()
            .env("REPRISE_WORLD", stage.world())
            .args(arguments),
    )
}

fn publish(stage: &Stage, module: &str, options: &[&str]) -> Result<String, String> {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(&bundled_module(module).unwrap()).unwrap();
    reprise(
        stage,
        &[&["publish", file.path().to_str().unwrap()], options].concat(),
    )
}

fn workshop() -> Stage {
    let stage = Stage::start("workshop-1", &["shop"], &[]);
    wait_until("the newest revision", || {
        (NODES.iter()).all(|&node| stage.copy(node, "shop")["revision"] == Revision::NEWEST.0)
    });
    stage
}

#[test]
fn a_publish_stops_at_a_migration_that_would_not_run_and_names_one_that_is_left_over() {
    let stage = workshop();
    stage.run("open", json!({"id": 1, "gold": 3, "silver": 4}));

    for options in [["--plan"], ["--destroy"]] {
        let refusal = publish(&stage, "workshop-slip", &options).unwrap_err();
        assert_says(&refusal, "`add_up` would not run");
        assert_says(&refusal, "it takes `gold` as u64, and the world has u32");
    }
    let plan = publish(&stage, "workshop-2", &[]).unwrap();
    assert_says(plan, "drop column `purse.gold`, which `add_up` reads");
    assert_eq!(
        stage.rows("SELECT total FROM purse"),
        json!([{"total": 304}])
    );

    let plan = publish(&stage, "workshop-2", &[]).unwrap();
    assert_says(plan, "note: `add_up` is not run on `purse`");
}

#[test]
fn a_migration_that_would_not_run_can_be_waived_by_name_but_that_allows_no_loss() {
    let stage = workshop();
    stage.run("open", json!({"id": 1, "gold": 3, "silver": 4}));
    let waive = |name, more: &[&str]| {
        publish(
            &stage,
            "workshop-slip",
            &[&["--allow-unused", name], more].concat(),
        )
    };

    assert_says(
        waive("another", &["--destroy"]).unwrap_err(),
        "add --allow-unused add_up",
    );
    assert_says(waive("add_up", &[]).unwrap_err(), "this would destroy");
    assert_says(
        waive("add_up", &["--destroy"]).unwrap(),
        "note: `add_up` is not used",
    );
    assert_eq!(stage.rows("SELECT total FROM purse"), json!([{"total": 0}]));
}

#[test]
fn failed_timers_outlast_restarts_a_fork_and_an_upgrade_and_are_then_retried_or_dropped() {
    let mut stage = workshop();
    for gold in [1, 30, 250] {
        stage.run("craft", json!({"gold": gold}));
    }
    let listed = |stage: &Stage, world| {
        stage.order(&format!("timers list --world {world}"))["timers"].take()
    };
    wait_until("two crafts to fail", || {
        !listed(&stage, "shop")[1].is_null()
    });
    let failed = listed(&stage, "shop");
    assert_eq!(
        (&failed[0]["row"]["gold"], &failed[0]["error"]),
        (&json!(30), &json!("too many nails"))
    );

    stage.kill_together(&NODES);
    stage.restart_all(&NODES);
    assert_eq!(listed(&stage, "shop"), failed);
    wait_until("the metric", || {
        let page = stage.metrics(1, &stage.token).unwrap_or_default();
        page.contains(r#"reprise_world_failed_timers{world="shop"} 2"#)
    });
    let data = stage.data(0).to_owned();
    reprise(
        &stage,
        &["fork", "--as", "copy", "--data", data.to_str().unwrap()],
    )
    .unwrap();
    assert_eq!(listed(&stage, "copy"), failed);

    let reader = stage.order("token issue reader --worlds shop")["token"].take();
    let order = json!({"ids": [failed[0]["id"]]}).to_string();
    let refused = stage.post(
        0,
        "failed-timers/drop",
        reader.as_str().unwrap(),
        order.as_bytes(),
    );
    assert_eq!(refused.status, 403);

    publish(&stage, "workshop-2", &[]).unwrap();
    assert_says(
        reprise(&stage, &["timers", "retry", "--table", "craft"]).unwrap(),
        "put back 2 of 2",
    );
    wait_until("one craft to fail again", || {
        listed(&stage, "shop")[0]["row"]["nails"] == 2500
    });
    assert_eq!(
        stage.rows("SELECT nails FROM loot"),
        json!([{"nails": 300}])
    );

    let stale = failed[1]["id"].to_string();
    assert_says(
        reprise(&stage, &["timers", "drop", &stale]).unwrap_err(),
        "no such failed timer",
    );
    assert_eq!(stage.order("timers drop --all --world shop")["done"], 1);
    assert_says(
        reprise(&stage, &["timers", "list"]).unwrap(),
        "no failed timers",
    );
}
