//! After an accepted loss the directory must raise its counters and revoke its tokens before it does anything else.

use reprise_directory::calls;
use reprise_types::input::{Action, Batch, Input};
use reprise_types::{NodeId, WorldId};
use reprise_wal::RecordBody;

use super::Ledger;
use crate::checks::Promise::Revocation;
use crate::checks::{Checked, require};

impl Ledger {
    pub(crate) fn has_begun_an_era(&self) -> bool {
        !self.begun_eras.is_empty()
    }

    pub(super) fn begins_era_first(
        &mut self,
        node: NodeId,
        world: WorldId,
        body: &RecordBody,
    ) -> Checked {
        let (WorldId::DIRECTORY, RecordBody::Entries { entries, .. }) = (world, body) else {
            return Ok(());
        };
        for entry in entries {
            let era = entry.epoch.0 >> 32;
            if era > 0
                && !self.begun_eras.contains(&era)
                && let Ok(batch) = Batch::from_entry(&entry.data)
                && let Some(first) = batch.inputs.first()
            {
                let beginning = Action::Invoke(calls::begin_era(era as u32));
                require!(
                    Revocation,
                    matches!(first, Input::Keyed(it) if it.action == beginning),
                    "node {node} logs {first:?} before the directory has begun era {era}"
                );
                self.begun_eras.insert(era);
            }
        }
        Ok(())
    }
}
