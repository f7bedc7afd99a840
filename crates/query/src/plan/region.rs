//! A filter's outline: a few alternatives, each a set of values for some columns.
//!
//! This is disjunctive normal form with a ceiling. Where multiplying out would pass it, some
//! alternatives are blurred into one that covers them all.

use smallvec::{SmallVec, smallvec};

use super::{Column, Filter, ValueSet};
use crate::limits::{MAX_REGION_SPANS, MAX_REGIONS};

/// The rows whose columns are each in their set. With no columns, it is every row. The columns are in order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Region(SmallVec<[(u16, ValueSet); 2]>);

impl Region {
    /// Regions that between them hold every row of one table that could pass the filter.
    pub(crate) fn covering(filter: &Filter, side: usize) -> Vec<Self> {
        match filter {
            Filter::Rule(rule) => Self::covering(rule, side),
            Filter::In(column, values) if column.side == side => {
                vec![Self(smallvec![(column.place, values.clone())])]
            }
            Filter::In(..) | Filter::Compare(..) | Filter::Like(..) | Filter::Subquery(_) => {
                vec![Self::default()]
            }
            Filter::Any(parts) => {
                let regions = parts.iter().flat_map(|part| Self::covering(part, side));
                let regions: Vec<_> = regions.collect();
                let is_too_much = regions.len() > MAX_REGIONS || spans(&regions) > MAX_REGION_SPANS;
                match is_too_much || regions.iter().any(|it| it.0.is_empty()) {
                    true => vec![Self::blur(&regions)],
                    false => regions,
                }
            }
            Filter::All(parts) if !parts.iter().any(is_compound) => {
                Vec::from_iter(Self::of_tests(parts, side))
            }
            Filter::All(parts) => parts.iter().fold(vec![Self::default()], |so_far, part| {
                Self::multiply(so_far, Self::covering(part, side))
            }),
        }
    }

    fn multiply(mut left: Vec<Self>, mut right: Vec<Self>) -> Vec<Self> {
        let is_too_much = |left: &[Self], right: &[Self]| {
            left.len() * right.len() > MAX_REGIONS
                || spans(left) * right.len() + spans(right) * left.len() > MAX_REGION_SPANS
        };
        if is_too_much(&left, &right) {
            right = vec![Self::blur(&right)];
        }
        if is_too_much(&left, &right) {
            left = vec![Self::blur(&left)];
        }
        let overlaps = |one| {
            right
                .iter()
                .filter_map(move |other| Self::overlap(one, other))
        };
        left.iter().flat_map(overlaps).collect()
    }

    /// That of conjuncts which have no alternatives, unless they contradict each other.
    pub(crate) fn of_tests(tests: &[Filter], side: usize) -> Option<Self> {
        let mut region = Self::default();
        for test in tests {
            if let Filter::In(column, values) = test.unmarked()
                && column.side == side
            {
                region.narrow(column.place, values)?;
            }
        }
        Some(region)
    }

    fn overlap(&self, other: &Self) -> Option<Self> {
        let mut region = self.clone();
        (other.columns()).try_for_each(|(place, values)| region.narrow(place, values))?;
        Some(region)
    }

    /// It fails if no row is left.
    fn narrow(&mut self, place: u16, values: &ValueSet) -> Option<()> {
        let at = self.0.partition_point(|it| it.0 < place);
        match self.0.get_mut(at).filter(|it| it.0 == place) {
            Some((_, ours)) if ours == values => {}
            Some((_, ours)) => *ours = ours.overlap(values),
            None => self.0.insert(at, (place, values.clone())),
        }
        (!self.0[at].1.is_empty()).then_some(())
    }

    /// The smallest region that holds all of these, of which there is at least one.
    fn blur(regions: &[Self]) -> Self {
        let union = |&(place, _): &(u16, ValueSet)| {
            let sets = regions.iter().map(|region| region.values(place).cloned());
            let mut sets = sets.collect::<Option<Vec<_>>>()?;
            sets.dedup();
            Some((place, ValueSet::union(&sets)))
        };
        Self(regions[0].0.iter().filter_map(union).collect())
    }

    pub(crate) fn values(&self, place: u16) -> Option<&ValueSet> {
        self.0.iter().find(|it| it.0 == place).map(|it| &it.1)
    }

    pub(crate) fn columns(&self) -> impl Iterator<Item = (u16, &ValueSet)> {
        self.0.iter().map(|(place, values)| (*place, values))
    }

    /// The filter that just its rows pass.
    pub(crate) fn to_filter(&self) -> Filter {
        let test = |(place, values): (u16, &ValueSet)| {
            Filter::In(Column { side: 0, place }, values.clone())
        };
        Filter::All(self.columns().map(test).collect())
    }
}

fn is_compound(conjunct: &Filter) -> bool {
    matches!(
        conjunct.unmarked(),
        Filter::All(_) | Filter::Any(_) | Filter::Rule(_)
    )
}

fn spans(regions: &[Region]) -> usize {
    let sets = regions.iter().flat_map(Region::columns);
    sets.map(|(_, values)| values.len()).sum()
}
