//! The patterns of `LIKE`.

use std::sync::Arc;

use reprise_types::Error;

use super::{Cut, Datum, ValueSet};
use crate::bad_query;
use crate::limits::MAX_PATTERN_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Pattern(Arc<[Piece]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Piece {
    Exactly(char),
    /// `_`.
    AnyCharacter,
    /// `%`.
    AnyRun,
}

impl Pattern {
    pub(crate) fn parse(text: &str) -> Result<Self, Error> {
        if text.len() > MAX_PATTERN_BYTES {
            return Err(bad_query(format!(
                "a pattern has at most {MAX_PATTERN_BYTES} bytes"
            )));
        }
        let (mut pieces, mut characters) = (Vec::new(), text.chars());
        while let Some(character) = characters.next() {
            pieces.push(match character {
                '%' => Piece::AnyRun,
                '_' => Piece::AnyCharacter,
                '\\' => Piece::Exactly(characters.next().ok_or_else(|| {
                    bad_query("a pattern cannot end with `\\`; write `\\\\` to match one")
                })?),
                _ => Piece::Exactly(character),
            });
        }
        pieces.dedup_by(|one, other| [*one, *other] == [Piece::AnyRun; 2]);
        Ok(Self(pieces.into()))
    }

    /// The texts that begin as the pattern does, and whether those are just the ones that match.
    pub(crate) fn range(&self) -> (ValueSet, bool) {
        let exact = |piece: &Piece| match piece {
            Piece::Exactly(character) => Some(*character),
            _ => None,
        };
        let prefix: String = self.0.iter().map_while(exact).collect();
        let rest = &self.0[prefix.chars().count()..];
        let datum = |bytes: Vec<u8>| Datum::Bytes(bytes.into());
        let mut past = prefix.clone().into_bytes();

        let span = match past.last_mut() {
            _ if rest.is_empty() => Cut::around(datum(past)),
            None => [Cut::FIRST, Cut::LAST],
            Some(last) => {
                // No byte of UTF-8 is 255.
                *last += 1;
                [prefix.into_bytes(), past].map(datum).map(Cut::before)
            }
        };
        let is_exact = rest.iter().all(|piece| *piece == Piece::AnyRun);
        (ValueSet::of([span]), is_exact)
    }

    /// Follows every way of matching at once, with a bit for each piece that could come next. So
    /// it reads the text once, whatever the pattern is.
    pub(crate) fn matches(&self, text: &[u8]) -> bool {
        let (mut runs, mut wild, mut exact) = (0u128, 0u128, [0u128; 128]);
        for (place, piece) in self.0.iter().enumerate() {
            match *piece {
                Piece::AnyRun => runs |= 1 << place,
                Piece::AnyCharacter => wild |= 1 << place,
                Piece::Exactly(it) if it.is_ascii() => exact[it as usize] |= 1 << place,
                Piece::Exactly(_) => {}
            }
        }
        let matching = |character: char| match exact.get(character as usize) {
            Some(bits) => *bits,
            None => (self.0.iter().rev()).fold(0, |bits, piece| {
                bits << 1 | u128::from(*piece == Piece::Exactly(character))
            }),
        };
        // A run may be empty, and no two are adjacent.
        let skip_runs = |next: u128| next | (next & runs) << 1;

        let mut next = skip_runs(1);
        for character in String::from_utf8_lossy(text).chars() {
            next = skip_runs(next & runs | (next & (wild | matching(character))) << 1);
            if next == 0 {
                return false;
            }
        }
        next >> self.0.len() & 1 == 1
    }
}
