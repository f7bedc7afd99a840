//! Searching an index, one column at a time.

use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ops::{Bound, RangeBounds, RangeInclusive};

use crate::host::{self, Cross, Range};
use crate::{Coordinate, Key, Matches, Row, Rows};

/// The rows of an index whose leading columns have been fixed. `Columns` are those that have not.
///
/// ```
/// # use reprise_module::prelude::*;
/// #[table(index(rank(level, points)))]
/// struct Score {
///     #[key]
///     id: u64,
///     level: u8,
///     points: u32,
/// }
///
/// fn best_ten_over_100(tx: &Tx, level: u8) -> Vec<Score> {
///     let scores = tx.score().by_rank().equal(level).range(100..);
///     scores.rev().take(10).collect()
/// }
/// ```
#[must_use]
pub struct Index<R, Columns> {
    number: u32,
    prefix: Vec<u8>,
    types: PhantomData<(R, Columns)>,
}

impl<R: Row, Columns> Index<R, Columns> {
    pub(crate) fn new(number: u32) -> Self {
        Self {
            number,
            prefix: host::buffer(),
            types: PhantomData,
        }
    }

    /// The first row with these values in the remaining columns: in a unique index, the only one.
    #[inline(never)] // Or the room for the row would be in the frame of a caller that may recurse.
    pub fn get(mut self, key: impl Key<Columns>) -> Option<R> {
        key.pack_into(&mut self.prefix);
        let mut room = [MaybeUninit::uninit(); _];
        let row = host::get(R::declaration(), self.number, &self.prefix, &mut room)?;
        Some(host::unpacked(&row))
    }

    /// The rows, in the index's order. Those that tie are in the order of their primary keys.
    pub fn iter(&self) -> Rows<R> {
        self.between(self.edge(), self.edge())
    }

    pub(crate) fn between(&self, lower: Bound<Vec<u8>>, upper: Bound<Vec<u8>>) -> Rows<R> {
        Rows::new(Range {
            table: R::declaration(),
            index: self.number,
            lower,
            upper,
            is_backward: false,
        })
    }

    /// As either bound, this takes in every key that starts with the prefix.
    fn edge(&self) -> Bound<Vec<u8>> {
        Bound::Included(self.prefix.clone())
    }
}

impl<R: Row, Next, Rest> Index<R, (Next, Rest)> {
    /// Keeps the rows that have this value in the next column.
    pub fn equal(mut self, value: impl Matches<Next>) -> Index<R, Rest> {
        value.pack_key(&mut self.prefix);
        Index {
            number: self.number,
            prefix: self.prefix,
            types: PhantomData,
        }
    }

    /// The rows whose next column lies in a range, in the index's order.
    pub fn range<Value: Matches<Next>>(&self, range: impl RangeBounds<Value>) -> Rows<R> {
        let key = |bound: Bound<&Value>| match bound {
            Bound::Unbounded => self.edge(),
            _ => bound.map(|value| {
                let mut key = self.prefix.clone();
                value.pack_key(&mut key);
                key
            }),
        };
        self.between(key(range.start_bound()), key(range.end_bound()))
    }
}

impl<R: Row, X: Coordinate, Y: Coordinate, Rest> Index<R, (X, (Y, Rest))> {
    /// The rows whose next two columns each lie in a range, in the index's order. Only those rows
    /// are read.
    ///
    /// ```
    /// # use reprise_module::prelude::*;
    /// #[table(index(place(x, y)))]
    /// struct Monster {
    ///     #[key]
    ///     id: u64,
    ///     x: i32,
    ///     y: i32,
    /// }
    ///
    /// fn near(tx: &Tx, x: i32, y: i32) -> Vec<Monster> {
    ///     tx.monster().by_place().within(x - 10..=x + 10, y - 10..=y + 10).collect()
    /// }
    /// ```
    pub fn within(&self, x: RangeInclusive<X>, y: RangeInclusive<Y>) -> Rows<R> {
        let mut bounds = Vec::new();
        y.start().pack_key(&mut bounds);
        y.end().pack_key(&mut bounds);
        let offset = (self.prefix.len() + size_of::<X>()) as u32;
        self.range(x).crossed(Cross { offset, bounds })
    }
}

impl<R: Row, Columns> IntoIterator for Index<R, Columns> {
    type Item = R;
    type IntoIter = Rows<R>;

    fn into_iter(self) -> Rows<R> {
        self.iter()
    }
}
