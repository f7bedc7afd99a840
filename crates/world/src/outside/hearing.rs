//! What a world has heard from the others. A restore reads this to find states that agree.
//!
//! **Whatever depends on another history has heard from it.** A state that has heard a position of one is consistent
//! only with that history's states from there on.

use std::collections::BTreeMap;

use reprise_types::{Position, Timestamp, WorldId};
use serde::{Deserialize, Serialize};

use super::Outside;
use crate::limits::MAX_CORRESPONDENTS;

/// What a world hears from a history by binding a message to it: that it exists.
pub const BIRTH: Position = Position(1);
/// What a world hears from a history by reading its final receipts, or by giving up on it: its last position,
/// wherever that is.
pub const END: Position = Position(u64::MAX);

/// Another world's history, on which this world's state depends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correspondent {
    /// That world's name.
    pub name: String,
    /// This state is consistent with that history only from this position on.
    pub position: Position,
    /// When it was last heard from.
    pub heard_at: Timestamp,
    /// How many of its messages have committed here.
    pub received: u64,
    /// How many of this world's messages are known to have committed there.
    pub delivered: u64,
}

/// What some inputs have heard from one history, whatever the world had heard before them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dealing {
    /// That world's name.
    pub name: String,
    /// The highest of its positions that they depend on.
    pub position: Position,
}

/// By the nonces of their histories.
pub type Dealings = BTreeMap<u64, Dealing>;

impl Outside {
    /// The histories that this one has heard from, by their nonces.
    pub fn correspondents(&self) -> impl Iterator<Item = (&u64, &Correspondent)> {
        self.correspondents.iter()
    }

    /// One of them.
    pub fn correspondent(&self, nonce: u64) -> Option<&Correspondent> {
        self.correspondents.get(&nonce)
    }

    /// Whether it has heard from so many that it may have dropped the quietest.
    pub fn may_have_forgotten_peers(&self) -> bool {
        self.correspondents.may_have_evicted(MAX_CORRESPONDENTS)
    }

    /// The highest id among the worlds of its own cluster that it has heard from since revision 8.
    pub fn newest_heard(&self) -> WorldId {
        self.lineage.newest_heard
    }

    /// Adds what one input has brought from a history.
    pub(crate) fn hear(&mut self, nonce: u64, mut news: Correspondent) {
        if let Some(earlier) = self.correspondent(nonce) {
            news.position = news.position.max(earlier.position);
            news.received += earlier.received;
            news.delivered += earlier.delivered;
        }
        self.correspondents.insert(nonce, news);
        self.correspondents
            .evict(MAX_CORRESPONDENTS, |it| it.heard_at);
    }
}
