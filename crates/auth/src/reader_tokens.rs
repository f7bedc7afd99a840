//! An administrator's token for one reader, which is worth nothing on any other node.
//!
//! A reader may have been broken into, so tools show it one of these in place of the administrator's own. It is
//! `IDENTITY.reader-HASH`, keyed by the reader's own key, so whoever can forge one already has that reader.

use reprise_types::{Identity, NodeId};

use crate::Authenticator;

const MARK: &str = ".reader-";

/// All that a confined reader has of the cluster's secret. It and its peers prove this to each other.
pub fn link_key(secret: &[u8; 32], reader: NodeId) -> [u8; 32] {
    blake3::keyed_hash(secret, format!("link of reader {reader}").as_bytes()).into()
}

impl Authenticator {
    /// What the holder of an administrator's token may show a reader. It follows from the same secret as that
    /// token, so a rotation ends both. A confined reader makes none.
    pub fn token_for_reader(&self, token: &str, reader: NodeId) -> Option<String> {
        let (identity, secret) = self.administrator_and_secret(token)?;
        let hash = keyed_hash(&link_key(secret, reader), identity);
        Some(format!("{identity}{MARK}{hash}"))
    }

    /// Whose token this is, if it is one for this very node.
    pub(crate) fn holder_of_reader_token(&self, token: &str) -> Option<Identity> {
        let (identity, hash) = token.split_once(MARK)?;
        let identity = Identity::parse(identity).filter(|it| it.is_owner())?;
        let (hash, reader) = (blake3::Hash::from_hex(hash).ok()?, self.sign_in.reader?);
        let own_key = |secret: &[u8; 32]| match self.is_confined() {
            true => *secret,
            false => link_key(secret, reader),
        };
        let is_genuine = (self.secrets()).any(|it| keyed_hash(&own_key(it), identity) == hash);
        is_genuine.then_some(identity)
    }
}

fn keyed_hash(link_key: &[u8; 32], identity: Identity) -> blake3::Hash {
    blake3::keyed_hash(link_key, format!("reader token of {identity}").as_bytes())
}
