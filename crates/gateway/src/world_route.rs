//! What a gateway knows of one world, and what it has on its way there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use reprise_actor::limits::SMALL_CALL_BYTES;
use reprise_actor::{CatalogVersion, Payer, Proposal, Role, Status, Ticket, Tuning};
use reprise_api::Route;
use reprise_metrics::Traffic;
use reprise_query::{Catalog, FeedId};
use reprise_types::upgrade::Standing;
use reprise_types::{
    Error, ErrorCode, Identity, Moment, Position, QueryId, Signature, Timestamp, Trigger,
};

use super::admission::Admission;
use super::lag::Lag;
use super::pacing::Lanes;
use super::shedding::Backlog;
use super::signatures::ChangedReducers;
use crate::limits::{FEW_CALLS, MAX_CALL_BYTES_IN_FLIGHT, MAX_CALLS_IN_FLIGHT};

#[derive(Default)]
pub(super) struct WorldRoute {
    pub status: Option<Status>,
    /// `None` until the world has a module.
    pub catalog: Option<Arc<Catalog>>,
    /// What its module declares.
    pub updates_per_s: Option<u32>,
    pub catalog_version: CatalogVersion,
    /// Those of the catalog's reducers.
    pub signatures: Vec<Signature>,
    pub changed: ChangedReducers,
    /// How its latest upgrade stands.
    pub upgrade: Option<Arc<Standing>>,
    pub lanes: Lanes,
    /// For the replicator, at the next poll.
    pub proposals: Vec<Proposal>,
    /// Whether to ask it then for a trace, behind those.
    pub needs_trace: bool,
    /// Whatever was proposed before this has been executed here, or lost.
    pub traced_before: Moment,
    /// Whether its players have been told that the copy is cut off, which has not served since. Their calls wait here.
    pub has_told_of_cut: bool,
    pub in_flight: InFlight,
    /// Held by each HTTP call that is in flight, so that they can be counted.
    pub requests: Arc<()>,
    /// The key that it gave the last HTTP call that came with none.
    pub last_key: Option<u128>,
    pub admission: Admission,
    pub lag: Lag,
    /// Whether the operator was last told that calls are being refused.
    pub is_reported_overloaded: bool,
    /// How far the changes that this gateway has been given go.
    pub position: Position,
    /// The world's time there, and when that last moved.
    pub time: Timestamp,
    pub time_heard_at: Moment,
    pub backlog: Backlog,
    pub traffic: Arc<Traffic>,
    /// Closed connections whose sessions the world still takes for attached.
    pub partings: BTreeMap<Ticket, Parting>,
    /// The copy's position when those were last swept, and for how many sweeps it had been there.
    pub standstill: (reprise_types::Position, u8),
}

pub(super) struct Parting {
    pub detach: Proposal,
    pub tries_left: u8,
}

/// Calls that have been admitted and not answered.
#[derive(Default)]
pub(super) struct InFlight {
    calls: usize,
    bytes: usize,
}

