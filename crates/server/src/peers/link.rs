//! One connection to a peer: a handshake, then messages, in frames that each have a length and a checksum.
//!
//! After the handshake, a frame's first byte says what it holds. A message is cut into small frames, which wait for
//! room in the [`Window`]. The receipts that make room go ahead of those that wait.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::mem;
use std::net::IpAddr;

use reprise_node::ReplicatorEvent;
use reprise_types::{Moment, NodeId};
use xxhash_rust::xxh3::xxh3_64;

use super::handshake::{Credentials, Handshake, MAX_HANDSHAKE_BYTES, Step};
use super::window::Window;
use crate::limits;
use crate::runtime::clock;
use crate::runtime::socket::Socket;
use crate::runtime::tls::Tls;

/// A frame's length and checksum.
const HEADER_BYTES: usize = 12;
/// The end of a message, or all of it.
const LAST: u8 = 0;
/// Any earlier part of one.
const PART: u8 = 1;
/// How many bytes of those two kinds of frame have come so far.
const RECEIPT: u8 = 2;
/// There is more, once a receipt has come. Over a long path that takes longer than a peer may be silent for.
const HELD_UP: u8 = 3;

const NONSENSE: &str = "it sent something that is not a peer's message";

pub(super) struct Link {
    pub(super) socket: Socket,
    /// Of the other end.
    pub(super) address: IpAddr,
    /// Whom it should lead to, if this side dialled.
    pub(super) dialled: Option<NodeId>,
    stage: Stage,
    /// Frames for this turn's one write.
    queued: Vec<u8>,
    /// Frames that the window has had no room for yet.
    waiting: VecDeque<u8>,
    window: Window,
    inflow: Inflow,
    opened_at: Moment,
    heard_at: Moment,
    sent_at: Moment,
}

/// What has come from the peer.
#[derive(Default)]
struct Inflow {
    /// The next message so far.
    message: Vec<u8>,
    received: u64,
    /// What the last receipt said.
    receipted: u64,
}

enum Stage {
    Stranger(Handshake),
    Peer(NodeId),
    /// A confined one.
    Reader(NodeId),
}

impl Link {
    pub(super) fn new(
        socket: Socket,
        address: IpAddr,
        dialled: Option<NodeId>,
        credentials: &Credentials,
    ) -> io::Result<Self> {
        let (handshake, hello) = Handshake::start(credentials, dialled)?;
        let tls = (credentials.tls.as_ref()).map(|tls| tls.connection(dialled.is_some()));
        let tls = tls.transpose().map_err(io::Error::other)?;
        let now = clock::steady();
        let mut link = Self {
            socket: socket.secure(tls.map(Tls::new).map(Box::new)),
            address,
            dialled,
            stage: Stage::Stranger(handshake),
            queued: Vec::new(),
            waiting: VecDeque::new(),
            window: Window::default(),
            inflow: Inflow::default(),
            opened_at: now,
            heard_at: now,
            sent_at: now,
        };
        write_frame(&mut link.queued, &hello);
        Ok(link)
    }

    /// Who has proven to be at the other end.
    pub(super) fn peer(&self) -> Option<NodeId> {
        match self.stage {
            Stage::Stranger(_) => None,
            Stage::Peer(node) | Stage::Reader(node) => Some(node),
        }
    }

    pub(super) fn queue(&mut self, message: &[u8]) {
        let waiting = self.waiting.len() + self.socket.unsent_bytes();
        if waiting >= limits::PEER_BACKLOG_BYTES || message.len() > limits::MAX_PEER_MESSAGE_BYTES {
            return;
        }
        let mut frame = Vec::with_capacity(1 + message.len().min(limits::PEER_FRAME_BYTES));
        let mut rest = message;
        loop {
            let part;
            (part, rest) = rest.split_at(rest.len().min(limits::PEER_FRAME_BYTES));
            frame.clear();
            frame.push(if rest.is_empty() { LAST } else { PART });
            frame.extend(part);
            write_frame(&mut self.waiting, &frame);
            if rest.is_empty() {
                return;
            }
        }
    }

