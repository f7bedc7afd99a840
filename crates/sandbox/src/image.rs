//! The memory and globals that every call starts from, and the way back to them.
//!
//! Whoever writes to a module's memory marks the card that the write falls in, so going back costs
//! in proportion to what the call wrote, plus one look at each 512th of the memory.

use std::ops::Range;

use wasmtime::Val;

use crate::limits::CARD_SHIFT;

/// A store marks only the card where it begins, and may reach this far into the next.
const OVERHANG_BYTES: usize = 8;
/// What a card that was written has in the map.
const MARKED: u8 = 1;

/// A module's state once it has been prepared.
pub(crate) struct Image {
    pub(crate) memory: Box<[u8]>,
    /// Where the memory begins that has only been declared.
    pub(crate) used_bytes: usize,
    /// The values of the module's own mutable globals.
    pub(crate) globals: Vec<Val>,
    /// The card map as preparing left it: where the image differs from a new instance.
    pub(crate) prepared: Box<[u8]>,
}

impl Image {
    /// Puts back the cards that are marked in a card map, and clears the marks. Returns their number, and where the last ends.
    pub(crate) fn restore_marked(&self, memory: &mut [u8], map: &mut [u8]) -> (usize, usize) {
        let map = &mut map[..self.memory.len() >> CARD_SHIFT];
        let (mut end, mut count) = (0, 0);
        while let Some(clear) = memchr::memchr(MARKED, &map[end..]) {
            let start = end + clear;
            end = start;
            // Cards that lie side by side go back in one copy.
            while let Some(mark @ &mut MARKED) = map.get_mut(end) {
                (*mark, end) = (0, end + 1);
            }
            self.restore(memory, start..end);
            count += end - start;
        }
        (count, end << CARD_SHIFT)
    }

    /// Puts cards back as they were.
    #[inline]
    pub(crate) fn restore(&self, memory: &mut [u8], cards: Range<usize>) {
        let start = cards.start << CARD_SHIFT;
        let end = memory.len().min((cards.end << CARD_SHIFT) + OVERHANG_BYTES);
        memory[start..end].copy_from_slice(&self.memory[start..end]);
    }

    /// How many cards preparing wrote.
    pub(crate) fn prepared_cards(&self) -> usize {
        memchr::memchr_iter(MARKED, &self.prepared).count()
    }

    /// The last card of memory, if there is any.
    pub(crate) fn last_card(&self) -> Range<usize> {
        let count = self.memory.len() >> CARD_SHIFT;
        count.saturating_sub(1)..count
    }
}
