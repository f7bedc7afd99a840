//! A world has three seats wherever the cluster has three sound machines, however few founded it.

use serde_json::{Value as Json, json};

use crate::rig::{Crowd, Newcomer, Stage, assert_says, output, wait_until};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
pub(crate) const WORLD: &str = "ash";
pub(crate) const NO_REPAIRS: u32 = 3_600_000;
pub(crate) const ACCEPT_LOSS_ALONE: [&str; 3] = ["recover", "--accept-loss", "--no-other-voters"];
pub(crate) const NOTES: &str = "SELECT text FROM note";

pub(crate) fn join(stage: &Stage, name: &str) -> Newcomer {
    Newcomer::join(stage, name, &["--survey-interval-ms=200", "--gateways=1"])
}

#[track_caller]
pub(crate) fn wait_for_seats(stage: &Stage, seats: usize) {
    wait_until(&format!("{seats} seats everywhere"), || {
        let has_them = |world: &Json| world["voters"].as_array().unwrap().len() == seats;
        let stewards = stage.nodes().into_iter();
        stewards.filter(|it| it["directory"] == true).count() == seats
            && stage.listed_worlds().iter().all(has_them)
    });
}

#[track_caller]
pub(crate) fn wait_for_notes(node: &Newcomer, notes: &Json) {
    wait_until("a newcomer to have the notes", || {
        let answer = node.api.sql(0, WORLD, NOTES).and_then(|it| it.success());
        // A copy that is not yet ready passes queries on, so only its status shows what it has itself.
        let has_reached = |position: &Json| {
            let own = node.api.status(0, WORLD);
            own.is_ok_and(|it| {
                it["serving"] == true && it["position"].as_u64() >= position.as_u64()
            })
        };
        answer.is_ok_and(|it| it["rows"] == *notes && has_reached(&it["position"]))
    });
}

pub(crate) fn write(stage: &Stage, text: &str) {
    stage.run("write", json!({"text": text}));
}

#[test]
fn a_cluster_of_one_founder_grows_to_three_voters_and_outlives_it() {
    let mut stage = Stage::fleet(1, &[WORLD], &[], NO_REPAIRS);
    let crowd = Crowd::gather(&stage);
    let mut newcomers = Vec::new();
    for seats in 2..=3 {
        newcomers.push(join(&stage, ["a", "b", "c"][seats - 1]));
        stage.order(&format!("world create of-{seats}"));
        wait_for_seats(&stage, seats);
        crowd.make_progress();
    }
    crowd.disperse().assert_kept_by(&stage, &[A]);
    write(&stage, "kept");
    let notes = stage.rows(NOTES);

    stage.kill(A).unwrap();

    let c = newcomers.last().unwrap();
    wait_for_notes(c, &notes);
    wait_until("the directory to go on", || {
        output(c.api.command().args(["world", "list"])).is_ok()
    });
}

#[test]
fn no_drain_leaves_fewer_than_three_nodes_while_it_grows() {
    // The fleet controller never looks, so the directory keeps its one seat.
    let stage = Stage::of_size(
        1,
        "mischief",
        &[WORLD],
        &["--", "--survey-interval-ms=3600000"],
    );
    let mut newcomers = Vec::new();
    for name in ["b", "c"] {
        newcomers.push(join(&stage, name));
        for leaver in ["a", name] {
            let drain = ["node", "drain", "--no-wait", leaver];
            let refusal = output(stage.command().args(drain)).unwrap_err();
            assert_says(refusal, "needs 3 nodes");
        }
    }
}

/// It needs no one's vote by its flags, and must not take the directory for its own.
#[test]
fn a_lone_founder_that_loses_its_disk_comes_back_to_the_cluster_that_has_grown() {
    let mut stage = Stage::fleet(1, &[WORLD], &[], NO_REPAIRS);
    let _newcomers = ["b", "c"].map(|name| join(&stage, name));
    wait_for_seats(&stage, 3);
    let acknowledged = Crowd::gather(&stage).disperse();

    stage.kill(A).unwrap();
    stage.wipe(A).unwrap();
    // It exits if no one has called in time, and is then started again, as by its service.
    wait_until("node a to vote", || {
        if stage.pid(A).is_err() || stage.has_died(A).unwrap() {
            stage.launch(A, &[]).unwrap();
        }
        stage.status(A, WORLD).is_ok_and(|it| it["votes"] == true)
    });

    acknowledged.assert_kept_by(&stage, &[A]);
}

