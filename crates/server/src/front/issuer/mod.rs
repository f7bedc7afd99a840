//! The studio's own tokens: JWTs, checked against the keys that their issuer publishes.
//!
//! A thread fetches the keys, so that checking a token never waits for the network.

mod keys;

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::Instant;

use anyhow::Result;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Validation, decode, decode_header};
use parking_lot::RwLock;
use reprise_auth::{Account, Issuer};
use reprise_types::{Error, ErrorCode};
use serde::Deserialize;

pub use self::keys::KeySource;
use self::keys::Keys;
use crate::limits::{KEY_FETCH_GAP, KEY_REFRESH, TOKEN_LEEWAY};

/// Checks the JWTs that one issuer makes for one audience.
pub struct JwtIssuer {
    name: String,
    audience: String,
    fetched: Arc<RwLock<Fetched>>,
    /// Asks for the keys again.
    wanted: SyncSender<()>,
}

#[derive(Default)]
struct Fetched {
    keys: Keys,
    at: Option<Instant>,
}

#[derive(Deserialize)]
struct Claims {
    sub: String,
    worlds: Option<Vec<String>>,
}

impl JwtIssuer {
    /// A file must be good at once. An issuer that is down does not keep a node from starting.
    pub fn start(name: String, audience: String, source: KeySource) -> Result<Self> {
        if let KeySource::File(_) = source {
            source.fetch()?;
        }
        let fetched = Arc::<RwLock<Fetched>>::default();
        let ((wanted, wants), shared) = (mpsc::sync_channel(1), fetched.clone());
        let thread = thread::Builder::new().name("keys".to_owned());
        thread.spawn(move || keep_fresh(&source, &shared, &wants))?;
        Ok(Self {
            name,
            audience,
            fetched,
            wanted,
        })
    }

    /// The issuer may have begun to use a key since it was last asked.
    fn unknown_key(&self, fetched: &Fetched) -> Error {
        if fetched.at.is_some_and(|at| at.elapsed() < KEY_FETCH_GAP) {
            return ErrorCode::Unauthenticated.because("the issuer has no key for that token");
        }
        _ = self.wanted.try_send(());
        ErrorCode::Unavailable.because("this node is asking the token's issuer for its keys")
    }
}

impl Issuer for JwtIssuer {
    fn verify(&self, token: &str) -> Result<Account, Error> {
        let header = decode_header(token).map_err(refuse)?;
        let fetched = self.fetched.read();
        let key = (fetched.keys.find(&header)).ok_or_else(|| self.unknown_key(&fetched))?;

        // The key decides the kind of signature. A token must not, or a public key could be passed
        // off as a shared secret.
        let mut rules = Validation::new_for_family(key.family());
        rules.set_required_spec_claims(&["iss", "aud", "sub", "exp"]);
        rules.set_issuer(&[&self.name]);
        rules.set_audience(&[&self.audience]);
        (rules.validate_nbf, rules.leeway) = (true, TOKEN_LEEWAY.as_secs());

        let Claims { sub, worlds } = decode(token, key, &rules).map_err(refuse)?.claims;
        Ok(Account {
            issuer: self.name.clone(),
            subject: sub,
            worlds: worlds.unwrap_or_else(|| vec!["*".to_owned()]),
        })
    }
}

/// While the issuer cannot be reached, the keys that it last gave stay in use.
fn keep_fresh(source: &KeySource, fetched: &RwLock<Fetched>, wants: &Receiver<()>) {
    loop {
        match source.fetch() {
            Ok(keys) => {
                let at = Some(Instant::now());
                *fetched.write() = Fetched { keys, at };
                wants.try_iter().for_each(drop);
            }
            Err(error) => {
                tracing::warn!("{error:#}");
                thread::sleep(KEY_FETCH_GAP);
                continue;
            }
        }
        if wants.recv_timeout(KEY_REFRESH) == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

fn refuse(error: jsonwebtoken::errors::Error) -> Error {
    ErrorCode::Unauthenticated.because(match error.kind() {
        ErrorKind::ExpiredSignature => "the token has expired".to_owned(),
        ErrorKind::ImmatureSignature => "the token is not valid yet".to_owned(),
        ErrorKind::InvalidIssuer => "the token is from another issuer".to_owned(),
        ErrorKind::InvalidAudience => "the token is for another audience".to_owned(),
        ErrorKind::InvalidSignature => "the token's signature is wrong".to_owned(),
        ErrorKind::MissingRequiredClaim(claim) => format!("the token has no `{claim}`"),
        _ => format!("the token is not a valid JWT: {:.200}", error.to_string()),
    })
}
