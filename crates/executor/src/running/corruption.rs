//! The executor's part in keeping a flipped bit from doing lasting harm.

use reprise_actor::{Effect, Fault, FromExecutor, Promise};
use reprise_types::LogIndex;
use reprise_types::input::{Batch, Input};
use reprise_types::whereabouts;
use reprise_wal::{CORRUPT_ENTRY, Entry};
use reprise_world::Audit;

use super::Running;
use super::catalog_versions::is_step_of_upgrade;

impl Running {
    pub(super) fn check_seal(&self, entry: &Entry) -> Result<(), Fault> {
        if entry.is_intact() {
            return Ok(());
        }
        // No input is to blame.
        whereabouts::leave();
        Err(Fault {
            reason: CORRUPT_ENTRY.to_owned(),
            ..self.fault(CORRUPT_ENTRY)
        })
    }

    /// Begins an audit of the world, and of each view actor's mirror.
    pub(super) fn lend(&self, promise: Promise<Audit>, effects: &mut Vec<Effect>) -> Effect {
        self.renew_mirrors(effects);
        promise.keep(self.world.audit())
    }

    /// Tells them what they must know before the next entry, which holds this batch, is run.
    pub(super) fn warn_view_actors(&mut self, batch: &Batch, effects: &mut Vec<Effect>) {
        // After a switch there would be nothing to compare a mirror with.
        if is_step_of_upgrade(batch) {
            self.renew_mirrors(effects);
        }
        if batch
            .inputs
            .iter()
            .any(|it| matches!(it, Input::InvalidateViews))
        {
            self.announce(effects);
            self.tell_view_actors(effects, || FromExecutor::InvalidateViews);
            self.checks
                .on_invalidate_views(LogIndex(self.applied.index.0 + 1));
        }
    }

    /// All that has been run must have been announced.
    fn renew_mirrors(&self, effects: &mut Vec<Effect>) {
        let tables = || FromExecutor::Tables(self.world.tables().clone());
        self.tell_view_actors(effects, tables);
    }
}
