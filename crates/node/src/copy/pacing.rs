//! What the node must know of a copy in order to pace its work.

use reprise_actor::{Proposal, ToReplicator};
use reprise_directory as directory;
use reprise_types::{Position, WorldId};

use super::WorldCopy;
use crate::host::Host;
use crate::host::context::Context;

impl WorldCopy {
    /// Whether players may be waiting for it. They wait for the directory, templates and receivers of messages too.
    pub(crate) fn is_played(&self, world: WorldId, host: &Host) -> bool {
        !self.sleep.is_idle()
            || host.receivers.contains_key(&world)
            || directory::template(host.directory.tables(), world).is_some()
    }

    /// For the copy of the directory: proposes the node's news, and follows it until it has been run or lost.
    pub(crate) fn propose_batch(&mut self, batch: Vec<Proposal>, context: &mut Context<'_>) {
        self.on_local(ToReplicator::Propose(batch), context);
        self.intake.follow_inputs();
    }

    pub(crate) fn has_batch_under_way(&self) -> bool {
        self.intake.is_following()
    }

    pub(crate) fn executed_position(&self) -> Position {
        self.delivery.progress().position
    }
}
