//! Which links the node needs, and what its copies make of whatever happens on them.

use std::collections::BTreeSet;

use reprise_actor::{Effect, Now, Report, Response, ToGateway};
use reprise_directory as directory;
use reprise_types::probe::planted;
use reprise_types::{Moment, NodeId, Position, WorldId};

use crate::fleet::FleetEvent;
use crate::fleet::rivals::was_never_alone;
use crate::host::Host;
use crate::limits::{
    FOUNDER_DIAL_WAIT, LEAST_TURNS_PER_CALL, MAX_WRITE_SPACING, PEER_SPACING_DIVISOR,
};
use crate::outside::relay;
use crate::peers::Load;
use crate::peers::frame::Frame;
use crate::peers::message::{Body, Envelope, Message, SnapshotMessage};
use crate::replicator::Replicator;
use crate::replicator::dispatch::Mail;

/// The calls to retired nodes.
#[derive(Default)]
pub(crate) struct Calls {
    /// Whose turn it is.
    retiree: Option<NodeId>,
    turns: usize,
    next_at: Moment,
}

/// The founders that did not reach this process soon after it started. They may have an old address for it,
/// which it cannot know if it has had a new disk since it moved.
#[derive(Default)]
pub(crate) struct UnheardFounders {
    since: Option<Moment>,
    /// One stays here after it is heard, since a link that is no longer dialled is closed.
    nodes: Option<BTreeSet<NodeId>>,
}

impl UnheardFounders {
    fn review(&mut self, host: &mut Host, now: Moment) {
        let founders = host.process.config.fellow_founders();
        let mut unheard = founders.filter(|&it| !host.peers.is_up(it)).peekable();
        let is_due =
            self.nodes.is_none() && now >= *self.since.get_or_insert(now) + FOUNDER_DIAL_WAIT;
        // No one has moved in a cluster that has yet to be founded. Its founders only started at different times.
        let are_all_new = host.peers.founding().is_none() && unheard.peek().is_none();
        if is_due || are_all_new {
            let nodes = Some(unheard.collect());
            host.are_links_stale |= nodes != self.nodes;
            self.nodes = nodes;
        }
    }

    fn contains(&self, node: NodeId) -> bool {
        self.nodes.as_ref().is_some_and(|it| it.contains(&node))
    }
}

/// Whether others may have an old address for this node. A founder with a new disk knows that only from the directory.
fn has_moved(host: &Host) -> bool {
    let config = &host.process.config;
    config.peer_address.is_some()
        || directory::has_moved(host.directory.tables(), config.node)
            && !planted("new-disk-forgets-a-move")
}

/// Where else to dial a peer. Two nodes that have both moved cannot tell which of each other's addresses is the newest.
fn alternatives(
    node: NodeId,
    told: Option<String>,
    host: &Host,
) -> impl Iterator<Item = (NodeId, String)> {
    let config = &host.process.config;
    let listed = directory::node(host.directory.tables(), node).map(|it| it.peer);
    let contact = config.contacts.iter().rfind(|it| it.id == node);
    let peers = listed
        .into_iter()
        .chain(told)
        .chain(contact.map(|it| it.peer.clone()));
    peers.filter(|_| has_moved(host)).map(move |it| (node, it))
}

