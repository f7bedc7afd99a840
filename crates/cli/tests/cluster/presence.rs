//! Who the game takes to be there: clients that vanish or only idle, and players whom it sends away.

use mischief::people::Visit;
use reprise_client::{Client, Config, Event, Verdict};
use reprise_types::ErrorCode;
use reprise_types::protocol::Welcome;
use serde_json::json;

use crate::rig::{NODES, Player, Socket, Stage, assert_says, browse, find, finish, wait_until};

pub(crate) fn is_present(stage: &Stage, session: u64) -> bool {
    stage.rows(&format!("SELECT id FROM visit WHERE id = {session}")) != json!([])
}

/// Opens a socket, neither reads nor closes it, and waits for `disconnect` to be given its session.
fn outlast_a_silent_client(stage: &Stage) {
    let (_socket, Welcome { session, .. }) = Socket::with_session(stage, 0);
    assert!(is_present(stage, session.0));
    wait_until("the player to leave", || !is_present(stage, session.0));
}

#[test]
fn a_client_that_vanishes_without_closing_its_socket_is_seen_to_leave() {
    outlast_a_silent_client(&Stage::alone("mischief"));
}

#[test]
fn a_client_that_only_answers_pings_stays() {
    let stage = Stage::alone("mischief");
    let (mut socket, Welcome { session, .. }) = Socket::with_session(&stage, 0);

    // That is more pings than a silent client gets.
    socket.answer_pings(5).unwrap();

    assert!(is_present(&stage, session.0));
}

#[test]
fn a_tab_whose_scripts_are_frozen_stays() {
    let stage = Stage::alone("mischief");
    browse("background.js", &[&stage.urls[0]], |_| {
        outlast_a_silent_client(&stage)
    });
}

#[test]
fn hooks_and_calls_can_tell_one_players_sessions_apart() {
    let stage = Stage::with("mischief");
    let first = Player::bound_to(&stage, 0);
    let second = Player::connect(&stage.guest_at(1).token(&first.token), stage.world());
    let visit = |player: &Player| Visit {
        id: player.run::<Option<u64>>("own_session", &()).unwrap(),
        who: first.identity,
    };
    let visits = [visit(&first), visit(&second)];
    second.watch(&["SELECT * FROM visit"]);
    assert_eq!(second.sees::<Visit>("visit"), visits);

    finish(first.client.close());
    wait_until("the first to leave", || {
        second.sees::<Visit>("visit") == visits[1..]
    });
    assert_eq!(stage.run("own_session", json!({})), json!(null));
}

#[test]
fn a_module_ends_all_of_a_players_sessions_if_its_transaction_commits() {
    let stage = Stage::with("mischief");
    let (bystander, first) = (Player::bound_to(&stage, 2), Player::bound_to(&stage, 0));
    let config = Config::new([&stage.urls[1]]).token(&first.token);
    let second = Player::connect(&config, stage.world());
    let kick = |then_fail| bystander.call("kick", &(first.identity, then_fail));

    assert!(matches!(kick(true), Verdict::Failed { .. }));
    first.catch_up();
    second.catch_up();

    assert!(matches!(kick(false), Verdict::Committed { .. }));
    for player in [&first, &second] {
        let late = player.call("bump", &"late".to_owned());
        assert!(late.position().is_none(), "{late}");
        let reason = find("the client to close", || {
            player.events().into_iter().find_map(|it| match it {
                Event::Closed(reason) => reason,
                _ => None,
            })
        });
        assert_eq!(reason.code, ErrorCode::Forbidden);
        assert_says(reason, "you were kicked");
    }
    let only_the_bystander = json!([{"who": bystander.identity.to_string()}]);
    wait_until("both to leave", || {
        stage.rows("SELECT who FROM visit") == only_the_bystander
    });
    assert_eq!(
        stage.rows("SELECT * FROM tally WHERE name = 'late'"),
        json!([])
    );

    // Only `connect` keeps a player out.
    find("a welcome", || {
        finish(Client::connect(config.clone(), stage.world())).ok()
    });
    stage.settle();
}

#[test]
fn whoever_connect_turns_away_can_neither_call_nor_read_over_http() {
    let stage = Stage::with("mischief");
    let player = Player::bound_to(&stage, 0);
    let post = |node, path, body: &str| stage.post(node, path, &player.token, body.as_bytes());
    let mut guest = stage.at(stage.urls.clone());
    guest.token.clone_from(&player.token);
    let bump = |node, key| {
        let arguments = json!({"name": "http"});
        stage.insist([node], |node| {
            guest.call(node, "mischief", "bump", &arguments, Some(key))
        })
    };

    let first = bump(0, "before").success().unwrap();
    post(1, "sql", "SELECT * FROM tally").success().unwrap();
    stage.run("ban", json!({"who": player.identity.to_string()}));

    for node in NODES {
        let schema = stage.insist([node], |node| {
            stage.http(node, "GET", "worlds/mischief/schema", &player.token, &[])
        });
        for refusal in [
            bump(node, "after"),
            post(node, "sql", "SELECT * FROM tally"),
            schema,
        ] {
            assert_eq!(refusal.status, 403);
            assert_says(refusal.success().unwrap_err(), "you are banned");
        }
    }
    assert_eq!(bump(2, "before").success().unwrap(), first);

    // Asking `connect` left nothing behind, on any copy: it ran for the socket alone.
    let counts = "SELECT count FROM tally WHERE name = 'connect' OR name = 'http'";
    assert_eq!(stage.rows(counts), json!([{"count": 1}, {"count": 1}]));
    stage.settle();
}

#[test]
fn connect_can_end_a_players_older_sessions_and_a_request_over_http_ends_none() {
    let stage = Stage::with("mischief");
    stage.run("bump", json!({"name": "one session each"}));
    let older = Player::bound_to(&stage, 0);
    stage
        .post(0, "call/count_calls", &older.token, b"{}")
        .success()
        .unwrap();
    older.catch_up();

    let newer = Player::connect(&stage.guest_at(1).token(&older.token), stage.world());
    let only_the_newer = json!([{"id": newer.run::<Option<u64>>("own_session", &())}]);
    wait_until("the older to leave", || {
        stage.rows("SELECT id FROM visit") == only_the_newer
    });
}
