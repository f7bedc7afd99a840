//! How a row finds the queries that might want it, and a query the rows that it might want.
//!
//! A [`Shape`] names some columns, and reduces any row to a [`Mark`]. An [`Anchor`] is a run or
//! a box of marks under one shape. Every row that passes a filter has its mark in one of the filter's
//! anchors. Others may too, so whatever is found this way is then tested.

use std::cmp::Reverse;
use std::hash::{Hash, Hasher};

use reprise_types::Table;
use rustc_hash::FxHasher;

use super::sorted::select;
use super::ways::Way;
use crate::limits::{ANCHOR_BYTES, GATE_BYTES, MAX_COMBINED_ANCHORS};
use crate::plan::{ColumnSet, Datum, Region, RowRef, Selection, ValueSet, narrowness};

/// Columns that are matched exactly, and up to two that are matched by range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Shape {
    exact: ColumnSet,
    pub(super) ranged: Option<u16>,
    /// A second range, which makes a box of the first.
    pub(super) crossed: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Mark {
    /// Of the shape, and of its exact columns' values.
    pub(super) hash: u64,
    /// Of its ranged column's value, or zero.
    pub(super) rank: u64,
    /// Likewise of its crossed column.
    pub(super) cross: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Anchor {
    pub(super) shape: Shape,
    pub(super) first: Mark,
    pub(super) last: Mark,
}

/// The anchors of one side's filter.
#[derive(Debug, Hash)]
pub(super) struct Anchors {
    pub(super) side: usize,
    /// For a join with a far side, those of the rows there that only a few may see.
    pub(super) far: Option<Box<Self>>,
    /// Sorted, with no repeats.
    pub(super) list: Vec<Anchor>,
    /// That of the least narrow alternative.
    pub(super) narrowness: u32,
    /// If the viewer's own conditions may have chosen the anchors, a row must pass one of these first.
    pub(super) ways: Vec<Way>,
}

/// How many columns a shape may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Detail {
    Combined,
    Single,
}

impl Shape {
    #[inline]
    pub(super) fn mark(self, row: RowRef<'_>) -> Mark {
        let mut hasher = self.hasher();
        self.exact
            .places()
            .for_each(|place| row.datum(place).hash(&mut hasher));
        let rank = |column: Option<u16>| column.map_or(0, |place| row.datum(place).rank());
        Mark {
            hash: hasher.finish(),
            rank: rank(self.ranged),
            cross: rank(self.crossed),
        }
    }

    pub(super) fn is_combined(self) -> bool {
        self.crossed.is_some() || self.exact.places().chain(self.ranged).count() > 1
    }

    fn hasher(self) -> FxHasher {
        let mut hasher = FxHasher::default();
        self.hash(&mut hasher);
        hasher
    }
}

impl Anchor {
    /// For the rows whose column holds `value`.
    pub(super) fn exact(place: u16, value: &Datum<'_>) -> Self {
        let shape = Shape {
            exact: ColumnSet::default().with(place),
            ..Shape::default()
        };
        let hash = followed_by(shape.hasher(), value).finish();
        Self::new(shape, hash, [0, 0], [0, 0])
    }

    fn new(shape: Shape, hash: u64, ranks: [u64; 2], crosses: [u64; 2]) -> Self {
        let [first, last] = [0, 1].map(|end| Mark {
            hash,
            rank: ranks[end],
            cross: crosses[end],
        });
        Self { shape, first, last }
    }

    /// Whether a mark between its first and its last is in its second range too.
    pub(super) fn crosses(&self, mark: Mark) -> bool {
        (self.first.cross..=self.last.cross).contains(&mark.cross)
    }
}

