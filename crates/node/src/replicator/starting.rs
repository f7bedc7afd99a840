//! Finding out whether a new world has started, for the gateway that was asked to create it.
//!
//! The directory learns of a machine's loss a moment late, so a row there does not show that a world can
//! ever elect a primary. A committed entry does.
//!
//! A link costs its two nodes a stream of pings, so a node makes none just to ask. If it lacks one to a voter it asks
//! through the directory's primary, which has a link to every node, unless that has brought no answer for a while.

use std::collections::{BTreeMap, BTreeSet};

use reprise_actor::{Done, Effect, Now, Ticket};
use reprise_types::probe::reached;
use reprise_types::{Features, Moment, NodeId, WorldId};

use crate::copy::WorldCopy;
use crate::peers::message::Body;
use crate::replicator::Replicator;

/// Who is waiting for a world to start, and until when each question stands unless it is repeated.
#[derive(Default)]
pub(crate) struct Creations {
    gateways: BTreeMap<(WorldId, Ticket), Question>,
    /// The nodes that have asked this one, itself included.
    nodes: BTreeMap<(WorldId, NodeId), Moment>,
    /// The worlds that this node is to ask about for others, once its directory lists them.
    unrelayed: BTreeSet<WorldId>,
}

struct Question {
    first_at: Moment,
    until: Moment,
    needs_links: bool,
}

impl Creations {
    /// Those to whose voters the node needs links.
    pub(crate) fn worlds(&self) -> impl Iterator<Item = WorldId> {
        let direct = self.gateways.iter().filter(|it| it.1.needs_links);
        direct.map(|(&(world, _), _)| world)
    }

    fn askers(&self, world: WorldId) -> impl Iterator<Item = NodeId> {
        let all = (world, NodeId(0))..=(world, NodeId(u64::MAX));
        self.nodes.range(all).map(|(&(_, node), _)| node)
    }

    /// Returns whether any has lapsed.
    pub(crate) fn prune(&mut self, now: Moment) -> bool {
        self.nodes.retain(|_, until| now < *until);
        self.gateways
            .extract_if(.., |_, it| it.until <= now)
            .count()
            > 0
    }
}

impl Replicator {
    pub(crate) fn await_start(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        let (own, patience) = {
            let config = &self.host.process.config;
            (config.node, config.tuning.node_lost)
        };
        let can_relay = Features::at(self.host.directory.revision()).relays_starts;
        let relay = self.directory_copy().primary().filter(|_| can_relay);
        let earlier = self.creations.gateways.get(&(world, ticket));
        let first_at = earlier.map_or(now.steady, |it| it.first_at);
        let needs_links = relay.is_none() || now.steady >= first_at + patience / 2;
        self.host.are_links_stale |= needs_links != earlier.is_some_and(|it| it.needs_links);
        let question = Question {
            first_at,
            until: now.steady + patience,
            needs_links,
        };
        self.creations.gateways.insert((world, ticket), question);

        self.on_start_awaited(world, own, now, effects);
        let mut asked = self.host.likely_voters(world);
        let is_beyond_reach = asked.iter().any(|&it| !self.host.peers.is_up(it));
        asked.extend(relay.filter(|it| is_beyond_reach && !asked.contains(it)));
        for node in asked {
            (self.host.peers).send(node, Body::AwaitStart(world), effects);
        }
    }

    /// Asks a world's voters for the nodes that have asked this one, as the directory's primary.
    pub(super) fn relay_questions(&mut self, effects: &mut Vec<Effect>) {
        for world in std::mem::take(&mut self.creations.unrelayed) {
            let voters = self.host.likely_voters(world);
            // A voter has links of its own. So no question can go to and fro between two that each think they lead.
            if self.creations.askers(world).all(|it| voters.contains(&it)) {
                continue;
            }
            (self.creations.unrelayed).extend(voters.is_empty().then_some(world));
            for voter in voters {
                reached(
                    "node: the directory's primary asks for another whether a world has started",
                );
                (self.host.peers).send(voter, Body::AwaitStart(world), effects);
            }
        }
    }

    pub(crate) fn on_start_awaited(
        &mut self,
        world: WorldId,
        from: NodeId,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        let until = now.steady + self.host.process.config.tuning.node_lost;
        self.creations.nodes.insert((world, from), until);
        let own = self.host.process.config.node;
        if from != own
            && self.directory_copy().primary() == Some(own)
            && !self.host.likely_voters(world).contains(&from)
        {
            self.creations.unrelayed.insert(world);
        }
        if self.copies.contains_key(&world) {
            self.with_copy(world, now, effects, WorldCopy::on_awaited);
        }
        self.announce_start(world, effects);
    }

    /// Answers whoever is waiting, if the world has started by now, or cannot.
    pub(crate) fn announce_start(&mut self, world: WorldId, effects: &mut Vec<Effect>) {
        if self.creations.askers(world).next().is_none() {
            return;
        }
        let is_unfillable = self.copies.get(&world).is_some_and(|it| it.is_unfillable())
            && Features::at(self.host.directory.revision()).matches_tell_of_no_room;
        if is_unfillable || self.has_started(world) {
            self.answer_askers(world, is_unfillable, effects);
        }
    }

    /// A peer says that the world has started, or cannot.
    pub(super) fn on_start_told(
        &mut self,
        world: WorldId,
        is_unfillable: bool,
        effects: &mut Vec<Effect>,
    ) {
        let own = self.host.process.config.node;
        if self.directory_copy().primary() == Some(own) {
            self.answer_askers(world, is_unfillable, effects);
        }
        match is_unfillable {
            false => self.end_wait_for(world, || Done::Started, effects),
            true => self.end_wait_for(world, || Done::Unfillable, effects),
        }
    }

    fn answer_askers(&mut self, world: WorldId, is_unfillable: bool, effects: &mut Vec<Effect>) {
        let askers = (world, NodeId(0))..=(world, NodeId(u64::MAX));
        for ((_, node), _) in Vec::from_iter(self.creations.nodes.extract_if(askers, |_, _| true)) {
            match (node == self.host.process.config.node, is_unfillable) {
                (true, false) => self.end_wait_for(world, || Done::Started, effects),
                (true, true) => self.end_wait_for(world, || Done::Unfillable, effects),
                (false, false) => self.host.peers.send(node, Body::Started(world), effects),
                (false, true) => self.host.peers.send(node, Body::Unfillable(world), effects),
            }
        }
    }

    fn has_started(&self, world: WorldId) -> bool {
        (self.copies.get(&world)).is_some_and(|it| it.has_started(&self.host.peers))
    }

    fn end_wait_for(&mut self, world: WorldId, done: fn() -> Done, effects: &mut Vec<Effect>) {
        for ((_, ticket), question) in self
            .creations
            .gateways
            .extract_if(.., |it, _| it.0 == world)
        {
            effects.push(ticket.done(world, done()));
            self.host.are_links_stale |= question.needs_links;
        }
    }
}
