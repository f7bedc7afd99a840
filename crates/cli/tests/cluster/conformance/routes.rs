//! Finding a world: over TLS, and in a fleet where it moves.

use super::player::Player;
use crate::rig::{NODES, Stage, wait_until};

#[test]
fn a_client_plays_over_tls_through_failovers() {
    let mut stage = Stage::secure("gamut");
    let authority = stage.authority.clone().unwrap();
    // Mono checks a certificate's host names, but not its addresses.
    let urls = stage.urls.join(",").replace("127.0.0.1", "localhost");
    let mut players = Player::all();
    for player in &mut players {
        player.ask(&format!("trust {}", authority.display()));
        player.join(&stage, &urls, "zone:1");
    }

    // Whichever node a player is on, it loses it.
    for node in NODES {
        stage.kill(node).unwrap();
        for player in &mut players {
            player.ask(&format!("place 1 1 {node}"));
            player.comes_to_hold(&format!("1/1/{node}"));
        }
        stage.restart(node).unwrap();
        stage.wait_to_serve(node);
    }
}

#[test]
fn a_client_finds_its_world_from_a_node_without_it_and_follows_it_when_it_moves() {
    let stage = Stage::of_size(5, "gamut", &["gamut"], &[]);
    let has_copy = |node: &usize| stage.status(*node, "gamut").is_ok();
    let stranger = (0..5).find(|node| !has_copy(node)).unwrap();
    let mut players = Player::all_at(&stage, stranger, "zone:1");

    let first_homes: Vec<_> = (0..5).filter(has_copy).collect();
    for (worth, &home) in (1..).zip(&first_homes) {
        let name = stage.copy(home, "gamut")["node"]
            .as_str()
            .unwrap()
            .to_owned();
        stage.order(&format!("node drain {name}"));
        wait_until("the copy to move", || !has_copy(&home));
        stage.order(&format!("node resume {name}"));

        players[0].ask(&format!("place 1 1 {worth}"));
        (players.iter_mut()).for_each(|it| it.comes_to_hold(&format!("1/1/{worth}")));
    }
    players
        .iter_mut()
        .for_each(|it| _ = it.wait_for(1, "disconnected"));
}
