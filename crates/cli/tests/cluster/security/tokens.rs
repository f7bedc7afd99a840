//! Administrators' tokens: what each allows, and revoking one.

use mischief::people::Banned;
use reprise_builder::bundled_module;
use reprise_client::{Event, Verdict};
use reprise_types::{ErrorCode, Identity};
use serde_json::json;

use super::{ask, refusal};
use crate::rig::{NODES, Player, Stage, assert_says, find, output, wait_until};

fn issue(stage: &Stage, arguments: &[&str]) -> String {
    let printed = output(stage.command().args(["token", "issue"]).args(arguments));
    printed.unwrap().trim().to_owned()
}

#[test]
fn a_token_is_good_for_its_own_worlds_and_to_write_only_if_it_says_so() {
    let stage = Stage::start("mischief", &["eu-1", "us-1"], &[]);
    let tokens = [
        issue(&stage, &["support", "--worlds=eu-*"]),
        issue(&stage, &["shop", "--worlds=eu-1,eu-2", "--write"]),
        issue(&stage, &["monitor", "--worlds=*"]),
        issue(&stage, &["deploy", "--worlds=*", "--write"]),
    ];
    let ban = json!({"who": "0".repeat(32)}).to_string();
    let node = r#"{"url": "http://a.test:1", "peer": "a.test:2"}"#;

    for (request, body, statuses) in [
        (
            "POST worlds/eu-1/sql",
            "SELECT * FROM banned",
            [200, 200, 200, 200],
        ),
        (
            "POST worlds/us-1/sql",
            "SELECT * FROM tally",
            [403, 403, 200, 200],
        ),
        ("GET worlds/eu-1/logs", "", [200, 200, 200, 200]),
        ("GET worlds/us-1/status", "", [403, 403, 200, 200]),
        ("GET worlds/us-9/status", "", [403, 403, 404, 404]),
        ("POST worlds/eu-1/call/ban", &ban, [403, 200, 403, 200]),
        ("POST worlds/eu-1/call/context", "", [403, 200, 403, 200]),
        ("POST worlds/us-1/call/ban", &ban, [403, 403, 403, 200]),
        ("POST worlds/eu-1/failover", "", [403, 200, 403, 200]),
        (
            "POST worlds/eu-1/publish",
            "not a module",
            [403, 400, 403, 400],
        ),
        ("GET nodes", "", [403, 403, 200, 200]),
        ("PUT nodes/mine", node, [403; 4]),
        ("POST tokens/mine", r#"{"worlds": ["*"]}"#, [403; 4]),
        ("DELETE tokens/shop", "", [403; 4]),
    ] {
        let answers = [0, 1, 2, 3].map(|it| ask(&stage, it % 3, &tokens[it], request, body).status);
        assert_eq!(answers, statuses, "{request}");
    }

    let module = bundled_module("mischief").unwrap();
    let publish = |node| stage.http(node, "POST", "worlds/eu-2/publish", &tokens[1], &module);
    stage.insist(NODES, publish).success().unwrap();

    let [support, shop] = [0, 1].map(|it| stage.guest_at(2).token(&tokens[it]));
    assert_eq!(refusal(&support, "us-1").code, ErrorCode::Forbidden);
    let [support, shop] = [support, shop].map(|config| Player::connect(&config, "eu-1"));
    assert_ne!(support.identity, shop.identity);
    support.watch(&["SELECT * FROM banned"]);
    assert_eq!(support.sees::<Banned>("banned").len(), 1);
    let verdict = support.call("ban", &(Identity(7),));
    assert!(matches!(verdict, Verdict::Refused(it) if it.code == ErrorCode::Forbidden));
    shop.run::<()>("ban", &(Identity(7),));
}

#[test]
fn a_revoked_token_is_refused_everywhere_at_once_and_its_connections_end() {
    let mut stage = Stage::with("mischief");
    let token = issue(&stage, &["intern", "--worlds=*", "--write"]);
    let config = stage.guest_at(1).token(&token);
    let intern = Player::connect(&config, "mischief");
    let read = |stage: &Stage, node| {
        let sql = b"SELECT * FROM banned";
        stage.post(node, "sql?freshness=local", &token, sql).status
    };
    assert_eq!(NODES.map(|node| read(&stage, node)), [200; 3]);

    // This node knows the token, and will be back before it has heard of its end.
    stage.kill(2).unwrap();
    find("the revocation", || {
        output(stage.command().args(["token", "revoke", "intern"])).ok()
    });
    stage.restart(2).unwrap();
    assert_eq!([2, 1, 0].map(|node| read(&stage, node)), [401; 3]);

    wait_until("the connection to end", || {
        matches!(intern.events().last(), Some(Event::Closed(Some(_))))
    });
    assert_says(refusal(&config, "mischief"), "revoked");

    issue(&stage, &["intern", "--worlds=*"]);
    assert_eq!(read(&stage, 0), 401, "the name does not bring it back");
    let listed = output(stage.command().args(["token", "list"])).unwrap();
    assert_says(listed, "intern");
}
