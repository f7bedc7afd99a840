//! A client whose token is refused asks its game for another, and one whose game stalls still connects.

use super::player::Player;
use crate::rig::{Player as Guest, Stage, assert_says};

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
