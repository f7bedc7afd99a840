//! The connections to other nodes' public ports, over which requests are [passed on](super::forwarding).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use http_body_util::{Either as EitherBody, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use reprise_tls::{Address, Trust};
use reprise_types::Bytes;
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

use crate::limits::{FORWARD_CONNECT_TIMEOUT, FORWARD_IDLE, FORWARD_REVIEW, MAX_IDLE_FORWARDS};

/// A body that is held here, or one that is streamed.
pub(super) type PassedBody = EitherBody<Full<Bytes>, Incoming>;

pub(super) struct NodeLinks {
    trust: Trust,
    /// The idle ones by URL, each with when it was last answered.
    kept: Mutex<BTreeMap<String, Vec<(Instant, Link)>>>,
}

pub(super) struct Link {
    pub(super) sender: SendRequest<PassedBody>,
    /// Counts its file for as long as it is open.
    pub(super) socket: Arc<OwnedSemaphorePermit>,
}

impl NodeLinks {
    pub(super) fn new(trust: Trust) -> Self {
        Self {
            trust,
            kept: Mutex::default(),
        }
    }

    pub(super) async fn open(
        &self,
        address: &Address,
        socket: OwnedSemaphorePermit,
    ) -> Option<Link> {
        let connected = timeout(
            FORWARD_CONNECT_TIMEOUT,
            self.connect(address, socket.into()),
        );
        connected.await.ok()?.ok()
    }

    async fn connect(
        &self,
        address: &Address,
        socket: Arc<OwnedSemaphorePermit>,
    ) -> io::Result<Link> {
        let stream = TcpStream::connect(&address.host_and_port).await?;
        stream.set_nodelay(true)?;
        // A tunnel to a machine that has lost power would otherwise stay open for ever.
        let probes = socket2::TcpKeepalive::new()
            .with_time(FORWARD_IDLE)
            .with_interval(FORWARD_REVIEW);
        socket2::SockRef::from(&stream).set_tcp_keepalive(&probes)?;
        let stream = match address.tls_name.clone() {
            Some(name) => Either::Right(
                TlsConnector::from(self.trust.for_sockets())
                    .connect(name, stream)
                    .await?,
            ),
            None => Either::Left(stream),
        };
        let (sender, connection) =
            (http1::handshake(TokioIo::new(stream)).await).map_err(io::Error::other)?;
        let counted = socket.clone();
        tokio::spawn(async move {
            _ = connection.with_upgrades().await;
            drop(counted);
        });
        Ok(Link { sender, socket })
    }

    pub(super) fn take_idle(&self, url: &str) -> Option<Link> {
        let mut all = self.kept.lock();
        let kept = all.get_mut(url)?;
        kept.retain(|(since, link)| since.elapsed() < FORWARD_IDLE && !link.sender.is_closed());
        let place = kept.iter().rposition(|it| it.1.sender.is_ready())?;
        Some(kept.remove(place).1)
    }

    pub(super) fn keep(&self, url: &str, link: Link) {
        let mut all = self.kept.lock();
        let kept = all.entry(url.to_owned()).or_default();
        if kept.len() < MAX_IDLE_FORWARDS {
            kept.push((Instant::now(), link));
        }
    }

    pub(super) fn forget(&self, url: &str) {
        self.kept.lock().remove(url);
    }
}
