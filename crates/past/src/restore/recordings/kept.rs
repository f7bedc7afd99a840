//! The states that a plan has replayed, which need not be replayed again to be sent.

use std::collections::BTreeMap;

use crate::State;
use crate::limits::KEPT_STATE_BYTES;

/// The latest state of some lives, by nonce.
#[derive(Default)]
pub(super) struct KeptStates {
    states: BTreeMap<u64, State>,
    bytes: u64,
}

impl KeptStates {
    fn weight(state: &State) -> u64 {
        state.world.tables().logical_bytes() + KEPT_STATE_BYTES
    }

    pub(super) fn take(&mut self, nonce: u64) -> Option<State> {
        let state = self.states.remove(&nonce)?;
        self.bytes -= Self::weight(&state);
        Some(state)
    }

    /// One state is kept however large it is, since it has just been in memory.
    pub(super) fn put(&mut self, nonce: u64, state: State, limit: u64) {
        self.take(nonce);
        let bytes = self.bytes + Self::weight(&state);
        if bytes <= limit || limit > 0 && self.states.is_empty() {
            self.bytes = bytes;
            self.states.insert(nonce, state);
        }
    }
}
