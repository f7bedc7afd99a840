//! What `reprise recover` says of, and keeps from, the part of the directory that an accepted loss gives up.

use serde_json::json;

use crate::outside::{crates, trading_pair};
use crate::restore_plans::{attempt, publish};
use crate::rig::files::files;
use crate::rig::{NODES, find, wait_until};

#[test]
fn recover_names_a_world_that_the_directory_gives_up_and_closes_a_closed_one_again() {
    let (mut stage, folder, archive) = trading_pair();
    stage.settle();
    stage.kill(2).unwrap();
    publish(&stage, "caravan", "north");
    stage.worlds = vec!["north"];
    stage.run("stock", json!({"first": 7, "count": 1}));
    stage.order("world close east");
    stage.wait_for_archive();
    for (world, mark) in [("north", "access/birth"), ("east", "access/closed")] {
        wait_until("the archive to know", || {
            files(&folder.path().join(world), "")
                .iter()
                .any(|it| it.join(mark).exists())
        });
    }
    stage.kill_together(&[0, 1]);
    (0..2).for_each(|node| stage.wipe(node).unwrap());
    stage.worlds = vec!["west"];
    stage.restart_all(&NODES);

    let foreseen = find("the directory to stop", || {
        Some(stage.order("recover --dry-run")).filter(|it| it["losses"]["(directory)"].is_object())
    });
    let done = stage.order("recover --accept-loss");

    assert_eq!(foreseen["directory"]["settings_lost"], json!(["east"]));
    assert_eq!(
        foreseen["directory"]["unlisted"],
        done["directory"]["unlisted"]
    );
    assert_eq!(done["directory"]["closed_again"], json!(["east"]));
    assert_eq!(stage.listed("east")["closed"], true);
    let life = done["directory"]["unlisted"]["north"].as_str().unwrap();
    wait_until("the others to serve, and the world to be restored", || {
        attempt(
            &stage,
            &format!("restore --world north --life {life} --accept-loss {archive}"),
        )
        .inspect_err(|_| _ = attempt(&stage, "recover --accept-loss"))
        .is_ok()
    });
    assert_eq!(crates(&stage, "north"), [7]);
}
