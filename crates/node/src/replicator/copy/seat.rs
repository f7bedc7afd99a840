//! A copy as the rest of the fleet sees it: who it takes the voters to be, what it costs, and what
//! it is fit to take on.

use reprise_actor::Listing;
use reprise_types::membership::Configuration;
use reprise_types::{Moment, NodeId, Position};
use reprise_world::directory::{Departure, Placement, Weight};

use super::WorldCopy;
use crate::replicator::peers::Peers;
use crate::replicator::turn::Turn;

impl WorldCopy {
    /// The directory has changed, and may say whether it wants a copy here. Returns whether the copy
    /// needs a turn.
    pub(in crate::replicator) fn on_listed(
        &mut self,
        placement: Option<Placement>,
        is_wanted: Option<bool>,
    ) -> bool {
        self.moves.on_listed(placement)
            | is_wanted.is_some_and(|is_wanted| self.lifecycle.want(is_wanted))
    }

    /// Returns whether the copy needs a turn.
    pub(in crate::replicator) fn on_departure(&mut self, uncleared: Option<Departure>) -> bool {
        self.departures.on_listed(uncleared)
    }

    /// Returns whether the copy needs a turn.
    pub(in crate::replicator) fn on_deleted(&mut self) -> bool {
        let was_held = self.is_held();
        self.lifecycle.drop_now();
        self.lifecycle.want(false) || was_held || self.is_vacant()
    }

    pub(in crate::replicator) fn sweep(&mut self, turn: &mut Turn<'_>) {
        self.lifecycle.sweep(turn.now());
    }

    pub(in crate::replicator) fn configuration(&self) -> &Configuration {
        self.group.configuration()
    }

    /// For the copy of the directory.
    pub(in crate::replicator) fn agreed_listing(&self) -> Option<&Listing> {
        self.delivery.progress().agreed_listing.as_ref()
    }

    pub(in crate::replicator) fn primary(&self) -> Option<NodeId> {
        self.group.primary()
    }

    /// Its world's size, whether or not it serves.
    pub(in crate::replicator) fn used_bytes(&self) -> u64 {
        self.delivery.progress().bytes
    }

    /// What it costs, if it serves. Until it opens, that is at least what has been `listed` for it.
    pub(in crate::replicator) fn weigh(
        &mut self,
        listed: impl FnOnce() -> u64,
        now: Moment,
    ) -> Option<Weight> {
        if !self.is_serving() {
            self.scale.pause();
            return None;
        }
        let progress = self.delivery.progress();
        let mut weight = self.scale.read(progress, now);
        if !progress.is_published {
            weight.bytes = weight.bytes.max(listed());
        }
        Some(weight)
    }

    pub(in crate::replicator) fn nominate(&mut self) {
        self.is_nominated = true;
    }

    /// Only a copy that serves asks for a seat, or to lead.
    pub(super) fn offer_services(&mut self, turn: &mut Turn<'_>) {
        let (is_nominated, node) = (std::mem::take(&mut self.is_nominated), turn.config().node);
        let Some(primary) = self.primary().filter(|&it| it != node && self.is_serving()) else {
            return;
        };
        let progress = self.delivery.progress();
        if progress.checks.agreed.is_some() || progress.position == Position(0) {
            self.moves.volunteer(primary, turn);
        }
        if is_nominated {
            self.group.transfer(Some(node), turn);
        }
    }

    /// Whether the world would do as well without this copy.
    pub(in crate::replicator) fn is_dispensable(&self, peers: &Peers) -> bool {
        peers.best_flush_time(self.configuration()).is_none()
            || self.group.is_stand_in()
            || self.primary().is_some() && !self.group.is_primary()
    }
}
