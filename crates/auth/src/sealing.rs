//! Sealing a world's secrets, so that no log, snapshot or archive holds one in the clear.
//!
//! A seal names its world and its secret. So a fork, or another tenant who has read the archive,
//! cannot have it opened.

use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};

use crate::{Authenticator, Seal};

const NONCE_BYTES: usize = 24;

/// The key that seals worlds' secrets while a cluster has this secret. It says nothing of that secret.
pub fn sealing_key(secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("reprise world secrets 1", secret)
}

fn cipher(key: [u8; 32]) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new(&key.into())
}

impl Authenticator {
    /// A key for one purpose, which says nothing of the secret.
    pub fn derive_key(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.secret)
    }

    /// The nonce follows from what is sealed, so a request that is repeated is the same request.
    pub fn seal_secret(&self, world: &str, name: &str, value: &str) -> Vec<u8> {
        let label = format!("{world}/{name}");
        let key = self.derive_key("reprise world secret nonces 1");
        let hash = blake3::keyed_hash(&key, &reprise_types::wire::encode(&(&label, value)));
        let nonce: [u8; NONCE_BYTES] = *hash.as_bytes().first_chunk().expect("a hash is 32 bytes");

        let payload = Payload {
            msg: value.as_bytes(),
            aad: label.as_bytes(),
        };
        let sealed = cipher(sealing_key(&self.secret)).encrypt(&nonce.into(), payload);
        [&nonce[..], &sealed.expect("a secret is short")].concat()
    }

    /// The secret, if this cluster sealed it for this world and name.
    pub fn open_secret(&self, world: &str, name: &str, sealed: &[u8]) -> Option<(String, Seal)> {
        let (nonce, msg) = sealed.split_first_chunk::<NONCE_BYTES>()?;
        let label = format!("{world}/{name}");
        let open = |key, seal| {
            let opened = cipher(key).decrypt(
                &(*nonce).into(),
                Payload {
                    msg,
                    aad: label.as_bytes(),
                },
            );
            Some((String::from_utf8(opened.ok()?).ok()?, seal))
        };
        let other = self.also_accepted.as_ref();
        open(sealing_key(&self.secret), Seal::Present)
            .or_else(|| open(sealing_key(&other?.secret), other?.seal()))
            .or_else(|| {
                self.former_sealing_keys
                    .iter()
                    .find_map(|&key| open(key, Seal::Dated))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OtherSecrets;

    fn cluster(secret: u8, other: Option<u8>) -> Authenticator {
        Authenticator {
            secret: [secret; 32],
            admin_token: String::new(),
            also_accepted: other.map(|it| OtherSecrets {
                secret: [it; 32],
                is_newer: false,
                admin_token: String::new(),
            }),
            former_sealing_keys: Vec::new(),
            sign_in: Default::default(),
        }
    }

    #[test]
    fn a_secret_opens_only_for_its_cluster_world_and_name() {
        let sealed = cluster(1, None).seal_secret("ember", "pay", "hush");
        let open = |auth: Authenticator, world, name| auth.open_secret(world, name, &sealed);

        assert_eq!(
            open(cluster(1, None), "ember", "pay"),
            Some(("hush".into(), Seal::Present))
        );
        assert_eq!(
            open(cluster(2, Some(1)), "ember", "pay"),
            Some(("hush".into(), Seal::Dated))
        );
        assert_eq!(open(cluster(2, None), "ember", "pay"), None);
        assert_eq!(open(cluster(1, None), "ember-fork", "pay"), None);
        assert_eq!(open(cluster(1, None), "ember", "other"), None);
    }
}