#[test]
fn it_takes_no_empty_directory_for_its_own_once_it_has_been_called() {
    let mut stage = Stage::fleet(1, &[WORLD], &[], NO_REPAIRS);
    let [mut b, mut c] = ["b", "c"].map(|name| join(&stage, name));
    wait_for_seats(&stage, 3);
    let acknowledged = Crowd::gather(&stage).disperse();

    // With c away there is no primary to give it the log, so all that it learns from b is the founding.
    c.kill();
    stage.kill(A).unwrap();
    stage.wipe(A).unwrap();
    let earlier = stage.log(A).unwrap().len();
    wait_until("node a to be called", || {
        if stage.pid(A).is_err() || stage.has_died(A).unwrap() {
            stage.launch(A, &[]).unwrap();
        }
        stage.log(A).unwrap()[earlier..].contains("is of the founding")
    });
    b.kill();
    stage.kill(A).unwrap();
    stage.launch(A, &[]).unwrap();
    wait_until("node a to listen", || {
        stage.http(A, "GET", "ready", &stage.token, &[]).is_ok()
    });

    // Whatever this answers, it must not give up what b and c have.
    _ = output(stage.command().args(ACCEPT_LOSS_ALONE));
    let ready = stage.http(A, "GET", "ready", &stage.token, &[]).unwrap();
    assert_eq!(ready.status, 503);
    [&mut b, &mut c].into_iter().for_each(Newcomer::restart);
    wait_until("node a to vote", || {
        stage.status(A, WORLD).is_ok_and(|it| it["votes"] == true)
    });
    acknowledged.assert_kept_by(&stage, &[A]);
}

/// Out of the others' reach, it cannot be told from a lone founder that has rebooted.
#[test]
fn a_founder_that_is_put_back_to_when_it_was_alone_undoes_nothing_that_three_acknowledged() {
    let mut stage = Stage::fleet(1, &[WORLD], &[], NO_REPAIRS);
    write(&stage, "alone");
    stage.kill(A).unwrap();
    let image = stage.back_up(A).unwrap();
    stage.restart(A).unwrap();
    let mut newcomers = ["b", "c"].map(|name| join(&stage, name));
    wait_for_seats(&stage, 3);
    write(&stage, "together");
    let notes = stage.rows(NOTES);

    newcomers.iter_mut().for_each(Newcomer::kill);
    stage.kill(A).unwrap();
    stage.restore(A, &image).unwrap();
    stage.erase_mark(A).unwrap();
    stage.restart(A).unwrap();
    for number in 0..40 {
        write(&stage, "astray");
        stage.order(&format!("quota --world {WORLD} {}", 100 + number));
    }
    stage.order("world create astray");
    newcomers.iter_mut().for_each(Newcomer::restart);

    (newcomers.iter()).for_each(|it| wait_for_notes(it, &notes));
    wait_until("node a to have them too", || {
        let answer = stage.sql(A, WORLD, NOTES).and_then(|it| it.success());
        answer.is_ok_and(|it| it["rows"] == notes)
    });
    wait_until("node a to list what the others do", || {
        let listed = output(stage.command().args(["world", "list"]));
        listed.is_ok_and(|it| it.contains(WORLD) && !it.contains("astray"))
    });
}

#[test]
fn a_new_world_has_no_seat_on_a_lost_machine_and_gets_its_third_from_the_next() {
    let mut stage = Stage::fleet(3, &[], &[], NO_REPAIRS);
    stage.kill(C).unwrap();
    wait_until("the machine to be declared lost", || {
        output(stage.command().args(["node", "lost", "c"])).is_ok()
    });
    wait_until("it to leave the directory", || {
        stage.nodes()[C]["directory"] == false
    });

    // Neither has heard the operator in its present life.
    stage.kill_together(&[A, B]);
    (A..=B).for_each(|node| stage.erase_mark(node).unwrap());
    stage.restart_all(&[A, B]);
    stage.order(&format!("world create {WORLD}"));

    assert_eq!(stage.nodes()[C]["copies"], 0);
    assert_eq!(stage.voters(WORLD), [A, B]);
    stage.wipe(C).unwrap();
    stage.restart(C).unwrap();
    wait_for_seats(&stage, 3);
}