    /// Moves as many whole frames to this turn's write as the window has room for.
    fn release(&mut self, now: Moment) {
        let (room, mut bytes) = (self.window.room(now).min(self.waiting.len()), 0);
        while bytes < room {
            let length = std::array::from_fn(|place| self.waiting[bytes + place]);
            bytes += HEADER_BYTES + u32::from_le_bytes(length) as usize;
        }
        if bytes == 0 {
            return;
        }
        let (front, back) = self.waiting.as_slices();
        let front = &front[..bytes.min(front.len())];
        self.queued.extend(front);
        self.queued.extend(&back[..bytes - front.len()]);
        self.waiting.drain(..bytes);
        if self.waiting.is_empty() {
            self.waiting.shrink_to(limits::READ_BYTES);
        }
        self.window.on_sent(bytes, now);
    }

    pub(super) fn flush(&mut self, now: Moment) -> io::Result<()> {
        if let Some(receipt) = self.inflow.receipt() {
            write_frame(&mut self.queued, &receipt);
        }
        self.release(now);
        if self.queued.is_empty() {
            return Ok(());
        }
        self.sent_at = now;
        let sent = self.socket.send(&self.queued);
        self.queued.clear();
        self.queued.shrink_to(limits::READ_BYTES);
        sent
    }

    /// Fails if the link has gone silent. TCP would take minutes to notice a cut, and seconds to
    /// recover from one that has healed.
    pub(super) fn keep_alive(&mut self, now: Moment) -> io::Result<()> {
        let deadline = match self.peer() {
            Some(_) => self.heard_at + limits::LINK_TIMEOUT,
            None => (self.heard_at + limits::HANDSHAKE_STEP_TIMEOUT)
                .min(self.opened_at + limits::PEER_HANDSHAKE_TIMEOUT),
        };
        if now > deadline {
            return Err(ErrorKind::TimedOut.into());
        }
        if self.peer().is_some() && now.since(self.sent_at) > limits::LINK_KEEPALIVE {
            self.queue(&[]);
        }
        // A node that hears nothing must not pass for one that will soon have more to say.
        if !self.waiting.is_empty() && now.since(self.heard_at) <= limits::LINK_HEARING {
            write_frame(&mut self.queued, &[HELD_UP]);
        }
        Ok(())
    }

    pub(super) fn receive(
        &mut self,
        buffer: &mut [u8],
        now: Moment,
        events: &mut Vec<ReplicatorEvent>,
    ) -> io::Result<()> {
        let fresh = self.socket.read(buffer)?;
        let sender = self.peer().filter(|_| self.socket.has_read());
        if self.socket.has_read() {
            self.heard_at = now;
        }
        let mut has_frame = false;
        self.socket.parse(fresh, |bytes| {
            while let Some(frame) = take_frame(bytes, self.stage.frame_limit())? {
                has_frame = true;
                match &mut self.stage {
                    Stage::Peer(node) | Stage::Reader(node) if frame == [HELD_UP] => {
                        events.push(ReplicatorEvent::PeerSending(*node))
                    }
                    Stage::Peer(_) => {
                        let message = self.inflow.take(frame, &mut self.window, now)?;
                        events.extend(message.map(ReplicatorEvent::Peer));
                    }
                    &mut Stage::Reader(node) => {
                        let message = self.inflow.take(frame, &mut self.window, now)?;
                        events.extend(message.map(|it| ReplicatorEvent::Reader(node, it)));
                    }
                    Stage::Stranger(handshake) => match handshake.step(frame).map_err(refuse)? {
                        Step::Reply(reply) => write_frame(&mut self.queued, &reply),
                        Step::Proven { node, is_confined } => {
                            let stage = if is_confined {
                                Stage::Reader
                            } else {
                                Stage::Peer
                            };
                            (self.stage, self.heard_at) = (stage(node), now)
                        }
                    },
                }
            }
            io::Result::Ok(())
        })?;

        let is_mid_message = !has_frame || !self.inflow.message.is_empty();
        events.extend(
            sender
                .filter(|_| is_mid_message)
                .map(ReplicatorEvent::PeerSending),
        );
        Ok(())
    }
}

impl Inflow {
    /// Returns the message that the frame completes, unless that is empty and only keeps the link alive.
    fn take(
        &mut self,
        frame: &[u8],
        window: &mut Window,
        now: Moment,
    ) -> io::Result<Option<Vec<u8>>> {
        match frame {
            [RECEIPT, count @ ..] => match count.try_into().map(u64::from_le_bytes) {
                Ok(count) if window.on_receipt(count, now) => Ok(None),
                _ => Err(refuse(NONSENSE)),
            },
            [kind @ (PART | LAST), part @ ..]
                if self.message.len() + part.len() <= limits::MAX_PEER_MESSAGE_BYTES =>
            {
                self.received += (HEADER_BYTES + frame.len()) as u64;
                self.message.extend(part);
                let is_whole = *kind == LAST && !self.message.is_empty();
                Ok(is_whole.then(|| mem::take(&mut self.message)))
            }
            _ => Err(refuse(NONSENSE)),
        }
    }

