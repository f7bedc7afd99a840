//! The node's end. Which slot it chooses affects only the size of a frame, so its hashes may collide.

use super::{COPY, DELTA, FILL, LITERAL, MESSAGES, REMASK, SLOT_BYTES, SLOTS, UPDATE, places};
use crate::data::pack_bytes;
use crate::protocol::ServerMessage;
use crate::protocol::delta::{self, Operation};
use crate::{Malformed, QueryId, Reader, wire, write_length};

/// A longer operation would push too many others out of the slots.
const MAX_OPERATION_BYTES: usize = 8 * SLOT_BYTES;
/// A key with more bytes than this that are not zero is worth a slot for its row.
const SHORT_KEY_BYTES: usize = 3;
/// How many hints there are to the slots that have some tags.
const HINTS: usize = 1024;
/// How many slots are fetched from memory together.
const BATCH_SLOTS: usize = 16;

/// One connection's. It takes 2 KiB at first, and at most 18.
pub struct Compressor {
    slots: Vec<Slot>,
    next_slot: usize,
    position: u64,
    /// By the low bits of a successor's tag, the slot that last had it. This nearly always spares a search.
    hints: [u8; HINTS],
    /// Each slot's own, where they can be searched. An unused slot's are zero.
    successors: [u16; SLOTS],
    shapes: [u16; SLOTS],
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Slot {
    /// Those beyond its length are zero.
    bytes: [u8; SLOT_BYTES],
    mask: u64,
    query: QueryId,
    /// A hash of what makes a later operation its successor: its shape, and any long key.
    successor: u16,
    length: u8,
}

/// Writes the items of one delta. A node has too many connections for its caches, so slots wait until several can be
/// fetched together.
struct DeltaWriter<'a> {
    compressor: &'a mut Compressor,
    out: &'a mut Vec<u8>,
    waiting: [Slot; BATCH_SLOTS],
    /// For each, a hash of its query, its length, its kind and its columns.
    shapes: [u16; BATCH_SLOTS],
    count: usize,
}

impl Default for Compressor {
    fn default() -> Self {
        Self {
            slots: Vec::new(),
            hints: [0; _],
            successors: [0; _],
            shapes: [0; _],
            next_slot: 0,
            position: 0,
        }
    }
}

impl Compressor {
    /// A larger frame goes plain, since many clients may share its bytes. An operation of one byte comes to seven
    /// in its own section, so no client is sent more than it takes.
    pub const MAX_FRAME_BYTES: usize = super::MAX_DECOMPRESSED_BYTES / 16;

    /// The memory that the next frame is sure to need, for a caller to prefetch.
    pub fn hottest(&self) -> &[u8] {
        &self.hints
    }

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
            DeltaWriter::new(self, &mut out).write(&rest[found.end - found.delta_bytes..found.end]);
            rest = &rest[found.end..];
        }
        (!out.is_empty()).then(|| {
            write_messages(&mut out, rest);
            out
        })
    }

    fn hint(&self, new: &Slot) -> usize {
        self.hints[usize::from(new.successor) % HINTS].into()
    }

    fn predecessor(&mut self, new: &Slot) -> Option<usize> {
        let hint = self.hint(new);
        if self.slots.get(hint)?.successor == new.successor {
            return Some(hint);
        }
        let number = find(&self.successors, new.successor)?;
        self.hints[usize::from(new.successor) % HINTS] = number as u8;
        Some(number)
    }

    fn write_slot(&mut self, out: &mut Vec<u8>, new: &Slot, shape: u16) {
        let predecessor = self.predecessor(new);
        let fits = |&number: &usize| {
            let old = &self.slots[number];
            (old.query, old.length) == (new.query, new.length)
        };
        if let Some(number) = predecessor.filter(fits) {
            let slot = &mut self.slots[number];
            let changed = slot.differences(new);
            // A new mask takes at least two bytes, so the old one may name that many too many.
            let is_kept = changed & !slot.mask == 0 && !has_more_bits(slot.mask & !changed, 2);
            if is_kept {
                out.push(number as u8);
            } else {
                out.extend_from_slice(&[REMASK, number as u8]);
                write_length(out, changed);
                slot.mask = changed;
            }
            slot.bytes = new.bytes;
            return slot.write_masked(out);
        }

        let mask = if let Some(number) = find(&self.shapes, shape).filter(fits) {
            out.extend_from_slice(&[COPY, number as u8]);
            self.slots[number].differences(new)
        } else {
            out.extend_from_slice(&[FILL, new.length]);
            Slot::empty(new.query).differences(new)
        };
        let (slot, number) = (Slot { mask, ..*new }, self.next_slot);
        write_length(out, mask);
        slot.write_masked(out);

        self.next_slot = (number + 1) % SLOTS;
        (self.successors[number], self.shapes[number]) = (new.successor, shape);
        match self.slots.get_mut(number) {
            Some(old) => *old = slot,
            None => self.slots.push(slot),
        }
    }
}

impl<'a> DeltaWriter<'a> {
    fn new(compressor: &'a mut Compressor, out: &'a mut Vec<u8>) -> Self {
        Self {
            compressor,
            out,
            waiting: [Slot::empty(QueryId(0)); _],
            shapes: [0; _],
            count: 0,
        }
    }

    /// What cannot be read is passed on as it is, for the client to judge.
    fn write(&mut self, delta: &[u8]) {
        let mut reader = Reader::new(delta);
        while let rest @ [_, ..] = reader.rest() {
            let Ok((query, operations)) = delta::read_section(&mut reader) else {
                return self.write_literal(rest);
            };
            self.write_section(query, operations);
        }
        self.flush();
    }

