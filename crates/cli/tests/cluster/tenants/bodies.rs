//! Requests whose bodies never end.

use std::io::Write;
use std::net::TcpStream;

use reprise_builder::bundled_module;
use serde_json::json;

use super::{guest, tenant};
use crate::rig::{Stage, find};

const DECLARED_BYTES: usize = 2 << 20;

fn stall(stage: &Stage, token: &str, sent_bytes: usize) -> TcpStream {
    let mut stream = TcpStream::connect(stage.urls[0].trim_start_matches("http://")).unwrap();
    let head = format!(
        "POST /v1/worlds/mischief/call/shout HTTP/1.1\r\nHost: node\r\n\
         Authorization: Bearer {token}\r\nContent-Length: {DECLARED_BYTES}\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).unwrap();
    stream.write_all(&vec![b' '; sent_bytes]).unwrap();
    stream
}

#[test]
fn bodies_that_never_end_keep_out_neither_a_publish_nor_another_player() {
    let stage = Stage::with("mischief");
    let (studio, honest) = (tenant(&stage, "studio", &["--worlds=*"]), guest(&stage));
    let module = bundled_module("mischief").unwrap();
    let shout = json!({"text": "x".repeat(100_000)}).to_string();

    let hostile = guest(&stage);
    let mut stalled = Vec::new();
    for (has_many_names, sent_bytes) in [
        (false, 0),
        (false, DECLARED_BYTES - 1),
        (true, DECLARED_BYTES - 1),
    ] {
        for _ in 0..40 {
            let token = has_many_names.then(|| guest(&stage));
            stalled.push(stall(
                &stage,
                token.as_ref().unwrap_or(&hostile),
                sent_bytes,
            ));
        }
        for (path, token, body) in [
            ("worlds/new/publish", &studio, &module[..]),
            ("worlds/mischief/call/shout", &honest, shout.as_bytes()),
        ] {
            find("an answer", || {
                let response = stage.http(0, "POST", path, token, body).ok()?;
                let said = response.body.to_string();
                assert!(!said.contains("large requests"), "{path}: {said}");
                response.success().ok()
            });
        }
    }
}
