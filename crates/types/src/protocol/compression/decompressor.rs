//! The client's end.

use super::{
    COPY, DELTA, FILL, LITERAL, MAX_DECOMPRESSED_BYTES, MESSAGES, REMASK, SLOT_BYTES, SLOTS,
    UPDATE, places,
};
use crate::protocol::ServerMessage;
use crate::{Malformed, Position, Reader, wire};

/// Must be given each [compressed](super::is_compressed) frame of one connection, in order.
#[derive(Debug, Default)]
pub struct Decompressor {
    slots: Vec<Slot>,
    next_slot: usize,
    position: u64,
}

#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Slot {
    bytes: [u8; SLOT_BYTES],
    /// Its lowest bit stands for the last byte.
    mask: u64,
    length: u8,
}

const TOO_LARGE: Malformed = Malformed("a compressed frame comes to too much");

impl Decompressor {
    /// Replaces the contents of `out` with a plain frame. It has the operations that the node's had, each in a
    /// section of its own. After an error, no later frame can be trusted.
    pub fn decompress(&mut self, frame: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
        let mut reader = Reader::new(frame);
        out.clear();
        while !reader.rest().is_empty() {
            match reader.byte()? {
                MESSAGES => out.extend_from_slice(reader.bytes()?),
                DELTA => self.read_delta(&mut reader, out)?,
                UPDATE => {
                    let position = self.position.checked_add(reader.length()?);
                    self.position = position.ok_or(Malformed("a position is too high"))?;
                    out.push(ServerMessage::UPDATE);
                    wire::write(out, &Position(self.position));
                    self.read_delta(&mut reader, out)?;
                }
                _ => return Err(Malformed("a compressed frame has a slot outside a delta")),
            }
            if out.len() > MAX_DECOMPRESSED_BYTES {
                return Err(TOO_LARGE);
            }
        }
        Ok(())
    }

    /// Appends the delta's length, and then the delta.
    fn read_delta(&mut self, reader: &mut Reader<'_>, out: &mut Vec<u8>) -> Result<(), Malformed> {
        let start = out.len();
        while reader.rest().first().is_some_and(|&it| it < DELTA) {
            let bytes = match reader.byte()? {
                LITERAL => reader.bytes()?,
                REMASK => self.slot(reader.byte()?)?.remask(reader)?,
                FILL => self.keep(Slot::of_zeros(reader.byte()?)?).remask(reader)?,
                COPY => {
                    let base = *self.slot(reader.byte()?)?;
                    self.keep(base).remask(reader)?
                }
                number => self.slot(number)?.change(reader)?,
            };
            if out.len() + bytes.len() > MAX_DECOMPRESSED_BYTES {
                return Err(TOO_LARGE);
            }
            out.extend_from_slice(bytes);
        }
        let end = out.len();
        crate::write_length(out, (end - start) as u64);
        let length_bytes = out.len() - end;
        out[start..].rotate_right(length_bytes);
        Ok(())
    }

    fn slot(&mut self, number: u8) -> Result<&mut Slot, Malformed> {
        let slot = self.slots.get_mut(usize::from(number));
        slot.ok_or(Malformed("a compressed frame names an empty slot"))
    }

    fn keep(&mut self, slot: Slot) -> &mut Slot {
        let number = self.next_slot;
        self.next_slot = (number + 1) % SLOTS;
        match self.slots.get_mut(number) {
            Some(old) => *old = slot,
            None => self.slots.push(slot),
        }
        &mut self.slots[number]
    }
}

impl Slot {
    fn of_zeros(length: u8) -> Result<Self, Malformed> {
        let slot = Self {
            bytes: [0; SLOT_BYTES],
            mask: 0,
            length,
        };
        let fits = usize::from(length) <= SLOT_BYTES;
        fits.then_some(slot).ok_or(Malformed("a slot is too long"))
    }

    fn remask(&mut self, reader: &mut Reader<'_>) -> Result<&[u8], Malformed> {
        let mask = reader.length()?;
        if mask >> self.length != 0 {
            return Err(Malformed("a mask reaches beyond its slot"));
        }
        self.mask = mask;
        self.change(reader)
    }

    fn change(&mut self, reader: &mut Reader<'_>) -> Result<&[u8], Malformed> {
        let length = usize::from(self.length);
        for place in places(self.mask, length) {
            self.bytes[place] = reader.byte()?;
        }
        Ok(&self.bytes[..length])
    }
}