impl Anchors {
    /// There are none if some alternative of the filter gives nothing to go by.
    pub(super) fn of(rows: &Selection, side: usize, table: &Table, detail: Detail) -> Option<Self> {
        let filter = &rows.filter;
        let mut anchors = Self {
            side,
            list: Vec::new(),
            narrowness: u32::MAX,
            ways: Vec::new(),
            far: None,
        };
        let regions = Region::covering(filter, side);
        let ruled = filter.rules().flat_map(|rule| rule.columns(side).places());
        let ruled = ruled.collect();
        for region in &regions {
            let max_combined = match detail {
                Detail::Combined => MAX_COMBINED_ANCHORS / regions.len(),
                Detail::Single => 0,
            };
            let (shape, narrowness) = choose_shape(region, (table, ruled), max_combined)?;
            anchors.narrowness = anchors.narrowness.min(narrowness);
            anchors.add(shape, region);
        }
        anchors.list.sort_unstable();
        anchors.list.dedup();
        anchors.list.shrink_to_fit();
        if !anchors.list.is_empty() {
            anchors.ways = Way::all_of(rows, side, table);
        }
        Some(anchors)
    }

    /// Those that the others do not have.
    pub(super) fn lacking_in<'a>(&'a self, others: &'a Self) -> impl Iterator<Item = &'a Anchor> {
        select(&self.list, &others.list, false)
    }

    /// About the memory that they take, with their places in a matcher.
    pub(super) fn bytes(&self) -> usize {
        let of_way = |way: &Way| {
            GATE_BYTES + way.filter.bytes() + way.anchors.as_ref().map_or(0, Self::bytes)
        };
        let ways: usize = self.ways.iter().map(of_way).sum();
        self.list.len() * ANCHOR_BYTES * self.ways.len().max(1)
            + ways
            + self.far.as_deref().map_or(0, Self::bytes)
    }

    fn add(&mut self, shape: Shape, region: &Region) {
        let values = |place| {
            region
                .values(place)
                .expect("the shape came from the region")
        };
        let hashers = shape
            .exact
            .places()
            .fold(vec![shape.hasher()], |hashers, place| {
                let extend = |it: FxHasher| {
                    values(place)
                        .listed()
                        .map(move |value| followed_by(it.clone(), value))
                };
                hashers.into_iter().flat_map(extend).collect()
            });

        let ranks = |column: Option<u16>| match column {
            Some(place) => (values(place).spans().iter())
                .map(|span| span.each_ref().map(|cut| cut.datum.rank()))
                .collect(),
            None => vec![[0, 0]],
        };
        let (ranges, crosses) = (ranks(shape.ranged), ranks(shape.crossed));
        for hash in hashers.iter().map(Hasher::finish) {
            for &range in &ranges {
                let anchor = |&cross| Anchor::new(shape, hash, range, cross);
                self.list.extend(crosses.iter().map(anchor));
            }
        }
    }
}

fn followed_by(mut hasher: FxHasher, value: &Datum<'_>) -> FxHasher {
    value.hash(&mut hasher);
    hasher
}

/// Takes a region's narrowest column, and then as many others as are worth their anchors. Of two that are
/// alike it takes one that the visibility rule tests, so that changes to hidden rows do not find the query.
fn choose_shape(
    region: &Region,
    (table, ruled): (&Table, ColumnSet),
    max_combined: usize,
) -> Option<(Shape, u32)> {
    let rate = |(place, values)| {
        (
            narrowness(&table.columns[usize::from(place)].ty, values),
            place,
            values,
        )
    };
    let mut columns: Vec<(u32, u16, &ValueSet)> = region.columns().map(rate).collect();
    columns.sort_by_key(|&(narrowness, place, values)| {
        (
            Reverse(narrowness),
            values.spans().len(),
            !ruled.contains(place),
        )
    });

    let (mut shape, mut total, mut anchors) = (Shape::default(), 0, 1);
    for (narrowness, place, values) in columns {
        let is_affordable = anchors * values.spans().len() <= max_combined
            && (values.is_list() || (shape.crossed.is_none() && values.closed_ends() == 2));
        if narrowness == 0 || (total > 0 && !is_affordable) {
            continue;
        }
        match values.is_list() {
            true => shape.exact = shape.exact.with(place),
            false if shape.ranged.is_none() => shape.ranged = Some(place),
            false => shape.crossed = Some(place),
        }
        total += narrowness;
        anchors *= values.spans().len();
    }
    (total > 0).then_some((shape, total))
}
