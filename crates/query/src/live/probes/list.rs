//! The first rows of a selection, as their places in its order.
//!
//! A list keeps a few *spares* beyond its limit, and so has every row up to its *bound*. A change beyond that takes
//! one comparison, and one within it needs no reading until the spares have run out.

use std::ops::Range;

use reprise_types::{IndexId, Table, write_escaped};
use smallvec::SmallVec;

use super::Hit;
use crate::limits::{LEAST_SPARE_ROWS, ROWS_PER_SPARE_ROW};
use crate::live::audit::{check, seal_of};
use crate::live::step::Step;
use crate::plan::{Datum, RowRef, Selection, Top};

type Bytes = SmallVec<[u8; 24]>;

/// A row's place in an order that has no ties.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(in crate::live) struct Place {
    order: Bytes,
    /// The row's primary key.
    pub(in crate::live) key: SmallVec<[u8; 16]>,
}

pub(in crate::live) struct List {
    /// In order.
    places: Vec<Place>,
    /// There is none if it has all of the rows.
    bound: Option<Bytes>,
    /// The sum of the places' seals and the bound's. Each is taken off as it goes, so a flip in one outlasts it.
    seal: u64,
    /// The memory of its places.
    bytes: usize,
}

/// What a batch did to one of the rows that are shown.
pub(in crate::live) enum Edit {
    /// It had the change with this [place](Hit::step), and was shown before that, or is after it, or both.
    Changed(u32, [bool; 2]),
    /// Other rows pushed it out, or made room for it.
    Left(Place),
    Entered(Place),
}

impl Place {
    fn of(top: &Top, table: &Table, row: &[u8]) -> Self {
        let mut key = Vec::new();
        table.write_key(&mut key, IndexId::PRIMARY, row);
        Self::with_key(top, RowRef::new(table, row), &key)
    }

    fn with_key(top: &Top, row: RowRef<'_>, key: &[u8]) -> Self {
        Self {
            order: order_of(top, row),
            key: SmallVec::from_slice(key),
        }
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.order.len() + self.key.len()
    }
}

/// Bytes that sort as the rows do. No column's are the start of another value's, so inverting them reverses their order.
fn order_of(top: &Top, row: RowRef<'_>) -> Bytes {
    let mut order = Bytes::new();
    for key in &top.order {
        let start = order.len();
        match row.datum(key.column.place) {
            Datum::Null | Datum::Top => order.push(0),
            Datum::Number(bits) => {
                let zeros = bits.leading_zeros() as usize / 8;
                order.push((1 + size_of::<u128>() - zeros) as u8);
                order.extend_from_slice(&bits.to_be_bytes()[zeros..]);
            }
            Datum::Bytes(text) => {
                let mut escaped = vec![1];
                write_escaped(&mut escaped, &text);
                order.extend_from_slice(&escaped);
            }
        }
        if key.is_descending {
            order[start..].iter_mut().for_each(|byte| *byte = !*byte);
        }
    }
    order
}

impl List {
    /// How many rows a list with this limit keeps.
    pub(in crate::live) fn capacity(limit: usize) -> usize {
        limit + LEAST_SPARE_ROWS + limit / ROWS_PER_SPARE_ROW
    }

