//! A player over HTTP, who retries under an idempotency key, or takes one chance without.

use super::{Seat, sleep_ms};
use crate::http::{Http, Response};
use crate::record::{Answer, Note};

pub(super) fn play(mut seat: Seat) {
    let http = seat.http();
    let mut is_settled = true;
    while !seat.is_stopping() {
        seat.note_nothing_owed();
        let Some(tag) = seat.act(0) else {
            sleep_ms(2);
            continue;
        };
        if seat.one_in(4) {
            attempt(&mut seat, &http, tag, false);
            continue;
        }
        is_settled &= settle(&mut seat, &http, tag);
        // As if the answer had been lost, ask again for this act.
        if seat.one_in(4) {
            is_settled &= settle(&mut seat, &http, tag);
        }
    }
    seat.finish("the last calls to settle", is_settled);
}

fn settle(seat: &mut Seat, http: &Http, tag: u64) -> bool {
    while !attempt(seat, http, tag, true) {
        if seat.is_out_of_time() {
            return false;
        }
        sleep_ms(10);
    }
    true
}

/// Returns whether the act is settled.
fn attempt(seat: &mut Seat, http: &Http, tag: u64, has_key: bool) -> bool {
    let answer = match http.act(seat.any_node(), tag, has_key) {
        Response::Done(body) => match (body["position"].as_u64(), body["value"].as_u64()) {
            (Some(position), Some(digest)) => Ok(Answer::Committed { position, digest }),
            _ => Err(body.to_string()),
        },
        Response::Failed => Ok(Answer::Failed {
            position: None,
            failure: None,
        }),
        Response::Refused if !has_key => Ok(Answer::NeverRuns),
        Response::Refused | Response::Unknown => return false,
        Response::Nonsense(what) => Err(what),
    };
    seat.note(answer.map_or_else(Note::Nonsense, |answer| Note::Answered { tag, answer }));
    true
}
