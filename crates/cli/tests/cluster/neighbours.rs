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
    let notes = json!({"count": 1000});
    let used = quota(&stage, "crowded", &[])["used_bytes"]
        .as_u64()
        .unwrap();
    let path = format!("worlds/crowded/quota?bytes={}", used + 20_000);
    stage.insist([0], |node| {
        stage.http(node, "PUT", &path, &stage.token, &[])
    });

    stage.run("fill", notes.clone());
    assert_says(
        stage.attempt("fill", notes.clone()).body,
        "would pass its quota",
    );

    assert_eq!(quota(&stage, "roomy", &[])["quota_bytes"], 50 << 20);
    for key in ["a", "b", "c"] {
        let fill = |node| stage.call(node, "roomy", "fill", &notes, Some(key));
        assert_eq!(stage.insist([0], fill).status, 200);
    }

    assert_eq!(quota(&stage, "crowded", &["0"])["quota_bytes"], 0);
    stage.kill_together(&[0, 1, 2]);
    stage.restart_all(&[0, 1, 2]);
    assert_eq!(stage.attempt("write", json!({"text": "more"})).status, 422);
    stage.run("erase", json!({"id": 1}));

    assert_eq!(
        quota(&stage, "crowded", &["--default"])["quota_bytes"],
        50 << 20
    );
    stage.run("fill", notes);
    stage.settle();
}
