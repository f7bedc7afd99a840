//! A rewind, among worlds that share a name and copies that come and go.

use serde_json::json;

use crate::poison::{Poisoning, WORLD};
use crate::rig::{
    Newcomer, Stage, assert_says, find, held_request, output, read_status, send_raw, wait_until,
};

#[test]
fn the_delete_of_a_rewind_that_was_cut_short_spares_the_rewound_world() {
    let poisoning = Poisoning::by("panic");
    let url = &poisoning.stage.urls[0];
    let mut rewind = poisoning.rewind_command(0);
    let held = held_request(&mut rewind, url, "DELETE /v1/worlds/poisoned/ ");
    poisoning.rewind(0, &[]).unwrap();

    let status = || read_status(&send_raw(url, &held)).ok();
    assert_eq!(find("an answer", || status().filter(|&it| it < 500)), 404);

    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn a_rewind_refuses_another_clusters_folder() {
    let folder = Poisoning::by("panic").stage.into_folder();
    let poisoning = Poisoning::by("panic");

    let mut rewind = poisoning.stage.command();
    rewind.args(["rewind", "--world", WORLD, "--data"]);
    let refusal = output(rewind.arg(folder.path())).unwrap_err();

    assert_says(refusal, "another world of that name");
    poisoning.stage.order("world delete poisoned --yes");
}

#[test]
fn a_copy_that_has_been_removed_since_the_input_makes_a_rewind_need_accept_loss() {
    let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| "panic".to_owned());
    let reader = Newcomer::join(&stage, "d", &["--reader"]);
    stage.order("copy add d --world poisoned");
    let serves = || (reader.api.status(0, WORLD)).is_ok_and(|it| it["serving"] == true);
    wait_until("the read copy to serve", serves);
    let poisoning = Poisoning::of(stage, "panic");

    poisoning.stage.order("copy remove d --world poisoned");

    let refusal = poisoning.rewind(0, &[]).unwrap_err();
    assert_says(refusal, "node d had a copy, which has been removed");
    poisoning.rewind(0, &["--accept-loss"]).unwrap();
}

#[test]
fn a_copy_that_was_removed_while_the_world_served_is_no_risk_to_a_rewind() {
    let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| "panic".to_owned());
    let _reader = Newcomer::join(&stage, "d", &["--reader"]);
    stage.order("copy add d --world poisoned");
    stage.order("copy remove d --world poisoned");
    wait_until("the primary to vouch for it", || {
        stage.order("copy list --world poisoned")["departed"] == json!(null)
    });

    Poisoning::of(stage, "panic").rewind(0, &[]).unwrap();
}

#[test]
fn a_rewind_whose_spare_fills_the_nodes_waits_for_the_room_that_the_old_world_leaves() {
    let (worlds, flags) = ([WORLD, "bystander"], ["--memory-mb=34"]);
    let stage = Stage::sabotaged_with(&worlds, &flags, |_| "panic".to_owned());
    // With the directory that makes 75 copies, which count as 22 MiB. Its recent changes add nearly 2, and
    // more with each election. These nodes are full at 25.5, which the spare takes them past.
    (0..72).for_each(|it| _ = stage.order(&format!("world create w{it}")));
    let poisoning = Poisoning::of(stage, "panic");

    poisoning.rewind(0, &[]).unwrap();

    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn a_world_is_rewound_to_the_middle_of_a_tick_whose_second_timer_is_the_poison() {
    let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| "panic".to_owned());
    // A timer's row is its reducer's argument.
    let alarms = [1, u64::from_be_bytes(*b"\0{panic}")]
        .map(|id| json!({"id": id, "due": 0, "every": null, "fails": false}).to_string());
    let (cluster, alarms) = ((*stage).clone(), alarms.join("\n"));
    wait_until("a copy to stop", || {
        let path = format!("worlds/{WORLD}/import/alarm");
        _ = cluster.http(0, "POST", &path, &cluster.token, alarms.as_bytes());
        (stage.status(0, WORLD)).is_ok_and(|it| it["stopped_at"].is_u64())
    });
    let poisoning = Poisoning::of(stage, "panic");

    poisoning.rewind(0, &[]).unwrap();

    let rung = poisoning.stage.rows("SELECT alarm FROM ring");
    assert_eq!(rung, json!([{"alarm": 1}]));
}
