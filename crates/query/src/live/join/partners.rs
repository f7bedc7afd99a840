//! Rebuilding a join value's partners as they were before a batch, beside how they are now.

use std::ops::Range;

use reprise_types::Error;

use super::excepted::is_excepted;
use super::{Partners, Pass, departed_from};
use crate::live::query::{OUTPUT, PARTNER};
use crate::live::sorted::sort_from;
use crate::plan::{Datum, RowRef};

impl<'a> Pass<'a> {
    /// The partners with a join value, before the batch and after it. They are not tried for feeds from
    /// which an exception hides `far`.
    pub(super) fn partners(
        &mut self,
        value: Datum<'a>,
        is_matched: bool,
        far: Option<RowRef<'a>>,
    ) -> Result<[Partners; 2], Error> {
        self.check_interruption()?;
        let places = self.join.cover.exceptions.places();
        let excepted = places.filter_map(|it| Some(far?.datum(it))).collect();
        let key = (value.clone(), is_matched, excepted);
        if let Some(known) = self.known.get(&key) {
            return Ok(known.clone());
        }
        let start = self.rows.len();
        match self.by_key.get(&value).filter(|_| value != Datum::Null) {
            Some(&row) => self.budget.spend_rows(1).map(|()| self.rows.push(row))?,
            None => self.join.link[PARTNER].collect(
                self.tables,
                &value,
                &mut self.budget,
                &mut self.rows,
            )?,
        }
        let after = self.match_rows_from(start, is_matched, far);

        let before = if value != Datum::Null && self.disturbed.contains(&value) {
            let start = self.rows.len();
            self.restore(&value, after.rows.clone());
            self.match_rows_from(start, is_matched, far)
        } else {
            after.clone()
        };
        Ok(self.known.entry(key).or_insert([before, after]).clone())
    }

    /// Appends a join value's partners as they were, given where to find them as they are.
    fn restore(&mut self, value: &Datum<'a>, present: Range<usize>) {
        for place in present {
            if !self.arrived.contains(self.rows[place].bytes) {
                self.rows.push(self.rows[place]);
            }
        }
        self.rows.extend(departed_from(&self.departed, value));
    }

    fn match_rows_from(
        &mut self,
        start: usize,
        is_matched: bool,
        far: Option<RowRef<'a>>,
    ) -> Partners {
        let (first, is_matched) = (
            self.feeds.len(),
            is_matched && !self.join.link[PARTNER].is_far,
        );
        if is_matched && self.rows.len() > start + 1 {
            let rows = self.rows[start..].iter().copied();
            self.join.matchers[PARTNER].warm(rows, |feed| self.open.prefetch(feed));
        }
        for &row in self.rows[start..].iter().filter(|_| is_matched) {
            if self.open.is_interrupted() {
                break;
            }
            let mut point = None;
            let visit = |feed| {
                if !far.is_some_and(|it| is_excepted(self.open, feed, OUTPUT, it))
                    && self.open.test_at(feed, PARTNER, row, &mut point)
                {
                    self.feeds.push(feed);
                }
            };
            match self.searched.get(row.bytes) {
                Some(found) => self.candidates[found.clone()]
                    .iter()
                    .copied()
                    .for_each(visit),
                None => self.join.matchers[PARTNER].candidates(row, visit),
            }
        }
        sort_from(&mut self.feeds, first);
        Partners {
            rows: start..self.rows.len(),
            feeds: first..self.feeds.len(),
        }
    }
}
