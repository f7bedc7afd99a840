//! The routes under a world's `failed-timers`.

use reprise_node::RequestKind;
use reprise_types::failed_timers::{Disposal, MAX_TIMERS_PER_REQUEST, TimerOrder};
use reprise_types::{Error, ErrorCode, Position};
use serde::Deserialize;

use super::HttpRequest;
use super::options::parameter;
use super::routes::{body, idempotency_key, unknown_path};

/// Far more than the longest list of ids takes.
const MAX_ORDER_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Body {
    ids: Vec<Position>,
}

pub(super) async fn request(http: &mut HttpRequest, steps: &[&str]) -> Result<RequestKind, Error> {
    let disposal = match (http.method().as_str(), steps) {
        ("GET", []) => {
            return Ok(RequestKind::FailedTimers {
                table: parameter(http, "table")?,
                after: Position(parameter(http, "after")?.unwrap_or(0)),
            });
        }
        ("POST", ["retry"]) => Disposal::Retry,
        ("POST", ["drop"]) => Disposal::Drop,
        _ => return Err(unknown_path(http)),
    };
    Ok(RequestKind::DisposeOfTimers {
        order: order(disposal, &body(http, MAX_ORDER_BYTES).await?)?,
        key: idempotency_key(http)?,
    })
}

fn order(disposal: Disposal, body: &[u8]) -> Result<TimerOrder, Error> {
    let advice = |error| format!(r#"name the failed timers, as in {{"ids": [7, 12]}}: {error}"#);
    let Body { ids } =
        serde_json::from_slice(body).map_err(|it| ErrorCode::Malformed.because(advice(it)))?;
    if ids.len() > MAX_TIMERS_PER_REQUEST {
        let problem = format!("a request may name {MAX_TIMERS_PER_REQUEST} failed timers");
        return Err(ErrorCode::TooLarge.because(problem));
    }
    Ok(TimerOrder { disposal, ids })
}
