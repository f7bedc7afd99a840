//! A client whose token is refused asks its game for another, and one whose game stalls still connects.

use std::time::Duration;

use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header, encode, get_current_timestamp};
use reprise_types::ErrorCode;
use reprise_types::protocol::ServerMessage;
use serde_json::json;

use super::player::Player;
use super::scripted_node::ScriptedNode;
use crate::rig::{Player as Guest, Stage, assert_says, wait_until};

#[test]
fn a_session_outlives_its_pass() {
    let key = EncodingKey::from_secret(&[7; 32]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    let listed = Jwk::from_encoding_key(&key, Algorithm::HS256).unwrap();
    std::fs::write(&file, json!({"keys": [listed]}).to_string()).unwrap();
    let keys = format!("--issuer-keys={}", file.path().display());
    let flags = [
        "--issuer=studio",
        "--audience=game",
        &keys,
        "--pass-seconds=2",
    ];
    let mut stage = Stage::start("gamut", &["gamut"], &flags);
    let sign = |subject: usize| {
        let expiry = get_current_timestamp() + 3600;
        let claims =
            json!({"iss": "studio", "aud": "game", "sub": subject.to_string(), "exp": expiry});
        encode(&Header::new(Algorithm::HS256), &claims, &key).unwrap()
    };

    let (mut players, mut pass) = (Player::all(), String::new());
    for (subject, player) in players.iter_mut().enumerate() {
        player.ask(&format!("spare {}", sign(subject)));
        let welcome = player.ask(&format!(
            "connect {} gamut {} usual",
            stage.urls[0],
            sign(subject)
        ));
        welcome.split_once(' ').unwrap().1.clone_into(&mut pass);
        player.ask("view tally");
        player.ask("bump 1");
        player.wait_for(1, "settled");
    }
    wait_until("the last pass to expire", || {
        stage.post(1, "sql", &pass, b"SELECT * FROM piece").status == 401
    });
    stage.kill(0).unwrap();

    for player in &mut players {
        player.wait_for(1, "connected");
        player.ask("place 1 1 1");
        player.ask("bump 1");
        assert_eq!(player.wait_for(2, "settled")[1], "committed 2 2");
        assert_eq!(player.reported("closed"), [""; 0]);
    }
}

#[test]
fn a_refused_token_is_replaced_once() {
    let stage = Stage::with("gamut");
    let (guest, connect) = (
        Guest::starting_at(&stage, 0),
        format!("connect {} gamut expired hasty", stage.urls[0]),
    );

    for mut player in Player::all() {
        player.ask(&format!("spare {}", guest.token));
        assert_says(player.ask(&connect), &guest.identity.to_string());
    }
    for mut player in Player::all() {
        player.ask("spare worthless");
        player.expect(&connect, "error unauthenticated");
    }
}

#[test]
fn a_game_that_stalls_while_it_loads_a_scene_still_connects() {
    let (stage, mut player) = (Stage::with("gamut"), Player::in_csharp());
    player.ask("stall 11000");

    player.tell(&format!("connect {} gamut - hasty", stage.urls[0]));

    assert_says(player.answer(), "ok ");
}

#[test]
fn a_token_that_has_grown_old_in_an_outage_is_replaced_again() {
    let refusal = ServerMessage::Closing(ErrorCode::Unauthenticated.because("it has expired"));
    for mut player in Player::all() {
        player.ask("spare key");
        ScriptedNode::tell_to(player, &[], |node, player| {
            for outage in [Duration::ZERO, Duration::from_secs(4)] {
                node.greet();
                std::thread::sleep(outage);
                node.say(&refusal);
                node.await_hang_up();
            }

            node.welcome(11);

            player.wait_for(1, "connected");
            assert_eq!(player.reported("closed"), [""; 0]);
        });
    }
}
