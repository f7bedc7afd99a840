//! Makes the HTTP calls that worlds ask for, on a thread of its own that starts with the first.
//!
//! It follows no redirect and uses no proxy, so a call reaches only the host that was allowed.

mod addresses;
mod idle;
mod redaction;
#[cfg(test)]
mod tests;
mod turns;

use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use reprise_node::{Effect, Fetch, Fetched};
use reprise_tls::Trust;
use reprise_types::outside::{Header, HttpRequest, MAX_BODY_BYTES, Payload, Response};
use reqwest::header::{
    ACCEPT_ENCODING, CONTENT_LENGTH, HeaderMap, HeaderName, HeaderValue, RETRY_AFTER, SET_COOKIE,
};
use reqwest::{Client, Method, Url};

use self::addresses::Resolver;
use self::idle::IdleClients;
use self::redaction::redacted;
use self::turns::Turns;
use crate::files::FileShares;

/// How long one attempt may take, from looking up the host to the last byte.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(15);
/// A response with more cannot be told from a broken connection.
const MAX_RESPONSE_HEADERS: usize = 1024;
/// These decide where a request goes or where it ends, so no module may set them.
const RESERVED_HEADERS: [&str; 6] = [
    "host",
    "content-length",
    "transfer-encoding",
    "connection",
    "upgrade",
    "te",
];

struct Fetcher {
    runtime: tokio::runtime::Runtime,
    idle: IdleClients,
    turns: Turns,
}

static FETCHER: LazyLock<anyhow::Result<Fetcher>> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let attempts = FileShares::of_process().attempts;
    Ok(Fetcher {
        runtime: builder
            .worker_threads(1)
            // Each looks up a name, on a socket of its own, and may outlast its attempt.
            .max_blocking_threads(attempts / 2)
            .thread_name("fetch")
            .enable_all()
            .build()?,
        idle: IdleClients::new(attempts),
        turns: Turns::new(attempts),
    })
});

/// Returns at once. `done` is given the effect that hands the result over.
pub(crate) fn start(fetch: Fetch, done: impl FnOnce(Effect) + Send + 'static) {
    let fetcher = match &*FETCHER {
        Ok(fetcher) => fetcher,
        Err(error) => return done(fetch.promise.keep(Fetched::Failed(format!("{error:#}")))),
    };
    fetcher.runtime.spawn(async move {
        let origin = Url::parse(&fetch.request.url).map(|it| it.origin().ascii_serialization());
        let service = (origin.unwrap_or_default(), fetch.is_named);
        let _turn = fetcher.turns.take(fetch.world, service.0.clone()).await;
        let fresh = || client(&Trust::default(), fetch.is_named, ATTEMPT_TIMEOUT);
        let client = match fetcher.idle.take(&service).map_or_else(fresh, Ok) {
            Ok(client) => client,
            Err(error) => return done(fetch.promise.keep(Fetched::Failed(error.to_string()))),
        };
        let fetched = attempt(
            &client,
            &fetch.request,
            &fetch.secrets,
            Some(&fetch.idempotency_key),
        )
        .await;
        fetcher.idle.keep(service, client);
        done(fetch.promise.keep(fetched));
    });
}

fn client(trust: &Trust, allows_private: bool, timeout: Duration) -> reqwest::Result<Client> {
    Client::builder()
        .tls_backend_preconfigured(rustls::ClientConfig::clone(&trust.for_sockets()))
        .dns_resolver(Arc::new(Resolver { allows_private }))
        .redirect(reqwest::redirect::Policy::none())
        .no_proxy()
        .pool_max_idle_per_host(1)
        .http1_max_headers(MAX_RESPONSE_HEADERS)
        .user_agent(concat!("reprise/", env!("CARGO_PKG_VERSION")))
        .timeout(timeout)
        .build()
}

