//! Beginning a guest's session on a bare WebSocket, for scenarios that cannot use the client library.

use std::io::{Read, Write};

use anyhow::{Result, bail};
use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, ServerMessage, VERSION, Welcome};
use reprise_types::wire;
use tungstenite::{Bytes, Message, WebSocket};

pub(crate) fn greet(socket: &mut WebSocket<impl Read + Write>) -> Result<Welcome> {
    socket.send(Message::binary(wire::encode(&ClientMessage::Hello {
        version: VERSION,
        token: None,
        claim: Claim::Open { nonce: 0 },
        attachment: 1,
    })))?;
    let mut frame = Bytes::new();
    loop {
        while frame.is_empty() {
            frame = socket.read()?.into_data();
        }
        let mut rest = &frame[..];
        let message = wire::take(&mut rest)?;
        frame = frame.slice(frame.len() - rest.len()..);
        match message {
            ServerMessage::TakesHashes | ServerMessage::Speaks(_) | ServerMessage::Standing(_) => {}
            ServerMessage::Welcome(welcome) => return Ok(*welcome),
            other => bail!("a guest was not welcomed: {other:?}"),
        }
    }
}
