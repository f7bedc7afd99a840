//! Which nodes should have a world's seats: carrying out the directory's order, one seat at a time.
//!
//! A joiner begins as a read copy. Once it serves, and so has caught up, it volunteers. The primary then
//! has the group change its voters, and tells the directory when that is done. If the directory is down,
//! a move that has begun still ends.
//!
//! The directory then removes the leaver's copy, which closes any players that it has. So a leaver first invites them
//! to the voters, and the primary gives it a moment for that.
//!
//! In a world that cannot serve for want of a voter, a joiner volunteers as soon as it has a state.

use std::collections::BTreeMap;

use rand::seq::IteratorRandom;
use reprise_directory::{self as directory, Duty, Placement, Weight, calls};
use reprise_limits::Retry;
use reprise_replication::Group;
use reprise_types::membership::{Configuration, EntryId, LEAST_SEATS};
use reprise_types::probe::{planted, reached};
use reprise_types::{Moment, NodeId, WorldId};

use crate::commit::delivery::Delivery;
use crate::copy::seat::is_gone;
use crate::copy::spread::players_at;
use crate::host::context::Context;
use crate::host::directory_news::Subject;
use crate::peers::Peers;
use crate::peers::message::Message;

/// How many of a volunteer's offers in a row may be lost before it is taken to have withdrawn.
const OFFERS_MISSED: u32 = 4;

#[derive(Default)]
pub(crate) struct Moves {
    /// As this node's directory has it.
    placement: Option<Placement>,
    /// The order that each volunteer has seen, and until when its offer stands.
    offers: BTreeMap<NodeId, (u64, Moment)>,
    offering: Retry,
    /// When a joiner that still has no primary asks for another.
    nominate_at: Option<Moment>,
    /// A configuration, and until when the primary keeps it from the directory for the sake of a leaver's players.
    withheld: Option<(EntryId, Moment)>,
}

impl Moves {
    /// Returns whether that is news.
    pub(crate) fn on_listed(&mut self, placement: Option<Placement>) -> bool {
        std::mem::replace(&mut self.placement, placement) != self.placement
    }

    /// The nodes that should vote.
    pub(crate) fn goal(&self) -> impl Iterator<Item = NodeId> {
        self.placement.iter().flat_map(|it| &it.goal).copied()
    }

    pub(crate) fn listed_weight(&self) -> Weight {
        self.placement
            .as_ref()
            .map(|it| it.weight)
            .unwrap_or_default()
    }

    /// Whether the directory's last order has been carried out.
    pub(crate) fn is_settled(&self) -> bool {
        self.placement.as_ref().is_some_and(Placement::is_settled)
    }

    /// Whether an order that has yet to be carried out gives this node a seat.
    pub(crate) fn is_arriving(&self, node: NodeId) -> bool {
        let unsettled = self.placement.as_ref().filter(|it| !it.is_settled());
        unsettled.is_some_and(|it| it.joiners().any(|it| it == node))
    }

    /// Whether the directory lists a seat for this node, and has ordered it to give that up.
    pub(crate) fn is_departing(&self, node: NodeId) -> bool {
        self.leavers().any(|it| it == node)
    }

    fn leavers(&self) -> impl Iterator<Item = NodeId> {
        let seated = self.placement.iter().flat_map(|it| &it.seating.voters);
        seated
            .copied()
            .filter(|&node| self.goal().all(|it| it != node))
    }

    pub(crate) fn on_offer(
        &mut self,
        from: NodeId,
        order: u64,
        serves: bool,
        context: &Context<'_>,
    ) {
        // It may be replaying a time when there was that need.
        if !serves && lost_partner(&context.configuration, &context.host.peers).is_none() {
            return;
        }
        let tuning = context.tuning();
        let until = context.now() + tuning.peer_timeout + tuning.peer_retry * OFFERS_MISSED;
        self.offers.insert(from, (order, until));
    }

    /// A node that has seen an order naming it keeps its copy until the world has settled on a later one,
    /// so it can never drop a copy that has a seat.
    pub(crate) fn volunteer(
        &mut self,
        primary: NodeId,
        serves: bool,
        is_disputed: bool,
        context: &mut Context<'_>,
    ) {
        let node = context.config().node;
        let named = self
            .current(&context.configuration)
            .filter(|it| it.goal.contains(&node));
        let order = named
            .map(|it| it.order)
            .or(needs_no_order(is_disputed, context).then_some(0));
        if let Some(order) = order
            && !context.votes()
            && self.offering.fire(context.tuning().peer_retry, context)
        {
            context.send(primary, Message::Volunteer { order, serves });
        }
    }

    /// A joiner that cannot reach the primary asks a voter that it does reach to take over.
    pub(crate) fn seek_primary(&mut self, is_unled: bool, context: &mut Context<'_>) {
        let (node, later) = (
            context.config().node,
            context.now() + context.tuning().node_lost,
        );
        let is_joining = |it: &&Placement| is_unled && it.joiners().any(|it| it == node);
        let Some(placement) = self.placement.as_ref().filter(is_joining) else {
            return self.nominate_at = None;
        };
        if !context.has_come(*self.nominate_at.get_or_insert(later)) {
            return;
        }
        self.nominate_at = Some(context.wake_after(context.tuning().node_lost));
        let voters = placement.seating.voters.iter().copied();
        let voters = voters.filter(|&it| context.host.peers.is_willing_to_lead(it));
        if let Some(voter) = voters.choose(&mut context.shard.random) {
            reached("node: a joiner asks for a primary that it can reach");
            context.send(voter, Message::Nominate);
        }
    }

