//! Driving an upgrade: each copy compiles the module on another thread and says so in the log, and
//! then the primary logs one step after another until the world has switched.
//!
//! None of this bears on safety. A copy that meets the first step unprepared compiles on the spot.

use reprise_actor::{Pending, Progress, Tuning};
use reprise_limits::Retry;
use reprise_replication::Group;
use reprise_types::input::Input;
use reprise_types::probe::reached;
use reprise_types::upgrade::{Stage, Standing};
use reprise_types::{Epoch, LogIndex, Moment, Position};
use reprise_world::Candidate;

use super::intake::{Intake, stamp};
use crate::commit::cap::room_for_upgrade;
use crate::host::context::Context;
use crate::limits::RECOUNT_TIMEOUTS;

/// This copy's part in the upgrade that is under way.
pub(crate) struct Upgrade {
    began: Position,
    /// Until when the primary waits for other copies to compile it.
    compile_by: Moment,
    compiling: Pending<Box<dyn Send>>,
    /// Keeps the module compiled.
    compiled: Option<Box<dyn Send>>,
    /// When to say so again, if that is not seen in the log.
    telling: Retry,
    /// The primary's last step, and when the next may follow it.
    stepped: (Epoch, LogIndex),
    step_at: Moment,
    room: UpgradeMemory,
}

#[derive(Default)]
struct UpgradeMemory {
    /// The least room that the nodes have had for it lately. What they say is a little old, and so leaves out
    /// what has been converted since.
    bytes: Option<u64>,
    /// Since when it has needed more.
    short_since: Option<Moment>,
}

impl UpgradeMemory {
    /// When to count it again, if the upgrade is short of it. With no steps for a while, what the nodes say is exact.
    fn recount_at(&mut self, is_short: bool, tuning: &Tuning, now: Moment) -> Option<Moment> {
        self.short_since = is_short.then(|| self.short_since.unwrap_or(now));
        Some(self.short_since? + tuning.peer_timeout * RECOUNT_TIMEOUTS)
    }

    /// What the next step may have, given what the nodes say now.
    fn for_step(&mut self, latest: Option<u64>) -> Option<u64> {
        let kept = self.bytes.filter(|_| self.short_since.is_none());
        (self.bytes, self.short_since) = (kept.into_iter().chain(latest).min(), None);
        self.bytes
    }
}

impl Upgrade {
    /// Begins, continues or ends this copy's part, as the executor's progress requires.
    pub(crate) fn advance(
        own: &mut Option<Self>,
        progress: &Progress,
        (group, intake): (&mut Group, &mut Intake),
        context: &mut Context<'_>,
    ) {
        let Some((standing, candidate)) = &progress.upgrade else {
            return *own = None;
        };
        own.take_if(|own| own.began != standing.began);
        let own = own.get_or_insert_with(|| Self::new(standing.began, candidate.clone(), context));

        own.compiled = own.compiled.take().or_else(|| own.compiling.take());
        own.tell(standing, intake, context);
        let may_lead = group.is_primary() && !progress.checks.is_disputed;
        if may_lead && own.are_all_ready(standing, group, context) {
            own.step(progress, group, context);
        }
    }

    fn new(began: Position, candidate: Candidate, context: &mut Context<'_>) -> Self {
        let runtime = context.host.process.runtime.clone();
        Self {
            began,
            compile_by: context.now()
                + context.tuning().compile_timeout
                + candidate.time_to_compile(),
            compiling: context.spawn("compile", move || {
                Box::new(candidate.compile(&runtime)) as _
            }),
            compiled: None,
            telling: Retry::default(),
            stepped: Default::default(),
            step_at: context.now(),
            room: UpgradeMemory::default(),
        }
    }

    fn tell(&mut self, standing: &Standing, intake: &mut Intake, context: &mut Context<'_>) {
        let (upgrade, node) = (self.began, context.config().node);
        let is_owed = matches!(&standing.stage, Stage::Compiling(nodes) if !nodes.contains(&node));
        if is_owed
            && self.compiled.is_some()
            && self.telling.fire(context.tuning().input_retry, context)
        {
            intake.add(vec![Input::Compiled { upgrade, node }.into()], Vec::new());
        }
    }

    /// A copy that is out of reach has no players to stall, and a stopped one would never be ready.
    fn are_all_ready(&self, standing: &Standing, group: &Group, context: &mut Context<'_>) -> bool {
        let Stage::Compiling(ready) = &standing.stage else {
            return true;
        };
        let own = context.config().node;
        let is_awaited =
            |node| !ready.contains(&node) && (node == own || context.host.peers.is_up(node));
        if !group.copies().any(is_awaited) {
            return true;
        }
        let is_tired = context.has_come(self.compile_by);
        if is_tired {
            reached("node: an upgrade goes ahead without a copy that has not compiled it");
        }
        is_tired && self.compiled.is_some()
    }

    fn step(&mut self, progress: &Progress, group: &mut Group, context: &mut Context<'_>) {
        if self.stepped.0 != group.epoch() {
            self.stepped = (group.epoch(), group.last_index());
        }
        if progress.index < self.stepped.1 || !context.has_come(self.step_at) {
            return;
        }
        let is_short = progress.is_upgrade_short_of_room;
        let recount_at = self
            .room
            .recount_at(is_short, context.tuning(), context.now());
        if recount_at.is_some_and(|it| !context.has_come(it)) {
            return;
        }

        // It has an entry to itself, so that views can be brought up to the very eve of the switch.
        let (upgrade, budget_us) = (self.began, context.tuning().slice_us);
        let step = match self.room.for_step(room_for_upgrade(progress, context)) {
            Some(room_bytes) => Input::UpgradeWithin {
                upgrade,
                budget_us,
                // Not every copy has indexes of visible rows, so the world cannot count them itself.
                room_bytes: room_bytes.saturating_sub(progress.draft_partial_index_reserve),
            },
            None => Input::Upgrade { upgrade, budget_us },
        };
        if group.propose(stamp(vec![step], Vec::new(), context)) {
            self.stepped.1 = group.last_index();
        }
        self.step_at = context.wake_after(context.tuning().slice_interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upgrade_keeps_to_the_least_room_of_any_step_until_that_is_counted_again() {
        let (mut room, tuning) = (UpgradeMemory::default(), Tuning::default());
        let said = [None, Some(10), Some(1), Some(u64::MAX), None];
        let given = said.map(|it| {
            assert_eq!(room.recount_at(false, &tuning, Moment(0)), None);
            room.for_step(it)
        });
        assert_eq!(given, [None, Some(10), Some(1), Some(1), Some(1)]);

        let due = room.recount_at(true, &tuning, Moment(0)).unwrap();
        assert!(due > Moment(0) + tuning.peer_timeout);
        assert_eq!(room.recount_at(true, &tuning, due), Some(due));
        assert_eq!([5, 9].map(|it| room.for_step(Some(it))), [Some(5); 2]);
    }
}
