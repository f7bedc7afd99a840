//! Worlds that reach each other and the outside: messages, restores, HTTP calls, webhooks and the change feed.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::Stdio;

use reprise_harness::Shop;
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::rig::files::files;
use crate::rig::{NODES, Player, Stage, assert_says, find, finish, json_lines, output, wait_until};

/// Two worlds of `caravan` that are archived. The west has six crates.
pub(crate) fn trading_pair() -> (Stage, TempDir, String) {
    let folder = TempDir::new().unwrap();
    let archive = format!("--archive={}", folder.path().display());
    let stage = Stage::start(
        "caravan",
        &["west", "east"],
        &[&archive, "--archive-interval=200ms"],
    );
    stage.order("messages accept we* --world east");
    stage.run("stock", json!({"first": 1, "count": 6}));
    (stage, folder, archive)
}

pub(crate) fn crates(stage: &Stage, world: &str) -> Vec<u64> {
    let rows = stage.rows_from(stage.running(), world, "SELECT id FROM cargo ORDER BY id");
    rows.as_array()
        .unwrap()
        .iter()
        .map(|it| it["id"].as_u64().unwrap())
        .collect()
}

fn notes(stage: &Stage) -> String {
    stage.rows("SELECT text FROM note").to_string()
}

pub(crate) fn wait_for_outbox(stage: &Stage) -> Json {
    find("the outbox to empty", || {
        Some(stage.order("outbox show --world west")).filter(|it| it["outbox"]["waiting"] == 0)
    })
}

pub(crate) fn ship(stage: &Stage, to: &str) {
    stage.run("ship", json!({ "to": to }));
}

pub(crate) fn set_secret(stage: &Stage, name: &str, text: &str) {
    let mut command = stage.command();
    command.args(["secret", "set", name, "--world", stage.world()]);
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    child
        .stdin
        .take()
        .unwrap()
        .write_all(text.as_bytes())
        .unwrap();
    assert!(child.wait().unwrap().success());
}

pub(crate) fn open_webhook(stage: &Stage) {
    set_secret(stage, "signing", "hush");
    // The harness can set this header, so it stands for a provider's own.
    stage.order(
        "webhook set paid --scheme hmac-sha256:Idempotency-Key --secret signing --world west",
    );
}

/// Posts to that webhook with the signature of `order 7`, and returns the status.
pub(crate) fn deliver(stage: &Stage, node: usize, body: &str) -> u16 {
    let signed = (
        "",
        "253acf346526405ef49b321e29e5e19da106b28af72133d80f85a1c9c93736f5",
    );
    let post = |node| stage.post_as(node, "worlds/west/webhooks/paid", signed, body.as_bytes());
    stage.insist([node], post).status
}

#[test]
fn messages_outlast_a_failover_and_an_outcome_that_fails_is_kept() {
    let (mut stage, _folder, _) = trading_pair();
    stage.order("outbox hold --world west");
    ["east", "nowhere", "east"]
        .iter()
        .for_each(|to| ship(&stage, to));
    stage.order("setting set broken yes --world west");

    let primary = stage.leader();
    stage.kill(primary).unwrap();
    assert!(crates(&stage, "east").is_empty());
    stage.order("outbox release --world west");
    assert_eq!(wait_for_outbox(&stage)["outbox"]["failed"], 3);
    stage.order("setting unset broken --world west");
    stage.order("outbox retry --all --world west");

    assert_eq!(
        (crates(&stage, "west"), crates(&stage, "east")),
        (vec![2, 4, 5, 6], vec![1, 3])
    );
    stage.restart(primary).unwrap();
    stage.settle();
    assert_eq!(stage.copy(primary, "west")["outbox"]["delivered"], 2);
    assert_says(
        stage.metrics(primary, &stage.token).unwrap(),
        r#"reprise_world_outcomes_total{world="west",outcome="refused"} 1"#,
    );
}