    /// Takes the primary's next step, if there is one. Returns whether it has begun a change.
    pub(crate) fn lead(
        &mut self,
        group: &mut Group,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) -> bool {
        let is_disputed = delivery.progress().checks.is_disputed;
        self.offers
            .retain(|_, (_, until)| !context.has_come(*until));
        let Some(&present) = group.settled_configuration() else {
            return false;
        };
        self.report(&present, delivery, context);

        let mut nodes: Vec<_> = present.voters.nodes().collect();
        let mut order = present.order;
        if nodes.len() > LEAST_SEATS
            && let Some(gone) = present
                .voters
                .lives()
                .find(|&seat| is_gone(seat, group, is_disputed, context))
        {
            reached("node: a world gives up the seat of a node that is gone");
            nodes.retain(|&node| node != gone.node);
        } else if needs_no_order(is_disputed, context) {
            // In a dispute the latest listing may be wrong, and after a restart there may be no agreed one.
            let host = &context.host;
            let may_vote = |node: &NodeId| {
                let agreed = directory::node(host.agreed_directory.tables(), *node);
                let latest = || directory::node(host.directory.tables(), *node);
                let row = agreed.filter(|_| is_disputed).or_else(latest);
                !present.names(*node) && row.is_some_and(|it| it.duty == Duty::Votes)
            };
            nodes.extend(self.offers.keys().copied().find(may_vote));
        } else if let Some(placement) = self.current(&present) {
            self.step_towards(placement, &mut nodes, group, context);
            if placement.goal.iter().all(|node| nodes.contains(node)) {
                order = placement.order;
            }
        }
        let is_change = order != present.order || !present.voters.nodes().eq(nodes.iter().copied());
        is_change && group.change_voters(&nodes, order, context)
    }

    /// Seats one volunteer, if there is any.
    fn step_towards(
        &self,
        placement: &Placement,
        nodes: &mut Vec<NodeId>,
        group: &Group,
        context: &Context<'_>,
    ) {
        let Placement { goal, order, .. } = placement;
        let has_offered = |node| self.offers.get(node).is_some_and(|it| it.0 == *order);
        let Some(&joiner) = goal
            .iter()
            .find(|it| !nodes.contains(it) && has_offered(it))
        else {
            return;
        };
        if nodes.len() < goal.len() {
            return nodes.push(joiner);
        }
        let peers = &context.host.peers;
        let zone = |node| {
            directory::node(context.host.directory.tables(), node)
                .map(|it| it.sighting.machine.zone)
        };
        let worth = |node| Worth {
            is_up: peers.is_up(node),
            can_write: peers.disk_failing_since(node).is_none(),
            keeps_a_zone: zone(node) != zone(joiner),
            is_keeping_up: group.is_keeping_up(node),
        };
        let leavers = nodes.iter_mut().filter(|node| !goal.contains(node));
        if let Some(leaver) = leavers.min_by_key(|node| worth(**node)) {
            *leaver = joiner;
        }
    }

    fn report(&mut self, present: &Configuration, delivery: &Delivery, context: &mut Context<'_>) {
        if (self.placement.as_ref()).is_some_and(|it| it.seating.at() < present.at)
            && !self.awaits_players(present, delivery, context)
        {
            context.tell_directory(Subject::Voters, calls::seat(context.world, present));
        }
    }

    /// Whether a node that has just left still has players, who may yet take up its invitations.
    fn awaits_players(
        &mut self,
        present: &Configuration,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) -> bool {
        let has_players = |node| {
            !present.names(node)
                && context.host.peers.is_up(node)
                && players_at(node, delivery, context) > 0
        };
        if !self.leavers().any(has_players) || planted("close-a-leavers-players") {
            return false;
        }
        self.withheld.take_if(|it| it.0 != present.at);
        let limit = context.now() + context.tuning().node_lost;
        let (_, until) = *self.withheld.get_or_insert((present.at, limit));
        !context.has_come(until)
    }

    /// The placement, unless the world has carried out a later order.
    fn current(&self, present: &Configuration) -> Option<&Placement> {
        self.placement
            .as_ref()
            .filter(|it| it.order >= present.order)
    }
}

/// What a voter is worth beside a joiner, field by field. Of two that are to leave, the lesser goes first, so that the
/// world is no worse off in between.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Worth {
    is_up: bool,
    can_write: bool,
    /// It comes before lag, which may pass at any moment. Two voters in one zone would last until the next step.
    keeps_a_zone: bool,
    is_keeping_up: bool,
}

/// The voter that has been declared lost, if the world has only one other. That one can lead, and commit with
/// a learner's help. But no copy can serve until there is a new voter, since a read needs two seated lives.
pub(crate) fn lost_partner(configuration: &Configuration, peers: &Peers) -> Option<NodeId> {
    let mut seats = configuration.voters.lives();
    let lost = seats.find(|seat| peers.lost().contains(&seat.disk))?;
    (configuration.voters.len() == LEAST_SEATS).then_some(lost.node)
}

/// A directory that cannot serve gives no orders, even to itself. No node ever drops its copy of it.
fn needs_no_order(is_disputed: bool, context: &Context<'_>) -> bool {
    let is_tied = is_disputed
        && context.configuration.voters.len() == LEAST_SEATS
        && !planted("dispute-waits-for-an-order");
    context.world == WorldId::DIRECTORY
        && (is_tied || lost_partner(&context.configuration, &context.host.peers).is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_voter_in_the_joiners_zone_leaves_before_one_that_lags_but_not_before_one_that_is_down() {
        let neighbour = Worth {
            is_up: true,
            can_write: true,
            keeps_a_zone: false,
            is_keeping_up: true,
        };
        let laggard = Worth {
            keeps_a_zone: true,
            is_keeping_up: false,
            ..neighbour
        };
        let absent = Worth {
            is_up: false,
            ..laggard
        };
        assert!(absent < neighbour && neighbour < laggard);
    }
}
