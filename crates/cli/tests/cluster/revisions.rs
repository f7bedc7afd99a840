//! Upgrading Reprise itself. A node that is held to revision 1 stands for the older binary.

use reprise_builder::bundled_module;
use reprise_types::Revision;
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::rig::files::proven_snapshots;
use crate::rig::{Crowd, NODES, Operator, Stage, assert_says, json_lines, output, wait_until};

const NEWEST: u32 = Revision::NEWEST.0;

/// Restarts a node as one whose newest revision is this.
fn install(stage: &mut Stage, node: usize, revision: u32) {
    stage.terminate(node).unwrap();
    let limit = format!("--max-revision={revision}");
    stage.restart_with(node, &[&limit]).unwrap();
}

fn revisions(stage: &Stage) -> [Json; 3] {
    NODES.map(|node| stage.copy(node, stage.world())["revision"].take())
}

/// Only revision 2's prices leave this call within its budget.
fn can_pore(stage: &Stage) -> bool {
    let outcome = stage.attempt("pore", json!({})).success();
    outcome
        .inspect_err(|why| assert_says(why, "budget"))
        .is_ok()
}

#[test]
fn a_rolling_upgrade_fails_no_call_and_switches_once_the_last_node_is_ready() {
    let archive = TempDir::new().unwrap();
    let place = archive.path().display().to_string();
    let variables = [
        ("REPRISE_ARCHIVE", place),
        ("REPRISE_MAX_REVISION", "1".to_owned()),
    ];
    let (operator, mut stage) = Operator::with_cluster("mischief", &variables, &[]);
    let crowd = Crowd::gather(&stage);

    // The first node is rolled back on the way, so one is always too old.
    for (node, revision) in [(0, 2), (1, 2), (0, 1), (2, 2)] {
        install(&mut stage, node, revision);
        stage.wait_to_serve(node);
        crowd.make_progress();
        assert_eq!(revisions(&stage), [1, 1, 1]);
        assert!(!can_pore(&stage));
    }
    let metrics = stage.metrics(1, &stage.token).unwrap();
    assert_says(&metrics, "reprise_newest_revision 2");
    assert_says(&metrics, r#"reprise_world_revision{world="mischief"} 1"#);

    install(&mut stage, 0, 2);
    wait_until("the switch", || revisions(&stage) == [2, 2, 2]);
    crowd.make_progress();
    assert!(can_pore(&stage));
    crowd.disperse().assert_kept(&stage);
    stage.settle();

    // The past is run again under the rules of its day.
    stage.wait_for_archive();
    let deeds = json_lines(&mut operator.command(&["history", "--reducer=pore", "--from=1"]));
    let has_written = |deed: &Json| deed["changes"] != json!([]);
    let written: Vec<_> = deeds.iter().map(has_written).collect();
    assert_eq!(written, [false, false, false, false, true]);
}

#[test]
fn a_node_that_is_rolled_back_too_late_refuses_the_world_and_says_why() {
    let mut stage = Stage::with("mischief");
    wait_until("the switch", || revisions(&stage) == [NEWEST; 3]);
    let crowd = Crowd::gather(&stage);

    install(&mut stage, 0, 1);
    let reason = format!("the world is at revision {NEWEST}, and this node runs none beyond 1");
    wait_until("the refusal", || stage.log(0).unwrap().contains(&reason));
    crowd.make_progress();

    assert_says(stage.status(0, "mischief").unwrap_err(), &reason);
    let answer = stage.sql(0, "mischief", "SELECT * FROM tally").unwrap();
    assert_says(answer.success().unwrap_err(), &reason);
    let ready = stage.http(0, "GET", "ready", &stage.token, &[]).unwrap();
    assert_eq!(ready.status, 503);

    install(&mut stage, 0, NEWEST);
    crowd.disperse().assert_kept(&stage);
    stage.settle();
}

#[test]
fn a_copy_that_cannot_run_its_world_trims_its_log_and_still_holds_the_world() {
    let mut stage = Stage::start("mischief", &["mischief"], &["--snapshot-log-bytes=100000"]);
    wait_until("the switch", || revisions(&stage) == [NEWEST; 3]);
    let tallies = Crowd::gather(&stage).disperse();
    let snapshots = |stage: &Stage| proven_snapshots(stage.data(0));
    let post = |stage: &Stage| {
        let letter = json!({"recipient": "0".repeat(32), "text": "x".repeat(50_000)});
        let post = |node| stage.call(node, "mischief", "post", &letter, None);
        stage.insist([1, 2], post).success().unwrap();
    };

    // It begins too far behind for the others' logs.
    stage.terminate(0).unwrap();
    for _ in 0..5 {
        let newest = |node| proven_snapshots(stage.data(node)).pop();
        let before = [1, 2].map(|node| (node, newest(node)));
        wait_until("later snapshots", || {
            post(&stage);
            before.iter().all(|(node, old)| newest(*node) > *old)
        });
    }
    stage.restart_with(0, &["--max-revision=1"]).unwrap();

    // It fetches another only once it has trimmed up to the last.
    for _ in 0..3 {
        let before = snapshots(&stage);
        wait_until("a snapshot to replace the last", || {
            post(&stage);
            let now = snapshots(&stage);
            now.last() > before.last() && before.iter().all(|it| !now.contains(it))
        });
    }

    install(&mut stage, 0, NEWEST);
    tallies.assert_kept(&stage);
    stage.settle();
}

#[test]
fn a_fleet_takes_its_worlds_off_a_node_that_is_too_old_and_gives_it_no_more() {
    let mut stage = Stage::fleet(4, &["amber", "basalt"], &[], 1000);
    let old = stage.voters("amber")[0];
    let has_switched = |stage: &Stage| stage.copy(old, "amber")["revision"] == NEWEST;
    wait_until("the switch", || has_switched(&stage));

    install(&mut stage, old, 1);

    stage.wait_until_empty(old);
    assert_eq!(stage.nodes()[old]["revision"], 1);
    let module = reprise_builder::bundled_module("mischief").unwrap();
    let others = stage.urls.iter().filter(|&url| *url != stage.urls[old]);
    (stage
        .at(others.cloned().collect())
        .publish("cinder", &module))
    .unwrap();
    assert_eq!(stage.nodes()[old]["copies"], 0);
}

#[test]
fn a_machine_that_has_been_declared_lost_does_not_hold_the_revision_back() {
    let variables = [("REPRISE_MAX_REVISION", "1".to_owned())];
    let (_operator, mut stage) = Operator::with_cluster("mischief", &variables, &[]);
    stage.kill(2).unwrap();
    wait_until("node c to be declared lost", || {
        output(stage.command().args(["node", "lost", "c"])).is_ok()
    });

    // Neither of the new processes has heard the operator.
    for node in [0, 1] {
        install(&mut stage, node, NEWEST);
        stage.wait_to_serve(node);
    }

    wait_until("the switch", || {
        stage.copy(0, stage.world())["revision"] == NEWEST
    });
    assert!(can_pore(&stage));
}

#[test]
fn a_module_that_an_older_binary_could_not_run_waits_for_the_revision() {
    let variables = [("REPRISE_MAX_REVISION", "3".to_owned())];
    let (_operator, mut stage) = Operator::with_cluster("mischief", &variables, &[]);
    let module = bundled_module("parties").unwrap();
    let publish = |stage: &Stage| {
        let answer = stage.http(0, "POST", "worlds/parties/publish", &stage.token, &module);
        answer.unwrap().success()
    };
    wait_until("the refusal", || {
        let refusal = publish(&stage).unwrap_err().to_string();
        refusal.contains("needs revision 4, and the cluster is at 3")
    });

    for node in NODES {
        install(&mut stage, node, NEWEST);
        stage.wait_to_serve(node);
    }
    wait_until("the publish", || publish(&stage).is_ok());
}
