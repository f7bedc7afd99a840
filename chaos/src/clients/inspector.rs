//! Clients that keep to one node whatever befalls it, and so hear whatever a stale copy would say.

use std::thread::sleep;
use std::time::Duration;

use super::{Seat, sleep_ms};
use crate::http::{Http, Response, packed_rows};
use crate::record::{Note, Read, Time, now};
use crate::watch::{Watch, fingerprint};

/// All nodes are asked on the same beat, which often finds them at the same position.
const BEAT: Time = 25_000;

pub(super) fn poll_status(mut seat: Seat, node: usize) {
    let http = seat.http();
    let mut is_last = false;
    while !is_last {
        is_last = seat.is_stopping();
        sleep(Duration::from_micros(BEAT - now() % BEAT));
        if let Some((status, _)) = http.status(node) {
            seat.note(Note::Status(status));
        }
    }
}

pub(super) fn query(mut seat: Seat, node: usize) {
    let http = seat.http();
    let mut logged = 0;
    while !seat.is_stopping() {
        read(&mut seat, &http, node, false);
        read(&mut seat, &http, node, true);

        let logs = http.get(node, &format!("logs?after={logged}")).done();
        let newest =
            |logs: serde_json::Value| logs["lines"].as_array()?.last()?["position"].as_u64();
        if let Some(position) = logs.and_then(newest) {
            logged = position;
            seat.note(Note::Logged { position });
        }
        sleep_ms(20);
    }
}

fn read(seat: &mut Seat, http: &Http, node: usize, is_local: bool) {
    let (watch, asked) = (Watch::draw(&mut seat.random), now());
    let path = if is_local {
        "sql?freshness=local"
    } else {
        "sql"
    };
    let note = match http.post(node, path, watch.sql().as_bytes()) {
        Response::Done(body) => match packed_rows(&body) {
            Ok((position, rows)) => Note::Read(Read {
                asked,
                local_to: is_local.then_some(node),
                position,
                watch,
                print: fingerprint(rows),
            }),
            Err(error) => Note::Nonsense(error.to_string()),
        },
        Response::Refused | Response::Unknown => return,
        other => Note::Nonsense(format!("{other:?}")),
    };
    seat.note(note);
}
