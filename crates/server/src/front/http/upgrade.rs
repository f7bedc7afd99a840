//! The WebSocket handshake, after which the socket leaves tokio for a gateway's thread.

use std::sync::Arc;

use http_body_util::Full;
use hyper::upgrade::OnUpgrade;
use reprise_types::{Error, ErrorCode};
use tungstenite::handshake::server::create_response_with_body;

use super::options::{flag, parameter};
use super::{HttpRequest, HttpResponse, Seat, stream};
use crate::front::clients::{Mail, Upgraded};
use crate::runtime::mailbox::Mailbox;

/// What a client asks for in the path of its WebSocket.
pub(super) struct Handshake {
    pub(super) world: String,
    wants_pieces: bool,
    minor: u32,
}

impl Handshake {
    pub(super) fn read(request: &HttpRequest, world: String) -> Result<Self, Error> {
        Ok(Self {
            world,
            wants_pieces: flag(request, "pieces")?,
            minor: parameter(request, "minor")?.unwrap_or(0),
        })
    }

    pub(super) fn accept(
        self,
        mut request: HttpRequest,
        gateway: Arc<Mailbox<Mail>>,
        seat: Seat,
    ) -> Result<HttpResponse, Error> {
        let response = create_response_with_body(&request, Full::default).map_err(|error| {
            ErrorCode::Malformed.because(format!("open this path as a WebSocket: {error}"))
        })?;
        let upgrade = hyper::upgrade::on(&mut request);
        tokio::spawn(async move {
            if let Some(upgraded) = self.take_socket(upgrade, seat).await {
                gateway.post([Mail::Upgraded(upgraded)]);
            }
        });
        Ok(response)
    }

    async fn take_socket(self, upgrade: OnUpgrade, seat: Seat) -> Option<Upgraded> {
        let (stream, tls, early) = stream::take_apart(upgrade.await.ok()?)?;
        Some(Upgraded {
            stream,
            tls,
            world: self.world,
            wants_pieces: self.wants_pieces,
            minor: self.minor,
            early,
            seat,
        })
    }
}
