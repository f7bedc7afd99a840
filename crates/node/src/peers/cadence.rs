//! How often a link is pinged.
//!
//! A node needs prompt pings only from the voters of the worlds that are being played on it, and a voter of the directory
//! from the other two. On any other link it sends *slow* pings, which say that it will wait so much longer for the next.
//! A link on which both ends say so carries a tenth of the pings. So the links for sleepers, for messages between worlds
//! and for following the directory cost little, however many a large fleet has.
//!
//! Only the finding of a death is later, by one slow interval. `journal/decisions/slow-pings.md` has the figures.

use std::time::Duration;

use reprise_actor::Tuning;
use reprise_types::probe::{planted, reached};
use reprise_types::{Moment, NodeId};

use super::Peers;
use crate::limits::SLOW_PINGS_PER_NODE_LOST;
use crate::peers::message::Health;

#[derive(Default)]
pub(super) struct Cadence {
    needed_until: Moment,
    expectation: Expectation,
    /// Whether our last ping was a slow one.
    said_slow: bool,
    /// How long the peer's last ping said that it would wait, if it was a slow one.
    peer_allows: Option<Duration>,
}

/// What the peer may take us to expect of it.
#[derive(Clone, Copy, Default, PartialEq)]
enum Expectation {
    #[default]
    Prompt,
    /// It may leave this long between two pings.
    Slow(Duration),
    /// The same, until it has had our ping with this sequence.
    Recalled(Duration, u64),
}

/// What is true of all links in one poll.
#[derive(Clone, Copy)]
pub(super) struct Round {
    pub(super) is_due: bool,
    pub(super) is_slow_due: bool,
    /// `None` while some node may not understand a slow ping.
    pub(super) slow_interval: Option<Duration>,
}

/// Why a link cannot wait for a slow ping, if it cannot.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Urgency {
    None,
    /// The peer's is late. Prompt ones make TCP repeat a lost packet before the link would go down.
    Overdue,
    Needed,
}

impl Cadence {
    pub(super) fn need_until(&mut self, until: Moment) {
        self.needed_until = self.needed_until.max(until);
    }

    pub(super) fn is_needed(&self, now: Moment) -> bool {
        now < self.needed_until
    }

    /// Whether the peer is known to ping promptly, so that its answers measure the link.
    pub(super) fn is_prompt(&self) -> bool {
        self.expectation == Expectation::Prompt
    }

    /// How much of the peer's silence means nothing.
    pub(super) fn slack(&self) -> Duration {
        match self.expectation {
            Expectation::Prompt => Duration::ZERO,
            Expectation::Slow(_) | Expectation::Recalled(..)
                if planted("no-slack-for-slow-pings") =>
            {
                Duration::ZERO
            }
            Expectation::Slow(interval) | Expectation::Recalled(interval, _) => interval,
        }
    }

    /// Whether to send a ping now. A change of mind is told at once.
    pub(super) fn is_due(&self, round: Round, urgency: Urgency) -> bool {
        let slow = round.slow_interval.filter(|_| urgency == Urgency::None);
        let may_wait = slow.is_some_and(|it| self.peer_allows >= Some(it));
        slow.is_some() != self.said_slow || round.is_due && (round.is_slow_due || !may_wait)
    }

    /// Returns the interval that the ping with this sequence is to allow, if it is to be a slow one.
    pub(super) fn on_ping(
        &mut self,
        sequence: u64,
        round: Round,
        urgency: Urgency,
    ) -> Option<Duration> {
        let slow = round.slow_interval.filter(|_| urgency == Urgency::None);
        self.said_slow = slow.is_some();
        self.expectation = match (slow, self.expectation) {
            (Some(interval), _) => Expectation::Slow(interval),
            (None, Expectation::Slow(interval)) if urgency != Urgency::Overdue => {
                reached("node: a slow link is needed again");
                Expectation::Recalled(interval, sequence)
            }
            (None, unchanged) => unchanged,
        };
        slow
    }

