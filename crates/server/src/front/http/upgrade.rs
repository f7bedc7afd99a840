//! The WebSocket handshake, after which the socket leaves tokio for a gateway's thread.

use std::sync::Arc;

use http_body_util::Full;
use hyper::upgrade::OnUpgrade;
use reprise_types::{Error, ErrorCode};
use tungstenite::handshake::server::create_response_with_body;

use super::routes::parameter;
use super::{HttpRequest, HttpResponse, Seat, stream};
use crate::front::clients::{Mail, Upgraded};
use crate::runtime::mailbox::Mailbox;

pub(super) fn accept(
    mut request: HttpRequest,
    world: String,
    gateway: Arc<Mailbox<Mail>>,
    seat: Seat,
) -> Result<HttpResponse, Error> {
    let response = create_response_with_body(&request, Full::default).map_err(|error| {
        ErrorCode::Malformed.because(format!("open this path as a WebSocket: {error}"))
    })?;
    let wants_pieces = parameter(&request, "pieces")?.unwrap_or(false);
    let minor = parameter(&request, "minor")?.unwrap_or(0);
    let upgrade = hyper::upgrade::on(&mut request);
    tokio::spawn(async move {
        if let Some(upgraded) = take_socket(upgrade, world, wants_pieces, minor, seat).await {
            gateway.post([Mail::Upgraded(upgraded)]);
        }
    });
    Ok(response)
}

async fn take_socket(
    upgrade: OnUpgrade,
    world: String,
    wants_pieces: bool,
    minor: u32,
    seat: Seat,
) -> Option<Upgraded> {
    let (stream, tls, early) = stream::take_apart(upgrade.await.ok()?)?;
    Some(Upgraded {
        stream,
        tls,
        world,
        wants_pieces,
        minor,
        early,
        seat,
    })
}
