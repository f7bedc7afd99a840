//! How a node makes and checks the cluster's own tokens.
//!
//! A keyed hash is cheap, but whoever can check one can make one. So a token also has a signature, which is
//! for the confined readers: they are given neither the secret nor the owner's token.

use std::sync::Arc;

use reprise_types::Identity;

use crate::Authenticator;

/// The length of a keyed hash, in hexadecimal digits.
const HASH_DIGITS: usize = 2 * blake3::OUT_LEN;

/// What a node has for signatures. The shell provides the cryptography.
#[derive(Clone, Default)]
pub enum Keys {
    /// Its tokens have only a keyed hash, as those of earlier releases do.
    #[default]
    None,
    /// It has the cluster's secret, and signs.
    Signing(Arc<dyn Signer>),
    /// It is a confined reader, and can only check.
    Confined(Arc<dyn Checker>),
}

/// Has the private key that follows from the cluster's secret.
pub trait Signer: Send + Sync {
    /// In hexadecimal digits. The same claim always gets the same.
    fn sign(&self, claim: &str) -> String;
}

/// Has the public keys, and hashes of the owner's tokens.
pub trait Checker: Send + Sync {
    /// Whether this is the owner's token.
    fn is_owners(&self, token: &str) -> bool;
    /// How the signature stands, if it is genuine.
    fn verify(&self, claim: &str, signature: &str) -> Option<Seal>;
}

/// How a genuine token stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seal {
    /// It is what would be issued now, or after the next step of a rotation.
    Present,
    /// It is of the older secret of a rotation, or lacks a signature.
    Dated,
}

impl crate::OtherSecrets {
    /// What a node that is a step ahead has sealed must not be traded back for what will soon be refused.
    pub(crate) fn seal(&self) -> Seal {
        if self.is_newer {
            Seal::Present
        } else {
            Seal::Dated
        }
    }
}

impl Keys {
    /// The token for a claim, unless this is a confined reader.
    pub(super) fn seal(&self, secret: &[u8; 32], claim: &str) -> Option<String> {
        let signature = match self {
            Self::None => String::new(),
            Self::Signing(signer) => signer.sign(claim),
            Self::Confined(_) => return None,
        };
        let hash = keyed_hash(secret, claim, &signature);
        Some(format!("{claim}.{signature}{hash}"))
    }
}

impl Authenticator {
    /// Whether this is a reader that has been given only its own secrets.
    pub fn is_confined(&self) -> bool {
        matches!(self.sign_in.keys, Keys::Confined(_))
    }

    pub(super) fn is_owners(&self, token: &str) -> bool {
        if let Keys::Confined(checker) = &self.sign_in.keys {
            return checker.is_owners(token);
        }
        self.secret_of_owner(token).is_some()
    }

    /// The present one, and any other of a rotation.
    pub(super) fn secrets(&self) -> impl Iterator<Item = &[u8; 32]> {
        let other = self.also_accepted.as_ref().map(|it| &it.secret);
        [&self.secret].into_iter().chain(other)
    }

    /// The secret that goes with this token, if it is the owner's.
    fn secret_of_owner(&self, token: &str) -> Option<&[u8; 32]> {
        // Hashes compare in constant time, and strings do not.
        let is_it = |known: &str| blake3::hash(token.as_bytes()) == blake3::hash(known.as_bytes());
        let other = self.also_accepted.as_ref();
        (is_it(&self.admin_token).then_some(&self.secret)).or_else(|| {
            other
                .filter(|it| is_it(&it.admin_token))
                .map(|it| &it.secret)
        })
    }

    /// Whose token this is, and which secret it goes with, if it is an administrator's and this node has the secret.
    pub(super) fn administrator_and_secret(&self, token: &str) -> Option<(Identity, &[u8; 32])> {
        if self.is_confined() {
            return None;
        }
        if let Some(secret) = self.secret_of_owner(token) {
            return Some((Identity::OWNER, secret));
        }
        let (claim, signature, hash) = split(token)?;
        let secret = (self.secrets()).find(|it| keyed_hash(it, claim, signature) == hash);
        Identity::parse(claim)
            .filter(|it| it.is_owner())
            .zip(secret)
    }

    /// What a token claims, if this node can tell that the cluster issued it.
    pub(super) fn unseal<'a>(&self, token: &'a str) -> Option<(&'a str, Seal)> {
        let (claim, signature, hash) = split(token)?;
        let is_of = |secret| hash == keyed_hash(secret, claim, signature);
        let seal = match &self.sign_in.keys {
            Keys::Confined(checker) => checker.verify(claim, signature)?,
            Keys::Signing(_) if signature.is_empty() && is_of(&self.secret) => Seal::Dated,
            _ if is_of(&self.secret) => Seal::Present,
            _ => self
                .also_accepted
                .as_ref()
                .filter(|it| is_of(&it.secret))?
                .seal(),
        };
        Some((claim, seal))
    }
}

/// Whether only a node with the secret could tell if this is genuine.
pub(super) fn lacks_signature(token: &str) -> bool {
    split(token).is_some_and(|(_, signature, _)| signature.is_empty())
}

fn split(token: &str) -> Option<(&str, &str, blake3::Hash)> {
    let (claim, rest) = token.split_once('.')?;
    let (signature, hash) = rest.split_at_checked(rest.len().checked_sub(HASH_DIGITS)?)?;
    Some((claim, signature, blake3::Hash::from_hex(hash).ok()?))
}

/// No claim has a dot, so no part of one can be passed off as a signature.
fn keyed_hash(secret: &[u8; 32], claim: &str, signature: &str) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_keyed(secret);
    hasher.update(b"token").update(claim.as_bytes());
    if !signature.is_empty() {
        hasher.update(b".").update(signature.as_bytes());
    }
    hasher.finalize()
}
