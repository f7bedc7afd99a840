//! Compressing a node's frames, by sending each operation as its difference from an earlier one.
//!
//! Both ends of a connection keep the same few hundred *slots*, each with a recent operation. A game changes the same
//! columns of the same rows again and again, and by little. So an operation is mostly a slot's number, a mask, and
//! the two or three bytes that differ from what the slot held. That needs no schema, and no search of a window.
//!
//! Only operations enter the slots, so no token ever does. An operation is compared only with those of its own query.
//! `docs/reference/protocol.md` has the format, and `journal/decisions/compression.md` what it was measured against.

mod compressor;
mod decompressor;
#[cfg(test)]
mod tests;

pub use self::compressor::Compressor;
pub use self::decompressor::Decompressor;

/// A client refuses a frame that would come to more than this.
pub const MAX_DECOMPRESSED_BYTES: usize = 2 << 20;

/// How many slots there are. An item that starts with a lower byte changes the slot with that number.
const SLOTS: usize = 250;
/// The most that a slot holds.
const SLOT_BYTES: usize = 56;

/// The next slot is given some bytes.
const FILL: u8 = 250;
/// The next slot is given another's bytes, which are then changed.
const COPY: u8 = 251;
/// Some bytes of a delta, which no slot keeps.
const LITERAL: u8 = 252;
/// Begins the delta with which the last message ends.
const DELTA: u8 = 253;
/// Some bytes of messages.
const MESSAGES: u8 = 254;
/// Begins an `Update`, and its delta.
const UPDATE: u8 = 255;

/// A byte of a mask covers this many bytes of a slot...
const MASK_BITS: usize = 7;
/// ...and has this bit if another follows.
const MASK_GOES_ON: u8 = 1 << MASK_BITS;

/// Whether a frame must go through a [`Decompressor`]. No message has either number.
pub fn is_compressed(frame: &[u8]) -> bool {
    matches!(frame, [MESSAGES | UPDATE, ..])
}
