//! Clients carry on when their world's enums gain variants, and its structs and reducers gain options.

use reprise_builder::bundled_module;
use serde_json::json;

use super::player::Player;
use super::values::{invention, stored};
use crate::commands::reprise;
use crate::rig::{Stage, assert_says, output};

fn grow(stage: &Stage) {
    let grown = bundled_module("gamut-grown").unwrap();
    stage.publish(stage.world(), &grown).unwrap();
}

#[test]
fn a_client_reads_and_calls_through_types_that_have_grown() {
    let stage = Stage::with("gamut");
    stage.run("store", json!({"id": 0, "sample": invention()}));
    let mut players = Player::all_at(&stage, 0, "samples zone:1");

    grow(&stage);
    let path = json!({"Path": [{"x": 1.5, "label": null, "y": -2.0}]});
    assert_eq!(stored(&stage, 0)["figure"], path);
    let mut novel = invention();
    novel["mood"] = json!("Sleepy");
    stage.run("store", json!({"id": 2, "sample": novel}));
    novel["grid"] = json!([[{"Word": "new"}, {"Circle": 3}]]);
    stage.run("store", json!({"id": 3, "sample": novel}));
    players.extend(Player::all_at(&stage, 1, "samples zone:1"));

    for (number, player) in (1..).zip(&mut players) {
        // A query is answered only after the news of the upgrade, which a call must not overtake.
        player.ask("count");
        player.ask(&format!("place 1 1 {number}"));
        player.comes_to_hold(&format!("1/1/{}", 1000 + number));

        player.ask(&format!("copy 2 {}", number * 10));
        assert_eq!(stored(&stage, number * 10 + 1), stored(&stage, 2));

        // Only TypeScript still has the payload of a variant that it does not know.
        match &*player.attempt("copy 3 4") {
            "ok" => assert_eq!(stored(&stage, 5), stored(&stage, 3)),
            refusal => assert!(refusal.starts_with("error refused"), "{refusal}"),
        }
        assert_eq!(player.reported("closed"), [""; 0]);
    }
}

#[test]
fn a_publish_asks_first_only_if_it_may_close_clients() {
    let stage = Stage::with("gamut");
    let _players = Player::all_at(&stage, 0, "zone:1");
    stage.settle();
    let publish = |module: &str, flags: &[&str]| {
        let file = tempfile::Builder::new().suffix(".wasm").tempfile().unwrap();
        std::fs::write(file.path(), bundled_module(module).unwrap()).unwrap();
        output(
            reprise(&stage, &["publish", "--destroy"])
                .arg(file.path())
                .args(flags),
        )
    };

    assert!(
        !publish("gamut-grown", &["--plan"])
            .unwrap()
            .contains("rebuilding")
    );
    assert_says(
        publish("gamut-narrower", &[]).unwrap_err(),
        "may close 3 clients",
    );
    assert_says(
        publish("gamut-narrower", &["--break-clients"]).unwrap(),
        "piece.worth",
    );
}
