//! WebSocket messages, over `tungstenite`'s frame headers. Its own connection type keeps two
//! buffers for each socket; here every socket of a thread shares the same two.

use std::io::Cursor;
use std::mem;

use reprise_types::limits::{MAX_CLIENT_FRAME_BYTES, MAX_GREETING_BYTES};
use reprise_types::{Error, ErrorCode};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

pub(super) const BINARY: OpCode = OpCode::Data(Data::Binary);
pub(super) const PING: OpCode = OpCode::Control(Control::Ping);
pub(super) const PONG: OpCode = OpCode::Control(Control::Pong);
pub(super) const CLOSE: OpCode = OpCode::Control(Control::Close);
/// A close frame's payload: status 1000. Any reason has gone in a message before it.
pub(super) const NORMAL_CLOSURE: &[u8] = &1000_u16.to_be_bytes();
const MAX_CONTROL_BYTES: usize = 125;
/// How a piece of a frame begins. No message has either number.
const EARLIER_PIECE: u8 = 126;
const LAST_PIECE: u8 = 127;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Message {
    Binary(Vec<u8>),
    Ping(Vec<u8>),
    Pong(Vec<u8>),
    Close,
}

/// Puts one client's frames together.
#[derive(Default)]
pub(super) struct Decoder {
    /// A message whose last frame has not come.
    fragments: Option<Vec<u8>>,
    /// A gateway closes the connection unless its first message signs it in.
    has_greeted: bool,
    /// What it has sent until then.
    greeting_bytes: usize,
}

impl Decoder {
    /// Takes frames off the front of `bytes` until they make a message.
    pub(super) fn take(&mut self, bytes: &mut &[u8]) -> Result<Option<Message>, Error> {
        while let Some((header, mut payload)) = self.take_frame(bytes)? {
            match (header.opcode, &mut self.fragments) {
                (PING, _) => return Ok(Some(Message::Ping(payload))),
                (CLOSE, _) => return Ok(Some(Message::Close)),
                (PONG, _) => return Ok(Some(Message::Pong(payload))),
                (BINARY, None) => self.fragments = Some(mem::take(&mut payload)),
                (OpCode::Data(Data::Continue), Some(start)) => start.append(&mut payload),
                (OpCode::Data(Data::Text), _) => return Err(malformed("send binary, not text")),
                _ => return Err(malformed("a frame is out of place")),
            }
            if header.is_final {
                self.has_greeted |= self.fragments.as_ref().is_some_and(|it| !it.is_empty());
                return Ok(self.fragments.take().map(Message::Binary));
            }
        }
        Ok(None)
    }

    fn take_frame(&mut self, bytes: &mut &[u8]) -> Result<Option<(FrameHeader, Vec<u8>)>, Error> {
        let mut cursor = Cursor::new(*bytes);
        let parsed = FrameHeader::parse(&mut cursor);
        let Some((header, length)) = parsed.map_err(|error| malformed(&error.to_string()))? else {
            return Ok(None);
        };
        let mask = self.check(&header, length)?;
        let frame_bytes = (cursor.position() + length) as usize;
        if !self.has_greeted && self.greeting_bytes + frame_bytes > MAX_GREETING_BYTES {
            let advice = format!("say hello within the first {MAX_GREETING_BYTES} bytes");
            return Err(ErrorCode::TooLarge.because(advice));
        }

        let rest = &bytes[cursor.position() as usize..];
        let Some((masked, rest)) = rest.split_at_checked(length as usize) else {
            return Ok(None);
        };
        *bytes = rest;
        self.greeting_bytes += if self.has_greeted { 0 } else { frame_bytes };
        let unmask = |(at, byte): (usize, &u8)| byte ^ mask[at % 4];
        Ok(Some((
            header,
            masked.iter().enumerate().map(unmask).collect(),
        )))
    }

    /// Judges a frame before its payload has come, and returns its mask.
    fn check(&self, header: &FrameHeader, length: u64) -> Result<[u8; 4], Error> {
        if header.rsv1 || header.rsv2 || header.rsv3 {
            return Err(malformed("no extension was agreed"));
        }
        let room = MAX_CLIENT_FRAME_BYTES - self.fragments.as_ref().map_or(0, Vec::len);
        match header.opcode {
            OpCode::Control(_) if !header.is_final || length > MAX_CONTROL_BYTES as u64 => {
                Err(malformed("a control frame must be short and whole"))
            }
            OpCode::Data(_) if length > room as u64 => Err(ErrorCode::TooLarge.because(format!(
                "a WebSocket message may have at most {MAX_CLIENT_FRAME_BYTES} bytes"
            ))),
            _ => (header.mask).ok_or_else(|| malformed("a client must mask its frames")),
        }
    }
}

pub(super) fn write_frame(out: &mut Vec<u8>, opcode: OpCode, payload: &[u8]) {
    write_header(out, opcode, payload.len());
    out.extend_from_slice(payload);
}

/// Writes what comes before `length` bytes of a binary frame that goes as several small messages.
pub(super) fn begin_piece(out: &mut Vec<u8>, length: usize, is_last: bool) {
    write_header(out, BINARY, length + 1);
    out.push(if is_last { LAST_PIECE } else { EARLIER_PIECE });
}

pub(super) fn write_header(out: &mut Vec<u8>, opcode: OpCode, length: usize) {
    let header = FrameHeader {
        opcode,
        ..FrameHeader::default()
    };
    let written = header.format(length as u64, out);
    written.expect("a header can be written to memory");
}

fn malformed(rule: &str) -> Error {
    ErrorCode::Malformed.because(format!("bad WebSocket frame: {rule}"))
}
