//! A WebSocket that never blocks.

use std::io::{self, ErrorKind, Read, Write};
use std::net::ToSocketAddrs;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use reprise_client::{Core, LinkId};
use reprise_types::protocol::compression::{Decompressor, is_compressed};
use reprise_types::{Bytes, Moment};
use tungstenite::handshake::MidHandshake;
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{ClientHandshake, Error, HandshakeError, Message, WebSocket};

use super::frames::{Frames, Received};
use super::{Door, Secured, WireUsage};

type Handshake = ClientHandshake<Secured<Stream>>;

pub(super) struct Socket {
    pub(super) link: LinkId,
    state: State,
    frames: Frames,
    /// Frames are screened before the core sees them, so it is given only plain ones.
    decompressor: Decompressor,
    /// Whether the library holds bytes that the system would not take.
    has_unsent: bool,
    counted: WireUsage,
}

#[derive(Default)]
pub(super) struct Pumped {
    pub(super) bytes: u64,
    pub(super) frames: u64,
    /// Whether the core was told anything but that the node is alive.
    pub(super) has_news: bool,
}

enum State {
    Opening(Box<MidHandshake<Handshake>>),
    Open(Box<WebSocket<Secured<Stream>>>),
    Broken,
}

impl Socket {
    /// Starts to connect. Like every method here, it tells the core what comes of it.
    pub(super) fn open(
        link: LinkId,
        (url, door): (&str, &Door),
        (registry, token): (&Registry, Token),
        core: &mut Core,
        now: Moment,
    ) -> Self {
        let mut socket = Self {
            link,
            state: State::Broken,
            frames: Frames::default(),
            decompressor: Decompressor::default(),
            has_unsent: false,
            counted: WireUsage::default(),
        };
        match door.open(url, |address| Stream::connect(address, registry, token)) {
            Ok((url, stream)) => {
                let config = WebSocketConfig::default().read_buffer_size(0);
                let step = tungstenite::client::client_with_config(url, stream, Some(config));
                socket.shake_hands(step.map(|(open, _)| open), core, now);
            }
            Err(_) => core.handle_closed(link),
        }
        socket
    }

    /// Does all that the socket is ready for, and says what came of that. Each frame
    /// passes through `screen`, which may keep it from the core.
    pub(super) fn pump(
        &mut self,
        ready: &Event,
        core: &mut Core,
        buffer: &mut [u8],
        mut screen: impl FnMut(&[u8]) -> Option<Bytes>,
        now: Moment,
    ) -> Pumped {
        let mut pumped = Pumped::default();
        match std::mem::replace(&mut self.state, State::Broken) {
            State::Opening(opening) => {
                pumped.has_news = true;
                self.shake_hands(opening.handshake().map(|(open, _)| open), core, now);
            }
            other => self.state = other,
        }
        let State::Open(open) = &mut self.state else {
            return pumped;
        };

        open.get_mut().inner().wake(ready);
        let mut plain = Vec::new();
        let is_open = loop {
            let length = match open.get_mut().read(buffer) {
                Ok(0) => break false,
                Ok(length) => length,
                Err(error) => break error.kind() == ErrorKind::WouldBlock,
            };
            let read = self
                .frames
                .read(&buffer[..length], |received| match received {
                    Received::Message(mut frame) => {
                        pumped.frames += 1;
                        if is_compressed(frame) {
                            plain.reserve(8 * frame.len());
                            let read = self.decompressor.decompress(frame, &mut plain);
                            read.expect("a node's compressed frame can be read");
                            frame = &plain;
                        }
                        if let Some(frame) = screen(frame) {
                            pumped.has_news = true;
                            core.handle_frame(self.link, frame, now);
                        }
                    }
                    Received::Ping(payload) => {
                        let pong = Message::Pong(Bytes::copy_from_slice(payload));
                        self.has_unsent = open.send(pong).is_err();
                    }
                });
            if read.is_err() {
                break false;
            }
        };
        let flushed = if self.has_unsent {
            open.flush()
        } else {
            Ok(())
        };
        self.has_unsent = flushed.is_err();
        if !is_open || flushed.is_err_and(|error| !would_block(&error)) {
            pumped.has_news = true;
            core.handle_closed(self.link);
        }

        pumped.bytes = std::mem::take(&mut open.get_mut().inner().bytes_read);
        // The core is patient with a frame that is part way in, so it is told of those that it was spared.
        match (pumped.bytes, self.frames.is_part_way()) {
            (0, _) => {}
            (_, true) => core.handle_progress(self.link, now),
            (_, false) => core.handle_frame(self.link, Bytes::new(), now),
        }
        pumped
    }

