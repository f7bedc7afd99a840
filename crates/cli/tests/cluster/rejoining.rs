//! A node that joined the cluster, and has lost the disk that told it who it is.

use crate::rig::{Crowd, Stage, wait_until};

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
