//! Reads an order about failed timers.

use reprise_types::failed_timers::{Disposal, MAX_TIMERS_PER_REQUEST, TimerOrder};
use reprise_types::{Error, ErrorCode, Position};
use serde::Deserialize;

/// Far more than the longest list of ids takes.
pub(super) const MAX_ORDER_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Body {
    ids: Vec<Position>,
}

pub(super) fn order(disposal: Disposal, body: &[u8]) -> Result<TimerOrder, Error> {
    let advice = |error| format!(r#"name the failed timers, as in {{"ids": [7, 12]}}: {error}"#);
    let Body { ids } =
        serde_json::from_slice(body).map_err(|it| ErrorCode::Malformed.because(advice(it)))?;
    if ids.len() > MAX_TIMERS_PER_REQUEST {
        let problem = format!("a request may name {MAX_TIMERS_PER_REQUEST} failed timers");
        return Err(ErrorCode::TooLarge.because(problem));
    }
    Ok(TimerOrder { disposal, ids })
}
