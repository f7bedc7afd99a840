//! The ways in which a visibility rule can hold.
//!
//! `cloak <> 1 OR owner = :caller` is another rule for each player. Taken apart, it is one way that all
//! of them share, and one for each that a row finds by its owner.

use reprise_types::Table;

use super::anchor::{Anchors, Detail};
use crate::limits::{LEAST_NARROWNESS, MAX_WAYS};
use crate::plan::{ColumnSet, Cut, Datum, Filter, Selection, ValueSet};

/// A row is visible just if it passes one of these.
#[derive(Debug, Hash)]
pub(super) struct Way {
    pub(super) filter: Filter,
    /// Only if they rule out most rows.
    pub(super) anchors: Option<Anchors>,
    /// The columns whose tests may differ from one player to the next.
    personal: ColumnSet,
}

/// A value that a way rules out, and the place of its column.
pub(super) type Excluded = (u16, Datum<'static>);

impl Way {
    /// Those of a filter's rule. There are none if it has no rule, or nothing else.
    pub(super) fn all_of(rows: &Selection, side: usize, table: &Table) -> Vec<Self> {
        let filter = &rows.filter;
        if !filter.has_rule_and_more() {
            return Vec::new();
        }
        let mut ways = vec![Filter::ALWAYS];
        for rule in filter.rules().map(Filter::unmarked) {
            let parts = alternatives(rule, MAX_WAYS / ways.len());
            let both = |way: &Filter, part: &Filter| Filter::all(vec![way.clone(), part.clone()]);
            let extend = |way| parts.iter().map(move |part| both(way, part));
            ways = ways.iter().flat_map(extend).collect();
        }
        ways.sort_unstable();
        ways.dedup();

        let anchor = |filter| {
            let way = rows.with_filter(filter);
            let anchors = Anchors::of(&way, side, table, Detail::Combined);
            let anchors = anchors.filter(|it| it.narrowness >= LEAST_NARROWNESS);
            Self {
                filter: way.filter,
                anchors,
                personal: rows.guarded,
            }
        };
        ways.into_iter().map(anchor).collect()
    }

    pub(super) fn is_wide(&self) -> bool {
        self.anchors.is_none()
    }

    /// The part of a wide way that is the same for all players, if the rest only rules out some values.
    /// Those are appended to `excluded`.
    pub(super) fn common_part(&self, excluded: &mut Vec<Excluded>) -> Option<Self> {
        let filter = self.filter.replace(&mut |test| match test {
            Filter::In(column, values) if self.personal.contains(column.place) => {
                let others = values.complement();
                if !others.is_list() || values.contains(&Datum::Null) {
                    return Err(());
                }
                excluded.extend(others.listed().map(|it| (column.place, it.into_owned())));
                Ok(Filter::In(*column, ValueSet::of([[Cut::FIRST, Cut::LAST]])))
            }
            _ => Ok(test.clone()),
        });
        Some(Self {
            filter: filter.ok()?,
            anchors: None,
            personal: self.personal,
        })
    }
}

/// From one to `most` filters that between them pass the same rows as this one.
fn alternatives(filter: &Filter, most: usize) -> Vec<Filter> {
    match filter {
        Filter::Any(parts) if (1..=most).contains(&parts.len()) => {
            let each = parts.iter().map(|it| alternatives(it, most / parts.len()));
            each.flatten().collect()
        }
        Filter::In(column, values) if values.is_list() && values.len() <= most => {
            let one = |span: &[_; 2]| Filter::In(*column, ValueSet::of([span.clone()]));
            values.spans().iter().map(one).collect()
        }
        _ => vec![filter.clone()],
    }
}
