//! The bytes of a client's socket. How they are split between reads must make no difference.

#[allow(dead_code)]
#[path = "../../../crates/server/src/front/clients/websocket.rs"]
mod framing;

use framing::{Decoder, Message};
use reprise_types::Error;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};

pub fn run(bytes: &[u8]) {
    if let [size, stream @ ..] = bytes {
        assert_eq!(
            decode(stream.chunks(usize::from(*size) + 1)),
            decode([stream])
        );
    }
}

fn decode<'a>(reads: impl IntoIterator<Item = &'a [u8]>) -> (Vec<Message>, Option<Error>) {
    let (mut decoder, mut buffer, mut messages) = (Decoder::default(), Vec::new(), Vec::new());
    for read in reads {
        buffer.extend(read);
        let mut rest = &buffer[..];
        loop {
            match decoder.take(&mut rest) {
                Ok(Some(message)) => messages.push(message),
                Ok(None) => break,
                Err(error) => return (messages, Some(error)),
            }
        }
        buffer = rest.to_vec();
    }
    (messages, None)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut stream = vec![7];
    for mut frame in [
        Frame::message(vec![1; 200], OpCode::Data(Data::Binary), false),
        Frame::ping(vec![2; 3]),
        Frame::message(vec![3; 5], OpCode::Data(Data::Continue), true),
        Frame::close(None),
    ] {
        frame.header_mut().mask = Some([1, 2, 3, 4]);
        frame.format(&mut stream).unwrap();
    }
    vec![stream]
}
