//! What follows from the cluster's secret: the key that signs tokens, and the secrets of a confined reader.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use reprise_auth::{Checker, Keys, OtherSecrets, Seal, Signer, link_key};
use reprise_node::Member;
use reprise_types::ClusterId;
use serde::{Deserialize, Serialize};

use crate::Secrets;
use crate::settings::replace_privately;

/// What a node is started with.
pub struct NodeSecrets {
    /// The cluster that they belong to.
    pub cluster: ClusterId,
    /// See [`Authenticator::secret`](reprise_auth::Authenticator::secret).
    pub secret: [u8; 32],
    /// The owner's token. A confined reader's is empty.
    pub token: String,
    /// Those of a rotation.
    pub also_accepted: Option<OtherSecrets>,
    /// See [`Authenticator::former_sealing_keys`](reprise_auth::Authenticator::former_sealing_keys).
    pub former_sealing_keys: Vec<[u8; 32]>,
    /// For tokens' signatures.
    pub keys: Keys,
    /// Whose they are, if they are a confined reader's.
    pub reader: Option<Member>,
}

/// All that a confined reader is given. It can make no token with them, and pose as no other node.
#[derive(Serialize, Deserialize)]
pub struct ReaderSecrets {
    #[serde(with = "hex")]
    cluster: [u8; 8],
    reader: Member,
    present: Share,
    also_accepted: Option<Share>,
}

/// A reader's part of one secret and one owner's token.
#[derive(Serialize, Deserialize)]
struct Share {
    #[serde(with = "hex")]
    link_key: [u8; 32],
    #[serde(with = "hex")]
    public_key: Vec<u8>,
    #[serde(with = "hex")]
    token_hash: [u8; 32],
}

struct SigningKey(Ed25519KeyPair);

impl NodeSecrets {
    /// Reads either the cluster's [`Secrets`] or a reader's.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || {
            let json = crate::settings::read_json(path)?;
            anyhow::Ok(match json.get("reader") {
                Some(_) => Self::of_reader(serde_json::from_value(json)?),
                None => Self::whole(serde_json::from_value(json)?),
            })
        };
        read().with_context(|| format!("cannot read the secrets in {}", path.display()))
    }

    fn whole(secrets: Secrets) -> Self {
        Self {
            cluster: secrets.cluster(),
            secret: secrets.secret,
            also_accepted: secrets.also_accepted(),
            former_sealing_keys: secrets.former_sealing_keys(),
            keys: Keys::Signing(Arc::new(SigningKey::of(&secrets.secret))),
            token: secrets.token,
            reader: None,
        }
    }

    fn of_reader(secrets: ReaderSecrets) -> Self {
        Self {
            cluster: ClusterId(u64::from_be_bytes(secrets.cluster)),
            secret: secrets.present.link_key,
            token: String::new(),
            also_accepted: secrets.also_accepted.as_ref().map(|it| OtherSecrets {
                secret: it.link_key,
                is_newer: false,
                admin_token: String::new(),
            }),
            former_sealing_keys: Vec::new(),
            reader: Some(secrets.reader.clone()),
            keys: Keys::Confined(Arc::new(secrets)),
        }
    }
}

impl ReaderSecrets {
    /// Those of a node that the directory lists as a reader.
    pub fn new(secrets: &Secrets, reader: Member) -> Self {
        let share = |secret: &[u8; 32], token: &str| Share {
            link_key: link_key(secret, reader.id),
            public_key: SigningKey::of(secret).0.public_key().as_ref().to_vec(),
            token_hash: blake3::hash(token.as_bytes()).into(),
        };
        Self {
            cluster: secrets.cluster().0.to_be_bytes(),
            present: share(&secrets.secret, &secrets.token),
            also_accepted: (secrets.also_accepted()).map(|it| share(&it.secret, &it.admin_token)),
            reader,
        }
    }

    /// Writes them to a file that only its owner can read. It may replace only another reader's.
    pub fn write(&self, path: &Path) -> Result<()> {
        let is_free = !path.exists() || NodeSecrets::read(path).is_ok_and(|it| it.reader.is_some());
        anyhow::ensure!(is_free, "{} holds something else", path.display());
        replace_privately(path, self)
    }
}

impl Checker for ReaderSecrets {
    fn is_owners(&self, token: &str) -> bool {
        let mut shares = [&self.present].into_iter().chain(&self.also_accepted);
        shares.any(|it| blake3::hash(token.as_bytes()) == it.token_hash)
    }

    fn verify(&self, claim: &str, signature: &str) -> Option<Seal> {
        let signature = hex::decode(signature).ok()?;
        let is_by = |share: &Share| {
            let key = UnparsedPublicKey::new(&ED25519, &share.public_key);
            key.verify(claim.as_bytes(), &signature).is_ok()
        };
        match is_by(&self.present) {
            true => Some(Seal::Present),
            false => is_by(self.also_accepted.as_ref()?).then_some(Seal::Dated),
        }
    }
}

impl SigningKey {
    fn of(secret: &[u8; 32]) -> Self {
        let seed = blake3::derive_key("reprise token signatures 1", secret);
        Self(Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed"))
    }
}

impl Signer for SigningKey {
    fn sign(&self, claim: &str) -> String {
        hex::encode(self.0.sign(claim.as_bytes()))
    }
}
