//! Keeps every message and call that it sends, each outcome, and every message that it takes.
use reprise_module::{HttpRequest, Outcome, Response, prelude::*};

#[table(public)]
pub struct Note { #[key] #[auto] id: u64, op: u64, what: String, here: String, there: String }

fn note(tx: &mut Tx, op: u64, what: &str, there: String) -> Result<u64> {
    Ok(tx.note().insert(Note { id: 0, op, what: what.into(), here: tx.world_name(), there })?.id)
}

fn settle<T>(tx: &mut Tx, op: u64, outcome: Outcome<T>) -> Result {
    match outcome {
        Outcome::Delivered { .. } => note(tx, op, "delivered", String::new()),
        Outcome::Refused(why) => note(tx, op, "refused", why),
        Outcome::Unknown(why) => note(tx, op, "unknown", why),
    }.map(drop)
}

#[reducer]
pub fn send(tx: &mut Tx, op: u64, to: String) -> Result<u64> {
    if to.contains('/') {
        tx.call_http_then(HttpRequest::post(&to).body("text/plain", op.to_string()), &op, "called")?;
    } else if !to.is_empty() {
        tx.send_then(&to, "take", &op, "sent")?;
    }
    note(tx, op, "sent", to)
}

#[reducer(message)]
pub fn take(tx: &mut Tx, op: u64) -> Result {
    note(tx, op, "got", tx.sent_by().unwrap_or_default())?;
    ensure!(op % 7 != 0, "no");
    Ok(())
}

#[reducer(outcome)]
pub fn sent(tx: &mut Tx, op: u64, outcome: Outcome) -> Result { settle(tx, op, outcome) }

#[reducer(outcome)]
pub fn called(tx: &mut Tx, op: u64, outcome: Outcome<Response>) -> Result { settle(tx, op, outcome) }
