//! Sending HTTP callers elsewhere at once, when this node has lost touch with their world.

use reprise_actor::{RequestKind, Status, Ticket};
use reprise_types::{Error, ErrorCode, WorldId};

use crate::Api;
use crate::steps::serves;
use crate::{PendingRequest, Wait};

impl Api<'_> {
    /// Gives up on the requests that another node could finish sooner.
    pub fn turn_requests_away(&mut self, world: WorldId) {
        let Some(refusal) = self.host.route(world).cut_off() else {
            return;
        };
        let status = self.host.known_route(world).and_then(|it| it.status());
        let pending_requests = self.requests.pending.iter();
        let given_up = pending_requests
            .filter(|(_, it)| !status.is_some_and(|status| serves(status, &it.kind)))
            .filter_map(|(&ticket, it)| Some((ticket, it.give_up(world, &refusal)?)));
        for (ticket, error) in given_up.collect::<Vec<_>>() {
            let pending = self
                .requests
                .pending
                .remove(&ticket)
                .expect("it was just seen");
            self.fail(pending.requester, error);
        }
    }

    /// Whether the copy would serve such a request, but for its sleep.
    pub(crate) fn must_wake(&self, world: WorldId, kind: &RequestKind) -> bool {
        let status = self.host.known_route(world).and_then(|it| it.status());
        status.is_some_and(|it| it.is_asleep && serves(it, kind))
    }

    /// While its world waits, a copy that a local read has woken can reach no quorum, and needs none. Returns whether
    /// this is such a read, which goes on once the copy is awake.
    pub(crate) fn follow_waking_copy(&mut self, ticket: Ticket) -> bool {
        let pending = &self.requests.pending[&ticket];
        let Wait::Sync(world) = pending.wait else {
            return false;
        };
        let has_time =
            self.now.since(pending.began_at) < self.process.config.tuning.request_timeout;
        let status = self.host.known_route(world).and_then(|it| it.status());
        let is_served = |it: &&Status| it.serves_local_reads && serves(it, &pending.kind);
        let Some(status) = status
            .filter(is_served)
            .filter(|_| has_time && pending.world == Some(world))
        else {
            return false;
        };
        if !status.is_asleep
            && let Some(pending) = self.requests.pending.remove(&ticket)
        {
            // The sync may yet be answered.
            let ticket = self.host.issue_ticket();
            self.proceed(ticket, pending);
        }
        true
    }

    /// Whether this node's copy has been removed and runs no more, so that no outcome can come of waiting.
    pub(crate) fn has_let_go_of(&self, world: WorldId) -> bool {
        let status = (self.host.known_route(world)).and_then(|it| it.status());
        !status.is_some_and(|it| it.has_state)
            && !self.directory.is_here(world, &self.process.config)
    }
}

impl PendingRequest {
    /// What to answer, if anything is better than waiting. A call that is on its way is given up
    /// only if it has a key, since otherwise its caller could never learn what came of it.
    pub(crate) fn give_up(&self, cut_off_from: WorldId, refusal: &Error) -> Option<Error> {
        match (&self.kind, &self.wait) {
            (RequestKind::Call { .. } | RequestKind::Sql { .. }, Wait::Sync(world)) => {
                (*world == cut_off_from).then(|| refusal.clone())
            }
            (RequestKind::Call { key: Some(_), .. }, Wait::Answer { world, .. }) => {
                let advice = "repeat the call on another node, with the same idempotency key";
                let message = format!("{}; {advice}", refusal.message);
                (*world == cut_off_from).then(|| ErrorCode::Unknown.because(message))
            }
            _ => None,
        }
    }
}
