//! What one address may take of a node before anyone knows who is behind it.
//!
//! It may have so many connections, and so many *arrivals* a second: a new connection, a request
//! with no token, or one with a bad token. Each of those costs the node far more than its sender.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hyper::header::{HeaderMap, UPGRADE};
use ipnet::IpNet;
use parking_lot::Mutex;
use reprise_limits::{Meter, RateLimiter};
use reprise_types::{Error, ErrorCode, Moment};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::front::http::{Places, Unread};
use crate::limits;
use crate::runtime::clock;

pub(crate) const FORWARDED_FOR: &str = "x-forwarded-for";

/// The limits on each address.
#[derive(Clone, Debug)]
pub struct AddressLimits {
    /// At once.
    pub connections: usize,
    /// At least one. Some seconds' worth may come together.
    pub arrivals_per_s: u32,
    /// Proxies and the studio's own machines, which speak for many and have no limit.
    pub trusted: Vec<IpNet>,
    /// Proxies that add their client to `X-Forwarded-For`. The limits apply to that address in place of theirs.
    pub proxies: Vec<IpNet>,
}

pub(crate) struct AddressLimiter {
    limits: AddressLimits,
    /// A permit for each connection, so that the log is never short of a file.
    sockets: Arc<Semaphore>,
    most_sockets: usize,
    /// A few more, so that a node which has no room for clients is not taken for dead.
    probe_sockets: Arc<Semaphore>,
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
    is_proxy: bool,
    /// Whether it has come when there was no room for another client.
    pub(crate) is_only_for_probes: bool,
    _socket: Arc<OwnedSemaphorePermit>,
    pub(crate) unread: Arc<Unread>,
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
            probe_sockets: Arc::new(Semaphore::new(limits::PROBE_SOCKETS)),
            refused: AtomicU64::new(0),
            arrivals: Arc::new(Mutex::new(RateLimiter::new(tolerance))),
        }
    }

    /// The next connection that is within the limits. Others are closed at once, unread.
    pub(crate) async fn accept(
        &self,
        listener: &TcpListener,
        places: &Places,
    ) -> (TcpStream, Visit) {
        let mut is_failing = false;
        loop {
            match listener.accept().await {
                Ok((stream, from)) => {
                    drop(self.free_a_socket(places).await);
                    if let Some(visit) = self.admit(from.ip(), clock::steady()) {
                        return (stream, visit);
                    }
                    self.refused.fetch_add(1, Relaxed);
                    if let Some(visit) = self.admit_for_probes(from.ip()) {
                        return (stream, visit);
                    }
                }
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

    /// Counts a connection that this node opens for a client.
    pub(crate) async fn open_socket(&self, places: &Places) -> Result<OwnedSemaphorePermit, Error> {
        let freed = self.free_a_socket(places).await;
        freed.map_or_else(|| self.take_socket(), Ok)
    }

    /// If there is no socket left, ends idle connections until it has one, or there are none.
    async fn free_a_socket(&self, places: &Places) -> Option<OwnedSemaphorePermit> {
        while self.sockets.available_permits() == 0 && places.close_idlest() {
            let freed = self.sockets.clone().acquire_owned();
            if let Ok(socket) = tokio::time::timeout(limits::EVICTION_WAIT, freed).await {
                return socket.ok();
            }
        }
        None
    }

    fn take_socket(&self) -> Result<OwnedSemaphorePermit, Error> {
        let socket = self.sockets.clone().try_acquire_owned();
        socket.map_err(|_| too_many_connections())
    }

    fn admit(&self, address: IpAddr, now: Moment) -> Option<Visit> {
        let (address, socket) = (address.to_canonical(), self.take_socket().ok()?);
        let visit = Visit {
            is_proxy: self.is_proxy(address),
            ..Visit::new(self.source(address, now).ok()?, socket)
        };
        visit.check(now).ok()?;
        visit.charge(now);
        Some(visit)
    }

    /// A supervisor's address is a trusted one, and strangers must not be able to take its few sockets.
    fn admit_for_probes(&self, address: IpAddr) -> Option<Visit> {
        self.is_trusted(address.to_canonical()).then_some(())?;
        let socket = self.probe_sockets.clone().try_acquire_owned().ok()?;
        Some(Visit {
            is_only_for_probes: true,
            ..Visit::new(None, socket)
        })
    }

    /// Whom to count a request against. Each proxy appends its client, so what comes before the last address that
    /// is no proxy's may be made up.
    pub(crate) fn behind_proxy(
        &self,
        connection: &Arc<Visit>,
        headers: &HeaderMap,
    ) -> Result<Arc<Visit>, Error> {
        let lines = headers
            .get_all(FORWARDED_FOR)
            .iter()
            .filter(|_| connection.is_proxy);
        let hops = lines.flat_map(|it| it.as_bytes().split(|&byte| byte == b','));
        let client = hops
            .map(parse_hop)
            .rfind(|it| !it.is_some_and(|it| self.is_proxy(it)));
        match client.flatten() {
            Some(client) => self.on_behalf_of(Some(client), connection, headers),
            None => Ok(connection.clone()),
        }
    }

    /// Counts a request against the client that a proxy or a node has named. A trusted client has no address.
    pub(crate) fn on_behalf_of(
        &self,
        client: Option<IpAddr>,
        connection: &Visit,
        headers: &HeaderMap,
    ) -> Result<Arc<Visit>, Error> {
        let visit = Visit {
            source: client.map_or(Ok(None), |it| self.source(it, clock::steady()))?,
            is_proxy: false,
            is_only_for_probes: false,
            _socket: connection._socket.clone(),
            unread: connection.unread.clone(),
        };
        // Other requests may have shared a connection to the proxy.
        if headers.contains_key(UPGRADE) {
            visit.arrive()?;
        }
        Ok(Arc::new(visit))
    }

    fn is_proxy(&self, address: IpAddr) -> bool {
        self.limits.proxies.iter().any(|it| it.contains(&address))
    }

    fn is_trusted(&self, address: IpAddr) -> bool {
        self.is_proxy(address) || self.limits.trusted.iter().any(|it| it.contains(&address))
    }

    /// Counts one more connection from an address, unless that is trusted.
    fn source(&self, address: IpAddr, now: Moment) -> Result<Option<Source>, Error> {
        if self.is_trusted(address) {
            return Ok(None);
        }
        let address = subscriber(address);
        let source = Source {
            address,
            arrivals: self.arrivals.clone(),
            arrival_cost: self.limits.arrival_cost(),
            meter: self.arrivals.lock().meter(address, now),
        };
        match source.meter.others() < self.limits.connections {
            true => Ok(Some(source)),
            false => Err(ErrorCode::Throttled.because("this address has too many connections")),
        }
    }
}

pub(crate) fn too_many_connections() -> Error {
    ErrorCode::Unavailable.because("this node has too many connections")
}

/// Some proxies add the client's port.
fn parse_hop(bytes: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(bytes).ok()?.trim();
    let address = text
        .parse()
        .or_else(|_| text.parse().map(|it: SocketAddr| it.ip()));
    address.ok().map(|it| it.to_canonical())
}

impl Visit {
    fn new(source: Option<Source>, socket: OwnedSemaphorePermit) -> Self {
        Self {
            source,
            is_proxy: false,
            is_only_for_probes: false,
            _socket: Arc::new(socket),
            unread: Arc::default(),
        }
    }

    /// How long it may sit idle, or take over a request's headers.
    pub(crate) fn header_timeout(&self) -> Duration {
        match self.is_proxy {
            _ if self.is_only_for_probes => limits::HANDSHAKE_TIMEOUT,
            true => limits::PROXY_IDLE_TIMEOUT,
            false => limits::HEADER_TIMEOUT,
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

    fn limits() -> AddressLimits {
        AddressLimits {
            connections: 2,
            arrivals_per_s: 1,
            trusted: vec!["10.0.0.0/8".parse().unwrap()],
            proxies: vec!["10.9.0.0/16".parse().unwrap()],
        }
    }

    #[test]
    fn only_a_proxy_is_believed_and_only_about_its_own_client() {
        let limiter = AddressLimiter::new(limits(), 100);
        let counted = |from: &str, header: &str| {
            let connection = Arc::new(limiter.admit(from.parse().unwrap(), START).unwrap());
            let mut headers = HeaderMap::new();
            headers.insert(FORWARDED_FOR, header.parse().unwrap());
            let address = limiter
                .behind_proxy(&connection, &headers)
                .unwrap()
                .address();
            address.map(|it| it.to_string()).unwrap_or_default()
        };

        assert_eq!(
            counted("10.9.0.1", "192.0.2.9, 192.0.2.1:80, 10.9.0.2"),
            "192.0.2.1"
        );
        assert_eq!(counted("10.9.0.1", "192.0.2.9, unknown"), "");
        assert_eq!(counted("10.1.0.1", "192.0.2.9"), "");
        assert_eq!(counted("192.0.2.2", "10.1.0.1"), "192.0.2.2");
    }

    fn address_limiter(sockets: usize) -> impl Fn(&str, Moment) -> Option<Visit> {
        let address_limiter = AddressLimiter::new(limits(), sockets);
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
