//! The order in which changes of view wait.
//!
//! A lost node's players all come at once, and get no reply until they have their view. So those who have
//! made a call go ahead of those who only watch, but only so far, or a stream of callers would keep the rest out.

use std::collections::BTreeMap;

use reprise_actor::{Ticket, Watch};

use crate::limits::MAX_OVERTAKEN_VIEWS;

/// Where a change of view stands: its rank, and its arrival.
pub(super) type Turn = (u64, u64);

/// Each has a `T` with it. A connection has one at a time.
pub(super) struct Queue<T> {
    waiting: BTreeMap<Turn, (Watch, T)>,
    turns: BTreeMap<Ticket, Turn>,
    arrivals: u64,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self {
            waiting: BTreeMap::new(),
            turns: BTreeMap::new(),
            arrivals: 0,
        }
    }
}

impl<T> Queue<T> {
    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn push(&mut self, watch: Watch, with: T) -> Turn {
        self.arrivals += 1;
        let rank = self.arrivals + MAX_OVERTAKEN_VIEWS * u64::from(!watch.holds_replies);
        let turn = (rank, self.arrivals);
        self.turns.insert(watch.ticket, turn);
        self.waiting.insert(turn, (watch, with));
        turn
    }

    pub(super) fn first(&self) -> Option<(Turn, &Watch)> {
        let (&turn, (watch, _)) = self.waiting.first_key_value()?;
        Some((turn, watch))
    }

    pub(super) fn turn_of(&self, ticket: Ticket) -> Option<Turn> {
        self.turns.get(&ticket).copied()
    }

    pub(super) fn take(&mut self, turn: Turn) -> (Watch, T) {
        let (watch, with) = self.waiting.remove(&turn).expect("it is waiting");
        self.turns.remove(&watch.ticket);
        (watch, with)
    }

    pub(super) fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.turns.keys().copied()
    }
}
