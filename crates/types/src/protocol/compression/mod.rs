//! Compressing a node's frames, by sending each operation as its difference from an earlier one.
//!
//! Both ends of a connection keep the same few hundred *slots*, each with a recent operation, and a mask of the
//! bytes in which that differed from the one before. One query's operations mostly differ in the same few bytes:
//! the low ones of a key, and of the columns that change. So an operation is mostly a slot's number and those
//! bytes. That needs no schema, and no search of a window.
//!
//! Only operations enter the slots, so no token ever does. An operation is compared only with those of its own query.
//! `README.md` has the format, and `journal/decisions/compression.md` what it was measured against.

mod compressor;
mod decompressor;
#[cfg(test)]
mod tests;

pub use self::compressor::Compressor;
pub use self::decompressor::Decompressor;

/// A client refuses a frame that would come to more than this.
pub const MAX_DECOMPRESSED_BYTES: usize = 2 << 20;

/// How many slots there are. An item that starts with a lower byte changes that slot, under the mask that it has.
const SLOTS: usize = 249;
/// The most that a slot holds.
const SLOT_BYTES: usize = 48;

/// A slot is given a new mask, and changed.
const REMASK: u8 = 249;
/// The same for the next slot, which is first filled with some zeros.
const FILL: u8 = 250;
/// The same for the next slot, which is first given another's bytes.
const COPY: u8 = 251;
/// Some bytes of a delta, which no slot keeps.
const LITERAL: u8 = 252;
/// Begins the delta with which the last message ends.
const DELTA: u8 = 253;
/// Some bytes of messages.
const MESSAGES: u8 = 254;
/// Begins an `Update`, and its delta.
const UPDATE: u8 = 255;

/// Whether a frame must go through a [`Decompressor`]. No message has either number.
pub fn is_compressed(frame: &[u8]) -> bool {
    matches!(frame, [MESSAGES | UPDATE, ..])
}

/// The bytes that a mask names in a slot of some length, in the order in which they are sent. A key comes first
/// and what changes comes last, so masks are shorter if they begin at the end.
#[inline]
fn places(mut mask: u64, length: usize) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (mask != 0).then(|| mask.trailing_zeros())?;
        mask &= mask - 1;
        Some(length - 1 - bit as usize)
    })
}
