//! Which links the node needs, and what its copies make of whatever happens on them.

use std::collections::BTreeSet;

use reprise_types::roster::Roster;
use reprise_types::{NodeId, WorldId};
use reprise_world::directory;

use super::copy::WorldCopy;
use super::message::{Body, Message};
use super::turn::Host;
use super::{Replicator, suspect};
use crate::gateway::ToGateway;
use crate::{Effect, Now, Report};

impl Replicator {
    /// A node keeps links to the members of its worlds. The directory's voters keep one to every
    /// node, since any of them may have to be the steward.
    pub(super) fn review_wanted_links(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if !std::mem::take(&mut self.host.are_links_stale) {
            return;
        }
        let (listing, config) = (&self.host.listing, &self.host.process.config);
        let rosters = self.copies.values().map(WorldCopy::company);
        let mut wanted: BTreeSet<_> = rosters.flat_map(Roster::members).collect();
        if self.directory().company().names(config.node) {
            wanted.extend(directory::nodes(listing.tables()).map(|node| node.id));
        }
        wanted.extend(config.fellow_founders());
        wanted.retain(|&it| it != config.node && !directory::is_retired(listing.tables(), it));
        (self.host.peers).want(&wanted, &mut self.host.random, now.steady);

        // Founders always want each other, so it is enough that the later dials the earlier. That
        // ends when the directory first moves, since a founder may then be retired unawares.
        let has_moved = self.directory().committed_roster().version > 1;
        let is_left = |node| {
            !has_moved && node > config.node && config.fellow_founders().any(|it| it == node)
        };
        let linked = self.host.peers.linked().filter(|&node| !is_left(node));
        self.hearsay.retain(|node, _| wanted.contains(node));
        let address = |node| {
            let listed = listing.member(node, config).map(|member| member.peer);
            Some((node, listed.or_else(|| self.hearsay.get(&node).cloned())?))
        };
        let addresses: Vec<_> = linked.filter_map(address).collect();
        if addresses != self.dialled {
            self.dialled.clone_from(&addresses);
            effects.push(Effect::Dial(addresses));
        }
    }

    pub(super) fn receive(&mut self, bytes: &[u8], now: Now, effects: &mut Vec<Effect>) {
        let Host { peers, random, .. } = &mut self.host;
        let links = peers.linked().len();
        let arrival = peers.receive(bytes, random, now.steady);
        self.host.are_links_stale |= self.host.peers.linked().len() != links;
        let Some(arrival) = arrival else {
            return;
        };
        if arrival.is_new_process {
            self.forget_peer(arrival.from);
            self.announce_boots(effects);
        }
        if arrival.is_news {
            self.review_links(now, effects);
            self.stir_all();
        }

        let from = arrival.from;
        if let Some(Body::World(WorldId::DIRECTORY, Message::Inquire { .. })) = arrival.body {
            self.introduce(from, effects);
        }
        match arrival.body {
            Some(Body::World(_, Message::Addresses(addresses))) => {
                self.hearsay.extend(addresses);
                self.host.are_links_stale = true;
            }
            Some(Body::World(world, message)) if self.copies.contains_key(&world) => {
                self.with_copy(world, now, effects, |copy, turn| {
                    copy.on_message(from, message, turn);
                });
            }
            Some(Body::World(world, message)) => {
                self.answer_without_copy(from, world, &message, effects)
            }
            Some(Body::Ping(ping)) => self.learn_directory_roster(ping.directory, now, effects),
            Some(Body::Census(census)) => self.steward.on_census(from, census, now.steady),
            None => {}
        }
    }

    /// A wiped node must hear from all of the directory's members before it can read their addresses
    /// there, and one whose disk has stalled cannot read its address to call it.
    fn introduce(&mut self, suspect: NodeId, effects: &mut Vec<Effect>) {
        let (listing, config) = (&self.host.listing, &self.host.process.config);
        let members = self.directory().roster().members();
        let members = members.filter_map(|node| listing.member(node, config));
        let addresses = Message::Addresses(members.map(|it| (it.id, it.peer)).collect());
        let body = Body::World(WorldId::DIRECTORY, addresses);
        self.host.peers.send(suspect, body, effects);
    }

    fn answer_without_copy(
        &mut self,
        from: NodeId,
        world: WorldId,
        question: &Message,
        effects: &mut Vec<Effect>,
    ) {
        let listed = self.host.listing.roster(world);
        if self.can_testify_without_copy(world)
            && let Some(answer) = suspect::answer_without_copy(question, listed)
        {
            self.host
                .peers
                .send(from, Body::World(world, answer), effects);
        }
    }

    pub(super) fn learn_directory_roster(
        &mut self,
        roster: Roster,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        if roster.version > self.directory().committed_roster().version {
            self.with_copy(WorldId::DIRECTORY, now, effects, |copy, turn| {
                copy.learn(roster, turn)
            });
        }
    }

    pub(super) fn forget_peer(&mut self, peer: NodeId) {
        (self.copies.values_mut()).for_each(|copy| copy.forget_peer(peer));
        self.stir_all();
    }

    pub(super) fn review_links(&mut self, now: Now, effects: &mut Vec<Effect>) {
        for (peer, up) in self.host.peers.review(now.steady) {
            if !up {
                (self.copies.values_mut()).for_each(|copy| copy.on_link_down(peer));
            }
            if up || self.host.peers.is_wanted(peer) {
                let peer = self.host.listing.name(peer, &self.host.process.config);
                effects.push(Effect::Report(Report::Link { peer, up }));
            }
            self.steward.on_link_changed(now.steady);
            self.stir_all();
        }
    }

    /// The steward lists every node's boot, but a world may be created before it has.
    pub(super) fn announce_boots(&self, effects: &mut Vec<Effect>) {
        let Host { process, peers, .. } = &self.host;
        let voters = self.directory().roster().voters();
        let boots: Vec<_> = voters.filter_map(|voter| peers.boot(voter)).collect();
        process.tell_gateways(WorldId::DIRECTORY, effects, || {
            ToGateway::Boots(boots.clone())
        });
    }
}
