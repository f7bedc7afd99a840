//! What the node has yet to send the archive on behalf of its copies, past and present.
//!
//! Copies add to it, and the replicator's one sender empties it.

use std::collections::BTreeMap;
use std::sync::Arc;

use reprise_archive::{Destination, Stretch};
use reprise_types::WorldId;

use super::backlog::Share;

/// A segment that is on its way out of a copy's log.
pub(crate) type Segment = Arc<(Destination, Stretch)>;

#[derive(Default)]
pub(crate) struct Spools {
    /// Whether those that earlier processes left are among them yet.
    pub is_listed: bool,
    pub waiting: BTreeMap<WorldId, Unsent>,
    /// How often anything has been added.
    pub additions: u64,
    /// The worlds that have lost spooled entries, until their copies have counted that.
    pub losses: BTreeMap<WorldId, u64>,
}

/// One world's.
#[derive(Default)]
pub(crate) struct Unsent {
    /// The count of additions at its last one. A job that began before that has not seen it all.
    pub last_addition: u64,
    /// What the disk had no room for, which counts against the backlog.
    pub in_memory: Vec<(Segment, Share)>,
    /// Why the last try at sending it failed.
    pub problem: Option<String>,
}

impl Spools {
    /// Notes that there is more to send for a world.
    pub(crate) fn add(&mut self, world: WorldId) -> &mut Unsent {
        self.additions += 1;
        let unsent = self.waiting.entry(world).or_default();
        unsent.last_addition = self.additions;
        unsent
    }

    /// Whether the archive may lack something of a world that only waits to be sent.
    pub(crate) fn may_have(&self, world: WorldId) -> bool {
        !self.is_listed || self.waiting.contains_key(&world)
    }

    pub(crate) fn problem(&self, world: WorldId) -> Option<&str> {
        self.waiting.get(&world)?.problem.as_deref()
    }
}
