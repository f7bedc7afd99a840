//! How long an issued token is served without word from the directory.
//!
//! A token's connections and requests end when their node hears of its revocation. But a node that is cut
//! off from the directory hears nothing, and may still serve its world. So while a gateway has any of them it
//! keeps bringing the directory up to date, and serves them only for a lease from when it last asked and was
//! answered. A revocation is acknowledged once every such lease must have run out.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use reprise_actor::limits::RENEWALS_PER_LEASE;
use reprise_actor::{Ticket, ToReplicator};
use reprise_types::probe::planted;
use reprise_types::{Error, ErrorCode, Moment, WorldId};

use super::Gateway;
use crate::limits::CLOCK_DRIFT_DIVISOR;

pub(super) struct Leases {
    length: Duration,
    /// Each connection, with a moment by which its token had not been revoked.
    holders: BTreeMap<Ticket, Moment>,
    /// The questions that the directory has yet to answer, with when each was asked.
    asked: VecDeque<(Ticket, Moment)>,
    /// The directory snapshot has every revocation that was committed before this.
    renewed_at: Option<Moment>,
    review_at: Option<Moment>,
}

impl Leases {
    pub(super) fn new(length: Duration) -> Self {
        Self {
            length,
            holders: BTreeMap::new(),
            asked: VecDeque::new(),
            renewed_at: None,
            review_at: None,
        }
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        self.review_at
    }

    /// How long after a revocation some node, whose clock may be slow, can still have a lease from before it.
    pub(super) fn longest(&self) -> Duration {
        self.length + self.length / CLOCK_DRIFT_DIVISOR
    }

    /// The connection must be given nothing until the directory has answered a question that is asked `now`.
    pub(super) fn grant(&mut self, connection: Ticket, now: Moment) {
        self.holders.insert(connection, now);
        self.keep_renewing(now);
    }

    /// Renewals go on for as long as there is a connection or a request that needs them.
    pub(super) fn keep_renewing(&mut self, now: Moment) {
        (self.review_at).get_or_insert(now + self.length / RENEWALS_PER_LEASE);
    }

    pub(super) fn end(&mut self, connection: Ticket) {
        self.holders.remove(&connection);
    }

    /// Fails if a token that was good at `checked_at`, and is still listed, may no longer be served.
    pub(super) fn check(&self, checked_at: Moment, now: Moment) -> Result<(), Error> {
        let latest = self.renewed_at.map_or(checked_at, |it| it.max(checked_at));
        (now < latest + self.length).then_some(()).ok_or_else(lapse)
    }

    /// The directory snapshot has gone back, and may lack a revocation that it had.
    pub(super) fn doubt(&mut self) {
        self.renewed_at = None;
    }

    /// Returns whether the answer is to a question of ours. The directory snapshot comes before it, and has closed
    /// the connections of whoever had been revoked when that was asked.
    pub(super) fn on_synced(&mut self, ticket: Ticket) -> bool {
        let Some(&(_, asked_at)) = self.asked.iter().find(|(asked, _)| *asked == ticket) else {
            return false;
        };
        (self.holders.values_mut()).for_each(|checked_at| *checked_at = asked_at.max(*checked_at));
        self.renewed_at = self.renewed_at.max(Some(asked_at));
        true
    }
}

impl Gateway {
    /// Comes before anything else, so that a node that has been paused serves no one on an old lease.
    pub(super) fn review_leases(&mut self) {
        let (leases, now) = (&mut self.leases, self.now);
        if leases.review_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let length = leases.length;
        (leases.asked).retain(|(_, asked_at)| now < *asked_at + length);
        if planted("lease-never-ends") {
            (leases.holders.values_mut()).for_each(|checked_at| *checked_at = now);
        }
        let expired = (leases.holders).extract_if(.., |_, checked_at| now >= *checked_at + length);
        for (connection, _) in expired.collect::<Vec<_>>() {
            self.close(connection.slot(), lapse());
        }

        let oldest = self.leases.holders.values().min().copied();
        if oldest.is_some() || self.with_api(|api| api.has_revocable_requests()) {
            let ticket = self.issue_ticket(0);
            self.tell_replicator(WorldId::DIRECTORY, ToReplicator::Sync(ticket));
            self.leases.asked.push_back((ticket, now));
            let expiry = oldest.unwrap_or(now) + length;
            self.leases.review_at = Some(expiry.min(now + length / RENEWALS_PER_LEASE));
        }
    }
}

fn lapse() -> Error {
    let problem = "this node cannot check with the directory that the token is still good";
    ErrorCode::Unavailable.because(problem)
}
