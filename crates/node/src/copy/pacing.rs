//! What the node must know of a copy in order to pace its work.

use reprise_actor::{Proposal, ToReplicator};
use reprise_directory as directory;
use reprise_types::{Moment, NodeId, Position, WorldId};

use super::WorldCopy;
use crate::host::Host;
use crate::host::context::Context;
use crate::host::requests::HostRequest;
use crate::limits::RECENT_USE;

/// Whether anyone has used a world since it was made, or last slept. Making it is no use, and nor is upkeep.
#[derive(Default)]
pub(super) struct Audience {
    is_present: bool,
    /// Whether it has players now, or has lately been used. That cannot lapse while the copy does not serve.
    is_recent: bool,
    /// When that lapses. The first review after each use sets it.
    recent_until: Option<Moment>,
    /// The world's position at the last review, if it was served and had its module.
    position: Option<Position>,
}

impl Audience {
    pub(super) fn on_use(&mut self) {
        (self.is_present, self.is_recent, self.recent_until) = (true, true, None);
    }

    /// The world was awake when the node stopped.
    pub(super) fn presume(&mut self) {
        self.is_present = true;
    }

    fn on_served(&mut self, has_players: bool, context: &mut Context<'_>) {
        if has_players {
            self.on_use();
        } else if self.is_recent {
            let until = *self.recent_until.get_or_insert(context.now() + RECENT_USE);
            self.is_recent = !context.has_come(until);
        }
    }

    pub(super) fn is_present(&self) -> bool {
        self.is_present
    }
}

impl WorldCopy {
    /// Whether players may be waiting for it. They wait for a new match, the directory, templates and receivers of
    /// messages too.
    pub(crate) fn is_played(&self, world: WorldId, host: &Host) -> bool {
        self.is_waited_for(self.audience.is_present, world, host)
    }

    /// The same, but only if that is so at present. Such worlds go first when a fault gives work to all.
    pub(crate) fn is_in_play(&self, world: WorldId, host: &Host) -> bool {
        self.is_waited_for(self.audience.is_recent, world, host)
    }

    /// Its log shows that the world was in play when the node stopped.
    pub(crate) fn on_last_played(&mut self) {
        if !self.sleep.is_asleep() {
            self.audience.on_use();
        }
    }

    fn is_waited_for(&self, has_audience: bool, world: WorldId, host: &Host) -> bool {
        let tables = host.directory.tables();
        let is_awaited =
            || world == WorldId::DIRECTORY || directory::match_of(tables, world).is_some();
        !self.sleep.is_idle() && (has_audience || is_awaited())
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
    pub(super) fn review_audience(&mut self, context: &mut Context<'_>) {
        let (progress, is_serving) = (self.delivery.progress(), self.is_serving());
        let position = (is_serving && progress.is_published).then_some(progress.position);
        let before = std::mem::replace(&mut self.audience.position, position);
        let has_moved = before.is_some_and(|it| it < progress.last_use);
        let audience = &mut self.audience;
        if has_moved {
            audience.on_use();
        }
        if is_serving {
            audience.on_served(!progress.processes.is_empty(), context);
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::with_context;

    #[test]
    fn a_world_stays_in_play_only_while_it_has_players_or_is_used() {
        with_context(|context| {
            let mut audience = Audience::default();
            let mut is_recent_later = |audience: &mut Audience, has_players| {
                context.clocks.steady = context.now() + RECENT_USE;
                audience.on_served(has_players, context);
                audience.is_recent
            };

            let seen = [true, true, false, false].map(|it| is_recent_later(&mut audience, it));
            assert_eq!(seen, [true, true, true, false]);
            assert!(audience.is_present());

            audience.on_use();
            assert!(is_recent_later(&mut audience, false));
        });
    }
}