impl Replicator {
    /// A node keeps links to the voters of its worlds. The directory's voters keep one to every
    /// node, since any of them may have to be the fleet controller.
    fn wanted_peers(&mut self, now: Now) -> BTreeSet<NodeId> {
        let (directory, config) = (&self.host.directory, &self.host.process.config);
        let mut wanted: BTreeSet<_> = config.fellow_founders().collect();
        let contacts = config.contacts.iter().map(|it| it.id);
        wanted.extend(contacts.filter(|&it| directory::node(directory.tables(), it).is_none()));
        wanted.extend(self.partners.current(&self.copies, &self.host));
        for world in self.host.deletions.worlds().chain(self.creations.worlds()) {
            wanted.extend(self.host.likely_voters(world));
        }
        self.host.receivers.retain(|_, until| *until > now.steady);
        for &world in self.host.receivers.keys() {
            wanted.extend(self.host.likely_voters(world));
        }
        for world in self.host.abandonments.worlds() {
            wanted.extend(self.host.possible_voters(world));
        }
        // A voter that was without its seat for a while may have it back, and lead.
        let placement = directory::placement(directory.tables(), WorldId::DIRECTORY);
        wanted.extend(placement.into_iter().flat_map(|it| it.goal));
        let voters = *self.directory_copy().configuration();
        if voters.names(config.node) {
            wanted.extend(directory::nodes(directory.tables()).map(|node| node.id));
        }
        if self.is_lost_from_view() {
            wanted.extend(self.told_addresses.keys());
        }
        wanted.retain(|&it| it != config.node && !directory::is_retired(directory.tables(), it));
        wanted.extend(self.calls.retiree);
        wanted
    }

    pub(crate) fn review_wanted_links(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if let Some(kept) = self.address_file.poll() {
            for (node, address) in kept.iter().cloned() {
                self.told_addresses.entry(node).or_insert(address);
            }
            self.host.are_links_stale = true;
        }
        self.choose_retiree(now.steady);
        self.unheard_founders.review(&mut self.host, now.steady);
        if !std::mem::take(&mut self.host.are_links_stale) {
            return;
        }
        let wanted = self.wanted_peers(now);
        let (directory, config) = (&self.host.directory, &self.host.process.config);
        let voters = *self.directory_copy().configuration();
        (self.host.peers).want(&wanted, &mut self.shard.random, now.steady);

        // Founders always want each other, so it is enough that the later dials the earlier. That
        // ends when the directory first moves, since a founder may then be retired unawares. It also
        // ends for a founder with a new address, which the others have not been given.
        let has_moved =
            has_moved(&self.host) || config.founders.iter().any(|it| !voters.names(it.id));
        let is_left = |node| {
            !has_moved
                && !self.unheard_founders.contains(node)
                && node > config.node
                && config.fellow_founders().any(|it| it == node)
        };
        let linked = self.host.peers.linked();
        self.told_addresses.retain(|node, _| wanted.contains(node));
        let address = |node| {
            let listed = directory.member(node, config).map(|member| member.peer);
            let told = || self.told_addresses.get(&node).cloned();
            let contact = || config.contacts.iter().find(|it| it.id == node);
            let retiree = || directory::retirees(directory.tables()).find(|it| it.node == node);
            let peer = (listed.or_else(told))
                .or_else(|| Some(contact()?.peer.clone()))
                .or_else(|| Some(retiree()?.peer));
            Some((node, peer?))
        };
        self.lacks_addresses = voters
            .nodes()
            .any(|it| wanted.contains(&it) && address(it).is_none());
        if voters.names(config.node) && !self.lacks_addresses {
            let is_given = |node| config.founders.iter().any(|it| it.id == node);
            let others = voters
                .nodes()
                .filter(|&it| it != config.node && !is_given(it));
            let folder = self.host.process.folder.clone();
            (self.address_file).save(others.filter_map(address).collect(), folder, effects);
        }
        let others = |it| alternatives(it, self.told_addresses.get(&it).cloned(), &self.host);
        let addresses = linked.flat_map(|it| address(it).into_iter().chain(others(it)));
        self.addresses = Vec::from_iter(BTreeSet::from_iter(addresses));
        let addresses = Vec::from_iter(self.addresses.iter().filter(|it| !is_left(it.0)).cloned());
        if addresses != self.dialled {
            self.dialled.clone_from(&addresses);
            effects.push(Effect::Dial(addresses));
        }
    }

    /// Whether it is empty and at a new address. It then knows only the founders, and no other node can dial it.
    fn is_lost_from_view(&self) -> bool {
        self.host.process.config.peer_address.is_some()
            && self.directory_copy().primary().is_none()
            && self.host.directory.position() == Position(0)
    }

