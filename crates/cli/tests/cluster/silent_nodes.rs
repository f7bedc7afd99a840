//! Lists of URLs in which some answer nothing, not even with a reset, as when their machines are gone,
//! or are cut off from the rest.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use reprise_client::{Config, Match};
use rustix::process::{Pid, Signal, kill_process};

use crate::in_doubt::pretend;
use crate::matches::match_makers;
use crate::rig::{PATIENCE, Stage, assert_says, finish, output, wait_until};

/// A port whose connections are never taken up.
struct SilentNode(TcpListener);

impl SilentNode {
    fn new() -> Self {
        Self(TcpListener::bind("127.0.0.1:0").unwrap())
    }

    fn url(&self) -> String {
        format!("http://{}", self.0.local_addr().unwrap())
    }

    /// What has been sent to it.
    fn requests(&self) -> String {
        self.0.set_nonblocking(true).unwrap();
        let mut sent = Vec::new();
        while let Ok((mut stream, _)) = self.0.accept() {
            stream.set_nonblocking(true).unwrap();
            // It may still be open, and has then been read as far as it goes.
            _ = stream.read_to_end(&mut sent);
        }
        String::from_utf8(sent).unwrap()
    }
}

/// Only a request for the match is waited for until it times out.
#[test]
fn no_client_asks_a_silent_node_for_a_match() {
    let stage = Stage::of_size(1, "mischief", &["arena"], &[]);
    stage.order("world template arena");
    let silent = [(); 3].map(|()| SilentNode::new());
    let urls = Vec::from_iter(silent.iter().map(SilentNode::url).chain(stage.urls.clone()));
    let folder = tempfile::tempdir().unwrap();
    let makers = match_makers(folder.path());

    for key in ["one", "two", "three"] {
        let config = Config::new(&urls).token(&stage.token);
        finish(Match::create(&config, "arena", key)).unwrap();
        for (runner, program) in &makers {
            let arguments = [&*urls.join(","), &stage.token, "arena", key];
            let printed = output(Command::new(runner).arg(program).args(arguments));
            assert_says(printed.unwrap(), &format!("arena--{key} on"));
        }
    }

    let requests = String::from_iter(silent.iter().map(SilentNode::requests));
    // That includes `/v1/alive`, which would count as an arrival of the client's address.
    assert!(!requests.contains("/v1/"), "{requests}");
    assert_says(requests, "GET / ");
}

const CONFIRMED: &str = r#"{"nonce":"0000000000000001","affected":[1],"position":7}"#;
const UNCONFIRMED: &str = r#"{"nonce":null,"unconfirmed_nonce":"0000000000000002"}"#;

fn command_at(urls: &[String], words: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    (command.args(words)).args(["--world=bank", "--url", &urls.join(",")]);
    command
}

/// The first of three nodes answers its probe once the second has been sent one, and the second never does.
fn is_the_last_node_left_alone() -> bool {
    let is_second_probed = Arc::new(AtomicBool::new(false));
    let seen = is_second_probed.clone();
    let first = pretend(move |_| {
        wait_until("the second probe", || seen.load(Ordering::SeqCst));
        (200, CONFIRMED)
    });
    let second = pretend(move |_| {
        is_second_probed.store(true, Ordering::SeqCst);
        thread::sleep(PATIENCE);
        (200, CONFIRMED)
    });
    let (note, heard) = mpsc::channel();
    let last = pretend(move |head| {
        _ = note.send(head.to_owned());
        (200, CONFIRMED)
    });

    output(&mut command_at(
        &[first, second, last],
        &["call", "transfer"],
    ))
    .unwrap();
    heard.try_iter().count() == 0
}

#[test]
fn the_command_asks_the_next_node_while_it_still_waits_for_a_silent_one() {
    // A busy machine may miss the head start, but one node at a time always ends at the last.
    wait_until("the first node to be chosen", is_the_last_node_left_alone);
}

#[test]
fn a_write_gets_its_nonce_from_a_node_that_is_in_touch() {
    let cut_off = pretend(|head| match head.starts_with("GET") {
        true => (200, UNCONFIRMED),
        false => (503, r#"{"error":{"code":"unavailable","message":"no"}}"#),
    });
    let in_touch = pretend(|head| {
        // It is farther away than a head start.
        thread::sleep(std::time::Duration::from_millis(600));
        let has_nonce = (head.to_lowercase()).contains("reprise-nonce: 0000000000000001");
        match head.starts_with("GET") || has_nonce {
            true => (200, CONFIRMED),
            false => (428, r#"{"error":{"code":"nonce_required","message":"no"}}"#),
        }
    });
    let urls = [cut_off, in_touch];

    output(&mut command_at(&urls, &["sql", "DELETE FROM account"])).unwrap();
}

#[test]
fn a_write_that_is_interrupted_prints_its_key() {
    let (note, heard) = mpsc::channel();
    let node = pretend(move |head| {
        let mut lines = head.lines().map(str::to_lowercase);
        if let Some(key) =
            lines.find_map(|it| Some(it.strip_prefix("idempotency-key: ")?.to_owned()))
        {
            _ = note.send(key);
            thread::sleep(PATIENCE);
        }
        (200, CONFIRMED)
    });
    let urls = [node];

    for (words, signal) in [
        (["call", "transfer"], Signal::INT),
        (["sql", "DELETE FROM account"], Signal::TERM),
    ] {
        let mut command = command_at(&urls, &words);
        let child = command.stderr(Stdio::piped()).spawn().unwrap();
        let key = heard.recv_timeout(PATIENCE).unwrap();

        kill_process(Pid::from_child(&child), signal).unwrap();

        let ended = child.wait_with_output().unwrap();
        assert_eq!(ended.status.signal(), Some(signal.as_raw()));
        let said = String::from_utf8(ended.stderr).unwrap();
        assert_says(said, &format!("repeat it with --key {key}"));
    }
}

#[test]
fn a_script_goes_on_ignoring_a_signal_and_names_the_statement_at_which_another_ends_it() {
    let (note, heard) = mpsc::channel();
    let node = pretend(move |head| {
        if head.starts_with("POST") {
            _ = note.send(());
            thread::sleep(PATIENCE);
        }
        (200, CONFIRMED)
    });
    let mut child = Command::new("sh")
        .args(["-c", "trap '' INT; exec \"$@\"", "sh"])
        .args([
            env!("CARGO_BIN_EXE_reprise"),
            "sql",
            "--world=bank",
            "--url",
            &node,
        ])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    writeln!(child.stdin.take().unwrap(), "DELETE FROM account;").unwrap();
    heard.recv_timeout(PATIENCE).unwrap();

    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    // Nothing shows that a signal has been ignored. If it has yet to be heeded, this test only proves less.
    thread::sleep(std::time::Duration::from_millis(200));
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();

    let ended = child.wait_with_output().unwrap();
    assert_eq!(ended.status.signal(), Some(Signal::TERM.as_raw()));
    let said = String::from_utf8(ended.stderr).unwrap();
    assert_says(&said, "`DELETE FROM account");
    assert_says(&said, "give it alone");
}
