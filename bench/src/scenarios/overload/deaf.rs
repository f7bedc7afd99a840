//! Clients that ask for a view and then stop reading.

use std::net::TcpStream;
use std::time::Duration;

use anyhow::Result;
use reprise_types::protocol::{ClientMessage, Subscribe};
use reprise_types::{QueryId, RequestId, wire};
use tungstenite::{Message, WebSocket};

use crate::swarm::{Door, Secured, greet};
use crate::venue::Venue;

const TIMEOUT: Duration = Duration::from_secs(10);

/// It stays connected, and unread, until it is dropped.
pub(super) struct Deaf(WebSocket<Secured<TcpStream>>);

impl Deaf {
    pub(super) fn connect(venue: &Venue, number: u32) -> Result<Self> {
        let urls = &venue.cluster.urls;
        let url = &urls[number as usize % urls.len()];
        let (url, mut stream) =
            Door::of(venue)?.open(url, |address| TcpStream::connect(address))?;
        stream.inner().set_read_timeout(Some(TIMEOUT))?;
        let mut deaf = Self(tungstenite::client(url, stream)?.0);
        greet(&mut deaf.0)?;
        Ok(deaf)
    }

    pub(super) fn watch(&mut self, view: Vec<String>) -> Result<()> {
        self.send(&ClientMessage::Subscribe(Subscribe {
            request: RequestId(1),
            add: (0..).map(QueryId).zip(view).collect(),
            remove: Vec::new(),
            resume_from: None,
        }))
    }

    fn send(&mut self, message: &ClientMessage) -> Result<()> {
        Ok(self.0.send(Message::binary(wire::encode(message)))?)
    }
}
