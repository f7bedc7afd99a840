//! What the node must know of a copy in order to pace its work.

use reprise_actor::{Proposal, ToReplicator};
use reprise_directory as directory;
use reprise_types::{NodeId, Position, WorldId};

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

    /// Whether a peer's coming or going can matter to it while it sleeps.
    pub(crate) fn has_to_do_with(&self, peer: NodeId, world: WorldId, host: &Host) -> bool {
        self.configuration().names(peer)
            || self.last_primary == Some(peer)
            || self.group.copies().any(|it| it == peer)
            || directory::copy(host.directory.tables(), world, peer).is_some()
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
