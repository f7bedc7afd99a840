//! The web console's files, which are in the binary. They hold no secret and need no token. The page
//! asks for one, and then reads what any administrator may: `docs/operate/console.md` lists its requests.

mod history;

use hyper::Method;
use hyper::header::{self, HeaderValue};

pub use self::history::{HISTORIAN_ARGUMENT, make_page_for_parent};
pub(super) use self::history::{Historian, HistoryRequest};
use super::{HttpRequest, HttpResponse};

macro_rules! files {
    ($($path:literal),* $(,)?) => {
        &[
            ("reprise.js", include_str!("../../../../../../sdk/typescript/dist/reprise.js")),
            $(($path, include_str!(concat!("../../../../../../console/", $path))),)*
        ]
    };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "icon.svg",
    "style.css",
    "main.js",
    "api.js",
    "dom.js",
    "editor.js",
    "format.js",
    "outage.js",
    "plot.js",
    "pulse.js",
    "sorting.js",
    "unsettled.js",
    "views/change.js",
    "views/grid.js",
    "views/history.js",
    "views/logs.js",
    "views/outside.js",
    "views/overview.js",
    "views/tables.js",
    "views/watch.js",
    "views/world.js",
];

/// The page shows what players wrote, and holds an administrator's token.
const POLICY: &str = "default-src 'self'; connect-src *; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'";

/// Ours, and those that pages and their libraries commonly add. Those of proxies and peers are left out.
const ALLOWED_HEADERS: &str = "Authorization, Idempotency-Key, Reprise-Nonce, Content-Type, Cache-Control, \
                               Pragma, X-Requested-With, Traceparent, Tracestate, Baggage, Sentry-Trace";

/// Answers a browser's request for one of the files, or for leave to read from this node.
pub(super) fn serve(request: &HttpRequest) -> Option<HttpResponse> {
    let builder = hyper::Response::builder();
    let response = match (request.method(), request.uri().path()) {
        (&Method::OPTIONS, _) => (builder.status(204))
            .header(header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT")
            .header(header::ACCESS_CONTROL_ALLOW_HEADERS, ALLOWED_HEADERS)
            .header(header::ACCESS_CONTROL_MAX_AGE, 7200)
            .body(Default::default()),
        // The location is relative, since a proxy may serve the node under a path.
        (&Method::GET, "/" | "/console") => (builder.status(307))
            .header(header::LOCATION, "console/")
            .header(header::CONTENT_TYPE, "application/json")
            .body("{\"console\":\"/console/\"}\n".into()),
        (&Method::GET, path) => {
            let wanted = path.strip_prefix("/console/")?;
            let wanted = if wanted.is_empty() {
                "index.html"
            } else {
                wanted
            };
            let (name, text) = FILES.iter().find(|(name, _)| *name == wanted)?;
            (builder.header(header::CONTENT_TYPE, media_type(name)))
                .header(header::CONTENT_SECURITY_POLICY, POLICY)
                .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
                .header(header::CACHE_CONTROL, "no-cache")
                .body((*text).into())
        }
        _ => return None,
    };
    Some(response.expect("the headers are valid"))
}

/// Lets the page of one node read from the others, and a game's page make matches. Any page may, since a browser
/// adds no token by itself.
/// A page may see what came of a `POST` only if it has a token, so that it cannot get one as a guest.
pub(super) fn is_shared(request: &HttpRequest) -> bool {
    let has_token = request.headers().contains_key(header::AUTHORIZATION)
        && request.uri().path().starts_with("/v1/worlds/");
    matches!(*request.method(), Method::GET | Method::OPTIONS) || has_token
}

pub(super) fn share(is_shared: bool, mut response: HttpResponse) -> HttpResponse {
    if is_shared {
        let anyone = HeaderValue::from_static("*");
        (response.headers_mut()).insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, anyone);
    }
    response
}

fn media_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    }
}
