//! A node that comes back to a cluster which has moved on, or without the disk that told it who it is.

use std::thread;
use std::time::Instant;

use reprise_types::input::Restoration;
use reprise_types::{TableId, wire};

use crate::rig::{Crowd, PATIENCE, Stage, wait_until};

/// The directory votes on b, c and d. Node b reboots, and so must hear from d. But d has lost its disk,
/// and with it the id that the directory gave it.
#[test]
fn a_wiped_voter_of_the_directory_comes_back_while_the_directory_waits_for_it() {
    let (b, d) = (1, 3);
    let mut stage = Stage::fleet(4, &["ash"], &[], 3_600_000);
    stage.order("node drain a");
    wait_until("node d to vote in the directory", || {
        stage.nodes()[d]["directory"] == true
    });
    let id = stage.nodes()[d]["id"].clone();
    let tallies = Crowd::gather_at(&stage, &["ash"], &[b, d]).disperse();

    stage.kill_together(&[b, d]);
    stage.wipe(d).unwrap();
    stage.erase_mark(b).unwrap();
    stage.restart_all(&[b, d]);

    stage.wait_to_serve(d);
    stage.order("world create fir");
    assert_eq!(stage.nodes()[d]["id"], id);
    tallies.assert_kept_where(&stage, |world| stage.voters(world));
}

/// A step of a restore may wait for a minute, which no slow machine needs.
#[test]
fn a_request_that_reaches_a_node_before_its_copy_is_made_is_not_forgotten() {
    let mut stage = Stage::with("bank");
    let module = reprise_builder::bundled_module("bank").unwrap();
    let (table, rows) = (TableId(0), Vec::new());
    let step = wire::encode(&Restoration::Rows { table, rows });

    for world in ["w1", "w2", "w3", "w4", "w5", "w6"] {
        stage.kill(2).unwrap();
        stage.publish(world, &module).unwrap();
        stage.launch(2, &[]).unwrap();
        let path = format!("worlds/{world}/restore");
        let ask_until_refused = || {
            let deadline = Instant::now() + PATIENCE;
            while Instant::now() < deadline {
                match stage.http(2, "POST", &path, &stage.token, &step) {
                    Ok(answer) if answer.status == 403 => return,
                    Ok(answer) => assert!(!answer.body.to_string().contains("did not answer")),
                    Err(error) => assert!(!format!("{error:#}").contains("timeout"), "{error:#}"),
                }
            }
            panic!("the node never served {world}");
        };
        thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(ask_until_refused))));
    }
}
