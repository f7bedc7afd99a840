//! The copies that wait for a turn, and how many of each kind one round of turns takes.
//!
//! A round is bounded, or the node would fall silent for so long that its peers took it for gone. Played worlds go
//! first. The others end what they have begun before they begin more: if thousands of elections or changes of voters
//! each went a step at a time, each would time out, and begin again.

use reprise_actor::{Effect, Tuning};
use reprise_types::WorldId;
use reprise_types::probe::planted;

use crate::host::requests::HostRequest;
use crate::host::round_robin::RoundRobin;

/// A review costs about as much as this many short turns.
const REVIEW_COST: usize = 8;
/// Idle worlds begin work in at most this part of a round...
const BEGINNING_DIVISOR: usize = 4;
/// ...and each of their two lanes has this part even when those ahead of it have left nothing.
const RESERVE_DIVISOR: usize = 16;

/// In the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    Played,
    /// An idle world has had a message, a flush or an order.
    Continuing,
    /// Only time has passed for an idle world, or something has happened to the whole node.
    Beginning,
}

const LANES: [Lane; 3] = [Lane::Played, Lane::Continuing, Lane::Beginning];

/// Each world is in one lane at most, with whether it has had only routine events.
#[derive(Default)]
pub(super) struct TurnQueue([RoundRobin<WorldId, bool>; 3]);

impl TurnQueue {
    /// A world that is waiting already never moves to a later lane.
    pub(super) fn add(&mut self, world: WorldId, mut lane: Lane, mut is_routine: bool) {
        for other in LANES {
            if let Some(was_routine) = self.0[other as usize].remove(world) {
                (lane, is_routine) = (lane.min(other), is_routine && was_routine);
            }
        }
        self.0[lane as usize].insert(world, is_routine);
    }

    pub(super) fn contains(&self, world: WorldId) -> bool {
        self.0.iter().any(|it| it.contains(world))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.iter().all(RoundRobin::is_empty)
    }

    /// The next world to have a turn in this round, and whether that may be short.
    pub(super) fn pop(&mut self, share: &mut Share) -> Option<(WorldId, bool)> {
        let is_open = |&lane: &Lane| !self.0[lane as usize].is_empty() && share.allows(lane);
        let lane = LANES.into_iter().find(is_open)?;
        share.turns[lane as usize] += 1;
        self.0[lane as usize].pop()
    }
}

/// What one round of turns may do.
pub(super) struct Share {
    reviews: usize,
    /// In short turns.
    spent: usize,
    /// How many each lane has had.
    turns: [usize; 3],
    /// What is left to send. Catching a peer up costs time for each byte.
    bytes: usize,
    /// How many of the poll's effects, or of a worker's requests, have been counted.
    counted: usize,
}

impl Share {
    pub(super) fn new(tuning: &Tuning, effects: &[Effect]) -> Self {
        Self {
            reviews: match planted("turns-escape-the-share") {
                true => 1 << 20,
                false => tuning.reviews_per_poll,
            },
            spent: 0,
            turns: [0; 3],
            bytes: tuning.message_bytes * 2,
            counted: effects.len(),
        }
    }

    /// The workers have two rounds between them, since they may have to run one after another. One has no more than one.
    pub(super) fn of_worker(tuning: &Tuning, workers: usize) -> Self {
        let round = Self::new(tuning, &[]);
        let part = |whole: usize| (whole * 2).div_ceil(workers.max(2));
        Self {
            reviews: part(round.reviews),
            bytes: part(round.bytes),
            ..round
        }
    }

    pub(super) fn has_room(&self) -> bool {
        self.spent < self.reviews * REVIEW_COST && self.bytes > 0
    }

    /// How many idle worlds may begin work in a round that has nothing else to do.
    pub(super) fn beginnings(&self) -> usize {
        self.reviews.div_ceil(BEGINNING_DIVISOR)
    }

    fn allows(&self, lane: Lane) -> bool {
        let has_room = self.has_room();
        let turns = self.turns[lane as usize];
        let is_reserved = turns < self.reviews.div_ceil(RESERVE_DIVISOR);
        match lane {
            Lane::Played => has_room,
            Lane::Continuing => has_room || is_reserved,
            Lane::Beginning => has_room && turns < self.beginnings() || is_reserved,
        }
    }

    /// Counts a turn, and whatever has been sent since the last.
    pub(super) fn spend(&mut self, is_review: bool, effects: &[Effect]) {
        self.spent += if is_review { REVIEW_COST } else { 1 };
        for effect in &effects[std::mem::replace(&mut self.counted, effects.len())..] {
            if let Effect::SendPeer(_, bytes) = effect {
                self.bytes = self.bytes.saturating_sub(bytes.len());
            }
        }
    }

    /// The same for a worker, whose copies only ask to send.
    pub(super) fn spend_on_worker(&mut self, is_review: bool, requests: &[(WorldId, HostRequest)]) {
        self.spent += if is_review { REVIEW_COST } else { 1 };
        for (_, request) in &requests[std::mem::replace(&mut self.counted, requests.len())..] {
            self.bytes = self.bytes.saturating_sub(request.entry_bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many turns each lane has in one round, when so many wait in each.
    fn round(waiting: [u64; 3], is_review: bool) -> [usize; 3] {
        let (mut queue, mut share) = (TurnQueue::default(), Share::new(&Tuning::default(), &[]));
        for (lane, count) in LANES.into_iter().zip(waiting) {
            (0..count).for_each(|it| queue.add(WorldId(it * 3 + lane as u64), lane, true));
        }
        while queue.pop(&mut share).is_some() {
            share.spend(is_review, &[]);
        }
        share.turns
    }

    #[test]
    fn every_turn_counts_and_played_worlds_go_first_but_starve_no_other() {
        assert_eq!(round([999, 999, 999], true), [64, 4, 4]);
        assert_eq!(round([999, 0, 0], false), [512, 0, 0]);
        assert_eq!(round([10, 999, 999], true), [10, 54, 4]);
        assert_eq!(round([0, 10, 999], true), [0, 10, 16]);
    }

    #[test]
    fn a_world_that_is_woken_twice_has_one_turn_that_serves_for_both() {
        let (mut queue, mut share) = (TurnQueue::default(), Share::new(&Tuning::default(), &[]));
        queue.add(WorldId(1), Lane::Continuing, true);
        queue.add(WorldId(2), Lane::Played, false);
        queue.add(WorldId(2), Lane::Beginning, true);

        let turns = Vec::from_iter(std::iter::from_fn(|| queue.pop(&mut share)));

        assert_eq!(turns, [(WorldId(2), false), (WorldId(1), true)]);
    }
}