/// Who watches each feed, and the sum of their checksums.
#[derive(Default)]
pub(super) struct Watchers(Vec<(Vec<Watcher>, u64)>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Watcher {
    pub slot: u32,
    pub query: QueryId,
}

impl WorldRoute {
    pub(super) fn adopt(&mut self, catalog_version: CatalogVersion, catalog: Arc<Catalog>) {
        self.signatures = catalog.schema().signatures();
        self.updates_per_s = catalog.updates_per_s();
        (self.catalog_version, self.catalog) = (catalog_version, Some(catalog));
    }

    pub(super) fn has_primary(&self) -> bool {
        self.status
            .as_ref()
            .is_some_and(|status| status.primary.is_some())
    }

    /// The payer, for an input that runs the module's reducer for `trigger` if it has one.
    pub(super) fn for_hook(&self, payer: Payer, trigger: Trigger) -> Payer {
        let schema = self.catalog.as_ref().map(|catalog| catalog.schema());
        let hook = schema.and_then(|it| Some(payer.running(it.reducer_for(trigger)?, it)));
        hook.unwrap_or(payer)
    }
}

impl Route for WorldRoute {
    fn status(&self) -> Option<&Status> {
        self.status.as_ref()
    }

    fn catalog(&self) -> Option<&Arc<Catalog>> {
        self.catalog.as_ref()
    }

    fn catalog_version(&self) -> CatalogVersion {
        self.catalog_version
    }

    fn signatures(&self) -> &[Signature] {
        &self.signatures
    }

    fn position(&self) -> Position {
        self.position
    }

    fn upgrade(&self) -> Option<&Standing> {
        self.upgrade.as_deref()
    }

    fn set_upgrade(&mut self, standing: Arc<Standing>) {
        self.upgrade = Some(standing);
    }

    fn is_limiting(&self) -> bool {
        self.admission.is_limiting()
    }

    fn propose(&mut self, input: Proposal) {
        self.proposals.push(input);
    }

    fn count_request(&self) -> Arc<()> {
        self.requests.clone()
    }

    fn last_key(&mut self) -> &mut Option<u128> {
        &mut self.last_key
    }

    fn refusal(&self) -> Option<Error> {
        match &self.status {
            Some(status) => status.refusal.clone(),
            None => Some(ErrorCode::Unavailable.because("this copy is starting")),
        }
    }

    fn stopped(&self) -> Option<Error> {
        let status = self.status.as_ref()?;
        (status.refusal.clone()).filter(|_| status.role == Role::Stopped)
    }

    fn cut_off(&self) -> Option<Error> {
        let status = self.status.as_ref()?;
        (status.refusal.clone()).filter(|_| status.is_cut_off && !status.is_out_of_room)
    }

    /// Half of the room is kept for modest senders, so that no others can fill it.
    fn check_room(&self, own: usize, size: usize, tuning: &Tuning) -> Result<(), Error> {
        let scale = if own < FEW_CALLS && size <= SMALL_CALL_BYTES {
            1
        } else {
            2
        };
        let (calls, bytes) = (self.in_flight.calls * scale, self.in_flight.bytes * scale);
        let error = if self
            .status
            .as_ref()
            .is_some_and(|status| status.is_out_of_room)
        {
            ErrorCode::DiskFull.because(reprise_actor::OUT_OF_ROOM)
        } else if calls >= MAX_CALLS_IN_FLIGHT || bytes >= MAX_CALL_BYTES_IN_FLIGHT {
            ErrorCode::Overloaded.because("the world has more calls waiting than it can take")
        } else {
            return Ok(());
        };
        Err(error.retry_after(tuning.input_retry))
    }

    fn check_time(
        &mut self,
        caller: Identity,
        own: usize,
        tuning: &Tuning,
        now: Moment,
    ) -> Result<(), Error> {
        let in_flight = self.in_flight.calls + self.requests_in_flight();
        let is_outrun = self.status.as_ref().is_some_and(|status| status.is_outrun);

        // An owner who queues up work while no one else is waiting hurts no one.
        if (caller.is_owner() && own == in_flight)
            || (!is_outrun && (self.admission).admits(&self.lag, (in_flight, own), tuning, now))
        {
            return Ok(());
        }
        let error = ErrorCode::Overloaded.because("the world has more work than time");
        Err(error.retry_after(self.lag.wait() + tuning.queue_delay))
    }

    fn requests_in_flight(&self) -> usize {
        Arc::strong_count(&self.requests) - 1
    }

    fn on_answer(&mut self, age: Duration) {
        self.admission.on_answer(&self.lag, age);
        self.traffic.latency.record(age);
    }
}

impl InFlight {
    pub(super) fn add(&mut self, bytes: usize) {
        self.calls += 1;
        self.bytes += bytes;
    }

    pub(super) fn remove(&mut self, bytes: usize) {
        self.calls -= 1;
        self.bytes -= bytes;
    }
}

impl Watcher {
    fn checksum(self) -> u64 {
        (u64::from(self.slot) << 32 | u64::from(self.query.0)).wrapping_add(1)
    }
}

impl Watchers {
    /// A flipped bit would send one player's rows to another. The panic ends the process first.
    pub(super) fn of(&self, feed: FeedId) -> &[Watcher] {
        let Some((watchers, sum)) = self.0.get(feed.0 as usize) else {
            return &[];
        };
        let checksums = watchers.iter().map(|it| it.checksum());
        let is_intact = checksums.fold(0, u64::wrapping_add) == *sum;
        assert!(is_intact, "memory is corrupted: a live query's watchers");
        watchers
    }

    pub(super) fn prefetch(&self, feed: FeedId) {
        let first = self.0.get(feed.0 as usize).and_then(|it| it.0.first());
        first.into_iter().for_each(reprise_store::prefetch);
    }

    /// For closing them all, one by one, which would take too long if each had the list checked.
    pub(super) fn first_of(&self, feed: FeedId) -> Option<Watcher> {
        self.0.get(feed.0 as usize)?.0.first().copied()
    }

    pub(super) fn add(&mut self, feed: FeedId, watcher: Watcher) {
        let place = feed.0 as usize;
        self.0
            .resize_with(self.0.len().max(place + 1), Default::default);
        let (watchers, sum) = &mut self.0[place];
        watchers.push(watcher);
        *sum = sum.wrapping_add(watcher.checksum());
    }

    pub(super) fn remove(&mut self, feed: FeedId, watcher: Watcher) {
        let (watchers, sum) = &mut self.0[feed.0 as usize];
        *sum = sum.wrapping_sub(watcher.checksum());
        let place = watchers.iter().position(|&it| it == watcher);
        watchers.swap_remove(place.expect("only a watcher is removed"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "memory is corrupted"]
    fn changes_are_not_shared_with_a_watcher_in_which_a_bit_has_flipped() {
        let (mut watchers, query) = (Watchers::default(), QueryId(1));
        watchers.add(FeedId(0), Watcher { slot: 2, query });
        watchers.0[0].0[0].slot ^= 1;
        watchers.of(FeedId(0));
    }
}
