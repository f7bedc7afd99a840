//! Who pays for the rows that a join has read.

use super::{Pass, departed_from};
use crate::limits::{JOIN_ROWS_PER_CHANGE, JOIN_ROWS_PER_OPERATION};
use crate::live::outbox::Outbox;
use crate::live::query::{OUTPUT, PARTNER};
use crate::plan::Datum;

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
        let mut feeds = Vec::new();
        for &row in arrived.chain(departed_from(&self.departed, value)) {
            self.join.matchers[PARTNER].candidates(row, |feed| feeds.push(feed));
        }
        match feeds.len() {
            0 => self.unshared[OUTPUT] += rows,
            count => (feeds.iter()).for_each(|&feed| self.open.charge(feed, rows / count)),
        }
    }
}
