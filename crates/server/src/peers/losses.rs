//! Telling a full network by the packets that it drops.
//!
//! A queue that is short overflows long before pings seem late. Players' links lose packets for reasons of their own, so
//! only those to peers count. Losses on one link may be that peer's, and those on many are this node's.

use std::collections::BTreeMap;

use reprise_types::Moment;

use crate::limits::{LOSS_PERIOD, LOSSY_LINKS_DIVISOR, PACKETS_PER_LOSS};

#[derive(Default)]
pub(super) struct Losses {
    review_at: Moment,
    /// How many packets each link had ever sent again, at the last review.
    resent: BTreeMap<u64, u32>,
    pub(super) are_many: bool,
}

/// What a link has done.
pub(super) struct LinkCounts {
    pub(super) link: u64,
    /// Since it was last asked.
    pub(super) sent: u32,
    /// Ever.
    pub(super) resent: u32,
}

impl Losses {
    pub(super) fn review(&mut self, links: impl Iterator<Item = LinkCounts>, now: Moment) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + LOSS_PERIOD;
        let earlier = std::mem::take(&mut self.resent);
        let (mut sent, mut resent, mut used_links, mut lossy_links) = (0, 0, 0, 0);
        for counts in links {
            self.resent.insert(counts.link, counts.resent);
            let lost = (earlier.get(&counts.link)).map_or(0, |&it| counts.resent.wrapping_sub(it));
            sent += u64::from(counts.sent);
            resent += u64::from(lost);
            used_links += usize::from(counts.sent > 0);
            lossy_links += usize::from(lost > 0);
        }
        self.are_many = lossy_links > 1
            && lossy_links * LOSSY_LINKS_DIVISOR >= used_links
            && resent * PACKETS_PER_LOSS >= sent;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each link sends so many packets in a period, and loses so many.
    fn are_many(sent: u32, lost: &[u32]) -> bool {
        let mut losses = Losses::default();
        for period in 1..3 {
            let links = (0..).zip(lost).map(|(link, lost)| LinkCounts {
                link,
                sent,
                resent: 1000 + lost * period,
            });
            losses.review(links, Moment(0) + LOSS_PERIOD * period);
        }
        losses.are_many
    }

    #[test]
    fn losses_count_only_if_they_are_frequent_and_on_many_links() {
        assert!(are_many(40, &[1, 0, 2, 0, 1, 0, 0, 1, 0, 0, 0]));
        assert!(!are_many(40, &[9, 0, 9, 0, 0, 0, 0, 0, 0, 0, 0]));
        assert!(are_many(200, &[2, 3]) && !are_many(200, &[50, 0]) && !are_many(1000, &[1, 1]));
    }
}
