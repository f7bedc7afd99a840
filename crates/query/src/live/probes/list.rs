//! The first rows of a selection, as their places in its order.
//!
//! A list keeps a few *spares* beyond its limit, and so has every row up to its *bound*. A change beyond that takes
//! one comparison, and one within it needs no reading until the spares have run out.

use std::collections::VecDeque;
use std::ops::Range;

use reprise_types::{IndexId, Table, write_escaped};
use smallvec::SmallVec;

use super::Hit;
use crate::limits::{LEAST_SPARE_ROWS, MAX_PREFETCHED_PLACES, ROWS_PER_SPARE_ROW};
use crate::live::audit::{check, seal_of};
use crate::live::step::Step;
use crate::plan::{Datum, RowRef, Selection, Top};

/// Bytes that sort as rows do. None are the start of others, so the first can be padded, and compared as numbers.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Order {
    head: [u64; HEAD_WORDS],
    /// It is behind a thin pointer, since few have one.
    tail: Option<Box<Box<[u8]>>>,
}

const HEAD_WORDS: usize = 3;
const HEAD_BYTES: usize = HEAD_WORDS * size_of::<u64>();

/// Each column of an order, and whether it descends.
type Keys = SmallVec<[(u16, bool); 4]>;

/// A row's place in the last order that it was asked for.
#[derive(Default)]
pub(super) struct LastOrder(Keys, Order);

/// A row's place in an order that has no ties.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(in crate::live) struct Place {
    order: Order,
    /// The row's primary key.
    pub(in crate::live) key: SmallVec<[u8; 16]>,
}

pub(in crate::live) struct List {
    keys: Keys,
    limit: usize,
    /// In order.
    places: VecDeque<Place>,
    /// There is none if it has all of the rows.
    bound: Option<Order>,
    /// The sum of the places' seals, the bound's and the order's. Each is taken off as it goes, so a flip in one outlasts it.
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

pub(in crate::live) type Edits = SmallVec<[Edit; 2]>;

impl Place {
    /// `key` is room to work in.
    fn of(keys: &Keys, table: &Table, row: &[u8], key: &mut Vec<u8>) -> Self {
        key.clear();
        table.write_key(key, IndexId::PRIMARY, row);
        Self::with_key(keys, RowRef::new(table, row), key)
    }

    fn with_key(keys: &Keys, row: RowRef<'_>, key: &[u8]) -> Self {
        Self {
            order: order_of(keys, row),
            key: SmallVec::from_slice(key),
        }
    }

    fn bytes(&self) -> usize {
        size_of::<Self>()
            + self
                .order
                .tail
                .as_ref()
                .map_or(0, |it| size_of_val(&**it) + it.len())
            + self.key.len()
    }
}

/// No column's bytes are the start of another value's, so inverting them reverses their order.
fn order_of(keys: &Keys, row: RowRef<'_>) -> Order {
    let (mut head, mut tail, mut length) = ([0; HEAD_BYTES], Vec::new(), 0);
    for &(column, is_descending) in keys {
        let mut write = |bytes: &[u8]| {
            for byte in bytes.iter().map(|&it| if is_descending { !it } else { it }) {
                match head.get_mut(length) {
                    Some(slot) => *slot = byte,
                    None => tail.push(byte),
                }
                length += 1;
            }
        };
        match row.datum(column) {
            Datum::Null | Datum::Top => write(&[0]),
            Datum::Number(bits) => {
                let zeros = bits.leading_zeros() as usize / 8;
                write(&[(1 + size_of::<u128>() - zeros) as u8]);
                write(&bits.to_be_bytes()[zeros..]);
            }
            Datum::Bytes(text) => {
                let mut escaped = vec![1];
                write_escaped(&mut escaped, &text);
                write(&escaped);
            }
        }
    }
    Order {
        head: std::array::from_fn(|word| u64::from_be_bytes(head.as_chunks().0[word])),
        tail: (!tail.is_empty()).then(|| Box::new(tail.into())),
    }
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
        let keys = Keys::from_iter(
            top.order
                .iter()
                .map(|it| (it.column.place, it.is_descending)),
        );
        let mut key = Vec::new();
        let places = VecDeque::from_iter(
            rows.iter()
                .map(|it| Place::of(&keys, table, it.bytes, &mut key)),
        );
        let mut list = Self {
            keys,
            limit: top.limit,
            bound: places
                .back()
                .filter(|_| !is_whole)
                .map(|it| it.order.clone()),
            bytes: places.iter().map(Place::bytes).sum(),
            seal: 0,
            places,
        };
        list.seal = list.fresh_seal();
        list
    }

