//! When a copy whose disk is full stops keeping log for the archive.
//!
//! The entries are in memory, so a full disk does not keep them from being sent. They are given up only if
//! the archive has taken nothing for as long as a request may hang. Time for which it was failing already
//! counts, so play does not wait that long for an archive that is known to be down.

use reprise_types::{LogIndex, Moment};

use crate::limits::{ARCHIVE_TIMEOUT, FULL_DISK_GRACE};

#[derive(Default)]
pub(super) struct FullDiskWait {
    /// The last entry that the archive had taken, or that had been given up, at the previous look.
    settled: LogIndex,
    /// Since when the archive has taken nothing, though it was failing or the disk was waiting for it.
    stalled_since: Option<Moment>,
    /// Since when the disk has been waiting.
    blocked_since: Option<Moment>,
}

impl FullDiskWait {
    /// Returns when to give the log up, if the disk is waiting for the archive.
    pub(super) fn deadline(
        &mut self,
        settled: LogIndex,
        is_failing: bool,
        is_blocked: bool,
        now: Moment,
    ) -> Option<Moment> {
        let has_moved = std::mem::replace(&mut self.settled, settled) < settled;
        let stalled_since = self.stalled_since.filter(|_| !has_moved).unwrap_or(now);
        self.stalled_since = (is_failing || is_blocked).then_some(stalled_since);
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(now));
        Some((self.blocked_since? + FULL_DISK_GRACE).max(stalled_since + ARCHIVE_TIMEOUT))
    }

    /// Entries that were given up are no sign that the archive works.
    pub(super) fn on_forsaken(&mut self, through: LogIndex) {
        self.settled = self.settled.max(through);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn at(seconds: u64) -> Moment {
        Moment(0) + Duration::from_secs(seconds)
    }

    #[test]
    fn an_archive_is_waited_for_as_long_as_it_goes_on_taking_entries() {
        let mut wait = FullDiskWait::default();
        assert_eq!(wait.deadline(LogIndex(5), false, false, at(0)), None);

        let mut look = |settled, now| wait.deadline(LogIndex(settled), false, true, at(now));
        assert_eq!(look(5, 100), Some(at(100) + ARCHIVE_TIMEOUT));
        assert_eq!(look(5, 110), Some(at(100) + ARCHIVE_TIMEOUT));
        assert_eq!(look(6, 120), Some(at(120) + ARCHIVE_TIMEOUT));
    }

    #[test]
    fn one_that_has_long_been_failing_gets_one_more_try_each_time_that_the_disk_fills() {
        let mut wait = FullDiskWait::default();
        let mut settled = LogIndex(5);
        for filled_at in [100, 200] {
            assert_eq!(
                wait.deadline(settled, true, false, at(filled_at - 99)),
                None
            );
            let deadline = wait.deadline(settled, true, true, at(filled_at));
            assert_eq!(deadline, Some(at(filled_at) + FULL_DISK_GRACE));
            settled.0 += 10;
            wait.on_forsaken(settled);
        }
    }
}
