//! Templates, the matches that are made from them, and who may make one.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use reprise_client::{Config, Match};
use reprise_types::input::Claim;
use reprise_types::limits::PRESENCE_GRACE;
use reprise_types::protocol::{ClientMessage, ServerMessage, VERSION};
use reprise_types::{ErrorCode, SessionId, wire};
use serde_json::json;

use crate::outside::{crates, set_secret, ship};
use crate::rig::{
    Player, Socket, Stage, assert_says, connect_from, find, finish, output, repository, run,
    wait_until,
};

fn create(stage: &Stage, token: &str, key: &str) -> Result<Match, ErrorCode> {
    let config = Config::new(&stage.urls).token(token);
    finish(Match::create(&config, "arena", key)).map_err(|error| error.code)
}

fn notes(stage: &Stage, world: &str) -> serde_json::Value {
    stage.rows_from(stage.voters(world), world, "SELECT text FROM note")
}

#[test]
fn a_match_has_its_templates_rows_wherever_it_is_placed_and_lasts_while_it_has_a_player() {
    let stage = Stage::fleet(6, &["arena"], &[], 30_000);
    let player = |world| Player::connect(&stage.guest_at(0), world);
    player("arena").run::<u64>("write", &"map".to_owned());
    stage.order("world template arena --expire-after 10");

    let made = stage.order("world match arena one");
    let ann = player("arena--one");
    ann.run::<u64>("write", &"move".to_owned());
    stage.order("world match arena two");

    assert_eq!(notes(&stage, "arena--two"), json!([{"text": "map"}]));
    let is_listed = |name| stage.listed_worlds().iter().any(|it| it["name"] == name);
    wait_until("the empty match to expire", || !is_listed("arena--two"));
    assert_eq!(stage.order("world match arena one")["nonce"], made["nonce"]);
    assert_eq!(
        notes(&stage, "arena--one"),
        json!([{"text": "map"}, {"text": "move"}])
    );
    drop(ann);
    wait_until("the other to expire", || !is_listed("arena--one"));
    assert_eq!(notes(&stage, "arena"), json!([{"text": "map"}]));
}

#[test]
fn a_match_outlasts_the_wait_for_a_player_whose_connection_has_broken() {
    let stage = Stage::start_alone("mischief", &["arena"], &[]);
    stage.order("world template arena --expire-after 1");
    // On a busy machine, the match may be gone before anyone has entered it.
    let (socket, entered) = find("a player to enter", || {
        create(&stage, &stage.token, "one").ok()?;
        let began = Instant::now();
        let mut socket = Socket::over(connect_from(1, &stage.urls[0]), "arena--one");
        socket.send(wire::encode(&Socket::hello(VERSION, None)));
        matches!(socket.receive()[..], [ServerMessage::Welcome(_), ..]).then_some((socket, began))
    });

    drop(socket);

    wait_until("the match to expire", || stage.listed_worlds().len() == 1);
    assert!(
        entered.elapsed() >= PRESENCE_GRACE,
        "`disconnect` never ran"
    );
}

/// Every client ends on `forbidden`. On `session_expired` it would give its waiting calls to a new session.
#[test]
fn a_client_of_one_match_is_turned_away_from_the_next_with_its_key() {
    let stage = Stage::start_alone("mischief", &["arena"], &[]);
    stage.order("world template arena --expire-after 600");
    let hello = |token: &Option<String>, claim| {
        find("an answer", || {
            let mut socket = Socket::over(connect_from(1, &stage.urls[0]), "arena--one");
            socket.send(wire::encode(&ClientMessage::Hello {
                version: VERSION,
                token: token.clone(),
                claim,
                attachment: 1,
            }));
            match socket.receive().remove(0) {
                ServerMessage::Welcome(welcome) => Some(Ok(welcome)),
                ServerMessage::Closing(error) if !error.code.is_transient() => {
                    Some(Err(error.code))
                }
                _ => None,
            }
        })
    };
    stage.order("world match arena one");
    let first = hello(&None, Claim::Open { nonce: 1 }).unwrap();

    stage.order("world delete arena--one --yes");
    stage.order("world match arena one");

    let second = hello(&None, Claim::Open { nonce: 1 }).unwrap();
    let refusal = |session| hello(&first.token, Claim::Resume(session)).unwrap_err();
    assert_eq!(refusal(first.session), ErrorCode::Forbidden);
    assert_eq!(
        refusal(SessionId(second.session.0 + (1 << 20))),
        ErrorCode::SessionExpired
    );
}

