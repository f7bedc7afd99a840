//! Telling a peer that is slow from one that is dead.
//!
//! TCP takes a few round trips to make up for a lost packet, and nothing behind that packet is heard meanwhile. So the
//! silence that a link is allowed grows with its round trip. A node that misses all its peers at once suspects its own
//! network: it has no one to fail over to, so it keeps its links, and only its players are told. No silence is allowed
//! to last until sessions and seats would be dropped.

use std::time::Duration;

use reprise_types::probe::reached;
use reprise_types::{Moment, NodeId};

use super::{Link, Load, Peers};
use crate::limits::COMMON_WAIT_HALF_LIFE;

impl Peers {
    /// Brings the links up to date, and returns those that went up or down.
    pub(crate) fn review(&mut self, now: Moment) -> Vec<(NodeId, bool)> {
        let tuning = &self.process.config.tuning;
        // Silence proves nothing about a peer for as long as we were not listening.
        let asleep = now.since(self.last_awake + tuning.ping_interval * 2);
        self.last_awake = now;
        let (mut up, mut silent, mut least_wait) = (0, 0, Duration::MAX);
        let mut hears_slow_peer = false;
        for link in self.links.values_mut() {
            link.heard_at = link.heard_at.map(|heard_at| now.min(heard_at + asleep));
            if let Some(heard_at) = link.heard_at.filter(|_| link.down_since.is_none()) {
                let timeout = link
                    .lag
                    .round_trip
                    .timeout(heard_at, Duration::ZERO, tuning);
                // Its silence shows nothing, but to have heard it shows that this node's network works.
                if !link.cadence.is_prompt() {
                    hears_slow_peer |= now < heard_at + timeout;
                    least_wait = least_wait.min(now.since(heard_at));
                    continue;
                }
                (up, silent) = (up + 1, silent + u32::from(now >= heard_at + timeout));
                least_wait = least_wait.min(now.since(heard_at).max(link.lag.unanswered_for(now)));
            }
        }
        if up > 1 {
            self.common_wait.add(least_wait, COMMON_WAIT_HALF_LIFE, now);
        }
        self.misses_every_peer = up > 1 && silent == up && !hears_slow_peer;
        if self.misses_every_peer {
            reached("node: a node that misses all its peers suspects itself");
        }

        let is_about = |it: &&Link| (it.down_since).is_none_or(|at| now < at + tuning.node_lost);
        let has_one_peer = self.links.values().filter(is_about).nth(1).is_none();
        let common_wait = self.common_wait.at(COMMON_WAIT_HALF_LIFE, now);
        let mut changed = Vec::new();
        for (&peer, link) in &mut self.links {
            link.heard_at = link.heard_at.filter(|&heard_at| {
                let least = link.lag.round_trip.timeout(heard_at, common_wait, tuning);
                let timeouts = (tuning.peer_timeout, least);
                let silent_from = heard_at + link.cadence.slack();
                link.patience
                    .allows(silent_from, timeouts, has_one_peer, now)
            });

            let is_up = link.heard_at.is_some() && link.is_open(self.founding);
            if is_up != link.down_since.is_none() {
                link.down_since = (!is_up).then_some(now);
                (link.up_since, link.owes_ping) = (now, true);
                link.absence = Default::default();
                changed.push((peer, is_up));
            }
        }
        changed
    }

    /// Whether every link that is up has been silent for too long, so that this node is most likely cut off.
    pub(crate) fn misses_every_peer(&self) -> bool {
        self.misses_every_peer
    }

    /// Brings the spacing of writes up to date, and returns it if it has changed. It must follow each round of pings.
    pub(crate) fn review_congestion(&mut self, load: Load, now: Moment) -> Option<Duration> {
        let tuning = &self.process.config.tuning;
        let is_measured = |it: &&Link| it.down_since.is_none() && it.cadence.is_prompt();
        let up = || self.links.values().filter(is_measured);
        // The silence of an only peer is as likely its death.
        let counts_silence = up().nth(1).is_some() && !self.misses_every_peer;
        let queue = |link: &Link| {
            let unanswered = link.lag.unanswered_for(now) * u32::from(counts_silence);
            (link.lag.round_trip).queue(unanswered.saturating_sub(tuning.ping_interval))
        };
        let links = up().map(|it| (queue(it), it.health.is_outpaced()));
        let queue = super::congestion::own_queue(links.collect(), load.is_losing);
        self.congestion.review(queue, load, tuning, now)
    }

    /// The least time between two writes to a watcher that this node can bear. It is zero unless the node is full.
    pub(crate) fn write_spacing(&self) -> Duration {
        self.congestion.spacing()
    }

    /// Whether writes are spaced for the network's sake, and not only for the processors'.
    pub(crate) fn is_network_full(&self) -> bool {
        self.congestion.is_networks
    }
}
