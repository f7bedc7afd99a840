//! Who pays for the rows that a join has read.

use super::excepted::is_excepted;
use super::{Pass, departed_from};
use crate::limits::{JOIN_ROWS_PER_CHANGE, JOIN_ROWS_PER_OPERATION};
use crate::live::FeedId;
use crate::live::outbox::Outbox;
use crate::live::query::{OUTPUT, PARTNER};
use crate::plan::{Datum, RowRef};

impl<'a> Pass<'a> {
    /// Charges the feeds that have been sent something since `start` for what else has been read.
    /// If there are none, returns those rows.
    pub(super) fn charge_recipients(
        &mut self,
        (rows, sent): (usize, usize),
        outbox: &Outbox,
    ) -> usize {
        let read = (rows - self.budget.rows).saturating_sub(JOIN_ROWS_PER_CHANGE);
        let recipients = outbox.recipients(sent);
        if read == 0 || recipients.len() == 0 {
            return read;
        }
        let share = (read / recipients.len()).saturating_sub(JOIN_ROWS_PER_OPERATION);
        for feed in recipients {
            self.open.refund_test(feed);
            self.open.charge(feed, share);
        }
        0
    }

    /// Charges the feeds on whose account a change to these partners was followed.
    pub(super) fn charge_for_partners(&mut self, value: &Datum<'a>, rows: usize) {
        let [_, after] = &self.known[&(value.clone(), true, Vec::new())];
        let arrived = self.rows[after.rows.clone()].iter();
        let arrived = arrived.filter(|row| self.arrived.contains(row.bytes));
        let changed = Vec::from_iter(arrived.chain(departed_from(&self.departed, value)).copied());
        if self.has_many_partners(PARTNER) {
            return self.charge_viewers(PARTNER, &changed, rows);
        }
        let mut feeds = Vec::new();
        for row in changed {
            self.join.matchers[PARTNER].candidates(row, |feed| feeds.push(feed));
        }
        match feeds.len() {
            0 => self.unshared[OUTPUT] += rows,
            count => (feeds.iter()).for_each(|&feed| self.open.charge(feed, rows / count)),
        }
    }

    /// Charges for what was read in vain for a far row, in its one or two forms. Feeds from which it is hidden
    /// pay nothing. The others take turns, so that charging is no more work than reading was.
    pub(super) fn charge_viewers(&mut self, far: usize, forms: &[RowRef<'_>], rows: usize) {
        let is_private = |row: &RowRef<'_>| self.join.is_private(far, *row);
        let (private, shown): (Vec<_>, Vec<_>) = forms.iter().copied().partition(is_private);
        let mut payers = Vec::new();
        for row in private {
            self.join.matchers[far].candidates(row, |feed| payers.push(feed));
        }
        if !shown.is_empty() {
            let (feeds, next) = (&self.join.feeds[1 - far], self.join.next_payer.get());
            let sees = |&feed: &FeedId| {
                !shown
                    .iter()
                    .all(|&it| is_excepted(self.open, feed, far, it))
            };
            let in_turn = feeds.range(next..).chain(feeds.range(..next)).copied();
            payers.extend(in_turn.filter(sees).take(rows));
        }
        for &feed in &payers {
            self.open.charge(feed, rows.div_ceil(payers.len()));
            self.join.next_payer.set(FeedId(feed.0 + 1));
        }
    }
}
