//! What a copy is doing, in one word. Only a [steady](Phase::Steady) copy takes [short turns](super::short_turn).
//!
//! The phase is read from the copy's parts, and is not stored in them, because several can hold at once: a fenced
//! copy may also be asleep. The first that holds, in the order of the variants, is the copy's phase.

use reprise_types::membership::EntryId;
use reprise_types::{Epoch, NodeId, WorldId};

use super::WorldCopy;
use crate::host::context::Context;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// It is the copy of the directory, whose every entry may concern the whole node.
    Directory,
    /// The cluster has two histories, which stops the process for as long as it lasts.
    ClusterSplit,
    /// It has no part in its world: it has yet to be made, or is being dropped or made again.
    Absent,
    /// Its own world has two histories.
    WorldSplit,
    /// Its world's end is committed.
    Ended,
    /// It is the primary, and has been asked for its world's end.
    Ending,
    /// Its world is fenced for a rewind, or held for a restore.
    Fenced,
    /// It is falling asleep, asleep or waking.
    Sleeping,
    /// The copies' hashes disagree.
    Disputed,
    /// It does not serve, knows of no primary, or waits for its disk to take what it has fetched.
    Recovering,
    /// It serves, and nothing is out of the ordinary.
    Steady(Leadership),
}

/// What a routine event can change that a steady copy's other parts must hear of without delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Leadership {
    epoch: Epoch,
    primary: NodeId,
    configuration: EntryId,
}

impl Phase {
    /// Whether one review can find a copy in this phase, and the next in `next`.
    pub(super) fn may_become(self, next: Self) -> bool {
        match (self, next) {
            (Self::Directory | Self::ClusterSplit, _) | (_, Self::Directory) => self == next,
            // A copy that has just been made has yet to load a state and to hear from a primary.
            (Self::Absent, Self::Steady(_)) => false,
            // A copy is dropped before it forgets an end.
            (Self::Ended, Self::Steady(_) | Self::Ending) => false,
            (Self::Steady(before), Self::Steady(after)) => {
                before.epoch < after.epoch
                    || before.epoch == after.epoch && before.primary == after.primary
            }
            _ => true,
        }
    }
}

impl WorldCopy {
    pub(super) fn phase(&self, context: &Context<'_>) -> Phase {
        let is_ready = self.is_serving() && !self.state_manager.awaits_flush();
        match self.group.primary() {
            _ if context.world == WorldId::DIRECTORY => Phase::Directory,
            _ if context.host.has_rival => Phase::ClusterSplit,
            _ if !self.is_held() => Phase::Absent,
            _ if self.is_split(context) => Phase::WorldSplit,
            _ if self.fence.has_ended() => Phase::Ended,
            _ if self.finisher.is_asked() => Phase::Ending,
            _ if self.fence.is_up() || self.fence.hold().is_some() => Phase::Fenced,
            _ if self.sleep.is_resting() || self.sleep.is_drowsy() => Phase::Sleeping,
            _ if self.delivery.progress().checks.is_disputed => Phase::Disputed,
            Some(primary) if is_ready => Phase::Steady(Leadership {
                epoch: self.group.epoch(),
                primary,
                configuration: self.group.configuration().at,
            }),
            _ => Phase::Recovering,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn steady(epoch: u64, primary: u64) -> Phase {
        Phase::Steady(Leadership {
            epoch: Epoch(epoch),
            primary: NodeId(primary),
            configuration: EntryId::default(),
        })
    }

    #[test]
    fn a_steady_copy_changes_its_primary_only_with_a_later_epoch() {
        let after = [steady(2, 1), steady(3, 2), steady(2, 2), steady(1, 1)];

        assert_eq!(
            after.map(|it| steady(2, 1).may_become(it)),
            [true, true, false, false]
        );
    }
}
