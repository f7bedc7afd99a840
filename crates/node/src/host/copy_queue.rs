//! Copies that all need the same costly work at once, and take turns at it within a budget.
//!
//! A node has one queue for the copies that it [lacks](crate::copy), as after the loss of its disk. No plan has ordered
//! them, so it keeps to the fleet controller's budget by itself: thousands at once would hold up the peers that lend
//! them. It has another for the copies that must load their states when it starts.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::WorldId;

/// In the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Its world's players are waiting for this very copy.
    Awaited,
    Played,
    Idle,
}

/// Each world is in one place at most, with what it counts for.
#[derive(Default)]
pub(crate) struct CopyQueue {
    waiting: BTreeMap<WorldId, (Urgency, u64)>,
    order: BTreeSet<(Urgency, WorldId)>,
    /// With the urgency that each had when it began.
    running: BTreeMap<WorldId, (Urgency, u64)>,
}

impl CopyQueue {
    /// Has a copy wait, unless it has begun already. Returns whether it has.
    pub(crate) fn request(&mut self, world: WorldId, cost: u64, urgency: Urgency) -> bool {
        if self.running.contains_key(&world) {
            return true;
        }
        self.remove(world);
        self.waiting.insert(world, (urgency, cost));
        self.order.insert((urgency, world));
        false
    }

    pub(crate) fn remove(&mut self, world: WorldId) {
        if let Some((urgency, _)) = self.waiting.remove(&world) {
            self.order.remove(&(urgency, world));
        }
        self.running.remove(&world);
    }

    /// The next copy that may begin. Less urgent ones are not counted against it, so it never waits for them.
    pub(crate) fn admit(&mut self, budget: u64) -> Option<WorldId> {
        let &(urgency, world) = self.order.first()?;
        let counted = self.running.values().filter(|it| it.0 <= urgency);
        if counted.map(|it| it.1).sum::<u64>() >= budget {
            return None;
        }
        self.order.pop_first();
        self.running.insert(world, self.waiting.remove(&world)?);
        Some(world)
    }
}

#[cfg(test)]
mod tests {
    use super::Urgency::{Awaited, Idle, Played};
    use super::*;

    fn admitted(queue: &mut CopyQueue) -> Vec<u64> {
        std::iter::from_fn(|| queue.admit(20))
            .map(|it| it.0)
            .collect()
    }

    #[test]
    fn the_next_copy_begins_as_one_ends_and_a_played_world_passes_the_idle() {
        let mut queue = CopyQueue::default();
        (1..=9).for_each(|it| assert!(!queue.request(WorldId(it), 10, Idle)));
        assert_eq!(admitted(&mut queue), [1, 2]);
        assert!(queue.request(WorldId(2), 10, Idle));

        queue.remove(WorldId(1));
        assert_eq!(admitted(&mut queue), [3]);

        (7..=9).for_each(|it| assert!(!queue.request(WorldId(it), 10, Played)));
        assert_eq!(admitted(&mut queue), [7, 8]);
        [2, 3, 7]
            .into_iter()
            .for_each(|it| queue.remove(WorldId(it)));
        assert_eq!(admitted(&mut queue), [9]);
    }

    #[test]
    fn a_copy_that_players_wait_for_passes_those_whose_worlds_serve_without_them() {
        let mut queue = CopyQueue::default();
        (1..=9).for_each(|it| assert!(!queue.request(WorldId(it), 10, Played)));
        assert_eq!(admitted(&mut queue), [1, 2]);

        queue.request(WorldId(9), 10, Awaited);
        assert_eq!(admitted(&mut queue), [9]);
    }
}
