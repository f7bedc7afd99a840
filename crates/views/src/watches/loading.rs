//! A view's first rows, and the changes that are made while a job reads them.

use std::sync::Arc;

use reprise_actor::{FirstRows, Permit, Unloaded, Watch, is_too_costly};
use reprise_query::{Budget, FeedChanges, FeedId, Feeds, LiveQuery, Loader, Past};
use reprise_store::Tables;
use reprise_types::probe::planted;
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::protocol::{HeldRows, RowsHash};
use reprise_types::{Bytes, Position};

use crate::limits::MAX_LOAD_BACKLOG_BYTES;
use crate::refusals::load_each;

/// Feeds whose first rows are being read.
pub(super) struct Loading {
    pub(super) watch: Watch,
    pub(super) feeds: Vec<FeedId>,
    pub(super) read_at: Position,
    /// Which of them carry events that are not being resumed. Those start at the swap, however long the others take to load.
    start_late: Vec<bool>,
    /// Each feed's operations that follow its rows. `None` if there were too many.
    pub(super) backlog: Option<Vec<Vec<u8>>>,
    /// Whether any batch has passed.
    has_waited: bool,
    /// Whether the events that the client has missed are being looked for.
    pub(super) is_resuming_events: bool,
}

/// What is to be read for a view.
pub(super) struct Load {
    pub(super) queries: Arc<[LiveQuery]>,
    pub(super) loaders: Vec<Loader>,
    pub(super) held: Option<HeldRows>,
    /// It has the events that the client has missed.
    pub(super) past: Option<Past>,
}

impl Loading {
    pub(super) fn new(
        watch: Watch,
        feeds: Vec<FeedId>,
        read_at: Position,
        is_resuming_events: bool,
    ) -> Self {
        let starts_late = |it: &LiveQuery| {
            it.is_on_events() && !is_resuming_events && !planted("load-leaks-events")
        };
        Self {
            start_late: watch.queries.iter().map(starts_late).collect(),
            backlog: Some(vec![Vec::new(); feeds.len()]),
            watch,
            feeds,
            read_at,
            is_resuming_events,
            has_waited: false,
        }
    }

    /// Ends it, once its rows have been read. There is no backlog if some of it has been lost.
    pub(super) fn take_backlog(&mut self, feeds: &Feeds) -> Option<Vec<Vec<u8>>> {
        let mut backlog = self.backlog.take()?;
        for (&feed, operations) in self
            .feeds
            .iter()
            .zip(&mut backlog)
            .filter(|_| self.has_waited)
        {
            if let Some(totals) = feeds.withheld_totals(feed) {
                *operations = totals.ok()?;
            }
        }
        Some(backlog)
    }

    pub(super) fn keep(&mut self, changes: &FeedChanges) {
        self.has_waited = true;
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

impl Load {
    pub(super) fn on_events(&self) -> Vec<LiveQuery> {
        self.queries
            .iter()
            .filter(|it| it.is_on_events())
            .cloned()
            .collect()
    }

    /// There is no answer if a larger budget might give a better one.
    pub(super) fn run_inline(
        &self,
        tables: &Tables,
        budget: Budget,
        permit: &Permit,
    ) -> Option<Result<FirstRows, Unloaded>> {
        let events = self.missed_events(tables, &budget, permit);
        if self.past.is_some() && events.is_none() {
            return None;
        }
        let rows = self.read_rows(events, tables, budget, permit);
        (!rows.as_ref().is_err_and(|it| is_too_costly(&it.error))).then_some(rows)
    }

    pub(super) fn run(
        &self,
        tables: &Tables,
        budget: Budget,
        permit: &Permit,
    ) -> Result<FirstRows, Unloaded> {
        let events = self.missed_events(tables, &budget, permit);
        self.read_rows(events, tables, budget, permit)
    }

    /// They are by query of events.
    fn missed_events(
        &self,
        tables: &Tables,
        budget: &Budget,
        permit: &Permit,
    ) -> Option<Vec<Bytes>> {
        let past = self.past.as_ref()?;
        let budget = Budget {
            bytes: budget.bytes.min(MAX_LOAD_BACKLOG_BYTES),
            ..budget.clone()
        };
        permit.spend(budget, |left| past.resume(tables, &self.on_events(), left))
    }

    fn read_rows(
        &self,
        events: Option<Vec<Bytes>>,
        tables: &Tables,
        budget: Budget,
        permit: &Permit,
    ) -> Result<FirstRows, Unloaded> {
        let mut rows = permit.spend(budget, |left| load_each(&self.loaders, tables, left))?;
        let mut kept = Vec::new();
        if let Some(HeldRows { seed, hashes }) = &self.held {
            for (place, (rows, &hash)) in rows.iter_mut().zip(hashes).enumerate() {
                // A hash says nothing of the order of a sample's rows.
                let is_ordered = self.queries[place].sample_gap().is_some();
                if !is_ordered && (hash_of(rows, *seed) == hash || planted("trust-any-view-hash")) {
                    *rows = Bytes::new();
                    kept.push(place);
                }
            }
        }
        let has_events = events.is_some();
        let of_events = rows
            .iter_mut()
            .zip(self.queries.iter())
            .filter(|it| it.1.is_on_events());
        for ((rows, _), events) in of_events.zip(events.into_iter().flatten()) {
            *rows = events;
        }
        let rows = permit.keep(rows)?;
        Ok(FirstRows {
            rows,
            kept,
            has_events,
        })
    }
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
