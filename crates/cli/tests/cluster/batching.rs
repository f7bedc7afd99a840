//! Nodes with many active worlds gather each small world's players on its primary, and leave its replicas on standby.

use mischief::people::Shout;
use reprise_client::RowChange;
use serde_json::json;

use crate::rig::{Crowd, Player, Stage, others, wait_until};

const WORLDS: [&str; 10] = ["a0", "a1", "a2", "a3", "a4", "a5", "a6", "a7", "a8", "a9"];

#[test]
fn a_small_worlds_players_gather_on_its_primary_and_lose_no_event_with_it() {
    let mut stage = Stage::start("mischief", &WORLDS, &[]);
    let crowd = Crowd::gather_at(&stage, &WORLDS, &[0]);
    let watcher = Player::starting_at(&stage, others(stage.leader())[0]);
    watcher.watch(&["SELECT * FROM shout"]);
    let shouts = watcher.record::<Shout>("shout");
    let wait_until_gathered = |stage: &Stage| {
        wait_until("both players to be on the primary", || {
            stage.players(stage.leader(), WORLDS[0]).ok() == Some(2)
        });
    };
    wait_until_gathered(&stage);
    crowd.make_progress();

    // The watcher is kept from looking for another node until the world has moved on.
    let hold = watcher.hold();
    stage.run("shout", json!({"text": "before"}));
    let primary = stage.leader();
    stage.kill(primary).unwrap();
    stage.run("shout", json!({"text": "after"}));
    drop(hold);
    wait_until_gathered(&stage);
    watcher.catch_up();

    let heard = shouts.so_far().into_iter().map(|it| match it {
        RowChange::Event(shout) => shout.text,
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(heard), ["before", "after"]);
    stage.restart(primary).unwrap();
    crowd.make_progress();
    crowd.disperse().assert_kept(&stage);
}
