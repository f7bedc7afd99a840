//! A command that does not know what came of its request says so.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use serde_json::json;

use crate::rig::{Stage, assert_says, json_lines, output};

const UNKNOWN: (u16, &str) = (
    504,
    r#"{"error":{"code":"unknown","message":"no outcome"}}"#,
);
const FORBIDDEN: (u16, &str) = (403, r#"{"error":{"code":"forbidden","message":"no"}}"#);
const STATUS_AND_SCHEMA: &str =
    r#"{"nonce":"0000000000000001","tables":[{"name":"account","columns":{}}]}"#;
const ELSEWHERE: &str = r#"{"error":{"code":"elsewhere","message":"not here"}}"#;
const PROXY_GAVE_UP: (u16, &str) = (502, "<h1>Bad Gateway</h1>");

/// The error of a command whose first request gets this answer, and whose later ones are forbidden.
fn error_after(first: (u16, &'static str), arguments: &[&str]) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        let mut first = Some(first);
        for mut stream in listener.incoming().flatten() {
            let mut method = [0; 3];
            stream.read_exact(&mut method).unwrap();
            let (status, body) = match &method {
                b"GET" => (200, STATUS_AND_SCHEMA),
                _ => first.take().unwrap_or(FORBIDDEN),
            };
            let length = body.len();
            _ = write!(
                stream,
                "HTTP/1.1 {status} No\r\nContent-Length: {length}\r\n\r\n{body}"
            );
            _ = stream.read_to_end(&mut Vec::new());
        }
    });
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    output(
        command
            .args(arguments)
            .args(["--world=bank", "--url", &url]),
    )
    .unwrap_err()
}

#[test]
fn an_import_says_that_nothing_went_in_only_if_it_knows() {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    writeln!(file, "{{}}\n{{}}").unwrap();
    let import = ["import", "account", file.path().to_str().unwrap()];

    assert_says(error_after(FORBIDDEN, &import), "nothing was imported");
    for first in [UNKNOWN, PROXY_GAVE_UP] {
        let error = error_after(first, &import);
        assert_says(error, "the first 2 rows may or may not have been imported");
    }
}

#[test]
fn a_call_whose_outcome_is_unknown_shows_the_key_that_repeats_it() {
    let error = error_after(UNKNOWN, &["call", "transfer"]);
    assert_says(error, "may or may not have run; repeat it with --key ");
}

/// Enough of an answer for any command to get as far as its write.
const ANY_READ: &str = r#"{"nonce":"0000000000000001","nodes":[{"name":"d","id":4}],"steps":[],
    "secrets":[{"name":"b","usable":true}]}"#;
const AGAIN: &str = "it is safe to run the command again";

fn is_read(head: &str) -> bool {
    head.starts_with("GET") || head.contains("until=planned")
}

fn error_at(node: &str, words: &[&str]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    command.envs([("REPRISE_URL", node), ("REPRISE_WORLD", "bank")]);
    output(command.args(words)).unwrap_err()
}

/// A file with a module, and the words that publish it.
fn publish() -> (tempfile::NamedTempFile, String) {
    let file = tempfile::NamedTempFile::with_suffix(".wasm").unwrap();
    std::fs::write(&file, reprise_builder::bundled_module("bank").unwrap()).unwrap();
    let words = format!("publish {} --break-clients", file.path().display());
    (file, words)
}

#[test]
fn every_command_whose_write_is_in_doubt_says_so_and_how_to_repeat_it() {
    let node = pretend(|head| match is_read(head) {
        true => (200, ANY_READ),
        false => UNKNOWN,
    });
    let (_module, publish) = publish();
    let harmless = "setting set a b, setting unset a, secret unset a, webhook unset a, \
        webhook set a --scheme stripe --secret b, messages accept a, messages refuse a, \
        outbox hold, outbox release, outbox retry 1, outbox drop 1, timers retry 1, timers drop 1, \
        quota 5, world create a, world open a, world close a, world template a, world match a b, \
        world delete a --yes, copy add d, copy remove d, node drain d, node resume d, \
        node retire d, token revoke a";
    let others = [
        (&*publish, AGAIN),
        ("call transfer", "repeat it with --key "),
        ("sql DELETE\tFROM\taccount", "repeat it with --key "),
        ("token issue a --worlds=b", "`reprise token revoke a` first"),
        ("failover", "only if `reprise status` still shows"),
    ];

    let errors = thread::scope(|scope| {
        let commands = harmless.split(", ").map(|it| (it, AGAIN));
        let start = |(words, advice)| {
            let (node, words) = (&node, Vec::from_iter(str::split(words, ' ')));
            scope.spawn(move || (error_at(node, &words), words, advice))
        };
        let threads = Vec::from_iter(commands.chain(others).map(start));
        Vec::from_iter(threads.into_iter().map(|it| it.join().unwrap()))
    });

    let is_silent = |(error, _, advice): &&(String, _, &str)| {
        !(error.contains("may or may not have run") && error.contains(advice))
    };
    let silent = Vec::from_iter(errors.iter().filter(is_silent));
    assert!(silent.is_empty(), "{silent:#?}");
}

