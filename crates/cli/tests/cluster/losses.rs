//! Machines that are replaced or gone for good, and more harm than a world can bear: it needs an operator
//! only when it must, says which command to give, and never serves less than it acknowledged unasked.

use crate::forgetting::{WORLDS, assert_no_service, assert_only_local_reads};
use crate::rig::{Crowd, NODES, Newcomer, Stage, assert_says, output, wait_until};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

fn start() -> Stage {
    Stage::start("mischief", &WORLDS, &[])
}

#[track_caller]
fn wait_for_advice(stage: &Stage, node: usize, command: &str) {
    wait_until(&format!("node {node} to advise `{command}`"), || {
        stage.log(node).unwrap().contains(command)
    });
}

fn reboot(stage: &mut Stage, node: usize) {
    stage.kill(node).unwrap();
    stage.erase_mark(node).unwrap();
    stage.restart(node).unwrap();
}

fn complaint(stage: &Stage, words: &str) -> String {
    output(stage.command().args(words.split(' '))).unwrap_err()
}

#[test]
fn one_command_revives_a_cluster_that_lost_a_machine_and_rebooted_another() {
    let mut stage = start();
    let acknowledged = Crowd::gather(&stage).disperse();
    // A few seconds between the two would be enough for the seat to be given up unasked.
    stage.kill_together(&[A, C]);
    stage.erase_mark(A).unwrap();
    stage.restart(A).unwrap();
    wait_for_advice(&stage, A, "reprise node lost c");
    assert_no_service(&stage, &[A]);
    assert_only_local_reads(&stage, B);
    assert_says(complaint(&stage, "node lost b"), "is running");

    stage.order("node lost c");
    acknowledged.assert_kept_by(&stage, &[A, B]);

    // Once the two have given up the third seat, either can reboot and need no one.
    wait_until("the seat to be given up", || {
        let worlds = stage.listed_worlds();
        stage.nodes()[C]["directory"] == false && worlds.iter().all(|it| it["voters"][2].is_null())
    });
    reboot(&mut stage, B);
    let later = Crowd::gather(&stage).disperse();

    // The lost disk is not let back in, but a new machine may have its name.
    stage.launch(C, &[]).unwrap();
    wait_until("the lost machine to exit", || stage.has_died(C).unwrap());
    assert_says(stage.log(C).unwrap(), "has been declared lost");
    stage.wipe(C).unwrap();
    stage.restart(C).unwrap();
    wait_until("the new machine to vote", || {
        let votes = |world| stage.copy(C, world)["votes"] == true;
        WORLDS.into_iter().all(votes)
    });
    stage.kill(A).unwrap();
    later.assert_kept_by(&stage, &[B, C]);
}

#[test]
fn a_world_that_loses_one_of_its_last_two_voters_goes_on_with_any_new_machine() {
    let mut stage = start();
    let lose = |stage: &mut Stage, node, name| {
        stage.kill(node).unwrap();
        wait_until("the machine to be declared lost", || {
            output(stage.command().args(["node", "lost", name])).is_ok()
        });
    };
    lose(&mut stage, C, "c");
    wait_until("the seat to be given up", || {
        let worlds = stage.listed_worlds();
        stage.nodes()[C]["directory"] == false && worlds.iter().all(|it| it["voters"][2].is_null())
    });
    let acknowledged = Crowd::gather(&stage).disperse();

    lose(&mut stage, B, "b");
    wait_for_advice(&stage, A, "start a lost one again under its name");
    stage.wipe(C).unwrap();
    stage.restart(C).unwrap();

    acknowledged.assert_kept_by(&stage, &[A, C]);
}

#[test]
fn a_machine_that_was_replaced_has_no_vote_when_it_returns() {
    let mut stage = start();
    stage.kill(C).unwrap();
    let old = stage.set_aside(C).unwrap();
    stage.restart(C).unwrap();
    stage.settle();

    stage.kill(B).unwrap();
    let acknowledged = Crowd::gather(&stage).disperse();
    stage.kill_together(&[A, C]);
    stage.bring_back(C, &old).unwrap();
    stage.restart_all(&[B, C]);
    assert_no_service(&stage, &[B, C]);
    assert!(!stage.log(C).unwrap().contains("the log is not the one"));

    stage.restart(A).unwrap();
    acknowledged.assert_kept(&stage);
}

#[test]
fn two_empty_disks_stop_a_world_until_the_loss_is_accepted() {
    let mut stage = start();
    let early = Crowd::gather(&stage).disperse();
    stage.settle();
    assert_says(
        complaint(&stage, "recover --accept-loss"),
        "nothing was changed",
    );
    stage.kill(B).unwrap();
    Crowd::gather(&stage).disperse();
    stage.kill_together(&[A, C]);
    [A, C].iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.restart_all(&NODES);
    wait_for_advice(&stage, B, "reprise recover --accept-loss");
    assert_no_service(&stage, &NODES);

    wait_until("every world to be revived", || {
        _ = output(stage.command().args(["recover", "--accept-loss"]));
        let serves = |world| stage.status(B, world).is_ok_and(|it| it["serving"] == true);
        WORLDS.into_iter().all(serves)
    });
    early.assert_kept(&stage);
    Crowd::gather(&stage).disperse().assert_kept(&stage);
}