    fn write_section(&mut self, query: QueryId, operations: &[u8]) {
        let mut reader = Reader::new(operations);
        while let rest @ [_, ..] = reader.rest() {
            let operation = Operation::read(&mut reader).inspect_err(|_| reader = Reader::new(&[]));
            let bytes = &rest[..rest.len() - reader.rest().len()];
            match operation {
                Ok(operation) if bytes.len() <= MAX_OPERATION_BYTES => {
                    self.write_operation(query, operation, bytes);
                }
                _ => {
                    let mut section = Vec::new();
                    delta::write_section(&mut section, query, bytes);
                    self.write_literal(&section);
                }
            }
        }
    }

    /// Writes it as a section of its own, in as many slots as that takes.
    fn write_operation(&mut self, query: QueryId, operation: Operation<'_>, mut bytes: &[u8]) {
        let (kind, row) = match operation {
            Operation::Put(_) => (0, 0),
            Operation::Remove(_) => (1, 0),
            Operation::Event(_) => (2, 0),
            Operation::Patch { key, mask, .. } => (mask << 2 | 3, hash_if_long(key)),
        };
        let length = bytes.len();
        let mut shape = mix(mix(query.0.into(), (length as u64) << 32), kind);
        while !bytes.is_empty() {
            let new = &mut self.waiting[self.count];
            *new = Slot::empty(query);
            if bytes.len() == length {
                new.push_number(query.0);
                new.push_number(length as u32);
            }
            bytes = new.push(bytes);
            (new.successor, self.shapes[self.count]) = (tag(shape ^ row), tag(shape));
            shape = mix(shape, 1);

            self.count += 1;
            if self.count == BATCH_SLOTS {
                self.flush();
            }
        }
    }

    fn write_literal(&mut self, bytes: &[u8]) {
        self.flush();
        self.out.push(LITERAL);
        pack_bytes(self.out, bytes);
    }

    fn flush(&mut self) {
        let waiting = &self.waiting[..std::mem::take(&mut self.count)];
        let hinted = |new| self.compressor.slots.get(self.compressor.hint(new));
        std::hint::black_box(
            waiting
                .iter()
                .filter_map(hinted)
                .fold(0, |all, it| all | it.length),
        );
        for (new, shape) in waiting.iter().zip(self.shapes) {
            self.compressor.write_slot(self.out, new, shape);
        }
    }
}

impl Slot {
    fn empty(query: QueryId) -> Self {
        Self {
            bytes: [0; SLOT_BYTES],
            mask: 0,
            query,
            successor: 0,
            length: 0,
        }
    }

    /// As [`write_length`] does.
    fn push_number(&mut self, mut number: u32) {
        while number >= 0x80 {
            self.push(&[number as u8 | 0x80]);
            number >>= 7;
        }
        self.bytes[usize::from(self.length)] = number as u8;
        self.length += 1;
    }

    /// Returns the bytes that did not fit.
    fn push<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        let room = &mut self.bytes[self.length.into()..];
        let (taken, rest) = bytes.split_at(bytes.len().min(room.len()));
        room[..taken.len()].copy_from_slice(taken);
        self.length += taken.len() as u8;
        rest
    }

    fn write_masked(&self, out: &mut Vec<u8>) {
        places(self.mask, self.length.into()).for_each(|place| out.push(self.bytes[place]));
    }

    /// The mask of the bytes in which `new` differs.
    fn differences(&self, new: &Self) -> u64 {
        const LOW_BITS: u64 = u64::from_le_bytes([0x7f; 8]);
        /// Multiplying by this gathers the top bit of each byte into the top byte.
        const GATHER: u64 = 0x0002_0408_1020_4081;

        let words = self.bytes.as_chunks().0.iter().zip(new.bytes.as_chunks().0);
        let mask = words.fold(0, |mask, (&old, &new)| {
            let changed = u64::from_be_bytes(old) ^ u64::from_be_bytes(new);
            let top_bits = (((changed & LOW_BITS) + LOW_BITS) | changed) & !LOW_BITS;
            mask << 8 | top_bits.wrapping_mul(GATHER) >> 56
        });
        mask >> (SLOT_BYTES - usize::from(new.length))
    }
}

fn find(tags: &[u16; SLOTS], tag: u16) -> Option<usize> {
    tags.iter().position(|&it| it == tag)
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

fn has_more_bits(mask: u64, count: usize) -> bool {
    (0..count).fold(mask, |mask, _| mask & mask.wrapping_sub(1)) != 0
}

/// Rows with short keys share one slot, and each with a long key has its own.
fn hash_if_long(key: &[u8]) -> u64 {
    let is_long = match key.try_into() {
        Ok(word) if u64::from_be_bytes(word) >> (8 * SHORT_KEY_BYTES) == 0 => false,
        _ => key.iter().filter(|&&it| it != 0).count() > SHORT_KEY_BYTES,
    };
    let word = |bytes: &[u8]| bytes.iter().fold(0, |word, &it| word << 8 | u64::from(it));
    match is_long {
        true => key.chunks(8).fold(0, |hash, it| mix(hash, word(it))),
        false => 0,
    }
}

fn mix(hash: u64, word: u64) -> u64 {
    let product = u128::from(hash ^ word ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

fn tag(hash: u64) -> u16 {
    ((hash >> 48) as u16).max(1)
}
