//! Worlds that place, repair and move themselves, on more than three nodes.
//!
//! A crowd's member fails its test at any call that is refused, lost or repeated.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use reprise_harness::wait_for;
use serde_json::{Value as Json, json};

use crate::rig::{Crowd, Newcomer, PATIENCE, Stage, assert_says, files, find, output, wait_until};

const WORLDS: [&str; 4] = ["ash", "birch", "cedar", "elm"];
const SHORT_GRACE_MS: u32 = 2_000;
const NO_REPAIR_MS: u32 = 3_600_000;

fn name(node: usize) -> char {
    char::from(b'a' + node as u8)
}

/// Two players in each world, who know only one node at first.
fn gather(stage: &Stage) -> Crowd {
    let nodes: Vec<_> = stage.running().take(2).collect();
    Crowd::gather_at(stage, &stage.worlds, &nodes)
}

fn disperse(crowd: Crowd, stage: &Stage) {
    crowd.make_progress();
    crowd.disperse().assert_kept_where(stage, |world| {
        let mut voters = stage.voters(world);
        assert_eq!(voters.len(), 3);
        voters.retain(|&voter| stage.running().any(|node| node == voter));
        voters
    });
}

fn count(rows: &[Json], column: &str) -> Vec<u64> {
    rows.iter()
        .map(|row| row[column].as_u64().unwrap())
        .collect()
}

#[test]
fn a_zone_may_restart_only_while_the_others_are_ready() {
    let mut stage = Stage::fleet(3, &["vale"], &["--zones=3"], NO_REPAIR_MS);
    let nodes = stage.order("node list")["nodes"].take();
    let zone_of = |node: usize| {
        let mut nodes = nodes.as_array().unwrap().iter();
        let listed = nodes.find(|it| it["url"] == stage.urls[node]).unwrap();
        listed["zone"].as_str().unwrap().to_owned()
    };
    let (stopped, other) = (zone_of(2), zone_of(0));
    let ask = |stage: &Stage, zone: &str| output(stage.command().args(["node", "zones", zone]));
    wait_until("a zone to be free to restart", || {
        ask(&stage, &other).is_ok()
    });

    stage.terminate(2).unwrap();

    assert_says(
        ask(&stage, &other).unwrap_err(),
        "would stop the directory, vale",
    );
    wait_until("its own zone to be free", || ask(&stage, &stopped).is_ok());
}

#[test]
fn worlds_are_spread_over_nodes_and_zones_and_so_are_their_primaries() {
    let stage = Stage::fleet(6, &[], &["--zones=3"], NO_REPAIR_MS);
    let worlds: Vec<_> = (0..12).map(|number| format!("w{number}")).collect();
    for world in &worlds {
        stage.order(&format!("world create {world}"));
    }

    assert_eq!(count(&stage.nodes(), "copies").iter().sum::<u64>(), 36);
    assert!(
        count(&stage.nodes(), "copies")
            .iter()
            .all(|it| (5..=7).contains(it))
    );
    for world in &worlds {
        let zones = stage.voters(world).into_iter().map(|node| node % 3);
        assert_eq!(zones.collect::<BTreeSet<_>>().len(), 3);
    }

    // Node a takes over as many as it can, and is made to give them back.
    let led_by_a = || {
        worlds
            .iter()
            .filter(|it| stage.primary(it).unwrap() == 0)
            .count()
    };
    let held_by_a = worlds.iter().filter(|it| stage.voters(it).contains(&0));
    for world in held_by_a {
        while stage.primary(world).unwrap() != 0 {
            stage.order(&format!("failover --world {world}"));
        }
    }
    wait_until("the primaries to be spread", || led_by_a() <= 3);
}

#[test]
fn a_world_is_deleted_only_by_one_who_types_its_name_and_leaves_nothing_behind() {
    let stage = Stage::fleet(4, &["ash"], &[], NO_REPAIR_MS);
    let (crowd, voters) = (gather(&stage), stage.voters("ash"));
    let snapshots = |node: &usize| files::files(stage.data(*node), "snapshot-1-").len();
    wait_until("a snapshot", || voters.iter().any(|it| snapshots(it) > 0));
    crowd.disperse();
    let delete = |answer: &str| {
        let mut command = stage.command();
        command
            .args(["world", "delete", "ash"])
            .stdin(Stdio::piped());
        let child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
        let mut child = child.unwrap();
        writeln!(child.stdin.take().unwrap(), "{answer}").unwrap();
        child.wait_with_output().unwrap()
    };

    assert_says(
        String::from_utf8_lossy(&delete("yes").stderr),
        "nothing was deleted",
    );
    assert_eq!(stage.listed_worlds().len(), 1);

    assert!(delete("ash").status.success());
    assert!(stage.listed_worlds().is_empty());
    wait_until("its files to go", || {
        voters.iter().all(|it| snapshots(it) == 0)
    });
    assert_eq!(stage.order("world create ash")["id"], 2);
}

#[test]
fn a_dead_nodes_copies_are_made_again_and_the_next_death_is_survived() {
    let mut stage = Stage::fleet(5, &WORLDS, &[], SHORT_GRACE_MS);
    let crowd = gather(&stage);

    // Both vote in the directory at first.
    for node in [0, 1] {
        stage.kill(node).unwrap();
        stage.wait_until_empty(node);
        crowd.make_progress();
    }
    assert!(WORLDS.iter().all(|world| stage.voters(world) == [2, 3, 4]));
    assert_eq!(
        stage.order("world create fir")["voters"]
            .as_array()
            .unwrap()
            .len(),
        3
    );

    // It comes back believing that it votes, and is given a share again.
    stage.restart(0).unwrap();
    wait_until("node a to have three copies", || {
        stage.nodes()[0]["votes"].as_u64() >= Some(3)
    });
    disperse(crowd, &stage);
}

