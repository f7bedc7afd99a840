//! Where a world stands in its history: its position, its time, and the seed and the revision that go
//! with them.

use reprise_types::input::Batch;
use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{
    Features, Identity, Position, Revision, Sequence, SessionId, Timestamp, whereabouts,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::inputs::Spent;
use crate::limits::{
    EXPIRY_STEP, MAX_COUNTED_POSITION, MAX_LEAP_POSITION, MAX_OWNERS_POSITION, MAX_SESSION_OFFSET,
    UNKNOWN_POSITIONS,
};

/// Hands out positions. Every input takes at least one, and no two transactions share one.
#[derive(Debug, Default)]
pub(crate) struct Clock {
    pub(crate) position: Position,
    /// Only `raise_time` changes it.
    pub(crate) time: Timestamp,
    /// No hash covers the time, and a primary's clock never goes back from it. So it is kept twice.
    twin: Timestamp,
    pub(crate) seed: [u8; 16],
    /// That of the session's call whose reducer is running.
    pub(crate) sequence: Option<Sequence>,
    pub(crate) revision: Revision,
    /// The latest that has begun. Only an accepted loss begins one.
    pub(crate) era: u64,
    /// What is added to a position to make a session's id, or 0 if none has been drawn.
    pub(crate) session_offset: u64,
    /// See [`World::last_use`](crate::World::last_use). It is no part of the state.
    pub(crate) last_use: Position,
    /// Whether no transaction has run at `position` yet.
    is_vacant: bool,
    /// Where a replay is to stop, even in the middle of a tick.
    pub(crate) halt: Option<Position>,
    /// What a tick had spent on timers when its output became full. It is `None` between batches.
    pub(crate) unfinished_tick: Option<Spent>,
}

impl Clock {
    pub(crate) fn at(position: Position, time: Timestamp, revision: Revision) -> Self {
        Self {
            position,
            time,
            twin: time,
            revision,
            ..Self::default()
        }
    }

    pub(crate) fn begin_batch(&mut self, batch: &Batch) {
        self.raise_time(batch.time);
        self.seed = batch.seed;
    }

    fn raise_time(&mut self, time: Timestamp) {
        self.time = self.checked_time().max(time);
        self.twin = self.time;
    }

    /// A panic has the copy rebuilt.
    pub(crate) fn checked_time(&self) -> Timestamp {
        assert!(
            self.time == self.twin,
            "memory is corrupted: the world's time differs from its twin"
        );
        self.time
    }

    pub(crate) fn begin_input(&mut self) {
        self.step();
        self.is_vacant = true;
    }

    /// An input's first transaction takes the input's position, and each later one the next.
    pub(crate) fn begin_transaction(&mut self) {
        if !std::mem::take(&mut self.is_vacant) {
            self.step();
        }
    }

    fn step(&mut self) {
        self.position.0 += 1;
        whereabouts::move_to(Some(self.position));
    }

    /// Whether the present input has.
    pub(crate) fn has_run_reducer(&self) -> bool {
        !self.is_vacant
    }

    pub(crate) fn has_halted(&self) -> bool {
        !self.is_vacant && self.halt.is_some_and(|halt| self.position >= halt)
    }

    /// The id of a session that is opened here. A cluster that is founded again counts each world's
    /// positions from 0 again, so they alone would give one client the id that another still holds.
    pub(crate) fn new_session(&mut self) -> SessionId {
        let is_counted = self.position.0 <= MAX_COUNTED_POSITION;
        if self.session_offset == 0 && is_counted && Features::at(self.revision).offset_session_ids
        {
            self.session_offset = session_offset(self.seed);
        }
        SessionId(self.high_mark().0)
    }

    /// No position and no session's id has been beyond this.
    pub(crate) fn high_mark(&self) -> Position {
        Position(self.position.0.saturating_add(self.session_offset))
    }

    /// Moves to the position that is the time in microseconds. No world runs a million transactions
    /// a second all its life, so that is beyond whatever a client saw of any earlier one.
    pub(crate) fn leap(&mut self) {
        let landing = self.time.0.clamp(0, MAX_LEAP_POSITION);
        self.position = self.high_mark().max(Position(landing.unsigned_abs()));
        self.session_offset = 0;
    }

    pub(crate) fn skip(&mut self, positions: u64) {
        self.position.0 = self.position.0.saturating_add(positions);
    }

    /// Where an older world stood is the word of whoever restores it, so it is believed only within bounds.
    pub(crate) fn may_leap_beyond(&self, position: Position, caller: Identity) -> bool {
        position < self.position.max(furthest_leap(caller))
    }

    /// Leaps, and goes on from there even if the calendars have gone back since.
    pub(crate) fn leap_beyond(&mut self, position: Position, time: Timestamp, caller: Identity) {
        let beyond = position.0.saturating_add(UNKNOWN_POSITIONS);
        let beyond = Position(beyond).min(furthest_leap(caller));
        self.position = self.position.max(beyond);
        self.raise_time(time.min(Timestamp(MAX_LEAP_POSITION)));
        self.leap();
    }

    /// When receipts whose lifetime starts now may be dropped.
    pub(crate) fn receipt_expiry(&self) -> Timestamp {
        let step = EXPIRY_STEP.as_micros() as i64;
        let end = (self.time + RECEIPT_LIFETIME).0;
        Timestamp(end.saturating_add((-end).rem_euclid(step)))
    }
}

fn furthest_leap(caller: Identity) -> Position {
    Position(match caller {
        Identity::OWNER => MAX_OWNERS_POSITION,
        _ => MAX_LEAP_POSITION.unsigned_abs(),
    })
}

/// What a world adds to its positions to make its sessions' ids, if it draws that in a batch with this seed.
pub fn session_offset(seed: [u8; 16]) -> u64 {
    1 + xxh3_64(&seed) % MAX_SESSION_OFFSET
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "memory is corrupted"]
    fn a_time_in_which_a_bit_has_flipped_is_not_built_on() {
        let mut clock = Clock::default();
        clock.time.0 ^= 1 << 31;
        clock.begin_batch(&Batch::new(Timestamp(1), [0; 16], Vec::new()));
    }
}
