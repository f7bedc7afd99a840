//! The studio's sign-in service, which vouches for the players.

use std::io::Write;

use anyhow::Result;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header, encode, get_current_timestamp};
use serde_json::json;
use tempfile::NamedTempFile;

const TOKEN_SECONDS: u64 = 3600;

pub(super) struct Issuer {
    key: EncodingKey,
    keys: NamedTempFile,
}

impl Issuer {
    pub(super) fn new() -> Result<Self> {
        let key = EncodingKey::from_secret(&rand::random::<[u8; 32]>())?;
        let mut keys = NamedTempFile::new()?;
        let listed = Jwk::from_encoding_key(&key, Algorithm::HS256)?;
        write!(keys, "{}", json!({ "keys": [listed] }))?;
        Ok(Self { key, keys })
    }

    /// What makes a node trust it.
    pub(super) fn node_arguments(&self) -> [String; 3] {
        let keys = format!("--issuer-keys={}", self.keys.path().display());
        ["--issuer=studio".into(), "--audience=bank".into(), keys]
    }

    pub(super) fn sign(&self, subject: &str) -> Result<String> {
        let expiry = get_current_timestamp() + TOKEN_SECONDS;
        let claims = json!({"iss": "studio", "aud": "bank", "sub": subject, "exp": expiry});
        Ok(encode(&Header::new(Algorithm::HS256), &claims, &self.key)?)
    }
}