    /// A voter that is out of reach of a node that has moved may have moved too, and then neither can dial the other.
    pub(super) fn needs_addresses(&self) -> bool {
        let config = &self.host.process.config;
        let is_away = |it| it != config.node && !self.host.peers.is_up(it);
        self.lacks_addresses
            || self.is_lost_from_view()
            || has_moved(&self.host) && self.directory_copy().configuration().nodes().any(is_away)
    }

    /// A retired node may know of no one who is left, so the directory's voters call one after another.
    fn choose_retiree(&mut self, now: Moment) {
        if now < self.calls.next_at {
            return;
        }
        let config = &self.host.process.config;
        let votes = self.directory_copy().configuration().names(config.node);
        let retirees = directory::retirees(self.host.directory.tables()).map(|it| it.node);
        let retirees = Vec::from_iter(retirees.filter(|&it| votes && it != config.node));
        let place = self.calls.turns % retirees.len().max(LEAST_TURNS_PER_CALL);
        let retiree = retirees.get(place).copied();

        self.host.are_links_stale |= retiree != self.calls.retiree;
        self.calls = Calls {
            retiree,
            turns: self.calls.turns + 1,
            next_at: now + config.tuning.node_lost,
        };
    }

    pub(crate) fn receive(&mut self, bytes: &[u8], now: Now, effects: &mut Vec<Effect>) {
        if let Some(envelope) = Envelope::decode(bytes) {
            self.on_envelope(envelope, now, effects);
        }
    }

    pub(crate) fn on_envelope(&mut self, envelope: Envelope, now: Now, effects: &mut Vec<Effect>) {
        if !self.may_overtake_mail(&envelope) {
            self.open_mail(now, effects);
        }
        let ours = self.host.peers.founding();
        if let Body::Ping(ping) = &envelope.body
            && ours.is_some()
            && envelope.founding == ours
        {
            let event = FleetEvent::Pinged {
                disk: ping.life.disk,
                growth: ping.health.growth,
                has_rival: ping.health.has_rival,
                lost: ping.lost.clone(),
            };
            self.tell_fleet(event, now, effects);
        }
        let (peers, random) = (&mut self.host.peers, &mut self.shard.random);
        let (links, was_up) = (peers.linked().len(), peers.is_up(envelope.from));
        let arrival = peers.receive(envelope, random, now.steady);
        self.host.are_links_stale |= self.host.peers.linked().len() != links;
        let Some(arrival) = arrival else {
            return;
        };

        let from = arrival.from;
        if let Some(id) = arrival.founding {
            let event = FleetEvent::FoundingHeard {
                peer: from,
                id,
                is_new_stranger: arrival.is_new_stranger,
            };
            self.tell_fleet(event, now, effects);
        }
        if arrival.is_new_process {
            if was_up {
                self.report_link(from, false, effects);
            }
            self.forget_peer(from);
        }
        if arrival.is_news {
            self.review_links(now, effects);
            self.wake_for_peer(from);
        }
        if arrival.follows_gap {
            for (&world, copy) in self.copies.iter_mut() {
                self.woken
                    .extend(copy.on_messages_lost(from, now.steady).then_some(world));
            }
        }
        if let Some(body) = arrival.body.filter(|_| !self.host.has_rival) {
            self.on_body(from, body, now, effects);
        }
    }

    /// Whether it leaves its link and every other world's copy as they are. Mail is answered on the link that it came by,
    /// and must have been counted before its sender is forgotten or fenced.
    fn may_overtake_mail(&self, envelope: &Envelope) -> bool {
        let is_routine = match &envelope.body {
            Body::World(..) | Body::Frame(_) => true,
            Body::Ping(ping) => ping.lost.is_empty() && !ping.health.has_rival,
            _ => false,
        };
        is_routine && (self.host.peers.is_next(envelope) || planted("mail-outlives-its-process"))
    }

