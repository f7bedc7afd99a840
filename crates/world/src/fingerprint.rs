//! Hashes a few numbers without allocating, since every call hashes its receipt and its session.

use xxhash_rust::xxh3::xxh3_128;

const MAX_WORDS: usize = 12;

pub(crate) struct Fingerprint {
    words: [[u8; 8]; MAX_WORDS],
    length: usize,
}

impl Fingerprint {
    #[inline(always)]
    pub(crate) fn new() -> Self {
        Self {
            words: [[0; 8]; MAX_WORDS],
            length: 0,
        }
    }

    #[inline(always)]
    pub(crate) fn word(mut self, word: u64) -> Self {
        self.words[self.length] = word.to_le_bytes();
        self.length += 1;
        self
    }

    #[inline(always)]
    pub(crate) fn wide(self, wide: u128) -> Self {
        self.word(wide as u64).word((wide >> 64) as u64)
    }

    #[inline(always)]
    pub(crate) fn finish(self) -> u128 {
        xxh3_128(self.words[..self.length].as_flattened())
    }
}
