//! Clients carry on when their world's enums gain variants, and its structs and reducers gain options.

use reprise_builder::bundled_module;
use reprise_types::input::Invocation;
use reprise_types::protocol::ClientMessage;
use reprise_types::{Answer, Data, Sequence, Signature, wire};
use serde_json::json;

use super::player::Player;
use super::scripted_node::SCHEMA;
use super::values::{invention, stored};
use crate::commands::reprise;
use crate::rig::{Socket, Stage, assert_says, find, output};
use crate::signatures::{reply, switch};

pub(super) fn grow(stage: &Stage) {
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
fn a_client_reads_a_widened_column_until_it_is_sent_a_number_that_it_cannot_hold() {
    let stage = Stage::with("gamut");
    stage.run("place", json!({"tag": 1, "zone": 1, "worth": 5}));
    let mut players = Player::all_at(&stage, 0, "rich:0");
    let move_to = |zone: u64| stage.rows(&format!("UPDATE piece SET zone = {zone}"));

    output(reprise(&stage, &["publish"]).arg(crate::rig::repository("tests/modules/gamut-grown")))
        .unwrap();
    move_to(u32::MAX.into());
    for player in &mut players {
        player.comes_to_hold("1/4294967295/5");
        player.expect("richest", "ok 1/4294967295/5");
    }

    move_to(1 << 32);
    for player in &mut players {
        assert_eq!(player.wait_for(1, "closed"), ["outdated_client"]);
        assert!(
            !player
                .reports
                .iter()
                .any(|it| it.contains("/0/") || it.contains("4294967296"))
        );
    }
}

#[test]
fn a_result_of_its_own_never_gives_a_game_a_number_of_another_type() {
    let stage = Stage::alone("gamut");
    stage.run("place", json!({"tag": 1, "zone": 1, "worth": 5}));
    let watch = |query: &str| {
        let mut players = [Player::in_typescript(), Player::in_csharp()];
        (players.iter_mut()).for_each(|it| it.join(&stage, &stage.urls[0], query));
        players
    };
    let selecting = watch("SELECT+name,slot,zone+FROM+piece");
    let filtering = watch("worths totals");

    grow(&stage);
    stage.run("place", json!({"tag": 1, "zone": 1, "worth": 5}));

    for mut player in selecting {
        assert_eq!(player.wait_for(1, "closed"), ["outdated_client"]);
    }
    for mut player in filtering {
        crate::rig::wait_until("the new worth", || player.ask("results") == "1/1005 1005");
        assert_eq!(player.reported("closed"), [""; 0]);
    }
}

#[test]
fn a_call_that_left_before_the_news_of_growth_is_translated() {
    let (stage, mut socket) = find("a socket that lasts until the news", || {
        let stage = Stage::with("gamut");
        let mut socket = Socket::welcomed(&stage, 0);
        // A socket answers pings only while it is read. This one does not say that it has adopted the news.
        std::thread::scope(|scope| {
            scope.spawn(|| grow(&stage));
            switch(&mut socket)
        })?;
        Some((stage, socket))
    });
    stage.wait_to_serve(0);

    socket.send(wire::encode(&ClientMessage::Call {
        sequence: Sequence(1),
        acknowledged: Sequence(0),
        invocation: Invocation {
            reducer: "place".into(),
            arguments: (1_u32, 2_u32, 3_i64).to_packed().into(),
        },
    }));

    assert!(matches!(reply(&mut socket), Answer::Ran(_)));
    assert_eq!(
        stage.rows("SELECT zone, worth FROM piece"),
        json!([{"zone": 2, "worth": 1003}])
    );
}

#[test]
fn a_call_that_waits_out_an_outage_is_packed_again_for_a_reducer_that_has_grown() {
    let mut stage = Stage::with("gamut");
    let mut players = Player::all();
    for player in &mut players {
        player.ask("confine");
        player.join(&stage, &stage.urls[2], "zone:1");
    }

    stage.kill(2).unwrap();
    for (tag, player) in players.iter_mut().enumerate() {
        player.tell(&format!("place {tag} 1 7"));
    }
    grow(&stage);
    stage.restart(2).unwrap();

    for player in &mut players {
        assert_eq!(player.answer(), "ok");
    }
    let placed = stage.rows("SELECT COUNT(*) AS n FROM piece WHERE worth = 1007");
    assert_eq!(placed, json!([{"n": players.len()}]));
}

#[test]
fn a_publish_asks_first_only_if_it_may_close_clients() {
    let stage = Stage::with("gamut");
    let players = Player::all_at(&stage, 0, "zone:1");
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
    let of_an_older_library = Socket::welcomed(&stage, 2);
    assert_says(
        publish("gamut-grown", &[]).unwrap_err(),
        "may close 1 client ",
    );
    drop(of_an_older_library);
    crate::rig::wait_until("it to leave", || {
        stage.copy(0, "gamut")["clients"] == players.len()
    });
    assert_says(
        publish("gamut-narrower", &[]).unwrap_err(),
        &format!("may close {} clients", players.len()),
    );
    assert_says(
        publish("gamut-narrower", &["--break-clients"]).unwrap(),
        "piece.worth",
    );
}

#[test]
fn a_new_connection_may_name_the_form_that_its_call_was_packed_for() {
    let stage = Stage::with("gamut");
    grow(&stage);
    stage.settle();
    // Reading the schema compiles the module, and a socket would miss its pings meanwhile.
    let schema = &*SCHEMA;
    let mut socket = Socket::welcomed(&stage, 0);
    let mut call = |sequence, form| {
        let invocation = Invocation {
            reducer: "place".into(),
            arguments: (1_u32, 2_u32, 3_i64).to_packed().into(),
        };
        let form = schema.reducer(schema.reducer_id(form).unwrap());
        socket.send(wire::encode(&ClientMessage::Call {
            sequence: Sequence(sequence),
            acknowledged: Sequence(0),
            invocation: invocation.signed(Signature::of(form)),
        }));
        reply(&mut socket)
    };

    assert!(matches!(call(1, "place"), Answer::Ran(_)));
    assert!(matches!(call(2, "store"), Answer::NeverRuns(_)));
    assert_eq!(
        stage.rows("SELECT worth FROM piece"),
        json!([{"worth": 1003}])
    );
}
