//! The one estimate of how long a world's changes take from their commit to this gateway, and what that calls for.
//!
//! The wait covers the executor, a view actor and the gateway, so it shows the fullest of them, whichever that is. Only a
//! wait that stays long counts, since a burst drains by itself. [`Tuning::lag_for`] has the bounds.

use std::time::Duration;

use reprise_actor::{Advance, Response, ToReplicator, Tuning};
use reprise_limits::StandingLag;
use reprise_types::{Moment, WorldId};

use super::Gateway;
use crate::limits::LEAST_LATE_WORLDS;

/// Those whose wait must have stood for some time.
const RESPONSES: [Response; 4] = [
    Response::SpaceWritesForWorlds,
    Response::RefuseNewcomers,
    Response::SeekRelief,
    Response::LimitCalls,
];

#[derive(Default)]
pub(super) struct Lag {
    /// How long the latest changes waited, and when they came.
    latest: (Duration, Moment),
    /// For each of the responses, since when every wait has been too long.
    late_since: [Option<Moment>; RESPONSES.len()],
    /// Of the waits that have queued behind one another.
    standing: StandingLag,
    /// When the replicator was last asked to seek relief, and when the world was last [counted](LateWorlds).
    sought_relief_at: Moment,
    counted_at: [Moment; NODE_RESPONSES.len()],
}

/// Those of the whole node, each with the part of its worlds that must be late: over one in so many.
const NODE_RESPONSES: [(Response, usize); 2] = [
    (Response::SpaceWritesForWorlds, 4),
    (Response::RefuseNewcomers, 2),
];

/// If many of a node's worlds are late, its processors are full.
#[derive(Default)]
pub(super) struct LateWorlds([Census; NODE_RESPONSES.len()]);

/// The worlds that have had changes in one response's present period.
#[derive(Default)]
struct Census {
    began_at: Moment,
    counted: usize,
    late: usize,
}

impl Lag {
    /// Changes have come after this wait, of which they `ran_for` some. Returns the least wait of a period, if one has
    /// ended and the queue never emptied.
    pub(super) fn add(
        &mut self,
        wait: Duration,
        ran_for: Duration,
        tuning: &Tuning,
        now: Moment,
    ) -> Option<Duration> {
        let (_, last_came_at) = std::mem::replace(&mut self.latest, (wait, now));
        for (since, response) in self.late_since.iter_mut().zip(RESPONSES) {
            let lag = match response {
                // A long tick is as long on a node that has room.
                Response::SpaceWritesForWorlds | Response::RefuseNewcomers => {
                    wait.saturating_sub(ran_for)
                }
                _ => wait,
            };
            *since = (lag > tuning.lag_for(response)).then(|| since.unwrap_or(now));
        }
        // If these were committed after the last ones came, then the queue was empty in between.
        let is_short = wait <= tuning.lag_for(Response::SlowBackground);
        if is_short || now - wait > last_came_at {
            self.standing.restart();
        }
        let period = tuning.patience_for(Response::SlowBackground);
        (!is_short).then(|| self.standing.add(wait, period, now))?
    }

    pub(super) fn wait(&self) -> Duration {
        self.latest.0
    }

    /// Since when every wait has been long enough for a response.
    pub(super) fn late_since(&self, response: Response) -> Option<Moment> {
        self.late_since[RESPONSES.iter().position(|&it| it == response)?]
    }

    /// Whether that has lasted long enough too, counting from no sooner than `start`.
    pub(super) fn calls_for(&self, response: Response, start: Moment, tuning: &Tuning) -> bool {
        (self.late_since(response))
            .is_some_and(|since| self.latest.1 >= since.max(start) + tuning.patience_for(response))
    }
}

