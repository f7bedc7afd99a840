//! A reboot beside an absent voter needs no operator, and an old disk still costs no acknowledged write.

use std::time::Duration;

use serde_json::json;

use crate::forgetting::{WORLDS, assert_no_service};
use crate::rig::{Crowd, NODES, Stage, assert_says, output, wait_until};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const NO_REPAIR_MS: u32 = 3_600_000;

fn reboot(stage: &mut Stage, node: usize) {
    stage.kill(node).unwrap();
    stage.erase_mark(node).unwrap();
    stage.restart(node).unwrap();
}

pub(crate) fn wait_for_two_seats(stage: &Stage) {
    wait_until("the seats to be given up", || {
        let voters = stage
            .nodes()
            .into_iter()
            .filter(|it| it["directory"] == true);
        voters.count() == 2
            && stage
                .listed_worlds()
                .iter()
                .all(|it| it["voters"][2].is_null())
    });
}

fn probe(stage: &Stage, node: usize, path: &str) -> bool {
    (stage.http(node, "GET", path, "", b"")).is_ok_and(|it| it.status == 200)
}

fn zone_of(stage: &Stage, node: usize) -> (String, Vec<usize>) {
    let nodes = stage.nodes();
    let name = |node: usize| char::from(b'a' + node as u8).to_string();
    let zone = |node| &nodes.iter().find(|it| it["name"] == name(node)).unwrap()["zone"];
    let members = (0..nodes.len()).filter(|&it| zone(it) == zone(node));
    (zone(node).as_str().unwrap().to_owned(), members.collect())
}

#[test]
fn either_survivor_may_reboot_once_the_third_has_been_dead_for_some_seconds() {
    let mut stage = Stage::start("mischief", &WORLDS, &[]);
    let silence = stage.switch_off(&[C]);
    wait_for_two_seats(&stage);
    for node in [A, B] {
        let acknowledged = Crowd::gather(&stage).disperse();
        reboot(&mut stage, node);
        acknowledged.assert_kept_by(&stage, &[A, B]);
    }

    // A node is ready only once it has its seats back, so another may then go.
    let acknowledged = Crowd::gather(&stage).disperse();
    drop(silence);
    stage.restart(C).unwrap();
    wait_until("the third to be ready", || probe(&stage, C, "ready"));
    stage.kill(A).unwrap();
    acknowledged.assert_kept_by(&stage, &[B, C]);
}

/// Both logs say that there are three seats, and neither has what the two survivors acknowledged.
#[test]
fn the_absent_voter_and_an_old_disk_with_a_note_do_not_go_on_together() {
    // A paused node then loses its seat as soon as one that is cut off.
    let flags = ["--no-mark", "--drop-stopped-after-ms=0"];
    let mut stage = Stage::start("mischief", &WORLDS, &flags);
    stage.terminate(B).unwrap();
    let with_note = stage.back_up(B).unwrap();
    stage.restart(B).unwrap();
    wait_until("the node to be ready", || probe(&stage, B, "ready"));
    // It may be the note's keeper, and a pause does not make it forget.
    stage.pause(C).unwrap();
    wait_for_two_seats(&stage);
    let acknowledged = Crowd::gather_at(&stage, &WORLDS, &[A, B]).disperse();

    stage.pause(A).unwrap();
    stage.kill(B).unwrap();
    stage.restore(B, &with_note).unwrap();
    stage.restart(B).unwrap();
    stage.resume(C).unwrap();
    assert_no_service(&stage, &[B]);
    crate::forgetting::assert_only_local_reads(&stage, C);

    stage.resume(A).unwrap();
    acknowledged.assert_kept(&stage);
}

#[test]
fn a_clean_reboot_needs_no_third_voter_unless_the_disk_is_not_as_it_was_left() {
    let mut stage = Stage::start("mischief", &WORLDS, &[]);
    // Without a mark every start is a reboot, as in a container. The peer that it met first keeps its note.
    stage.kill_together(&[B, C]);
    stage.restart_with(B, &["--no-mark"]).unwrap();
    wait_until("the two to meet", || {
        stage.log(B).unwrap().contains("reprise node lost c")
    });
    stage.restart(C).unwrap();
    for node in [B, C] {
        wait_until("the node to be ready", || probe(&stage, node, "ready"));
    }

    let acknowledged = Crowd::gather(&stage).disperse();
    stage.terminate(B).unwrap();
    stage.kill(C).unwrap();
    let with_note = stage.back_up(B).unwrap();
    stage.restart_with(B, &["--no-mark"]).unwrap();
    acknowledged.assert_kept_by(&stage, &[A, B]);

    let acknowledged = Crowd::gather(&stage).disperse();
    stage.kill(B).unwrap();
    stage.restore(B, &with_note).unwrap();
    stage.restart_with(B, &["--no-mark"]).unwrap();
    stage.restart(C).unwrap();
    acknowledged.assert_kept(&stage);
    assert_eq!(
        stage
            .log(B)
            .unwrap()
            .matches("vouches that this disk")
            .count(),
        1
    );
}

