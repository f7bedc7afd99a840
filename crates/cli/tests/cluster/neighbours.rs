//! What one world does to itself, it does not do to the others on its nodes.

use serde_json::{Value as Json, json};

use crate::rig::{Stage, assert_says, output};

#[test]
fn a_world_at_its_quota_refuses_growth_on_every_copy_and_its_neighbour_grows_on() {
    let mut stage = Stage::start("mischief", &["crowded", "roomy"], &["--world-quota-mb=50"]);
    let quota = |stage: &Stage, world: &str, arguments: &[&str]| -> Json {
        let mut command = stage.command();
        command
            .args(["quota", "--json", "--world", world])
            .args(arguments);
        serde_json::from_str(&output(&mut command).unwrap()).unwrap()
    };
    let note = json!({"text": "x".repeat(300_000)});
    assert_eq!(quota(&stage, "crowded", &["1"])["quota_bytes"], 1 << 20);

    for _ in 0..3 {
        stage.run("write", note.clone());
    }
    let refusal = stage.attempt("write", note.clone());
    assert_says(refusal.body, "would pass its quota of 1048576 bytes");

    assert_eq!(quota(&stage, "roomy", &[])["quota_bytes"], 50 << 20);
    for key in ["a", "b", "c", "d"] {
        let write = |node| stage.call(node, "roomy", "write", &note, Some(key));
        assert_eq!(stage.insist([0], write).status, 200);
    }

    stage.kill_together(&[0, 1, 2]);
    stage.restart_all(&[0, 1, 2]);
    assert_eq!(stage.attempt("write", note.clone()).status, 422);
    stage.run("erase", json!({"id": 1}));
    stage.run("write", note.clone());

    assert_eq!(
        quota(&stage, "crowded", &["--default"])["quota_bytes"],
        50 << 20
    );
    stage.run("write", note);
    stage.settle();
}
