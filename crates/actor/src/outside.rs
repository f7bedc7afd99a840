//! What carries a world's outbox: mail between two primaries, and HTTP calls for the shell to make.

use std::str::FromStr;
use std::time::Duration;

use reprise_types::outside::{HttpRequest, Order, Payload, Response};
use reprise_types::{NodeId, WorldId};
use serde::{Deserialize, Serialize};

use crate::{Promise, Proposal};

/// From a copy of one world to a copy of another. Any of it may be lost.
#[derive(Debug, Serialize, Deserialize)]
pub enum Mail {
    /// A parcel or a receipt, for the primary to log.
    Input(Box<Proposal>),
    /// The answer to a parcel, from a copy that is not its world's primary.
    Redirect(WorldId, Option<NodeId>),
}

/// What can be asked over HTTP about a world's dealings with the outside.
#[derive(Clone)]
pub enum OutsideRequest {
    /// `{"position", "outbox", "queues", "requests", "failed", "nonce", "ancestors", "peers", "accepts", "settings", "secrets", "webhooks"}`.
    Describe,
    /// `{"position", "value": null}`. A secret in it has yet to be sealed.
    Order(Order),
    /// The same for a secret that a restore brings, by its name.
    SealedSecret(String, reprise_types::Bytes),
    /// A provider's request for the reducer of this name. It needs a signature, and no token.
    Webhook(String, Payload),
}

/// It may hold a secret, so it shows nothing.
impl std::fmt::Debug for OutsideRequest {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("OutsideRequest")
    }
}

/// One attempt at an HTTP call.
pub struct Fetch {
    /// Whose it is.
    pub world: reprise_types::WorldId,
    /// As the reducer made it.
    pub request: HttpRequest,
    /// The values of its secrets, in order.
    pub secrets: Vec<String>,
    /// The same in every attempt.
    pub idempotency_key: String,
    /// Whether the operator has named the host in full, so that it may be on a private network.
    pub is_named: bool,
    /// Takes what comes of it.
    pub promise: Promise<Fetched>,
}

/// What came of a [`Fetch`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fetched {
    /// The service answered, and perhaps said when to ask again.
    Answered(Response, Option<Duration>),
    /// The request is malformed, so no node can ever have sent it.
    Invalid(String),
    /// It failed in a way that may pass.
    Failed(String),
    /// It failed in a way that another attempt would not mend.
    Hopeless(String),
}

impl Fetched {
    /// Whether a call that gets this status is worth trying again. A service says 409 while an earlier attempt with the
    /// same key is still running.
    pub fn may_pass(status: u16) -> bool {
        matches!(status, 408 | 409 | 425 | 429 | 500 | 502..=504)
    }
}

/// Where worlds may send HTTP calls, such as `https://api.stripe.com` or `https://*.example.com`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AllowedOrigin(String);

impl AllowedOrigin {
    /// Whether it stands for one host.
    pub fn is_named(&self) -> bool {
        !self.0.contains('*')
    }

    /// Whether it allows a URL that is exactly this as far as its path.
    pub fn allows(&self, destination: &str) -> bool {
        let destination = destination.to_ascii_lowercase();
        let Some((scheme, domain)) = self.0.split_once('*') else {
            return destination == self.0;
        };
        let labels = destination
            .strip_prefix(scheme)
            .and_then(|it| it.strip_suffix(domain));
        labels.is_some_and(|it| is_made_of(it, b"-."))
    }
}

fn is_made_of(text: &str, marks: &[u8]) -> bool {
    !text.is_empty()
        && text
            .bytes()
            .all(|it| it.is_ascii_alphanumeric() || marks.contains(&it))
}

impl FromStr for AllowedOrigin {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim_end_matches('/').to_ascii_lowercase();
        let (scheme, host) = text.split_once("://").unwrap_or(("https", &text));
        match matches!(scheme, "http" | "https") && is_made_of(host.strip_prefix("*.").unwrap_or(host), b"-._:[]") {
            true => Ok(Self(format!("{scheme}://{host}"))),
            false => Err("give a host with no path, such as api.stripe.com, *.example.com or http://localhost:8080".into()),
        }
    }
}

impl std::fmt::Display for AllowedOrigin {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::outside::Target;

    use super::*;

    fn allows(pattern: &str, url: &str) -> bool {
        let target = Target::Http(HttpRequest::get(url));
        pattern
            .parse::<AllowedOrigin>()
            .unwrap()
            .allows(target.destination())
    }

    #[test]
    fn only_the_very_scheme_host_and_port_are_allowed() {
        assert!(allows("pay.example", "https://PAY.example/v1?x=/"));
        assert!(allows("*.pay.example", "https://eu.api.pay.example"));
        for url in [
            "http://pay.example/",
            "https://pay.example:8443/",
            "https://pay.example.other.example/",
            "https://pay.example@other.example/",
            "https://other.example/pay.example",
        ] {
            assert!(!allows("pay.example", url), "{url}");
        }
        for mark in ["\\", "#", "?", "/", ":1@", "%2f"] {
            assert!(!allows(
                "*.pay.example",
                &format!("https://other.example{mark}.pay.example")
            ));
        }
    }

    #[test]
    fn a_pattern_has_no_path_and_no_bare_star() {
        for text in [
            "*",
            "https://*",
            "pay.example/v1",
            "ftp://pay.example",
            "",
            "a*.example",
        ] {
            assert!(text.parse::<AllowedOrigin>().is_err(), "{text}");
        }
    }
}
