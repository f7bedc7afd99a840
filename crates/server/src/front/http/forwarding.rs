//! Passing a request on to a node that has its world, since a redirect would lose its token, and behind a load
//! balancer would lead nowhere.
//!
//! Bodies are streamed both ways, so a request takes only two buffers here. A WebSocket is passed on only if its
//! client did not come by this node's own URL. Any other is told which nodes to go to, which saves a hop.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{HOST, HeaderValue};
use hyper::{Response, StatusCode, upgrade};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use reprise_tls::{Address, Trust};
use reprise_types::{Error, ErrorCode};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

use super::{Front, HttpRequest};
use crate::front::address_limiter::{FORWARDED_FOR, Visit};
use crate::limits::{FORWARD_CONNECT_TIMEOUT, FORWARD_IDLE, FORWARD_REVIEW, MAX_IDLE_FORWARDS};

/// A request with this header is redirected and never passed on, so none goes round in a circle.
const NO_FORWARD: &str = "reprise-no-forward";
/// Proves that a node wrote `X-Forwarded-For`, or left it out for a client that it trusts.
const FORWARDED_PROOF: &str = "reprise-forwarded";

/// What only a node with a copy can do. The directory answers the other paths of a world.
const VERBS: [&str; 17] = [
    "call",
    "sql",
    "export",
    "schema",
    "logs",
    "publish",
    "import",
    "restore",
    "quota",
    "failed-timers",
    "failover",
    "outside",
    "outbox",
    "senders",
    "settings",
    "secrets",
    "webhooks",
];

/// The connections to other nodes' public ports.
pub(super) struct Forwarder {
    trust: Trust,
    /// The idle ones, by URL.
    kept: Mutex<BTreeMap<String, Vec<Kept>>>,
}

/// A connection that has carried a request, and when that was answered.
type Kept = (Instant, SendRequest<Incoming>);

/// Where a request is to go.
pub(super) struct Destination {
    world: String,
    urls: Vec<String>,
    /// A socket signs in later, and a provider's webhook has a signature instead.
    needs_token: bool,
}

impl Front {
    /// Whom to count a request against. The proof is taken out of it, since a webhook's headers reach the module.
    pub(super) fn client_of(
        &self,
        request: &mut HttpRequest,
        connection: &Arc<Visit>,
    ) -> Result<Arc<Visit>, Error> {
        let proof = request.headers_mut().remove(FORWARDED_PROOF);
        let (headers, limiter) = (request.headers(), &self.address_limiter);
        let named = headers.get(FORWARDED_FOR).and_then(|it| it.to_str().ok());
        let address = named.unwrap_or_default();
        match proof.is_some_and(|it| self.config.auth.is_vouched_for(address, it.as_bytes())) {
            true => limiter.on_behalf_of(address.parse().ok(), connection, headers),
            false => limiter.behind_proxy(connection, headers),
        }
    }

    pub(super) fn destination(&self, request: &HttpRequest) -> Option<Destination> {
        let mut steps = request.uri().path().strip_prefix("/v1/worlds/")?.split('/');
        let (world, verb) = (steps.next()?, steps.next()?);
        let is_socket = verb == "connect";
        // Whoever asks one node for a status by its own URL means that node's copy.
        let is_for_a_copy =
            VERBS.contains(&verb) || (is_socket || verb == "status") && self.is_indirect(request);
        if !is_for_a_copy
            || request.method() == hyper::Method::OPTIONS
            || request.headers().contains_key(NO_FORWARD)
            || self.config.auth.is_confined()
        {
            return None;
        }
        let mut urls = self.gauges.actors.voters_elsewhere(world, &self.config)?;
        let turn = self.next_turn().checked_rem(urls.len())?;
        urls.rotate_left(turn);
        Some(Destination {
            world: world.to_owned(),
            urls,
            needs_token: !is_socket
                && (verb, request.method()) != ("webhooks", &hyper::Method::POST),
        })
    }

    fn is_indirect(&self, request: &HttpRequest) -> bool {
        let host = request.headers().get(HOST).and_then(|it| it.to_str().ok());
        let own = self.gauges.actors.own_url(&self.config).unwrap_or_default();
        request.headers().contains_key(FORWARDED_FOR) || own.split('/').nth(2) != host
    }

