//! What a client is told before it starts.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use reprise_types::Error;

use crate::Expected;

/// Where a world is served, and who is asking.
#[derive(Clone, Debug)]
pub struct Config {
    /// The URLs of one or more nodes. The first connection goes to one of them at random.
    pub nodes: Vec<String>,
    /// Whether to use the other nodes that they name, too.
    pub discover: bool,
    /// Whether to ask a node to compress its updates.
    pub compress: bool,
    /// Whether to ask for the world's time with each update, which [`Clock::updated_at`](crate::Clock::updated_at)
    /// gives. Turn it on to interpolate. It is off because it takes 2 to 4 bytes of each update:
    /// see `journal/decisions/world-clock.md`.
    pub timestamps: bool,
    /// An admin token, a player's, or the studio's JWT. If it is missing or empty, the client is a new guest.
    pub token: Option<String>,
    /// Where to get another token, when the one that has been in use is refused.
    pub refresh_token: Option<TokenSource>,
    /// A PEM file of the authorities that may vouch for an `https` node, in place of the system's.
    pub authority: Option<PathBuf>,
    /// How long a node may be silent.
    pub patience: Patience,
    /// Live queries that `Client::connect` loads before it returns, which takes a round trip less than subscribing afterwards.
    pub view: Vec<String>,
    /// Hears that the player has to wait for room, before there is a `Client` to listen to.
    pub on_waiting: Option<WaitingListener>,
    /// What generated bindings need the world to have. They set it themselves.
    pub expected: Expected,
}

impl Config {
    /// A guest that starts from these nodes.
    pub fn new(nodes: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            nodes: nodes.into_iter().map(Into::into).collect(),
            discover: true,
            compress: true,
            timestamps: false,
            token: None,
            refresh_token: None,
            authority: None,
            patience: Patience::default(),
            view: Vec::new(),
            on_waiting: None,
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

    /// Enters with these live queries in the view.
    pub fn view(mut self, queries: impl IntoIterator<Item = impl Into<String>>) -> Self {
        self.view = queries.into_iter().map(Into::into).collect();
        self
    }

    /// Calls back whenever a node has no room for the player, with how soon the client will ask again.
    /// `Client::connect` then goes on for as long as the nodes keep saying so.
    pub fn on_waiting(mut self, show: impl Fn(&Error, Duration) + Send + Sync + 'static) -> Self {
        self.on_waiting = Some(WaitingListener(Arc::new(show)));
        self
    }
}

/// See [`Config::on_waiting`].
#[derive(Clone)]
pub struct WaitingListener(pub Arc<ShowWaiting>);

type ShowWaiting = dyn Fn(&Error, Duration) + Send + Sync;

impl fmt::Debug for WaitingListener {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("WaitingListener")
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

/// How long a node may be silent. The client adds its round trip and a half to the first two, and stretches
/// them after a false alarm.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// While an answer is owed, the silence after which the client pings.
    pub ping_after: Duration,
    /// The further silence after which it asks another node, and leaves if that has lost this one too.
    pub leave_after: Duration,
    /// Takes the place of the first while nothing is owed.
    pub idle: Duration,
}

impl Default for Patience {
    fn default() -> Self {
        Self {
            ping_after: Duration::from_millis(80),
            leave_after: Duration::from_millis(120),
            idle: Duration::from_millis(700),
        }
    }
}
