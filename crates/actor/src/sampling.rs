//! What a gateway and its view actor say about the queries that have `EVERY`.

use reprise_limits::Principal;
use reprise_query::{Digests, LiveQuery};
use reprise_types::{Bytes, Error, Position};

use crate::{CatalogVersion, GatewayId};

/// The queries of one gateway that are due, and of about one size. It has one round of each size out for a world at a time.
#[allow(missing_docs)]
pub struct SampleRound {
    pub gateway: GatewayId,
    /// No other round of that gateway has it.
    pub number: u64,
    pub catalog_version: CatalogVersion,
    /// A run that needs more rows than this is [too large](SampleOutcome::TooLarge) for the round.
    pub most_rows: usize,
    pub requests: Vec<SampleRequest>,
}

/// One query that is due.
pub struct SampleRequest {
    /// It has a rate.
    pub query: LiveQuery,
    /// Its watchers, from the one whose turn it is to pay for the reading. The first who can does.
    pub payers: Vec<Principal>,
    /// The last sample, if some watcher has that.
    pub last: Option<(Position, Digests)>,
    /// Whether some other has not.
    pub wants_whole: bool,
    /// Set if it has come before its time, and is to run only if its player has lost sight of a row.
    pub check: Option<SightCheck>,
}

/// What is needed to find that out.
#[derive(Clone, Copy)]
pub struct SightCheck {
    /// Until when no watcher had a row that they could not see.
    pub since: Position,
    /// If it takes more rows than this, the query is run instead.
    pub most_rows: usize,
}

/// What came of a round.
#[allow(missing_docs)]
pub struct Samples {
    pub gateway: GatewayId,
    pub number: u64,
    pub position: Position,
    /// For the first of its requests. There was no time for the rest, which are still due.
    pub outcomes: Vec<SampleOutcome>,
}

/// What came of one request.
pub enum SampleOutcome {
    /// None of its tables has changed.
    Skipped,
    /// Its player has lost sight of no row since this position.
    InSight(Position),
    /// All of its watchers have been reading too much, so it is still due.
    Unpaid,
    /// It was run.
    Taken {
        /// Of its rows.
        digests: Digests,
        /// The pieces for those who have the last sample, unless this one is the same.
        difference: Option<Bytes>,
        /// Those for the others, if they were wanted.
        whole: Option<Bytes>,
        /// What it cost.
        rows: usize,
    },
    /// It was stopped, and is still due.
    TooLarge,
    /// The rows do not allow for it now.
    Failed(Error),
}
