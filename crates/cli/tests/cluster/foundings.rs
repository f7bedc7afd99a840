//! A cluster that is founded again with the same secrets shares nothing with the disks of the first.

use std::fs;

use reprise_client::Config;
use serde_json::json;

use crate::forgetting::WORLDS;
use crate::rig::{Crowd, NODES, Player, Stage, assert_says, wait_until};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

#[test]
fn a_disk_from_before_a_cluster_was_founded_again_is_refused_and_stops_nothing() {
    let mut stage = Stage::start("mischief", &WORLDS[..1], &[]);
    for _ in 0..3 {
        stage.order(&format!("failover --world {}", stage.world()));
    }
    Crowd::gather(&stage).disperse();
    stage.kill_together(&NODES);
    let first_founding = stage.back_up(C).unwrap();
    NODES.iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.found_again();
    let module = reprise_builder::bundled_module("mischief").unwrap();
    stage.publish(stage.world(), &module).unwrap();
    stage.settle();
    let acknowledged = Crowd::gather(&stage).disperse();

    stage.kill(C).unwrap();
    stage.restore(C, &first_founding).unwrap();
    stage.launch(C, &[]).unwrap();
    wait_until("every node to say what is wrong", || {
        (NODES.iter()).all(|&node| stage.log(node).unwrap().contains("another founding"))
    });
    acknowledged.assert_kept_by(&stage, &[A, B]);

    stage.kill(C).unwrap();
    stage.wipe(C).unwrap();
    stage.restart(C).unwrap();
    stage.settle();
    acknowledged.assert_kept(&stage);
}

#[test]
fn a_client_from_before_a_cluster_was_founded_again_gets_a_new_session_and_the_new_rows() {
    let mut stage = Stage::with("bank");
    let backend = Config {
        token: Some(stage.token.clone()),
        ..stage.guest_at(A)
    };
    let first = Player::connect(&backend, "bank");
    first.watch(&["SELECT * FROM account"]);
    for id in 1..20_u32 {
        first.run::<()>("open", &(id, 1_u32, 10_i64));
    }
    let away = first.hold();

    stage.kill_together(&NODES);
    NODES.iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.found_again();
    let module = reprise_builder::bundled_module("bank").unwrap();
    stage.publish("bank", &module).unwrap();
    stage.settle();
    let second = Player::connect(&backend, "bank");
    stage.run("open", json!({"first": 100, "count": 1, "balance": 7}));
    drop(away);

    wait_until("the new world's rows", || {
        first.sees::<(u32, i64)>("account") == [(100, 7)]
    });
    first.run::<()>("open", &(101_u32, 1_u32, 7_i64));
    second.run::<()>("open", &(102_u32, 1_u32, 7_i64));
    assert_eq!(
        stage.rows("SELECT COUNT(*) AS all_told FROM account"),
        json!([{"all_told": 3}])
    );
}

/// Waits until a node has objected once more, and fails if it says that a world does not exist.
#[track_caller]
fn restart_founders_empty(stage: &mut Stage, words: [&[&str]; 3], objector: usize) {
    let objections = |stage: &Stage| {
        let log = stage.log(objector).unwrap();
        log.matches("may have been founded before").count()
    };
    stage.kill_together(&NODES);
    let before = objections(stage);
    for node in NODES {
        stage.wipe(node).unwrap();
        stage.restart_with(node, words[node]).unwrap();
    }
    wait_until("a founder to object", || {
        let has_objected = objections(stage) > before;
        let answer = stage.sql(A, stage.world(), "SELECT * FROM tally");
        assert!(!answer.is_ok_and(|it| it.status == 404), "a second cluster");
        has_objected
    });
}

/// As a new machine would have.
fn remove_notes(stage: &Stage, node: usize) {
    let ending = format!("-{}.founding", node + 1);
    for file in fs::read_dir(stage.data(node).parent().unwrap()).unwrap() {
        let path = file.unwrap().path();
        if path.to_string_lossy().ends_with(&ending) {
            let marks = reprise_server::default_mark_folder().unwrap();
            fs::remove_file(marks.join(path.file_name().unwrap())).unwrap();
            fs::remove_file(path).unwrap();
        }
    }
}

#[test]
fn founders_that_are_all_empty_wait_for_the_nodes_that_have_the_cluster() {
    let mut stage = Stage::fleet(6, &WORLDS[..1], &[], 3_600_000);
    for name in ["a", "b", "c"] {
        stage.order(&format!("node drain {name}"));
    }
    let acknowledged = Crowd::gather_at(&stage, &WORLDS[..1], &[3]).disperse();
    stage.kill_together(&[3, 4, 5]);

    restart_founders_empty(&mut stage, [&[]; 3], A);
    // One founder that remembers is enough, and so is one that has been told.
    remove_notes(&stage, A);
    remove_notes(&stage, B);
    restart_founders_empty(&mut stage, [&[]; 3], C);
    remove_notes(&stage, C);
    restart_founders_empty(&mut stage, [&[], &["--found=never"], &[]], B);

    stage.restart_all(&[3, 4, 5]);
    wait_until("a founder to find the cluster", || {
        let answer = stage.http(A, "GET", "worlds", &stage.token, &[]);
        answer.is_ok_and(|it| it.status == 200)
    });
    acknowledged.assert_kept_by(&stage, &[3, 4, 5]);
}

#[test]
fn the_word_to_found_a_cluster_again_is_used_up() {
    let mut stage = Stage::start("mischief", &WORLDS[..1], &[]);
    let first = NODES.map(|node| stage.founding(node));
    stage.kill_together(&NODES);
    NODES.iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.found_again();
    wait_until("another founding", || {
        NODES
            .iter()
            .all(|&node| stage.founding(node) != first[node])
    });

    let word = format!("--found={}", first[A]);
    restart_founders_empty(&mut stage, [&[&word]; 3], A);
}

#[test]
fn a_lone_founder_does_not_start_on_an_empty_folder() {
    let mut stage = Stage::of_size(1, "mischief", &WORLDS[..1], &[]);
    let word = format!("--found {}", stage.founding(A));
    stage.kill(A).unwrap();
    let volume = stage.back_up(A).unwrap();
    stage.wipe(A).unwrap();

    stage.launch(A, &[]).unwrap();
    wait_until("the node to exit", || stage.has_died(A).unwrap());
    assert_says(stage.log(A).unwrap(), &word);

    stage.restore(A, &volume).unwrap();
    stage.restart(A).unwrap();
    stage.wait_to_serve(A);
}
