//! Bad input gets an error that says what to fix. Nothing changes, and the node carries on.

use std::io::{Read, Write};
use std::net::TcpStream;

use reprise_client::{Client, Config, Verdict};
use reprise_sandbox::{DEFAULT_CEILING_US, METERING_VERSION};
use reprise_types::input::Restoration;
use reprise_types::limits::MAX_CLIENT_FRAME_BYTES;
use reprise_types::protocol::{ClientMessage, VERSION};
use reprise_types::{Error, ErrorCode, Sequence, wire};
use serde_json::json;

use crate::rig::{NODES, Player, Socket, Stage, assert_says, find, finish};

/// Runs `abuse` on a bank, which must then be as it was, and in working order.
fn with_an_unharmed_bank(abuse: impl FnOnce(&Stage)) {
    let stage = Stage::with("bank");
    stage.run("open", json!({"first": 1, "count": 2, "balance": 100}));
    let before = stage.settle();

    abuse(&stage);

    assert_eq!(stage.settle(), before);
    for node in NODES {
        Player::bound_to(&stage, node).run::<()>("transfer", &(1_u32, 2_u32, 10_i64));
    }
}

#[track_caller]
fn assert_error(error: &Error, code: ErrorCode, advice: &str) {
    assert_eq!(error.code, code, "{error}");
    assert_says(error, advice);
}

