//! Reading a node's WebSocket frames where they lie, in a buffer that all of a thread's sockets share.
//!
//! The library's reader keeps a buffer for each socket, which has left the cache by the next frame.

use std::io::Cursor;
use std::mem;

use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, OpCode};
use tungstenite::{Error, Result};

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Received<'a> {
    Message(&'a [u8]),
    Ping(&'a [u8]),
}

/// It holds no memory unless a message is part way in.
#[derive(Default)]
pub(super) struct Frames {
    /// The start of a frame.
    partial: Vec<u8>,
    /// The earlier frames of a message. Only a proxy splits one.
    fragments: Vec<u8>,
}

impl Frames {
    pub(super) fn is_part_way(&self) -> bool {
        !self.partial.is_empty() || !self.fragments.is_empty()
    }

    /// Gives `take` all that these bytes complete. An error means that the connection is over.
    pub(super) fn read(&mut self, fresh: &[u8], mut take: impl FnMut(Received<'_>)) -> Result<()> {
        let mut joined = mem::take(&mut self.partial);
        let mut rest = fresh;
        if !joined.is_empty() {
            joined.extend_from_slice(fresh);
            rest = &joined;
        }
        while let Some((header, payload)) = take_frame(&mut rest)? {
            match header.opcode {
                OpCode::Control(Control::Ping) => take(Received::Ping(payload)),
                OpCode::Control(Control::Pong) => {}
                OpCode::Control(_) => return Err(Error::ConnectionClosed),
                OpCode::Data(_) if header.is_final && self.fragments.is_empty() => {
                    take(Received::Message(payload));
                }
                OpCode::Data(_) => {
                    self.fragments.extend_from_slice(payload);
                    if header.is_final {
                        take(Received::Message(&mem::take(&mut self.fragments)));
                    }
                }
            }
        }
        let took_nothing = !joined.is_empty() && rest.len() == joined.len();
        self.partial = if took_nothing { joined } else { rest.to_vec() };
        Ok(())
    }
}

fn take_frame<'a>(bytes: &mut &'a [u8]) -> Result<Option<(FrameHeader, &'a [u8])>> {
    let mut cursor = Cursor::new(*bytes);
    Ok(
        FrameHeader::parse(&mut cursor)?.and_then(|(header, length)| {
            let payload;
            (payload, *bytes) =
                bytes[cursor.position() as usize..].split_at_checked(length as usize)?;
            Some((header, payload))
        }),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_out_whole_however_their_bytes_are_cut_up() {
        let whole = [&[0x82, 126, 0, 200][..], &[7; 200]].concat();
        let (first_half, ping, second_half) = ([0x02, 1, 1], [0x89, 1, 9], [0x80, 1, 2]);
        let stream = [&whole[..], &first_half, &ping, &second_half].concat();
        for cut in 1..=stream.len() {
            let mut expected = [
                Received::Message(&[7; 200]),
                Received::Ping(&[9]),
                Received::Message(&[1, 2]),
            ]
            .into_iter();
            let mut frames = Frames::default();
            for bytes in stream.chunks(cut) {
                frames
                    .read(bytes, |it| assert_eq!(Some(it), expected.next()))
                    .unwrap();
            }
            assert_eq!(expected.next(), None);
            assert!(frames.read(&[0x88, 0], |_| {}).is_err());
        }
    }
}
