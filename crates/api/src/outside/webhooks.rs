//! The ways in which providers sign their webhooks.
//!
//! A delivery is known only by what its signature covers. An id from another header could be changed
//! by whoever has seen a delivery, to have it run again.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hmac::{Hmac, KeyInit, Mac};
use reprise_types::Timestamp;
use reprise_types::outside::Payload;
use serde::Deserialize;
use sha2::Sha256;

/// How far a signed time may be from this node's, in seconds. Providers sign each retry anew.
const TOLERANCE_S: u64 = 300;

type Verdict<T = ()> = Result<T, String>;

pub(super) enum Scheme<'a> {
    /// Standard Webhooks, as Svix sends them.
    Standard,
    Stripe,
    /// HMAC-SHA256 of the body is in this header, in hexadecimal or Base64.
    Hmac(&'a str),
}

impl<'a> Scheme<'a> {
    pub(super) fn named(name: &'a str) -> Verdict<Self> {
        match (name, name.strip_prefix("hmac-sha256:")) {
            ("standard", _) => Ok(Self::Standard),
            ("stripe", _) => Ok(Self::Stripe),
            (_, Some(header)) if !header.is_empty() => Ok(Self::Hmac(header)),
            _ => Err(format!(
                "there is no scheme `{name:.64}`; use standard, stripe or hmac-sha256:HEADER"
            )),
        }
    }

    /// Returns what tells a genuine delivery from the provider's others.
    pub(super) fn verify(
        &self,
        secret: &str,
        payload: &Payload,
        now: Timestamp,
    ) -> Verdict<Vec<u8>> {
        let header = |name: &str| {
            payload
                .header(name)
                .ok_or_else(|| format!("the header `{name}` is missing"))
        };
        let body = &payload.body[..];
        match self {
            Self::Standard => {
                let part = |name| {
                    header(&format!("svix-{name}")).or_else(|_| header(&format!("webhook-{name}")))
                };
                let (id, time) = (part("id")?, part("timestamp")?);
                let key = BASE64.decode(secret.strip_prefix("whsec_").unwrap_or(secret));
                let key = key.map_err(|_| "this webhook's secret is not Base64")?;
                let signatures = part("signature")?
                    .split(' ')
                    .filter_map(|it| BASE64.decode(it.strip_prefix("v1,")?).ok());
                check(&key, &format!("{id}.{time}."), body, signatures)?;
                check_time(time, now).map(|()| id.into())
            }
            Self::Stripe => {
                #[derive(Deserialize)]
                struct Event {
                    id: String,
                }
                let parts = header("stripe-signature")?.split(',').map(str::trim);
                let time = parts
                    .clone()
                    .find_map(|it| it.strip_prefix("t="))
                    .unwrap_or_default();
                let signatures = parts.filter_map(|it| hex::decode(it.strip_prefix("v1=")?).ok());
                check(secret.as_bytes(), &format!("{time}."), body, signatures)?;
                check_time(time, now)?;
                // The rest of an event may differ between attempts.
                Ok(serde_json::from_slice(body)
                    .map_or_else(|_| body.into(), |it: Event| it.id.into()))
            }
            Self::Hmac(name) => {
                let text = header(name)?.trim_start_matches("sha256=");
                let signatures = hex::decode(text).into_iter().chain(BASE64.decode(text));
                check(secret.as_bytes(), "", body, signatures).map(|()| body.into())
            }
        }
    }
}

fn check(
    key: &[u8],
    prefix: &str,
    body: &[u8],
    mut signatures: impl Iterator<Item = Vec<u8>>,
) -> Verdict {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("a key may have any length");
    let mac = mac.chain_update(prefix).chain_update(body);
    match !key.is_empty() && signatures.any(|it| mac.clone().verify_slice(&it).is_ok()) {
        true => Ok(()),
        false => Err("the signature is wrong".into()),
    }
}

fn check_time(seconds: &str, now: Timestamp) -> Verdict {
    match seconds
        .parse()
        .is_ok_and(|it: i64| it.abs_diff(now.0 / 1_000_000) <= TOLERANCE_S)
    {
        true => Ok(()),
        false => Err(format!(
            "the signature's time is over {TOLERANCE_S} s from this node's"
        )),
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::outside::Header;

    use super::*;

    /// The signatures here were made with Python's `hmac`.
    fn verify(
        scheme: &str,
        secret: &str,
        headers: &[(&str, &str)],
        body: &'static str,
        now_s: i64,
    ) -> Verdict<Vec<u8>> {
        let headers = headers.iter().map(|it| Header {
            name: it.0.into(),
            value: it.1.into(),
        });
        let payload = Payload {
            headers: headers.collect(),
            body: body.into(),
        };
        Scheme::named(scheme)?.verify(secret, &payload, Timestamp(now_s * 1_000_000))
    }

    const BODY: &str = r#"{"id":"evt_1"}"#;

    #[test]
    fn each_scheme_takes_only_what_was_signed_with_the_secret() {
        let stripe = [(
            "Stripe-Signature",
            "t=1000,v1=00,v1=d6755306e5daf2e367adb192183dd56cf68f69e2316814a6bed47e2a7f706231",
        )];
        let standard = [
            ("webhook-id", "msg_1"),
            ("webhook-timestamp", "1000"),
            (
                "webhook-signature",
                "v1,DdMwPTMqYjNwf59El7gSZA6gL7PAfDARrWO4MWGDvFA=",
            ),
        ];
        let plain = [(
            "x-signature",
            "sha256=f934cd2eb200afef8d1269724601549d161328031116905cf7e429ede0fac762",
        )];
        for (scheme, secret, headers, id) in [
            ("stripe", "hush", &stripe[..], "evt_1"),
            ("standard", "whsec_aHVzaA==", &standard, "msg_1"),
            ("hmac-sha256:X-Signature", "hush", &plain, BODY),
        ] {
            assert_eq!(verify(scheme, secret, headers, BODY, 1200), Ok(id.into()));
            assert!(verify(scheme, secret, headers, r#"{"id":"evt_2"}"#, 1200).is_err());
            assert!(verify(scheme, "b3RoZXI=", headers, BODY, 1200).is_err());
            assert!(verify(scheme, secret, &[], BODY, 1200).is_err());
            assert_eq!(
                verify(scheme, secret, headers, BODY, 1400).is_ok(),
                id == BODY
            );
        }
    }
}
