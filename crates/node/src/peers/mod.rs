//! Which peers are within reach, and which run of each process is the current one.
//!
//! A link is up while each end hears the other, so a cut in one direction takes it down at both.
//! A world's messages cross it in order and at most once, and only between the two processes that shook
//! hands. A process whose disk has been declared lost gets no link, and nor does one of another founding.
//!
//! A link lasts for as long as either end wants it, and a little longer. So a node pings the
//! members of its worlds and whoever follows those worlds, however large the fleet is.

mod absence;
pub(crate) mod address_file;
mod assembly;
mod cadence;
pub(crate) mod calendar;
mod chunking;
mod congestion;
mod connection;
pub(crate) mod frame;
mod in_flight;
mod lag;
mod link;
pub(crate) mod message;
mod modules;
mod patience;
pub(crate) mod reports;
mod round_trip;
mod sending;
mod silence;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use reprise_actor::{Effect, Now, Process};
use reprise_types::membership::VoterId;
use reprise_types::probe::reached;
use reprise_types::{
    BootId, DiskId, Features, FoundingId, Identity, Moment, NodeId, Position, Revision, Timestamp,
    wire,
};

use self::assembly::Assembly;
pub(crate) use self::assembly::Part;
use self::cadence::{Cadence, Round, Urgency};
use self::chunking::ChunkedMessages;
pub(crate) use self::congestion::Load;
pub(crate) use self::in_flight::InFlightKey;
use self::in_flight::InFlightMessages;
use self::lag::Lag;
use crate::peers::calendar::Reading;
use crate::peers::message::{Body, Envelope, Health, Ping};
use crate::peers::reports::{EarlierCluster, Memory};

pub(crate) struct Peers {
    process: Arc<Process>,
    /// This node's, once its log has flushed that.
    founding: Option<FoundingId>,
    links: BTreeMap<NodeId, Link>,
    /// The disks that have been declared lost, which every ping helps to spread.
    lost: Vec<DiskId>,
    sent: u64,
    /// The callers who crowd this node, which every ping names.
    crowding: Vec<Identity>,
    next_ping: Moment,
    next_slow_ping: Moment,
    /// What its last pings said.
    health: Health,
    started_at: Moment,
    last_awake: Moment,
    /// How long every link at once has lately kept this node waiting.
    common_wait: round_trip::Peak,
    misses_every_peer: bool,
    congestion: congestion::Congestion,
    modules: modules::SharedModules,
}

#[derive(Default)]
struct Link {
    boot: Option<BootId>,
    founding: Option<FoundingId>,
    /// Whether it has been reported to be of another founding.
    is_stranger: bool,
    life: Option<VoterId>,
    lost_digest: u64,
    sent: u64,
    received: u64,
    in_flight: InFlightMessages,
    lag: Lag,
    chunked_messages: ChunkedMessages,
    unsent_items: frame::UnsentItems,
    assembly: Assembly,
    /// Ours changes whenever we meet a new process, so that an older one can never echo it.
    challenge: u64,
    echo: u64,
    heard_at: Option<Moment>,
    patience: patience::Patience,
    /// Whether a whole message has come since a connection last closed.
    is_connection_known: bool,
    /// Since when the next message has been coming.
    sending_since: Option<Moment>,
    hears_us: bool,
    /// `None` while it is up.
    down_since: Option<Moment>,
    up_since: Moment,
    absence: absence::Absence,
    /// Whether its process has said that it was asked to stop.
    was_stopped: bool,
    is_wanted: bool,
    /// When either end was last known to want it.
    wanted_at: Moment,
    owes_ping: bool,
    cadence: Cadence,
    clock: Option<(Timestamp, Moment)>,
    health: Health,
    crowding: Vec<Identity>,
    /// Since when each of its pings has said that its disk is failing.
    failing_since: Option<Moment>,
}

/// What a message from a peer amounts to.
pub(crate) struct Arrival {
    pub from: NodeId,
    /// It is from a process that has taken the place of the one we knew, if any.
    pub is_new_process: bool,
    /// The link has come up or gone down, or the peer's disk has filled or found room.
    pub is_news: bool,
    /// Messages before it have been lost.
    pub follows_gap: bool,
    /// The sender's, if it has one.
    pub founding: Option<FoundingId>,
    /// It is the first sign that the sender is of another founding.
    pub is_new_stranger: bool,
    pub body: Option<Body>,
}

impl Peers {
    pub(crate) fn new(process: Arc<Process>, lost: Vec<DiskId>, now: Moment) -> Self {
        Self {
            process,
            founding: None,
            links: BTreeMap::new(),
            lost,
            sent: 0,
            crowding: Vec::new(),
            next_ping: now,
            next_slow_ping: now,
            health: Health::default(),
            started_at: now,
            last_awake: now,
            common_wait: Default::default(),
            misses_every_peer: false,
            congestion: Default::default(),
            modules: Default::default(),
        }
    }

