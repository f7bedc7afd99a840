//! A request's options: its query parameters, its headers and the fields of its body.
//!
//! Nothing that is sent may be ignored. A route reads what it knows through these functions, which note what was
//! read, and [`refuse_unread`] then refuses a request that has anything else. So no route lists its options.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::sync::Arc;

use hyper::body::Body;
use parking_lot::Mutex;
use reprise_types::{Error, ErrorCode};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::HttpRequest;
use super::routes::body;
use crate::limits::{HANDSHAKE_TIMEOUT, MAX_JSON_BYTES};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// Many libraries send one of these for a request that has nothing to say.
const EMPTY_BODIES: [&[u8]; 3] = [b"", b"{}", b"null"];
const MAX_EMPTY_BODY_BYTES: usize = 64;

/// The names of the query parameters that a route has asked for. It is kept in the request's extensions.
#[derive(Clone, Default)]
struct KnownParameters(Arc<Mutex<BTreeSet<&'static str>>>);

/// Comes before any route looks at the request.
pub(super) fn begin(http: &mut HttpRequest) {
    if http.uri().query().is_some() {
        http.extensions_mut().insert(KnownParameters::default());
    }
}

/// Comes after the route has read the request, and before anything is done for it.
pub(super) async fn refuse_unread(http: &mut HttpRequest) -> Result<(), Error> {
    // A body that the route has read has nothing left.
    let has_unread_body = !http.body().is_end_stream() && {
        let rest = timeout(HANDSHAKE_TIMEOUT, body(http, MAX_EMPTY_BODY_BYTES)).await;
        !matches!(rest, Ok(Ok(it)) if EMPTY_BODIES.contains(&it.trim_ascii()))
    };
    if has_unread_body {
        return Err(malformed(
            "this request takes no body; any options go after a `?` in its path",
        ));
    }

    let Some(KnownParameters(known)) = http.extensions().get() else {
        return Ok(());
    };
    let known = known.lock();
    let Some((name, _)) = pairs(http).find(|(name, _)| !known.contains(&**name)) else {
        return Ok(());
    };
    Err(malformed(
        match Vec::from_iter(known.iter().copied()).join("`, `") {
            known if known.is_empty() => {
                format!("`{name:.64}` is not an option; this request has none")
            }
            known => format!("`{name:.64}` is not an option of this request, which has `{known}`"),
        },
    ))
}

pub(super) fn parameter<T: FromStr>(
    http: &HttpRequest,
    name: &'static str,
) -> Result<Option<T>, Error> {
    let Some(KnownParameters(known)) = http.extensions().get() else {
        return Ok(None);
    };
    known.lock().insert(name);
    let texts = pairs(http).filter(|(key, _)| key == name).map(|it| it.1);
    let parse = |text: &str| {
        // Bytes that are not UTF-8 are decoded as this character.
        let value = text
            .parse()
            .ok()
            .filter(|_| !text.contains(char::REPLACEMENT_CHARACTER));
        value.ok_or_else(|| malformed(format!("`{text:.64}` is not a valid `{name}`")))
    };
    at_most_one(texts, name)?.map(|it| parse(&it)).transpose()
}

/// A parameter that is `true` or `false`, and is false if it is left out.
pub(super) fn flag(http: &HttpRequest, name: &'static str) -> Result<bool, Error> {
    Ok(parameter(http, name)?.unwrap_or(false))
}

/// A parameter whose items are separated by commas.
pub(super) fn list<T: FromStr>(
    http: &HttpRequest,
    name: &'static str,
) -> Result<Option<Vec<T>>, Error> {
    let parse = |text: String| {
        let invalid = |item| malformed(format!("`{item:.64}` is not a valid item of `{name}`"));
        let items = text.split_terminator(',');
        items
            .map(|it| it.parse().map_err(|_| invalid(it)))
            .collect()
    };
    parameter(http, name)?.map(parse).transpose()
}

pub(super) fn header<'a>(http: &'a HttpRequest, name: &str) -> Result<Option<&'a str>, Error> {
    let text = at_most_one(http.headers().get_all(name).iter(), name)?.map(|it| it.to_str());
    (text.transpose()).map_err(|_| malformed(format!("the {name} header is not ASCII")))
}

/// A body of text, without the byte order mark that some editors put before it.
pub(super) async fn text_body(http: &mut HttpRequest, limit: usize) -> Result<String, Error> {
    let mut bytes = body(http, limit).await?;
    if bytes.starts_with(BYTE_ORDER_MARK) {
        bytes.drain(..BYTE_ORDER_MARK.len());
    }
    String::from_utf8(bytes).map_err(|error| malformed(format!("the body is not UTF-8: {error}")))
}

/// A body of JSON that describes `subject`. A field that `T` does not have is refused, at any depth.
pub(super) async fn json_body<T: DeserializeOwned>(
    http: &mut HttpRequest,
    subject: &str,
) -> Result<T, Error> {
    let text = text_body(http, MAX_JSON_BYTES).await?;
    let (mut json, mut unknown) = (serde_json::Deserializer::from_str(&text), None);
    let read = serde_ignored::deserialize(&mut json, |path| {
        unknown.get_or_insert_with(|| path.to_string());
    });
    let problem = match (read.and_then(|it| json.end().map(|()| it)), unknown) {
        (_, Some(field)) => format!("unknown field `{field:.64}`"),
        (Err(error), None) => error.to_string(),
        (Ok(value), None) => return Ok(value),
    };
    Err(malformed(format!(
        "that does not describe {subject}: {problem:.200}"
    )))
}

pub(super) fn malformed(message: impl Into<String>) -> Error {
    ErrorCode::Malformed.because(message)
}

fn pairs(http: &HttpRequest) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(http.uri().query().unwrap_or("").as_bytes())
}

fn at_most_one<T>(mut values: impl Iterator<Item = T>, name: &str) -> Result<Option<T>, Error> {
    match (values.next(), values.next()) {
        (first, None) => Ok(first),
        _ => Err(malformed(format!("`{name}` is given more than once"))),
    }
}
