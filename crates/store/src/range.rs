//! Which part of an index a scan covers, and which way it goes.

use std::ops::Bound;

use crate::Row;

/// Which way a scan goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Direction {
    /// From the lowest key up.
    Forward,
    /// From the highest key down.
    Backward,
}

/// The index keys from a lower bound up to, and not including, an upper one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct KeyRange {
    pub(crate) lower: Row,
    pub(crate) upper: Option<Row>,
}

impl KeyRange {
    /// Every key.
    pub fn all() -> Self {
        Self::new(Bound::Unbounded, Bound::Unbounded)
    }

    /// The keys that start with `prefix`.
    pub fn prefix(prefix: &[u8]) -> Self {
        Self::new(Bound::Included(prefix), Bound::Included(prefix))
    }

    /// The keys between two prefixes. A bound includes or excludes every key that starts with it.
    pub fn new(lower: Bound<&[u8]>, upper: Bound<&[u8]>) -> Self {
        let lower = match lower {
            Bound::Unbounded => Some(Row::default()),
            Bound::Included(prefix) => Some(prefix.into()),
            Bound::Excluded(prefix) => first_past(prefix),
        };
        let Some(lower) = lower else {
            return Self::new(Bound::Unbounded, Bound::Excluded(&[]));
        };
        let upper = match upper {
            Bound::Unbounded => None,
            Bound::Included(prefix) => first_past(prefix),
            Bound::Excluded(prefix) => Some(prefix.into()),
        };
        Self { lower, upper }
    }

    /// The lowest key that may be in the range.
    pub fn lower(&self) -> &[u8] {
        &self.lower
    }

    /// The lowest key that is past the range, if any is.
    pub fn upper(&self) -> Option<&[u8]> {
        self.upper.as_deref()
    }

    /// Whether a whole index key is in the range.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.lower() <= key && self.upper().is_none_or(|upper| key < upper)
    }
}

/// The lowest key above all those that start with `prefix`.
fn first_past(prefix: &[u8]) -> Option<Row> {
    let last = prefix.iter().rposition(|&byte| byte != u8::MAX)?;
    Some(Row::edited(&prefix[..=last], |key| key[last] += 1))
}