    /// These are the peers that this node needs.
    pub(crate) fn want(&mut self, wanted: &BTreeSet<NodeId>, random: &mut impl Rng, now: Moment) {
        for &peer in wanted {
            (self.links.entry(peer)).or_insert_with(|| Link::new(random, now));
        }
        for (peer, link) in &mut self.links {
            if std::mem::replace(&mut link.is_wanted, wanted.contains(peer)) {
                link.wanted_at = now;
            }
        }
    }

    pub(crate) fn linked(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.links.keys().copied()
    }

    pub(crate) fn has_link(&self, peer: NodeId) -> bool {
        self.links.contains_key(&peer)
    }

    pub(crate) fn is_wanted(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_wanted)
    }

    pub(crate) fn receive(
        &mut self,
        envelope: Envelope,
        random: &mut impl Rng,
        now: Moment,
    ) -> Option<Arrival> {
        if matches!(&envelope.body, Body::Ping(ping) if ping.is_wanted) {
            let link = self.links.entry(envelope.from);
            link.or_insert_with(|| Link::new(random, now)).wanted_at = now;
        }
        let link = self.links.get_mut(&envelope.from)?;
        if let Body::Ping(ping) = &envelope.body {
            link.lost_digest = ping.lost_digest;
            if self.lost.contains(&ping.life.disk) {
                reached("node: a machine that was declared lost is back");
                return None;
            }
        }

        let is_new_process = link.boot != Some(envelope.boot);
        if is_new_process && !link.meet(&envelope, now) {
            return None;
        }
        if envelope.sequence <= link.received {
            reached("node: a peer's message is late or repeated");
            return None;
        }
        let follows_gap =
            std::mem::replace(&mut link.received, envelope.sequence) != envelope.previous;
        link.owes_ping |= link.heard_at.is_none();
        (link.heard_at, link.sending_since) = (Some(now), None);
        link.is_connection_known = true;
        link.hears_us = envelope.hears_you && envelope.to_boot == Some(self.process.boot);
        link.founding = envelope.founding;
        let is_stranger = self
            .founding
            .zip(link.founding)
            .is_some_and(|(a, b)| a != b);
        let is_new_stranger = !std::mem::replace(&mut link.is_stranger, is_stranger) && is_stranger;

        let is_open = link.is_open(self.founding);
        let mut is_news = is_open != link.down_since.is_none();
        let body = match envelope.body {
            // Its challenge is echoed, so that it too finds out why there is no link.
            Body::Ping(ref ping) if is_stranger => {
                link.echo = ping.challenge;
                None
            }
            Body::Ping(ref ping) => {
                is_news |= link.health.is_disk_full != ping.health.is_disk_full;
                link.on_ping(ping, &self.process.config.tuning, now);
                Some(envelope.body)
            }
            Body::Part(part) if is_open => {
                // It makes room for the next.
                link.owes_ping = true;
                let whole = link.assembly.take(part, now);
                whole.and_then(|it| Some(wire::decode::<Envelope>(&it).ok()?.body))
            }
            body => is_open.then_some(body),
        };
        let had_body = body.is_some();
        let body = body.and_then(|it| self.modules.on_body(it, (envelope.from, envelope.boot)));
        Some(Arrival {
            from: envelope.from,
            is_new_process,
            is_news,
            follows_gap: follows_gap || had_body && body.is_none(),
            founding: envelope.founding,
            is_new_stranger,
            body,
        })
    }

    /// Whether it is from the process that the link knows, and no message before it has been lost.
    pub(crate) fn is_next(&self, envelope: &Envelope) -> bool {
        let link = self.links.get(&envelope.from);
        link.is_some_and(|it| it.boot == Some(envelope.boot) && it.received == envelope.previous)
    }

    pub(crate) fn founding(&self) -> Option<FoundingId> {
        self.founding
    }

    pub(crate) fn set_founding(&mut self, id: FoundingId) {
        self.founding = Some(id);
        (self.links.values_mut()).for_each(|link| link.owes_ping = true);
    }

    /// Whether a peer that hears this process says that it belongs to no founding yet.
    pub(crate) fn has_no_founding(&self, peer: NodeId) -> bool {
        let link = self.links.get(&peer);
        link.is_some_and(|it| it.heard_at.is_some() && it.hears_us && it.founding.is_none())
    }

    pub(crate) fn earlier_cluster(&self, peer: NodeId) -> Option<EarlierCluster> {
        self.links.get(&peer)?.health.earlier_cluster
    }

    /// Refuses a disk from now on. Returns whether that is news.
    pub(crate) fn fence(&mut self, disk: DiskId) -> bool {
        if self.lost.contains(&disk) {
            return false;
        }
        self.lost.push(disk);
        for link in self.links.values_mut() {
            if link.life.is_some_and(|life| life.disk == disk) {
                (link.boot, link.heard_at) = (None, None);
            }
        }
        true
    }

    pub(crate) fn archives(&self, peer: NodeId) -> bool {
        (self.links.get(&peer)).is_some_and(|link| link.health.archives)
    }

    /// How far a peer last said that it knows the directory.
    pub(crate) fn directory_of(&self, peer: NodeId) -> (u64, Position) {
        (self.links.get(&peer)).map_or_else(Default::default, |link| link.health.directory)
    }

    pub(crate) fn lost(&self) -> &[DiskId] {
        &self.lost
    }

    /// Drops the links that neither end has wanted for a while, and returns those.
    pub(crate) fn prune(&mut self, now: Moment) -> Vec<NodeId> {
        let linger = self.process.config.tuning.node_lost;
        let is_idle =
            |_: &NodeId, link: &mut Link| !link.is_wanted && now >= link.wanted_at + linger;
        let idle = self.links.extract_if(.., is_idle);
        idle.map(|(peer, _)| peer).collect()
    }

    /// Tells the gateways who crowds this node, and who crowds each peer that is up.
    pub(crate) fn set_crowding(&mut self, own: Vec<Identity>) {
        let up = self.links.iter().filter(|it| self.is_up(*it.0));
        let nodes = (up.map(|(&peer, link)| (peer, &link.crowding)))
            .chain([(self.process.config.node, &own)]);
        let callers = nodes.flat_map(|(node, callers)| callers.iter().map(move |&it| (node, it)));
        self.process.crowding.set(callers.collect());
        self.crowding = own;
    }

    /// `revision` is the directory's.
    fn begin_round(&mut self, revision: Revision, now: Now) -> Round {
        let tuning = &self.process.config.tuning;
        let is_due = now.steady >= self.next_ping;
        if is_due {
            self.next_ping = now.steady + until_next_ping(now, tuning.ping_interval);
        }
        let slow_interval = cadence::slow_interval(tuning);
        let is_slow_due = is_due && now.steady + tuning.ping_interval / 2 >= self.next_slow_ping;
        if let Some(interval) = slow_interval.filter(|_| is_slow_due) {
            self.next_slow_ping = now.steady + until_next_ping(now, interval);
        }
        Round {
            is_due,
            is_slow_due,
            slow_interval: slow_interval.filter(|_| Features::at(revision).peers_ping_slowly),
        }
    }

    /// `revision` is the directory's.
    pub(crate) fn ping(
        &mut self,
        health: Health,
        revision: Revision,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        let round = self.begin_round(revision, now);
        let is_news = health.is_news_beside(&std::mem::replace(&mut self.health, health));
        let lost_digest = self.lost.iter().fold(0, |digest, disk| digest ^ disk.0);
        for (&peer, link) in &mut self.links {
            let is_needed = health.votes_in_directory && link.health.votes_in_directory
                || link.health.revision < revision
                || link.lost_digest != lost_digest;
            let urgency = match is_needed {
                true => Urgency::Needed,
                false => link.urgency(&self.process.config.tuning, now.steady),
            };
            if std::mem::take(&mut link.owes_ping)
                || is_news && !link.cadence.is_prompt()
                || link.cadence.is_due(round, urgency)
            {
                self.sent += 1;
                let lost = (link.lost_digest != lost_digest).then(|| self.lost.clone());
                let ping = Body::from(Ping {
                    allows: link.cadence.on_ping(self.sent, round, urgency),
                    challenge: link.challenge,
                    echo: link.echo,
                    clock: now.wall,
                    health,
                    is_wanted: link.is_wanted,
                    life: self.process.life,
                    lost_digest,
                    lost: lost.unwrap_or_default(),
                    received: link.received,
                    crowding: self.crowding.clone(),
                });
                (link.lag).on_ping(self.sent, link.down_since.is_none(), now.steady);
                effects.push(Effect::SendPeer(
                    peer,
                    link.seal(&self.process, self.founding, self.sent, ping),
                ));
            }
        }
    }

    pub(crate) fn deadline(&self) -> Option<Moment> {
        (!self.links.is_empty()).then_some(self.next_ping)
    }

    pub(crate) fn is_up(&self, node: NodeId) -> bool {
        self.down_since(node).is_none()
    }

    pub(crate) fn down_since(&self, node: NodeId) -> Option<Moment> {
        match self.links.get(&node) {
            Some(link) => link.down_since,
            None => (node != self.process.config.node).then_some(self.started_at),
        }
    }

    pub(crate) fn boot(&self, node: NodeId) -> Option<BootId> {
        match node == self.process.config.node {
            true => Some(self.process.boot),
            false => self.links.get(&node)?.boot,
        }
    }

    /// The last that a node was seen to have.
    pub(crate) fn life(&self, node: NodeId) -> Option<VoterId> {
        match node == self.process.config.node {
            true => Some(self.process.life),
            false => self.links.get(&node)?.life,
        }
    }

    /// The peers that say they vote in the directory.
    pub(crate) fn directory_voters(&self) -> impl Iterator<Item = NodeId> {
        let links = self.links.iter();
        links.filter_map(|(&peer, link)| link.health.votes_in_directory.then_some(peer))
    }

    /// The newest that a node can run, if it is within reach.
    pub(crate) fn revision(&self, node: NodeId) -> Option<Revision> {
        let own = self.process.config.machine.revision;
        let revision = self.links.get(&node).map_or(own, |it| it.health.revision);
        self.is_up(node).then_some(revision)
    }

    /// A revision that a node has told some peer within reach that it can run.
    pub(crate) fn relayed_revision(&self, node: NodeId) -> Option<Revision> {
        let up = self.links.values().filter(|it| it.down_since.is_none());
        let words = up.filter_map(|it| it.health.fleet_revision);
        let words = words.filter(|it| node <= it.last_node);
        words.map(|it| it.revision).min()
    }

    /// For a node that is within reach.
    pub(crate) fn up_since(&self, node: NodeId) -> Moment {
        (self.links.get(&node)).map_or(self.started_at, |link| link.up_since)
    }

    pub(crate) fn is_batching(&self, peer: NodeId) -> bool {
        self.links
            .get(&peer)
            .is_some_and(|it| it.health.is_batching)
    }

    pub(crate) fn is_disk_full(&self, peer: NodeId) -> bool {
        (self.links.get(&peer)).is_some_and(|link| link.health.is_disk_full)
    }

    pub(crate) fn memory(&self, peer: NodeId) -> Option<Memory> {
        (self.links.get(&peer)?.health.memory).filter(|_| self.is_up(peer))
    }

    /// The same for every peer that is up.
    pub(crate) fn memories(&self) -> impl Iterator<Item = (NodeId, Memory)> {
        let up = self.links.iter().filter(|it| it.1.down_since.is_none());
        up.filter_map(|(&peer, link)| Some((peer, link.health.memory?)))
    }

    pub(crate) fn disk_failing_since(&self, peer: NodeId) -> Option<Moment> {
        self.links.get(&peer)?.failing_since
    }

    pub(crate) fn is_willing_to_lead(&self, peer: NodeId) -> bool {
        self.is_up(peer) && (self.links.get(&peer)).is_some_and(|link| link.health.willing_to_lead)
    }

    /// Among those of these peers that are within reach.
    pub(crate) fn best_flush_time(&self, peers: impl Iterator<Item = NodeId>) -> Option<Duration> {
        let links = peers.filter_map(|peer| self.links.get(&peer));
        let up = links.filter(|link| link.down_since.is_none());
        up.map(|link| link.health.flush_time).min()
    }

    /// What a peer's calendar reads now, if it is within reach.
    pub(crate) fn calendar(&self, peer: NodeId, now: Moment) -> Option<Timestamp> {
        let (reading, at) = self.links.get(&peer)?.clock?;
        self.is_up(peer).then(|| reading + now.since(at))
    }

    /// The same, without any leap that the peer is withholding.
    pub(crate) fn vetted_calendar(&self, peer: NodeId, now: Moment) -> Option<Reading> {
        self.is_up(peer)
            .then(|| self.last_heard_calendar(peer, now))?
    }

    /// The same for a peer that may have gone since, by this node's steady clock.
    pub(crate) fn last_heard_calendar(&self, peer: NodeId, now: Moment) -> Option<Reading> {
        let link = self.links.get(&peer)?;
        let (reading, at) = link.clock?;
        Some(link.health.calendar.reading(reading + now.since(at)))
    }
}

/// Nodes whose calendars agree ping each other at the same moments, so an idle one wakes once for all of its peers.
/// Whatever its calendar does, a node waits between half of the interval and all of it.
fn until_next_ping(now: Now, interval: Duration) -> Duration {
    let late_us = now.wall.0.rem_euclid(interval.as_micros().max(1) as i64);
    (interval - Duration::from_micros(late_us as u64)).max(interval / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_start_at_any_time_soon_ping_together_and_never_late() {
        let (steady, interval) = (Moment(0), Duration::from_millis(20));
        for start in (-30_000..30_000).step_by(700) {
            let mut wall = Timestamp(start);
            for _ in 0..2 {
                let wait = until_next_ping(Now { steady, wall }, interval);
                assert!((interval / 2..=interval).contains(&wait));
                wall = wall + wait;
            }
            assert_eq!(wall.0 % 20_000, 0);
        }
    }
}
