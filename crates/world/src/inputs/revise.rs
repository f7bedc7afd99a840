//! Going on to a later revision.

use reprise_sandbox::HostFault;
use reprise_types::probe::{planted, reached};
use reprise_types::{Features, Pledge, Revision};

use crate::World;
use reprise_directory as directory;

impl World {
    /// The revision that the next input runs under.
    pub fn revision(&self) -> Revision {
        self.clock.revision
    }

    /// The same world under the newest rules, for one that follows no log.
    pub fn at_newest_revision(mut self) -> Self {
        self.clock.revision = Revision::NEWEST;
        self
    }

    /// After a fault, [`World::revision`] is the one that this binary does not know.
    pub(super) fn revise(&mut self, pledges: &[Pledge]) -> Result<(), HostFault> {
        if self.game.is_directory() && !self.has_heard_every_node(pledges) {
            reached("world: a node has joined since the pledges were gathered");
            return Ok(());
        }
        let (before, may_be_fork) = (self.revision(), self.may_be_fork());
        self.clock.revision = Revision::common_to(pledges).max(before);
        if may_be_fork && Features::at(self.revision()).knows_provenance {
            self.game.outside_mut().lineage.may_be_fork = true;
        }
        self.game.allow_for_indexes(before, self.clock.revision);
        self.game.begin_recording_forms(before, self.clock.revision);
        known(self.revision()).map(drop)
    }

    /// The primary gathers pledges by a listing that may be old.
    fn has_heard_every_node(&self, pledges: &[Pledge]) -> bool {
        let has_pledged = |node| pledges.iter().any(|pledge| pledge.node == node);
        directory::nodes(self.tables()).all(|row| has_pledged(row.id))
            || planted("revise-without-the-absent")
    }
}

/// A newer binary may know the revision, so this is no outcome.
pub(crate) fn known(revision: Revision) -> Result<Revision, HostFault> {
    match revision <= Revision::NEWEST {
        true => Ok(revision),
        false => Err(HostFault::unknown_revision(revision)),
    }
}
