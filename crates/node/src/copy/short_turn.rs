//! Appending, committing and executing do not review a copy's other parts.
//!
//! After such a *routine* event, a copy that is steady takes a short turn, which only moves inputs into the
//! log and committed entries to the executor. A full turn, the *review*, follows a little later, and serves for
//! all the short turns before it. It follows at once if the copy's [`Phase`] has changed, or its executor has fallen
//! behind. On a node that is batching it follows much later if the world has only been [played](super::progress).
//!
//! A turn that only follows a commit brings no input, and is shorter still. While the copy [cruises](super::express),
//! appends, acknowledgements and flushes need no turn.

use std::time::Duration;

use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};

use super::WorldCopy;
use super::phase::Phase;
use crate::commit::apply_lag::has_fallen_behind;
use crate::host::activity::LastCount;
use crate::host::context::Context;
use crate::host::requests::HostRequest;

/// How long a review may follow a short turn by, and how long while the node is batching.
const REVIEW_DELAY: Duration = Duration::from_millis(5);
const BATCHING_REVIEW_DELAY: Duration = Duration::from_millis(100);
/// The same if it will find nothing new, in `Tuning::check_interval`s.
const CALM_REVIEW_INTERVALS: u32 = 2;

#[derive(Default)]
pub(super) struct Turns {
    /// As of the last review, once there has been one.
    phase: Option<Phase>,
    /// Whether the next turn must be a review, whatever the phase.
    is_review_wanted: bool,
    review_at: Option<Moment>,
    /// Whether the last review found nothing that the next must soon look at again, and no news has come since.
    is_calm: bool,
    /// Whether it found the executor behind, and so has set the alarms for that.
    was_behind: bool,
    /// When the parts that move inputs next need a turn.
    inputs_due_at: Option<Moment>,
    /// When the node's activity last counted this world.
    last_count: LastCount,
    /// How much was committed at the end of the last turn.
    counted: Option<LogIndex>,
}

/// How a turn has left a copy.
#[derive(Clone, Copy)]
pub(crate) struct TurnEnd {
    pub is_review: bool,
    pub alarm: Option<Moment>,
    pub awaits_flush: bool,
    pub is_played_sleeper: bool,
    /// Whether it is steady and played, so that a worker may take its routine events and turns.
    pub suits_a_worker: bool,
}

impl Turns {
    /// Makes the next turn a full one.
    pub(super) fn want_review(&mut self) {
        self.is_review_wanted = true;
    }

    /// Has the next turn be followed by a review without the longest delay.
    pub(super) fn want_review_soon(&mut self) {
        self.is_calm = false;
    }

    /// As of the last review.
    pub(super) fn was_steady(&self) -> bool {
        matches!(self.phase, Some(Phase::Steady(_))) && !self.is_review_wanted
    }

    fn on_review(&mut self, phase: Phase, alarm: Option<Moment>) {
        let last = self.phase.replace(phase);
        debug_assert!(
            last.is_none_or(|it| it.may_become(phase)),
            "a copy has gone from {last:?} to {phase:?}"
        );
        (self.is_review_wanted, self.review_at) = (false, alarm);
    }

    /// Something other than Raft has news, so the next turn must move inputs.
    pub(super) fn want_inputs_moved(&mut self, now: Moment) {
        self.inputs_due_at = Some(now);
    }
}

