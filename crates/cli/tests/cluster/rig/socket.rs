//! A bare WebSocket, for saying what the client never would.

use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use reprise_tls::Address;
use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, MINOR, ServerMessage, VERSION, Welcome};
use reprise_types::{Error, wire};
use socket2::{Domain, Type};
use tungstenite::{Message, WebSocket};

use super::{PATIENCE, Stage, find};

pub(crate) struct Socket {
    link: WebSocket<TcpStream>,
    /// Why the node has said that it is closing it.
    reason: Option<Error>,
}

/// Connects from 127.0.0.`host`.
pub(crate) fn connect_from(host: u8, url: &str) -> TcpStream {
    let node: SocketAddr = Address::parse(url).unwrap().host_and_port.parse().unwrap();
    let socket = socket2::Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    (socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into())).unwrap();
    socket.connect(&node.into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.into()
}

impl Socket {
    pub(crate) fn open(stage: &Stage, node: usize) -> Self {
        let address = stage.urls[node].trim_start_matches("http://");
        Self::over(TcpStream::connect(address).unwrap(), stage.world())
    }

    pub(crate) fn over(stream: TcpStream, world: &str) -> Self {
        Self::to(stream, &format!("{world}/connect?minor={MINOR}"))
    }

    /// Opens a socket that gives no minor version.
    pub(crate) fn unversioned(stage: &Stage, node: usize) -> Self {
        let address = stage.urls[node].trim_start_matches("http://");
        let path = format!("{}/connect", stage.world());
        Self::to(TcpStream::connect(address).unwrap(), &path)
    }

    fn to(stream: TcpStream, path: &str) -> Self {
        Self::try_to(stream, path).unwrap()
    }

    /// `path` follows `/v1/worlds/`.
    pub(crate) fn try_to(stream: TcpStream, path: &str) -> Result<Self, String> {
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let url = format!("ws://node/v1/worlds/{path}");
        let (link, _) = tungstenite::client(url, stream).map_err(|it| format!("{it:?}"))?;
        Ok(Self { link, reason: None })
    }

    /// The guest who had that welcome comes back with this claim, as a client of this minor version.
    pub(crate) fn back(
        stage: &Stage,
        node: usize,
        first: &Welcome,
        claim: Claim,
        minor: u32,
    ) -> Self {
        static ATTACHMENTS: AtomicU64 = AtomicU64::new(3);
        let address = stage.urls[node].trim_start_matches("http://");
        let path = format!("{}/connect?minor={minor}", stage.world());
        find("a welcome", || {
            let mut socket = Self::to(TcpStream::connect(address).ok()?, &path);
            socket.send(wire::encode(&ClientMessage::Hello {
                version: VERSION,
                token: first.token.clone(),
                claim,
                attachment: ATTACHMENTS.fetch_add(1, Relaxed),
            }));
            let is_welcome = |it: &ServerMessage| matches!(it, ServerMessage::Welcome(_));
            socket.receive().iter().any(is_welcome).then_some(socket)
        })
    }

    /// Opens a socket and is welcomed on it, as a guest.
    pub(crate) fn welcomed(stage: &Stage, node: usize) -> Self {
        Self::with_session(stage, node).0
    }

    /// The same, with the welcome.
    pub(crate) fn with_session(stage: &Stage, node: usize) -> (Self, Welcome) {
        find("a welcome", || {
            let mut socket = Self::open(stage, node);
            socket.send(wire::encode(&Self::hello(VERSION, None)));
            match &socket.receive()[..] {
                [ServerMessage::Welcome(welcome)] => Some((socket, Welcome::clone(welcome))),
                _ => None,
            }
        })
    }

    pub(crate) fn hello(version: u32, token: Option<&str>) -> ClientMessage {
        ClientMessage::Hello {
            version,
            token: token.map(str::to_owned),
            claim: Claim::Open { nonce: 1 },
            attachment: 1,
        }
    }

    /// The node may hang up before it has read everything, which is no error here.
    pub(crate) fn send(&mut self, message: impl Into<Message>) {
        _ = self.link.send(message.into());
    }

    /// Sends bytes as they are, with no frame around them.
    pub(crate) fn send_unframed(&mut self, bytes: &[u8]) {
        std::io::Write::write_all(self.link.get_mut(), bytes).unwrap();
    }

    /// For another thread to write to.
    pub(crate) fn stream(&self) -> TcpStream {
        self.link.get_ref().try_clone().unwrap()
    }

    /// Reads until the node hangs up, and returns the reason that it gave.
    pub(crate) fn last_words(mut self) -> Error {
        loop {
            if let Some(ServerMessage::Closing(error)) = self.receive().pop() {
                assert!(matches!(self.link.read(), Ok(Message::Close(_)) | Err(_)));
                return error;
            }
        }
    }

    /// Sends nothing but the answers to this many pings, unless the node closes the socket first.
    pub(crate) fn answer_pings(&mut self, count: usize) -> Result<(), Error> {
        for _ in 0..count {
            while let Message::Binary(frame) = self.link.read().unwrap() {
                if let Ok(ServerMessage::Closing(error)) = wire::decode(&frame) {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn receive(&mut self) -> Vec<ServerMessage> {
        let frame = match self.link.read() {
            Ok(Message::Binary(frame)) => frame,
            Ok(Message::Ping(_)) => return self.receive(),
            other => panic!(
                "the node hung up, with the reason {:?}: {other:?}",
                self.reason
            ),
        };
        let mut rest = &frame[..];
        let take = || (!rest.is_empty()).then(|| wire::take(&mut rest).unwrap());
        let messages = Vec::from_iter(std::iter::from_fn(take));
        // These come unasked, in frames of their own.
        if let [ServerMessage::Speaks(_) | ServerMessage::Standing(_), ..] = messages[..] {
            return self.receive();
        }
        if let Some(ServerMessage::Closing(reason)) = messages.last() {
            self.reason = Some(reason.clone());
        }
        messages
    }
}
