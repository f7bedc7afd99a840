//! A join whose feeds are found by one table, while a rule hides rows of the other: the *far* one.
//!
//! Those feeds are tried only on the far rows that everyone may see, so a hidden row is as a missing one.
//! A far row that only a few may see, such as its owner, finds their feeds by the rule instead.
//!
//! If the index predicate is all there is to a rule, its end of the join may be *partial*: the join then sees neither
//! the rows that fail it nor their changes, however many share a value.

use std::collections::BTreeMap;

use reprise_store::Tables;
use reprise_types::TableId;

use super::excepted::is_excepted;
use super::{Join, Pass};
use crate::live::FeedId;
use crate::live::open::work_if_hidden;
use crate::live::query::{OUTPUT, PARTNER};
use crate::live::step::{NetSteps, Step};
use crate::plan::RowRef;

/// A batch's changes as partial ends see them. An index predicate may be slow, so it is tried once for all joins.
#[derive(Default)]
pub(in crate::live) struct PartialSteps<'a>(BTreeMap<TableId, Vec<Step<'a>>>);

impl<'a> PartialSteps<'a> {
    /// The changes that a join is to follow, by side.
    pub(in crate::live) fn for_join<'s>(
        &'s mut self,
        join: &Join,
        tables: &Tables,
        net: &'s NetSteps<'a>,
    ) -> [&'s [Step<'a>]; 2] {
        for (end, predicate) in join.link.iter().zip(&join.index_predicates) {
            let Some(predicate) = predicate else { continue };
            let passes =
                |row: &&[u8]| predicate.accepts(RowRef::new(tables.schema().table(end.table), row));
            let shown = net.of(end.table).iter().filter_map(|step| {
                let [before, after] = [step.before, step.after].map(|it| it.filter(passes));
                before.or(after).map(|_| Step {
                    before,
                    after,
                    ..*step
                })
            });
            self.0.entry(end.table).or_insert_with(|| shown.collect());
        }
        join.link.map(|end| match end.is_partial {
            true => &self.0[&end.table][..],
            false => net.of(end.table),
        })
    }
}

impl Join {
    /// Whether a row of one side is a far one that not everyone may see.
    pub(super) fn is_private(&self, side: usize, row: RowRef<'_>) -> bool {
        (self.cover.predicate.as_ref())
            .is_some_and(|predicate| self.link[side].is_far && !predicate.accepts(row))
    }
}

impl Pass<'_> {
    /// Appends the feeds that have `row`, if it or its one partner is private. Says whether either is.
    pub(super) fn find_privately(
        &mut self,
        row: RowRef<'_>,
        partners: std::ops::Range<usize>,
        members: &mut Vec<FeedId>,
    ) -> bool {
        let partners = &self.rows[partners];
        let (far, far_row, near, near_rows) = match partners {
            _ if self.join.is_private(OUTPUT, row) => (OUTPUT, row, PARTNER, partners),
            &[only] if self.join.is_private(PARTNER, only) => (PARTNER, only, OUTPUT, &[row][..]),
            _ => return false,
        };
        self.join.matchers[far].candidates(far_row, |feed| members.push(feed));
        members.sort_unstable();
        members.dedup();
        members.retain(|&feed| {
            // Only this row's few viewers are here, so a hidden near row may be passed over for nothing.
            let mut near_rows = near_rows.iter();
            !is_excepted(self.open, feed, far, far_row)
                && near_rows.any(|&it| {
                    work_if_hidden(&self.open.get(feed).query.side(near).filter, it).is_none()
                        && self.open.test(feed, near, it)
                })
                && self.open.test(feed, far, far_row)
        });
        true
    }
}
