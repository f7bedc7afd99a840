//! A player who has signed in, and wants what is not theirs. `visibility` has the honest paths.

use mischief::people::Letter;
use reprise_client::Verdict;
use reprise_types::input::Claim;
use reprise_types::protocol::{
    ClientMessage, MINOR, NEWEST_MINOR, ServerMessage, Subscribe, VERSION,
};
use reprise_types::{ErrorCode, Identity, Position, QueryId, RequestId, SessionId, wire};
use serde_json::{Value as Json, json};

use super::ask;
use crate::presence::is_present;
use crate::rig::{NODES, Player, Socket, Stage, find};

const BOB: &str = "80000000000000000000000000000b0b";

/// Ways to ask about Bob's letters, and about the private table, without naming a row.
const PROBES: &str = "
    SELECT * FROM letter
    SELECT * FROM letter WHERE id = 1
    SELECT * FROM letter WHERE recipient = '80000000000000000000000000000b0b' OR id > 0
    SELECT * FROM letter WHERE NOT (recipient = :caller)
    SELECT COUNT(*) FROM letter WHERE text < 'm'
    SELECT COUNT(text), SUM(id) FROM letter
    SELECT id FROM letter ORDER BY text DESC LIMIT 1 OFFSET 1
    SELECT b.text FROM letter a JOIN letter b ON a.id = b.id
    SELECT note.id FROM note JOIN letter ON letter.id = note.id WHERE letter.text > 'm'
    SELECT letter.* FROM letter visitor JOIN letter ON letter.id = visitor.id
    SELECT * FROM banned
    SELECT secret FROM banned
    SELECT tally.* FROM banned tally
    SELECT * FROM letter WHERE text = 5
    SELECT * FROM leter";

#[test]
fn two_worlds_that_differ_only_in_hidden_rows_give_a_player_the_same_answers_and_errors() {
    let stage = Stage::start("mischief", &["attack", "retreat"], &[]);
    let call = |world: &str, reducer: &str, arguments: Json| {
        let key = rand::random::<u128>().to_string();
        let call = |node| stage.call(node, world, reducer, &arguments, Some(&key));
        stage.insist(NODES, call).success().unwrap();
    };
    for (world, letters) in [("attack", 1), ("retreat", 3)] {
        call(world, "write", json!({"text": "public"}));
        for number in 0..letters {
            call(world, "post", json!({"recipient": BOB, "text": world}));
            call(world, "ban", json!({"who": format!("{number:032}")}));
        }
    }
    stage.settle();

    let guest = ask(&stage, 0, "", "POST guest", "").body;
    let seen_in = |world: &str, node, path: &str, body: &str| {
        let (token, request) = (guest["token"].as_str().unwrap(), path.replace('W', world));
        let mut answer = ask(&stage, node, token, &request, body).body;
        // That something has happened is no secret. Nor is how the node is doing, or which world it is.
        let public = [
            "position", "role", "epoch", "primary", "serving", "refusal", "refused", "nonce",
        ];
        (answer.as_object_mut().unwrap()).retain(|field, _| !public.contains(&&**field));
        answer
    };
    let queries = PROBES.lines().skip(1).map(|sql| ("POST worlds/W/sql", sql));
    let pages = ["GET worlds/W/status", "GET worlds/W/logs"].map(|path| (path, ""));
    for ((path, body), &node) in queries.chain(pages).zip(NODES.iter().cycle()) {
        let [attack, retreat] = ["attack", "retreat"].map(|it| seen_in(it, node, path, body));
        assert_eq!(attack, retreat, "{path} {body}");
    }
}

#[test]
fn resuming_another_players_view_from_the_past_shows_nothing_of_it() {
    let stage = Stage::with("mischief");
    let bob = Player::bound_to(&stage, 0);
    let queries = ["letter", "whisper"]
        .map(|table| format!("SELECT * FROM {table} WHERE recipient = '{}'", bob.identity));
    bob.watch(&[&queries[0], &queries[1], "SELECT * FROM shout"]);
    let before = Position(bob.run::<(Identity, i64, u64)>("context", &()).2);
    bob.run::<u64>("post", &(bob.identity, "secret".to_owned()));
    bob.run::<()>("whisper", &(bob.identity, "secret".to_owned()));
    bob.run::<()>("shout", &("public".to_owned(),));
    assert_eq!(bob.sees::<Letter>("letter").len(), 1);

    let (_, first) = Socket::with_session(&stage, 0);
    let queries = [&queries[..], &["SELECT * FROM shout".to_owned()]].concat();
    let resumed = [MINOR, NEWEST_MINOR].map(|minor| (Claim::Resume(first.session), minor));
    let fresh =
        [(2, MINOR), (3, NEWEST_MINOR)].map(|(nonce, minor)| (Claim::Open { nonce }, minor));
    for (claim, minor) in resumed.into_iter().chain(fresh) {
        let mut mallory = Socket::back(&stage, 0, &first, claim, minor);
        mallory.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
            request: RequestId(1),
            add: (0..).map(QueryId).zip(queries.clone()).collect(),
            remove: Vec::new(),
            resume_from: Some(before),
        })));

        let swap = crate::signatures::next(&mut mallory, |it| match it {
            ServerMessage::Subscribed { result, .. } => Some(result.unwrap()),
            _ => None,
        });
        let delta = String::from_utf8_lossy(&swap.delta);
        assert!(swap.resumed);
        assert!(delta.contains("public"), "the past is sent");
        assert!(!delta.contains("secret"));
    }
}

