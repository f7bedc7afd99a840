//! Answering the replicator's request for a state to write as a snapshot.

use reprise_actor::{Effect, Promise};
use reprise_snapshot::{Label, Proof};
use reprise_world::Frozen;

use super::Running;
use crate::candidates::Candidates;

impl Running {
    /// Returns the answer, if the request needs no one else's word.
    pub(super) fn freeze(
        &mut self,
        proof: Proof,
        promise: Promise<(Label, Frozen)>,
        effects: &mut Vec<Effect>,
    ) -> Option<Effect> {
        effects.extend(self.wanted_snapshot.take().map(Effect::discard));
        if proof == Proof::Unproven {
            return Some(promise.keep((self.applied, self.world.freeze())));
        }
        self.wanted_snapshot = Some((Candidates::default(), promise));
        self.offer_snapshot(effects);
        None
    }

    pub(super) fn offer_snapshot(&mut self, effects: &mut Vec<Effect>) {
        let Some((candidates, _)) = &mut self.wanted_snapshot else {
            return;
        };
        let dropped = candidates.add(self.applied, &mut self.world, &self.checks);
        effects.extend(dropped.map(Effect::discard));
        if let Some(proven) = candidates.take_proven(&self.checks)
            && let Some((rest, promise)) = self.wanted_snapshot.take()
        {
            effects.extend([promise.keep(proven), Effect::discard(rest)]);
        }
    }
}
