//! The moments at which a copy must first hand its unsent log to the node.

use reprise_directory as directory;
use reprise_snapshot::Label;
use reprise_types::probe::planted;

use super::WorldCopy;
use crate::backup::{Archiver, Extent, Parting};
use crate::host::context::Context;

impl WorldCopy {
    /// Whether the log may start again from this snapshot, which it does unless it has the snapshot's entry.
    pub(super) fn may_skip_to(&mut self, snapshot: Label, context: &mut Context<'_>) -> bool {
        self.group.log().contains(snapshot.into())
            || planted("snapshot-drops-unsent-log")
            || self.hand_over(Extent::Committed, context)
    }

    /// Whether the copy may take its next step, if that is to give up its log.
    pub(super) fn may_let_go(&mut self, context: &mut Context<'_>) -> bool {
        // A log that has gone on from an old disk is of another history.
        if !self.lifecycle.is_letting_go() || self.is_outgrown {
            return true;
        }
        match directory::is_deleted(context.host.agreed_directory.tables(), context.world) {
            true => {
                planted("deletion-forgives-a-debt") || self.hand_over(Extent::Committed, context)
            }
            false => self.hand_over(Extent::Run, context),
        }
    }

    /// Whether the archiver may go on, which it does in the life of the copy's present era.
    pub(super) fn may_archive(&mut self, context: &mut Context<'_>) -> bool {
        if context.config().archiving.is_none() || planted("era-drops-unsent-log") {
            return true;
        }
        let (archiver, copy) = self.parting();
        let has_left_its_era = archiver.has_left_its_era(&copy);
        // A world that waits for a loss to be accepted hands over at once, so a crash as the era begins costs nothing.
        if has_left_its_era || self.service.is_incomplete() {
            self.hand_over(Extent::Run, context);
        }
        !has_left_its_era
    }

    fn hand_over(&mut self, extent: Extent, context: &mut Context<'_>) -> bool {
        let (archiver, copy) = self.parting();
        archiver.hand_over(&copy, extent, context)
    }

    fn parting(&mut self) -> (&mut Archiver, Parting<'_>) {
        let progress = self.delivery.progress();
        let copy = Parting {
            log: self.group.log(),
            // No archive takes the entry that ends a world.
            commit: match self.fence.has_ended() {
                true => self.fence.limit(self.group.commit()),
                false => self.group.commit(),
            },
            epoch: self.group.epoch(),
            run: progress.index,
            nonce: self.nonce,
            address: &progress.outside.address,
        };
        (&mut self.archiver, copy)
    }
}