/// Everything moves from a, b and c to d, e and f while c is off. Then a and b get new disks.
#[test]
fn founders_that_have_been_replaced_do_not_serve_the_past() {
    let mut stage = Stage::fleet(6, &WORLDS, &[], 3_600_000);
    stage.kill(C).unwrap();
    for name in ["c", "a", "b"] {
        stage.order(&format!("node drain {name}"));
    }
    let acknowledged = Crowd::gather_at(&stage, &WORLDS, &[3]).disperse();
    stage.kill_together(&[A, B, 3, 4, 5]);
    [A, B].iter().for_each(|&node| stage.wipe(node).unwrap());
    (3..6).for_each(|node| stage.erase_mark(node).unwrap());

    stage.restart_all(&NODES);
    for node in NODES {
        let is_refused = |world| {
            stage
                .sql(node, world, "SELECT * FROM tally")
                .unwrap()
                .status
                != 200
        };
        assert!(WORLDS.into_iter().all(is_refused));
    }
    stage.restart_all(&[3, 4, 5]);
    acknowledged.assert_kept_by(&stage, &[3, 4, 5]);
}

#[test]
fn a_node_with_no_link_to_a_running_one_does_not_take_it_for_lost() {
    let stage = Stage::fleet(6, &[], &[], 3_600_000);
    wait_until("every node to be up", || {
        stage.nodes().iter().all(|node| node["up"] == true)
    });
    // Two nodes outside the directory have a link only if they share a world.
    let nodes = stage.nodes();
    for (asked, name) in [(3, "e"), (4, "f"), (5, "d")] {
        let url = nodes[asked]["url"].as_str().unwrap();
        stage.order(&format!("node list --url {url}"));
        assert_says(
            complaint(&stage, &format!("node lost {name} --url {url}")),
            "is running",
        );
    }
}

#[test]
fn a_disk_that_was_declared_lost_is_readmitted_with_its_data() {
    let mut stage = start();
    let acknowledged = Crowd::gather(&stage).disperse();
    let readmit = |stage: &Stage| {
        output(
            stage
                .command()
                .args(["node", "readmit", "--data"])
                .arg(stage.data(C)),
        )
    };
    assert_says(readmit(&stage).unwrap_err(), "another process is using it");
    stage.settle();
    stage.kill(C).unwrap();
    wait_until("node c to be declared lost", || {
        output(stage.command().args(["node", "lost", "c"])).is_ok()
    });

    readmit(&stage).unwrap();

    let verified = output(
        stage
            .command()
            .args(["verify", "--data"])
            .arg(stage.data(C)),
    );
    assert_says(verified.unwrap(), WORLDS[0]);
    stage.restart(C).unwrap();
    stage.wait_until_ready(C);
    stage.kill(A).unwrap();
    acknowledged.assert_kept_by(&stage, &[B, C]);
}

#[test]
fn a_running_node_is_not_declared_lost_by_way_of_one_that_has_no_link_to_it() {
    let mut stage = Stage::fleet(3, &WORLDS[..1], &[], 3_600_000);
    let [mut running, stranger] = ["d", "e"].map(|it| Newcomer::join(&stage, it, &["--reader"]));
    stage.kill_together(&NODES);
    wait_until("the directory to stop", || {
        stranger
            .api
            .http(0, "GET", "ready", "", b"")
            .is_ok_and(|it| it.status == 503)
    });

    let answer = output(
        stage
            .at(vec![stranger.url().to_owned()])
            .command()
            .args(["node", "lost", "d"]),
    );

    assert_says(answer.unwrap_err(), "is running");
    assert_eq!(running.process.try_wait().unwrap(), None);
}

#[test]
fn an_image_from_a_time_of_two_seats_and_an_empty_disk_wait_for_the_third_node() {
    let mut stage = start();
    let silence = stage.switch_off(&[C]);
    crate::reboots::wait_for_two_seats(&stage);
    Crowd::gather(&stage).disperse();
    stage.kill(B).unwrap();
    let image = stage.back_up(B).unwrap();
    drop(silence);
    stage.restart_all(&[B, C]);
    NODES.iter().for_each(|&it| stage.wait_until_ready(it));
    let acknowledged = Crowd::gather(&stage).disperse();
    stage.settle();

    stage.kill_together(&NODES);
    stage.wipe(A).unwrap();
    stage.restore(B, &image).unwrap();
    stage.erase_mark(B).unwrap();
    stage.restart_all(&[A, B]);

    assert_no_service(&stage, &[A, B]);
    stage.restart(C).unwrap();
    acknowledged.assert_kept(&stage);
}

#[test]
fn a_replacement_is_not_ready_until_the_worlds_that_were_made_without_it_have_three_seats() {
    let mut stage = start();
    stage.kill(C).unwrap();
    stage.wipe(C).unwrap();
    wait_until("the node to be declared lost", || {
        output(stage.command().args(["node", "lost", "c"])).is_ok()
    });
    let worlds = Vec::from_iter((0..20).map(|it| format!("w{it}")));
    for world in &worlds {
        stage.order(&format!("world create {world}"));
    }

    stage.restart(C).unwrap();
    stage.wait_until_ready(C);

    for world in stage.listed_worlds() {
        let names_c = |column: &str| world[column].as_array().unwrap().contains(&"c".into());
        assert!(names_c("voters") || names_c("joining"), "{world}");
    }
}
