//! Turns an HTTP request into what it asks of a gateway.

use std::str::FromStr;

use http_body_util::BodyExt;
use reprise_node::{FleetRequest, Newcomer, Request, RequestKind};
use reprise_types::limits::{MAX_MODULE_BYTES, MAX_SQL_BYTES};
use reprise_types::protocol::Freshness;
use reprise_types::{Error, ErrorCode, Position};
use serde::Deserialize;
use serde_json::{Value, json};

use super::HttpRequest;
use crate::limits::{BODY_TIMEOUT, MAX_JSON_BYTES};

pub(super) enum Route {
    /// A WebSocket to this world.
    Connect(String),
    Ask(Box<Request>),
}

pub(super) async fn read(http: &mut HttpRequest, admin: blake3::Hash) -> Result<Route, Error> {
    let (method, path) = (http.method().clone(), http.uri().path().to_owned());
    let steps: Vec<&str> = path.trim_matches('/').splitn(6, '/').collect();
    let (world, steps) = match steps[..] {
        ["v1", "worlds", world, ref steps @ ..] => (world.to_owned(), steps),
        _ => (String::new(), &steps[..]),
    };
    let token = bearer_token(http)?;

    let kind = match (method.as_str(), world.is_empty(), steps) {
        ("GET", true, ["v1", "health"]) => RequestKind::Health,
        ("POST", true, ["v1", "guest"]) => RequestKind::Guest,
        ("GET", true, ["v1", "nodes"]) => RequestKind::Fleet(FleetRequest::Nodes),
        ("PUT", true, &["v1", "nodes", node]) => {
            let newcomer = newcomer(node, &body(http, MAX_JSON_BYTES).await?)?;
            RequestKind::Fleet(FleetRequest::Join(newcomer))
        }
        ("DELETE", true, &["v1", "nodes", node]) => {
            RequestKind::Fleet(FleetRequest::Retire(node.to_owned()))
        }
        ("GET", false, ["copies"]) => RequestKind::Fleet(FleetRequest::Copies),
        ("PUT", false, &["copies", node]) => {
            RequestKind::Fleet(FleetRequest::AddCopy(node.to_owned()))
        }
        ("DELETE", false, &["copies", node]) => {
            RequestKind::Fleet(FleetRequest::RemoveCopy(node.to_owned()))
        }
        ("GET", false, ["connect"]) => return Ok(Route::Connect(world)),
        ("GET", false, ["status"]) => RequestKind::Status,
        ("GET", false, ["schema"]) => RequestKind::Schema,
        ("GET", false, ["logs"]) => RequestKind::Logs {
            after: Position(parameter(http, "after")?.unwrap_or(0)),
        },
        ("POST", false, ["call", reducer]) => RequestKind::Call {
            reducer: (*reducer).to_owned(),
            arguments: arguments(&body(http, MAX_JSON_BYTES).await?)?,
            key: header(http, "Idempotency-Key")?.map(str::to_owned),
        },
        ("POST", false, ["sql"]) => RequestKind::Sql {
            sql: String::from_utf8(body(http, MAX_SQL_BYTES).await?)
                .map_err(|_| malformed("the query is not UTF-8"))?,
            freshness: freshness(http)?,
        },
        ("POST", false, ["publish"]) => {
            // Only the owner may make the node hold a module. The gateway refuses anyone else.
            let is_owner = is_owners(http, admin);
            let module = match body(http, if is_owner { MAX_MODULE_BYTES } else { 0 }).await {
                Err(_) if !is_owner => Vec::new(),
                module => module?,
            };
            RequestKind::Publish {
                module: module.into(),
                ceiling_us: parameter(http, "ceiling_us")?,
            }
        }
        ("POST", false, ["failover"]) => RequestKind::Failover,
        ("POST", false, ["fail-input"]) => RequestKind::FailInput {
            position: (parameter(http, "position")?.map(Position))
                .ok_or_else(|| malformed("say which input, as in `?position=12`"))?,
        },
        _ => {
            let message = format!("there is no `{method} {path}`; see docs/HTTP.md");
            return Err(ErrorCode::UnknownPath.because(message));
        }
    };
    Ok(Route::Ask(Box::new(Request { world, token, kind })))
}

