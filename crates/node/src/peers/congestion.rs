//! Sending fewer packets when this node's network is full.
//!
//! Pings cross the same queues as players' packets. A queue on one link may be that peer's, but one on every link is
//! this node's own. While there is one, the least time between two writes to a watcher grows, and it then shrinks
//! slowly. A replicator that is short of processor time delays every ping too, and gains as much by that.

use std::time::Duration;

use reprise_actor::{Response, Tuning};
use reprise_types::Moment;
use reprise_types::probe::reached;

use crate::limits::{LEAST_WRITE_SPACING, MAX_WRITE_SPACING, PINGS_PER_PERIOD, SPACING_DECAY_TIME};

#[derive(Default)]
pub(super) struct Congestion {
    spacing: Duration,
    /// The shortest that the queue has been since the last step.
    least_queue: Option<Duration>,
    step_at: Moment,
}

impl Congestion {
    /// Every link has a queue of at least this. Returns whether the spacing has changed.
    pub(super) fn review(&mut self, queue: Duration, tuning: &Tuning, now: Moment) -> bool {
        let least = self.least_queue.take().map_or(queue, |it| it.min(queue));
        if now < self.step_at {
            self.least_queue = Some(least);
            return false;
        }
        let period = tuning.ping_interval * PINGS_PER_PERIOD;
        self.step_at = now + period;
        let spacing = if least > tuning.lag_for(Response::SpaceWrites) {
            reached("node: a full network spaces writes out");
            (self.spacing * 3 / 2).clamp(LEAST_WRITE_SPACING, MAX_WRITE_SPACING)
        } else {
            let periods = (SPACING_DECAY_TIME.as_micros() / period.as_micros()).max(1);
            let less = self.spacing - self.spacing / periods as u32;
            less * u32::from(less >= LEAST_WRITE_SPACING / 2)
        };
        std::mem::replace(&mut self.spacing, spacing) != spacing
    }

    /// It is zero while the network has room.
    pub(super) fn spacing(&self) -> Duration {
        self.spacing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 500 players each hear 30 changes and make 2 calls a second, over a link of so many packets a second.
    /// Returns the share of the link that was used, the longest queue once it has settled, and the last spacing.
    fn play(packets_per_s: impl Fn(u32) -> f64) -> (f64, Duration, Duration) {
        let (mut congestion, tuning) = (Congestion::default(), Tuning::default());
        let (step, mut queue_s) = (tuning.ping_interval, 0.0);
        let (mut used, mut longest_s) = (0.0, 0.0_f64);
        for turn in 0..3000 {
            let spacing_s = congestion.spacing().as_secs_f64().max(1.0 / 30.0);
            let load = 500.0 * (2.0 + 1.0 / spacing_s) / packets_per_s(turn / 50);
            queue_s = (queue_s + (load - 1.0) * step.as_secs_f64()).clamp(0.0, 0.3);
            let queue = Duration::from_secs_f64(queue_s);
            congestion.review(queue, &tuning, Moment(0) + step * turn);
            if turn >= 500 {
                (used, longest_s) = (used + load / 2500.0, longest_s.max(queue_s));
            }
        }
        let longest = Duration::from_secs_f64(longest_s);
        (used, longest, congestion.spacing())
    }

    #[test]
    fn a_network_that_carries_a_quarter_of_the_writes_is_well_used_and_its_queue_stays_short() {
        let (used, longest, _) = play(|_| 4000.0);
        assert!(
            used > 0.6 && longest.as_millis() < 100,
            "{used} {longest:?}"
        );
    }

    #[test]
    fn the_longest_spacing_ends_in_ten_seconds_however_seldom_nodes_ping() {
        for ping_interval in [20, 54, 100].map(Duration::from_millis) {
            let tuning = Tuning {
                ping_interval,
                ..Tuning::default()
            };
            let mut congestion = Congestion {
                spacing: MAX_WRITE_SPACING,
                ..Congestion::default()
            };
            let times = (0..).map(|turn| ping_interval * turn);
            for time in times.take_while(|it| it.as_secs() < 10) {
                congestion.review(Duration::ZERO, &tuning, Moment(0) + time);
            }
            assert_eq!(congestion.spacing(), Duration::ZERO, "{ping_interval:?}");
        }
    }

    #[test]
    fn no_write_is_held_back_on_a_network_that_has_room_or_has_it_again() {
        assert_eq!(play(|_| 20_000.0).2, Duration::ZERO);
        let squeezed_at_first = |second| if second < 45 { 1000.0 } else { 20_000.0 };
        assert_eq!(play(squeezed_at_first).2, Duration::ZERO);
    }
}
