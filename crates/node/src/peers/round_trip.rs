//! How long a link's pings take to be answered, and how much of that they spend in queues.
//!
//! Only the quickest ping of each period counts, so a lost packet or a pause at either end changes nothing.

use std::time::Duration;

use reprise_actor::Tuning;
use reprise_limits::StandingLag;
use reprise_types::Moment;

use crate::limits::{
    PATH_DRIFT_DIVISOR, PINGS_PER_PERIOD, QUEUES_PER_TIMEOUT, ROUND_TRIP_HALF_LIFE,
};

#[derive(Default)]
pub(super) struct RoundTrip {
    periods: StandingLag,
    /// The least of the last period, and when that ended.
    standing: (Duration, Moment),
    /// What it takes with no queue. It rises slowly, since a path may become longer.
    path: Option<Duration>,
    peak: Peak,
}

/// The longest of some recent waits. It fades with time.
#[derive(Clone, Copy, Default)]
pub(super) struct Peak(Duration, Moment);

impl Peak {
    pub(super) fn add(&mut self, wait: Duration, half_life: Duration, now: Moment) {
        if wait > self.at(half_life, now) {
            *self = Self(wait, now);
        }
    }

    pub(super) fn at(&self, half_life: Duration, now: Moment) -> Duration {
        let half_lives = now.since(self.1).as_micros() / half_life.as_micros();
        self.0 / (1 << half_lives.min(24))
    }
}

impl RoundTrip {
    /// A ping has been answered after this long, some of which it waited for the peer's next.
    pub(super) fn add(&mut self, time: Duration, ping_interval: Duration, now: Moment) {
        let period = ping_interval * PINGS_PER_PERIOD;
        let Some(least) = self.periods.add(time.max(ping_interval), period, now) else {
            return;
        };
        let (_, ended_at) = std::mem::replace(&mut self.standing, (least, now));
        let drift = now.since(ended_at).min(period * 2) / PATH_DRIFT_DIVISOR;
        self.path = Some(self.path.map_or(least, |path| least.min(path + drift)));
        self.peak.add(least, ROUND_TRIP_HALF_LIFE, now);
    }

    /// The silence to allow a peer that was last heard then. Every link has lately kept this node waiting `common_wait`.
    pub(super) fn timeout(
        &self,
        heard_at: Moment,
        common_wait: Duration,
        tuning: &Tuning,
    ) -> Duration {
        let round_trip = self
            .peak
            .at(ROUND_TRIP_HALF_LIFE, heard_at)
            .max(common_wait);
        let (ping, path) = (
            tuning.ping_interval,
            self.path.unwrap_or(tuning.ping_interval),
        );
        // A ping may wait a whole interval for the peer's next.
        let (length, queue) = (
            path.saturating_sub(ping * 2),
            round_trip.saturating_sub(path + ping),
        );
        (tuning.peer_timeout + length + queue * QUEUES_PER_TIMEOUT)
            .min(tuning.longest_peer_timeout())
    }

    /// How long pings queue, given that one has now waited `unanswered`.
    pub(super) fn queue(&self, unanswered: Duration) -> Duration {
        let longest = self.standing.0.max(unanswered);
        longest.saturating_sub(self.path.unwrap_or(longest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PING: Duration = Duration::from_millis(20);

    /// The queue and the time-out after pings that take so many milliseconds each.
    fn after(times: impl IntoIterator<Item = u64>) -> (u128, u128) {
        let (mut round_trip, mut now) = (RoundTrip::default(), Moment(0));
        for time in times {
            now = now + PING;
            round_trip.add(Duration::from_millis(time), PING, now);
        }
        let queue = round_trip.queue(Duration::ZERO);
        let timeout = round_trip.timeout(now, Duration::ZERO, &Tuning::default());
        (queue.as_millis(), timeout.as_millis())
    }

    #[test]
    fn a_queue_counts_only_if_it_stands() {
        let calm = || [20; 50].into_iter();

        assert_eq!(after(calm().chain([400, 300, 200, 20, 20, 20])), (0, 160));
        assert_eq!(after(calm().chain([220; 15])), (199, 1238));
    }

    #[test]
    fn a_long_path_is_no_queue_even_if_it_has_become_long() {
        assert_eq!(after([80; 50]), (0, 200));
        assert_eq!(after([20; 50].into_iter().chain([80; 3100])).0, 0);
    }

    #[test]
    fn a_squeeze_is_forgotten_within_a_second() {
        let squeezed = || [20; 50].into_iter().chain([800; 50]);

        assert_eq!(after(squeezed()).1, 1500);
        assert_eq!(after(squeezed().chain([20; 40])).1, 160);
    }
}
