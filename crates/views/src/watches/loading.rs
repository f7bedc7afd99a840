//! A view's first rows, and the changes that are made while a job reads them.

use reprise_actor::{FirstRows, Permit, Unloaded};
use reprise_query::{Budget, FeedChanges, FeedId, LiveQuery};
use reprise_store::Tables;
use reprise_types::probe::planted;
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::protocol::{HeldRows, RowsHash};
use reprise_types::{Bytes, Identity, Position};

use crate::limits::MAX_LOAD_BACKLOG_BYTES;
use crate::refusals::load_each;

/// Feeds whose first rows are being read.
pub(super) struct Loading {
    pub(super) viewer: Identity,
    pub(super) feeds: Vec<FeedId>,
    /// Which of them carry events that are not being resumed. Those start at the swap, however long the others take to load.
    pub(super) start_late: Vec<bool>,
    /// Each feed's operations that follow its rows. `None` if there were too many.
    pub(super) backlog: Option<Vec<Vec<u8>>>,
    /// Set if those begin with every event since the position that the client asked to resume from.
    pub(super) events_from: Option<Position>,
}

impl Loading {
    pub(super) fn keep(&mut self, changes: &FeedChanges) {
        let Some(backlog) = &mut self.backlog else {
            return;
        };
        let feeds = self
            .feeds
            .iter()
            .zip(backlog.iter_mut())
            .zip(&self.start_late);
        for ((&feed, operations), _) in feeds.filter(|(_, is_events)| !**is_events) {
            operations.extend_from_slice(changes.get(feed).unwrap_or_default());
        }
        let is_overrun = changes
            .overrun()
            .iter()
            .any(|feed| self.feeds.contains(feed));
        if is_overrun || backlog.iter().map(Vec::len).sum::<usize>() > MAX_LOAD_BACKLOG_BYTES {
            self.backlog = None;
        }
    }
}

pub(super) fn load(
    queries: &[LiveQuery],
    held: Option<&HeldRows>,
    tables: &Tables,
    budget: Budget,
    permit: &Permit,
) -> Result<FirstRows, Unloaded> {
    let mut rows = permit.spend(budget, |left| load_each(queries, tables, left))?;
    let mut kept = Vec::new();
    if let Some(HeldRows { seed, hashes }) = held {
        for (place, (rows, &hash)) in rows.iter_mut().zip(hashes).enumerate() {
            if hash_of(rows, *seed) == hash || planted("trust-any-view-hash") {
                *rows = Bytes::new();
                kept.push(place);
            }
        }
    }
    let rows = permit.keep(rows)?;
    Ok(FirstRows { rows, kept })
}

fn hash_of(puts: &[u8], seed: u32) -> u64 {
    let mut hash = RowsHash::new(seed);
    for operation in delta::operations(puts) {
        let Ok(Operation::Put(row)) = operation else {
            unreachable!("a query is loaded as whole rows");
        };
        hash.add(row);
    }
    hash.finish()
}

/// Puts each feed's operations after its rows.
pub(super) fn join(rows: Vec<Bytes>, later: Vec<Vec<u8>>) -> Vec<Bytes> {
    let join = |(rows, later): (Bytes, Vec<u8>)| match later.is_empty() {
        true => rows,
        false => [&rows[..], &later].concat().into(),
    };
    rows.into_iter().zip(later).map(join).collect()
}