#[test]
fn no_player_can_call_what_is_the_owners_or_the_worlds() {
    let stage = Stage::with("mischief");
    let mallory = Player::starting_at(&stage, 1);
    let before = stage.rows("SELECT * FROM tally");

    let reserved = [
        "ban",
        "check_started_once",
        "go_off",
        "init",
        "connect",
        "disconnect",
    ];
    for (reducer, &node) in reserved.into_iter().zip(NODES.iter().cycle()) {
        let verdict = mallory.call(reducer, &(mallory.identity,));
        assert!(matches!(verdict, Verdict::Refused(it) if it.code == ErrorCode::Forbidden));
        let path = format!("call/{reducer}");
        assert_eq!(stage.post(node, &path, &mallory.token, b"{}").status, 403);
    }
    assert_eq!(stage.attempt("go_off", json!({})).status, 403);

    assert_eq!(stage.rows("SELECT * FROM tally"), before);
    assert_eq!(stage.rows("SELECT * FROM banned"), json!([]));
}

#[test]
fn no_player_can_become_another_or_the_owner_by_editing_a_token() {
    let stage = Stage::with("mischief");
    let [mallory, bob] = [0, 1].map(|node| Player::starting_at(&stage, node));
    let (_, signature) = mallory.token.split_once('.').unwrap();

    for whom in [bob.identity, Identity::OWNER, Identity::WORLD] {
        for token in [
            format!("{whom}.{signature}"),
            format!("{whom}:{}:*.{signature}", i64::MAX),
            format!("{whom}.{}", mallory.token),
            format!("{whom}."),
            whom.to_string(),
        ] {
            assert_eq!(stage.post(2, "call/context", &token, b"{}").status, 401);
        }
    }
}

#[test]
fn no_player_can_take_over_anothers_session_or_receipts() {
    let stage = Stage::with("mischief");
    let [mallory, bob] = [0, 1].map(|node| Player::bound_to(&stage, node));
    let (_socket, newest) = Socket::with_session(&stage, 2);
    let newest_id = newest.session.0;

    // Ids rise as positions do, so whoever has one knows that there are few others to try.
    let claim = |session| {
        let mut socket = Socket::open(&stage, 2);
        socket.send(wire::encode(&ClientMessage::Hello {
            version: VERSION,
            token: None,
            claim: Claim::Resume(SessionId(session)),
            attachment: u64::MAX,
        }));
        Some(socket.last_words().code).filter(|code| !code.is_transient())
    };
    // A greeting that an election has cut short leaves one more session, for a while.
    let mut forbidden = 0;
    for id in newest_id.saturating_sub(newest.position.0)..newest_id {
        let was_open = is_present(&stage, id);
        match find("a refusal", || claim(id)) {
            ErrorCode::Forbidden if was_open => forbidden += 1,
            ErrorCode::SessionExpired if !is_present(&stage, id) => {}
            code => panic!("a claim to session {id} got {code:?}"),
        }
    }
    assert!(forbidden >= 2);
    assert_eq!(bob.run::<u64>("bump", &("still here".to_owned(),)), 1);

    let caller_by_key = |player: &Player| {
        let as_player = reprise_harness::Cluster {
            token: player.token.clone(),
            ..reprise_harness::Cluster::clone(&stage)
        };
        let call = |node| as_player.call(node, "mischief", "context", &json!({}), Some("same"));
        stage.insist(NODES, call).body["value"].to_string()
    };
    assert!(caller_by_key(&bob).contains(&bob.identity.to_string()));
    assert!(caller_by_key(&mallory).contains(&mallory.identity.to_string()));
}

#[test]
fn no_player_can_reach_the_directory_or_run_the_cluster() {
    let stage = Stage::with("mischief");
    let token = Player::starting_at(&stage, 0).token;
    let status = |request: &str, body| ask(&stage, 1, &token, request, body).status;

    for world in ["", "0", "directory", "..", "%2e%2e", "mischief%00"] {
        let status = status(&format!("POST worlds/{world}/sql"), "SELECT * FROM token");
        assert_eq!(status, 404, "{world}");
    }
    assert_eq!(status("POST worlds/mischief/call/issue_token", "{}"), 404);
    for (request, body) in [
        ("GET nodes", ""),
        (
            "PUT nodes/mine",
            r#"{"url": "http://a.test:1", "peer": "a.test:2"}"#,
        ),
        ("GET tokens", ""),
        ("POST tokens/mine", r#"{"worlds": ["*"]}"#),
        ("POST worlds/mine/publish", ""),
        ("POST worlds/mischief/failover", ""),
        ("GET worlds/mischief/logs", ""),
    ] {
        assert_eq!(status(request, body), 403, "{request}");
    }
}

#[test]
fn a_hellos_attachment_may_be_the_time_in_milliseconds() {
    let stage = Stage::with("mischief");
    let hello = ClientMessage::Hello {
        version: VERSION,
        token: None,
        claim: Claim::Open { nonce: 1 },
        attachment: 1_800_000_000_000,
    };

    find("a welcome", || {
        let mut socket = Socket::open(&stage, 0);
        socket.send(wire::encode(&hello));
        matches!(socket.receive()[..], [ServerMessage::Welcome(_)]).then_some(())
    });
}
