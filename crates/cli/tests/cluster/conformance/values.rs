//! Every type of value, through calls, the cache and typed queries.

use serde_json::{Value as Json, json};

use super::player::Player;
use crate::rig::{Stage, wait_until};

fn invention() -> Json {
    json!({
        "id": 1, "class": true, "byte": 200, "short": 60_000, "long": 18_000_000_000_000_000_001_u64,
        "tiny": -100, "small": -30_000, "int": -2_000_000_000, "large": -9_000_000_000_000_000_001_i64,
        "float": 0.1, "double": -1.5e300, "type": "\u{feff}it's 🏮", "blob": "00ff07",
        "sample": "80000000000000010000000000000002", "time": -5, "span": 1_500_000,
        "maybe": 0, "note": null, "mood": "Wild", "figure": {"Path": [{"x": 1.5, "y": -2.0}]},
        "pair": {"0": 9, "1": "Calm"}, "grid": [[], [null, "Nothing", {"Circle": 3}]],
    })
}

fn extremes() -> Json {
    json!({
        "id": 2, "class": false, "byte": u8::MAX, "short": u16::MAX, "long": u64::MAX,
        "tiny": i8::MIN, "small": i16::MAX, "int": i32::MIN, "large": i64::MIN,
        "float": f32::MIN_POSITIVE, "double": -0.0, "type": "\0long ".repeat(5000), "blob": "",
        "sample": "f".repeat(32), "time": i64::MAX, "span": u64::MAX,
        "maybe": null, "note": "", "mood": "Calm", "figure": "Nothing",
        "pair": {"0": 0, "1": null}, "grid": [],
    })
}

/// A sample as the world holds it, without its id.
fn stored(stage: &Stage, id: u32) -> Json {
    let mut sample = stage.rows(&format!("SELECT * FROM sample WHERE id = {id}"))[0].take();
    sample.as_object_mut().unwrap().remove("id");
    sample
}

#[test]
fn every_type_of_value_means_to_each_client_what_it_means_to_the_world() {
    let stage = Stage::with("gamut");
    stage.run("store", json!({"id": 0, "sample": invention()}));
    stage.run("store", json!({"id": 2, "sample": extremes()}));

    let mut alike = "0 1".to_owned();
    for (number, mut player) in (1..).zip(Player::all_at(&stage, 0, "samples")) {
        stage.run("store", json!({"id": 1, "sample": extremes()}));
        player.ask("invent");
        assert_eq!(stored(&stage, 1), stored(&stage, 0));

        for (from, to) in [(1, number * 10), (2, number * 10 + 2)] {
            player.ask(&format!("copy {from} {to}"));
            assert_eq!(stored(&stage, to), stored(&stage, from));
            assert_eq!(stored(&stage, to + 1), stored(&stage, from));
        }
        alike += &format!(" {number}0 {number}1");
        assert_eq!(player.ask("match 1"), alike);
    }
}

#[test]
fn a_call_returns_its_value_or_the_reducers_own_words() {
    let stage = Stage::with("gamut");
    for mut player in Player::all_at(&stage, 0, "tally ticks") {
        player.expect("stumble over a root", "error failed over a root");

        wait_until("a call to commit", || {
            player.reports.clear();
            player.ask("bump 1");
            player.wait_for(1, "settled")[0].starts_with("committed")
        });
        assert_eq!(player.reported("settled"), ["committed 1 1"]);
    }
}

#[test]
fn a_token_signs_in_as_the_same_player_and_a_wrong_one_is_told_so() {
    let stage = Stage::with("gamut");
    let connect =
        |world: &str, token: &str| format!("connect {} {world} {token} usual", stage.urls[0]);
    for mut player in Player::all() {
        player.expect(&connect("gamut", "forged"), "error unauthenticated");
        player.expect(&connect("atlantis", "-"), "error unknown_world");

        let first = player.ask(&connect("gamut", "-"));
        player.ask("close");
        player.wait_for(1, "closed asked");
        player.expect("place 1 1 1", "error refused session_expired");

        let (_, token) = first.split_once(' ').unwrap();
        assert_eq!(player.ask(&connect("gamut", token)), first);
    }
}
