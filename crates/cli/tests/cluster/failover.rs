//! A primary that dies or hands over, as players see it.

use std::collections::BTreeSet;
use std::thread;

use mischief::misdeeds::Note;
use mischief::people::Shout;
use reprise_client::{Event, RowChange};
use serde_json::{Value as Json, json};

use crate::rig::{Crowd, NODES, Player, Stage, others, wait_until};

const WORLDS: [&str; 3] = ["amber", "basalt", "cinder"];

#[test]
fn killing_the_primary_under_load_loses_and_repeats_nothing() {
    let mut stage = Stage::with("mischief");
    let crowd = Crowd::gather(&stage);
    for _ in 0..5 {
        let primary = stage.leader();
        stage.kill(primary).unwrap();
        crowd.make_progress();
        stage.restart(primary).unwrap();
        stage.wait_to_serve(primary);
    }
    crowd.disperse().assert_kept(&stage);
}

#[test]
fn a_primary_that_was_frozen_and_replaced_wakes_to_do_no_harm() {
    let stage = Stage::with("mischief");
    let crowd = Crowd::gather(&stage);
    let primary = stage.leader();

    stage.pause(primary).unwrap();
    crowd.make_progress();
    let tallies = crowd.disperse();
    stage.resume(primary).unwrap();

    tallies.assert_kept_by(&stage, &[primary]);
    tallies.assert_kept(&stage);
}

#[test]
fn a_planned_hand_over_fails_no_call() {
    let stage = Stage::with("mischief");
    let crowd = Crowd::gather(&stage);
    for node in NODES.repeat(2) {
        let before = stage.copy(stage.leader(), "mischief")["epoch"].as_u64();
        let after = stage.post(node, "failover", &stage.token, b"").success();
        assert!(after.unwrap()["epoch"].as_u64() > before);
        crowd.make_progress();
    }
    crowd.disperse().assert_kept(&stage);
}

#[test]
fn a_rolling_restart_fails_no_call() {
    let mut stage = Stage::start("mischief", &WORLDS, &[]);
    let crowd = Crowd::gather(&stage);
    for node in NODES {
        stage.terminate(node).unwrap();
        crowd.make_progress();
        stage.restart(node).unwrap();
        stage.wait_to_serve(node);
    }
    crowd.disperse().assert_kept(&stage);
}

#[test]
fn a_player_whose_node_dies_finds_another_and_misses_no_change_or_event() {
    let mut stage = Stage::with("mischief");
    let primary = stage.leader();
    let player = Player::starting_at(&stage, primary);
    player.watch(&["SELECT * FROM note", "SELECT * FROM shout"]);
    let (notes, shouts) = (player.record::<Note>("note"), player.record("shout"));
    let note = |id, text: &str| Note {
        id,
        text: text.to_owned(),
    };
    player.run::<u64>("write", &("before".to_owned(),));

    // The player is kept from looking for another node until the world has moved on.
    let hold = player.hold();
    stage.kill(primary).unwrap();
    stage.run("write", json!({"text": "after"}));
    stage.run("erase", json!({"id": 1}));
    stage.run("shout", json!({"text": "anyone there?"}));
    drop(hold);

    wait_until("the view to be restored", || {
        player.sees::<Note>("note") == [note(2, "after")]
    });
    player.catch_up();
    let changes = notes.so_far();
    assert_eq!(changes.len(), 3, "{changes:?}");
    assert!(changes.contains(&RowChange::Delete(note(1, "before"))));
    let shouts: Vec<RowChange<Shout>> = shouts.so_far();
    assert!(matches!(&shouts[..], [RowChange::Event(it)] if it.text == "anyone there?"));
    let has_moved = |it| matches!(it, Event::Connected { url, .. } if url != stage.urls[primary]);
    assert!(player.events().into_iter().any(has_moved));
}

#[test]
fn disconnect_reducers_run_for_the_players_of_a_dead_node() {
    let mut stage = Stage::with("mischief");
    let doomed = stage.leader();
    let _stranded = [(); 5].map(|()| Player::bound_to(&stage, doomed));
    let survivor = Player::bound_to(&stage, others(doomed)[0]);

    stage.kill(doomed).unwrap();

    let only_the_survivor = json!([{"who": survivor.identity.to_string()}]);
    wait_until("the stranded to be disconnected", || {
        stage.rows("SELECT who FROM visitor") == only_the_survivor
    });
    let sql = "SELECT count FROM tally WHERE name IN ('connect', 'disconnect') ORDER BY name";
    wait_until("as many to have left as came, but for one", || {
        let tallies = stage.rows(sql);
        tallies[0]["count"].as_u64() == tallies[1]["count"].as_u64().map(|left| left + 1)
    });
}

#[test]
fn timers_fire_once_across_failovers() {
    const ALARMS: u64 = 100;
    let mut stage = Stage::with("mischief");
    let rings = |stage: &Stage| stage.rows("SELECT alarm, due FROM ring");
    let count = |rings: Json| rings.as_array().unwrap().len();
    let set = |stage: &Stage, after: u64, every: Json| {
        let arguments = json!({"after": after, "every": every, "fails": false});
        stage.run("set_alarm", arguments)
    };
    let repeating = set(&stage, 0, json!(10_000));

    for _ in 0..3 {
        // These come due before, during and after the failover.
        thread::scope(|scope| {
            for alarm in 0..ALARMS {
                let stage = &stage;
                scope.spawn(move || set(stage, alarm * 5000, Json::Null));
            }
        });
        let primary = stage.leader();
        stage.kill(primary).unwrap();
        let before = count(rings(&stage));
        wait_until("the next primary's rings", || count(rings(&stage)) > before);
        stage.restart(primary).unwrap();
        stage.wait_to_serve(primary);
    }
    stage.run("cancel_alarm", json!({"id": repeating}));
    wait_until("every alarm", || {
        count(stage.rows("SELECT id FROM alarm")) == 0
    });

    let rings = rings(&stage);
    let rings = rings.as_array().unwrap();
    let distinct: BTreeSet<_> = rings.iter().map(Json::to_string).collect();
    assert_eq!(distinct.len(), rings.len(), "a timer fired twice");
    let single = rings.iter().filter(|ring| ring["alarm"] != repeating);
    assert_eq!(single.count() as u64, 3 * ALARMS);
    stage.settle();
}

#[test]
fn a_primary_that_keeps_being_stopped_for_a_moment_hands_over() {
    let stage = Stage::with("mischief");
    let (primary, crowd) = (stage.leader(), Crowd::gather(&stage));
    let sleep = |ms| std::thread::sleep(std::time::Duration::from_millis(ms));
    crate::rig::wait_until("another primary", || {
        for _ in 0..20 {
            stage.pause(primary).unwrap();
            sleep(60);
            stage.resume(primary).unwrap();
            sleep(10);
        }
        stage.leader() != primary
    });
    crowd.disperse().assert_kept(&stage);
}
