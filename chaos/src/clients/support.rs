//! An administrator who changes two rows by SQL, as one transaction, and repeats each request under its key
//! until it is answered. Both rows must then have counted every request exactly once.

use rand::Rng;
use serde_json::json;

use super::{Seat, sleep_ms};
use crate::http::Response;
use crate::record::Note;

const FIRST: &str = "INSERT INTO warrant VALUES (1, 1), (2, 1)";
const NEXT: &str = "UPDATE warrant SET uses = uses + 1 WHERE id = 1; UPDATE warrant SET uses = uses + 1 WHERE id > 1";

pub(super) fn write_by_sql(mut seat: Seat) {
    let (http, mut number) = (seat.http(), 1_u64);
    while !seat.is_stopping() {
        sleep_ms(seat.random.random_range(0..300));
        let (sql, key) = (
            if number == 1 { FIRST } else { NEXT },
            ("Idempotency-Key", format!("warrant-{number}")),
        );
        match http.post_with(seat.any_node(), "sql", Some(key), sql.as_bytes()) {
            Response::Done(_) => {}
            Response::Refused | Response::Unknown => continue,
            other => return seat.note(Note::Nonsense(format!("a write by SQL got {other:?}"))),
        }

        let found = http
            .post(seat.any_node(), "sql", b"SELECT uses FROM warrant")
            .done();
        if let Some(wrong) =
            found.filter(|it| it["rows"] != json!([{"uses": number}, {"uses": number}]))
        {
            return seat.note(Note::Nonsense(format!(
                "{number} writes by SQL have left {wrong}"
            )));
        }
        number += 1;
    }
}
