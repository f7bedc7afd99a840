//! Messages that wait for a client's socket. They are framed a little at a time, as the socket takes them, so that
//! bytes which many clients share are never copied for all of them at once.

use std::collections::VecDeque;

use bytes::Buf;
use reprise_node::Rope;
use reprise_types::Bytes;
use tungstenite::protocol::frame::coding::OpCode;

use super::websocket;
use crate::limits::PIECE_BYTES;

#[derive(Default)]
pub(super) struct Outgoing {
    messages: VecDeque<Message>,
    bytes: usize,
}

struct Message {
    opcode: OpCode,
    /// Whether it goes as several small messages, so that a browser sees it arrive.
    is_split: bool,
    payload: VecDeque<Bytes>,
    /// How much of the payload no header has announced yet.
    unframed_bytes: usize,
    /// How much of the present frame has yet to be taken.
    frame_bytes: usize,
}

impl Outgoing {
    pub(super) fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// What is left of the payloads.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn push(&mut self, opcode: OpCode, payload: Rope, wants_pieces: bool) {
        self.bytes += payload.len();
        self.messages.push_back(Message {
            opcode,
            is_split: wants_pieces && payload.len() > PIECE_BYTES,
            unframed_bytes: payload.len(),
            frame_bytes: 0,
            payload: payload.into_pieces().collect(),
        });
    }

    /// Appends what comes next on the wire, until `out` has about `limit` bytes.
    pub(super) fn take(&mut self, out: &mut Vec<u8>, limit: usize) {
        while out.len() < limit
            && let Some(message) = self.messages.front_mut()
        {
            let room = limit - out.len();
            if message.frame_bytes == 0 {
                message.begin_frame(out);
            }
            if let Some(piece) = message.payload.front_mut() {
                let length = piece.len().min(message.frame_bytes).min(room);
                out.extend_from_slice(&piece[..length]);
                piece.advance(length);
                message.frame_bytes -= length;
                self.bytes -= length;
            }
            message.payload.pop_front_if(|it| it.is_empty());
            self.messages.pop_front_if(|it| it.payload.is_empty());
        }
    }
}

impl Message {
    fn begin_frame(&mut self, out: &mut Vec<u8>) {
        self.frame_bytes = match self.is_split {
            true => self.unframed_bytes.min(PIECE_BYTES),
            false => self.unframed_bytes,
        };
        self.unframed_bytes -= self.frame_bytes;
        match self.is_split {
            true => websocket::begin_piece(out, self.frame_bytes, self.unframed_bytes == 0),
            false => websocket::write_header(out, self.opcode, self.frame_bytes),
        }
    }
}
