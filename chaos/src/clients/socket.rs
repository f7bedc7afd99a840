//! A blocking WebSocket whose reads give up soon, so that one thread can both listen and act.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use reprise_client::{Core, Event, LinkId, Output};
use reprise_types::protocol::NEWEST_MINOR;
use reprise_types::{Bytes, Moment};
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{Error, Message, WebSocket};

const OPENING: Duration = Duration::from_millis(300);
const READING: Duration = Duration::from_millis(4);
const WRITING: Duration = Duration::from_secs(1);

pub(super) struct Socket(WebSocket<TcpStream>);

impl Socket {
    pub(super) fn open(url: &str, world: &str) -> Result<Self> {
        let host = url.trim_start_matches("http://");
        let address = host.to_socket_addrs()?.next().context("no address")?;
        let stream = TcpStream::connect_timeout(&address, OPENING)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(OPENING))?;
        stream.set_write_timeout(Some(WRITING))?;

        let url = format!("ws://{host}/v1/worlds/{world}/connect?minor={NEWEST_MINOR}");
        let config = WebSocketConfig::default().read_buffer_size(8 << 10);
        let (socket, _) = tungstenite::client::client_with_config(url, stream, Some(config))
            .map_err(|error| anyhow!("{error}"))?;
        socket.get_ref().set_read_timeout(Some(READING))?;
        Ok(Self(socket))
    }

    pub(super) fn send(&mut self, frame: Vec<u8>) -> Result<()> {
        Ok(self.0.send(Message::binary(frame))?)
    }

    pub(super) fn receive(&mut self) -> Result<Option<Bytes>> {
        match self.0.read() {
            Ok(Message::Binary(frame)) => Ok(Some(frame)),
            Ok(_) => Ok(None),
            Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

/// The sockets of one shipped client.
#[derive(Default)]
pub(super) struct Sockets(BTreeMap<LinkId, Socket>);

impl Sockets {
    /// Does as the client asks, until it has something to tell or nothing more to ask.
    pub(super) fn next_event(
        &mut self,
        core: &mut Core,
        world: &str,
        clock: impl Fn() -> Moment,
    ) -> Option<Event> {
        loop {
            match core.poll(clock())? {
                Output::Open { link, url } => match Socket::open(&url, world) {
                    Ok(socket) => {
                        self.0.insert(link, socket);
                        core.handle_opened(link, clock());
                    }
                    Err(_) => core.handle_closed(link),
                },
                Output::Send { link, frame } => {
                    if (self.0.get_mut(&link)).is_none_or(|it| it.send(frame).is_err()) {
                        core.handle_closed(link);
                    }
                }
                Output::Close { link } => drop(self.0.remove(&link)),
                Output::Event(event) => return Some(event),
            }
        }
    }

    /// Waits briefly for a frame on each.
    pub(super) fn listen(&mut self, core: &mut Core, clock: impl Fn() -> Moment) {
        if self.0.is_empty() {
            std::thread::sleep(READING);
        }
        for (&link, socket) in &mut self.0 {
            match socket.receive() {
                Ok(Some(frame)) => core.handle_frame(link, frame, clock()),
                Ok(None) => {}
                Err(_) => core.handle_closed(link),
            }
        }
    }

    /// Closes them all under the client, and says whether there were any.
    pub(super) fn break_off(&mut self, core: &mut Core) -> bool {
        self.0.keys().for_each(|&link| core.handle_closed(link));
        !std::mem::take(&mut self.0).is_empty()
    }
}
