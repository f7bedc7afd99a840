//! Whether the world may have taken a player off the map, for having been without a node too long.
//!
//! A call that ran shows that the player had a node at some moment after it was sent. So they can have
//! lapsed only if they connect again long after the latest such call was sent.

use std::time::Duration;

use reprise_types::{Moment, Position};

/// The world waits 5 s for a player, and clocks run at slightly different rates.
const SHORTEST_LAPSE: Duration = Duration::from_millis(4900);

/// Each method that returns a position has found a lapse. The player was surely on the map there.
#[derive(Default)]
pub(in crate::lanternfall) struct Presence {
    /// When their latest call to run was sent, and where it ran.
    last_present: Option<(Moment, Position)>,
    /// When they last connected, and where the world stood then.
    last_connected: Option<(Moment, Position)>,
}

impl Presence {
    pub(in crate::lanternfall) fn connected(
        &mut self,
        now: Moment,
        at: Position,
    ) -> Option<Position> {
        self.last_connected = Some((now, at));
        self.lapse()
    }

    /// The answer to `enter` may come only on a later connection, when the lapse has already passed.
    /// But an entrance that ran only after that connection was made has had no time to lapse.
    pub(in crate::lanternfall) fn entered(
        &mut self,
        sent: Moment,
        at: Position,
    ) -> Option<Position> {
        self.ran(sent, at);
        let (_, connected_at) = self.last_connected?;
        self.lapse().filter(|_| at <= connected_at)
    }

    pub(in crate::lanternfall) fn ran(&mut self, sent: Moment, at: Position) {
        self.last_present = Some((sent, at));
    }

    fn lapse(&self) -> Option<Position> {
        let (sent, position) = self.last_present?;
        let (connected, _) = self.last_connected?;
        (connected >= sent + SHORTEST_LAPSE).then_some(position)
    }
}