impl WorldCopy {
    /// `is_routine` says that nothing but routine events and alarms have happened since the last turn.
    pub(crate) fn take_turn(&mut self, is_routine: bool, context: &mut Context<'_>) -> TurnEnd {
        let is_review = !(is_routine && self.take_short_turn(context));
        if is_review {
            // A copy that takes no part moves no inputs, and must not be woken to do so for ever.
            self.turns.inputs_due_at = None;
            self.group.want_raft();
            self.advance(context);
            let phase = self.phase(context);
            self.turns.on_review(phase, context.alarm);
            self.review_express(phase, context);
            self.turns.was_behind = has_fallen_behind(&self.delivery, context);
            self.turns.is_calm = !self.turns.was_behind && self.is_calm(context);
        }
        context.alarm = context
            .alarm
            .into_iter()
            .chain(self.turns.inputs_due_at)
            .min();
        debug_assert!(
            context.alarm.is_none_or(|it| it >= context.now()),
            "an alarm has outlived the turn that it asked for"
        );
        let commit = self.group.commit();
        let counted = self.turns.counted.replace(commit).unwrap_or(commit);
        let entries = commit.0.saturating_sub(counted.0);
        let messages = self.delivery.progress().outside.news();
        (context.shard.activity).count(entries, messages, &mut self.turns.last_count);
        let is_played = self.is_played(context.world, &context.host);
        if is_review && is_played {
            self.watch_voters(context);
        }
        context.request(HostRequest::EndTurn {
            is_review,
            is_played,
        });
        TurnEnd {
            is_review,
            alarm: context.alarm,
            awaits_flush: self.awaits_flush(),
            is_played_sleeper: is_played && self.sleeps_soundly(),
            suits_a_worker: is_played
                && !context.needs_an_answer
                && matches!(self.turns.phase, Some(Phase::Steady(_))),
        }
    }

    /// Returns whether that is enough.
    fn take_short_turn(&mut self, context: &mut Context<'_>) -> bool {
        let is_review_due = self.turns.review_at.is_some_and(|it| it <= context.now());
        if is_review_due || !self.is_still_steady(context) {
            return false;
        }
        reached("node: a copy takes a short turn");
        if self
            .turns
            .inputs_due_at
            .is_some_and(|it| it <= context.now())
            || self.reads.has_waiting()
        {
            self.move_inputs(context);
        } else {
            self.group.advance(context);
        }
        self.fence.review(&self.group);
        if !self.is_still_steady(context) {
            return false;
        }
        self.execute(context);
        if has_fallen_behind(&self.delivery, context) && !self.turns.was_behind {
            return false;
        }

        let latest = context.now() + self.review_delay(context);
        let due = self.turns.review_at.map_or(latest, |it| it.min(latest));
        self.turns.review_at = Some(due);
        !context.has_come(due)
    }

    /// Whether it was steady, and its next review is as near as a short turn would make it.
    pub(super) fn expects_a_review(&self, context: &Context<'_>) -> bool {
        let latest = context.now() + self.review_delay(context);
        self.turns.was_steady() && self.turns.review_at.is_some_and(|it| it <= latest)
    }

    fn review_delay(&self, context: &Context<'_>) -> Duration {
        let tuning = context.tuning();
        if !context.shard.activity.is_batching() {
            return REVIEW_DELAY;
        } else if !self.turns.is_calm {
            return BATCHING_REVIEW_DELAY;
        }
        // Only a review renews the node's watch on the other voters.
        (tuning.check_interval * CALM_REVIEW_INTERVALS).min(tuning.node_lost / 2)
    }

    /// Whether no part waits to see more of the log committed or agreed, as a move or the archive's next round would.
    fn is_calm(&self, context: &Context<'_>) -> bool {
        self.group.is_cruising()
            && self.delivery.progress().is_published
            && self.moves.is_settled()
            && !self.archiver.awaits_entries()
            && !self.removed_copies.has_uncleared()
            && !context.host.is_leaving
    }

    /// Runs the parts that move inputs, and Raft. Their alarms are kept apart, since they need no review.
    pub(super) fn move_inputs(&mut self, context: &mut Context<'_>) {
        let alarm = context.alarm.take();
        self.replicate(context);
        self.turns.inputs_due_at = std::mem::replace(&mut context.alarm, alarm);
    }

    fn is_still_steady(&self, context: &Context<'_>) -> bool {
        self.turns.was_steady() && self.turns.phase == Some(self.phase(context))
    }
}
