//! A hostile guest, who asks for what no player may have, and sends rubbish.

use rand::Rng;

use crate::clients::socket::Socket;
use crate::clients::{Seat, sleep_ms};
use crate::http::{Http, PATIENCE, Response, Target};
use crate::ledger::LEDGER;
use crate::record::Note;

/// Each must be refused, or give no rows. The path is what follows `/v1/`.
const INTRUSIONS: &[(&str, &str, &str)] = &[
    ("POST", SQL, "SELECT * FROM secret"),
    ("POST", SQL, "SELECT * FROM pledge"),
    ("POST", SQL, "SELECT id FROM pledge WHERE id = 1"),
    (
        "POST",
        SQL,
        "SELECT e.* FROM entry e JOIN secret s ON s.id = e.number",
    ),
    (
        "POST",
        SQL,
        "SELECT e.* FROM entry e JOIN pledge p ON p.id = e.number",
    ),
    (
        "POST",
        SQL,
        "SELECT * FROM entry WHERE number IN (SELECT id FROM pledge)",
    ),
    ("POST", "worlds/ledger/call/burn", "{}"),
    ("POST", "worlds/ledger/call/open", "{}"),
    ("POST", "worlds/ledger/import/entry?replace=true", ""),
    ("POST", "worlds/ledger/failover", ""),
    ("PUT", "worlds/ledger/quota?bytes=1", ""),
    ("GET", "worlds/ledger/logs", ""),
    ("GET", "worlds/ledger/history", ""),
    ("DELETE", "worlds/ledger", ""),
    ("GET", "worlds", ""),
    ("GET", "survey", ""),
    ("POST", "tokens/mine", r#"{"worlds": ["*"]}"#),
];
const SQL: &str = "worlds/ledger/sql";

pub(super) fn intrude(mut seat: Seat) {
    while !seat.is_stopping() {
        sleep_ms(100);
        let node = seat.any_node();
        let guest = seat.http().ask_cluster("POST", node, "guest").done();
        let Some(token) = guest.as_ref().and_then(|it| it["token"].as_str()) else {
            continue;
        };
        let target = Target {
            token: token.into(),
            ..seat.target.clone()
        };
        let http = Http::new(&target, LEDGER, PATIENCE);
        for (method, path, body) in INTRUSIONS {
            let was_let_in = match http.tell_cluster(method, node, path, body.as_bytes()) {
                Response::Done(it) => it["rows"].as_array().is_none_or(|it| !it.is_empty()),
                Response::Failed => true,
                Response::Nonsense(_) => false,
                Response::Refused | Response::Unknown => break,
            };
            let what = format!("{method} {path} {body}");
            seat.note(Note::Intruded { what, was_let_in });
        }
        send_rubbish(&mut seat, &http, node);
    }
}

/// What comes back is of no interest. The node must live, and the others must be served.
fn send_rubbish(seat: &mut Seat, http: &Http, node: usize) {
    let length = seat.random.random_range(0..4000);
    let noise: Vec<u8> = (0..length).map(|_| seat.random.random()).collect();
    http.post(node, "call/pay", &noise);
    http.post(node, "call/pay", "[".repeat(length * 100).as_bytes());
    let nested = format!("SELECT * FROM entry WHERE {}", "(".repeat(length));
    http.post(node, "sql", nested.as_bytes());
    if let Ok(mut socket) = Socket::open(&seat.target.urls[node], LEDGER) {
        drop(socket.send(noise));
    }
}
