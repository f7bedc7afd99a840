//! How long a link takes to answer, which each ping measures.
//!
//! Repeats at a fixed interval would lengthen the very queue that keeps their answers waiting, until they filled it.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_types::{Moment, NodeId, WorldId};

use super::Peers;
use crate::limits::MAX_UNRECEIPTED_MESSAGES;

/// The pings that the peer has not said that it has had, by sequence. One that was lost goes with the next.
#[derive(Default)]
pub(super) struct Lag(VecDeque<(u64, Moment)>);

impl Lag {
    pub(super) fn on_ping(&mut self, sequence: u64, is_up: bool, now: Moment) {
        match is_up {
            true if self.0.len() >= MAX_UNRECEIPTED_MESSAGES => {}
            true => self.0.push_back((sequence, now)),
            false => self.0.clear(),
        }
    }

    pub(super) fn on_received(&mut self, sequence: u64) {
        while self.0.pop_front_if(|it| it.0 <= sequence).is_some() {}
    }
}

impl Peers {
    /// How much longer than usual to wait for a peer's answer: two round trips, or nothing if the link is near or down.
    pub(crate) fn lag(&self, peer: NodeId, world: WorldId, now: Moment) -> Duration {
        let link = self.links.get(&peer).filter(|it| it.down_since.is_none());
        let ping = link.and_then(|link| link.lag.0.front()).map(|it| it.1);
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
    fn a_peer_that_owns_up_to_no_ping_takes_only_so_much_memory() {
        let mut lag = Lag::default();
        (1..100_000).for_each(|it| lag.on_ping(it, true, Moment(it as i64)));
        lag.on_received(0);

        assert_eq!(lag.0.len(), MAX_UNRECEIPTED_MESSAGES);
        assert_eq!(lag.0.front(), Some(&(1, Moment(1))));
    }
}
