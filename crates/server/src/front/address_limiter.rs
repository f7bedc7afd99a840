//! What one address may take of a node before anyone knows who is behind it.
//!
//! It may have so many connections, and so many *arrivals* a second: a new connection, a request
//! with no token, or one with a bad token. Each of those costs the node far more than its sender.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ipnet::IpNet;
use parking_lot::Mutex;
use reprise_limits::{Meter, RateLimiter};
use reprise_types::{Error, ErrorCode, Moment};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::front::http::Unread;
use crate::limits;
use crate::runtime::clock;

/// The limits on each address.
#[derive(Clone, Debug)]
pub struct AddressLimits {
    /// At once.
    pub connections: usize,
    /// At least one. Some seconds' worth may come together.
    pub arrivals_per_s: u32,
    /// Proxies and the studio's own machines, which speak for many and have no limit.
    pub trusted: Vec<IpNet>,
}

pub(crate) struct AddressLimiter {
    limits: AddressLimits,
    /// A permit for each connection, so that the log is never short of a file.
    sockets: Arc<Semaphore>,
    most_sockets: usize,
    arrivals: Arc<Mutex<RateLimiter<IpAddr>>>,
    refused: AtomicU64,
}

/// The address that a connection comes from.
struct Source {
    address: IpAddr,
    arrivals: Arc<Mutex<RateLimiter<IpAddr>>>,
    arrival_cost: Duration,
    /// Each of the address's connections holds one, so that they can be counted.
    meter: Meter,
}

/// Counts one connection, until it is dropped.
pub(crate) struct Visit {
    /// `None` if its address is trusted.
    source: Option<Source>,
    _socket: OwnedSemaphorePermit,
    pub(crate) unread: Unread,
}

impl AddressLimits {
    fn arrival_cost(&self) -> Duration {
        Duration::from_secs(1) / self.arrivals_per_s
    }
}

impl AddressLimiter {
    pub(crate) fn new(limits: AddressLimits, sockets: usize) -> Self {
        let most_sockets = sockets.min(Semaphore::MAX_PERMITS);
        let tolerance = limits::ARRIVAL_BURST.saturating_sub(limits.arrival_cost());
        Self {
            limits,
            sockets: Arc::new(Semaphore::new(most_sockets)),
            most_sockets,
            refused: AtomicU64::new(0),
            arrivals: Arc::new(Mutex::new(RateLimiter::new(tolerance))),
        }
    }

    /// The next connection that is within the limits. Others are closed at once, unread.
    pub(crate) async fn accept(&self, listener: &TcpListener) -> (TcpStream, Visit) {
        let mut is_failing = false;
        loop {
            match listener.accept().await {
                Ok((stream, from)) => match self.admit(from.ip(), clock::steady()) {
                    Some(visit) => return (stream, visit),
                    None => _ = self.refused.fetch_add(1, Relaxed),
                },
                Err(error) => {
                    if !std::mem::replace(&mut is_failing, true) {
                        tracing::warn!("cannot accept clients: {error}");
                    }
                    tokio::time::sleep(limits::ACCEPT_RETRY).await;
                }
            }
        }
    }

    /// How many connections there are, how many there may be, and how many have been refused.
    pub(crate) fn census(&self) -> (usize, usize, u64) {
        let open = self.most_sockets - self.sockets.available_permits();
        (open, self.most_sockets, self.refused.load(Relaxed))
    }

    fn admit(&self, address: IpAddr, now: Moment) -> Option<Visit> {
        let (address, _socket) = (address.to_canonical(), self.sockets.clone());
        let _socket = _socket.try_acquire_owned().ok()?;
        if self.limits.trusted.iter().any(|it| it.contains(&address)) {
            return Some(Visit::new(None, _socket));
        }

        let address = subscriber(address);
        let source = Source {
            address,
            arrivals: self.arrivals.clone(),
            arrival_cost: self.limits.arrival_cost(),
            meter: self.arrivals.lock().meter(address, now),
        };
        (source.meter.others() < self.limits.connections).then_some(())?;
        let visit = Visit::new(Some(source), _socket);
        visit.check(now).ok()?;
        visit.charge(now);
        Some(visit)
    }
}

impl Visit {
    fn new(source: Option<Source>, _socket: OwnedSemaphorePermit) -> Self {
        let unread = Unread::default();
        Self {
            source,
            _socket,
            unread,
        }
    }

    /// Where it comes from, unless that address is trusted to speak for many.
    pub(crate) fn address(&self) -> Option<IpAddr> {
        self.source.as_ref().map(|it| it.address)
    }

    /// Counts an arrival, if the address may have another.
    pub(crate) fn arrive(&self) -> Result<(), Error> {
        let now = clock::steady();
        self.check(now).map(|()| self.charge(now))
    }

    /// Fails if the address has had its share of arrivals.
    pub(crate) fn check(&self, now: Moment) -> Result<(), Error> {
        let wait = (self.source.as_ref()).map(|it| it.arrivals.lock().wait(it.address, now));
        match wait.filter(|it| !it.is_zero()) {
            None => Ok(()),
            Some(wait) => Err(ErrorCode::Throttled
                .because("too many connections and sign-ins have come from this address")
                .retry_after(wait + Duration::from_millis(1))),
        }
    }

    /// Counts an arrival.
    pub(crate) fn charge(&self, now: Moment) {
        if let Some(source) = &self.source {
            let mut arrivals = source.arrivals.lock();
            arrivals.charge(source.address, source.arrival_cost, now);
        }
    }
}

/// One household has 2⁶⁴ IPv6 addresses.
pub(crate) fn subscriber(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(_) => address,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
    }
}

#[cfg(test)]
impl Visit {
    pub(crate) fn unlimited() -> Self {
        let _socket = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        Self::new(None, _socket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Moment = Moment(0);

    fn address_limiter(sockets: usize) -> impl Fn(&str, Moment) -> Option<Visit> {
        let limits = AddressLimits {
            connections: 2,
            arrivals_per_s: 1,
            trusted: vec!["10.0.0.0/8".parse().unwrap()],
        };
        let address_limiter = AddressLimiter::new(limits, sockets);
        move |address, now| address_limiter.admit(address.parse().unwrap(), now)
    }

    #[test]
    fn an_address_has_only_so_many_connections_however_it_spells_itself() {
        let admit = address_limiter(100);
        for [first, second, third] in [
            ["192.0.2.1", "::ffff:192.0.2.1", "192.0.2.1"],
            ["2001:db8::1", "2001:db8::2", "2001:db8::ffff:3"],
        ] {
            let held = [first, second].map(|address| admit(address, START).unwrap());
            assert!(admit(third, START).is_none());
            drop(held);
            assert!(admit(third, START).is_some());
        }
    }

    #[test]
    fn a_burst_of_arrivals_is_paid_off_by_time_and_costs_no_one_else() {
        let admit = address_limiter(100);
        let burst = std::iter::from_fn(|| admit("192.0.2.1", START)).take(100);
        assert_eq!(burst.count() as u64, limits::ARRIVAL_BURST.as_secs());
        assert!(admit("192.0.2.2", START).is_some());
        assert!(admit("192.0.2.1", START).is_none());
        assert!(admit("192.0.2.1", START + Duration::from_secs(1)).is_some());
    }

    #[test]
    fn a_trusted_address_is_limited_only_by_the_nodes_sockets() {
        let admit = address_limiter(20);
        let held: Vec<_> = std::iter::from_fn(|| admit("10.1.2.3", START)).collect();
        assert_eq!(held.len(), 20);
    }
}
