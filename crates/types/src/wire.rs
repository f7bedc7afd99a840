//! How messages become bytes: the postcard format, whose specification is stable.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Malformed;

const UNREADABLE: Malformed = Malformed("the message is cut short or is of an unknown kind");

/// Appends a message.
pub fn write<T: Serialize + ?Sized>(out: &mut Vec<u8>, message: &T) {
    postcard::to_io(message, out).expect("every message can be written to memory");
}

/// A message alone.
pub fn encode<T: Serialize + ?Sized>(message: &T) -> Vec<u8> {
    let mut out = Vec::new();
    write(&mut out, message);
    out
}

/// Takes one message from the front of `bytes`.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let (message, rest) = postcard::take_from_bytes(bytes).map_err(|_| UNREADABLE)?;
    *bytes = rest;
    Ok(message)
}

/// Reads bytes that hold one message and nothing else.
pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, Malformed> {
    let message = take(&mut bytes)?;
    crate::Reader::new(bytes).finish().map(|()| message)
}
