//! How a row finds the queries that might want it, and a query the rows that it might want.
//!
//! A [`Shape`] names some columns, and reduces any row to a [`Mark`]. An *anchor* is a run or a box of marks under
//! one shape, and a [`Group`] has some of those. Every row that passes a filter has its mark in one of the filter's
//! anchors. Unless they are exact, others may too, and whatever is found this way is then tested.

use std::cmp::Reverse;
use std::hash::{Hash, Hasher};

use reprise_types::{Table, Type};
use rustc_hash::FxHasher;
use smallvec::{SmallVec, smallvec};

use super::ways::Way;
use crate::limits::{ANCHOR_BYTES, GATE_BYTES, KEPT_KEYS_PER_ANCHOR_CHARGE, MAX_COMBINED_ANCHORS};
use crate::plan::{
    ColumnSet, Cut, Datum, Filter, Numbers, Region, RowRef, Selection, ValueSet, narrowness,
};

/// The key of a null. Only an identity can have the same.
const NULL_KEY: u128 = u128::MAX;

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
    /// Of its exact columns' values: a single number is its own key, and anything else is hashed.
    pub(super) key: u128,
    /// The ranks of its ranged column's value and of its crossed one's, or zero.
    pub(super) point: [u64; 2],
}

/// The first and the last point of a box.
pub(super) type Extent = [[u64; 2]; 2];

/// An anchor for each of some keys and each of some extents.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Group {
    pub(super) shape: Shape,
    /// For a list of numbers, these are that very list.
    pub(super) keys: Numbers,
    pub(super) extents: SmallVec<[Extent; 1]>,
}

/// The anchors of one side's filter.
#[derive(Debug, Hash)]
pub(super) struct Anchors {
    pub(super) side: usize,
    /// For a join with a far side, those of the rows there that only a few may see.
    pub(super) far: Option<Box<Self>>,
    /// Sorted, with no repeats.
    pub(super) groups: Vec<Group>,
    /// Whether every row that they find passes the filter.
    pub(super) are_exact: bool,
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
        let key = |so_far, place| Some(key_after(so_far, &row.datum(place)));
        let rank = |column: Option<u16>| column.map_or(0, |place| row.datum(place).rank());
        Mark {
            key: self.exact.places().fold(None, key).unwrap_or(0),
            point: [rank(self.ranged), rank(self.crossed)],
        }
    }

    pub(super) fn is_combined(self) -> bool {
        self.crossed.is_some() || self.exact.places().chain(self.ranged).count() > 1
    }
}

impl Group {
    /// For the rows whose column holds any of these values.
    pub(super) fn exact<'a>(place: u16, values: impl Iterator<Item = &'a Datum<'a>>) -> Self {
        Self {
            shape: Shape {
                exact: ColumnSet::default().with(place),
                ..Shape::default()
            },
            keys: Numbers::of(values.map(|it| key_after(None, it)).collect()),
            extents: smallvec![Extent::default()],
        }
    }

    fn of(shape: Shape, region: &Region, table: &Table) -> Self {
        let values = |place| {
            region
                .values(place)
                .expect("the shape came from the region")
        };
        let keys = shape
            .exact
            .places()
            .fold(None, |so_far: Option<Numbers>, place| {
                let after = |key| values(place).listed().map(move |it| key_after(key, &it));
                Some(match (so_far, values(place).numbers()) {
                    (None, Some(numbers)) => numbers.clone(),
                    (None, None) => Numbers::of(after(None).collect()),
                    (Some(keys), _) => {
                        Numbers::of(keys.iter().copied().map(Some).flat_map(after).collect())
                    }
                })
            });
        let ranks = |column: Option<u16>| -> SmallVec<[[u64; 2]; 1]> {
            let Some(place) = column else {
                return smallvec![[0, 0]];
            };
            let ty = &table.columns[usize::from(place)].ty;
            let spans = values(place).spans();
            spans.iter().filter_map(|it| ranks_within(it, ty)).collect()
        };
        let (ranges, crosses, mut extents) =
            (ranks(shape.ranged), ranks(shape.crossed), SmallVec::new());
        for range in ranges {
            let extent = |cross: &[u64; 2]| [0, 1].map(|end| [range[end], cross[end]]);
            extents.extend(crosses.iter().map(extent));
        }
        Self {
            shape,
            keys: keys.unwrap_or(Numbers::One(0)),
            extents,
        }
    }

    /// Whether the two differ at most in their keys.
    pub(super) fn is_alike(&self, other: &Self) -> bool {
        self.shape == other.shape && self.extents == other.extents
    }

    /// How many anchors it has.
    pub(super) fn len(&self) -> usize {
        self.keys.len() * self.extents.len()
    }
}

impl Anchors {
    /// There are none if some alternative of the filter gives nothing to go by.
    pub(super) fn of(rows: &Selection, side: usize, table: &Table, detail: Detail) -> Option<Self> {
        Self::narrowed(rows, &rows.filter, (side, table), detail)
    }

