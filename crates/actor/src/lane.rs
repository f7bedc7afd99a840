//! What a view actor and its gateways say to each other about lanes.
//!
//! Each connection's view is followed in one *lane*. The prompt lane follows every batch of changes as it
//! comes. The others take costly watchers, and follow many batches at once in *rounds*.

use reprise_query::FeedId;
use reprise_types::{Bytes, Error};

use crate::{Dated, Ticket};

/// One of a view actor's lanes. Each numbers its feeds by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LaneId(pub u8);

impl LaneId {
    /// Where every connection starts.
    pub const PROMPT: Self = Self(0);
}

/// A view that has left its lane goes on in another.
pub struct LaneChange {
    /// The connection.
    pub ticket: Ticket,
    /// The new lane.
    pub lane: LaneId,
    /// Where that stands.
    pub at: Dated,
    /// In the order of their old ids. They may include some that the gateway had already released.
    pub feeds: Result<Vec<MovedFeed>, Error>,
}

/// One hold on a feed, in the old lane and in the new.
pub struct MovedFeed {
    /// Its id in the old lane.
    pub old: FeedId,
    /// Its id in the new one.
    pub new: FeedId,
    /// What happened to it between the positions of the two.
    pub operations: Bytes,
}
