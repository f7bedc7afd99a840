//! Which newcomers a node lets in, and when the others are to come back.
//!
//! A full node that went on taking players would soon serve none of them. So any stage that is full shuts the entrance.
//! It then opens by degrees, since a player's load shows only some time after their welcome. Whoever resumes a session is
//! inside already, and never comes here. Nor do the players of a match, who were admitted by whoever made it.
//! While it is shut, each player who leaves makes room for another.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use reprise_types::Moment;

use crate::Tuning;
use crate::limits::{
    ENTRANCE_DOUBLING_TIME, ENTRANCE_DOUBLINGS, ENTRANCE_SHUT_TIME, FIRST_NEWCOMER_WAIT,
    LEAST_NEWCOMERS_PER_S, LONGEST_NEWCOMER_WAIT, PLAYERS_PER_NEWCOMER, SHORTEST_NEWCOMER_WAIT,
};

/// Shared by a node's gateways and its replicator.
#[derive(Default)]
pub struct Entrance {
    players: AtomicUsize,
    turns: Mutex<Turns>,
}

#[derive(Default)]
struct Turns {
    /// When a stage was last full, unless the entrance has opened fully since.
    full_at: Option<Moment>,
    /// When it was first full since then.
    shut_at: Moment,
    /// The players that it had then, which it may go on having.
    room: usize,
    /// Newcomers have been let in at the present rate up to here.
    admitted_through: Moment,
    /// When the last who was refused is to come back.
    last_return: Moment,
}

impl Turns {
    fn shut(&mut self, players: usize, now: Moment) {
        let opening = ENTRANCE_SHUT_TIME + ENTRANCE_DOUBLING_TIME * ENTRANCE_DOUBLINGS;
        if self
            .full_at
            .replace(now)
            .is_none_or(|it| now > it + opening)
        {
            (self.shut_at, self.room) = (now, players);
        }
    }

    /// A node that has only just filled may have room again soon, so the waits grow with the time that it has been full.
    fn longest_wait(&self) -> Duration {
        let full_for = self
            .full_at
            .map_or(Duration::ZERO, |it| it.since(self.shut_at));
        (FIRST_NEWCOMER_WAIT + full_for).min(LONGEST_NEWCOMER_WAIT)
    }
}

impl Entrance {
    /// Counts a player who has been welcomed.
    pub fn on_welcome(&self) {
        self.players.fetch_add(1, Relaxed);
    }

    /// And one who has gone.
    pub fn on_departure(&self) {
        self.players.fetch_sub(1, Relaxed);
    }

    /// With only a few players, it is not they who fill a stage, and refusing more would be no cure.
    pub fn is_crowded(&self, tuning: &Tuning) -> bool {
        self.players.load(Relaxed) >= tuning.least_full_players
    }

    /// Some stage of the whole node is full.
    pub fn on_full(&self, tuning: &Tuning, now: Moment) {
        if self.is_crowded(tuning) {
            self.turns().shut(self.players.load(Relaxed), now);
        }
    }

    /// It is so full that calls are next to be given up, so no one who leaves is replaced.
    pub fn on_overrun(&self, tuning: &Tuning, now: Moment) {
        self.on_full(tuning, now);
        let mut turns = self.turns();
        turns.room = turns.room.min(self.players.load(Relaxed));
    }

    /// Lets a newcomer in, or says how long they are to wait.
    pub fn admit(&self, now: Moment) -> Result<(), Duration> {
        let mut turns = self.turns();
        let Some(opens_at) = turns.full_at.map(|it| it + ENTRANCE_SHUT_TIME) else {
            return Ok(());
        };
        let doublings = now.since(opens_at).div_duration_f32(ENTRANCE_DOUBLING_TIME) as u32;
        if doublings >= ENTRANCE_DOUBLINGS {
            turns.full_at = None;
            return Ok(());
        }
        if self.players.load(Relaxed) < turns.room {
            return Ok(());
        }
        let turn = (turns.admitted_through.max(opens_at)).max(now - SHORTEST_NEWCOMER_WAIT);
        if turn <= now {
            turns.admitted_through = turn + self.gap() / (1 << doublings);
            return Ok(());
        }
        drop(turns);
        Err(self.turn_away(now))
    }

    /// How long a newcomer is to wait. They come back one by one, so that refusing them again costs little.
    pub fn turn_away(&self, now: Moment) -> Duration {
        let mut turns = self.turns();
        let mut next = turns.last_return.max(now + SHORTEST_NEWCOMER_WAIT) + self.gap();
        if next > now + turns.longest_wait() {
            next = now + turns.longest_wait() / 2;
        }
        turns.last_return = next;
        next.since(now)
    }

    fn gap(&self) -> Duration {
        let per_s = (self.players.load(Relaxed) / PLAYERS_PER_NEWCOMER).max(LEAST_NEWCOMERS_PER_S);
        Duration::from_secs(1) / per_s as u32
    }

    fn turns(&self) -> MutexGuard<'_, Turns> {
        self.turns.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use super::*;

    fn full_with(players: usize) -> Entrance {
        let entrance = Entrance::default();
        (0..players).for_each(|_| entrance.on_welcome());
        entrance.on_full(&Tuning::default(), Moment(0));
        entrance
    }

    #[test]
    fn a_node_with_few_players_refuses_no_one() {
        assert_eq!(full_with(10).admit(Moment(0)), Ok(()));
    }

    #[test]
    fn one_who_leaves_makes_room_for_another_unless_the_node_is_overrun() {
        let entrance = full_with(5000);
        entrance.on_departure();
        assert_eq!(entrance.admit(Moment(0)), Ok(()));
        entrance.on_overrun(&Tuning::default(), Moment(0));
        assert!(entrance.admit(Moment(0)).is_err());
    }

    #[test]
    fn a_crowd_that_meets_a_moments_fullness_is_in_soon_after_the_entrance_has_opened() {
        let entrance = full_with(2000);
        let mut returns = BinaryHeap::from_iter((0..2000).map(|it| Reverse(Moment(it * 1000))));
        while let Some(Reverse(now)) = returns.pop() {
            assert!(now < Moment(0) + Duration::from_secs(16));
            let wait = entrance.admit(now).err();
            returns.extend(wait.map(|it| Reverse(now + it)));
        }
    }

    #[test]
    fn it_opens_by_degrees_and_in_the_end_fully() {
        let entrance = full_with(5000);
        let admitted_in = |second: i64| {
            let times = (0..10_000).map(|it| Moment(second * 1_000_000 + it * 100));
            times.filter(|&now| entrance.admit(now).is_ok()).count()
        };
        let admitted = Vec::from_iter((0..14).map(admitted_in));

        assert_eq!(admitted[..4], [0, 100, 100, 200]);
        assert!(admitted.is_sorted() && admitted[13] == 10_000);
    }

    #[test]
    fn those_who_are_refused_together_come_back_apart_and_within_a_bound() {
        let entrance = full_with(5000);
        let waits = Vec::from_iter((0..10_000).map(|_| entrance.admit(Moment(0)).unwrap_err()));

        assert_eq!(waits[100] - waits[0], Duration::from_secs(1));
        let bounds = SHORTEST_NEWCOMER_WAIT..=LONGEST_NEWCOMER_WAIT;
        assert!(waits.iter().all(|it| bounds.contains(it)));
    }
}