    /// The same, for some of the rows of a `wider` filter. They are exact if all that they find passes that.
    pub(super) fn narrowed(
        rows: &Selection,
        wider: &Filter,
        (side, table): (usize, &Table),
        detail: Detail,
    ) -> Option<Self> {
        let regions = Region::covering(&rows.filter, side);
        let mut anchors = Self {
            side,
            groups: Vec::with_capacity(regions.len()),
            are_exact: true,
            narrowness: u32::MAX,
            ways: Vec::new(),
            far: None,
        };
        let ruled = rows
            .filter
            .rules()
            .flat_map(|rule| rule.columns(side).places());
        let ruled = ruled.collect();
        for region in &regions {
            let max_combined = match detail {
                Detail::Combined => MAX_COMBINED_ANCHORS / regions.len(),
                Detail::Single => 0,
            };
            let (shape, narrowness) = choose_shape(region, (table, ruled), max_combined)?;
            anchors.narrowness = anchors.narrowness.min(narrowness);
            anchors.are_exact &= wider.holds_within(&told_exactly(shape, region, table));
            anchors.groups.push(Group::of(shape, region, table));
        }
        anchors.groups.retain(|it| it.len() > 0);
        anchors.groups.sort_unstable();
        anchors.groups.dedup();
        if !anchors.groups.is_empty() {
            anchors.ways = Way::all_of(rows, side, table);
        }
        Some(anchors)
    }

    pub(super) fn len(&self) -> usize {
        self.groups.iter().map(Group::len).sum()
    }

    /// The work of putting them in the place of others, in anchors. Exact ones share the list that they are made from.
    pub(super) fn work_after(&self, old: Option<&Self>) -> usize {
        match (
            &self.groups[..],
            old.map(|it| (&it.groups[..], &it.ways[..])),
        ) {
            ([new], Some(([old], [])))
                if self.are_exact && self.ways.is_empty() && new.is_alike(old) =>
            {
                let moved = new.keys.lacking_in(&old.keys).count();
                moved * new.extents.len() + new.keys.len() / KEPT_KEYS_PER_ANCHOR_CHARGE
            }
            _ => self.len(),
        }
    }

    /// Starts to bring them into the cache.
    pub(super) fn prefetch(&self) {
        reprise_store::prefetch(&self.groups[..]);
    }

    /// About the memory that they take, with their places in a matcher.
    pub(super) fn bytes(&self) -> usize {
        let of_way = |way: &Way| {
            GATE_BYTES + way.filter.bytes() + way.anchors.as_ref().map_or(0, Self::bytes)
        };
        let ways: usize = self.ways.iter().map(of_way).sum();
        self.len() * ANCHOR_BYTES * self.ways.len().max(1)
            + ways
            + self.far.as_deref().map_or(0, Self::bytes)
    }
}

/// The key of some columns, given that of all but the last.
#[inline]
fn key_after(so_far: Option<u128>, value: &Datum<'_>) -> u128 {
    match (so_far, value) {
        (None, Datum::Number(number)) => *number,
        (None, Datum::Null) => NULL_KEY,
        _ => {
            let mut hasher = FxHasher::default();
            (so_far, value).hash(&mut hasher);
            hasher.finish().into()
        }
    }
}

/// Whether no two values of a type share a rank.
fn has_own_ranks(ty: &Type) -> bool {
    ty.number_bytes().is_some_and(|it| it <= size_of::<u64>())
}

/// The first and the last rank of the values in a span, unless it has none.
fn ranks_within([start, end]: &[Cut; 2], ty: &Type) -> Option<[u64; 2]> {
    let is_own = |cut: &Cut| has_own_ranks(ty) && matches!(cut.datum, Datum::Number(_));
    let first = (start.datum.rank()).checked_add((is_own(start) && start.is_after).into())?;
    let last = (end.datum.rank()).checked_sub((is_own(end) && !end.is_after).into())?;
    (first <= last).then_some([first, last])
}

/// The sets of a region that a row is sure to be in, if its mark is in the region's anchors.
fn told_exactly<'a>(
    shape: Shape,
    region: &'a Region,
    table: &Table,
) -> SmallVec<[(u16, &'a ValueSet); 4]> {
    let is_told = |&(place, values): &(u16, &ValueSet)| match shape.exact.contains(place) {
        true => {
            shape.exact.places().count() == 1
                && values
                    .numbers()
                    .is_some_and(|it| it.last() != Some(&NULL_KEY))
        }
        false => {
            [shape.ranged, shape.crossed].contains(&Some(place))
                && has_own_ranks(&table.columns[usize::from(place)].ty)
                && values.spans().iter().flatten().all(is_ranked)
        }
    };
    region.columns().filter(is_told).collect()
}

/// Whether a cut lies where its rank says, among numbers that have their own.
fn is_ranked(cut: &Cut) -> bool {
    matches!(cut.datum, Datum::Number(it) if it <= u64::MAX.into())
        || [Cut::FIRST, Cut::LAST].contains(cut)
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
    let mut columns: SmallVec<[(u32, u16, &ValueSet); 4]> = region.columns().map(rate).collect();
    columns.sort_by_key(|&(narrowness, place, values)| {
        (Reverse(narrowness), values.len(), !ruled.contains(place))
    });

    let (mut shape, mut total, mut anchors) = (Shape::default(), 0, 1);
    for (narrowness, place, values) in columns {
        let is_affordable = anchors * values.len() <= max_combined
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
        anchors *= values.len();
    }
    (total > 0).then_some((shape, total))
}
