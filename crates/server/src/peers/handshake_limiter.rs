//! How many handshakes strangers are granted. Each takes the replicator's time, with TLS most of a millisecond.
//!
//! Addresses from which a node has proved itself are not counted, so a flood does not keep it from coming back.
//! One address gets only a part of the rest, so its flood keeps out no node that is new to this process.

use std::collections::BTreeMap;
use std::net::IpAddr;

use reprise_limits::RateLimiter;
use reprise_types::{Moment, NodeId};

use crate::front::address_limiter::subscriber;
use crate::limits::{STRANGER_BURST, STRANGER_INTERVAL, STRANGER_SHARES};

pub(super) struct HandshakeLimiter {
    /// Where each node last proved itself from.
    known: BTreeMap<NodeId, IpAddr>,
    all: RateLimiter<()>,
    by_address: RateLimiter<IpAddr>,
}

impl Default for HandshakeLimiter {
    fn default() -> Self {
        let burst = STRANGER_INTERVAL * STRANGER_BURST;
        Self {
            known: BTreeMap::new(),
            all: RateLimiter::new(burst - STRANGER_INTERVAL),
            by_address: RateLimiter::new(burst - STRANGER_INTERVAL * STRANGER_SHARES),
        }
    }
}

impl HandshakeLimiter {
    pub(super) fn on_proven(&mut self, node: NodeId, address: IpAddr) {
        self.known.insert(node, address.to_canonical());
    }

    /// Whether a connection from this address gets a handshake.
    pub(super) fn admit(&mut self, address: IpAddr, now: Moment) -> bool {
        if self.known.values().any(|it| *it == address.to_canonical()) {
            return true;
        }
        let address = subscriber(address.to_canonical());
        let has_room =
            self.all.wait((), now).is_zero() && self.by_address.wait(address, now).is_zero();
        if has_room {
            self.all.charge((), STRANGER_INTERVAL, now);
            self.by_address
                .charge(address, STRANGER_INTERVAL * STRANGER_SHARES, now);
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_flood_from_a_few_addresses_leaves_a_new_node_every_dial() {
        let mut handshake_limiter = HandshakeLimiter::default();
        for tick in 0..50_000_u32 {
            let now = Moment(0) + Duration::from_micros(100) * tick;
            handshake_limiter.admit([10, 0, 0, (tick % 4) as u8].into(), now);
            if tick % 1000 == 999 {
                assert!(handshake_limiter.admit([10, 0, 1, 1].into(), now), "{tick}");
            }
        }
    }

    #[test]
    fn a_flood_from_one_ipv6_network_counts_as_from_one_address() {
        let mut handshake_limiter = HandshakeLimiter::default();
        for host in 0..1000 {
            handshake_limiter.admit([0x2001, 0xdb8, 0, 1, 0, 0, 0, host].into(), Moment(0));
        }
        assert!(handshake_limiter.admit([0x2001, 0xdb8, 0, 2, 0, 0, 0, 1].into(), Moment(0)));
    }

    #[test]
    fn nodes_that_share_an_address_all_get_in_once_one_has_proved_itself() {
        let (mut handshake_limiter, shared) = (HandshakeLimiter::default(), [10, 0, 0, 1].into());
        while handshake_limiter.admit(shared, Moment(0)) {}

        handshake_limiter.on_proven(NodeId(2), shared);

        assert!((0..1000).all(|_| handshake_limiter.admit(shared, Moment(0))));
    }

    #[test]
    fn a_flood_from_many_gets_no_more_than_the_whole() {
        let mut handshake_limiter = HandshakeLimiter::default();
        let admitted = (0..10_000_u32)
            .filter(|it| handshake_limiter.admit(it.to_be_bytes().into(), Moment(0)));
        assert_eq!(admitted.count(), STRANGER_BURST as usize);
    }
}
