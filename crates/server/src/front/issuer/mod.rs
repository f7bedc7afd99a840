//! The studio's own tokens: JWTs, checked against the keys that their issuer publishes.
//!
//! A thread fetches the keys, so that checking a token never waits for the network.

mod keys;
mod several;
#[cfg(test)]
mod tests;
mod worlds;

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Validation, decode, decode_header};
use parking_lot::RwLock;
use reprise_auth::{Account, Issuer};
use reprise_types::{Error, ErrorCode, Timestamp};
use serde_json::Value as Json;

pub use self::keys::KeySource;
use self::keys::Keys;
pub use self::several::Issuers;
pub use self::worlds::WorldsClaim;
use crate::limits::{KEY_FETCH_GAP, KEY_REFRESH, TOKEN_LEEWAY};

/// What a studio's tokens must say.
pub struct ExpectedClaims {
    /// Their `iss`.
    pub issuer: String,
    /// Their `aud` must include one of these.
    pub audiences: Vec<String>,
    /// Where they name their worlds.
    pub worlds: WorldsClaim,
    /// The names of the claims that games may read, or JSON pointers to them.
    pub shown: Vec<String>,
}

/// Checks the JWTs that one issuer makes.
pub struct JwtIssuer {
    expected: ExpectedClaims,
    fetched: Arc<RwLock<Fetched>>,
    /// Asks for the keys again.
    wanted: SyncSender<()>,
}

#[derive(Default)]
struct Fetched {
    keys: Keys,
    at: Option<Instant>,
}

impl JwtIssuer {
    /// A file must be good at once. An issuer that is down does not keep a node from starting.
    pub fn start(expected: ExpectedClaims, source: KeySource) -> Result<Self> {
        if let KeySource::File(_) = source {
            let keys = source.fetch()?;
            ensure!(!keys.is_empty(), "{}", keys.warnings.join(". "));
        }
        let fetched = Arc::<RwLock<Fetched>>::default();
        let ((wanted, wants), shared) = (mpsc::sync_channel(1), fetched.clone());
        let thread = thread::Builder::new().name("keys".to_owned());
        thread.spawn(move || keep_fresh(&source, &shared, &wants))?;
        Ok(Self {
            expected,
            fetched,
            wanted,
        })
    }

    /// The claims of a token that is genuine. Each key that may have signed it is tried.
    fn decode(&self, token: &str) -> Result<Json, Error> {
        let header = decode_header(token).map_err(|it| self.refuse(&it))?;
        let fetched = self.fetched.read();
        let mut problem = match fetched.keys.is_empty() {
            true => "the issuer has no key that this node can use; the node's log says why",
            false => "the issuer has no key for that token",
        };
        for key in fetched.keys.candidates(&header) {
            // The key decides the kind of signature. A token must not, or a public key could be passed
            // off as a shared secret.
            let mut rules = Validation::new_for_family(key.family());
            rules.set_required_spec_claims(&["iss", "aud", "sub", "exp"]);
            rules.set_issuer(&[&self.expected.issuer]);
            rules.set_audience(&self.expected.audiences);
            // The library would go by this machine's calendar alone.
            rules.validate_exp = false;

            match decode(token, key, &rules) {
                Ok(decoded) => return Ok(decoded.claims),
                Err(error) if is_of_another_key(error.kind()) => {
                    problem = "the token's signature is wrong";
                }
                Err(error) => return Err(self.refuse(&error)),
            }
        }

        // Unless the token names a key that is known, the issuer may have begun to use a new one.
        let is_fresh = fetched.at.is_some_and(|at| at.elapsed() < KEY_FETCH_GAP);
        if is_fresh || fetched.keys.has_key_named_by(&header) {
            return Err(ErrorCode::Unauthenticated.because(problem));
        }
        _ = self.wanted.try_send(());
        Err(ErrorCode::Unavailable.because("this node is asking the token's issuer for its keys"))
    }

    fn refuse(&self, error: &jsonwebtoken::errors::Error) -> Error {
        ErrorCode::Unauthenticated.because(match error.kind() {
            ErrorKind::InvalidIssuer => format!(
                "the token is from another issuer; its `iss` must be exactly `{}`",
                self.expected.issuer
            ),
            ErrorKind::InvalidAudience => "the token is for another audience".to_owned(),
            ErrorKind::MissingRequiredClaim(claim) => format!("the token has no `{claim}`"),
            _ => format!("the token is not a valid JWT: {:.200}", error.to_string()),
        })
    }
}

impl Issuer for JwtIssuer {
    fn verify(&self, token: &str, now: Timestamp) -> Result<Account, Error> {
        let claims = self.decode(token)?;
        check_dates(&claims, now)?;
        // All who had a blank one would be the same player.
        let subject = claims["sub"].as_str().filter(|it| !it.trim().is_empty());
        let no_subject = || ErrorCode::Unauthenticated.because("the token has no `sub`");
        Ok(Account {
            issuer: self.expected.issuer.clone(),
            subject: subject.ok_or_else(no_subject)?.to_owned(),
            claims: shown_claims(&claims, &self.expected.shown),
            worlds: self.expected.worlds.read(&claims)?,
            has_default_worlds: self.expected.worlds.is_missing_from(&claims),
        })
    }
}

fn check_dates(claims: &Json, now: Timestamp) -> Result<(), Error> {
    let (now_s, leeway_s) = (now.0 as f64 / 1e6, TOKEN_LEEWAY.as_secs_f64());
    let from_s = claims.get("nbf").map_or(Some(f64::MIN), Json::as_f64);
    let problem = match (from_s, claims["exp"].as_f64()) {
        (None, _) | (_, None) => "the token's `exp` and `nbf` must be numbers",
        (_, Some(until_s)) if until_s + leeway_s < now_s => "the token has expired",
        (Some(from_s), _) if from_s - leeway_s > now_s => "the token is not valid yet",
        _ => return Ok(()),
    };
    Err(ErrorCode::Unauthenticated.because(problem))
}

/// Text is given as it is, a list item by item, and anything else as JSON.
fn shown_claims(claims: &Json, names: &[String]) -> Vec<(String, String)> {
    let mut shown = Vec::new();
    for name in names {
        let values = match claims.pointer(name).or_else(|| claims.get(name)) {
            None | Some(Json::Null) => &[],
            Some(Json::Array(items)) => &items[..],
            Some(value) => std::slice::from_ref(value),
        };
        let text = |value: &Json| {
            value
                .as_str()
                .map_or_else(|| value.to_string(), str::to_owned)
        };
        shown.extend(values.iter().map(|it| (name.clone(), text(it))));
    }
    shown
}

/// Whether a failure may mean only that the wrong key was tried.
fn is_of_another_key(failure: &ErrorKind) -> bool {
    use ErrorKind::{InvalidEcdsaKey, InvalidKeyFormat, InvalidRsaKey, InvalidSignature};

    matches!(
        failure,
        InvalidSignature | InvalidKeyFormat | InvalidEcdsaKey | InvalidRsaKey(_)
    )
}

/// While the issuer cannot be reached, the keys that it last gave stay in use. A set with no key is its word too.
fn keep_fresh(source: &KeySource, fetched: &RwLock<Fetched>, wants: &Receiver<()>) {
    loop {
        match source.fetch() {
            Ok(keys) => {
                if keys.warnings != fetched.read().keys.warnings {
                    (keys.warnings.iter()).for_each(|warning| tracing::warn!("{warning}"));
                }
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