#[test]
fn a_busy_senders_crates_are_each_in_one_place_after_its_receivers_name_is_used_again() {
    let (stage, folder, _) = trading_pair();
    let module = folder.path().join("caravan.wasm");
    std::fs::write(&module, reprise_builder::bundled_module("caravan").unwrap()).unwrap();
    // This east refuses every crate, so the west always has one to send.
    stage.order("world delete east --yes");
    let publish = format!("publish {} --world east", module.display());
    stage.order(&publish);
    stage.run(
        "start",
        json!({"peers": ["east"], "every_ms": 100, "left": 100_000}),
    );
    let count = |outcome: &str| stage.order("outbox show --world west")["outbox"][outcome].as_u64();
    wait_until("a route", || count("refused") > Some(5));

    stage.order("world delete east --yes");
    stage.order(&publish);
    stage.order("messages accept west --world east");
    wait_until("every crate to be settled", || {
        count("delivered")
            .zip(count("unknown"))
            .is_some_and(|it| it.0 + it.1 == 6)
    });

    let doubts = stage.rows("SELECT id FROM doubt");
    let doubts = doubts
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["id"].as_u64().unwrap());
    let mut all = [
        crates(&stage, "west"),
        crates(&stage, "east"),
        doubts.collect(),
    ]
    .concat();
    all.sort_unstable();
    assert_eq!(all, [1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_fork_leaves_the_messages_that_wait_to_its_original() {
    let (stage, _folder, archive) = trading_pair();
    stage.order("outbox hold --world west");
    ship(&stage, "east");
    stage.order(&format!("fork --world west --as rehearsal {archive}"));

    stage.order("outbox release --world rehearsal");
    wait_until("the fork's outbox to empty", || {
        stage.order("outbox show --world rehearsal")["outbox"]["waiting"] == 0
    });
    stage.order("outbox release --world west");

    assert_eq!(wait_for_outbox(&stage)["outbox"]["delivered"], 1);
    assert_eq!(crates(&stage, "east"), [1]);
}

#[test]
fn a_match_of_a_fork_sends_nothing_and_a_match_of_its_original_does() {
    let folder = TempDir::new().unwrap();
    let archive = format!("--archive={}", folder.path().display());
    let flags = ["--", &archive, "--archive-interval=200ms"];
    let stage = Stage::of_size(1, "caravan", &["west", "east"], &flags);
    stage.order("messages accept we* --world east");
    stage.run("stock", json!({"first": 1, "count": 1}));
    stage.order("world template west --expire-after 0");
    stage.order(&format!("fork --world west --as west-staging {archive}"));
    let send = |method: &str, path: &str, body: &str| {
        let path = format!("worlds/{path}");
        let send = |node| stage.http(node, method, &path, &stage.token, body.as_bytes());
        stage.insist([0], send).success().unwrap();
    };

    for template in ["west-staging", "west"] {
        send("PUT", &format!("{template}/matches/a"), "");
        send(
            "POST",
            &format!("{template}--a/call/ship"),
            r#"{"to": "east"}"#,
        );
    }

    let outbox = |world| stage.order(&format!("outbox show --world {world}"))["outbox"].take();
    wait_until("the live match's crate", || {
        outbox("west--a")["delivered"] == 1
    });
    let staged = outbox("west-staging--a");
    assert!(staged["held"] == true && staged["waiting"] == 1, "{staged}");
    assert_eq!(outbox("east")["received"], 1);
}

#[test]
fn a_player_is_shown_only_triggers_that_every_client_can_read() {
    let stage = Stage::start("caravan", &["west"], &[]);
    let player = Player::starting_at(&stage, 0);

    let schema = finish(player.client.read(|core| core.schema().clone())).unwrap();

    let last = schema.reducers.iter().map(|it| it.trigger as u8).max();
    assert!(last <= Some(reprise_types::Trigger::Background as u8));
    assert_says(player.call("arrive", &(1u64, 1u64)), "forbidden");
}

#[test]
fn worlds_that_are_restored_together_agree_and_one_that_is_restored_alone_is_told_what_crossed() {
    let (stage, folder, archive) = trading_pair();
    let before = stage.attempt("stock", json!({"first": 0, "count": 0})).body["position"].take();
    ship(&stage, "east");
    wait_for_outbox(&stage);

    // The west's archive ends here, while the east's goes on to take a second crate.
    let cut_short = TempDir::new().unwrap();
    stage.order("outbox hold --world west");
    ship(&stage, "east");
    stage.wait_for_archive();
    let copy = |world: &str| {
        let files = walkdir::WalkDir::new(folder.path()).into_iter().flatten();
        let files = files.filter(|it| it.file_name() != "deleted");
        for file in
            files.filter(|it| it.file_type().is_file() && it.path().iter().any(|it| it == world))
        {
            let to = cut_short
                .path()
                .join(file.path().strip_prefix(folder.path()).unwrap());
            std::fs::create_dir_all(to.parent().unwrap()).unwrap();
            _ = std::fs::copy(file.path(), to);
        }
    };
    copy("west");
    ship(&stage, "east");
    stage.order("outbox release --world west");
    wait_for_outbox(&stage);
    ["west", "east"]
        .iter()
        .for_each(|it| _ = stage.order(&format!("world delete {it} --yes")));
    copy("east");

    let alone = stage.order(&format!(
        "restore --world west --as alone --accept-loss --at {before} {archive}"
    ));
    let crossed = alone["outbox"]["crossed"].as_array().unwrap();
    assert_eq!(
        Vec::from_iter(crossed.iter().map(|it| &it["value"]["id"])),
        [1, 2, 3]
    );
    assert_eq!(
        stage.order("outbox show --world alone")["outbox"]["held"],
        true
    );

    let [named, whole] = [(); 2].map(|()| Stage::start("caravan", &[], &[]));
    for (stage, worlds) in [(named, "--world west --with east"), (whole, "--all")] {
        stage.order(&format!(
            "restore {worlds} --archive={}",
            cut_short.path().display()
        ));
        assert_eq!(crates(&stage, "east"), [1]);
        stage.order("outbox release --world west");
        wait_for_outbox(&stage);
        assert_eq!(
            (crates(&stage, "west"), crates(&stage, "east")),
            (vec![3, 4, 5, 6], vec![1, 2])
        );
    }
}

#[test]
fn an_http_call_keeps_its_key_across_a_failover_and_its_secret_is_in_no_file() {
    const SECRET: &str = "sk-0123456789-hush";
    let shop = Shop::open().unwrap();
    let mut stage = Stage::start(
        "caravan",
        &["west"],
        &[&format!("--allow-http={}", shop.url)],
    );
    set_secret(&stage, "shop", &format!("\u{feff}{SECRET}\r\n"));

    shop.set_failing(true);
    stage.run("buy", json!({"url": format!("{}/buy", shop.url)}));
    wait_until("a second attempt", || {
        shop.orders().iter().any(|it| it.bodies.len() > 1)
    });
    let primary = stage.leader();
    stage.kill(primary).unwrap();
    shop.set_failing(false);
    let unlisted = Shop::open().unwrap();
    stage.run("buy", json!({"url": unlisted.url}));
    let described = wait_for_outbox(&stage).to_string();

    assert_eq!(
        Vec::from_iter(shop.orders().into_iter().map(|it| it.authorization)),
        [format!("Bearer {SECRET}")]
    );
    assert_eq!(
        (
            notes(&stage).matches("200 sold").count(),
            unlisted.orders().len()
        ),
        (1, 0)
    );
    assert_says(
        notes(&stage),
        &format!("refused: {} is not allowed", unlisted.url),
    );
    let files = NODES
        .into_iter()
        .flat_map(|it| walkdir::WalkDir::new(stage.data(it)))
        .flatten();
    let texts = files
        .filter_map(|it| std::fs::read(it.path()).ok())
        .map(|it| String::from_utf8_lossy(&it).into_owned());
    assert!(
        !texts
            .chain(NODES.map(|it| stage.log(it).unwrap()))
            .chain([described])
            .any(|it| it.contains(SECRET))
    );
}

#[test]
fn a_webhook_needs_its_signature_and_runs_once_whichever_node_is_asked() {
    // One of the four nodes does not hold the world, and must trust the cluster's own authority to pass it on.
    let stage = Stage::of_size(4, "caravan", &["west"], &["--tls"]);
    let deliver = |node, body| deliver(&stage, node, body);
    assert_eq!(deliver(0, "order 7"), 404);

    open_webhook(&stage);

    for node in 0..4 {
        assert_eq!(
            [deliver(node, "order 8"), deliver(node, "order 7")],
            [401, 200]
        );
    }
    assert_eq!(notes(&stage).matches("paid order").count(), 1);
}

#[test]
fn a_token_for_named_reducers_can_do_nothing_else() {
    let stage = Stage::start("caravan", &["west", "east"], &[]);
    let token = stage.order("token issue till --worlds west --reducers stock")["token"].take();
    let (token, arguments) = (token.as_str().unwrap(), br#"{"first": 1, "count": 1}"#);
    let ask = |method, path| {
        stage
            .insist([0], |node| stage.http(node, method, path, token, arguments))
            .status
    };

    assert_eq!(ask("POST", "worlds/west/call/stock"), 200);
    for (method, path) in [
        ("POST", "worlds/west/call/ship"),
        ("POST", "worlds/east/call/stock"),
        ("POST", "worlds/west/sql"),
        ("POST", "worlds/west/publish"),
        ("PUT", "worlds/west/settings/x"),
    ] {
        assert_eq!(ask(method, path), 403, "{path}");
    }
    let watching = output(stage.command().args([
        "subscribe",
        "--world",
        "west",
        "--token",
        token,
        "SELECT * FROM cargo",
    ]));
    assert_says(watching.unwrap_err(), "may only call stock");
}

#[test]
fn a_change_feed_follows_a_failover_and_resumes_from_a_position() {
    let (mut stage, _folder, archive) = trading_pair();
    stage.wait_for_archive();
    let feed = ["changes", "--world", "west", "--tables", "cargo", &archive];
    let mut follower = stage
        .command()
        .args(feed)
        .arg("--follow")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();

    ship(&stage, "nowhere");
    let primary = stage.leader();
    stage.kill(primary).unwrap();
    wait_for_outbox(&stage);
    ship(&stage, "east");
    let changes = Vec::from_iter(
        lines
            .take(10)
            .map(|it| it.unwrap().parse::<Json>().unwrap()),
    );
    follower.kill().unwrap();
    follower.wait().unwrap();

    let operations = Vec::from_iter(changes.iter().map(|it| it["op"].as_str().unwrap()));
    assert_eq!(
        operations,
        [
            &["reset"][..],
            &["insert"; 6],
            &["delete", "insert", "delete"]
        ]
        .concat()
    );
    assert_eq!(
        BTreeSet::from_iter(changes[7..].iter().map(|it| it["position"].as_u64())).len(),
        3
    );
    let after = format!("--after={}", changes[7]["position"]);
    assert_eq!(
        json_lines(stage.command().args(feed).arg(&after)),
        changes[8..]
    );
    assert_says(
        output(stage.command().args(feed).args([&after, "--sql"])).unwrap(),
        r#"'delete', '{"id":1}', NULL) ON CONFLICT"#,
    );
}

#[test]
fn a_change_feed_that_follows_waits_for_a_gap_to_be_filled() {
    let (mut stage, folder, archive) = trading_pair();
    for _ in 0..3 {
        stage.wait_for_archive();
        ship(&stage, "east");
    }
    stage.wait_for_archive();
    stage.kill_together(&NODES);
    let log = files(&folder.path().join("west"), "").remove(0).join("log");
    let feed = [
        "changes",
        "--world=west",
        "--tables=cargo",
        "--after=0",
        &archive,
    ];
    let whole = output(stage.command().args(feed)).unwrap();
    let (mut segments, away) = (files(&log, ""), TempDir::new().unwrap());
    // The kill may have left the draft of an upload.
    segments.retain(|it| !it.to_str().unwrap().contains('#'));
    segments.pop();
    segments.retain(|it| !it.to_str().unwrap().ends_with("_0"));
    let hidden = |it: &Path| away.path().join(it.file_name().unwrap());
    (segments.iter()).for_each(|it| fs::rename(it, hidden(it)).unwrap());
    assert_says(
        output(stage.command().args(feed)).unwrap_err(),
        "no file has entries",
    );

    let mut command = stage.command();
    command.args(feed).arg("--follow");
    let mut follower = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut notes = BufReader::new(follower.stderr.take().unwrap()).lines();
    assert_says(notes.next().unwrap().unwrap(), "no file has entries");
    (segments.iter()).for_each(|it| fs::rename(hidden(it), it).unwrap());

    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let lines = Vec::from_iter(lines.take(whole.lines().count()).map(Result::unwrap));
    follower.kill().unwrap();
    follower.wait().unwrap();
    assert_eq!(lines, Vec::from_iter(whole.lines()));
}

#[test]
fn a_webhooks_signature_may_be_in_the_authorization_header() {
    let stage = Stage::start("caravan", &["west"], &[]);
    set_secret(&stage, "signing", "hush");
    stage
        .order("webhook set paid --scheme hmac-sha256:Authorization --secret signing --world west");
    let request = "POST /v1/worlds/west/webhooks/paid HTTP/1.1\r\nContent-Length: 7\r\n\
        Authorization: 253acf346526405ef49b321e29e5e19da106b28af72133d80f85a1c9c93736f5\r\n\r\norder 7";

    let status = find("an answer", || {
        let stream = crate::rig::send_raw(&stage.urls[0], request.as_bytes());
        crate::rig::read_status(&stream)
            .ok()
            .filter(|it| ![429, 503, 504].contains(it))
    });

    assert_eq!(status, 200);
    assert_says(notes(&stage), "paid order 7");
}
