//! What the node must know of a copy in order to pace its work.

use reprise_actor::{Proposal, ToReplicator};
use reprise_directory as directory;
use reprise_types::{NodeId, Position, WorldId};

use super::WorldCopy;
use crate::host::Host;
use crate::host::context::Context;
use crate::host::requests::HostRequest;

/// Whether anyone has used a world since it was made, or last slept. Making it is no use, and nor is upkeep.
#[derive(Default)]
pub(super) struct Audience {
    is_present: bool,
    /// The world's position at the last review, if it was served and had its module.
    position: Option<Position>,
}

impl Audience {
    pub(super) fn on_use(&mut self) {
        self.is_present = true;
    }

    pub(super) fn is_present(&self) -> bool {
        self.is_present
    }
}

impl WorldCopy {
    /// Whether players may be waiting for it. They wait for a new match, the directory, templates and receivers of
    /// messages too.
    pub(crate) fn is_played(&self, world: WorldId, host: &Host) -> bool {
        let tables = host.directory.tables();
        let is_awaited =
            || world == WorldId::DIRECTORY || directory::match_of(tables, world).is_some();
        !self.sleep.is_idle() && (self.audience.is_present || is_awaited())
            || host.receivers.contains_key(&world)
            || directory::template(tables, world).is_some()
    }

    /// Every node has the directory, so its voters watch only each other, which their pings see to.
    pub(super) fn watch_voters(&self, context: &mut Context<'_>) {
        if context.world != WorldId::DIRECTORY && self.is_held() && !self.sleep.is_asleep() {
            context.request(HostRequest::WatchVoters(self.configuration().voters));
        }
    }

    /// A copy that no client reaches knows of them only by what it runs.
    pub(super) fn review_audience(&mut self) {
        let (progress, is_serving) = (self.delivery.progress(), self.is_serving());
        let position = (is_serving && progress.is_published).then_some(progress.position);
        let before = std::mem::replace(&mut self.audience.position, position);
        let has_moved = before.is_some_and(|it| it < progress.last_use);
        self.audience.is_present |= has_moved || is_serving && !progress.processes.is_empty();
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
