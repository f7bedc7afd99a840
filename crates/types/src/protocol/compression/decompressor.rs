//! The client's end.

use super::{
    COPY, DELTA, FILL, LITERAL, MASK_BITS, MASK_GOES_ON, MAX_DECOMPRESSED_BYTES, MESSAGES,
    SLOT_BYTES, SLOTS, UPDATE,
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
                FILL => self.keep(Slot::of(reader.bytes()?)?).bytes(),
                COPY => {
                    let base = *self.slot(reader.byte()?)?;
                    self.keep(base).change(reader)?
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
    fn of(content: &[u8]) -> Result<Self, Malformed> {
        let mut bytes = [0; SLOT_BYTES];
        let room = bytes.get_mut(..content.len());
        (room.ok_or(Malformed("a slot is given too much"))?).copy_from_slice(content);
        let length = content.len() as u8;
        Ok(Self { bytes, length })
    }

    fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    /// Reads masks and the bytes that they call for, from the slot's end backwards.
    fn change(&mut self, reader: &mut Reader<'_>) -> Result<&[u8], Malformed> {
        const BEYOND: Malformed = Malformed("a mask reaches beyond its slot");

        let mut end = usize::from(self.length);
        loop {
            let mask = reader.byte()?;
            let mut changed = mask & !MASK_GOES_ON;
            while changed != 0 {
                let place = end.checked_sub(changed.trailing_zeros() as usize + 1);
                self.bytes[place.ok_or(BEYOND)?] = reader.byte()?;
                changed &= changed - 1;
            }
            if mask & MASK_GOES_ON == 0 {
                return Ok(self.bytes());
            }
            end = end.checked_sub(MASK_BITS).ok_or(BEYOND)?;
        }
    }
}