impl LateWorlds {
    /// Returns, for each of the node's responses, whether a period has ended that calls for it.
    fn count(
        &mut self,
        lag: &mut Lag,
        tuning: &Tuning,
        now: Moment,
    ) -> [bool; NODE_RESPONSES.len()] {
        std::array::from_fn(|place| {
            let (census, (response, parts)) = (&mut self.0[place], NODE_RESPONSES[place]);
            let mut is_due = false;
            if now >= census.began_at + tuning.patience_for(response) {
                is_due = census.late >= LEAST_LATE_WORLDS && census.late * parts > census.counted;
                (census.began_at, census.counted, census.late) = (now, 0, 0);
            }
            if std::mem::replace(&mut lag.counted_at[place], census.began_at) != census.began_at {
                census.counted += 1;
                census.late += usize::from(lag.calls_for(response, Moment(0), tuning));
            }
            is_due
        })
    }
}

impl Gateway {
    pub(super) fn note_lag(&mut self, world: WorldId, advance: &Advance) {
        let (route, tuning, now) = (
            self.routes.get(world),
            &self.process.config.tuning,
            self.now,
        );
        let (lag, since) = (&mut route.lag, advance.waiting_since);
        let standing_wait = lag.add(now.since(since), advance.ran_for, tuning, now);
        let [must_space, is_full] = self.late_worlds.count(lag, tuning, now);
        if must_space {
            self.process.waiting_writes.on_late_worlds();
        }
        if is_full {
            self.process.entrance.on_full(tuning, now);
        }
        route.admission.on_advance(lag, tuning, now);
        route.backlog.add(since);

        if lag.calls_for(Response::SeekRelief, lag.sought_relief_at, tuning) {
            lag.sought_relief_at = now;
            self.tell_replicator(world, ToReplicator::Slow);
        }
        if let Some(wait) = standing_wait {
            self.tell_replicator(world, ToReplicator::StandingWait(wait));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn only_a_queue_that_never_empties_is_reported() {
        let reports = |wait_ms: fn(u32) -> u32| {
            let (mut lag, tuning) = (Lag::default(), Tuning::default());
            let add = |ms| lag.add(MS * wait_ms(ms), MS, &tuning, Moment(0) + MS * ms);
            Vec::from_iter((0..=100).filter_map(add).map(|it| it.as_millis()))
        };

        assert_eq!(reports(|ms| ms % 15 * 4), []);
        assert_eq!(reports(|ms| 10 + ms), [10, 30, 50, 70, 90]);
    }

    #[test]
    fn a_long_tick_on_a_thread_that_rests_in_between_is_no_queue() {
        let (mut lag, tuning, tick) = (Lag::default(), Tuning::default(), MS * 10);
        for beat in 1..100 {
            assert_eq!(
                lag.add(tick, tick, &tuning, Moment(0) + tick * 5 * beat),
                None
            );
        }
    }

    /// So many of 20 worlds wait 30 ms for so many milliseconds, and otherwise 1.
    fn ever_calls_for(response: usize, late_worlds: usize, late_for: u32) -> bool {
        let (mut worlds, tuning) = (LateWorlds::default(), Tuning::default());
        let mut lags: [Lag; 20] = Default::default();
        (0..3000).any(|ms| {
            let (world, now) = (ms as usize % 20, Moment(0) + MS * ms);
            let is_late = world < late_worlds && ms < late_for;
            lags[world].add(if is_late { MS * 30 } else { MS }, MS, &tuning, now);
            worlds.count(&mut lags[world], &tuning, now)[response]
        })
    }

    #[test]
    fn watchers_are_slowed_sooner_and_for_fewer_late_worlds_than_newcomers_are_refused_for() {
        let ever_spaces = |worlds, ms| ever_calls_for(0, worlds, ms);
        assert!(ever_spaces(6, 3000) && ever_spaces(20, 300));
        assert!(!ever_spaces(3, 3000) && !ever_spaces(20, 90));
    }

    #[test]
    fn a_node_is_full_only_if_most_of_its_worlds_stay_late() {
        let is_ever_full = |worlds, ms| ever_calls_for(1, worlds, ms);
        assert!(is_ever_full(15, 3000));
        assert!(!is_ever_full(5, 3000));
        assert!(!is_ever_full(20, 450));
    }
}
