//! The node's end. Which slot it chooses affects only the size of a frame, so its hashes may collide.

use super::{
    COPY, DELTA, FILL, LITERAL, MASK_BITS, MASK_GOES_ON, MESSAGES, SLOT_BYTES, SLOTS, UPDATE,
};
use crate::data::pack_bytes;
use crate::protocol::ServerMessage;
use crate::protocol::delta::{self, Operation};
use crate::{Malformed, QueryId, Reader, wire, write_length};

/// A longer operation would push too many others out of the slots.
const MAX_SLOTS_PER_OPERATION: usize = 8;
/// How many tags are compared at once.
const LANES: usize = 32;

/// One connection's. It takes 1 KiB at first, and at most 17.
pub struct Compressor {
    slots: Vec<Slot>,
    /// For each slot, a hash of what makes a later operation its successor.
    successors: Tags,
    /// For each slot, a hash of its query, its length and the kind of its operation.
    shapes: Tags,
    next_slot: usize,
    position: u64,
    /// The operation at hand, in a section of its own.
    section: Vec<u8>,
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Slot {
    /// Those beyond its length are zero.
    bytes: [u8; SLOT_BYTES],
    query: QueryId,
    length: u8,
}

/// An unused slot's is zero.
struct Tags([u16; SLOTS.next_multiple_of(LANES)]);

impl Default for Compressor {
    fn default() -> Self {
        Self {
            slots: Vec::new(),
            successors: Tags([0; _]),
            shapes: Tags([0; _]),
            next_slot: 0,
            position: 0,
            section: Vec::new(),
        }
    }
}

impl Compressor {
    /// A larger frame goes plain, since many clients may share its bytes. An operation of one byte comes to seven
    /// in its own section, so no client is sent more than it takes.
    pub const MAX_FRAME_BYTES: usize = super::MAX_DECOMPRESSED_BYTES / 16;

    /// There is no answer for a frame that is too large or has no delta. It is then sent as it is, and otherwise
    /// the answer must be.
    pub fn compress(&mut self, frame: &[u8]) -> Option<Vec<u8>> {
        if frame.len() > Self::MAX_FRAME_BYTES {
            return None;
        }
        let (mut rest, mut out) = (frame, Vec::new());
        while let Some(found) = find_delta(rest) {
            out.reserve(rest.len() / 2 + 16);
            let step = (found.update_position).and_then(|it| it.checked_sub(self.position));
            if let Some(step) = step {
                write_messages(&mut out, &rest[..found.message_start]);
                out.push(UPDATE);
                write_length(&mut out, step);
                self.position += step;
            } else {
                write_messages(&mut out, &rest[..found.length_start]);
                out.push(DELTA);
            }
            self.write_delta(&mut out, &rest[found.end - found.delta_bytes..found.end]);
            rest = &rest[found.end..];
        }
        (!out.is_empty()).then(|| {
            write_messages(&mut out, rest);
            out
        })
    }

    /// What cannot be read is passed on as it is, for the client to judge.
    fn write_delta(&mut self, out: &mut Vec<u8>, delta: &[u8]) {
        let mut reader = Reader::new(delta);
        while let rest @ [_, ..] = reader.rest() {
            let Ok((query, operations)) = delta::read_section(&mut reader) else {
                return write_literal(out, rest);
            };
            self.write_section(out, query, operations);
        }
    }

    fn write_section(&mut self, out: &mut Vec<u8>, query: QueryId, operations: &[u8]) {
        let (mut reader, mut section) =
            (Reader::new(operations), std::mem::take(&mut self.section));
        while let rest @ [_, ..] = reader.rest() {
            let operation = Operation::read(&mut reader).inspect_err(|_| reader = Reader::new(&[]));
            let bytes = &rest[..rest.len() - reader.rest().len()];
            section.clear();
            delta::write_section(&mut section, query, bytes);
            match operation {
                Ok(operation) if section.len() <= MAX_SLOTS_PER_OPERATION * SLOT_BYTES => {
                    self.write_operation(out, query, operation, &section);
                }
                _ => write_literal(out, &std::mem::take(&mut section)),
            }
        }
        self.section = section;
    }

    /// A patch takes the place of the last to the same columns of its row. Any other operation is unlikely to
    /// come again, so it takes that of the last with its shape.
    fn write_operation(
        &mut self,
        out: &mut Vec<u8>,
        query: QueryId,
        operation: Operation<'_>,
        section: &[u8],
    ) {
        let (kind, key) = match operation {
            Operation::Put(_) => (0, &[][..]),
            Operation::Remove(_) => (1, &[][..]),
            Operation::Event(_) => (2, &[][..]),
            Operation::Patch { key, mask, .. } => (mask << 2 | 3, key),
        };
        let mut shape = mix(
            mix(0, u64::from(query.0) << 32 | section.len() as u64),
            kind,
        );
        let row = key.chunks(8).fold(0, |hash, it| mix(hash, word(it)));
        for piece in section.chunks(SLOT_BYTES) {
            let mut bytes = [0; SLOT_BYTES];
            bytes[..piece.len()].copy_from_slice(piece);
            let slot = Slot {
                bytes,
                query,
                length: piece.len() as u8,
            };
            self.write_slot(out, &slot, tag(mix(shape, row)), tag(shape));
            shape = mix(shape, 1);
        }
    }

