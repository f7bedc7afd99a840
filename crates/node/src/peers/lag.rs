//! How long a link takes to answer, which each ping measures.
//!
//! Repeats at a fixed interval would lengthen the very queue that keeps their answers waiting, until they filled it.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::Tuning;
use reprise_types::{Moment, NodeId, Timestamp, WorldId};

use super::Peers;
use super::round_trip::RoundTrip;
use crate::limits::MAX_UNRECEIPTED_MESSAGES;

/// A link that is down for less than this may only be crowded, and then its next ping is late.
const LONGEST_QUEUE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Lag {
    /// The pings that the peer has not said that it has had, by sequence. One that was lost goes with the next.
    pings: VecDeque<(u64, Moment)>,
    /// When we sent the last that it has had. Its own latest ping was sent after that.
    received_sent_at: Option<Moment>,
    pub(super) round_trip: RoundTrip,
}

impl Lag {
    pub(super) fn on_ping(&mut self, sequence: u64, is_up: bool, now: Moment) {
        match is_up {
            true if self.pings.len() >= MAX_UNRECEIPTED_MESSAGES => {}
            true => self.pings.push_back((sequence, now)),
            false => {
                self.pings.clear();
                (self.received_sent_at).take_if(|at| now.since(*at) > LONGEST_QUEUE);
            }
        }
    }

    /// An answer that has waited for a slow ping does not measure the link.
    pub(super) fn on_received(
        &mut self,
        sequence: u64,
        is_prompt: bool,
        tuning: &Tuning,
        now: Moment,
    ) {
        let received = self.pings.partition_point(|it| it.0 <= sequence);
        if let Some((_, sent_at)) = self.pings.drain(..received).next_back() {
            self.received_sent_at = Some(sent_at);
            if is_prompt {
                (self.round_trip).add(now.since(sent_at), tuning.ping_interval, now);
            }
        }
    }

    /// How long the oldest ping has been waiting for its answer.
    pub(super) fn unanswered_for(&self, now: Moment) -> Duration {
        (self.pings.front()).map_or(Duration::ZERO, |it| now.since(it.1))
    }

    /// What the peer's calendar reads now, given its ping's `reading` and what its earlier pings led us to expect.
    ///
    /// A delayed ping must not pass for a slow calendar. Worlds would fall behind, and then step forward, which fires
    /// their timers early. So a calendar has gone back only if the round trip is too short to explain the difference.
    pub(super) fn undelayed(
        &self,
        reading: Timestamp,
        expected: Option<Timestamp>,
        now: Moment,
    ) -> Timestamp {
        let longest_delay = now.since(self.received_sent_at.unwrap_or(now));
        let possible = reading..=reading + longest_delay;
        expected
            .filter(|it| possible.contains(it))
            .unwrap_or(reading)
    }
}

impl Peers {
    /// How much longer than usual to wait for a peer's answer: two round trips, or nothing if the link is near or down.
    pub(crate) fn lag(&self, peer: NodeId, world: WorldId, now: Moment) -> Duration {
        let link = self.links.get(&peer).filter(|it| it.down_since.is_none());
        let ping = link.and_then(|link| Some(link.lag.pings.front()?.1 + link.cadence.slack()));
        let chunked = link.and_then(|link| link.chunked_messages.waiting_since(world));
        let oldest = ping.into_iter().chain(chunked).min();
        // A ping waits for the peer's next, and that may be late.
        let usual = self.process.config.tuning.ping_interval * 2;
        oldest.map_or(Duration::ZERO, |at| now.since(at + usual) * 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_ping_does_not_set_a_calendar_back_but_a_prompt_one_does() {
        let (mut lag, expected) = (Lag::default(), Some(Timestamp(9000)));
        lag.on_ping(1, true, Moment(0));
        lag.on_ping(2, true, Moment(490));
        let read = |lag: &Lag, reading| lag.undelayed(Timestamp(reading), expected, Moment(500)).0;

        lag.on_received(1, true, &Tuning::default(), Moment(500));
        assert_eq!(
            [8600, 8400, 9100].map(|it| read(&lag, it)),
            [9000, 8400, 9100]
        );

        lag.on_received(2, true, &Tuning::default(), Moment(500));
        assert_eq!(read(&lag, 8600), 8600);
    }

    #[test]
    fn nor_does_one_that_is_so_late_that_its_link_has_gone_down() {
        let mut lag = Lag::default();
        let read = |lag: &Lag, now| lag.undelayed(Timestamp(8600), Some(Timestamp(9000)), now).0;
        lag.on_ping(1, true, Moment(0));
        lag.on_received(1, true, &Tuning::default(), Moment(500));

        lag.on_ping(2, false, Moment(490));
        assert_eq!(read(&lag, Moment(500)), 9000);

        let later = Moment(500) + LONGEST_QUEUE;
        lag.on_ping(3, false, later);
        assert_eq!(read(&lag, later), 8600);
    }

    #[test]
    fn a_peer_that_owns_up_to_no_ping_takes_only_so_much_memory() {
        let mut lag = Lag::default();
        (1..100_000).for_each(|it| lag.on_ping(it, true, Moment(it as i64)));
        lag.on_received(0, true, &Tuning::default(), Moment(500));

        assert_eq!(lag.pings.len(), MAX_UNRECEIPTED_MESSAGES);
        assert_eq!(lag.pings.front(), Some(&(1, Moment(1))));
    }
}