async fn attempt(
    client: &Client,
    call: &HttpRequest,
    secrets: &[String],
    key: Option<&str>,
) -> Fetched {
    let request = match build(call, secrets, key) {
        Ok(request) => request,
        // A secret may have had another value in an earlier attempt, which did leave.
        Err(_) if build(call, &vec![String::new(); secrets.len()], key).is_ok() => {
            return Fetched::Hopeless(
                "a secret has a character that no header may have; set it again".into(),
            );
        }
        Err(problem) => return Fetched::Invalid(format!("{problem:#}")),
    };
    // The URL may have a secret in its query.
    let failed = |error: reqwest::Error| {
        Fetched::Failed(format!("{:#}", anyhow::Error::new(error.without_url())))
    };
    exchange(client, request, secrets)
        .await
        .unwrap_or_else(failed)
}

fn build(
    call: &HttpRequest,
    secrets: &[String],
    key: Option<&str>,
) -> anyhow::Result<reqwest::Request> {
    let (mut url, mut headers) = (Url::parse(&call.url)?, HeaderMap::new());
    let mut add = |name: &str, value: &str| {
        let name = HeaderName::try_from(name)?;
        anyhow::ensure!(
            !RESERVED_HEADERS.contains(&name.as_str()),
            "a module may not set the header `{name}`"
        );
        anyhow::Ok(headers.try_append(name, HeaderValue::try_from(value)?)?)
    };
    for header in &call.headers {
        add(&header.name, &header.value)?;
    }
    for (place, secret) in call.secrets.iter().zip(secrets) {
        let value = format!("{}{secret}", place.prefix);
        match place.is_query {
            true => _ = url.query_pairs_mut().append_pair(&place.name, &value),
            false => _ = add(&place.name, &value)?,
        }
    }
    // A secret could not be blanked in a compressed response.
    if !secrets.is_empty() {
        headers.insert(ACCEPT_ENCODING, HeaderValue::from_static("identity"));
    }
    if let Some(key) = key {
        headers.entry("idempotency-key").or_insert(key.try_into()?);
    }

    let method = call.method.parse()?;
    // The client gives no length to an empty body, and some services then answer 411.
    if call.body.is_empty() && matches!(method, Method::POST | Method::PUT | Method::PATCH) {
        headers.try_insert(CONTENT_LENGTH, 0.into())?;
    }

    let mut request = reqwest::Request::new(method, url);
    *request.headers_mut() = headers;
    *request.body_mut() = Some(call.body.clone().into());
    Ok(request)
}

/// Reads a `Retry-After`, which is a number of seconds or a date.
fn wait_in(header: &str) -> Option<Duration> {
    let until_date = || {
        httpdate::parse_http_date(header)
            .ok()?
            .duration_since(SystemTime::now())
            .ok()
    };
    header
        .parse()
        .ok()
        .map(Duration::from_secs)
        .or_else(until_date)
}

async fn exchange(
    client: &Client,
    request: reqwest::Request,
    secrets: &[String],
) -> reqwest::Result<Fetched> {
    let mut response = client.execute(request).await?;
    let status = response.status().as_u16();
    let headers = response.headers().iter().filter(|it| it.0 != SET_COOKIE);
    let headers = Vec::from_iter(headers.map(|(name, value)| Header {
        name: name.to_string(),
        value: String::from_utf8_lossy(&redacted(value.as_bytes().into(), secrets)).into_owned(),
    }));
    let retry_after = response
        .headers()
        .get(RETRY_AFTER)
        .and_then(|it| wait_in(it.to_str().ok()?));

    let (mut body, head_bytes) = (
        Vec::new(),
        headers
            .iter()
            .map(|it| it.name.len() + it.value.len())
            .sum::<usize>(),
    );
    while head_bytes + body.len() <= MAX_BODY_BYTES {
        let Some(chunk) = response.chunk().await? else {
            let payload = Payload {
                headers,
                body: redacted(body, secrets).into(),
            };
            return Ok(Fetched::Answered(Response { status, payload }, retry_after));
        };
        body.extend_from_slice(&chunk);
    }
    let problem = format!("the service answered {status}, with more than {MAX_BODY_BYTES} bytes");
    Ok(match Fetched::may_pass(status) {
        true => Fetched::Failed(problem),
        false => Fetched::Hopeless(problem),
    })
}
