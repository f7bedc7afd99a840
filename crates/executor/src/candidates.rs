//! Choosing the state that a snapshot is written from.
//!
//! **A snapshot is proven only by a majority's hashes at its own position.** Agreement at a later one
//! shows nothing, since a later write can hide an error. Hashes are compared only at rounds, and not
//! every round gets a majority. So while a snapshot is wanted the world is frozen at each round, which
//! copies no rows, and the first of those states that a majority confirms is the one that is written.

use std::collections::VecDeque;

use reprise_snapshot::Label;
use reprise_types::probe::planted;
use reprise_world::{Frozen, World};

use super::checks::Checks;
use crate::limits::MAX_OPEN_ROUNDS;

/// The oldest first.
#[derive(Default)]
pub(super) struct Candidates(VecDeque<(Label, Frozen)>);

impl Candidates {
    /// Freezes the world if it stands at a round. Returns a candidate that had to make room.
    pub(super) fn add(
        &mut self,
        label: Label,
        world: &mut World,
        checks: &Checks,
    ) -> Option<Frozen> {
        let position = Some(world.position());
        let latest = self.0.back().map(|(_, frozen)| frozen.header.position);
        if (checks.checked() == position || planted("prove-by-later-round")) && latest != position {
            self.0.push_back((label, world.freeze()));
        }
        let is_full = self.0.len() > MAX_OPEN_ROUNDS;
        self.0.pop_front_if(|_| is_full).map(|(_, frozen)| frozen)
    }

    pub(super) fn take_proven(&mut self, checks: &Checks) -> Option<(Label, Frozen)> {
        let mut headers = self.0.iter().map(|(_, frozen)| &frozen.header);
        let place = headers.position(|it| checks.bears_out(it.position, it.hashes))?;
        self.0.remove(place)
    }
}

#[cfg(test)]
mod tests {
    use reprise_sandbox::{Compilation, Runtime};
    use reprise_types::input::{Attestation, Batch, Check, Input};
    use reprise_types::membership::{Configuration, VoterId};
    use reprise_types::{Epoch, LogIndex, NodeId, Position, Timestamp, WorldId};
    use reprise_world::Output;

    use super::*;
    use crate::HashQuorum;

    /// A copy that wants a snapshot.
    struct Copy {
        world: World,
        checks: Checks,
        candidates: Candidates,
        label: Label,
    }

    impl Copy {
        fn new(node: u64) -> Self {
            let configuration =
                Configuration::founding([1, 2, 3].map(NodeId).map(VoterId::unknown));
            let hash_quorum = HashQuorum {
                node: NodeId(node),
                configuration,
                founders: configuration.voters,
            };
            Self {
                world: World::new(Runtime::new(Compilation::Serial).unwrap()),
                checks: Checks::new(hash_quorum, None),
                candidates: Candidates::default(),
                label: Label {
                    world: WorldId(1),
                    index: LogIndex(0),
                    epoch: Epoch(1),
                    configuration,
                },
            }
        }

        /// Overwrites one value of the state, has a round, and returns this copy's word on it.
        fn write(&mut self, quota_bytes: u64) -> Attestation {
            let inputs = vec![Input::DefaultQuota(quota_bytes)];
            let batch = Batch::new(Timestamp(0), [0; 16], inputs);
            self.world.apply(&batch, &mut Output::default()).unwrap();
            self.hear(Check::Round);
            self.checks.progress().owed.unwrap()
        }

        /// Returns where the snapshot is, if one is now chosen.
        fn hear(&mut self, check: Check) -> Option<Position> {
            self.label.index.0 += 1;
            (self.checks.apply(check, self.label.index, &self.world)).unwrap();
            (self.candidates).add(self.label, &mut self.world, &self.checks);
            let proven = self.candidates.take_proven(&self.checks);
            proven.map(|(_, frozen)| frozen.header.position)
        }
    }

    #[test]
    fn a_wrong_state_is_not_proven_by_agreement_after_a_later_write_has_hidden_the_error() {
        let (mut stray, mut sound) = (Copy::new(1), Copy::new(2));
        assert_ne!(stray.write(666).receipts, sound.write(1).receipts);
        let (own, other) = (stray.write(2), sound.write(2));

        assert_eq!(stray.hear(Check::Attest(own)), None);
        assert_eq!(stray.hear(Check::Attest(other)), Some(Position(2)));
    }

    #[test]
    fn a_state_is_proven_by_its_own_round_though_the_world_has_moved_on() {
        let (mut copy, mut peer) = (Copy::new(1), Copy::new(2));
        let (own, other) = (copy.write(1), peer.write(1));
        copy.write(2);

        assert_eq!(copy.hear(Check::Attest(own)), None);
        assert_eq!(copy.hear(Check::Attest(other)), Some(Position(1)));
    }
}