    /// The rows are in order. Unless they are all that there are, they are at least as many as the limit.
    pub(in crate::live) fn new(
        top: &Top,
        table: &Table,
        rows: &[RowRef<'_>],
        is_whole: bool,
    ) -> Self {
        let places = Vec::from_iter(rows.iter().map(|it| Place::of(top, table, it.bytes)));
        let mut list = Self {
            bound: places
                .last()
                .filter(|_| !is_whole)
                .map(|it| it.order.clone()),
            bytes: places.iter().map(Place::bytes).sum(),
            seal: 0,
            places,
        };
        list.seal = list.fresh_seal();
        list
    }

    /// Whether a row that passes the filter belongs in it.
    pub(super) fn reaches(&self, top: &Top, row: RowRef<'_>) -> bool {
        (self.bound.as_ref()).is_none_or(|bound| order_of(top, row) <= *bound)
    }

    pub(in crate::live) fn shown(&self, top: &Top) -> &[Place] {
        &self.places[..top.limit.min(self.places.len())]
    }

    /// The last that is shown, if it is full.
    pub(in crate::live) fn edge(&self, top: &Top) -> Option<Place> {
        self.places.get(top.limit - 1).cloned()
    }

    /// Whether it must be read again.
    pub(in crate::live) fn is_short(&self, top: &Top) -> bool {
        self.places.len() < top.limit && self.bound.is_some()
    }

    pub(in crate::live) fn apply(&mut self, top: &Top, table: &Table, hit: Hit, step: &Step<'_>) {
        let place = |row| Place::with_key(top, RowRef::new(table, row), step.key);
        let old = step.before.filter(|_| hit.had).map(place);
        let new = step.after.filter(|_| hit.has).map(place);
        if old == new {
            return;
        }
        if let Some(old) = old {
            let found = self.places.binary_search(&old);
            check(found.is_ok(), "first rows");
            self.remove(found.map_or(0..0, |at| at..at + 1));
        }
        if let Some(new) = new {
            self.seal = self.seal.wrapping_add(seal_of(&new));
            self.bytes += new.bytes();
            let at = self.places.partition_point(|it| *it < new);
            self.places.insert(at, new);
        }
    }

    /// What has become of the rows that were shown, up to `old_edge`, before these hits. The list must be up to
    /// date, and not yet [trimmed](Self::trim).
    pub(in crate::live) fn edits(
        &self,
        rows: &Selection,
        table: &Table,
        old_edge: Option<&Place>,
        hits: &[Hit],
        steps: &[Step<'_>],
    ) -> Vec<Edit> {
        let top = rows.top.as_ref().expect("a list has a limit");
        let new_edge = self.places.get(top.limit - 1);
        let is_shown = |row: &[u8], edge: Option<&Place>| {
            edge.is_none_or(|it| order_of(top, RowRef::new(table, row)) <= it.order)
        };
        let (mut edits, mut changed) = (Vec::new(), SmallVec::<[&[u8]; 4]>::new());
        for hit in hits {
            let step = &steps[hit.step as usize];
            // A row that has gone beyond the bound may be within the one that the list was read again to.
            let has = |row| hit.has || rows.filter.accepts(RowRef::new(table, row));
            let shown = [
                hit.had && step.before.is_some_and(|it| is_shown(it, old_edge)),
                (step.after).is_some_and(|it| is_shown(it, new_edge) && has(it)),
            ];
            changed.push(step.key);
            edits.extend((shown != [false; 2]).then_some(Edit::Changed(hit.step, shown)));
        }
        changed.sort_unstable();

        let old_end = old_edge.map_or(self.places.len(), |edge| {
            self.places.partition_point(|it| it <= edge)
        });
        let new_end = self.shown(top).len();
        let unchanged = |range: Range<usize>| {
            let places = self.places.get(range).unwrap_or_default().iter();
            places.filter(|it| changed.binary_search(&&it.key[..]).is_err())
        };
        edits.extend(unchanged(new_end..old_end).cloned().map(Edit::Left));
        edits.extend(unchanged(old_end..new_end).cloned().map(Edit::Entered));
        edits
    }

    /// Drops the spares that are too many.
    pub(in crate::live) fn trim(&mut self, top: &Top) {
        let capacity = Self::capacity(top.limit);
        if self.places.len() > capacity {
            self.remove(capacity..self.places.len());
            self.places.shrink_to(2 * capacity);
            self.bound_at_last();
        }
    }

    /// Brings its bound in to its last row, and returns that. It must have one.
    pub(in crate::live) fn bound_at_last(&mut self) -> &Place {
        let last = self.places.last().expect("a list with a bound is full");
        let old = self.bound.replace(last.order.clone());
        self.seal = (self.seal.wrapping_sub(seal_of(&old))).wrapping_add(seal_of(&self.bound));
        last
    }

    pub(in crate::live) fn is_whole(&self) -> bool {
        self.bound.is_none()
    }

    fn remove(&mut self, range: Range<usize>) {
        for place in self.places.drain(range) {
            self.seal = self.seal.wrapping_sub(seal_of(&place));
            self.bytes -= place.bytes();
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes.next_power_of_two()
    }

    pub(in crate::live) fn check_seal(&self) {
        check(self.fresh_seal() == self.seal, "first rows");
    }

    fn fresh_seal(&self) -> u64 {
        let seals = self.places.iter().map(seal_of);
        seals.fold(seal_of(&self.bound), u64::wrapping_add)
    }

    #[cfg(test)]
    pub(in crate::live) fn flip_bit(&mut self) {
        self.bound = Some(Bytes::new());
    }
}