/// A path, a body, and the status, code and advice that they get.
const BAD_REQUESTS: &str = r#"
    call/steal    | {}                                           | 404 | unknown_reducer | `steal`
    call/transfer | {"from": 1, "to": 2}                         | 400 | bad_arguments   | amount
    call/transfer | {"from": 1, "to": 2, "amount": "all"}        | 400 | bad_arguments   | amount
    call/transfer | {"from": -1, "to": 2, "amount": 1}           | 400 | bad_arguments   | from
    call/transfer | {"from": 1, "to": 2, "amount": 1, "tip": 1}  | 400 | bad_arguments   | tip
    call/transfer | {                                            | 400 | bad_arguments   | JSON
    call/transfer | {"from": 1, "to": 2, "amount": 500}          | 422 | reducer_failed  | not enough money
    sql           | SELEKT * FROM account                        | 400 | bad_query       | SELECT
    sql           | DROP TABLE account                           | 400 | bad_query       | SELECT
    sql           | SELECT * FROM acount                         | 400 | bad_query       | `acount`
    sql           | SELECT wealth FROM account                   | 400 | bad_query       | `wealth`
    sql           | SELECT * FROM account WHERE id = 'one'       | 400 | bad_query       | `id`
    sql?freshness=soon | SELECT * FROM account                   | 400 | malformed       | local
    publish       |                                              | 403 | forbidden       | admin token
    failover      |                                              | 403 | forbidden       | admin token
    rob           |                                              | 404 | unknown_path    | rob"#;

#[test]
fn bad_http_requests() {
    with_an_unharmed_bank(|stage| {
        let guest = Player::starting_at(stage, 0).token;
        for (line, node) in BAD_REQUESTS.lines().skip(1).zip(NODES.iter().cycle()) {
            let parts: Vec<_> = line.split('|').map(str::trim).collect();
            let [path, body, status, code, advice] = parts.try_into().unwrap();
            let response = stage.post(*node, path, &guest, body.as_bytes());
            let error = &response.body["error"];
            assert_eq!(response.status.to_string(), status, "{line}: {error}");
            assert_eq!(error["code"], code, "{line}: {error}");
            assert_says(&error["message"], advice);
        }

        let huge = stage.post(0, "call/transfer", &guest, &vec![b' '; 4 << 20]);
        assert_eq!(huge.status, 413);
        assert_says(huge.body, "at most");
        assert_eq!(stage.post(0, "call/transfer", "forged", b"{}").status, 401);
        let lost = stage.insist([0], |node| stage.sql(node, "mint", "SELECT * FROM coin"));
        assert_eq!(lost.body["error"]["code"], "unknown_world");
    });
}

#[test]
fn bad_calls_and_queries_from_a_player_who_stays_connected() {
    with_an_unharmed_bank(|stage| {
        let player = Player::starting_at(stage, 1);
        player.watch(&["SELECT * FROM account WHERE id = 1"]);
        let refusal = |verdict| match verdict {
            Verdict::Refused(error) => error,
            other => panic!("{other}"),
        };

        let unknown = refusal(player.call("steal", &()));
        assert_error(&unknown, ErrorCode::UnknownReducer, "`steal`");
        // The client refused that itself. A packed call reaches the node.
        let steal = reprise_types::input::Invocation {
            reducer: "steal".to_owned(),
            arguments: Default::default(),
        };
        let unknown = crate::rig::find("a final refusal", || {
            let verdict = crate::rig::finish(player.client.invoke(steal.clone(), None));
            Some(refusal(verdict)).filter(|it| !it.code.is_transient())
        });
        assert_error(&unknown, ErrorCode::UnknownReducer, "`steal`");
        let short = refusal(player.call("transfer", &(1_u32, 2_u32)));
        assert_error(&short, ErrorCode::BadArguments, "amount");
        let long = refusal(player.call("transfer", &(1_u32, 2_u32, 3_i64, true)));
        assert_error(&long, ErrorCode::BadArguments, "amount");
        let signed = refusal(player.call("transfer", &(1_i32, 2_u32, 3_i64)));
        assert_error(&signed, ErrorCode::BadArguments, "from: u32");
        let huge = refusal(player.call("transfer", &("x".repeat(2 << 20),)));
        assert_error(&huge, ErrorCode::TooLarge, "bytes");

        let query = finish(player.client.query("SELECT wealth FROM account"));
        assert_error(&query.unwrap_err(), ErrorCode::BadQuery, "`wealth`");
        let swap = (player.client).set_view(["SELECT * FROM account", "SELECT * FROM acount"]);
        assert_error(&finish(swap).unwrap_err(), ErrorCode::BadQuery, "`acount`");
        assert_eq!(player.sees::<(u32, i64)>("account"), [(1, 100)]);

        let lost = finish(Client::connect(Config::new(&stage.urls), "mint"));
        assert_error(&lost.unwrap_err(), ErrorCode::UnknownWorld, "`mint`");
    });
}

#[test]
fn oversized_and_malformed_frames() {
    use ErrorCode::{Malformed, TooLarge};

    with_an_unharmed_bank(|stage| {
        let check = |code, advice, abuse: &dyn Fn(&mut Socket)| {
            let error = last_words(|| Socket::welcomed(stage, 2), abuse);
            assert_error(&error, code, advice);
        };
        let oversized = vec![0; MAX_CLIENT_FRAME_BYTES + 1];
        check(TooLarge, "at most 1048576 bytes", &|it| {
            it.send(oversized.clone())
        });
        let endless = [&[0x82, 0xff, 0x7f][..], &[0xff; 11]].concat();
        check(TooLarge, "at most 1048576 bytes", &|it| {
            it.send_unframed(&endless)
        });
        check(Malformed, "must mask", &|it| {
            it.send_unframed(&[0x82, 1, 5])
        });
        check(Malformed, "send binary", &|it| it.send("hello"));
        check(Malformed, "protocol.md", &|it| it.send(vec![0xee; 20]));
        check(Malformed, "cut short", &|it| {
            it.send(vec![1, 1, 0, 200, 200, 100])
        });
        let hello = wire::encode(&Socket::hello(VERSION, None));
        check(Malformed, "hello only once", &|it| it.send(hello.clone()));
    });
}

#[test]
fn bad_greetings() {
    with_an_unharmed_bank(|stage| {
        let check = |code, advice, message: ClientMessage| {
            let greet = |socket: &mut Socket| socket.send(wire::encode(&message));
            assert_error(&last_words(|| Socket::open(stage, 0), &greet), code, advice);
        };
        let (future, forged) = (Socket::hello(99, None), Socket::hello(VERSION, Some("me")));
        check(ErrorCode::UnsupportedVersion, "speaks protocol 1", future);
        check(ErrorCode::Unauthenticated, "token", forged);
        let greet = |it: &mut Socket| it.send(wire::encode(&Socket::hello(VERSION, None)));
        let refusal = last_words(|| Socket::unversioned(stage, 0), &greet);
        assert_error(&refusal, ErrorCode::UnsupportedVersion, "add `?minor=3`");
        let sequence = Sequence(1);
        check(
            ErrorCode::Malformed,
            "say hello",
            ClientMessage::Withdraw { sequence },
        );

        let mut stream = TcpStream::connect(stage.urls[0].trim_start_matches("http://")).unwrap();
        stream.write_all(b"\x16\x03\x01 not HTTP\r\n\r\n").unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        assert_says(answer, "400 Bad Request");
    });
}

/// Why the node hung up after `abuse`, at an attempt when it had no reason of its own to.
fn last_words(open: impl Fn() -> Socket, abuse: &dyn Fn(&mut Socket)) -> Error {
    find("a lasting reason", || {
        let mut socket = open();
        abuse(&mut socket);
        Some(socket.last_words()).filter(|error| !error.code.is_transient())
    })
}

#[test]
fn modules_that_cannot_be_published() {
    with_an_unharmed_bank(|stage| {
        let clock =
            r#"(module (import "wasi_snapshot_preview1" "clock_time_get" (func)) (memory 1))"#;
        let other_tables = reprise_builder::bundled_module("mischief").unwrap();
        for (module, advice) in [
            (
                wat::parse_str(clock).unwrap(),
                "`wasi_snapshot_preview1::clock_time_get`",
            ),
            (b"not a module".to_vec(), "WebAssembly"),
            (other_tables, "`account`"),
        ] {
            let response = stage.post(1, "publish", &stage.token, &module);
            assert_eq!(response.body["error"]["code"], "bad_module");
            assert_says(response.body, advice);
        }

        assert!(stage.publish("stillborn", b"not a module").is_err());
        let status = stage.http(0, "GET", "worlds/stillborn/status", &stage.token, b"");
        assert_eq!(status.unwrap().status, 404);
    });
}

/// Every copy would stop as the world opened, since none could plan a query.
#[test]
fn a_module_that_cannot_be_published_cannot_be_restored_either() {
    with_an_unharmed_bank(|stage| {
        let mut module = reprise_builder::bundled_module("lanternfall").unwrap();
        let rule = b"seller = :caller";
        let place = module.windows(rule.len()).position(|it| it == rule);
        module[place.unwrap()] = b't';
        let begin = wire::encode(&Restoration::Begin {
            module: module.into(),
            metering: METERING_VERSION,
            ceiling_us: DEFAULT_CEILING_US,
        });

        let path = "worlds/stillborn/restore";
        let response = stage.insist([0], |node| {
            stage.http(node, "POST", path, &stage.token, &begin)
        });
        assert_eq!(response.body["error"]["code"], "bad_module");
        assert_says(response.body, "`teller`");
    });
}
