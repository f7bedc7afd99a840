//! Counting the replicas' attestations as they reach the primary, a commit before the log does.
//!
//! A copy attests only committed entries. So once a majority has the primary's hashes at a round, the messages made
//! before that round are right and durable, whether or not those attestations are ever logged. Nothing else is
//! decided here: which copy is wrong is still judged from the log alone.

use std::collections::VecDeque;

use reprise_actor::StateGeneration;
use reprise_types::input::Attestation;
use reprise_types::membership::Seats;
use reprise_types::probe::planted;

use crate::limits::MAX_HEARD_ATTESTATIONS;

#[derive(Default)]
pub(super) struct Witnesses {
    /// The latest that have come. A replica may run a round before its primary does.
    heard: VecDeque<Attestation>,
    /// The requests up to this number are in a state that a majority has.
    pub(super) agreed_through: u64,
    /// The primary's state that this was found of.
    generation: StateGeneration,
}

impl Witnesses {
    /// A state that has been built again may differ from the one that was borne out, so it starts with nothing.
    pub(super) fn follow(&mut self, generation: StateGeneration) {
        if std::mem::replace(&mut self.generation, generation) != generation {
            self.agreed_through = 0;
        }
    }

    pub(super) fn hear(&mut self, attestation: &Attestation) {
        if self.heard.len() == MAX_HEARD_ATTESTATIONS {
            self.heard.pop_front();
        }
        self.heard.push_back(attestation.clone());
    }

    /// Compares them with the primary's `own`, each of which has its last request. Says whether more may now leave.
    pub(super) fn review(&mut self, own: &[(Attestation, u64)], voters: &Seats) -> bool {
        let mut newer = own.iter().rev().take_while(|it| it.1 > self.agreed_through);
        let Some((own, through)) = newer.find(|it| is_borne_out(&it.0, self.heard.iter(), voters))
        else {
            return false;
        };
        self.heard.retain(|it| it.round > own.round);
        self.agreed_through = *through;
        true
    }
}

/// Whether a majority of the voters have this copy's hashes at a round, by its `own` word and what it has `heard`.
pub(crate) fn is_borne_out<'a>(
    own: &'a Attestation,
    heard: impl Iterator<Item = &'a Attestation> + Clone,
    voters: &Seats,
) -> bool {
    let is_alike = |it: &&Attestation| {
        (it.round, it.state, it.receipts) == (own.round, own.state, own.receipts)
            || planted("send-on-any-hashes") && it.round == own.round
    };
    let alike = heard.chain([own]).filter(is_alike);
    let backs = |node: &_| alike.clone().any(|it| it.node == *node);
    voters.nodes().filter(backs).count() >= voters.majority() || planted("send-on-own-word")
}

#[cfg(test)]
mod tests {
    use reprise_types::membership::{Configuration, VoterId};
    use reprise_types::{Digest, LogIndex, NodeId};

    use super::*;

    #[test]
    fn messages_leave_only_when_another_voter_has_the_same_hashes_at_the_same_round() {
        let word = |node, round, state, receipts| Attestation {
            node: NodeId(node),
            round: LogIndex(round),
            state: Digest(state),
            receipts: Digest(receipts),
            tables: Vec::new(),
        };
        let voters =
            Configuration::founding([1, 2, 3].map(|it| VoterId::unknown(NodeId(it)))).voters;
        let own = [(word(1, 10, 7, 8), 4), (word(1, 12, 9, 9), 6)];
        let mut witnesses = Witnesses::default();
        let mut after = |heard| {
            witnesses.hear(&heard);
            witnesses.review(&own, &voters);
            witnesses.agreed_through
        };

        let (itself, read_copy) = (word(1, 10, 7, 8), word(4, 10, 7, 8));
        let differing = [word(2, 11, 7, 8), word(2, 10, 0, 8), word(2, 10, 7, 0)];
        for heard in differing.into_iter().chain([itself, read_copy]) {
            assert_eq!(after(heard), 0);
        }
        assert_eq!([after(word(3, 10, 7, 8)), after(word(2, 12, 9, 9))], [4, 6]);

        witnesses.follow(StateGeneration::default());
        assert_eq!(witnesses.agreed_through, 6);
        witnesses.follow(StateGeneration(1));
        assert_eq!(witnesses.agreed_through, 0);
    }
}
