//! How a node that passes a request on proves whose it is, so that limits apply to the client's address and not its own.

use crate::Authenticator;

impl Authenticator {
    /// The proof that a node of this cluster vouches for a client's address.
    pub fn vouch_for(&self, address: &str) -> String {
        proof(&self.secret, address).to_string()
    }

    /// Whether a node made this proof for this address. A confined reader cannot make one.
    pub fn is_vouched_for(&self, address: &str, shown: &[u8]) -> bool {
        blake3::Hash::from_hex(shown)
            .is_ok_and(|shown| self.secrets().any(|it| proof(it, address) == shown))
    }
}

fn proof(secret: &[u8; 32], address: &str) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_keyed(secret);
    hasher.update(b"forwarded").update(address.as_bytes());
    hasher.finalize()
}
