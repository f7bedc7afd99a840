//! The connections to other nodes' public ports, over which requests are [passed on](super::forwarding).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Either as EitherBody, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::HOST;
use hyper::http::request::Parts;
use hyper::{Method, Request};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use reprise_tls::{Address, Trust};
use reprise_types::Bytes;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

use crate::limits::{
    FORWARD_CONNECT_TIMEOUT, FORWARD_IDLE, FORWARD_REVIEW, FORWARD_UNCHECKED, MAX_IDLE_FORWARDS,
    SMALL_ANSWER_BYTES,
};

/// Every answer of a node that is stopping has this header.
pub(super) const STOPPING: &str = "reprise-stopping";

/// A body that is held here, or one that is streamed.
pub(super) type PassedBody = EitherBody<Full<Bytes>, Incoming>;

pub(super) struct NodeLinks {
    trust: Trust,
    /// The idle ones by URL.
    kept: Mutex<BTreeMap<String, Vec<Link>>>,
}

pub(super) struct Link {
    pub(super) sender: SendRequest<PassedBody>,
    /// Counts its file for as long as it is open.
    pub(super) socket: Arc<OwnedSemaphorePermit>,
    /// When it was last answered by a node that was not stopping.
    answered_at: Option<Instant>,
}

/// What has been found out about a connection.
#[derive(Debug, PartialEq)]
pub(super) enum Checked {
    Listening,
    /// The node is stopping, or did not answer.
    Unheard,
    /// It has ended with its answer, as it does through a proxy that takes one request on each.
    Spent,
}

impl Link {
    /// Finds out whether the other end will read what is sent now. A stopping node closes the connections that are idle, and
    /// those that it has yet to accept, and a request that crossed that would be left in doubt.
    pub(super) async fn check(&mut self, head: &Parts) -> Checked {
        if self.was_answered_within(FORWARD_UNCHECKED) {
            return Checked::Listening;
        }
        let mut probe = Request::new(PassedBody::Left(Full::default()));
        (*probe.method_mut(), *probe.uri_mut()) = (Method::OPTIONS, head.uri.clone());
        probe
            .headers_mut()
            .extend(head.headers.get(HOST).map(|it| (HOST, it.clone())));
        let Ok(answer) = self.sender.send_request(probe).await else {
            return Checked::Unheard;
        };
        if answer.headers().contains_key(STOPPING) {
            return Checked::Unheard;
        }
        let body = Limited::new(answer.into_body(), SMALL_ANSWER_BYTES);
        match body.collect().await.is_ok() && self.sender.ready().await.is_ok() {
            true => Checked::Listening,
            false => Checked::Spent,
        }
    }

    fn was_answered_within(&self, time: Duration) -> bool {
        self.answered_at.is_some_and(|it| it.elapsed() < time)
    }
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
        let stream = address.dial().await?;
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
        Ok(Link {
            sender,
            socket,
            answered_at: None,
        })
    }

    pub(super) fn take_idle(&self, url: &str) -> Option<Link> {
        let mut all = self.kept.lock();
        let kept = all.get_mut(url)?;
        kept.retain(|it| it.was_answered_within(FORWARD_IDLE) && !it.sender.is_closed());
        let place = kept.iter().rposition(|it| it.sender.is_ready())?;
        Some(kept.remove(place))
    }

    pub(super) fn keep(&self, url: &str, mut link: Link) {
        let mut all = self.kept.lock();
        let kept = all.entry(url.to_owned()).or_default();
        if kept.len() < MAX_IDLE_FORWARDS {
            link.answered_at = Some(Instant::now());
            kept.push(link);
        }
    }

    pub(super) fn forget(&self, url: &str) {
        self.kept.lock().remove(url);
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::sync::Semaphore;

    use super::*;

    #[tokio::test]
    async fn a_proxy_that_closes_each_connection_is_not_taken_for_a_stopping_node() {
        for (answer, expected) in [
            ("HTTP/1.1 204 OK", Checked::Listening),
            ("HTTP/1.0 204 OK", Checked::Spent),
            ("HTTP/1.1 204 OK\r\nconnection: close", Checked::Spent),
            ("HTTP/1.1 204 OK\r\nreprise-stopping: 1", Checked::Unheard),
        ] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = Address::parse(&format!("http://{}", listener.local_addr().unwrap()));
            tokio::spawn(async move {
                let mut stream = listener.accept().await.unwrap().0;
                _ = stream.read_u8().await;
                _ = stream
                    .write_all(format!("{answer}\r\n\r\n").as_bytes())
                    .await;
                _ = stream.read_to_end(&mut Vec::new()).await;
            });
            let socket = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
            let links = NodeLinks::new(Trust::default());
            let mut link = links
                .connect(&address.unwrap(), socket.into())
                .await
                .unwrap();

            assert_eq!(link.check(&Request::new(()).into_parts().0).await, expected);
        }
    }
}