    /// Whether a row belongs in it, if it passes the filter.
    pub(super) fn reaches(&self, row: RowRef<'_>, last: &mut LastOrder) -> bool {
        self.bound.as_ref().is_none_or(|bound| {
            if last.0 != self.keys {
                *last = LastOrder(self.keys.clone(), order_of(&self.keys, row));
            }
            last.1 <= *bound
        })
    }

    pub(super) fn shown(&self) -> impl Iterator<Item = &Place> {
        self.places.iter().take(self.limit)
    }

    /// The last that is shown, if it is full.
    pub(in crate::live) fn edge(&self) -> Option<&Place> {
        self.places.get(self.limit - 1)
    }

    /// Starts to fetch the places that most changes read.
    pub(in crate::live) fn prefetch(&self) {
        if self.places.len() <= MAX_PREFETCHED_PLACES {
            return self.places.iter().for_each(reprise_store::prefetch);
        }
        let places = [
            self.places.front(),
            self.edge(),
            self.places.get(self.limit),
            self.places.back(),
            self.places.get(self.places.len() / 2),
        ];
        places
            .into_iter()
            .flatten()
            .for_each(reprise_store::prefetch);
    }

    /// Whether it must be read again.
    pub(in crate::live) fn is_short(&self) -> bool {
        self.places.len() < self.limit && self.bound.is_some()
    }

    pub(in crate::live) fn apply(&mut self, table: &Table, hit: Hit, step: &Step<'_>) {
        let place = |row| Place::with_key(&self.keys, RowRef::new(table, row), step.key);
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
            // The newest lines of a chat, for one, come first.
            let at = match self.places.front().is_some_and(|it| *it < new) {
                true => self.places.partition_point(|it| *it < new),
                false => 0,
            };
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
    ) -> Edits {
        let new_edge = self.edge();
        let is_shown = |row: &[u8], edge: Option<&Place>| {
            edge.is_none_or(|it| order_of(&self.keys, RowRef::new(table, row)) <= it.order)
        };
        let (mut edits, mut changed) = (Edits::new(), SmallVec::<[&[u8]; 4]>::new());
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

        let (all, new_end) = (self.places.len(), self.places.len().min(self.limit));
        let old_end = old_edge.map_or(all, |edge| {
            // It has mostly moved by a row or none.
            let is_after = |&at: &usize| self.places[at] > *edge;
            let end = (new_end..all).find(is_after).unwrap_or(all);
            end - (0..end).rev().take_while(is_after).count()
        });
        let unchanged = |range: Range<usize>| {
            let places = range.map(|at| &self.places[at]);
            places.filter(|it| changed.binary_search(&&it.key[..]).is_err())
        };
        edits.extend(unchanged(new_end..old_end).cloned().map(Edit::Left));
        edits.extend(unchanged(old_end..new_end).cloned().map(Edit::Entered));
        edits
    }

    /// Drops the spares that are too many, several at a time.
    pub(in crate::live) fn trim(&mut self) {
        let capacity = Self::capacity(self.limit);
        if self.places.len() > capacity + LEAST_SPARE_ROWS / 2 {
            self.remove(capacity..self.places.len());
            self.places.shrink_to(2 * capacity);
            self.bound_at_last();
        }
    }

    /// Brings its bound in to its last row, and returns that. It must have one.
    pub(in crate::live) fn bound_at_last(&mut self) -> &Place {
        let last = self.places.back().expect("a list with a bound is full");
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
        let order = seal_of((&self.keys, self.limit));
        seals.fold(order.wrapping_add(seal_of(&self.bound)), u64::wrapping_add)
    }

    #[cfg(test)]
    pub(in crate::live) fn flip_bit(&mut self) {
        self.bound = Some(Order::default());
    }
}