    fn on_body(&mut self, from: NodeId, body: Body, now: Now, effects: &mut Vec<Effect>) {
        match body {
            Body::World(world, message) => {
                if let Some((from, message)) =
                    relay::unwrap((from, world), message, &mut self.host, effects)
                {
                    self.on_message(from, world, message, now, effects);
                }
            }
            Body::AwaitStart(world) => self.on_start_awaited(world, from, now, effects),
            Body::Closed(closure) => self.on_closure(closure),
            Body::Deleting => self.tell_fleet(FleetEvent::DeletionHeard, now, effects),
            Body::Started(world) => self.on_start_told(world, false, effects),
            Body::Unfillable(world) => self.on_start_told(world, true, effects),
            Body::NodeReport(node_report) => self.tell_fleet(
                FleetEvent::PeerReport(from, Box::new(node_report)),
                now,
                effects,
            ),
            Body::Addresses(addresses) => {
                for (node, address) in addresses {
                    let earlier = self.told_addresses.insert(node, address.clone());
                    self.host.are_links_stale |= earlier != Some(address);
                }
            }
            Body::Ping(ping) => {
                self.review_claim(from, &ping, effects);
                if ping.health.lacks_addresses {
                    self.tell_addresses(from, effects);
                }
            }
            Body::Note(note) => self.on_note(from, note, effects),
            Body::Frame(Frame { life, items }) if life.node == from => {
                for (world, item) in items {
                    self.post(world, Mail::Item(life, item), now, effects);
                }
            }
            Body::Frame(_) | Body::Part(_) | Body::SlowPing(..) => {}
            Body::Abridged(_) | Body::LacksModule(_) => {}
        }
    }

    fn tell_addresses(&mut self, peer: NodeId, effects: &mut Vec<Effect>) {
        let (directory, config) = (&self.host.directory, &self.host.process.config);
        let mut nodes = BTreeSet::from_iter(self.directory_copy().configuration().nodes());
        // Any node may have the best log of a directory that has stopped, and it must hear from every voter.
        if nodes.contains(&peer) && self.directory_copy().primary().is_none() {
            nodes.extend(directory::nodes(directory.tables()).map(|it| it.id));
        }
        let members = nodes
            .into_iter()
            .filter_map(|node| directory.member(node, config));
        // A founder's own `--member` says nothing of a move.
        let listed = |node| directory::node(directory.tables(), node).map(|it| it.peer);
        let addresses = members.map(|it| (it.id, listed(it.id).unwrap_or(it.peer)));
        let addresses = Body::Addresses(addresses.collect());
        self.host.peers.send(peer, addresses, effects);
    }

    fn on_message(
        &mut self,
        from: NodeId,
        world: WorldId,
        mut message: Message,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        if message.is_routine() && self.workers.has(world) {
            self.disown_growth(&mut message);
            return self.post(world, Mail::Message(from, Box::new(message)), now, effects);
        }
        self.deliver(from, world, message, now, effects);
    }

    fn disown_growth(&self, message: &mut Message) {
        if let Message::Replication(it) = message
            && was_never_alone(self.directory_copy().configuration())
        {
            it.disown_growth();
        }
    }

    /// Gives a message to its copy at once.
    pub(crate) fn deliver(
        &mut self,
        from: NodeId,
        world: WorldId,
        mut message: Message,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        self.open_mail_before(world, now, effects);
        self.disown_growth(&mut message);
        if let Message::Ending(ending, reach) = &message {
            self.host.deletions.answer(world, ending, *reach, effects);
        } else if let Message::Abandoning(answer) = message {
            self.host.abandonments.hear(world, from, answer);
        } else if let Message::Played = message {
            let copy = self.copies.get_mut(&world);
            let is_news = copy.is_some_and(|it| it.on_played_elsewhere());
            self.woken.extend(is_news.then_some(world));
        } else if (self.copies.get(&world))
            .is_some_and(|copy| copy.is_held() || matches!(message, Message::Template(_)))
        {
            self.wake(world, message.is_routine());
            self.lend_turn(world, now, effects, |copy, context| {
                copy.on_message(from, message, context);
            });
        } else if let Message::Snapshot(SnapshotMessage::Remind { index, .. }) = message {
            let answer = Message::Snapshot(SnapshotMessage::Withdrawn { index });
            self.host
                .peers
                .send(from, Body::World(world, answer), effects);
        } else if let Message::Replication(_) = message {
            let has_left = self.is_unwanted(world);
            let answer = Body::World(world, Message::NoCopy { has_left });
            self.host.peers.send(from, answer, effects);
            self.seek_fresh_directory(now, effects);
        }
    }

