//! Who a bearer token says its holder is.
//!
//! A player's token is their identity and a keyed hash of it, so any node can check one without
//! looking anything up.

use reprise_types::{Error, ErrorCode, Identity};

use crate::Config;

/// Makes a guest's identity and token from a random number.
pub(crate) fn issue(config: &Config, random: u128) -> (Identity, String) {
    // The low numbers are the world's and the owner's.
    let identity = Identity(random | 1 << 127);
    (
        identity,
        format!("{identity}.{}", signature(config, identity)),
    )
}

pub(crate) fn identify(config: &Config, token: &str) -> Result<Identity, Error> {
    // Hashes compare in constant time, and strings do not.
    if blake3::hash(token.as_bytes()) == blake3::hash(config.admin_token.as_bytes()) {
        return Ok(Identity::OWNER);
    }
    let player = token.split_once('.').and_then(|(identity, signed)| {
        let identity = Identity::parse(identity)?;
        let signed = blake3::Hash::from_hex(signed).ok()?;
        (signed == signature(config, identity)).then_some(identity)
    });
    player
        .ok_or_else(|| ErrorCode::Unauthenticated.because("this cluster did not issue that token"))
}

fn signature(config: &Config, identity: Identity) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_keyed(&config.secret);
    hasher
        .update(b"player token")
        .update(&identity.0.to_be_bytes())
        .finalize()
}