    /// What has come since this was last called.
    pub(super) fn count_wire(&mut self) -> WireUsage {
        let State::Open(open) = &mut self.state else {
            return WireUsage::default();
        };
        let total = WireUsage::of(&open.get_mut().inner().tcp);
        total - std::mem::replace(&mut self.counted, total)
    }

    pub(super) fn prefetch(&self) {
        if let State::Open(open) = &self.state {
            reprise_store::prefetch(open.get_ref());
        }
    }

    /// What does not fit is kept for later. If the socket is broken, reading will find that out.
    pub(super) fn send(&mut self, frame: Vec<u8>) {
        if let State::Open(open) = &mut self.state {
            self.has_unsent = open.send(Message::binary(frame)).is_err();
        }
    }

    fn shake_hands(
        &mut self,
        step: Result<WebSocket<Secured<Stream>>, HandshakeError<Handshake>>,
        core: &mut Core,
        now: Moment,
    ) {
        match step {
            Ok(mut open) => {
                core.handle_opened(self.link, now);
                // The library may have read the node's first words along with its answer to the upgrade.
                let end = loop {
                    match open.read() {
                        Ok(Message::Binary(frame)) => core.handle_frame(self.link, frame, now),
                        Ok(_) => {}
                        Err(error) => break error,
                    }
                };
                if !would_block(&end) {
                    core.handle_closed(self.link);
                }
                self.state = State::Open(Box::new(open));
            }
            Err(HandshakeError::Interrupted(opening)) => {
                self.state = State::Opening(Box::new(opening));
            }
            Err(HandshakeError::Failure(_)) => core.handle_closed(self.link),
        }
    }
}

fn would_block(error: &Error) -> bool {
    matches!(error, Error::Io(error) if error.kind() == ErrorKind::WouldBlock)
}

/// A TCP stream that counts what it reads, and does not ask the kernel for more once a read has come
/// up short. That halves the calls that a busy player makes.
struct Stream {
    tcp: TcpStream,
    bytes_read: u64,
    /// A short read proves nothing during the handshake, or once the other end has closed.
    trusts_short_reads: bool,
    is_drained: bool,
}

impl Stream {
    fn connect(address: &str, registry: &Registry, token: Token) -> io::Result<Self> {
        let address = address.to_socket_addrs()?.next();
        let mut tcp = TcpStream::connect(address.ok_or(ErrorKind::NotFound)?)?;
        tcp.set_nodelay(true)?;
        registry.register(&mut tcp, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self {
            tcp,
            bytes_read: 0,
            trusts_short_reads: false,
            is_drained: false,
        })
    }

    fn wake(&mut self, ready: &Event) {
        self.trusts_short_reads = !ready.is_read_closed();
        self.is_drained = false;
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.is_drained {
            return Err(ErrorKind::WouldBlock.into());
        }
        let count = self.tcp.read(buffer)?;
        self.bytes_read += count as u64;
        self.is_drained = self.trusts_short_reads && count < buffer.len();
        Ok(count)
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.tcp.write(bytes)
    }

    fn write_vectored(&mut self, parts: &[io::IoSlice<'_>]) -> io::Result<usize> {
        self.tcp.write_vectored(parts)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
