//! A cluster that is founded again with the same secrets shares nothing with the disks of the first.

use crate::forgetting::WORLDS;
use crate::rig::{Crowd, NODES, Stage, wait_until};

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
