//! The routes for a world's outbox, senders, settings, secrets and webhooks.

use reprise_node::{OutsideRequest, RequestKind};
use reprise_types::outside::{Header, MAX_BODY_BYTES, Order, Payload};
use reprise_types::{Error, ErrorCode};
use reprise_world::limits::{MAX_OUTCOMES_PER_INPUT, MAX_SETTING_BYTES};
use serde::Deserialize;

use super::HttpRequest;
use super::options::{json_body, malformed, text_body};
use super::routes::{body, idempotency_key, unknown_path};

pub(super) async fn request(http: &mut HttpRequest, steps: &[&str]) -> Result<RequestKind, Error> {
    let method = http.method().clone();
    let order = match (method.as_str(), steps) {
        ("GET", ["outside"]) => {
            return Ok(RequestKind::Outside {
                request: OutsideRequest::Describe,
                key: None,
            });
        }
        ("PUT", ["secrets", it, "sealed"]) => {
            let (name, sealed) = (name(it)?, body(http, 2 * MAX_SETTING_BYTES).await?);
            return Ok(RequestKind::Outside {
                request: OutsideRequest::SealedSecret(name, sealed.into()),
                key: idempotency_key(http)?,
            });
        }
        ("PUT" | "DELETE", ["outbox", "hold"]) => Order::Hold(method == "PUT"),
        ("POST", ["outbox", "retry"]) => Order::RetryFailed(ids(http).await?),
        ("POST", ["outbox", "drop"]) => Order::DropFailed(ids(http).await?),
        ("PUT" | "DELETE", &["senders", pattern]) => {
            if pattern != "*" {
                name(pattern.strip_suffix('*').unwrap_or(pattern))?;
            }
            Order::Accept(pattern.into(), method == "PUT")
        }
        ("PUT", ["settings", it]) => {
            Order::Setting(name(it)?, Some(text_body(http, MAX_SETTING_BYTES).await?))
        }
        ("DELETE", ["settings", it]) => Order::Setting(name(it)?, None),
        ("PUT", ["secrets", it]) => Order::Secret(name(it)?, Some(secret(http).await?.into())),
        ("DELETE", ["secrets", it]) => Order::Secret(name(it)?, None),
        ("PUT", ["webhooks", it]) => {
            Order::Webhook(name(it)?, Some(json_body(http, "a webhook").await?))
        }
        ("DELETE", ["webhooks", it]) => Order::Webhook(name(it)?, None),
        _ => return Err(unknown_path(http)),
    };
    Ok(RequestKind::Outside {
        request: OutsideRequest::Order(order),
        key: idempotency_key(http)?,
    })
}

/// Reads a provider's request, byte for byte.
pub(super) async fn webhook(http: &mut HttpRequest, reducer: String) -> Result<RequestKind, Error> {
    let headers = http.headers().iter().map(|(name, value)| Header {
        name: name.to_string(),
        value: String::from_utf8_lossy(value.as_bytes()).into_owned(),
    });
    let payload = Payload {
        headers: headers.collect(),
        body: body(http, MAX_BODY_BYTES).await?.into(),
    };
    Ok(RequestKind::Outside {
        request: OutsideRequest::Webhook(reducer, payload),
        key: None,
    })
}

fn name(text: &str) -> Result<String, Error> {
    let is_plain = text
        .bytes()
        .all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
    match is_plain && (1..=64).contains(&text.len()) {
        true => Ok(text.to_owned()),
        false => Err(malformed(
            "a name has 1 to 64 letters, digits, hyphens or underscores",
        )),
    }
}

/// A file or a pipe ends with a newline that is no part of the secret.
async fn secret(http: &mut HttpRequest) -> Result<String, Error> {
    match text_body(http, MAX_SETTING_BYTES).await?.trim() {
        "" => Err(malformed("the secret is empty")),
        text if text.contains(char::is_control) => Err(malformed("a secret is one line of text")),
        text => Ok(text.to_owned()),
    }
}

async fn ids(http: &mut HttpRequest) -> Result<Vec<u64>, Error> {
    #[derive(Deserialize)]
    struct Ids {
        ids: Vec<u64>,
    }
    let Ids { ids } = json_body(http, "a list of ids").await?;
    if ids.len() > MAX_OUTCOMES_PER_INPUT {
        return Err(ErrorCode::TooLarge.because(format!(
            "a request may name {MAX_OUTCOMES_PER_INPUT} outcomes"
        )));
    }
    Ok(ids)
}
