//! Answering the replicator's request for a state to write as a snapshot, or to copy to a match.

use reprise_actor::limits::MAX_TEMPLATE_BYTES;
use reprise_actor::{Effect, Promise};
use reprise_snapshot::{Label, Proof};
use reprise_types::input::Action;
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

    /// A match has its template's quota, if that has one of its own.
    pub(super) fn template(&self) -> Result<Vec<Action>, String> {
        let room = self.world.room();
        if room.used_bytes > MAX_TEMPLATE_BYTES {
            return Err(format!(
                "it has over {} MiB of rows and indexes",
                MAX_TEMPLATE_BYTES >> 20
            ));
        }
        let steps = self
            .world
            .template(self.process.config.tuning.message_bytes)
            .ok_or("it has no module")?;
        // An earlier attempt may have left the match a quota that the template no longer has.
        let own = room
            .quota_bytes
            .filter(|&it| Some(it) != self.world.default_quota_bytes());
        Ok([Action::SetQuota(own)]
            .into_iter()
            .chain(steps.map(Action::Restore))
            .collect())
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
