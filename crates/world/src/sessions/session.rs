//! One client's session: whose it is, where it is, and what it has been answered.

use reprise_types::input::Origin;
use reprise_types::{Identity, SessionId, Timestamp};
use serde::{Deserialize, Serialize};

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
}

/// The stages of a session. An `Attach` leads from any but the last to the first, and time leads on
/// from any but the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Presence {
    /// Its answers go to this connection.
    Attached(Origin),
    /// Its connection has broken, but to the game the player is still there.
    Awaited { until: Timestamp },
    /// The game has seen the player leave. Only the receipts remain.
    Absent { until: Timestamp },
    /// The game or a restore has ended it. It is kept only until the game has seen the player leave.
    Ended { at: Timestamp },
}

impl Presence {
    /// Whether the game has been told of the player's arrival, and not yet of their leaving.
    pub(crate) fn is_present(self) -> bool {
        !matches!(self, Self::Absent { .. })
    }

    pub(crate) fn has_ended(self) -> bool {
        matches!(self, Self::Ended { .. })
    }

    /// Whether its calls run.
    pub(crate) fn is_open(self) -> bool {
        matches!(self, Self::Attached(_) | Self::Awaited { .. })
    }

    pub(crate) fn connection(self) -> Option<Origin> {
        match self {
            Self::Attached(origin) => Some(origin),
            Self::Awaited { .. } | Self::Absent { .. } | Self::Ended { .. } => None,
        }
    }
}

impl Session {
    pub(super) fn hash(&self) -> u128 {
        let (stage, words) = match self.presence {
            Presence::Attached(origin) => (0, [origin.node.0, origin.boot.0, origin.ticket]),
            Presence::Awaited { until } => (1, [until.0 as u64, 0, 0]),
            Presence::Absent { until } => (2, [until.0 as u64, 0, 0]),
            Presence::Ended { at } => (3, [at.0 as u64, 0, 0]),
        };
        let print = (Fingerprint::new().word(self.id.0).wide(self.identity.0))
            .word(self.nonce)
            .word(self.attachment.rotate_left(8) ^ stage);
        let print = words.into_iter().fold(print, Fingerprint::word);
        self.receipts.describe(print).finish()
    }
}
