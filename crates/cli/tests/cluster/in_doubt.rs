//! A command that does not know what came of its request says so.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use crate::rig::{Stage, assert_says, output};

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
                let head = format!("HTTP/1.1 {head}\r\nContent-Length: {}", body.len());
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
