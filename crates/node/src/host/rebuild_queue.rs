//! The copies that a node should have and lacks, as after the loss of its disk, and which of them are being made.
//!
//! No plan has ordered them, so the node keeps to the fleet controller's budget by itself. Thousands at once would
//! hold up the peers that lend them, and so every player there.

use std::collections::BTreeMap;

use reprise_types::WorldId;

/// Each world is in one place at most, with the bytes that it counts for.
#[derive(Default)]
pub(crate) struct RebuildQueue {
    idle: BTreeMap<WorldId, u64>,
    played: BTreeMap<WorldId, u64>,
    /// With whether each was played when it began.
    running: BTreeMap<WorldId, (u64, bool)>,
}

impl RebuildQueue {
    /// Has a copy wait, unless it is being made already. Returns whether it is.
    pub(crate) fn request(&mut self, world: WorldId, bytes: u64, is_played: bool) -> bool {
        if self.running.contains_key(&world) {
            return true;
        }
        self.remove(world);
        match is_played {
            true => self.played.insert(world, bytes),
            false => self.idle.insert(world, bytes),
        };
        false
    }

    pub(crate) fn remove(&mut self, world: WorldId) {
        self.idle.remove(&world);
        self.played.remove(&world);
        self.running.remove(&world);
    }

    /// The next copy that may begin. Played worlds are counted apart, so that they never wait for an idle one.
    pub(crate) fn admit(&mut self, budget: u64) -> Option<WorldId> {
        if self.played.is_empty() && self.idle.is_empty() {
            return None;
        }
        let is_played = !self.played.is_empty();
        let counted = self.running.values().filter(|it| it.1 || !is_played);
        if counted.map(|it| it.0).sum::<u64>() >= budget {
            return None;
        }
        let (world, bytes) = self.played.pop_first().or_else(|| self.idle.pop_first())?;
        self.running.insert(world, (bytes, is_played));
        Some(world)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted(queue: &mut RebuildQueue) -> Vec<u64> {
        std::iter::from_fn(|| queue.admit(20))
            .map(|it| it.0)
            .collect()
    }

    #[test]
    fn the_next_copy_begins_as_one_ends_and_a_played_world_passes_the_idle() {
        let mut queue = RebuildQueue::default();
        (1..=9).for_each(|it| assert!(!queue.request(WorldId(it), 10, false)));
        assert_eq!(admitted(&mut queue), [1, 2]);
        assert!(queue.request(WorldId(2), 10, false));

        queue.remove(WorldId(1));
        assert_eq!(admitted(&mut queue), [3]);

        (7..=9).for_each(|it| assert!(!queue.request(WorldId(it), 10, true)));
        assert_eq!(admitted(&mut queue), [7, 8]);
        [2, 3, 7]
            .into_iter()
            .for_each(|it| queue.remove(WorldId(it)));
        assert_eq!(admitted(&mut queue), [9]);
    }
}
