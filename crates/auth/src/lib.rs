//! Who someone is, and what they may ask for. `docs/operate/security.md` gives the rules.
//!
//! A [`token`] proves who its bearer is without any look-up. What an administrator may do is in the
//! directory, and is compared with each request's [`need`].

mod account;
mod forwarding;
mod keys;
mod need;
mod reader_tokens;
mod sealing;
mod token;

use std::sync::Arc;
use std::time::Duration;

use reprise_types::{Bytes, Error, Identity, NodeId, Timestamp};

pub use self::keys::{Checker, Keys, Seal, Signer};
pub use self::need::{Need, only_reads, revoked};
pub use self::reader_tokens::link_key;
pub use self::sealing::sealing_key;

/// What a node needs to issue tokens and to check them.
#[derive(Clone)]
pub struct Authenticator {
    /// Proves the node to its peers, and makes tokens. It is the same on every node but a confined reader, whose
    /// own only proves it.
    pub secret: [u8; 32],
    /// Whoever presents this is the owner of every world. A confined reader has none, and never looks here.
    pub admin_token: String,
    /// Another secret and admin token that are good too, while they are being rotated.
    pub also_accepted: Option<OtherSecrets>,
    /// Those of earlier rotations. They only open the secrets that a sleeping world or a backup may still have.
    pub former_sealing_keys: Vec<[u8; 32]>,
    /// Which players are let in.
    pub sign_in: SignIn,
}

/// The secrets that a cluster is about to use, or has just stopped using.
#[derive(Clone)]
pub struct OtherSecrets {
    /// What it signed is accepted, but it signs nothing.
    pub secret: [u8; 32],
    /// Whoever presents this is the owner too.
    pub admin_token: String,
    /// Whether these are the ones that it is about to use.
    pub is_newer: bool,
}

/// Which players a node lets in. It should be the same on every node.
#[derive(Clone)]
pub struct SignIn {
    /// Whether someone with no token is given an identity, and those who were given one may return.
    pub admits_guests: bool,
    /// Whoever vouches for the studio's own players.
    pub issuer: Option<Arc<dyn Issuer>>,
    /// How long such a player may go on reconnecting without showing the studio's token again.
    pub pass_lifetime: Duration,
    /// This differs between nodes.
    pub keys: Keys,
    /// This node's id, if it never votes. It then takes the tokens that are made for it alone.
    pub reader: Option<NodeId>,
}

impl Default for SignIn {
    fn default() -> Self {
        Self {
            admits_guests: true,
            issuer: None,
            pass_lifetime: Duration::from_hours(12),
            keys: Keys::None,
            reader: None,
        }
    }
}

/// Checks the studio's tokens. The shell provides it, since keys have to be fetched.
pub trait Issuer: Send + Sync {
    /// Who the token says its holder is, if it is genuine and in date at `now`. It must not block.
    fn verify(&self, token: &str, now: Timestamp) -> Result<Account, Error>;
}

/// One of the studio's players.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account {
    /// Who vouches for them.
    pub issuer: String,
    /// Which of its players they are.
    pub subject: String,
    /// The claims that the game may read, each as a name and a value.
    pub claims: Vec<(String, String)>,
    /// The worlds that they may enter, named as in a [`Grant`](reprise_directory::Grant).
    pub worlds: Vec<String>,
    /// Whether the issuer named none, so that those are the nodes' default for every player.
    pub has_default_worlds: bool,
}

/// Someone who has proven who they are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bearer {
    /// Who.
    pub identity: Identity,
    /// The token to present from now on, if it is not the one that they came with.
    pub new_token: Option<String>,
    /// The worlds that a player's token names.
    worlds: Vec<String>,
    /// Whether those are only the nodes' default. They then open no closed world.
    has_default_worlds: bool,
    /// A packed `Option<Account>`, if the studio has vouched for them.
    account: Option<Bytes>,
}

impl Bearer {
    /// Someone whose token names no worlds.
    pub fn new(identity: Identity) -> Self {
        Self {
            identity,
            new_token: None,
            account: None,
            worlds: vec!["*".to_owned()],
            has_default_worlds: false,
        }
    }

    /// Whether only the directory can say what they may do.
    pub fn is_revocable(&self) -> bool {
        self.identity.administrator_number().is_some()
    }
}
