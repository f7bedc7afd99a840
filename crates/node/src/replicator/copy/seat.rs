//! A copy as the rest of the fleet sees it: who it takes the voters to be, what it costs, and what
//! it is fit to take on.

use reprise_types::roster::Roster;
use reprise_types::{LogIndex, Moment, NodeId, Position};
use reprise_world::directory::{Placement, Weight};

use super::WorldCopy;
use crate::replicator::message::Message;
use crate::replicator::peers::Peers;
use crate::replicator::stage::Stage;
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
            | is_wanted.is_some_and(|is_wanted| self.tenancy.want(is_wanted))
    }

    /// Returns whether the copy needs a turn.
    pub(in crate::replicator) fn on_deleted(&mut self) -> bool {
        self.tenancy.on_deleted()
    }

    pub(in crate::replicator) fn roster(&self) -> Roster {
        self.stage.roster()
    }

    pub(in crate::replicator) fn committed_roster(&self) -> Roster {
        self.stage.entries().committed_roster()
    }

    /// Takes a roster that is committed.
    pub(in crate::replicator) fn learn(&mut self, roster: Roster, turn: &mut Turn<'_>) {
        self.stage.learn(roster, turn);
    }

    /// Those that it needs links to.
    pub(in crate::replicator) fn company(&self) -> Roster {
        match self.tenancy.is_following() {
            true => self.roster(),
            false => Roster::default(),
        }
    }

    pub(in crate::replicator) fn primary(&self) -> Option<NodeId> {
        self.stage.primary()
    }

    pub(in crate::replicator) fn executed(&self) -> LogIndex {
        self.delivery.progress().index
    }

    /// What it costs, if it serves.
    pub(in crate::replicator) fn weigh(&mut self, now: Moment) -> Option<Weight> {
        if !self.is_serving() {
            self.scale.pause();
            return None;
        }
        Some(self.scale.read(self.delivery.progress(), now))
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
            turn.send(primary, Message::Failover(Some(node)));
        }
    }

    /// Whether the world would do as well without this copy.
    pub(in crate::replicator) fn is_dispensable(&self, peers: &Peers) -> bool {
        match &self.stage {
            _ if peers.best_flush_time(self.company()).is_none() => true,
            Stage::Member(group) => group.primary().is_some() && !group.is_primary(),
            _ => true,
        }
    }
}
