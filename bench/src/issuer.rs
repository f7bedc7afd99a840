//! The studio's sign-in service, which vouches for the players.

use std::io::Write;

use anyhow::Result;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header, encode, get_current_timestamp};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tempfile::NamedTempFile;

const TOKEN_SECONDS: u64 = 3600;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Issuer {
    secret: Vec<u8>,
}

impl Issuer {
    pub(crate) fn new(secret: &[u8]) -> Self {
        Self {
            secret: secret.to_vec(),
        }
    }

    /// What makes a node trust it, and a file that must last as long as the node.
    pub(crate) fn node_arguments(&self) -> Result<([String; 3], NamedTempFile)> {
        let mut file = NamedTempFile::new()?;
        let listed = Jwk::from_encoding_key(&self.key()?, Algorithm::HS256)?;
        write!(file, "{}", json!({ "keys": [listed] }))?;
        let keys = format!("--issuer-keys={}", file.path().display());
        let arguments = ["--issuer=studio".into(), "--audience=game".into(), keys];
        Ok((arguments, file))
    }

    pub(crate) fn sign(&self, subject: &str) -> Result<String> {
        let expiry = get_current_timestamp() + TOKEN_SECONDS;
        let claims = json!({"iss": "studio", "aud": "game", "sub": subject, "exp": expiry});
        Ok(encode(
            &Header::new(Algorithm::HS256),
            &claims,
            &self.key()?,
        )?)
    }

    fn key(&self) -> Result<EncodingKey> {
        Ok(EncodingKey::from_secret(&self.secret)?)
    }
}
