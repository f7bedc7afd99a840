//! Finding a world: over TLS, and in a fleet where it moves.

use super::player::Player;
use crate::rig::{NODES, Stage};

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
    let stage = Stage::of_size(6, "gamut", &["gamut"], &[]);
    let homes = stage.voters("gamut");
    let stranger = (0..6).find(|node| !homes.contains(node)).unwrap();
    let mut players = Player::all_at(&stage, stranger, "zone:1");

    for (worth, home) in (1..).zip(homes) {
        let name = stage.nodes()[home]["name"].take();
        stage.order(&format!("node drain {}", name.as_str().unwrap()));
        stage.wait_until_empty(home);

        players[0].ask(&format!("place 1 1 {worth}"));
        (players.iter_mut()).for_each(|it| it.comes_to_hold(&format!("1/1/{worth}")));
    }
    (players.iter_mut()).for_each(|it| _ = it.wait_for(1, "disconnected"));
}

#[test]
fn a_client_says_that_a_proxy_may_have_dropped_its_upgrade() {
    let stage = Stage::with("gamut");
    let nginx = crate::proxies::Nginx::passing(&stage.urls[0], "");
    let mut players = Player::all();

    (players.iter_mut()).for_each(|it| it.tell(&format!("connect {} gamut - usual", nginx.url)));

    for player in &mut players {
        assert_eq!(player.answer(), "error unavailable");
        crate::rig::assert_says(&player.wait_for(1, "unserved")[0], "Upgrade header");
    }
}

#[test]
fn in_firefox_a_node_that_is_down_is_asked_over_http_before_another_socket_is_opened() {
    let mut stage = Stage::with("gamut");
    let mut player = Player::in_typescript();
    player.ask("firefox");
    player.join(&stage, &stage.urls[0], "zone:1");

    stage.kill_together(&NODES);
    let sockets = player.wait_for(8, "probed");
    stage.restart_all(&NODES);

    assert!(sockets.windows(2).any(|it| it[0] == it[1]), "{sockets:?}");
    player.ask("place 1 1 5");
}
