//! A sorted list of numbers that is cheap to copy, compare and share.

use std::ops::Deref;
use std::sync::Arc;

/// They are in order, with no repeats. A single one takes no memory of its own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Numbers {
    None,
    One(u128),
    Many(Arc<[u128]>),
}

impl Numbers {
    pub(crate) fn sorted(numbers: &[u128]) -> Self {
        debug_assert!(numbers.is_sorted_by(|left, right| left < right));
        match *numbers {
            [] => Self::None,
            [only] => Self::One(only),
            _ => Self::Many(numbers.into()),
        }
    }

    pub(crate) fn of(mut numbers: Vec<u128>) -> Self {
        numbers.sort_unstable();
        numbers.dedup();
        Self::sorted(&numbers)
    }

    pub(crate) fn contains(&self, number: u128) -> bool {
        self.binary_search(&number).is_ok()
    }

    /// Those that the others do not have.
    pub(crate) fn lacking_in<'a>(&'a self, mut others: &'a [u128]) -> impl Iterator<Item = u128> {
        self.iter().copied().filter(move |number| {
            while let [other, rest @ ..] = others
                && other < number
            {
                others = rest;
            }
            others.first() != Some(number)
        })
    }

    /// Starts to bring them into the cache.
    pub(crate) fn prefetch(&self) {
        if let Self::Many(numbers) = self {
            reprise_store::prefetch(&numbers[..]);
        }
    }
}

impl Deref for Numbers {
    type Target = [u128];

    #[inline]
    fn deref(&self) -> &[u128] {
        match self {
            Self::None => &[],
            Self::One(only) => std::slice::from_ref(only),
            Self::Many(numbers) => numbers,
        }
    }
}
