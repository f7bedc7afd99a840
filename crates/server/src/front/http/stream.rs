//! A client's connection while it is still tokio's, with or without TLS.

use std::io::{self, Read};
use std::sync::Arc;

use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use reprise_types::Bytes;
use rustls::ServerConfig;
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use crate::runtime::tls::Tls;

pub(crate) type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

pub(crate) async fn secure(stream: TcpStream, config: &Arc<ServerConfig>) -> io::Result<Stream> {
    let secured = TlsAcceptor::from(config.clone()).accept(stream).await?;
    Ok(Either::Right(Box::new(secured)))
}

/// The socket, its TLS, and what has been read beyond the request that upgraded it.
pub(super) fn take_apart(
    upgraded: Upgraded,
) -> Option<(std::net::TcpStream, Option<Box<Tls>>, Bytes)> {
    let parts = upgraded.downcast::<TokioIo<Stream>>().ok()?;
    let mut early = parts.read_buf.to_vec();
    let (stream, tls) = match parts.io.into_inner() {
        Either::Left(stream) => (stream, None),
        Either::Right(secured) => {
            let (stream, mut connection) = secured.into_inner();
            // It ends by saying that there is no more for now.
            _ = connection.reader().read_to_end(&mut early);
            (stream, Some(Box::new(Tls::new(connection))))
        }
    };
    Some((stream.into_std().ok()?, tls, early.into()))
}
