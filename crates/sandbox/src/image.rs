//! The memory and globals that every call starts from, and the way back to them.
//!
//! Whoever writes to a module's memory marks the card that the write falls in, so going back costs
//! in proportion to what the call wrote, plus one look at each 512th of the memory.

use wasmtime::Val;
use wide::u8x16;

use crate::limits::CARD_SHIFT;

const CARD_BYTES: usize = 1 << CARD_SHIFT;
/// A store marks only the card where it begins, and may reach this far into the next.
const OVERHANG_BYTES: usize = 8;
/// The cards of one WebAssembly page are passed over together if none is marked.
const GROUP_CARDS: usize = 128;

/// A module's state once it has been prepared.
pub(crate) struct Image {
    pub(crate) memory: Box<[u8]>,
    /// The values of the module's own mutable globals.
    pub(crate) globals: Vec<Val>,
    /// The card map as preparing left it: where the image differs from a new instance.
    pub(crate) prepared: Box<[u8]>,
}

impl Image {
    /// Moves the marks in a card map to a list, and leaves the map clear.
    pub(crate) fn take_marks(&self, map: &mut [u8], marked: &mut Vec<u32>) {
        let (groups, _) = map[..self.memory.len() >> CARD_SHIFT].as_chunks_mut();
        for (number, group) in groups.iter_mut().enumerate() {
            let mut marks = take_group(group);
            while marks != 0 {
                marked.push((number * GROUP_CARDS) as u32 + marks.trailing_zeros());
                marks &= marks - 1;
            }
        }
    }

    /// Puts cards back as they were.
    pub(crate) fn restore(&self, memory: &mut [u8], cards: impl Iterator<Item = usize>) {
        for card in cards {
            let start = card << CARD_SHIFT;
            let end = memory.len().min(start + CARD_BYTES + OVERHANG_BYTES);
            memory[start..end].copy_from_slice(&self.memory[start..end]);
        }
    }

    /// The last card of memory, if there is any.
    pub(crate) fn last_card(&self) -> Option<usize> {
        (self.memory.len() >> CARD_SHIFT).checked_sub(1)
    }
}

/// A bit for each card of the group that was marked.
#[inline]
fn take_group(group: &mut [u8; GROUP_CARDS]) -> u128 {
    let parts = (group.as_chunks().0.iter()).map(|part| u8x16::from_array(*part));
    let marks = |part: u8x16| !part.simd_eq(u8x16::ZERO).to_bitmask() as u16;
    if marks(parts.clone().fold(u8x16::ZERO, |any, part| any | part)) == 0 {
        return 0;
    }
    let all = parts
        .rev()
        .fold(0, |all, part| all << 16 | u128::from(marks(part)));
    group.fill(0);
    all
}
