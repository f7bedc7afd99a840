//! How well the node's disk keeps up with the writes to its log.
//!
//! A stall moves every primary and player of the node, which is more work for a disk or a processor that may only have
//! been busy. So a disk whose stalls keep ending by themselves is given longer, until it has been calm.

use std::time::Duration;

use reprise_types::Moment;
use reprise_types::probe::reached;

/// A disk is far behind another when it takes this many times as long.
const FAR_BEHIND: u32 = 4;
/// The limit is doubled at most this often. A stall that outlasts that is no false alarm.
const MAX_DOUBLINGS: u32 = 3;
/// A false alarm counts for this long, and so does a delay that the longer limit has kept from being one.
const REMEMBERED: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct DiskHealth {
    outpaced_since: Option<Moment>,
    is_stalled: bool,
    doublings: u32,
    unsettled_until: Option<Moment>,
    is_full: bool,
}

impl DiskHealth {
    pub(crate) fn on_full(&mut self) {
        self.is_full = true;
    }

    pub(crate) fn on_flushed(&mut self) {
        self.is_full = false;
    }

    /// Decides whether this disk has stalled: whether it has been far behind a peer's for `limit`.
    /// Slowness alone is not enough, or a stall that every node shares would cause elections. A node that is
    /// known to be full gets `leeway` besides.
    pub(crate) fn compare(
        &mut self,
        wait: Duration,
        best_peer: impl FnOnce() -> Option<Duration>,
        (limit, leeway): (Duration, Duration),
        now: Moment,
    ) {
        let is_outpaced =
            wait > limit / FAR_BEHIND && best_peer().is_some_and(|peer| wait > peer * FAR_BEHIND);
        let behind_for = now.since(self.outpaced_since.unwrap_or(now));
        self.outpaced_since = is_outpaced.then(|| self.outpaced_since.unwrap_or(now));

        let has_ended = self.is_stalled && !is_outpaced;
        if has_ended && behind_for < limit * (1 << MAX_DOUBLINGS) {
            if self.unsettled_until.replace(now + REMEMBERED).is_some() {
                reached("node: a disk that keeps stalling briefly is given longer");
                self.doublings = (self.doublings + 1).min(MAX_DOUBLINGS);
            }
        } else if self.doublings > 0 && behind_for >= limit * (1 << self.doublings) / 2 {
            self.unsettled_until = Some(now + REMEMBERED);
        } else if self.unsettled_until.take_if(|it| *it <= now).is_some() && self.doublings > 0 {
            (self.doublings, self.unsettled_until) = (self.doublings - 1, Some(now + REMEMBERED));
        }
        let is_too_long = behind_for >= limit * (1 << self.doublings) + leeway;
        self.is_stalled = is_outpaced && (self.is_stalled || is_too_long);
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub(crate) fn is_full(&self) -> bool {
        self.is_full
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of these flushes, in milliseconds, are taken for stalls. Each is followed by `calm_s` of quick ones.
    fn stalls(flushes: &[u32], calm_s: u32) -> Vec<u32> {
        let (mut disk, mut now, ms) = (DiskHealth::default(), Moment(0), Duration::from_millis(1));
        let mut is_stall = |flush: u32| {
            let waits = (0..flush).step_by(10).chain((0..calm_s * 100).map(|_| 2));
            waits.fold(false, |has_stalled, wait| {
                now = now + ms * 10;
                disk.compare(ms * wait, || Some(ms * 2), (ms * 120, Duration::ZERO), now);
                has_stalled || disk.is_stalled()
            })
        };
        Vec::from_iter(flushes.iter().copied().filter(|&it| is_stall(it)))
    }

    #[test]
    fn a_disk_that_keeps_coming_straight_back_is_given_longer() {
        assert_eq!(stalls(&[250; 30], 20), [250, 250]);
        assert_eq!(stalls(&[900; 30], 20).len(), 4);
        assert_eq!(
            stalls(&[900, 900, 900, 900, 900, 1100], 20).last(),
            Some(&1100)
        );
    }

    #[test]
    fn neither_real_stalls_nor_rare_hiccups_delay_a_failover() {
        assert_eq!(stalls(&[3000, 3000, 3000, 170], 1).len(), 4);
        assert_eq!(stalls(&[170; 5], 70).len(), 5);
    }
}
