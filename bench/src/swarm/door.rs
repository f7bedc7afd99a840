//! The way from a node's URL to a stream that a world's WebSocket can be opened on.

use std::io::{self, Read, Write};

use anyhow::{Context, Result};
use reprise_tls::{Address, Trust};
use reprise_types::protocol::NEWEST_MINOR;
use rustls::{ClientConnection, StreamOwned};

use crate::venue::{Directions, Venue};

#[derive(Clone)]
pub(crate) struct Door {
    world: String,
    trust: Trust,
}

/// A stream, in TLS if its URL asked for that.
pub(crate) enum Secured<S: Read + Write> {
    Plain(S),
    Tls(Box<StreamOwned<ClientConnection, S>>),
}

impl Door {
    pub(crate) fn of(venue: &Venue) -> Result<Self> {
        Self::to(&venue.directions())
    }

    pub(crate) fn to(directions: &Directions) -> Result<Self> {
        Ok(Self {
            world: directions.world.clone(),
            trust: Trust::new(directions.authority.as_deref())?,
        })
    }

    /// Also returns the URL to ask for on the stream.
    pub(crate) fn open<S: Read + Write>(
        &self,
        url: &str,
        connect: impl FnOnce(&str) -> io::Result<S>,
    ) -> Result<(String, Secured<S>)> {
        let address = Address::parse(url).context("a node's URL is not valid")?;
        let (host, world) = (&address.host_and_port, &self.world);
        let stream = match (connect(host)?, address.tls_name) {
            (stream, None) => Secured::Plain(stream),
            (stream, Some(name)) => {
                let tls = ClientConnection::new(self.trust.for_sockets(), name)?;
                Secured::Tls(Box::new(StreamOwned::new(tls, stream)))
            }
        };
        Ok((
            format!("ws://{host}/v1/worlds/{world}/connect?minor={NEWEST_MINOR}"),
            stream,
        ))
    }
}

impl<S: Read + Write> Secured<S> {
    pub(crate) fn inner(&mut self) -> &mut S {
        match self {
            Self::Plain(stream) => stream,
            Self::Tls(tls) => tls.get_mut(),
        }
    }
}

impl<S: Read + Write> Read for Secured<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Plain(stream) => stream.read(buffer),
            Self::Tls(tls) => tls.read(buffer),
        }
    }
}

impl<S: Read + Write> Write for Secured<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::Plain(stream) => stream.write(bytes),
            Self::Tls(tls) => tls.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        match self {
            Self::Plain(stream) => stream.flush(),
            Self::Tls(tls) => tls.flush(),
        }
    }
}
