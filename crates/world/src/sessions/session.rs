//! One client's session: whose it is, where it is, and what it has been answered.

use reprise_types::input::Origin;
use reprise_types::{Bytes, Identity, SessionId, Timestamp};
use serde::{Deserialize, Serialize};
use triomphe::Arc;
use xxhash_rust::xxh3::xxh3_64;

use super::Receipts;
use crate::fingerprint::Fingerprint;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Session {
    pub(crate) id: SessionId,
    pub(crate) identity: Identity,
    /// The number that it was opened with.
    pub(crate) nonce: u64,
    /// The highest attempt to connect so far.
    pub(crate) attachment: u64,
    pub(crate) presence: Presence,
    pub(crate) receipts: Receipts,
    /// What its latest connection signed in with, if the game takes accounts. A snapshot has these in a section.
    #[serde(skip)]
    pub(crate) account: Option<Arc<KeptAccount>>,
}

/// A packed `Option<Account>`, with its hash, which every call would otherwise work out again.
#[derive(Debug)]
pub(crate) struct KeptAccount {
    pub(super) packed: Bytes,
    hash: u64,
}

impl KeptAccount {
    /// It copies the bytes, which may be a small part of a large entry.
    pub(crate) fn new(packed: &[u8]) -> Arc<Self> {
        Arc::new(Self {
            packed: Bytes::copy_from_slice(packed),
            hash: xxh3_64(packed),
        })
    }
}

/// The stages of a session. An `Attach` leads from any of the first three to the first, and time leads on
/// from any but the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Presence {
    /// Its answers go to this connection.
    Attached(Origin),
    /// Its connection has broken, but to the game the player is still there.
    Awaited { until: Timestamp },
    /// The game has seen the player leave. Only the receipts remain.
    Absent { until: Timestamp },
    /// A restore or a loss has ended it, or under earlier revisions the game. It is kept only until the game has
    /// seen the player leave.
    Ended { at: Timestamp },
    /// The game has ended it, and has yet to see the player leave.
    Revoking { at: Timestamp },
    /// The game has ended it. It is kept so that a client which was offline is told not to open another.
    Revoked { until: Timestamp },
    /// An upgrade has added `connect` while the player was present, and that has yet to run for them. They are owed
    /// `disconnect`, so if their client is not back in time, the game sees them arrive and leave.
    Unannounced { until: Timestamp, stage: Leaving },
}

/// The stages of a session that is present and has no connection. Each is the [`Presence`] of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Leaving {
    Awaited,
    Ended,
    Revoking,
}

impl Presence {
    /// Whether the game has been told of the player's arrival, and not yet of their leaving.
    pub(crate) fn is_present(self) -> bool {
        !matches!(self, Self::Absent { .. } | Self::Revoked { .. })
    }

    pub(crate) fn is_unannounced(self) -> bool {
        matches!(self, Self::Unannounced { .. })
    }

    /// The same stage, for a session that `connect` has seen.
    pub(crate) fn announced(self) -> Self {
        let Self::Unannounced { until, stage } = self else {
            return self;
        };
        match stage {
            Leaving::Awaited => Self::Awaited { until },
            Leaving::Ended => Self::Ended { at: until },
            Leaving::Revoking => Self::Revoking { at: until },
        }
    }

    /// The same stage, for a session without a connection that `connect` has yet to see.
    pub(crate) fn unannounced(self) -> Self {
        let (until, stage) = match self {
            Self::Awaited { until } => (until, Leaving::Awaited),
            Self::Ended { at } => (at, Leaving::Ended),
            Self::Revoking { at } => (at, Leaving::Revoking),
            other => return other,
        };
        Self::Unannounced { until, stage }
    }

    /// Goes on to another stage, without forgetting that `connect` has yet to see the session.
    pub(crate) fn then(self, next: Self) -> Self {
        match self.is_unannounced() {
            true => next.unannounced(),
            false => next,
        }
    }

    pub(crate) fn has_ended(self) -> bool {
        matches!(self.announced(), Self::Ended { .. })
    }

    pub(crate) fn is_revoked(self) -> bool {
        matches!(
            self.announced(),
            Self::Revoking { .. } | Self::Revoked { .. }
        )
    }

    /// Whether its calls run.
    pub(crate) fn is_open(self) -> bool {
        matches!(self, Self::Attached(_) | Self::Awaited { .. })
    }

    pub(crate) fn connection(self) -> Option<Origin> {
        match self {
            Self::Attached(origin) => Some(origin),
            Self::Awaited { .. }
            | Self::Unannounced { .. }
            | Self::Absent { .. }
            | Self::Ended { .. }
            | Self::Revoking { .. }
            | Self::Revoked { .. } => None,
        }
    }
}

impl Session {
    /// All that is kept of it, once the game has ended it and has seen the player leave.
    pub(crate) fn revoked(self, until: Timestamp) -> Self {
        Self {
            presence: Presence::Revoked { until },
            receipts: Receipts::default(),
            account: None,
            ..self
        }
    }

    pub(crate) fn account(&self) -> Option<Bytes> {
        self.account.as_ref().map(|it| it.packed.clone())
    }

    pub(super) fn hash(&self) -> u128 {
        let (stage, words) = match self.presence {
            Presence::Attached(origin) => (0, [origin.node.0, origin.boot.0, origin.ticket]),
            Presence::Awaited { until } => (1, [until.0 as u64, 0, 0]),
            Presence::Absent { until } => (2, [until.0 as u64, 0, 0]),
            Presence::Ended { at } => (3, [at.0 as u64, 0, 0]),
            Presence::Revoking { at } => (4, [at.0 as u64, 0, 0]),
            Presence::Revoked { until } => (5, [until.0 as u64, 0, 0]),
            Presence::Unannounced { until, stage } => (6, [until.0 as u64, stage as u64, 0]),
        };
        let print = (Fingerprint::new().word(self.id.0).wide(self.identity.0))
            .word(self.nonce ^ self.account.as_ref().map_or(0, |it| it.hash))
            .word(self.attachment.rotate_left(8) ^ stage);
        let print = words.into_iter().fold(print, Fingerprint::word);
        self.receipts.describe(print).finish()
    }
}