    /// The peer's ping allows this, and says that it has had our messages up to `received`.
    pub(super) fn on_pinged(&mut self, allows: Option<Duration>, received: u64) {
        self.peer_allows = allows;
        if matches!(self.expectation, Expectation::Recalled(_, sequence) if sequence <= received) {
            self.expectation = Expectation::Prompt;
        }
    }
}

/// The time between two slow pings, unless that is too short to save any.
pub(super) fn slow_interval(tuning: &Tuning) -> Option<Duration> {
    let most = tuning.node_lost / SLOW_PINGS_PER_NODE_LOST;
    let rounds = most.div_duration_f64(tuning.ping_interval).round() as u32;
    (rounds > 1).then(|| tuning.ping_interval * rounds)
}

impl Health {
    /// Whether the difference is one that no peer should wait for a slow ping to hear of.
    pub(super) fn is_news_beside(&self, earlier: &Self) -> bool {
        let gist = |it: &Self| {
            let disk = (it.is_disk_full, it.is_disk_failing);
            let part = (it.willing_to_lead, it.votes_in_directory, it.has_rival);
            (disk, part, it.predecessor.map(|it| it.is_confirmed))
        };
        gist(self) != gist(earlier)
    }
}

impl Peers {
    /// For the next while, this peer's death must be noticed as soon as it can be.
    pub(crate) fn need_promptly(&mut self, peer: NodeId, now: Moment) {
        if let Some(link) = self.links.get_mut(&peer) {
            (link.cadence).need_until(now + self.process.config.tuning.node_lost);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW: Duration = Duration::from_millis(200);

    /// Two ends of a link that loses nothing.
    #[derive(Default)]
    struct Pair {
        ends: [Cadence; 2],
        sent: [u64; 2],
    }

    impl Pair {
        /// How many pings each end sends in the 50 rounds of a second.
        fn second(&mut self, urgencies: [Urgency; 2]) -> [u64; 2] {
            let before = self.sent;
            for (count, end) in (0..50).flat_map(|it| [(it, 0), (it, 1)]) {
                let round = Round {
                    is_due: true,
                    is_slow_due: count % 10 == 0,
                    slow_interval: Some(SLOW),
                };
                if self.ends[end].is_due(round, urgencies[end]) {
                    self.sent[end] += 1;
                    let allows = self.ends[end].on_ping(self.sent[end], round, urgencies[end]);
                    self.ends[1 - end].on_pinged(allows, self.sent[1 - end]);
                }
            }
            [0, 1].map(|end| self.sent[end] - before[end])
        }
    }

    #[test]
    fn a_link_is_slow_only_while_neither_end_needs_it() {
        let mut pair = Pair::default();
        assert_eq!(pair.second([Urgency::None; 2]), [5, 5]);
        assert_eq!(pair.second([Urgency::Needed, Urgency::None]), [50, 50]);
        assert_eq!(
            pair.ends.each_ref().map(Cadence::slack),
            [Duration::ZERO, SLOW]
        );
        assert_eq!(pair.second([Urgency::None; 2]), [5, 5]);
    }

    #[test]
    fn a_peer_keeps_its_slack_until_it_has_heard_that_it_is_needed() {
        let mut pair = Pair::default();
        pair.second([Urgency::None; 2]);
        let [end, _] = &mut pair.ends;
        let between_rounds = Round {
            is_due: false,
            is_slow_due: false,
            slow_interval: Some(SLOW),
        };

        assert!(end.is_due(between_rounds, Urgency::Needed));
        assert_eq!(end.on_ping(9, between_rounds, Urgency::Needed), None);
        end.on_pinged(Some(SLOW), 8);
        assert_eq!(end.slack(), SLOW);
        end.on_pinged(Some(SLOW), 9);
        assert_eq!(end.slack(), Duration::ZERO);
    }

    #[test]
    fn slow_pings_are_a_tenth_of_the_usual_ones_and_many_to_a_lost_node() {
        let quick = Tuning {
            node_lost: Duration::from_millis(200),
            ..Tuning::default()
        };
        assert_eq!(slow_interval(&Tuning::default()), Some(SLOW));
        assert_eq!(slow_interval(&quick), None);
    }
}
