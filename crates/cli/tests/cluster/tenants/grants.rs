//! Ceilings and quotas are the operator's, whatever a token does to its worlds.

use std::thread;

use reprise_builder::bundled_module;
use reprise_sandbox::METERING_VERSION;
use reprise_types::input::Restoration;
use reprise_types::wire;
use serde_json::{Value as Json, json};

use super::{ask, spinning_module, tenant};
use crate::rig::{Stage, assert_says};

fn restore(module: &[u8], ceiling_us: u32) -> Vec<u8> {
    wire::encode(&Restoration::Begin {
        module: module.to_vec().into(),
        metering: METERING_VERSION,
        ceiling_us,
    })
}

#[test]
fn a_token_cannot_go_over_the_ceiling_that_it_was_granted() {
    let stage = Stage::alone("bank");
    let usual = tenant(&stage, "usual", &["--worlds=t-*"]);
    let trusted = tenant(&stage, "trusted", &["--worlds=t-*", "--ceiling-us=50000"]);
    let [brief, long] = [10_000, 50_000].map(|budget_us| spinning_module(budget_us, ""));
    let refused = |token, request, body: &[u8]| {
        let response = ask(&stage, token, request, body);
        assert_eq!(response.status, 403, "{request}: {}", response.body);
        assert_says(response.body, "this token's ceiling");
    };

    refused(&usual, "POST worlds/t-1/publish?ceiling_us=10001", &brief);
    refused(&usual, "POST worlds/t-1/restore", &restore(&brief, 10_001));
    refused(&trusted, "POST worlds/t-1/publish?ceiling_us=50001", &long);
    assert_eq!(
        ask(&stage, &usual, "GET worlds/t-1/status", b"").status,
        404
    );

    let raise = "POST worlds/t-1/publish?ceiling_us=50000";
    ask(&stage, &trusted, raise, &brief).success().unwrap();
    refused(&usual, "POST worlds/t-1/publish", &long);
    let upgrade = ask(&stage, &trusted, "POST worlds/t-1/publish", &long);
    upgrade.success().unwrap();
}

#[test]
fn a_token_creates_no_more_worlds_than_it_was_granted_even_on_several_nodes_at_once() {
    let stage = Stage::with("bank");
    let token = tenant(&stage, "studio", &["--worlds=t-*", "--max-worlds=2"]);
    let create = |number: usize| {
        let path = format!("worlds/t-{number}");
        let send = |node| stage.http(node, "PUT", &path, &token, b"");
        stage.insist([number % 3], send).success().is_ok()
    };
    let created = thread::scope(|scope| {
        let attempts = Vec::from_iter((0..9).map(|it| scope.spawn(move || (it, create(it)))));
        let answers = attempts.into_iter().map(|it| it.join().unwrap());
        Vec::from_iter(answers.filter_map(|(number, is_created)| is_created.then_some(number)))
    });
    assert_eq!(created.len(), 2, "{created:?}");
    assert!(create(created[0]), "a world that exists needs no room");

    let module = spinning_module(1000, "");
    let publish = || ask(&stage, &token, "POST worlds/t-new/publish", &module);
    assert_says(publish().body, "limit on worlds is 2");
    let delete = format!("DELETE worlds/t-{}", created[0]);
    ask(&stage, &token, &delete, b"").success().unwrap();
    publish().success().unwrap();
    (ask(&stage, &stage.token, "PUT worlds/t-owners", b"").success()).unwrap();
}

#[test]
fn a_quota_outlives_its_world() {
    let stage = Stage::alone("bank");
    let token = tenant(&stage, "studio", &["--worlds=t-*", "--quota-mb=3"]);
    let module = bundled_module("mischief").unwrap();
    let run = |request, body: &[u8]| ask(&stage, &token, request, body).success().unwrap();
    let quota = || -> Json { run("GET worlds/t-1/status", b"")["quota_bytes"].take() };

    run("POST worlds/t-1/publish", &module);
    assert_eq!(quota(), 3 << 20, "the token's");

    let set = "PUT worlds/t-1/quota?bytes=2000";
    assert_eq!(ask(&stage, &token, set, b"").status, 403);
    ask(&stage, &stage.token, set, b"").success().unwrap();
    run("DELETE worlds/t-1", b"");
    run("POST worlds/t-1/publish", &module);
    assert_eq!(quota(), 2000, "the name's");
    let fill = json!({"count": 1000}).to_string();
    let filled = ask(&stage, &token, "POST worlds/t-1/call/fill", fill.as_bytes());
    assert_says(filled.body, "would pass its quota");

    run("DELETE worlds/t-1", b"");
    run("PUT worlds/t-1", b"");
    run("POST worlds/t-1/restore", &restore(&module, 10_000));
    assert_eq!(quota(), 2000, "after a restore too");

    let lifted = ask(&stage, &stage.token, "DELETE worlds/t-1/quota", b"");
    lifted.success().unwrap();
    run("DELETE worlds/t-1", b"");
    run("POST worlds/t-1/publish", &module);
    assert_eq!(quota(), 3 << 20);
}

#[test]
fn a_match_is_held_to_the_names_the_count_and_the_quota_of_its_token() {
    let stage = Stage::start_alone("mischief", &["vale"], &[]);
    stage.order("world template vale --expire-after 0");
    let narrow = tenant(&stage, "narrow", &["--worlds=vale"]);
    let token = tenant(
        &stage,
        "studio",
        &["--worlds=vale*", "--max-worlds=2", "--quota-mb=3"],
    );
    let run = |request| ask(&stage, &token, request, b"").success().unwrap();
    let quota = || -> Json {
        run("GET worlds/vale--one/schema");
        run("GET worlds/vale--one/status")["quota_bytes"].take()
    };
    let make = "PUT worlds/vale/matches/one";

    assert_says(ask(&stage, &narrow, make, b"").body, "not for `vale--one`");
    run(make);
    assert_eq!(quota(), 3 << 20, "the token's");
    let another = ask(&stage, &token, "PUT worlds/vale/matches/two", b"");
    assert_says(another.body, "limit on worlds is 2");
    run(make);

    let set = "PUT worlds/vale--one/quota?bytes=500000";
    ask(&stage, &stage.token, set, b"").success().unwrap();
    run("DELETE worlds/vale--one");
    run(make);
    assert_eq!(quota(), 500_000, "the name's");
}
