//! The cookie in which a node that passes a request on names its client, as `reprise-client=ADDRESS~PROOF`.
//!
//! It is a cookie because a proxy between nodes leaves those alone, where it may rewrite `X-Forwarded-For`, and because
//! every release keeps them from a webhook's reducer, even one that knows nothing of the proof.

use hyper::HeaderMap;
use hyper::header::{COOKIE, HeaderValue};
use reprise_auth::Authenticator;

const PREFIX: &str = "reprise-client=";

/// Puts it before the client's own cookies, among which may be a false one. A trusted client's address is empty.
pub(super) fn add(headers: &mut HeaderMap, address: &str, auth: &Authenticator) {
    let own = format!("{PREFIX}{address}~{}", auth.vouch_for(address));
    let mut cookies = vec![own.as_bytes()];
    cookies.extend(headers.get_all(COOKIE).iter().map(HeaderValue::as_bytes));
    let line = cookies.join(b"; ".as_slice());
    headers.insert(
        COOKIE,
        line.try_into().expect("each part is fit for a header"),
    );
}

/// The address in the first such cookie, if a node of this cluster wrote it.
pub(super) fn proven_address<'a>(headers: &'a HeaderMap, auth: &Authenticator) -> Option<&'a str> {
    let lines = headers.get_all(COOKIE).into_iter();
    let mut cookies = lines.flat_map(|it| it.as_bytes().split(|&byte| byte == b';'));
    let value = cookies.find_map(|it| it.trim_ascii().strip_prefix(PREFIX.as_bytes()))?;
    let (address, proof) = str::from_utf8(value).ok()?.split_once('~')?;
    auth.is_vouched_for(address, proof.as_bytes())
        .then_some(address)
}
