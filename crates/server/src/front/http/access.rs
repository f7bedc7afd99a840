//! The requests that close a world to players, and open it.

use hyper::Method;
use reprise_node::{FleetRequest, RequestKind};
use reprise_types::{Error, ErrorCode, Identity};
use serde::Deserialize;

use super::HttpRequest;
use super::options::text_body;
use crate::limits::MAX_JSON_BYTES;

/// `PUT` closes the world, and `DELETE` opens it.
pub(super) async fn request(http: &mut HttpRequest) -> Result<RequestKind, Error> {
    let testers = match *http.method() {
        Method::PUT => Some(testers(&text_body(http, MAX_JSON_BYTES).await?)?),
        _ => None,
    };
    Ok(RequestKind::Fleet(FleetRequest::SetAccess(testers)))
}

/// The players who are to be let in all the same. An empty body names none.
fn testers(body: &str) -> Result<Vec<Identity>, Error> {
    #[derive(Default, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Body {
        testers: Vec<String>,
    }
    let malformed = |problem| ErrorCode::Malformed.because(problem);
    let body: Body = match body.trim_ascii() {
        "" => Body::default(),
        text => serde_json::from_str(text)
            .map_err(|error| malformed(format!("that is not a list of testers: {error}")))?,
    };
    let read = |text: &String| {
        let problem =
            || format!("`{text:.64}` is not an identity, which has 32 hexadecimal digits");
        Identity::parse(text).ok_or_else(|| malformed(problem()))
    };
    body.testers.iter().map(read).collect()
}
