//! What one index can make of one region: the ranges to read, and how good they look.

use std::ops::Bound;

use reprise_store::{Direction, KeyRange};
use reprise_types::{Index, IndexId, Table, Type};
use smallvec::SmallVec;

use super::cross::Cross;
use super::{Cut, Datum, Filter, Region, SortKey, Source, ValueSet, without_option};

/// How good a way of reading looks, the weightiest reason first. There are no statistics, so a
/// plan depends on nothing but the query and the schema.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Merit {
    /// Each range holds at most one row.
    pub(super) is_unique: bool,
    /// It keeps to the viewer's own rows, which are mostly few.
    pub(super) is_guarded: bool,
    pub(super) narrowness: u32,
    is_ordered: bool,
}

pub(super) struct Fit<'a> {
    pub(super) index: IndexId,
    /// The sets on its leading columns. All but the last are lists.
    sets: SmallVec<[(&'a Type, &'a ValueSet); 4]>,
    pub(super) cross: Option<Cross>,
    pub(super) order: Option<Direction>,
    pub(super) merit: Merit,
    /// Whether every row in its ranges passes the visibility rule.
    pub(super) is_all_visible: bool,
    /// Whether that is because it reads the copy of the index that has only such rows.
    pub(super) is_partial: bool,
}

impl Merit {
    pub(super) const OF_READING_NOTHING: Self = Self {
        is_unique: true,
        is_guarded: false,
        narrowness: 0,
        is_ordered: false,
    };
}

impl<'a> Fit<'a> {
    pub(super) fn new(
        (source, rule): (&Source<'a>, &Filter),
        id: IndexId,
        (region, may_be_partial): (&'a Region, bool),
        order: Option<&[SortKey]>,
        max_ranges: usize,
    ) -> Self {
        let (table, index) = (source.table, &source.table.indexes[usize::from(id.0)]);
        let (mut sets, mut merit, mut ranges) = (SmallVec::<[_; 4]>::new(), Merit::default(), 1);

        // An entry that need not be unique ends with the primary key, so a range can start among ties.
        let tie_break = table.indexes[0].columns.iter();
        let tie_break = tie_break.take_while(|it| !index.unique && !index.columns.contains(it));
        for &place in index.columns.iter().chain(tie_break.clone()) {
            let Some(values) = region.values(place) else {
                break;
            };
            ranges *= values.len();
            if ranges > max_ranges && !sets.is_empty() {
                break;
            }
            let ty = &table.columns[usize::from(place)].ty;
            sets.push((ty, values));
            if sets.len() <= index.columns.len() {
                merit.narrowness += narrowness(ty, values);
            }
            if !values.is_list() {
                break;
            }
            merit.is_guarded |= source.guarded.contains(place);
            merit.is_unique = index.unique && sets.len() == index.columns.len();
        }

        let places = index.columns.iter().chain(tie_break).copied();
        let by_place =
            SmallVec::<[_; 4]>::from_iter(places.zip(sets.iter().map(|(_, values)| *values)));
        let keeps_to_rule = rule.holds_within(&by_place);

        let is_ranged = sets.last().is_some_and(|(_, values)| !values.is_list());
        let cross = is_ranged.then(|| Cross::new(table, index, sets.len(), region));
        let cross = cross.flatten();
        merit.narrowness += cross.as_ref().map_or(0, |it| it.values.closed_ends());

        let order = order.and_then(|order| direction_for(table, index, region, order));
        merit.is_ordered = order.is_some();
        Self {
            index: id,
            sets,
            cross,
            order,
            merit,
            is_all_visible: keeps_to_rule || may_be_partial,
            is_partial: !keeps_to_rule && may_be_partial,
        }
    }

    /// How many of the region's columns it tests.
    pub(super) fn tested_columns(&self) -> usize {
        self.sets.len() + usize::from(self.cross.is_some())
    }

    /// Of two ranges that look alike, such as the sides of a thin box, the shorter is read.
    pub(super) fn width(&self) -> u64 {
        self.sets.first().map_or(0, |(_, values)| values.width())
    }

    pub(super) fn ranges(&self) -> Vec<KeyRange> {
        let Some(((ty, last), lists)) = self.sets.split_last() else {
            return vec![KeyRange::all()];
        };
        let (mut prefixes, spans) = (vec![Vec::new()], last.spans());
        for (ty, values) in lists {
            let extend = |prefix| (values.listed()).map(move |it| extended(prefix, ty, &it));
            prefixes = prefixes
                .iter()
                .map(Vec::as_slice)
                .flat_map(extend)
                .collect();
        }
        let (mut ranges, mut key) = (
            Vec::with_capacity(prefixes.len() * spans.len()),
            Vec::with_capacity(64),
        );
        for prefix in &prefixes {
            ranges.extend(
                spans
                    .iter()
                    .map(|span| key_range(prefix, ty, span, &mut key)),
            );
        }
        ranges
    }
}

/// A guess at how much of a table a set rules out.
pub(crate) fn narrowness(ty: &Type, values: &ValueSet) -> u32 {
    let has_few_values = matches!(without_option(ty), Type::Bool | Type::Enum(_));
    match values.is_list() {
        true if has_few_values || values.contains(&Datum::Null) => 1,
        true => 4,
        false => values.closed_ends(),
    }
}

/// The way to read an index that gives `order`, if there is one.
fn direction_for(
    table: &Table,
    index: &Index,
    region: &Region,
    order: &[SortKey],
) -> Option<Direction> {
    let varies = |place: u16| {
        region
            .values(place)
            .and_then(ValueSet::only_value)
            .is_none()
    };
    let tie_break = table.indexes[0]
        .columns
        .iter()
        .filter(|it| !index.columns.contains(it));
    let mut sorted_by = index
        .columns
        .iter()
        .chain(tie_break)
        .filter(|&&place| varies(place));

    let mut keys = order
        .iter()
        .filter(|key| varies(key.column.place))
        .peekable();
    let is_descending = keys.peek().is_some_and(|key| key.is_descending);
    let is_served = keys.all(|key| {
        // Past the whole primary key there are no ties left to break.
        let next = sorted_by.next();
        next.is_none_or(|&place| place == key.column.place && key.is_descending == is_descending)
    });
    is_served.then_some(if is_descending {
        Direction::Backward
    } else {
        Direction::Forward
    })
}

fn extended(prefix: &[u8], ty: &Type, datum: &Datum<'_>) -> Vec<u8> {
    let mut key = prefix.to_vec();
    datum.write_key(ty, &mut key);
    key
}

/// `keys` is room to work in.
fn key_range(prefix: &[u8], ty: &Type, [start, end]: &[Cut; 2], keys: &mut Vec<u8>) -> KeyRange {
    keys.clear();
    let [middle, _] = [start, end].map(|cut| {
        keys.extend_from_slice(prefix);
        cut.datum.write_key(ty, keys);
        keys.len()
    });
    let (low, high) = keys.split_at(middle);
    let lower = match start.is_after {
        _ if start.datum == Datum::Null && !matches!(ty, Type::Option(_)) => {
            Bound::Included(prefix)
        }
        true => Bound::Excluded(low),
        false => Bound::Included(low),
    };
    let upper = match end.is_after {
        _ if end.datum == Datum::Top => Bound::Included(prefix),
        true => Bound::Included(high),
        false => Bound::Excluded(high),
    };
    KeyRange::new(lower, upper)
}
