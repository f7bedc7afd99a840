//! Which token to show a node that the operator has not named.
//!
//! A reader may have been broken into, and so may have made up any URL in its answers. So the operator's own token goes
//! only where they have sent it, and to the nodes that those say vote. A reader gets one that is good only there.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use reprise_types::ErrorCode;

use super::{Cluster, Refusal, Request, TIMEOUT, uri_of};

/// What has been said of each URL, for each of the operator's tokens.
static KNOWN: Mutex<BTreeMap<String, BTreeMap<String, Listed>>> = Mutex::new(BTreeMap::new());

const UNASKED: &str = "was not asked, since no node that votes and answers lists it";

struct Listed {
    /// A node that votes has none.
    reader_token: Option<String>,
    at: Instant,
}

impl Refusal {
    /// Whether the request was never sent, for want of a token that the node may be shown.
    pub(crate) fn is_unasked(&self) -> bool {
        self.message.ends_with(UNASKED)
    }
}

impl Cluster {
    /// One node alone, with the token to show it.
    pub(crate) fn only(&self, url: &str) -> Result<Self, Refusal> {
        let reader_token = match &self.token {
            Some(own) if self.urls.iter().all(|it| it != url) => self.reader_token(url, own)?,
            _ => None,
        };
        Ok(Self {
            urls: vec![url.to_owned()],
            token: reader_token.or_else(|| self.token.clone()),
            ..self.clone()
        })
    }

    fn reader_token(&self, url: &str, own: &str) -> Result<Option<String>, Refusal> {
        // It is held throughout, so that threads which ask many nodes at once share one answer.
        let mut all = KNOWN.lock().unwrap_or_else(PoisonError::into_inner);
        let known = all.entry(own.to_owned()).or_default();
        if let Some(listed) = known.get(url).filter(|it| it.at.elapsed() < TIMEOUT) {
            return Ok(listed.reader_token.clone());
        }

        // A named node may have lost its disk, and know only the founders.
        let mut guides = self.urls.clone();
        guides.rotate_left(self.next_alive(0, super::HEAD_START));
        let voters = known.iter().filter(|it| it.1.reader_token.is_none());
        guides.extend(
            voters
                .map(|it| it.0.clone())
                .filter(|it| !self.urls.contains(it)),
        );

        let escaped = String::from_iter(url.bytes().map(|it| format!("%{it:02X}")));
        let request = Request::get(format!("reader-tokens?url={escaped}")).within(TIMEOUT);
        for guide in guides {
            let answer = self.attempt(&guide, &uri_of(&guide, &request.path), &request, || false);
            let at = Instant::now();
            let tokens: BTreeMap<String, Option<String>> = match answer {
                Ok(mut answer) => {
                    serde_json::from_value(answer["tokens"].take()).unwrap_or_default()
                }
                // No node makes one for a player.
                Err(it) if it.is_forbidden() => [(url.to_owned(), None)].into(),
                Err(_) => continue,
            };
            let found = tokens.get(url).cloned();
            let listed = |(url, reader_token)| (url, Listed { reader_token, at });
            known.extend(tokens.into_iter().map(listed));
            if let Some(reader_token) = found {
                return Ok(reader_token);
            }
        }
        let problem = format!("{url} {UNASKED}");
        Err(ErrorCode::Unavailable.because(problem).into())
    }
}
