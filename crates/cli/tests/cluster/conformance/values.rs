//! Every type of value, through calls, the cache and typed queries.

use reprise_types::Data;
use serde_json::{Value as Json, json};

use super::player::Player;
use crate::rig::{Player as Backend, Stage, assert_says, find, finish, output, wait_until};

pub(super) fn invention() -> Json {
    json!({
        "id": 1, "class": true, "byte": 200, "short": 60_000, "long": 18_000_000_000_000_000_001_u64,
        "tiny": -100, "small": -30_000, "int": -2_000_000_000, "large": -9_000_000_000_000_000_001_i64,
        "float": 0.1, "double": -1.5e300, "type": "\u{feff}it's 🏮", "blob": "00ff07",
        "sample": "80000000000000010000000000000002", "time": -5, "span": 1_500_000,
        "maybe": 0, "note": null, "mood": "Wild", "figure": {"Path": [{"x": 1.5, "y": -2.0}]},
        "pair": {"0": 9, "1": "Calm"}, "grid": [[], [null, "Nothing", {"Circle": 3}]],
    })
}

pub(super) fn extremes() -> Json {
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
pub(super) fn stored(stage: &Stage, id: u32) -> Json {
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

#[test]
fn a_value_that_its_column_cannot_hold_is_refused() {
    let stage = Stage::with("gamut");
    for mut player in Player::all_at(&stage, 0, "samples") {
        let answer = player.ask("garble");
        let of_calls = answer.strip_suffix(" bad_query").unwrap_or(&answer);
        assert_eq!(of_calls, "refused bad_arguments");
    }
    assert_eq!(stage.rows("SELECT id FROM sample"), json!([]));
}

#[test]
fn a_number_beyond_every_float_is_never_taken_for_an_infinity() {
    let stage = Stage::with("gamut");
    let store = |column: &str, value: Json| {
        let mut sample = invention();
        sample[column] = value;
        stage
            .attempt("store", json!({"id": 1, "sample": sample}))
            .success()
    };
    assert!(store("float", json!(1e39)).is_err());
    assert!(store("float", json!("-1e39")).is_err());
    assert!(store("double", json!("1e999")).is_err());
    store("float", json!(f32::MAX)).unwrap();
    store("float", json!("inf")).unwrap();

    let finds =
        |test| stage.rows(&format!("SELECT id FROM sample WHERE float {test}")) != json!([]);
    assert_eq!(
        ["= 'inf'", "> 1e39", "= 1e39"].map(finds),
        [true, true, false]
    );
}

#[test]
fn floats_go_through_calls_queries_exports_and_imports_bit_for_bit() {
    let stage = Stage::with("gamut");
    // A hasty parser gets each wrong in its last bit.
    let (double, float) = (967.9557019695433_f64, 7.038531e-26_f32);
    let mut sample = invention();
    (sample["double"], sample["float"]) = (json!(double), json!(7.038531e-26));
    stage.run("store", json!({"id": 1, "sample": sample}));

    let backend = Backend::starting_at(&stage, 0);
    let bits = || {
        let found = finish(backend.client.query("SELECT double, float FROM sample"));
        found.ok().map(|it| it.rows)
    };
    assert_eq!(find("the row", bits), [(double, float).to_packed()]);

    let exported = output(stage.command().args(["export", "sample", "--world=gamut"])).unwrap();
    assert_says(&exported, &double.to_string());
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, exported).unwrap();
    stage.order(&format!(
        "import sample {} --replace --world=gamut",
        file.path().display()
    ));
    assert_eq!(find("the row", bits), [(double, float).to_packed()]);
}

/// The other clients filter only by indexed columns, which hold none of these.
#[test]
fn typescript_filters_by_the_whole_of_a_struct_a_variant_or_a_list() {
    let stage = Stage::with("gamut");
    let mut flat = invention();
    flat["grid"] = json!([[null], [null, "Nothing", {"Circle": 3}]]);
    flat["figure"]["Path"][0]["x"] = json!(2);
    for (id, sample) in (1..).zip([invention(), extremes(), flat]) {
        stage.run("store", json!({"id": id, "sample": sample}));
    }

    let mut player = Player::in_typescript();
    player.join(&stage, &stage.urls[0], "samples");
    player.expect("sift 1", "ok 1+3 1 1");
    player.expect("sift 2", "ok 2 2 2");
}

#[test]
fn typescript_takes_a_key_named_proto_for_a_column_like_any_other() {
    let stage = Stage::with("gamut");
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, r#"{"__proto__": 1, "slot_columns": {"Payload": 7}}"#).unwrap();
    stage.order(&format!(
        "import slot {} --world=gamut",
        file.path().display()
    ));

    let mut player = Player::in_typescript();
    player.join(&stage, &stage.urls[0], "tally");
    let row = r#"ok {"__proto__":1,"slot_columns":{"tag":"Payload","value":7}}"#;
    wait_until("the row", || player.attempt("slot 1") == row);
    player.expect("slot 2", "ok null");
}

#[test]
fn a_declared_refusal_reaches_each_client_as_its_enum() {
    let stage = Stage::with("gamut");
    for mut player in Player::all_at(&stage, 0, "tally") {
        player.expect("haggle 0", "ok TooPoor");
        player.expect("haggle 1", "ok SoldOut");
        player.expect("haggle 2", "ok Closed");
        player.expect("haggle 3", &format!("ok {} Zoë) #00", u64::MAX));
    }
}
