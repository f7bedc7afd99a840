//! Which parts share a thread.

use crate::limits::{BATCHING_SHARD_LOAD, PROMPT_SHARD_LOAD};

/// The shares of a core between which a shard is left as it is.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    /// Parts are put together only up to this load.
    pub(super) fill_to: f64,
    pub(super) split_at: f64,
}

impl Bounds {
    /// A node with many active worlds saves cores by sharing threads. One with few has cores to spare, so
    /// there its parts should not wait for each other.
    pub(super) fn of_node(is_batching: bool) -> Self {
        let (fill_to, split_at) = match is_batching {
            true => BATCHING_SHARD_LOAD,
            false => PROMPT_SHARD_LOAD,
        };
        Self { fill_to, split_at }
    }

    /// Whether a part with this load should take its worlds' turns, or `None` if it should go on as it is.
    pub(super) fn room_for_turns(self, load: f64, may_shed: bool) -> Option<bool> {
        match !may_shed || load < self.fill_to {
            true => Some(true),
            false => (load >= self.split_at).then_some(false),
        }
    }

    /// Packs parts into few groups, the heaviest first. A part that is over the bound by itself is alone.
    pub(super) fn pack<T>(self, mut parts: Vec<T>, load: impl Fn(&T) -> f64) -> Vec<Vec<T>> {
        parts.sort_by(|a, b| load(b).total_cmp(&load(a)));
        let mut groups: Vec<Vec<T>> = Vec::new();
        for part in parts {
            let room = self.fill_to - load(&part);
            let has_room = |group: &&mut Vec<T>| group.iter().map(&load).sum::<f64>() <= room;
            match groups.iter_mut().find(has_room) {
                Some(group) => group.push(part),
                None => groups.push(vec![part]),
            }
        }
        groups
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pack(is_batching: bool, percents: &[u8]) -> Vec<Vec<u8>> {
        Bounds::of_node(is_batching).pack(percents.to_vec(), |&it| f64::from(it) / 100.0)
    }

    #[test]
    fn the_parts_of_a_busy_world_are_each_alone_and_the_idle_ones_share_a_thread() {
        let groups = pack(false, &[30, 0, 60, 0, 20, 1]);
        assert_eq!(groups, [vec![60], vec![30], vec![20], vec![1, 0, 0]]);
    }

    #[test]
    fn a_full_part_keeps_its_worlds_when_no_core_is_left_for_them() {
        let room =
            |may_shed| [0.5, 0.7, 0.9].map(|it| Bounds::of_node(true).room_for_turns(it, may_shed));
        assert_eq!(room(true), [Some(true), None, Some(false)]);
        assert_eq!(room(false), [Some(true); 3]);
    }

    #[test]
    fn a_node_that_batches_fills_one_shard_before_the_next() {
        assert_eq!(pack(true, &[25; 5]), [vec![25; 2], vec![25; 2], vec![25]]);
    }
}
