//! Nodes with a low limit on open files, of which the log must always have enough.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use reprise_harness::Shop;
use serde_json::json;

use crate::outside::set_secret;
use crate::rig::{Stage, assert_says, wait_until};

const FILES: usize = 512;
const WORLDS: [&str; 6] = ["w0", "w1", "w2", "w3", "w4", "w5"];

#[test]
fn calls_to_silent_services_leave_files_for_the_log_and_for_other_calls() {
    let silent = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = (silent.each_ref()).map(|it| format!("http://{}", it.local_addr().unwrap()));
    let shop = Shop::open().unwrap();
    let allowed = format!("--allow-http={},{}", urls.join(","), shop.url);
    let mut stage = Stage::of_size(1, "caravan", &WORLDS, &["--", &allowed]);
    stage.restart_by_shell(0, &format!("ulimit -n {FILES}"));
    stage.wait_until_ready(0);
    let descriptors = format!("/proc/{}/fd", stage.pid(0).unwrap());

    for _ in WORLDS {
        stage.worlds.rotate_left(1);
        set_secret(&stage, "shop", "hush");
        for url in urls.iter().cycle().take(128) {
            stage.run("buy", json!({ "url": url }));
            let open = fs::read_dir(&descriptors).unwrap().count();
            assert!(open < FILES * 3 / 4, "the node has {open} files open");
        }
    }

    drop(silent);
    stage.run("buy", json!({"url": shop.url}));
    wait_until("the shop to be called", || !shop.orders().is_empty());
}

/// A node whose connections from this machine may sit idle for longer than any test takes.
fn behind_a_proxy(files: usize) -> Stage {
    let flags = ["--trusted-proxies=127.0.0.0/8"];
    let mut stage = Stage::start_alone("mischief", &["mischief"], &flags);
    stage.restart_by_shell(0, &format!("ulimit -n {files}"));
    stage.wait_until_ready(0);
    stage
}

/// Sends a request on a new connection, and returns that with the start of the answer.
fn ask_and_keep(url: &str, request: &str) -> (TcpStream, String) {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let mut answer = [0; 512];
    let sent = stream.write_all(request.as_bytes());
    let length = sent.and_then(|()| stream.read(&mut answer)).unwrap_or(0);
    (stream, String::from_utf8_lossy(&answer[..length]).into())
}

const ASK_FOR_A_TOKEN: &str = "POST /v1/guest HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n";

#[test]
fn idle_connections_give_their_files_to_newcomers() {
    let stage = behind_a_proxy(FILES);
    assert_eq!(take_every_file(&stage.urls[0]).len(), FILES);
}

#[test]
fn and_to_requests_that_are_passed_on() {
    let flags = ["--", "--trusted-proxies=127.0.0.0/8"];
    let mut stage = Stage::of_size(4, "mischief", &["mischief"], &flags);
    let voters = stage.voters("mischief");
    let stranger = (0..4).find(|it| !voters.contains(it)).unwrap();
    stage.restart_by_shell(stranger, &format!("ulimit -n {FILES}"));
    stage.wait_until_ready(stranger);
    let call = format!(
        "POST /v1/worlds/mischief/call/context HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {}\r\n\
         Content-Length: 2\r\n\r\n{{}}",
        stage.token
    );

    let mut kept = take_every_file(&stage.urls[stranger]);

    wait_until("a call to be passed on", || {
        let (stream, answer) = ask_and_keep(&stage.urls[stranger], &call);
        kept.push(stream);
        answer.contains(" 200 ")
    });
}

/// Opens more connections than a node has files, and returns once each has been answered.
fn take_every_file(url: &str) -> Vec<TcpStream> {
    let mut kept = Vec::new();
    while kept.len() < FILES {
        wait_until("a newcomer to be answered", || {
            let (stream, answer) = ask_and_keep(url, ASK_FOR_A_TOKEN);
            answer
                .contains(" 200 ")
                .then(|| kept.push(stream))
                .is_some()
        });
    }
    kept
}

#[test]
fn a_node_whose_files_are_all_in_use_still_answers_its_probes() {
    let stage = behind_a_proxy(FILES);
    let upload = format!(
        "POST /v1/worlds/mischief/call/write HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {}\r\n\
         Expect: 100-continue\r\nContent-Length: 100\r\n\r\n",
        stage.token
    );
    let mut busy = Vec::new();

    let refusal = loop {
        match ask_and_keep(&stage.urls[0], &upload) {
            (stream, answer) if answer.contains(" 100 ") => busy.push(stream),
            (_, answer) => break answer,
        }
    };

    assert_says(refusal, " 503 ");
    let probe = "GET /v1/alive HTTP/1.1\r\nHost: a\r\n\r\n";
    assert_says(ask_and_keep(&stage.urls[0], probe).1, " 200 ");
}