#[test]
fn a_match_expires_although_a_hub_answers_all_that_its_timer_sends() {
    let stage = Stage::start_alone("caravan", &["arena"], &[]);
    let module = reprise_builder::bundled_module("echo").unwrap();
    stage.publish("hub", &module).unwrap();
    stage.order("messages accept arena* --world hub");
    stage.order("messages accept hub --world arena");
    stage.run("stock", json!({"first": 1, "count": 500}));
    stage.order("world template arena --expire-after 10");
    let reports = json!({"peers": ["hub"], "every_ms": 2000, "left": 500});
    // On a busy machine, the match may be gone before it has been called.
    find("the timer to start", || {
        create(&stage, &stage.token, "one").ok()?;
        stage
            .call(0, "arena--one", "start", &reports, None)
            .ok()?
            .success()
            .ok()
    });

    wait_until("the match to expire", || stage.listed_worlds().len() == 2);

    let outbox = stage.order("outbox show --world hub");
    assert!(
        outbox["outbox"]["refused"].as_u64() > Some(0),
        "it has not answered: {outbox}"
    );
}

#[test]
fn a_node_is_ready_while_a_match_is_being_deleted() {
    let stage = Stage::start_alone("mischief", &["arena"], &[]);
    // By then it is no longer excused as new.
    stage.order("world template arena --expire-after 3");
    let get = |path: &str| stage.http(0, "GET", path, &stage.token, b"").unwrap();
    let mut keys = 0..;

    // A busy machine may miss the second for which an ended match is listed.
    wait_until("a node to be ready beside an ended match", || {
        let key = keys.next().unwrap().to_string();
        _ = create(&stage, &stage.token, &key);
        let status = || get(&format!("worlds/arena--{key}/status"));
        let has_ended = || status().body["refusal"] == reprise_node::ENDED;
        wait_until("it to end", || has_ended() || status().status == 404);
        get("ready").status == 200 && has_ended()
    });
}

#[test]
fn a_match_is_filled_once_its_templates_quota_is_lifted() {
    let stage = Stage::start_alone("mischief", &["arena"], &[]);
    stage.add_scores(0..2000);
    stage.order("world template arena --expire-after 0");
    let set_quota = |method, query| {
        let path = format!("worlds/arena/quota{query}");
        let ask = |it| stage.http(it, method, &path, &stage.token, b"");
        stage.insist([0], ask).success().unwrap();
    };
    set_quota("PUT", "?bytes=1000");
    let ask = |it| stage.http(it, "PUT", "worlds/arena/matches/one", &stage.token, b"");
    assert_says(stage.insist([0], ask).body, "do not fit the match");

    set_quota("DELETE", "");

    find("the match", || create(&stage, &stage.token, "one").ok());
}

#[test]
fn players_make_matches_only_on_the_owners_terms() {
    let stage = Stage::start("mischief", &["arena", "arena--taken"], &[]);
    let [ann, bob, cat] = [0, 1, 2].map(|node| Player::starting_at(&stage, node).token.clone());
    assert_eq!(create(&stage, &stage.token, "a"), Err(ErrorCode::Forbidden));
    let own_terms = stage.http(0, "PUT", "worlds/arena/template?per_player=9", &ann, b"");
    assert_eq!(own_terms.unwrap().status, 403);
    for terms in ["", " --per-player 1"] {
        stage.order(&format!("world template arena{terms}"));
        assert_eq!(create(&stage, &ann, "a"), Err(ErrorCode::Forbidden));
    }

    stage.order("world template arena --per-player 1 --guests --max-matches 2 --expire-after 600");

    let made = create(&stage, &ann, "a").unwrap();
    assert_eq!(create(&stage, &bob, "a"), Ok(made));
    assert_eq!(create(&stage, &ann, "b"), Err(ErrorCode::Throttled));
    assert_eq!(create(&stage, &bob, "taken"), Err(ErrorCode::Forbidden));
    assert_eq!(
        create(&stage, &bob, &"b".repeat(500)),
        Err(ErrorCode::Malformed)
    );
    assert!(create(&stage, &bob, "b").is_ok());
    assert_eq!(create(&stage, &cat, "c"), Err(ErrorCode::Throttled));

    stage.order("world template arena --per-player 1 --guests");
    stage.order("world close arena");
    assert_eq!(create(&stage, &cat, "c"), Err(ErrorCode::Forbidden));
    stage.order("world match arena c");
    assert_eq!(stage.listed("arena--c")["closed"], true);
}

