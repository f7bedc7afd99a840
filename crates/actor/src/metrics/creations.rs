//! Which worlds are so new that they may still be starting. A node on which matches keep being made would seldom be
//! ready if those counted.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_types::{Moment, WorldId};

/// A new world has this long to start.
const STARTING_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Creations {
    newest: WorldId,
    /// When worlds have lately been made, and the newest that there was before each time.
    recent: VecDeque<(Moment, WorldId)>,
}

impl Creations {
    /// Unless the directory `is_current` here, a world that it comes to list may be of any age.
    pub(super) fn on_listed(&mut self, newest: WorldId, is_current: bool, now: Moment) {
        self.forget_started(now);
        if is_current && newest > self.newest {
            self.recent.push_back((now, self.newest));
        }
        self.newest = self.newest.max(newest);
    }

    /// The worlds after this one are still allowed time to start, if any is.
    pub(super) fn last_started(&mut self, now: Moment) -> Option<WorldId> {
        self.forget_started(now);
        self.recent.front().map(|it| it.1)
    }

    fn forget_started(&mut self, now: Moment) {
        let started = self
            .recent
            .partition_point(|it| it.0 + STARTING_TIME <= now);
        self.recent.drain(..started);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_world_that_the_node_has_seen_made_is_given_time_and_not_for_long() {
        let (mut creations, now) = (Creations::default(), Moment(0));

        creations.on_listed(WorldId(2), false, now);
        assert_eq!(creations.last_started(now), None);

        creations.on_listed(WorldId(3), true, now);
        assert_eq!(creations.last_started(now), Some(WorldId(2)));
        assert_eq!(creations.last_started(now + STARTING_TIME), None);
    }
}
