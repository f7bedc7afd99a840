//! Promise 8 lasts for a receipt's lifetime, by the simulator's own clock.
//!
//! That clock counts neither a calendar's error nor the minutes of an outage, which the machines' clocks
//! leap over. So a world that lets either age its receipts is caught here, whether or not a retry
//! happens to come.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_types::input::{Batch, Input};
use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{LogIndex, Moment, Timestamp, probe};
use reprise_wal::Entry;

use super::{Checked, Promise, require};

#[derive(Default)]
pub(crate) struct ReceiptAges {
    seen: LogIndex,
    /// Each time that the world has had, and when an input was last committed at it.
    commits: BTreeMap<Timestamp, Moment>,
    expired_through: Option<Timestamp>,
}

impl ReceiptAges {
    /// Whether a receipt may have been dropped.
    pub(crate) fn has_expired_any(&self) -> bool {
        self.expired_through.is_some()
    }

    /// The latest time of an input whose receipt may have been dropped.
    pub(crate) fn expired_through(&self) -> Option<Timestamp> {
        self.expired_through
    }

    /// Takes committed entries, of which some may have been seen before.
    pub(crate) fn watch(
        &mut self,
        first: LogIndex,
        entries: &[Entry],
        lifetime: Duration,
        now: Moment,
    ) -> Checked {
        let seen = (self.seen.0 + 1).saturating_sub(first.0) as usize;
        for entry in entries.iter().skip(seen) {
            self.seen.0 += 1;
            let batch = Batch::from_entry(&entry.data).ok();
            let Some(batch) = batch.filter(|it| !it.inputs.is_empty()) else {
                continue;
            };
            let time =
                (self.commits.keys().next_back()).map_or(batch.time, |it| batch.time.max(*it));
            self.commits.insert(time, now);
            batch.inputs.iter().try_for_each(|input| match *input {
                Input::Tick => self.judge(time, lifetime, now),
                Input::TickExpiring(cutoff) => self.judge(cutoff, lifetime, now),
                _ => Ok(()),
            })?;
        }
        Ok(())
    }

    fn judge(&mut self, cutoff: Timestamp, lifetime: Duration, now: Moment) -> Checked {
        let youngest = self.commits.range(..=cutoff - RECEIPT_LIFETIME).next_back();
        let Some((time, age)) = youngest.map(|(&time, &at)| (time, now.since(at))) else {
            return Ok(());
        };
        probe::reached("sim: receipts have lived out their lifetime");
        self.expired_through = self.expired_through.max(Some(time));
        // A steady clock may run a twentieth fast.
        require!(
            Promise::RunOnce,
            age >= lifetime * 20 / 21,
            "entry {} drops receipts that are {age:?} old, and their lifetime is {lifetime:?}",
            self.seen
        );
        Ok(())
    }
}
