//! A cluster that is founded again with the same secrets shares nothing with the disks of the first.

use reprise_client::Config;
use serde_json::json;

use crate::forgetting::WORLDS;
use crate::rig::{Crowd, NODES, Player, Stage, wait_until};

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
    stage.restart_all(&NODES);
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
    stage.restart_all(&NODES);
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
