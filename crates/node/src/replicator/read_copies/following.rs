//! A copy's side of getting the log: it asks every member to send it, should that one lead. Voters
//! ask too, so that one which loses its seat goes on as a read copy without a pause.
//!
//! A primary remembers how far each copy has come, and a read copy that was dropped and added again
//! has come nowhere. So each life of a copy has a nonce, and the copy heeds a voter only once that
//! voter has echoed it. Messages keep their order, so whatever follows the echo is meant for this life.
//!
//! A voter too may have dropped its copy and been given another, and so have forgotten who asked. That
//! takes two moves, so the copy asks again after every step of one.

use std::collections::BTreeMap;

use rand::Rng;
use reprise_types::{Moment, NodeId};

use crate::replicator::message::{FollowMessage, Message};
use crate::replicator::turn::Turn;

pub(in crate::replicator) struct Following {
    nonce: u64,
    /// With the version of the roster that this copy had then.
    admitted_by: BTreeMap<NodeId, u64>,
    ask_at: Moment,
}

impl Following {
    pub(in crate::replicator) fn new(turn: &mut Turn<'_>) -> Self {
        Self {
            nonce: turn.host.random.random(),
            admitted_by: BTreeMap::new(),
            ask_at: turn.now(),
        }
    }

    pub(in crate::replicator) fn heeds(&self, voter: NodeId) -> bool {
        self.admitted_by.contains_key(&voter)
    }

    pub(in crate::replicator) fn on_admitted(
        &mut self,
        voter: NodeId,
        nonce: u64,
        turn: &Turn<'_>,
    ) {
        if nonce == self.nonce {
            self.admitted_by.insert(voter, turn.roster.version);
        }
    }

    /// A voter that has restarted, or has been out of reach, may have forgotten this copy.
    pub(in crate::replicator) fn doubt(&mut self, voter: NodeId) {
        self.admitted_by.remove(&voter);
    }

    pub(in crate::replicator) fn advance(&mut self, turn: &mut Turn<'_>) {
        let is_fresh = |voter| self.admitted_by.get(&voter) >= Some(&turn.roster.version);
        let is_owed = |voter: &NodeId| !is_fresh(*voter) && turn.host.peers.is_up(*voter);
        let voters: Vec<_> = turn.other_members().filter(is_owed).collect();
        if voters.is_empty() || !turn.has_come(self.ask_at) {
            return;
        }
        for voter in voters {
            turn.send(voter, Message::Follow(FollowMessage::Ask(self.nonce)));
        }
        self.ask_at = turn.wake_after(turn.tuning().peer_retry);
    }
}
