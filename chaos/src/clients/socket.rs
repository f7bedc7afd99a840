//! A blocking WebSocket whose reads give up soon, so that one thread can both listen and act.

use std::io::ErrorKind;
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use reprise_types::Bytes;
use reprise_types::protocol::NEWEST_MINOR;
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
