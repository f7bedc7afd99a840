//! The memory and globals that every call starts from, and the way back to them.
//!
//! Whoever writes to a module's memory marks the card that the write falls in, so going back costs
//! in proportion to what the call wrote, plus one look at each 512th of the memory.

use wasmtime::Val;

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
        let (groups, _) = map[..self.memory.len() >> CARD_SHIFT].as_chunks_mut::<GROUP_CARDS>();
        for (group, first_card) in groups.iter_mut().zip((0..).step_by(GROUP_CARDS)) {
            if group.iter().fold(0, |any, mark| any | mark) == 0 {
                continue;
            }
            let (words, _) = group.as_chunks::<8>();
            for (word, first_card) in words.iter().zip((first_card..).step_by(8)) {
                let mut marks = u64::from_le_bytes(*word);
                while marks != 0 {
                    marked.push(first_card + marks.trailing_zeros() / 8);
                    marks &= marks - 1;
                }
            }
            group.fill(0);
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
