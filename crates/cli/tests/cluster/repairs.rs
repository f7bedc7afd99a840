//! Worlds that get back to three copies, though something on the way makes no headway.

use serde_json::json;

use crate::rig::{Stage, output, wait_until};

const GRACE_MS: u32 = 2_000;

fn name(node: usize) -> String {
    char::from(b'a' + node as u8).to_string()
}

/// The world is given work meanwhile, or no disk could be seen to stall.
#[track_caller]
fn wait_for_three_voters_but(stage: &Stage, failed: &[usize]) {
    wait_until("three sound voters", || {
        let call = ["call", "--world", "ash", "write", r#"{"text": "more"}"#];
        let has_served = output(stage.command().args(call)).is_ok();
        let listed = stage.listed("ash");
        let voters = listed["voters"].as_array().unwrap();
        has_served
            && voters.len() == 3
            && failed.iter().all(|&it| !voters.contains(&json!(name(it))))
    });
}

#[test]
fn a_repair_passes_over_a_stalled_disk() {
    let mut stage = Stage::fleet(5, &["ash"], &[], GRACE_MS);
    stage.order("node drain e");
    let (voters, nodes) = (stage.voters("ash"), stage.nodes());
    let spare = (0..4).find(|it| !voters.contains(it)).unwrap();
    let dead = voters
        .iter()
        .min_by_key(|&&it| nodes[it]["directory"] == true);
    let dead = *dead.unwrap();

    // The only node that could take the copy has a stalled disk, until the fleet controller has had its say.
    stage.stall(spare).unwrap();
    stage.kill(dead).unwrap();
    wait_until("the stalled node to be chosen, or ruled out", || {
        stage.listed("ash")["joining"][0] == name(spare) || stage.nodes()[spare]["up"] == false
    });
    stage.order("node resume e");

    wait_for_three_voters_but(&stage, &[dead, spare]);
}

#[test]
fn a_creation_is_acknowledged_only_if_its_world_has_started() {
    create_on_lost_machines("worlds/ash");
}

#[test]
fn a_size_that_was_only_announced_does_not_show_that_a_world_has_started() {
    create_on_lost_machines("worlds/ash?bytes=1000000");
}

fn create_on_lost_machines(path: &str) {
    let mut stage = Stage::fleet(5, &[], &[], GRACE_MS);
    let create = |stage: &Stage| stage.http(0, "PUT", path, &stage.token, b"").unwrap();

    // The two have no seat in the directory, and so are the first choice until they are missed.
    stage.kill_together(&[3, 4]);
    let mut answer = create(&stage);
    wait_until("the world to be listed", || {
        let is_listed = !stage.listed_worlds().is_empty();
        if !is_listed {
            answer = create(&stage);
        }
        is_listed
    });

    let voters = stage.listed("ash")["voters"].take();
    if ["d", "e"]
        .iter()
        .all(|it| voters.as_array().unwrap().contains(&json!(it)))
    {
        assert_ne!(answer.status, 200);
        wait_until("advice", || {
            let refusal = create(&stage).success().unwrap_err();
            refusal
                .to_string()
                .contains("reprise world delete --force ash")
        });
        wait_until("the two to be missed", || {
            stage.nodes()[3..].iter().all(|it| it["up"] == false)
        });
        for name in ["d", "e"] {
            let mut lost = stage.command();
            lost.args(["node", "lost", name]);
            wait_until("its loss", || output(&mut lost).is_ok());
        }
        stage.order("world delete --force --yes ash");
    }
    wait_until("the world to start", || create(&stage).status == 200);
    stage.primary("ash").unwrap();
}
