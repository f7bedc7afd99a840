//! Who someone is, and what they may ask for. `docs/SECURITY.md` gives the rules.
//!
//! A [`token`] proves who its bearer is without any look-up. What an administrator may do is in the
//! directory, and is compared with each request's [`need`].

mod keys;
mod need;
mod token;

use std::sync::Arc;
use std::time::Duration;

use reprise_types::{Error, Identity};

pub use self::keys::{Checker, Keys, Seal, Signer};
pub use self::need::{Need, only_reads, revoked};

/// Which players a node lets in. It should be the same on every node.
#[derive(Clone)]
pub struct SignIn {
    /// Whether someone with no token is given an identity, and those who were given one may return.
    pub admits_guests: bool,
    /// Whoever vouches for the studio's own players.
    pub issuer: Option<Arc<dyn Issuer>>,
    /// How long such a player may go on reconnecting without showing the studio's token again.
    pub pass_lifetime: Duration,
    /// This alone differs between nodes.
    pub keys: Keys,
}

impl Default for SignIn {
    fn default() -> Self {
        Self {
            admits_guests: true,
            issuer: None,
            pass_lifetime: Duration::from_hours(12),
            keys: Keys::None,
        }
    }
}

/// Checks the studio's tokens. The shell provides it, since keys have to be fetched.
pub trait Issuer: Send + Sync {
    /// Who the token says its holder is, if it is genuine and in date. It must not block.
    fn verify(&self, token: &str) -> Result<Account, Error>;
}

/// One of the studio's players.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account {
    /// Who vouches for them.
    pub issuer: String,
    /// Which of its players they are.
    pub subject: String,
    /// The worlds that they may enter, named as in a [`Grant`](reprise_directory::Grant).
    pub worlds: Vec<String>,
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
}

impl Bearer {
    /// Someone whose token names no worlds.
    pub fn new(identity: Identity) -> Self {
        Self {
            identity,
            new_token: None,
            worlds: vec!["*".to_owned()],
        }
    }

    /// Whether only the directory can say what they may do.
    pub fn is_revocable(&self) -> bool {
        self.identity.administrator_number().is_some()
    }
}
