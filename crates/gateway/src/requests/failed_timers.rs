//! A page of a world's failed timers, as JSON.

use reprise_actor::FailedTimersPage;
use reprise_types::{Type, json};
use reprise_world::KeptTimer;
use serde_json::{Value as Json, json};

/// A page ends with the timer that takes the text of its rows past this.
const PAGE_BYTES: usize = 1 << 20;
/// A row whose text would be longer than this is left out. Only a type with very long names gets there.
const MAX_ROW_TEXT_BYTES: usize = 8 << 20;

pub(super) fn describe(page: &FailedTimersPage) -> Json {
    let (mut timers, mut bytes) = (Vec::new(), 0);
    for timer in &page.timers {
        if bytes >= PAGE_BYTES {
            break;
        }
        let (shown, row_bytes) = describe_timer(timer);
        timers.push(shown);
        bytes += row_bytes;
    }
    json!({"position": page.position, "count": page.count, "discarded": page.discarded, "timers": timers})
}

/// Also returns how much text its row took.
fn describe_timer((form, timer): &KeptTimer) -> (Json, usize) {
    let mut shown = json!({
        "id": timer.id,
        "time": timer.time,
        "table": form.table,
        "reducer": timer.reducer,
        "kind": timer.kind,
        "error": timer.message,
        "obstacle": form.obstacle,
        "row": null,
    });
    let ty = Type::Struct(form.columns.clone());
    match json::write_packed(&ty, &timer.row, MAX_ROW_TEXT_BYTES) {
        Ok(text) => {
            shown["row"] = serde_json::from_slice(&text).expect("it was written as JSON");
            (shown, text.len())
        }
        Err(error) => {
            shown["omitted"] = error.message.into();
            (shown, MAX_ROW_TEXT_BYTES)
        }
    }
}