    fn write_slot(&mut self, out: &mut Vec<u8>, new: &Slot, successor: u16, shape: u16) {
        let fits = |&number: &usize| {
            let old = &self.slots[number];
            (old.query, old.length) == (new.query, new.length)
        };
        if let Some(number) = self.successors.find(successor).filter(fits) {
            out.push(number as u8);
            self.slots[number].write_change(out, new);
            self.slots[number] = *new;
            return;
        }

        if let Some(number) = self.shapes.find(shape).filter(fits) {
            out.extend_from_slice(&[COPY, number as u8]);
            self.slots[number].write_change(out, new);
        } else {
            out.push(FILL);
            pack_bytes(out, &new.bytes[..new.length.into()]);
        }
        let number = self.next_slot;
        self.next_slot = (number + 1) % SLOTS;
        (self.successors.0[number], self.shapes.0[number]) = (successor, shape);
        match self.slots.get_mut(number) {
            Some(old) => *old = *new,
            None => self.slots.push(*new),
        }
    }
}

impl Slot {
    /// A key comes first and what changes comes last, so masks begin at the end.
    fn write_change(&self, out: &mut Vec<u8>, new: &Self) {
        let mut end = usize::from(new.length);
        let mut changed = self.differences(new).reverse_bits() >> (u64::BITS as usize - end);
        loop {
            let mut mask = changed as u8 & !MASK_GOES_ON;
            changed >>= MASK_BITS;
            out.push(mask | if changed == 0 { 0 } else { MASK_GOES_ON });
            while mask != 0 {
                out.push(new.bytes[end - 1 - mask.trailing_zeros() as usize]);
                mask &= mask - 1;
            }
            if changed == 0 {
                return;
            }
            end -= MASK_BITS;
        }
    }

    /// A bit for each byte that differs, the first lowest.
    fn differences(&self, other: &Self) -> u64 {
        const LOW_BITS: u64 = u64::from_le_bytes([0x7f; 8]);
        /// Multiplying by this gathers the top bit of each byte into the top byte.
        const GATHER: u64 = 0x0002_0408_1020_4081;

        let words = self.bytes.chunks(8).zip(other.bytes.chunks(8));
        words.enumerate().fold(0, |bits, (place, (old, new))| {
            let changed = word(old) ^ word(new);
            let top_bits = (((changed & LOW_BITS) + LOW_BITS) | changed) & !LOW_BITS;
            bits | (top_bits.wrapping_mul(GATHER) >> 56) << (8 * place)
        })
    }
}

impl Tags {
    /// The loops have no exit within a run of lanes, so that they compile to vector instructions.
    fn find(&self, tag: u16) -> Option<usize> {
        let (runs, _) = self.0.as_chunks::<LANES>();
        let has_it = |run: &[u16; LANES]| run.iter().fold(false, |found, &it| found | (it == tag));
        let run = runs.iter().position(has_it)?;
        let lanes = runs[run].iter().zip(0..LANES as u16);
        let lane = lanes
            .map(|(&it, lane)| if it == tag { lane } else { 0 })
            .max()?;
        Some(run * LANES + usize::from(lane))
    }
}

/// Where the next delta is among some messages.
struct Found {
    message_start: usize,
    /// Of the delta's length.
    length_start: usize,
    delta_bytes: usize,
    end: usize,
    update_position: Option<u64>,
}

/// It stops at a message that has a schema or rows, which would take too long to read past.
fn find_delta(messages: &[u8]) -> Option<Found> {
    let mut rest = messages;
    loop {
        let message_start = messages.len() - rest.len();
        let (update_position, delta_bytes) = match *rest.first()? {
            ServerMessage::WELCOME | ServerMessage::ROWS | ServerMessage::UPGRADED => return None,
            ServerMessage::UPDATE => take_update(&mut rest).ok()?,
            _ => match wire::take(&mut rest).ok()? {
                ServerMessage::Subscribed { result: Ok(it), .. } => (None, it.delta.len()),
                _ => continue,
            },
        };
        let end = messages.len() - rest.len();
        let length_bytes = (delta_bytes | 1).ilog2() as usize / 7 + 1;
        return Some(Found {
            message_start,
            length_start: end - delta_bytes - length_bytes,
            delta_bytes,
            end,
            update_position,
        });
    }
}

/// Gives its position and the length of its delta, which decoding the message would copy.
fn take_update(messages: &mut &[u8]) -> Result<(Option<u64>, usize), Malformed> {
    let mut reader = Reader::new(&messages[1..]);
    let (position, delta) = (reader.length()?, reader.bytes()?);
    *messages = reader.rest();
    Ok((Some(position), delta.len()))
}

fn write_messages(out: &mut Vec<u8>, bytes: &[u8]) {
    if !bytes.is_empty() {
        out.push(MESSAGES);
        pack_bytes(out, bytes);
    }
}

fn write_literal(out: &mut Vec<u8>, bytes: &[u8]) {
    out.push(LITERAL);
    pack_bytes(out, bytes);
}

/// Of up to eight bytes.
#[inline]
fn word(bytes: &[u8]) -> u64 {
    match bytes.try_into() {
        Ok(whole) => u64::from_le_bytes(whole),
        Err(_) => (bytes.iter()).fold(0, |word, &it| word << 8 | u64::from(it)),
    }
}

fn mix(hash: u64, word: u64) -> u64 {
    let product = u128::from(hash ^ word ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

fn tag(hash: u64) -> u16 {
    ((hash >> 48) as u16).max(1)
}
