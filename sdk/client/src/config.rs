//! What a client is told before it starts.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::Expected;

/// Where a world is served, and who is asking.
#[derive(Clone, Debug)]
pub struct Config {
    /// The URLs of one or more nodes. The first connection goes to one of them at random.
    pub nodes: Vec<String>,
    /// Whether to use the other nodes that they name, too.
    pub discover: bool,
    /// An admin token, a player's, or the studio's JWT. If it is missing or empty, the client is a new guest.
    pub token: Option<String>,
    /// Where to get another token, when the one that has been in use is refused.
    pub refresh_token: Option<TokenSource>,
    /// A PEM file of the authorities that may vouch for an `https` node, in place of the system's.
    pub authority: Option<PathBuf>,
    /// How long a node may be silent.
    pub patience: Patience,
    /// What generated bindings need the world to have. They set it themselves.
    pub expected: Expected,
}

impl Config {
    /// A guest that starts from these nodes.
    pub fn new(nodes: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            nodes: nodes.into_iter().map(Into::into).collect(),
            discover: true,
            token: None,
            refresh_token: None,
            authority: None,
            patience: Patience::default(),
            expected: Expected::default(),
        }
    }

    /// Signs in with a token.
    pub fn token(mut self, token: impl Into<String>) -> Self {
        self.token = Some(token.into());
        self
    }

    /// Lets a session outlive its pass. `newest` runs on the client's task and must not block, so it should
    /// return a token that the game keeps fresh.
    pub fn refresh_token(mut self, newest: impl Fn() -> String + Send + Sync + 'static) -> Self {
        self.refresh_token = Some(TokenSource(Arc::new(newest)));
        self
    }
}

/// See [`Config::refresh_token`].
#[derive(Clone)]
pub struct TokenSource(pub(crate) Arc<dyn Fn() -> String + Send + Sync>);

impl fmt::Debug for TokenSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TokenSource")
    }
}

/// How long a node may be silent. The client stretches these while every node seems slow.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// While an answer is owed, the silence after which the client pings.
    pub ping_after: Duration,
    /// While an answer is owed, the further silence after which it tries another node.
    pub leave_after: Duration,
    /// Takes the place of each of those while nothing is owed.
    pub idle: Duration,
}

impl Default for Patience {
    fn default() -> Self {
        Self {
            ping_after: Duration::from_millis(80),
            leave_after: Duration::from_millis(120),
            idle: Duration::from_secs(1),
        }
    }
}
