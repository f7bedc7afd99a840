//! Running old entries apart from any living copy, to come to a state that is worth a snapshot.
//!
//! It is proven as an executor's is: by a majority's hashes, in the log, at its own position.

use std::panic::{AssertUnwindSafe, catch_unwind};

use reprise_actor::{Process, quarantine_reason, quarantines};
use reprise_snapshot::Label;
use reprise_types::input::Batch;
use reprise_types::membership::Seats;
use reprise_types::{LogIndex, NodeId, whereabouts};
use reprise_wal::Entry;
use reprise_world::{Frozen, Output, World};

use crate::candidates::Candidates;
use crate::{Checks, HashQuorum};

/// A world that is given committed entries, keeps none of them, and tells no one what they did.
pub struct Rerun {
    world: World,
    applied: Label,
    checks: Checks,
    candidates: Candidates,
}

impl Rerun {
    /// `world` stands after the entry in `label`. The `founders` vote until the log names others.
    pub fn new(world: World, label: Label, node: NodeId, founders: Seats) -> Self {
        let hash_quorum = HashQuorum {
            node,
            configuration: label.configuration,
            founders,
        };
        Self {
            world,
            applied: label,
            checks: Checks::new(hash_quorum, None),
            candidates: Candidates::default(),
        }
    }

    /// The last entry that it has run.
    pub fn index(&self) -> LogIndex {
        self.applied.index
    }

    /// Runs the next entries, until a majority confirms a state at entry `first` or later. After an
    /// error it must be dropped.
    pub fn run(
        &mut self,
        entries: &[Entry],
        first: LogIndex,
        process: &Process,
    ) -> Result<Option<(Label, Frozen)>, String> {
        let quarantines = quarantines(process.crash_record.aborts(), self.applied.world);
        for entry in entries {
            (self.applied.index.0, self.applied.epoch) = (self.index().0 + 1, entry.epoch);
            let index = self.index();
            if let Some(&place) = quarantines.iter().find(|it| it.entry == index) {
                return Err(quarantine_reason(place));
            }
            // A poison input must not be held against the living copy, which may be past it.
            whereabouts::enter(self.applied.world, index);
            let applied = catch_unwind(AssertUnwindSafe(|| self.apply(entry, process)));
            whereabouts::leave();
            (applied.unwrap_or_else(|_| Err("it trips a fault in the server".to_owned())))
                .map_err(|problem| format!("entry {index} cannot be run: {problem}"))?;

            if index >= first {
                (self.candidates).add(self.applied, &mut self.world, &self.checks);
                if let Some(proven) = self.candidates.take_proven(&self.checks) {
                    return Ok(Some(proven));
                }
            }
        }
        Ok(None)
    }

    fn apply(&mut self, entry: &Entry, process: &Process) -> Result<(), String> {
        if entry.data.is_empty() {
            return Ok(());
        }
        let batch = Batch::from_entry(&entry.data).map_err(|it| it.to_string())?;
        let (mut done, mut output) = (0, Output::default());
        while !(self
            .world
            .apply_part(&batch, &mut done, &mut output, |_| {}))
        .map_err(|it| it.to_string())?
        {
            output.clear();
        }
        if !process.config.can_run(self.world.revision()) {
            return Err(format!("it begins revision {}", self.world.revision()));
        }
        for check in batch.checks {
            (self.checks.apply(check, self.applied.index, &self.world))
                .map_err(|it| it.to_string())?;
        }
        self.applied.configuration = self.checks.configuration();
        Ok(())
    }
}
