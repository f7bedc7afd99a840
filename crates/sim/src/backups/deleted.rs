//! What the archive of a deleted world must have.

use reprise_directory as directory;
use reprise_past::Reach;
use reprise_types::probe::reached;

use crate::checks::{Checked, Promise, require};
use crate::simulation::Simulation;

impl Simulation {
    /// All that a client has seen, unless the deletion was forced or a rewind has given that up.
    pub(super) fn audit_deleted_worlds(&self) -> Checked {
        let Some(backups) = &self.backups else {
            return Ok(());
        };
        for (world, realm) in self.checker.worlds() {
            let history = &self.checker.histories[realm];
            let is_owed = history.is_played()
                && directory::is_deleted(self.directory(), world)
                && !self.fleet.deletions.was_forced(world)
                && !self.checker.ledger.is_forfeit(world)
                && !self.has_successor(realm);
            if !is_owed {
                continue;
            }
            reached("sim: the archive of a deleted world is audited");
            let archive = backups.archive_of(history);
            let reach = archive.and_then(|it| Reach::of(&it).ok()?.pop());
            let through = reach.map(|it| it.through.0.min(history.entries()));
            let archived = history.position_after(reprise_types::LogIndex(through.unwrap_or(0)));
            require!(
                Promise::Backup,
                archived >= history.seen,
                "the archive of the deleted {} reaches position {archived}, and a client has seen {}",
                history.name,
                history.seen
            );
        }
        Ok(())
    }
}