    /// The frame that tells the peer what has come, if one is due.
    fn receipt(&mut self) -> Option<Vec<u8>> {
        (self.received - self.receipted >= limits::PEER_FRAME_BYTES as u64).then(|| {
            self.receipted = self.received;
            [&[RECEIPT][..], &self.received.to_le_bytes()].concat()
        })
    }
}

impl Stage {
    fn frame_limit(&self) -> usize {
        match self {
            Self::Stranger(_) => MAX_HANDSHAKE_BYTES,
            Self::Peer(_) | Self::Reader(_) => 1 + limits::PEER_FRAME_BYTES,
        }
    }
}

fn write_frame(out: &mut impl for<'a> Extend<&'a u8>, message: &[u8]) {
    out.extend(&(message.len() as u32).to_le_bytes());
    out.extend(&xxh3_64(message).to_le_bytes());
    out.extend(message);
}

fn take_frame<'a>(bytes: &mut &'a [u8], limit: usize) -> io::Result<Option<&'a [u8]>> {
    let Some((&[a, b, c, d, ref checksum @ ..], rest)) = bytes.split_first_chunk::<HEADER_BYTES>()
    else {
        return Ok(None);
    };
    let length = u32::from_le_bytes([a, b, c, d]) as usize;
    if length > limit {
        return Err(refuse(NONSENSE));
    }
    let Some((message, rest)) = rest.split_at_checked(length) else {
        return Ok(None);
    };
    if xxh3_64(message).to_le_bytes() != *checksum {
        return Err(refuse("a message was damaged on the way"));
    }
    *bytes = rest;
    Ok(Some(message))
}

fn refuse(reason: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason.into())
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use reprise_types::ClusterId;

    use super::*;

    /// The two ends of a link whose handshake is taken as done at `now`.
    fn pair(now: Moment) -> [Link; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let dialler = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let credentials = Credentials {
            cluster: ClusterId(1),
            node: NodeId(1),
            secret: [0; 32],
            other_secret: None,
            is_confined: false,
            tls: None,
        };
        [dialler, listener.accept().unwrap().0].map(|stream| {
            let socket = Socket::new(mio::net::TcpStream::from_std(stream)).unwrap();
            let mut link = Link::new(socket, [127, 0, 0, 1].into(), None, &credentials).unwrap();
            link.queued.clear();
            (link.stage, link.heard_at) = (Stage::Peer(NodeId(2)), now);
            link
        })
    }

    #[test]
    fn a_link_that_waits_for_a_receipt_shows_signs_of_life_for_as_long_as_it_hears() {
        waits_for_a_receipt(Stage::Peer);
        waits_for_a_receipt(Stage::Reader);
    }

    fn waits_for_a_receipt(taken_for: fn(NodeId) -> Stage) {
        let start = clock::steady();
        let [mut near, mut far] = pair(start);
        far.stage = taken_for(NodeId(2));
        let (mut buffer, mut events) = (vec![0; limits::READ_BYTES], Vec::new());
        // Each is whole, so only the pause between them needs explaining.
        (0..100).for_each(|_| near.queue(&[7; 1000]));
        near.flush(start).unwrap();

        near.keep_alive(start + limits::LINK_HEARING * 2).unwrap();
        assert!(near.queued.is_empty(), "it has heard nothing for long");
        near.keep_alive(start + limits::LINK_UPKEEP).unwrap();
        assert!(!near.queued.is_empty());

        near.flush(start).unwrap();
        near.socket.finish_sending().unwrap();
        while far.receive(&mut buffer, start, &mut events).is_ok() {}
        assert!(matches!(
            events[..],
            [
                ..,
                ReplicatorEvent::Peer(_) | ReplicatorEvent::Reader(..),
                ReplicatorEvent::PeerSending(_)
            ]
        ));
    }

    #[test]
    fn no_flipped_bit_yields_a_message() {
        let mut frame = Vec::new();
        write_frame(&mut frame, b"append");
        let whole = take_frame(&mut &frame[..], 100).unwrap();
        assert_eq!(whole, Some(&b"append"[..]));

        for bit in 0..frame.len() * 8 {
            let mut damaged = frame.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(take_frame(&mut &damaged[..], 100), Ok(Some(_))));
        }
    }
}
