//! How long a silence a link is allowed.
//!
//! A link that goes down costs elections and every client's connection, which is more work for a network or a
//! processor that may only have been full. So one that keeps coming straight back is given longer, until it is calm again.

use std::time::Duration;

use reprise_types::Moment;
use reprise_types::probe::reached;

/// The timeout is doubled at most this often. A longer silence than that is an outage, and no false alarm.
const MAX_DOUBLINGS: u32 = 3;
/// While there is another peer to fail over to, it is doubled only this often.
const DOUBLINGS_BEFORE_A_FAILOVER: u32 = 1;
/// A false alarm counts for this long, and so does a silence that the longer timeout has kept from being one.
const REMEMBERED: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Patience {
    doublings: u32,
    /// When the peer was last heard, if it has been given up on since.
    silent_since: Option<Moment>,
    unsettled_until: Option<Moment>,
}

impl Patience {
    /// Whether a peer that was last heard then still counts as heard. Its link's round trip calls for `least`.
    pub(super) fn allows(
        &mut self,
        heard_at: Moment,
        (usual, least): (Duration, Duration),
        is_only_peer: bool,
        now: Moment,
    ) -> bool {
        let longest = usual * (1 << MAX_DOUBLINGS);
        let was_false_alarm = (self.silent_since.take()).is_some_and(|it| heard_at < it + longest);
        if was_false_alarm && self.unsettled_until.replace(now + REMEMBERED).is_some() {
            reached("node: a link that flaps is given longer");
            self.doublings = (self.doublings + 1).min(MAX_DOUBLINGS);
        }

        if !is_only_peer {
            self.doublings = self.doublings.min(DOUBLINGS_BEFORE_A_FAILOVER);
        }
        let (silence, timeout) = (now.since(heard_at), usual * (1 << self.doublings));
        if silence >= timeout.max(least) {
            self.silent_since = Some(heard_at);
        } else if self.doublings > 0 && silence >= timeout / 2 {
            self.unsettled_until = Some(now + REMEMBERED);
        } else if self.unsettled_until.take_if(|it| *it <= now).is_some() && self.doublings > 0 {
            (self.doublings, self.unsettled_until) = (self.doublings - 1, Some(now + REMEMBERED));
        }
        silence < timeout.max(least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of these silences, in milliseconds, take the link down.
    fn downs(is_only_peer: bool, silences: impl IntoIterator<Item = u32>) -> Vec<u32> {
        let (mut patience, mut now, ms) =
            (Patience::default(), Moment(0), Duration::from_millis(1));
        let is_too_long = |&silence: &u32| {
            let heard_at = now;
            now = now + ms * silence;
            let timeouts = (ms * 160, ms * 160);
            !(0..silence)
                .all(|it| patience.allows(heard_at, timeouts, is_only_peer, heard_at + ms * it))
        };
        silences.into_iter().filter(is_too_long).collect()
    }

    #[test]
    fn a_link_that_keeps_coming_straight_back_stays_up_until_it_has_been_calm() {
        let (crowded, calm) = ([300; 100].into_iter(), [20; 500]);

        assert_eq!(
            downs(true, crowded.chain(calm).chain([170])),
            [300, 300, 170]
        );
    }

    #[test]
    fn no_flapping_makes_a_failover_wait_more_than_twice_as_long() {
        assert_eq!(
            downs(false, [550, 550, 550, 550, 300, 330]),
            [550, 550, 550, 550, 330]
        );
    }

    #[test]
    fn neither_outages_nor_rare_hiccups_delay_a_failover() {
        assert_eq!(downs(true, [2000, 2000, 2000, 170]).len(), 4);

        let rare = [300].into_iter().chain([20; 300]).cycle();
        assert_eq!(downs(true, rare.take(5 * 301)).len(), 5);
    }
}
