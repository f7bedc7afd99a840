//! Appending, committing and executing do not review a copy's other parts.
//!
//! After such a *routine* event, a copy that is serving takes a short turn, which only moves inputs into the
//! log and committed entries to the executor. A full turn, the *review*, follows a little later, and serves for
//! all the short turns before it. It follows at once if the copy's [`Standing`] has changed.
//!
//! Most short turns are shorter still. An append, an acknowledgement or a flush brings no input, so only Raft runs.

use std::time::Duration;

use reprise_types::membership::EntryId;
use reprise_types::probe::reached;
use reprise_types::{Epoch, Moment, NodeId, WorldId};

use super::WorldCopy;
use crate::host::activity::LastCount;
use crate::host::context::Context;

/// How long a review may follow a short turn by, and how long while the node is batching.
const REVIEW_DELAY: Duration = Duration::from_millis(5);
const BATCHING_REVIEW_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Turns {
    /// As of the last review, unless the next turn must be one.
    standing: Option<Standing>,
    review_at: Option<Moment>,
    /// When the parts that move inputs next need a turn.
    inputs_due_at: Option<Moment>,
    /// When the node's activity last counted this world.
    last_count: LastCount,
}

/// What a routine event can change that the other parts must hear of without delay.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Standing {
    epoch: Epoch,
    primary: NodeId,
    configuration: EntryId,
}

impl Turns {
    /// Makes the next turn a full one.
    pub(super) fn want_review(&mut self) {
        self.standing = None;
    }

    /// Something other than Raft has news, so the next turn must move inputs.
    pub(super) fn want_inputs_moved(&mut self, now: Moment) {
        self.inputs_due_at = Some(now);
    }
}

impl WorldCopy {
    /// `is_routine` says that nothing but routine events and alarms have happened since the last turn.
    /// Returns whether the turn was a review.
    pub(crate) fn take_turn(&mut self, is_routine: bool, context: &mut Context<'_>) -> bool {
        let commit = self.group.commit();
        let is_review = !(is_routine && self.take_short_turn(context));
        if is_review {
            // A copy that takes no part moves no inputs, and must not be woken to do so for ever.
            self.turns.inputs_due_at = None;
            self.advance(context);
            self.turns.standing = self.standing(context);
            self.turns.review_at = context.alarm;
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
        let entries = self.group.commit().0.saturating_sub(commit.0);
        let messages = self.delivery.progress().outside.news();
        (context.shard.activity).count(entries, messages, &mut self.turns.last_count);
        let is_played = self.is_played(context.world, &context.host);
        (context.shard.news).end_turn(context.world, is_review, is_played);
        is_review
    }

    /// Returns whether that is enough.
    fn take_short_turn(&mut self, context: &mut Context<'_>) -> bool {
        let is_review_due = self.turns.review_at.is_some_and(|it| it <= context.now());
        if is_review_due || !self.stands_as_before(context) {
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
        if !self.stands_as_before(context) {
            return false;
        }
        self.execute(context);

        let latest = context.now()
            + match context.shard.activity.is_batching() {
                true => BATCHING_REVIEW_DELAY,
                false => REVIEW_DELAY,
            };
        let due = self.turns.review_at.map_or(latest, |it| it.min(latest));
        self.turns.review_at = Some(due);
        !context.has_come(due)
    }

    /// Runs the parts that move inputs, and Raft. Their alarms are kept apart, since they need no review.
    pub(super) fn move_inputs(&mut self, context: &mut Context<'_>) {
        let alarm = context.alarm.take();
        self.replicate(context);
        self.turns.inputs_due_at = std::mem::replace(&mut context.alarm, alarm);
    }

    fn stands_as_before(&self, context: &Context<'_>) -> bool {
        self.turns.standing.is_some() && self.turns.standing == self.standing(context)
    }

    /// `None` if anything is out of the ordinary. Every turn is then a full one.
    fn standing(&self, context: &Context<'_>) -> Option<Standing> {
        let is_ordinary = context.world != WorldId::DIRECTORY
            && self.is_serving()
            && !self.sleep.is_resting()
            && !self.sleep.is_drowsy()
            && self.is_held()
            && !self.is_split(context)
            && !self.fence.is_up()
            && !self.fence.has_ended()
            && self.fence.hold().is_none()
            && !self.finisher.is_asked()
            && !self.state_manager.awaits_flush()
            && !self.delivery.progress().checks.is_disputed;
        Some(Standing {
            epoch: self.group.epoch(),
            primary: self.group.primary().filter(|_| is_ordinary)?,
            configuration: self.group.configuration().at,
        })
    }
}
