//! The order in which series that are due are run, so that a player who has many delays only their own.
//!
//! This is self-clocked fair queueing. A series' *turn* is the work that its player will have had once it has been run,
//! counting from where the queue now stands. The least turn goes first.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::Identity;

use crate::limits::LEAST_UNSWEPT_SAMPLE_WATCHERS;

#[derive(Default)]
pub(super) struct Turns {
    /// Each series' number, after its turn.
    waiting: BTreeSet<(u64, u64)>,
    /// The latest turn that has been served.
    now: u64,
    /// Each player's last turn. One that has passed means nothing...
    last: BTreeMap<Identity, u64>,
    /// ...and those are dropped once there are this many in all.
    sweep_at: usize,
}

impl Turns {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// A series counts against whichever of its watchers has the least waiting, so no other can hold it up.
    pub(super) fn push(
        &mut self,
        series: u64,
        players: impl Iterator<Item = Identity>,
        work: usize,
    ) {
        let start = |player| {
            (
                self.last
                    .get(&player)
                    .map_or(self.now, |&it| it.max(self.now)),
                player,
            )
        };
        let (start, player) = players.map(start).min().expect("a series has a watcher");
        let turn = start + work as u64;
        self.waiting.insert((turn, series));
        self.last.insert(player, turn);
        if self.last.len() > self.sweep_at {
            self.last.retain(|_, turn| *turn > self.now);
            self.sweep_at = 2 * self.last.len() + LEAST_UNSWEPT_SAMPLE_WATCHERS;
        }
    }

    /// A turn, and its series.
    pub(super) fn pop(&mut self) -> Option<(u64, u64)> {
        self.waiting.pop_first()
    }

    /// For one that there was no time for.
    pub(super) fn put_back(&mut self, turn: u64, series: u64) {
        self.waiting.insert((turn, series));
    }

    pub(super) fn note_served(&mut self, turn: u64) {
        self.now = self.now.max(turn);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOG: Identity = Identity::guest(1);
    const OTHER: Identity = Identity::guest(2);

    /// The hog has 1,000 series waiting, of which some have been served.
    fn crowded(served: usize) -> Turns {
        let mut turns = Turns::default();
        (0..1000).for_each(|series| turns.push(series, [HOG].into_iter(), 100));
        for _ in 0..served {
            let (turn, _) = turns.pop().unwrap();
            turns.note_served(turn);
        }
        turns
    }

    fn place_of(mut turns: Turns, series: u64) -> Option<usize> {
        std::iter::from_fn(|| turns.pop()).position(|it| it.1 == series)
    }

    #[test]
    fn a_player_waits_only_until_a_hog_has_had_as_much_work_as_they_ask() {
        for (served, work, place) in [(0, 50, 0), (500, 50, 0), (500, 350, 3)] {
            let mut turns = crowded(served);
            turns.push(7000, [OTHER].into_iter(), work);
            assert_eq!(place_of(turns, 7000), Some(place));
        }
    }

    #[test]
    fn a_series_that_a_hog_shares_does_not_wait_behind_their_others() {
        let mut turns = crowded(10);
        turns.push(7000, [HOG, OTHER].into_iter(), 50);
        assert_eq!(place_of(turns, 7000), Some(0));
    }

    #[test]
    fn players_whose_turns_have_passed_are_forgotten() {
        let mut turns = Turns::default();
        for player in 0..1000 {
            turns.push(0, [Identity::guest(player)].into_iter(), 1);
            let (turn, _) = turns.pop().unwrap();
            turns.note_served(turn);
        }
        assert!(turns.last.len() < 2 * LEAST_UNSWEPT_SAMPLE_WATCHERS);
    }
}
