//! The body of a request to close a world to players.

use reprise_types::{Error, ErrorCode, Identity};
use serde::Deserialize;

/// The players who are to be let in all the same. An empty body names none.
pub(super) fn testers(body: &[u8]) -> Result<Vec<Identity>, Error> {
    #[derive(Default, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Body {
        testers: Vec<String>,
    }
    let malformed = |problem| ErrorCode::Malformed.because(problem);
    let body: Body = match body.trim_ascii() {
        [] => Body::default(),
        text => serde_json::from_slice(text)
            .map_err(|error| malformed(format!("that is not a list of testers: {error}")))?,
    };
    let read = |text: &String| {
        let problem =
            || format!("`{text:.64}` is not an identity, which has 32 hexadecimal digits");
        Identity::parse(text).ok_or_else(|| malformed(problem()))
    };
    body.testers.iter().map(read).collect()
}
