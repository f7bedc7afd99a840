//! Copies the chain of deeds into the record, and lets the world forget what has been copied.
//!
//! If the world later loses or rewrites a copied deed, the next one will not follow from it.

use witness::FORGOTTEN_AT_ONCE;

use super::{Seat, sleep_ms};
use crate::http::{Http, packed_rows};
use crate::record::Note;

/// The deeds that stay in the world, to give its snapshots some weight.
const KEPT: u64 = 20_000;

struct Scribe {
    seat: Seat,
    http: Http,
    copied: u64,
}

pub(super) fn copy_deeds(seat: Seat) {
    let http = seat.http();
    let mut scribe = Scribe {
        seat,
        http,
        copied: 0,
    };
    while !scribe.seat.is_stopping() {
        scribe.copy_page();
    }

    let mut is_done = false;
    while !is_done && !scribe.seat.is_out_of_time() {
        let is_at_rest = (["visitor", "alarm"].iter())
            .all(|table| is_empty(&scribe.http, scribe.seat.any_node(), table));
        let end = scribe.copy_page();
        is_done = is_at_rest && end.is_some_and(|end| scribe.http.is_whole_at(end));
    }
    let what = "every player to leave, every alarm to ring and every copy to catch up";
    scribe.seat.finish(what, is_done);
}

impl Scribe {
    /// Returns the world's position, if there were no more deeds.
    fn copy_page(&mut self) -> Option<u64> {
        let (node, copied) = (self.seat.any_node(), self.copied);
        let page = format!("ORDER BY number LIMIT {FORGOTTEN_AT_ONCE}");
        let sql = format!("SELECT * FROM deed WHERE number > {copied} {page}");
        let body = self.http.post(node, "sql", sql.as_bytes()).done();
        let Some((position, deeds)) = body.and_then(|body| packed_rows(&body).ok()) else {
            sleep_ms(20);
            return None;
        };

        let count = deeds.len();
        self.copied += count as u64;
        self.seat.note(Note::Deeds { position, deeds });
        if count > 0 && self.copied > KEPT {
            self.http.forget(node, self.copied - KEPT);
        }
        if count < FORGOTTEN_AT_ONCE {
            sleep_ms(250);
        }
        (count == 0).then_some(position)
    }
}

pub(super) fn is_empty(http: &Http, node: usize, table: &str) -> bool {
    let sql = format!("SELECT COUNT(*) FROM {table}");
    let body = http.post(node, "sql", sql.as_bytes()).done();
    body.is_some_and(|body| body["rows"][0]["count"] == 0)
}