    pub(super) async fn forward(
        &self,
        mut request: HttpRequest,
        destination: Destination,
        visit: &Arc<Visit>,
    ) -> Result<Response<Incoming>, Error> {
        if destination.needs_token {
            self.authenticate(&mut request, visit).await?;
        } else if request.method() == hyper::Method::POST {
            visit.arrive()?;
        }
        let held = (
            self.pass()?,
            visit.clone(),
            self.address_limiter.take_socket()?,
        );
        let unreachable = "this node has no copy of that world, and cannot reach one that has";
        let Some((url, mut sender)) = self.forwarder.connect_to_any(&destination.urls).await else {
            _ = super::routes::body(&mut request, 0).await;
            return Err(ErrorCode::Unavailable.because(unreachable));
        };

        let client = upgrade::on(&mut request);
        let headers = request.headers_mut();
        headers.insert(NO_FORWARD, HeaderValue::from_static("1"));
        headers.remove(FORWARDED_FOR);
        let address = visit.address().map(|it| it.to_string()).unwrap_or_default();
        let proof = self.config.auth.vouch_for(&address);
        for (name, value) in [(FORWARDED_FOR, address), (FORWARDED_PROOF, proof)] {
            if !value.is_empty() {
                headers.insert(name, value.try_into().expect("it is plain text"));
            }
        }
        let answer = tokio::select! {
            answer = sender.send_request(request) => answer.ok(),
            () = self.until_down(url) => None,
        };
        let Some(mut response) = answer else {
            let world = destination.world;
            return Err(
                ErrorCode::Unknown.because(format!("the node that has `{world}` did not answer"))
            );
        };

        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            self.forwarder.keep(url, sender);
            return Ok(response);
        }
        // The client is not this node's to send elsewhere, so it does not hold up a stop.
        let (node, (_, visit, socket)) = (upgrade::on(&mut response), held);
        tokio::spawn(async move {
            let _counted = (visit, socket);
            if let Ok((client, node)) = tokio::try_join!(client, node) {
                _ = tokio::io::copy_bidirectional(
                    &mut TokioIo::new(client),
                    &mut TokioIo::new(node),
                )
                .await;
            }
        });
        Ok(response)
    }

    /// A request may rightly take minutes, so it is given up only when its node is.
    async fn until_down(&self, url: &str) {
        sleep(FORWARD_REVIEW).await;
        while self.gauges.actors.is_up(url, &self.config) {
            sleep(FORWARD_REVIEW).await;
        }
    }
}

impl Forwarder {
    pub(super) fn new(trust: Trust) -> Self {
        Self {
            trust,
            kept: Mutex::default(),
        }
    }

    async fn connect_to_any<'a>(
        &self,
        urls: &'a [String],
    ) -> Option<(&'a str, SendRequest<Incoming>)> {
        for url in urls {
            if let Some(sender) = self.take_idle(url) {
                return Some((url, sender));
            }
            if let Ok(Ok(sender)) = timeout(FORWARD_CONNECT_TIMEOUT, self.connect(url)).await {
                return Some((url, sender));
            }
        }
        None
    }

    async fn connect(&self, url: &str) -> io::Result<SendRequest<Incoming>> {
        let address = Address::parse(url).ok_or(io::ErrorKind::InvalidInput)?;
        let stream = TcpStream::connect(&address.host_and_port).await?;
        stream.set_nodelay(true)?;
        // A tunnel to a machine that has lost power would otherwise stay open for ever.
        let probes = socket2::TcpKeepalive::new()
            .with_time(FORWARD_IDLE)
            .with_interval(FORWARD_REVIEW);
        socket2::SockRef::from(&stream).set_tcp_keepalive(&probes)?;
        let stream = match address.tls_name {
            Some(name) => Either::Right(
                TlsConnector::from(self.trust.for_sockets())
                    .connect(name, stream)
                    .await?,
            ),
            None => Either::Left(stream),
        };
        let (sender, connection) =
            (http1::handshake(TokioIo::new(stream)).await).map_err(io::Error::other)?;
        tokio::spawn(connection.with_upgrades());
        Ok(sender)
    }

    fn take_idle(&self, url: &str) -> Option<SendRequest<Incoming>> {
        let mut all = self.kept.lock();
        let kept = all.get_mut(url)?;
        kept.retain(|(since, sender)| since.elapsed() < FORWARD_IDLE && !sender.is_closed());
        let place = kept.iter().rposition(|it| it.1.is_ready())?;
        Some(kept.remove(place).1)
    }

    fn keep(&self, url: &str, sender: SendRequest<Incoming>) {
        let mut all = self.kept.lock();
        let kept = all.entry(url.to_owned()).or_default();
        if kept.len() < MAX_IDLE_FORWARDS {
            kept.push((Instant::now(), sender));
        }
    }
}