pub(super) fn is_owners(http: &HttpRequest, admin: blake3::Hash) -> bool {
    let token = bearer_token(http).ok().flatten();
    token.is_some_and(|token| blake3::hash(token.as_bytes()) == admin)
}

fn header<'a>(http: &'a HttpRequest, name: &str) -> Result<Option<&'a str>, Error> {
    let text = http.headers().get(name).map(|value| value.to_str());
    (text.transpose()).map_err(|_| malformed(format!("the {name} header is not ASCII")))
}

fn bearer_token(http: &HttpRequest) -> Result<Option<String>, Error> {
    let Some(value) = header(http, "Authorization")? else {
        return Ok(None);
    };
    match value.split_once(' ') {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => {
            Ok(Some(token.trim().to_owned()))
        }
        _ => Err(ErrorCode::Unauthenticated.because("send `Authorization: Bearer TOKEN`")),
    }
}

fn parameter<T: FromStr>(http: &HttpRequest, name: &str) -> Result<Option<T>, Error> {
    let mut pairs = form_urlencoded::parse(http.uri().query().unwrap_or("").as_bytes());
    let Some((_, text)) = pairs.find(|(key, _)| key == name) else {
        return Ok(None);
    };
    let invalid = |_| malformed(format!("`{text}` is not a valid `{name}`"));
    text.parse().map(Some).map_err(invalid)
}

fn freshness(http: &HttpRequest) -> Result<Freshness, Error> {
    match parameter::<String>(http, "freshness")?.as_deref() {
        None | Some("latest") => Ok(Freshness::Latest),
        Some("local") => Ok(Freshness::Local),
        Some(_) => Err(malformed("`freshness` must be `latest` or `local`")),
    }
}

fn arguments(body: &[u8]) -> Result<Value, Error> {
    if body.trim_ascii().is_empty() {
        return Ok(json!({}));
    }
    serde_json::from_slice(body).map_err(|error| {
        ErrorCode::BadArguments.because(format!("the arguments are not JSON: {error}"))
    })
}

fn newcomer(name: &str, body: &[u8]) -> Result<Newcomer, Error> {
    #[derive(Deserialize)]
    struct Body {
        url: String,
        peer: String,
        #[serde(default)]
        holds_every_world: bool,
    }
    let body: Body = serde_json::from_slice(body)
        .map_err(|error| malformed(format!("that does not describe a node: {error}")))?;
    Ok(Newcomer {
        name: name.to_owned(),
        url: body.url,
        peer: body.peer,
        holds_every_world: body.holds_every_world,
    })
}

/// What is over the limit is still read, and thrown away: a client that is cut off while it sends
/// never sees the reason.
async fn body(http: &mut HttpRequest, limit: usize) -> Result<Vec<u8>, Error> {
    let (mut kept, mut length) = (Vec::new(), 0);
    let read = async {
        while let Some(frame) = http.body_mut().frame().await {
            let data = frame?.into_data().unwrap_or_default();
            length += data.len();
            if length <= limit {
                kept.extend_from_slice(&data);
            }
        }
        Ok::<_, hyper::Error>(())
    };
    match tokio::time::timeout(BODY_TIMEOUT, read).await {
        _ if length > limit => {
            Err(ErrorCode::TooLarge.because(format!("this body may have at most {limit} bytes")))
        }
        Ok(Ok(())) => Ok(kept),
        Ok(Err(error)) => Err(malformed(format!("the body cannot be read: {error}"))),
        Err(_) => Err(malformed("the body took too long to arrive")),
    }
}

fn malformed(message: impl Into<String>) -> Error {
    ErrorCode::Malformed.because(message)
}
