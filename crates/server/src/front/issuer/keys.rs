//! Where an issuer's keys are, and reading them from there.

use std::net::IpAddr;
use std::path::PathBuf;
use std::{fs, iter};

use anyhow::{Context, Result, anyhow, ensure};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{DecodingKey, Header};
use reprise_tls::Trust;
use serde_json::{Value as Json, json};

use crate::limits::{KEY_FETCH_TIMEOUT, MAX_KEY_SET_BYTES};

/// RFC 7518 demands this much. Any player could find a shorter secret from their own token.
const LEAST_SECRET_BYTES: usize = 32;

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

#[derive(Default)]
pub(super) struct Keys {
    /// Each with its id, if it has one.
    usable: Vec<(Option<String>, DecodingKey)>,
    /// What the operator should hear about the set, since it may have players refused.
    pub(super) warnings: Vec<String>,
}

impl Keys {
    pub(super) fn is_empty(&self) -> bool {
        self.usable.is_empty()
    }

    /// The keys that may have signed a token.
    pub(super) fn candidates(&self, header: &Header) -> impl Iterator<Item = &DecodingKey> {
        let named = (self.of_family(header))
            .filter(|(id, _)| id.is_none() || header.kid.is_none() || *id == header.kid);
        named.map(|(_, key)| key)
    }

    pub(super) fn has_key_named_by(&self, header: &Header) -> bool {
        header.kid.is_some() && self.of_family(header).any(|(id, _)| *id == header.kid)
    }

    fn of_family(&self, header: &Header) -> impl Iterator<Item = &(Option<String>, DecodingKey)> {
        (self.usable.iter()).filter(|(_, key)| key.family() == header.alg.family())
    }
}

impl KeySource {
    pub(super) fn fetch(&self) -> Result<Keys> {
        let place = match self {
            Self::File(path) => &path.display().to_string(),
            Self::Url(url) | Self::Discovered(url) => url,
        };
        let fetch = || {
            let mut keys = Keys::default();
            let set = self.read(&mut keys.warnings)?;
            let listed = set["keys"].as_array().context("it has no `keys`")?;
            // A set may also hold keys for encryption.
            for (number, key) in (1..).zip(listed).filter(|(_, it)| it["use"] != "enc") {
                match self.decode(key) {
                    Ok(usable) => keys.usable.push(usable),
                    Err(error) => keys.warnings.push(format!(
                        "key {number} of {place}, whose `kid` is {:.100}, is left out: {error}",
                        key["kid"].to_string()
                    )),
                }
            }
            if keys.is_empty() {
                keys.warnings.push(format!(
                    "{place} gives no key for checking signatures, so every token of its issuer is refused"
                ));
            }
            anyhow::Ok(keys)
        };
        fetch().with_context(|| format!("cannot get the issuer's keys from {place}"))
    }

    fn read(&self, warnings: &mut Vec<String>) -> Result<Json> {
        match self {
            Self::File(path) => {
                let text = fs::read_to_string(path)?;
                Ok(serde_json::from_str(text.trim_start_matches('\u{feff}'))?)
            }
            Self::Url(url) => get(url),
            Self::Discovered(issuer) => {
                let base = issuer.trim_end_matches('/');
                let about = get(&format!("{base}/.well-known/openid-configuration"))?;
                // OpenID Connect forbids the use of a document that names another issuer.
                if let Some(own) = about["issuer"].as_str().filter(|it| it != issuer) {
                    warnings.push(format!(
                        "--issuer is `{issuer}`, but the issuer calls itself `{own:.200}`; give the name that is \
                         in its tokens' `iss`, and if that is the first, give --issuer-keys too"
                    ));
                    return Ok(json!({"keys": []}));
                }
                get(about["jwks_uri"].as_str().context("it has no `jwks_uri`")?)
            }
        }
    }