#[test]
fn a_refusal_does_not_hide_that_an_earlier_attempt_may_have_run() {
    let error = error_after(UNKNOWN, &["quota", "5"]);
    assert_says(error, "an earlier attempt may or may not have run");

    let error = error_after(FORBIDDEN, &["quota", "5"]);
    assert!(!error.contains("may or may not"), "{error}");
}

#[test]
fn a_publish_that_loses_sight_of_its_upgrade_does_not_say_that_it_was_refused() {
    let node = pretend(|head| match head {
        _ if head.contains("until=begun") => (200, r#"{"upgrade":{"began":7}}"#),
        _ if head.contains("/status") => FORBIDDEN,
        _ => (200, ANY_READ),
    });
    let (_module, publish) = publish();

    let error = error_at(&node, &Vec::from_iter(publish.split(' ')));

    assert_says(&error, "may or may not have gone live");
    assert_says(&error, "(unknown)");
}

#[test]
fn a_statement_in_doubt_runs_once_when_it_is_repeated_with_its_key() {
    let stage = Stage::alone("bank");
    stage.run("open", json!({"first": 1, "count": 1, "balance": 0}));
    let gift = "UPDATE account SET balance = balance + 100 WHERE id = 1";
    let error = error_after(UNKNOWN, &["sql", gift]);
    let key = error.split("--key ").nth(1).unwrap().split(':').next();

    for _ in 0..2 {
        let mut command = stage.command();
        json_lines(command.args(["sql", gift, "--world=bank", "--key", key.unwrap()]));
    }

    let balances = stage.rows("SELECT balance FROM account");
    assert_eq!(balances, json!([{"balance": 100}]));
}

#[test]
fn a_paused_node_is_passed_over_and_is_sent_nothing_that_it_could_run_later() {
    let stage = Stage::with("bank");
    // Like a paused node, it takes connections and answers none.
    let paused = TcpListener::bind("127.0.0.1:0").unwrap();
    let urls = format!(
        "http://{},{}",
        paused.local_addr().unwrap(),
        stage.urls.join(",")
    );
    for words in [
        "call open first=1 count=2 balance=100 --world=bank",
        "token issue unrepeatable --worlds=bank",
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
        command.env("REPRISE_TOKEN", &stage.token);
        output(command.args(words.split(' ')).args(["--url", &urls])).unwrap();
    }

    paused.set_nonblocking(true).unwrap();
    let held = paused.incoming().map_while(Result::ok);
    let held = Vec::from_iter(held.map(|it| std::io::read_to_string(it).unwrap()));
    assert!(!held.is_empty());
    assert!(held.iter().all(|it| it.starts_with("GET /v1/alive ")));
}

/// The URL of a node that answers each request according to its head. For a 307, it gives
/// another node's URL in place of the body.
pub(crate) fn pretend(
    answer: impl Fn(&str) -> (u16, &'static str) + Clone + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let answer = answer.clone();
            thread::spawn(move || {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
                let (status, body) = answer(&head.join("\n"));
                let (head, body) = match status {
                    307 => (format!("307 No\r\nLocation: {body}/v1/there"), ELSEWHERE),
                    _ => (format!("{status} No"), body),
                };
                let head = format!(
                    "HTTP/1.1 {head}\r\nConnection: close\r\nContent-Length: {}",
                    body.len()
                );
                _ = write!(stream, "{head}\r\n\r\n{body}");
                _ = stream.read_to_end(&mut Vec::new());
            });
        }
    });
    url
}

fn error_from(urls: [&str; 2], arguments: &[&str]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    command.args(arguments).arg("--world=bank");
    output(command.args(["--url", &urls.join(",")])).unwrap_err()
}

