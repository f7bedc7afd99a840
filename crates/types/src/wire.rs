//! How messages become bytes: the postcard format, whose specification is stable.

use std::cell::Cell;

use postcard::{de_flavors, ser_flavors};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Malformed;

const UNREADABLE: Malformed = Malformed("the message is cut short or is of an unknown kind");

/// Appends a message.
pub fn write<T: Serialize + ?Sized>(out: &mut Vec<u8>, message: &T) {
    postcard::to_io(message, out).expect("every message can be written to memory");
}

/// Writes a message at the start of `room` if it fits, and returns its length.
#[inline]
pub fn write_within<T: Serialize + ?Sized>(room: &mut [u8], message: &T) -> Option<usize> {
    postcard::to_slice(message, room).ok().map(|it| it.len())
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

/// Why [`decode_within`] gave no message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Undecoded {
    /// It has more [parts](Size::parts) than were allowed.
    TooManyParts,
    /// As for [`decode`].
    Malformed,
}

/// As [`decode`], for bytes from outside. A part may be one byte on the wire and dozens in memory, so
/// this stops as soon as it has met too many.
pub fn decode_within<T: DeserializeOwned>(bytes: &[u8], most_parts: usize) -> Result<T, Undecoded> {
    let parts = Cell::new(0);
    let mut source = postcard::Deserializer::from_flavor(Counted {
        bytes: de_flavors::Slice::new(bytes),
        parts: &parts,
        most_parts,
    });
    match (T::deserialize(&mut source), source.finalize()) {
        (Ok(message), Ok([])) => Ok(message),
        _ if parts.get() > most_parts => Err(Undecoded::TooManyParts),
        _ => Err(Undecoded::Malformed),
    }
}

struct Counted<'a> {
    bytes: de_flavors::Slice<'a>,
    parts: &'a Cell<usize>,
    most_parts: usize,
}

impl Counted<'_> {
    fn count_part(&self) -> postcard::Result<()> {
        self.parts.update(|parts| parts + 1);
        let has_room = self.parts.get() <= self.most_parts;
        (has_room.then_some(())).ok_or(postcard::Error::DeserializeUnexpectedEnd)
    }
}

impl<'a> de_flavors::Flavor<'a> for Counted<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        let byte = self.bytes.pop()?;
        // Only the last byte of a number has its top bit clear.
        if byte < 0x80 {
            self.count_part()?;
        }
        Ok(byte)
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.count_part()?;
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.bytes.finalize()
    }
}

/// How large a message is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Size {
    /// Its encoded length.
    pub bytes: usize,
    /// Its numbers, lengths, tags and runs of bytes.
    pub parts: usize,
}

impl Size {
    /// Measures a message without encoding it.
    pub fn of<T: Serialize + ?Sized>(message: &T) -> Self {
        postcard::serialize_with_flavor(message, Self::default())
            .expect("every message can be measured")
    }

    /// About the memory that it takes when it is decoded.
    pub fn decoded_bytes(self) -> usize {
        const PART_BYTES: usize = 32;
        self.bytes + self.parts * PART_BYTES
    }
}

impl ser_flavors::Flavor for Size {
    type Output = Self;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        (self.bytes, self.parts) = (self.bytes + bytes.len(), self.parts + 1);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Self> {
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_is_decoded_only_within_the_parts_that_it_measures() {
        let message = (vec![u64::MAX, 0, 300], vec![String::new(), "é".repeat(90)]);
        let (encoded, size) = (encode(&message), Size::of(&message));
        let decode = decode_within::<(Vec<u64>, Vec<String>)>;

        assert_eq!((size.bytes, size.parts), (encoded.len(), 9));
        assert_eq!(decode(&encoded, 9), Ok(message));
        assert_eq!(decode(&encoded, 8), Err(Undecoded::TooManyParts));
        assert_eq!(decode(&encoded[..20], 9), Err(Undecoded::Malformed));
        let longer = [&encoded[..], &[0]].concat();
        assert_eq!(decode(&longer, 99), Err(Undecoded::Malformed));
    }
}
