//! What one address may take of a node before anyone knows who is behind it.
//!
//! It may have so many connections, and so many *arrivals* a second: a new connection, a request
//! with no token, or one with a bad token. Each of those costs the node far more than its sender.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ipnet::IpNet;
use parking_lot::Mutex;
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
    book: Mutex<Book>,
    refused: AtomicU64,
}

#[derive(Default)]
struct Book {
    /// Strangers choose the keys, so it keeps the hasher that they cannot predict.
    tabs: HashMap<IpAddr, Arc<TokenBucket>>,
    /// The number of tabs at which those that are settled are next dropped.
    sweep_length: usize,
}

/// Each of an address's connections holds one reference to this.
struct TokenBucket {
    address: IpAddr,
    cost: Duration,
    paid_at: Mutex<Moment>,
}

/// Counts one connection, until it is dropped.
pub(crate) struct Visit {
    tab: Option<Arc<TokenBucket>>,
    _socket: OwnedSemaphorePermit,
    pub(crate) unread: Unread,
}

impl AddressLimiter {
    pub(crate) fn new(limits: AddressLimits, sockets: usize) -> Self {
        let most_sockets = sockets.min(Semaphore::MAX_PERMITS);
        Self {
            limits,
            sockets: Arc::new(Semaphore::new(most_sockets)),
            most_sockets,
            refused: AtomicU64::new(0),
            book: Mutex::default(),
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

        let tab = self
            .book
            .lock()
            .tab(subscriber(address), &self.limits, now)?;
        let visit = Visit::new(Some(tab), _socket);
        visit.check(now).ok()?;
        visit.charge(now);
        Some(visit)
    }
}

impl Book {
    /// `None` if the address has all the connections that it may.
    fn tab(
        &mut self,
        address: IpAddr,
        limits: &AddressLimits,
        now: Moment,
    ) -> Option<Arc<TokenBucket>> {
        if self.tabs.len() > self.sweep_length {
            (self.tabs).retain(|_, tab| Arc::strong_count(tab) > 1 || *tab.paid_at.lock() > now);
            self.sweep_length = self.tabs.len() * 2;
        }
        let tab = self.tabs.entry(address).or_insert_with(|| {
            Arc::new(TokenBucket {
                address,
                cost: Duration::from_secs(1) / limits.arrivals_per_s,
                paid_at: Mutex::new(now),
            })
        });
        (Arc::strong_count(tab) <= limits.connections).then(|| tab.clone())
    }
}

impl Visit {
    fn new(tab: Option<Arc<TokenBucket>>, _socket: OwnedSemaphorePermit) -> Self {
        let unread = Unread::default();
        Self {
            tab,
            _socket,
            unread,
        }
    }

    /// Where it comes from, unless that address is trusted to speak for many.
    pub(crate) fn address(&self) -> Option<IpAddr> {
        self.tab.as_ref().map(|tab| tab.address)
    }

    /// Counts an arrival, if the address may have another.
    pub(crate) fn arrive(&self) -> Result<(), Error> {
        let now = clock::steady();
        self.check(now).map(|()| self.charge(now))
    }

    /// Fails if the address has had its share of arrivals.
    pub(crate) fn check(&self, now: Moment) -> Result<(), Error> {
        let owed = (self.tab.as_ref()).map(|tab| tab.paid_at.lock().since(now));
        match owed.and_then(|owed| owed.checked_sub(limits::ARRIVAL_BURST)) {
            None => Ok(()),
            Some(wait) => Err(ErrorCode::Throttled
                .because("too many connections and sign-ins have come from this address")
                .retry_after(wait + Duration::from_millis(1))),
        }
    }

    /// Counts an arrival.
    pub(crate) fn charge(&self, now: Moment) {
        if let Some(tab) = &self.tab {
            let mut paid_at = tab.paid_at.lock();
            *paid_at = now.max(*paid_at) + tab.cost;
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
