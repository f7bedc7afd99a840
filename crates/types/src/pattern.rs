//! The patterns of `LIKE`. A logged write may have one, so a change to what they match needs a new revision.

use std::sync::Arc;

use crate::Malformed;

/// Bytes in a pattern. Matching needs a bit for each, and one more.
pub const MAX_PATTERN_BYTES: usize = u128::BITS as usize - 1;

/// A parsed pattern.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pattern(Arc<[Piece]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Piece {
    /// One byte of UTF-8.
    Exactly(u8),
    /// `_`.
    AnyCharacter,
    /// `%`.
    AnyRun,
}

impl Pattern {
    /// `%` matches any run of characters, `_` matches one, and `\` escapes.
    pub fn parse(text: &str) -> Result<Self, Malformed> {
        if text.len() > MAX_PATTERN_BYTES {
            return Err(Malformed("a pattern has at most 127 bytes"));
        }
        let (mut pieces, mut bytes) = (Vec::new(), text.bytes());
        while let Some(byte) = bytes.next() {
            pieces.push(match byte {
                b'%' => Piece::AnyRun,
                b'_' => Piece::AnyCharacter,
                b'\\' => Piece::Exactly(bytes.next().ok_or(Malformed(
                    "a pattern cannot end with `\\`; write `\\\\` to match one",
                ))?),
                _ => Piece::Exactly(byte),
            });
        }
        pieces.dedup_by(|one, other| [*one, *other] == [Piece::AnyRun; 2]);
        Ok(Self(pieces.into()))
    }

    /// The bytes that every match begins with, whether a match may go on after them, and whether it may go on with anything.
    pub fn prefix(&self) -> (Vec<u8>, bool, bool) {
        let exact = |piece: &Piece| match piece {
            Piece::Exactly(byte) => Some(*byte),
            _ => None,
        };
        let prefix: Vec<u8> = self.0.iter().map_while(exact).collect();
        let rest = &self.0[prefix.len()..];
        (prefix, !rest.is_empty(), rest == [Piece::AnyRun])
    }

    /// Follows every way of matching at once, with a bit for each piece that could come next. So
    /// it reads the text once, and does the same for each byte, whatever the pattern is.
    pub fn matches(&self, text: &[u8]) -> bool {
        // The pieces that are a given byte are those that have both its halves.
        let (mut runs, mut wild, mut high, mut low) = (0u128, 0u128, [0u128; 16], [0u128; 16]);
        for (place, piece) in self.0.iter().enumerate() {
            match *piece {
                Piece::AnyRun => runs |= 1 << place,
                Piece::AnyCharacter => wild |= 1 << place,
                Piece::Exactly(byte) => {
                    high[usize::from(byte >> 4)] |= 1 << place;
                    low[usize::from(byte & 15)] |= 1 << place;
                }
            }
        }
        // A run may be empty, and no two are adjacent.
        let skip_runs = |next: u128| next | (next & runs) << 1;

        let mut next = skip_runs(1);
        for &byte in text {
            let exact = high[usize::from(byte >> 4)] & low[usize::from(byte & 15)];
            // `_` is passed at a character's first byte, and what follows it waits out the others.
            let (staying, passing) = match byte {
                0x80..0xc0 => (runs | wild << 1, exact),
                _ => (runs, exact | wild),
            };
            next = skip_runs(next & staying | (next & passing) << 1);
            if next == 0 {
                return false;
            }
        }
        next >> self.0.len() & 1 == 1
    }
}