#[test]
fn every_founder_is_drained_and_retired_under_load_and_the_rest_survive_a_power_cut() {
    let mut stage = Stage::fleet(6, &WORLDS, &[], NO_REPAIR_MS);
    let crowd = gather(&stage);

    for node in 0..3 {
        stage.order(&format!("node drain {}", name(node)));
        crowd.make_progress();
        stage.order(&format!("node retire {}", name(node)));
        wait_until("the node to exit", || stage.has_died(node).unwrap());
    }
    let refusal = stage.insist([3], |node| {
        stage.http(node, "PUT", "nodes/d/drain", &stage.token, &[])
    });
    assert_says(&refusal.body, "needs 3 nodes");

    stage.kill_together(&[3, 4, 5]);
    (3..6).for_each(|node| stage.erase_mark(node).unwrap());
    stage.restart_all(&[3, 4, 5]);
    stage.order("world create fir");
    disperse(crowd, &stage);
}

#[test]
fn a_new_machine_takes_its_share() {
    let stage = Stage::fleet(3, &WORLDS, &[], NO_REPAIR_MS);
    let crowd = gather(&stage);

    let node = Newcomer::join(&stage, "d", &[]);
    wait_until("each node to have three copies", || {
        count(&stage.nodes(), "copies") == [3; 4]
    });

    crowd.make_progress();
    let tallies = crowd.disperse();
    drop(node);
    tallies.assert_kept_where(&stage, |world| {
        stage
            .voters(world)
            .into_iter()
            .filter(|&it| it < 3)
            .collect()
    });
}

#[test]
fn two_hot_worlds_are_moved_apart() {
    let stage = Stage::fleet(6, &WORLDS, &[], NO_REPAIR_MS);
    let shared = |one, other| {
        let others = stage.voters(other);
        stage
            .voters(one)
            .iter()
            .filter(|it| others.contains(it))
            .count()
    };
    let neighbour = WORLDS[1..].iter().find(|it| shared("ash", it) > 0);
    let (hot, is_over) = (["ash", neighbour.unwrap()], AtomicBool::new(false));
    let crowd = Crowd::gather_at(&stage, &hot, &[0]);

    thread::scope(|scope| {
        for world in hot {
            let (stage, is_over) = (&stage, &is_over);
            scope.spawn(move || {
                let turns = stage.running().collect::<Vec<_>>().into_iter().cycle();
                for node in turns.take_while(|_| !is_over.load(Ordering::SeqCst)) {
                    _ = stage.call(node, world, "churn", &json!({"rounds": 100_000}), None);
                }
            });
        }
        let are_apart = || (shared(hot[0], hot[1]) == 0).then_some(());
        let parted = wait_for("them to part", PATIENCE, are_apart);
        is_over.store(true, Ordering::SeqCst);
        parted.unwrap();
    });
    disperse(crowd, &stage);
}

/// The world votes on d, e and f. Node f dies and is replaced, and so is e. Then d comes back from an
/// old image, beside f: a majority of the only voters that either has heard of.
#[test]
fn an_old_disk_that_believes_in_old_voters_does_not_revive_them() {
    let mut stage = Stage::fleet(6, &["ash"], &[], NO_REPAIR_MS);
    let (d, e, f) = (3, 4, 5);
    let early = gather(&stage).disperse();
    stage.kill_together(&[d, f]);
    let yesterday = stage.back_up(d).unwrap();
    stage.restart(d).unwrap();
    stage.order("node drain f");
    stage.order("node drain e");
    let (late, voters) = (gather(&stage).disperse(), stage.voters("ash"));
    assert!(voters.contains(&d));

    stage.kill_together(&[0, 1, 2, d, e]);
    stage.restore(d, &yesterday).unwrap();
    stage.wipe(e).unwrap();
    stage.restart_all(&[d, f]);
    let refusal = find("node d to say what it waits for", || {
        let status = stage.status(d, "ash").ok()?;
        assert_eq!(status["serving"], false);
        Some(status["refusal"].to_string()).filter(|it| it.contains("without node e,"))
    });
    assert_says(refusal, "cannot prove");

    stage.restart_all(&[0, 1, 2, e]);
    early.assert_kept_by(&stage, &voters);
    late.assert_kept_by(&stage, &voters);
    disperse(gather(&stage), &stage);
}

#[test]
fn a_world_that_is_about_to_be_loaded_is_kept_from_a_node_that_has_no_room_for_it() {
    const BYTES: u64 = 200 << 20;
    let stage = Stage::fleet(3, &["ash"], &[], 3_600_000);
    let create = |path: &str| {
        let ask = |node| stage.http(node, "PUT", path, &stage.token, &[]);
        stage.insist(0..3, ask).success().unwrap()
    };
    create(&format!("worlds/large?bytes={BYTES}"));
    (1..8).for_each(|it| _ = create(&format!("worlds/small-{it}")));

    let _small = Newcomer::join(&stage, "d", &["--memory-mb=150"]);
    wait_until("node d to be given its share", || {
        stage.nodes()[3]["copies"].as_u64() >= Some(3)
    });

    assert_eq!(stage.voters("large"), [0, 1, 2]);
    assert_eq!(stage.listed("large")["bytes"], BYTES);
}
