//! A set of one table's columns.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_COLUMNS;

const WORD_BITS: u16 = u64::BITS as u16;

/// Some of one table's columns, each named by its place, which is below [`MAX_COLUMNS`].
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ColumnSet([u64; MAX_COLUMNS / WORD_BITS as usize]);

impl ColumnSet {
    /// This set and one more column.
    #[inline]
    #[must_use]
    pub fn with(mut self, place: u16) -> Self {
        self.0[usize::from(place / WORD_BITS)] |= 1 << (place % WORD_BITS);
        self
    }

    /// The columns that are in either set.
    #[inline]
    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    /// Whether it has this column.
    #[inline]
    pub fn contains(&self, place: u16) -> bool {
        self.0[usize::from(place / WORD_BITS)] >> (place % WORD_BITS) & 1 == 1
    }

    /// The place just past its last column.
    #[inline]
    pub fn end(&self) -> u16 {
        let last = self.0.iter().rposition(|&bits| bits != 0);
        last.map_or(0, |word| {
            (word as u16 + 1) * WORD_BITS - self.0[word].leading_zeros() as u16
        })
    }

    /// Whether it has no column.
    #[inline]
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Its columns, in order.
    #[inline]
    pub fn places(mut self) -> impl Iterator<Item = u16> {
        std::iter::from_fn(move || {
            let (word, bits) = (0..).zip(&mut self.0).find(|(_, bits)| **bits != 0)?;
            let lowest = word * WORD_BITS + bits.trailing_zeros() as u16;
            *bits &= *bits - 1;
            Some(lowest)
        })
    }
}

impl FromIterator<u16> for ColumnSet {
    fn from_iter<I: IntoIterator<Item = u16>>(places: I) -> Self {
        places.into_iter().fold(Self::default(), Self::with)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_holds_just_its_columns_on_both_sides_of_each_word() {
        let places = [0, 63, 64, 127, 200, 255];
        for count in 0..=places.len() {
            let held = &places[..count];
            let set = ColumnSet::from_iter(held.iter().copied());

            assert_eq!(Vec::from_iter(set.places()), held);
            assert_eq!(
                Vec::from_iter((0..256).filter(|&it| set.contains(it))),
                held
            );
            assert_eq!(set.end(), held.last().map_or(0, |it| it + 1));
        }
    }
}