#[test]
fn a_node_that_is_only_slow_is_asked_in_the_end_if_no_other_can_serve() {
    let slow = pretend(|_| {
        thread::sleep(Duration::from_secs(3));
        FORBIDDEN
    });
    let cut_off = pretend(|line| match line.contains("/v1/alive") {
        true => (200, "{}"),
        false => (503, r#"{"error":{"code":"unavailable","message":"no"}}"#),
    });
    let error = error_from([&slow, &cut_off], &["sql", "SELECT 1"]);
    assert_says(error, "(forbidden)");
}

#[test]
fn a_node_that_has_just_served_is_not_asked_again_whether_it_is_alive() {
    let (note, heard) = mpsc::channel();
    let node = pretend(move |line| {
        _ = note.send(line.to_owned());
        match line.starts_with("GET") {
            true => (200, r#"{"nonce":"0000000000000001"}"#),
            false => FORBIDDEN,
        }
    });
    let mut file = tempfile::NamedTempFile::new().unwrap();
    writeln!(file, "{{}}").unwrap();
    let import = ["import", "account", file.path().to_str().unwrap()];
    error_from([&node, &node], &import);

    let is_probe = |line: &String| line.contains("/v1/alive");
    let later = Vec::from_iter(heard.try_iter().skip_while(is_probe));
    assert!(later.len() > 1 && !later.iter().any(is_probe), "{later:?}");
}

#[test]
fn a_redirect_to_a_paused_node_is_not_followed() {
    let paused = TcpListener::bind("127.0.0.1:0").unwrap();
    let paused_url = &*format!("http://{}", paused.local_addr().unwrap()).leak();
    let misleading = pretend(move |line| match line.contains("/v1/alive") {
        true => (200, "{}"),
        false => (307, paused_url),
    });
    let sound = pretend(|_| FORBIDDEN);

    let error = error_from([&misleading, &sound], &["sql", "SELECT 1"]);

    assert_says(error, "(forbidden)");
    paused.set_nonblocking(true).unwrap();
    for held in paused.incoming().map_while(Result::ok) {
        assert_says(std::io::read_to_string(held).unwrap(), "GET /v1/alive ");
    }
}

#[test]
fn a_node_that_pauses_with_a_query_in_hand_is_found_out_and_another_is_asked() {
    let (is_paused, (note, heard)) = (Arc::new(AtomicBool::new(false)), mpsc::channel());
    let pausing = pretend(move |line| {
        if is_paused.fetch_or(line.starts_with("POST"), Ordering::SeqCst) {
            _ = note.send(line.to_owned());
        }
        while is_paused.load(Ordering::SeqCst) {
            thread::park();
        }
        (200, "{}")
    });
    let sound = pretend(|_| FORBIDDEN);

    let error = error_from([&pausing, &sound], &["sql", "SELECT 1"]);

    assert_says(error, "(forbidden)");
    // Without asking, the command would have had to wait out its whole time-out.
    assert_says(heard.try_recv().unwrap(), "GET /v1/alive ");
}

#[test]
fn an_import_in_doubt_outwaits_a_long_failover() {
    let sent_at = Arc::new(std::sync::OnceLock::new());
    let node = pretend(move |line| {
        if line.starts_with("GET") {
            return (200, STATUS_AND_SCHEMA);
        }
        match sent_at
            .get_or_init(std::time::Instant::now)
            .elapsed()
            .as_secs()
        {
            0 => UNKNOWN,
            1..12 => (503, r#"{"error":{"code":"unavailable","message":"no"}}"#),
            _ => (200, r#"{"position":7}"#),
        }
    });
    let mut file = tempfile::NamedTempFile::new().unwrap();
    writeln!(file, "{{}}").unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    command.args(["import", "--world=bank", "--url", &node, "account"]);

    assert_says(output(command.arg(file.path())).unwrap(), "at position 7");
}

#[test]
fn an_export_fails_if_a_column_is_renamed_between_its_rows_and_its_header() {
    let node = pretend(|line| match line.starts_with("GET") {
        true => (
            200,
            r#"{"tables":[{"name":"player","columns":{"clan":"option<string>"}}]}"#,
        ),
        false => (200, r#"{"rows":[{"guild":"Owls"}]}"#),
    });
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    command.args([
        "export",
        "player",
        "--plain",
        "--format=csv",
        "--world=game",
        "--url",
        &node,
    ]);

    assert_says(output(&mut command).unwrap_err(), "export it again");
}