/// The programs that make a match with the TypeScript client and the C# one, each after what runs it.
pub(crate) fn match_makers(folder: &Path) -> [(&'static str, PathBuf); 2] {
    let program = folder.join("Match.exe");
    let mut compile = Command::new("mcs");
    compile.arg(format!(
        "-recurse:{}",
        repository("sdk/csharp/src/*.cs").display()
    ));
    run(compile
        .arg(repository("tests/matches/Match.cs"))
        .arg(format!("-out:{}", program.display())));
    [
        ("node", repository("tests/matches/match.js")),
        ("mono", program),
    ]
}

#[test]
fn the_typescript_and_csharp_clients_make_matches_and_say_why_they_cannot() {
    let stage = Stage::start("mischief", &["arena"], &[]);
    stage.order("world template arena");
    let folder = tempfile::TempDir::new().unwrap();

    for (runner, program) in match_makers(folder.path()) {
        let ask = |template: &str| {
            let arguments = [&*stage.urls[0], &stage.token, template, runner];
            output(Command::new(runner).arg(&program).args(arguments)).unwrap()
        };
        assert_says(ask("arena"), &format!("arena--{runner} on 3 nodes"));
        // Another name for a node may be a proxy's, and is kept.
        let alias = stage.urls[0].replace("127.0.0.1", "localhost");
        let arguments = [&alias, &stage.token, "arena", runner];
        assert_says(
            output(Command::new(runner).arg(&program).args(arguments)).unwrap(),
            "on 1 nodes",
        );
        assert_says(
            ask("arena--node").to_lowercase(),
            "forbidden: that world is not a template",
        );
    }
}

#[test]
fn a_match_has_no_secret_or_message_of_its_templates_and_delivers_its_own_before_it_expires() {
    let stage = Stage::start("caravan", &["west", "east"], &["--sleep-after-ms=300"]);
    stage.order("messages accept we* --world east");
    stage.run("stock", json!({"first": 1, "count": 2}));
    stage.order("setting set season winter --world west");
    set_secret(&stage, "shop-key", "hush");
    stage.order("outbox hold --world west");
    ship(&stage, "east");
    stage.order("world template west --expire-after 8");

    stage.order("world match west one");
    let ann = Player::connect(&stage.guest_at(0), "west--one");
    let shown = stage.order("outbox show --world west--one");
    assert_eq!(shown["outbox"]["waiting"], 0);
    assert_eq!(shown["outbox"]["held"], false);
    let list = |kind| {
        stage
            .order(&format!("{kind} list --world west--one"))
            .to_string()
    };
    assert_says(list("setting"), "winter");
    assert!(!list("secret").contains("shop-key"));

    stage.order("outbox hold --world west--one");
    ann.run::<()>("ship", &"east".to_owned());
    drop(ann);
    let is_listed = |name: &str| stage.listed_worlds().iter().any(|it| it["name"] == name);
    stage.order("world template west --expire-after 15");
    stage.order("world match west two");
    wait_until("a later match to expire", || !is_listed("west--two"));
    stage.order("outbox release --world west--one");

    wait_until("the first to expire", || !is_listed("west--one"));
    assert_eq!(crates(&stage, "east"), [2]);
}

/// The archive is down, and the match `one` has made way for `two`.
#[cfg(unix)]
fn with_an_overdue_match() -> (Stage, tempfile::TempDir) {
    let folder = tempfile::TempDir::new().unwrap();
    let store = folder.path().join("store");
    let link = folder.path().join("link");
    std::fs::create_dir(&store).unwrap();
    std::os::unix::fs::symlink(&store, &link).unwrap();
    let archive = format!("--archive={}/archive", link.display());
    let stage = Stage::start("mischief", &["arena"], &[&archive]);
    stage.order("world template arena --expire-after 1 --max-matches 1");
    std::fs::rename(&store, folder.path().join("away")).unwrap();
    stage.order("world match arena one");

    stage.order("world template arena --expire-after 600 --max-matches 1");

    find("another match", || create(&stage, &stage.token, "two").ok());
    (stage, folder)
}

#[test]
#[cfg(unix)]
fn an_overdue_match_does_not_stop_a_publish_to_all_matches() {
    let (stage, folder) = with_an_overdue_match();
    let file = folder.path().join("game.wasm");
    std::fs::write(&file, reprise_builder::bundled_module("mischief").unwrap()).unwrap();

    let said = crate::rig::output(
        stage
            .command()
            .args(["publish", "--world", "arena*"])
            .arg(file),
    );

    assert_says(said.unwrap(), "arena--one");
}

#[test]
#[cfg(unix)]
fn nor_does_it_stop_an_import() {
    let (stage, folder) = with_an_overdue_match();
    let file = folder.path().join("tally.csv");
    std::fs::write(&file, "name,count\nann,7\n").unwrap();

    let mut import = stage.command();
    import.args(["import", "tally"]).arg(file);
    crate::rig::output(import.args(["--world", "arena*"])).unwrap();

    assert_eq!(
        stage.rows_from(
            [0, 1, 2],
            "arena--two",
            "SELECT count FROM tally WHERE name = 'ann'"
        ),
        json!([{"count": 7}])
    );
}

#[test]
#[cfg(unix)]
fn a_match_can_be_made_in_place_of_one_that_is_due_while_the_archive_is_down() {
    let (stage, _folder) = with_an_overdue_match();

    assert_eq!(
        stage.listed_worlds().len(),
        3,
        "the first is kept for its archive"
    );
    assert_eq!(
        create(&stage, &stage.token, "three"),
        Err(ErrorCode::Throttled)
    );

    // Asking for a match brings that node's directory up to date.
    let ask = |method, path, body: &str| {
        find("an answer", || {
            let status = stage
                .http(0, method, path, &stage.token, body.as_bytes())
                .ok()?
                .status;
            (status < 500).then_some(status)
        })
    };
    assert_eq!(ask("PUT", "worlds/arena/matches/one", ""), 429);
    assert_eq!(
        ask(
            "POST",
            "worlds/arena--one/sql",
            "DELETE FROM note WHERE text = 'map'"
        ),
        429
    );
    let mut socket = Socket::over(connect_from(1, &stage.urls[0]), "arena--one");
    socket.send(wire::encode(&Socket::hello(VERSION, None)));
    assert!(
        matches!(&socket.receive()[..], [.., ServerMessage::Closing(it)] if it.code == ErrorCode::Throttled)
    );

    stage.order("world template arena --expire-after 600 --max-matches 2");
    assert_eq!(ask("PUT", "worlds/arena/matches/one", ""), 200);
}

#[test]
fn a_player_whom_the_template_turns_away_makes_no_match_on_any_node() {
    let stage = Stage::start("mischief", &["arena"], &[]);
    stage.order("world template arena --per-player 2 --guests --expire-after 600");
    let without_copy = crate::rig::Newcomer::reader(&stage);
    let [ann, bob] = [0, 1].map(|node| Player::starting_at(&stage, node));
    stage.run("ban", json!({"who": ann.identity.to_string()}));
    stage.settle();

    for (api, key) in [(&**stage, "a"), (&without_copy.api, "b")] {
        let path = format!("worlds/arena/matches/{key}");
        let ask = |token| stage.insist([0], |node| api.http(node, "PUT", &path, token, b""));
        assert_says(ask(&ann.token).body, "you are banned");
        assert_eq!(ask(&bob.token).body["name"], format!("arena--{key}"));
    }
}