#[test]
fn one_command_declares_a_zone_lost_and_local_reads_go_on_until_then() {
    let mut stage = Stage::fleet(6, &WORLDS, &["--zones=3"], NO_REPAIR_MS);
    let ((name, zone), (running, rebooted)) = (zone_of(&stage, C), zone_of(&stage, B));
    let (world, (_, untouched)) = (WORLDS[0], zone_of(&stage, A));
    let seated = stage
        .voters(world)
        .into_iter()
        .find(|it| untouched.contains(it))
        .unwrap();
    wait_until("the node to be ready", || probe(&stage, seated, "ready"));
    stage.kill_together(&[&zone[..], &rebooted].concat());
    rebooted
        .iter()
        .for_each(|&node| stage.erase_mark(node).unwrap());
    stage.restart_all(&rebooted);

    let call = || {
        stage
            .call(seated, world, "count_calls", &json!({}), Some("k"))
            .unwrap()
            .status
    };
    let local = format!("worlds/{world}/sql?freshness=local");
    wait_until("the world to wait", || {
        stage.log(seated).unwrap().contains("reprise node lost")
    });
    wait_until("a local read", || {
        let read = stage.http(seated, "POST", &local, &stage.token, b"SELECT * FROM tally");
        read.unwrap().status == 200
    });
    assert_ne!(call(), 200);
    assert_ne!(
        stage
            .sql(seated, world, "SELECT * FROM tally")
            .unwrap()
            .status,
        200
    );

    let complaint =
        |zone| output(stage.command().args(["node", "lost", "--zone", zone])).unwrap_err();
    assert_says(complaint(&running), "is running");
    assert_says(complaint("moon"), "no node is in a zone");
    let answer = stage.order(&format!("node lost --zone {name}"));
    assert_eq!(answer["lost"].as_array().unwrap().len(), zone.len());
    wait_until("the world to go on", || call() == 200);
}

/// The other two wait for node c for longer than they would for a silent machine. Then one of them dies.
fn returns_as_another_dies(leave: fn(&mut Stage), come_back: fn(&mut Stage)) {
    let mut stage = Stage::start("mischief", &WORLDS, &[]);
    NODES.iter().for_each(|&it| stage.wait_until_ready(it));
    leave(&mut stage);
    let crowd = Crowd::gather_at(&stage, &WORLDS, &[A, B]);
    std::thread::sleep(Duration::from_secs(6));
    let acknowledged = crowd.disperse();

    stage.kill(B).unwrap();
    come_back(&mut stage);

    acknowledged.assert_kept_by(&stage, &[A, C]);
}

#[test]
fn a_voter_whose_process_was_dead_for_a_while_stands_in_for_the_next_that_dies() {
    returns_as_another_dies(|it| it.kill(C).unwrap(), |it| it.restart(C).unwrap());
}

#[test]
fn so_does_one_that_was_paused() {
    returns_as_another_dies(|it| it.pause(C).unwrap(), |it| it.resume(C).unwrap());
}

#[test]
fn a_dead_process_on_a_machine_that_answers_loses_its_seat_in_the_end() {
    let mut stage = Stage::start("mischief", &WORLDS, &["--drop-stopped-after-ms=4000"]);
    stage.kill(C).unwrap();
    wait_for_two_seats(&stage);
    let acknowledged = Crowd::gather(&stage).disperse();

    reboot(&mut stage, A);

    acknowledged.assert_kept_by(&stage, &[A, B]);
}

#[test]
fn a_world_that_is_made_during_a_reboot_beside_a_dead_machine_starts() {
    let mut stage = Stage::start("mischief", &WORLDS[..1], &[]);
    let _silence = stage.switch_off(&[C]);
    wait_for_two_seats(&stage);
    stage.kill(B).unwrap();
    stage.erase_mark(B).unwrap();
    let survivor = stage.at(vec![stage.urls[A].clone()]);
    let create = |name| {
        wait_until("the world to start", || {
            let answer = survivor.http(0, "PUT", &format!("worlds/{name}"), &survivor.token, b"");
            answer.is_ok_and(|it| it.status == 200)
        })
    };

    std::thread::scope(|scope| {
        for name in ["dune", "fen", "moor"] {
            scope.spawn(move || create(name));
        }
        stage.restart(B).unwrap();
    });

    [A, B].iter().for_each(|&it| stage.wait_until_ready(it));
}

/// For the open bugs below: see `tests/known-bugs/bugs`.
fn assert_goes_on_without(stage: &Stage, name: &str) {
    wait_until("the world to serve", || {
        let refusal = stage
            .status(A, stage.world())
            .unwrap_or_default()
            .to_string();
        let advice = format!("reprise node lost {name}");
        let is_advised = refusal.contains(&advice) || stage.log(A).unwrap().contains(&advice);
        assert!(!is_advised, "it waits for an operator");
        let answer = stage.call(A, stage.world(), "count_calls", &json!({}), None);
        answer.is_ok_and(|it| it.status == 200)
    });
}

/// B201.
#[test]
#[should_panic(expected = "it waits for an operator")]
fn a_voter_whose_machine_was_silent_stands_in_for_the_next_that_dies() {
    let mut stage = Stage::start("mischief", &WORLDS[..1], &[]);
    let silence = stage.switch_off(&[C]);
    wait_for_two_seats(&stage);
    stage.kill(B).unwrap();
    drop(silence);
    stage.restart(C).unwrap();

    assert_goes_on_without(&stage, "b");
}

/// WEAK-12.
#[test]
#[should_panic(expected = "it waits for an operator")]
fn a_voter_may_lose_power_beside_one_that_still_has_its_seat() {
    let mut stage = Stage::start("mischief", &WORLDS[..1], &[]);
    stage.kill(C).unwrap();
    reboot(&mut stage, B);

    assert_goes_on_without(&stage, "c");
}
