//! Letting go of a state that is not doubted, to have the memory to [make a snapshot again](super::archive_replay).
//!
//! That state may be the world's only one. **So it goes only once its own snapshot has just been read back,** and is
//! loaded again as soon as the attempt fails, or the world could go on without it.

use reprise_actor::{Pending, Report};
use reprise_replication::Host;
use reprise_snapshot::{Check, SnapshotError};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Position};

use super::need::Need;
use super::restore::Restore;
use super::{Sources, StateManager};
use crate::commit::delivery::Delivery;
use crate::host::context::Context;

const REASON: &str = "a peer needs a snapshot, and there is no memory to make one beside the state";

#[derive(Default)]
pub(super) enum GivingWay {
    #[default]
    No,
    /// The state's own snapshot, of this entry, is being read.
    Checking(Deadlock, LogIndex, Pending<Result<(), SnapshotError>>),
    Given(Deadlock),
}

/// What must change for the world to go on by other means.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Deadlock {
    commit: LogIndex,
    is_third_lost: bool,
}

impl Deadlock {
    fn of(sources: Sources<'_>, context: &Context<'_>) -> Self {
        Self {
            commit: sources.commit,
            is_third_lost: context.other_voters().any(|it| context.is_lost(it)),
        }
    }
}

impl StateManager {
    pub(super) fn has_given_way(&self) -> bool {
        matches!(self.giving_way, GivingWay::Given(_))
    }

    /// The world cannot go on, and there is no room for a second state.
    pub(super) fn begin_to_give_way(&mut self, sources: Sources<'_>, context: &mut Context<'_>) {
        let Some(own) = self.snapshot_store.unproven().cloned() else {
            return self.saver.want_unproven(LogIndex(1));
        };
        if matches!(self.giving_way, GivingWay::No) {
            let (index, folder) = (own.label().index, context.folder());
            let check = context.spawn("check a snapshot", || Check::run(folder, own).map(drop));
            self.giving_way = GivingWay::Checking(Deadlock::of(sources, context), index, check);
        }
    }

    pub(super) fn review_giving_way(
        &mut self,
        has_failed: bool,
        sources: Sources<'_>,
        delivery: &mut Delivery,
        context: &mut Context<'_>,
    ) {
        match &self.giving_way {
            GivingWay::No => {}
            &GivingWay::Checking(deadlock, index, ref check) => {
                let Some(checked) = check.take() else { return };
                self.giving_way = GivingWay::No;
                let is_still_due = deadlock == Deadlock::of(sources, context)
                    && self.snapshot_store.cannot_lend()
                    && self.snapshot_store.unproven().map(|it| it.label().index) == Some(index);
                match checked {
                    Err(error) => {
                        self.on_damaged(index, &error, context);
                        self.saver.want_unproven(LogIndex(1));
                    }
                    Ok(()) if is_still_due && !self.archive_fetch.is_writing() => {
                        reached("node: a copy lets go of its state to make a snapshot again");
                        let (world, reason) = (context.world, REASON.to_owned());
                        context.report(Report::Rebuilding { world, reason });
                        self.archive_fetch.reset(sources.log.base().index);
                        self.rebuild(Need::astray_after(Position(0)), delivery, context);
                        self.giving_way = GivingWay::Given(deadlock);
                    }
                    Ok(()) => {}
                }
            }
            GivingWay::Given(_) if self.restore.is_none() => self.giving_way = GivingWay::No,
            &GivingWay::Given(deadlock) => {
                let is_over = has_failed || deadlock != Deadlock::of(sources, context);
                if is_over
                    && self
                        .restore
                        .as_ref()
                        .is_some_and(Restore::is_fetching_entries)
                {
                    self.rebuild(Need::ANY, delivery, context);
                }
            }
        }
    }
}
