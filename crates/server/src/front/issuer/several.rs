//! A cluster may trust several issuers, each with its own keys and audiences.

use jsonwebtoken::dangerous::insecure_decode;
use reprise_auth::{Account, Issuer};
use reprise_types::{Error, ErrorCode, Timestamp};
use serde_json::Value as Json;

use super::JwtIssuer;

/// Passes each token to the issuer that it names.
pub struct Issuers(pub Vec<JwtIssuer>);

impl Issuer for Issuers {
    /// The unchecked `iss` only chooses who checks the token, so one issuer's key never vouches for another's player.
    fn verify(&self, token: &str, now: Timestamp) -> Result<Account, Error> {
        if let [only] = &self.0[..] {
            return only.verify(token, now);
        }
        let claims = insecure_decode::<Json>(token)
            .map(|it| it.claims)
            .unwrap_or_default();
        let issuer = self
            .0
            .iter()
            .find(|it| claims["iss"] == it.expected.issuer)
            .ok_or_else(|| {
                let names =
                    Vec::from_iter(self.0.iter().map(|it| &*it.expected.issuer)).join("`, `");
                ErrorCode::Unauthenticated.because(format!(
                    "the token is from another issuer; its `iss` must be exactly one of `{names}`"
                ))
            })?;
        issuer.verify(token, now)
    }
}
