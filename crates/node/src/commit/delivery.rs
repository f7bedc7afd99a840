//! Committed entries on their way to the executor, and how far behind it is.

use std::collections::VecDeque;

use reprise_actor::{Divergence, Effect, ExecutorEvent, Progress, State, StateGeneration};
use reprise_replication::{Group, Log};
use reprise_snapshot::{Proof, Snapshot};
use reprise_types::{LogIndex, Moment, Revision};
use reprise_world::World;

use crate::host::context::Context;
use crate::limits::{MAX_DELIVERY_BYTES, MAX_UNEXECUTED_ENTRIES};

#[derive(Default)]
pub(crate) struct Delivery {
    /// The entry that the state was restored at.
    origin: LogIndex,
    delivered: LogIndex,
    progress: Progress,
    /// The last entry of each delivery that has not been run, and when it was made.
    unexecuted: VecDeque<(LogIndex, Moment)>,
    /// Whether it has ever had a module, and run all that it was given. Until then it is replaying, or compiling.
    has_caught_up: bool,
    /// Whether the executor has a state, which is then that of `progress.generation`.
    is_running: bool,
}

impl Delivery {
    /// Hands over what is committed, whether or not this node's own disk has it yet: it is durable
    /// on the primary and a replica, which is all that promise 1 asks.
    pub(crate) fn deliver(&mut self, log: &Log, commit: LogIndex, context: &mut Context<'_>) {
        let through = commit.min(LogIndex(self.progress.index.0 + MAX_UNEXECUTED_ENTRIES));
        while self.is_running() && self.delivered < through {
            let first = LogIndex(self.delivered.0 + 1);
            let entries = log.between(self.delivered, through, MAX_DELIVERY_BYTES);
            let entries: Vec<_> = entries.cloned().collect();

            self.delivered.0 += entries.len() as u64;
            self.unexecuted.push_back((self.delivered, context.now()));
            let at = context.now();
            let event = ExecutorEvent::Committed { first, entries, at };
            context.effects.push(Effect::Executor(context.world, event));
        }
    }

    pub(crate) fn on_executed(&mut self, progress: Progress) {
        if self.is_current(progress.generation) {
            while self
                .unexecuted
                .pop_front_if(|(index, _)| *index <= progress.index)
                .is_some()
            {}
            self.has_caught_up |=
                progress.index > self.origin && progress.is_published && self.unexecuted.is_empty();
            self.progress = progress;
        }
    }

    /// Gives the executor a world, which is either empty or from `snapshot`.
    pub(crate) fn restore(
        &mut self,
        world: Box<World>,
        snapshot: Option<&Snapshot>,
        suspicion: Option<Divergence>,
        context: &mut Context<'_>,
    ) {
        let at = snapshot.map(Snapshot::label);
        let (index, epoch) = at.map(|at| (at.index, at.epoch)).unwrap_or_default();
        let generation = self.progress.generation.next();
        *self = Self {
            origin: index,
            delivered: index,
            progress: Progress {
                generation,
                revision: world.revision(),
                ..Progress::default()
            },
            unexecuted: VecDeque::new(),
            has_caught_up: false,
            is_running: true,
        };
        let state = Box::new(State {
            generation,
            world,
            index,
            epoch,
            configuration: at.map(|at| at.configuration).unwrap_or_default(),
            is_proven: snapshot.is_some_and(|it| it.proof() == Proof::Proven),
            voters: context.configuration.voters,
            suspicion,
        });
        context.effects.push(Effect::Executor(
            context.world,
            ExecutorEvent::Restore(state),
        ));
    }

    pub(crate) fn retire(&mut self, context: &mut Context<'_>) {
        let progress = Progress {
            generation: self.progress.generation,
            ..Progress::default()
        };
        *self = Self {
            progress,
            ..Self::default()
        };
        context
            .effects
            .push(Effect::Executor(context.world, ExecutorEvent::Retire));
    }

    pub(crate) fn is_running(&self) -> bool {
        self.is_running
    }

    /// Whether the executor has taken up the state that it was last given.
    pub(crate) fn has_answered(&self) -> bool {
        self.is_running && self.progress.index > LogIndex(0)
    }

    pub(crate) fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    pub(crate) fn is_current(&self, generation: StateGeneration) -> bool {
        self.is_running && generation == self.progress.generation
    }

    pub(crate) fn revision(&self) -> Option<Revision> {
        self.is_running.then_some(self.progress.revision)
    }

    pub(crate) fn delivered(&self) -> LogIndex {
        self.delivered
    }

    /// The progress of a state that has run all that earlier primaries logged. One that is still being loaded or
    /// replayed says nothing of what the world lacks.
    pub(crate) fn inherited(&self, group: &Group) -> Option<&Progress> {
        let entry = group.log().at(self.progress.index)?;
        (self.is_running && entry.epoch == group.epoch()).then_some(&self.progress)
    }

    pub(crate) fn progress(&self) -> &Progress {
        &self.progress
    }

    /// How many entries wait for an executor that has finished replaying.
    pub(crate) fn fresh_backlog(&self) -> u64 {
        let backlog = self.delivered.0.saturating_sub(self.progress.index.0);
        if self.has_caught_up { backlog } else { 0 }
    }

    /// When the oldest work that the executor has not done was given to it.
    pub(crate) fn behind_since(&self) -> Option<Moment> {
        self.unexecuted.front().map(|&(_, at)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn running() -> Delivery {
        Delivery {
            is_running: true,
            ..Delivery::default()
        }
    }

    /// What counts of the backlog, once so much has been run and so much delivered.
    fn backlog(delivery: &mut Delivery, executed: u64, is_published: bool, delivered: u64) -> u64 {
        delivery.on_executed(Progress {
            index: LogIndex(executed),
            is_published,
            ..Progress::default()
        });
        delivery.delivered = LogIndex(delivered);
        (delivery.unexecuted).push_back((delivery.delivered, Moment(0)));
        delivery.fresh_backlog()
    }

    #[test]
    fn what_piles_up_behind_the_compile_of_a_first_module_is_no_sign_of_overload() {
        let it = &mut running();

        assert_eq!(backlog(it, 2, false, 1000), 0, "it is compiling");
        assert_eq!(backlog(it, 10, true, 1100), 0, "it is making up for that");
        assert_eq!(backlog(it, 1100, true, 1500), 400);
    }

    /// Its catalog version counts no publish.
    #[test]
    fn a_copy_whose_module_came_with_its_snapshot_can_be_swamped() {
        let it = &mut running();
        it.origin = LogIndex(1000);

        assert_eq!(backlog(it, 1000, true, 1100), 0, "it is replaying");
        assert_eq!(backlog(it, 1100, true, 1500), 400);
    }
}
