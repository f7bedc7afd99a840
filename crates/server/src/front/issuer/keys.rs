//! Where an issuer's keys are, and reading them from there.

use std::fs;
use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{DecodingKey, Header};
use reprise_tls::Trust;
use serde_json::Value as Json;

use crate::limits::{KEY_FETCH_TIMEOUT, MAX_KEY_SET_BYTES};

/// Where to find a JSON Web Key Set.
#[derive(Clone, Debug)]
pub enum KeySource {
    /// It may hold shared secrets, as well as public keys.
    File(PathBuf),
    /// The set's own URL.
    Url(String),
    /// The URL of an OpenID Connect issuer, whose configuration says where the set is.
    Discovered(String),
}

/// Each with its id, if it has one.
#[derive(Default)]
pub(super) struct Keys(Vec<(Option<String>, DecodingKey)>);

impl Keys {
    pub(super) fn find(&self, header: &Header) -> Option<&DecodingKey> {
        let fits = |(id, key): &&(Option<String>, DecodingKey)| {
            let is_named = id.is_none() || header.kid.is_none() || *id == header.kid;
            is_named && key.family() == header.alg.family()
        };
        self.0.iter().find(fits).map(|(_, key)| key)
    }
}

impl KeySource {
    pub(super) fn fetch(&self) -> Result<Keys> {
        let fetch = || {
            let set = self.read()?;
            let listed = set["keys"].as_array().context("it has no `keys`")?;
            let keys: Vec<_> = listed.iter().filter_map(|key| self.usable(key)).collect();
            ensure!(!keys.is_empty(), "none of them is for checking signatures");
            Ok(Keys(keys))
        };
        let place = match self {
            Self::File(path) => &path.display().to_string(),
            Self::Url(url) | Self::Discovered(url) => url,
        };
        fetch().with_context(|| format!("cannot get the issuer's keys from {place}"))
    }

    fn read(&self) -> Result<Json> {
        match self {
            Self::File(path) => Ok(serde_json::from_slice(&fs::read(path)?)?),
            Self::Url(url) => get(url),
            Self::Discovered(issuer) => {
                let issuer = issuer.trim_end_matches('/');
                let about = get(&format!("{issuer}/.well-known/openid-configuration"))?;
                get(about["jwks_uri"].as_str().context("it has no `jwks_uri`")?)
            }
        }
    }

    /// A set may also hold keys for encryption, or of kinds that are newer than this code.
    fn usable(&self, listed: &Json) -> Option<(Option<String>, DecodingKey)> {
        let is_published_secret = listed["kty"] == "oct" && !matches!(self, Self::File(_));
        let key: Jwk = serde_json::from_value(listed.clone()).ok()?;
        if is_published_secret || key.common.public_key_use == Some(PublicKeyUse::Encryption) {
            return None;
        }
        let decoding = DecodingKey::from_jwk(&key).ok()?;
        Some((key.common.key_id, decoding))
    }
}

fn get(url: &str) -> Result<Json> {
    ensure!(
        url.starts_with("https://") || is_on_this_machine(url),
        "{url} is not https, so anyone on the way could supply the keys"
    );
    let config = ureq::Agent::config_builder()
        .tls_config(Trust::default().for_http(url))
        .max_redirects(0)
        .timeout_global(Some(KEY_FETCH_TIMEOUT));
    let config = match is_on_this_machine(url) {
        true => config.proxy(None),
        false => config,
    };
    let mut response = ureq::Agent::from(config.build()).get(url).call()?;
    let body = response.body_mut().with_config().limit(MAX_KEY_SET_BYTES);
    Ok(serde_json::from_slice(&body.read_to_vec()?)?)
}

fn is_on_this_machine(url: &str) -> bool {
    let uri = url.parse::<ureq::http::Uri>().unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
}