    fn decode(&self, listed: &Json) -> Result<(Option<String>, DecodingKey)> {
        ensure!(
            listed["kty"] != "oct" || matches!(self, Self::File(_)),
            "a shared secret that is published is no secret"
        );
        ensure!(listed["crv"] != "P-521", "ES512 is not supported");
        let standard = in_standard_form(listed)?;
        if let Some(secret) = standard["k"].as_str() {
            ensure!(
                URL_SAFE_NO_PAD.decode(secret)?.len() >= LEAST_SECRET_BYTES,
                "a shared secret must have at least {LEAST_SECRET_BYTES} bytes"
            );
        }
        let key: Jwk = serde_json::from_value(standard)?;
        Ok((key.common.key_id.clone(), DecodingKey::from_jwk(&key)?))
    }
}

/// Spells a key's numbers as RFC 7518 demands. Issuers often pad the Base64, or write a number as a
/// big integer's library gives it: with a zero for its sign, or without the zeros that it begins with.
fn in_standard_form(listed: &Json) -> Result<Json> {
    let width = match listed["crv"].as_str() {
        Some("P-256") => 32,
        Some("P-384") => 48,
        _ => 0,
    };
    let mut key = listed.clone();
    for part in ["n", "e", "x", "y", "k"] {
        let Some(text) = listed[part].as_str() else {
            continue;
        };
        let text = text
            .trim_end_matches('=')
            .replace('+', "-")
            .replace('/', "_");
        let bytes = URL_SAFE_NO_PAD.decode(text);
        let mut bytes = bytes.map_err(|_| anyhow!("its `{part}` is not Base64"))?;
        if listed["kty"] == "RSA" || listed["kty"] == "EC" {
            let zeros = bytes.iter().take_while(|byte| **byte == 0).count();
            let missing = usize::saturating_sub(width, bytes.len() - zeros);
            bytes.splice(..zeros, iter::repeat_n(0, missing));
        }
        key[part] = URL_SAFE_NO_PAD.encode(bytes).into();
    }
    Ok(key)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn padding_and_leading_zeros_are_put_right_but_a_secret_keeps_its_zeros() {
        let standard = |key| in_standard_form(&key).unwrap();
        let [short, signed] = [&[7; 31][..], &[&[0][..], &[200; 32]].concat()];
        let [x, y] = [short, signed].map(|it| URL_SAFE_NO_PAD.encode(it));

        let rsa = standard(json!({"kty": "RSA", "n": "AP/+/Q==", "e": "AAEAAQ"}));
        let curve = standard(json!({"kty": "EC", "crv": "P-256", "x": x, "y": y}));
        let secret = standard(json!({"kty": "oct", "k": "AAE="}));

        assert_eq!(rsa, json!({"kty": "RSA", "n": "__79", "e": "AQAB"}));
        assert_eq!(curve["x"], URL_SAFE_NO_PAD.encode([&[0], short].concat()));
        assert_eq!(curve["y"], URL_SAFE_NO_PAD.encode([200; 32]));
        assert_eq!(secret["k"], "AAE");
    }

    #[test]
    fn a_key_that_cannot_be_used_is_named_and_the_others_are_kept() {
        let set = json!({"keys": [
            {"kty": "oct", "kid": "good", "k": format!("{}=", URL_SAFE_NO_PAD.encode([7; 32]))},
            {"kty": "EC", "kid": "large", "crv": "P-521", "x": "AQ", "y": "AQ"},
            {"kty": "oct", "kid": "spoilt", "k": "not base64!"},
            {"kty": "RSA", "use": "enc"},
            {"kty": "oct", "kid": "short", "k": URL_SAFE_NO_PAD.encode([7; 31])},
        ]});
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("\u{feff}{set}\r\n")).unwrap();

        let keys = KeySource::File(file.path().into()).fetch().unwrap();

        assert_eq!((keys.usable.len(), keys.warnings.len()), (1, 3));
        assert!(keys.warnings[2].contains("short") && keys.warnings[2].contains("32 bytes"));
        assert!(keys.warnings[0].contains("large") && keys.warnings[0].contains("ES512"));
        assert!(keys.warnings[1].contains("spoilt") && keys.warnings[1].contains("Base64"));
    }
}