    pub(crate) fn forget_peer(&mut self, peer: NodeId) {
        (self.copies.values_mut()).for_each(|copy| copy.forget_peer(peer));
        self.shard.common().directory_batches.on_lost_touch(peer);
        self.wake_for_peer(peer);
    }

    pub(super) fn prune_links(&mut self, now: Now, effects: &mut Vec<Effect>) {
        for peer in self.host.peers.prune(now.steady) {
            self.open_mail(now, effects);
            self.report_link(peer, false, effects);
            self.forget_peer(peer);
            self.host.are_links_stale = true;
        }
    }

    fn report_link(&self, peer: NodeId, up: bool, effects: &mut Vec<Effect>) {
        let matters = up || self.host.peers.is_wanted(peer);
        let peer = self.host.directory.name(peer, &self.host.process.config);
        effects.push(Effect::Report(match matters {
            true => Report::Link { peer, up },
            false => Report::Unlinked { peer },
        }));
    }

    /// Once in each round of pings, tells the gateways and the shell how few packets they must make do with.
    pub(super) fn review_congestion(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        if self.host.peers.deadline().is_some_and(|due| now < due) {
            return;
        }
        let (is_late, was_held_up) = (
            self.host.stutter.is_late(),
            self.host.stutter.was_held_up(now),
        );
        let Host { peers, process, .. } = &mut self.host;
        let (node, tuning) = (&process.waiting_writes, &process.config.tuning);
        let is_crowded = process.entrance.is_crowded(tuning);
        // A node with one busy world paces that world's watchers by its own lag.
        let is_late = (node.take_late_worlds() || is_late) && node.is_batching();
        // With no part full, it is late for some reason that fewer writes would not cure.
        let is_late = is_late && node.pressure().is_full();
        let load = Load {
            is_late: is_late && is_crowded,
            is_losing: node.is_losing_packets() && is_crowded,
            was_held_up,
            has_idle_cores: node.has_idle_cores(),
            gateways: process.config.gateways,
            writes: is_crowded.then(|| node.writes()),
        };
        if let Some(spacing) = peers.review_congestion(load, now) {
            process.waiting_writes.set_write_spacing(spacing);
            effects.push(Effect::SpacePeerWrites(spacing / PEER_SPACING_DIVISOR));
        }
        if peers.write_spacing() >= MAX_WRITE_SPACING {
            process.entrance.on_overrun(tuning, now);
        } else if peers.write_spacing() > tuning.lag_for(Response::RefuseNewcomersForSpacing) {
            process.entrance.on_full(tuning, now);
        }
    }

    pub(crate) fn review_links(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let missed_every_peer = self.host.peers.misses_every_peer();
        for (peer, up) in self.host.peers.review(now.steady) {
            if planted("vote-before-the-fold") {
                self.copies.skip_folds();
            }
            self.report_link(peer, up, effects);
            let news = || ToGateway::Link(peer, up);
            (self.host.process).tell_gateways(WorldId::DIRECTORY, effects, news);
            self.tell_fleet(FleetEvent::LinkChanged, now, effects);
            self.wake_for_peer(peer);
        }
        if self.host.peers.misses_every_peer() != missed_every_peer {
            for peer in Vec::from_iter(self.host.peers.linked()) {
                self.wake_for_peer(peer);
            }
        }
    }
}
