//! Recomputing the state's hashes from its rows, its receipts and its module, now and then.
//!
//! The hash that copies compare is kept up to date by each write, so a bit that flips in a row
//! which no one writes would never change it.
//!
//! Such a row is served until a pass finds it, so every copy that is awake is audited every few seconds. Whether it
//! is being read cannot be told from here: a local query, or a look at the directory, never reaches the replicator.
//! But a pass over a small copy needs little of the promised time. So on a node that is batching, such a copy waits
//! one interval more while it has no players. If one comes meanwhile, the pass is due at once.

use std::mem::take;
use std::time::Duration;

use reprise_actor::{Pending, Progress, ToExecutor};
use reprise_store::KnownLeaves;
use reprise_types::probe::planted;
use reprise_types::{Moment, WorldId};
use reprise_world::Audit;

use crate::host::context::Context;
use crate::limits::{AUDIT_STEP_BYTES, PROMPTLY_AUDITED_BYTES, QUICKLY_AUDITED_BYTES};

#[derive(Default)]
pub(super) struct Auditor {
    step: Step,
    resume_at: Option<Moment>,
    /// When the latest pass began, or else when the state was loaded.
    began_at: Moment,
    /// How long after that the next begins. It is drawn so that worlds fall out of step.
    played_interval: Duration,
    /// What the last pass found.
    known: Vec<KnownLeaves>,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Freezing(Pending<Audit>),
    Reading(Pending<Result<Outcome, String>>, Moment),
    Resting(Box<Audit>),
}

/// How a step ends that finds nothing wrong.
enum Outcome {
    Unfinished(Box<Audit>),
    Finished(Vec<KnownLeaves>),
}

impl Auditor {
    /// Returns what is wrong with the state, if it finds anything.
    pub(super) fn advance(
        &mut self,
        is_urgent: bool,
        progress: &Progress,
        context: &mut Context<'_>,
    ) -> Option<String> {
        let interval = context.tuning().audit_interval;
        if self.resume_at.is_none() {
            self.resume_at = Some(context.now() + context.jitter(interval / 2));
            self.restart_interval(context);
        }
        let due = [self.resume_at, self.next_played_pass(progress, context)];
        if !is_urgent && !context.has_come(due.into_iter().flatten().min()?) {
            return None;
        }
        self.resume_at = Some(context.now());

        self.step = match take(&mut self.step) {
            Step::Idle => {
                let (frozen, promise) = Pending::new(context.world);
                context.tell_executor(ToExecutor::Lend(promise));
                self.restart_interval(context);
                Step::Freezing(frozen)
            }
            Step::Freezing(frozen) => match frozen.take() {
                Some(audit) => read(Box::new(audit), Some(take(&mut self.known)), context),
                None => Step::Freezing(frozen),
            },
            Step::Resting(audit) => read(audit, None, context),
            Step::Reading(result, since) => match result.take() {
                None => Step::Reading(result, since),
                Some(Ok(Outcome::Unfinished(audit))) => {
                    self.resume_at = Some(context.rest_after(since));
                    Step::Resting(audit)
                }
                Some(Ok(Outcome::Finished(known))) => {
                    self.known = known;
                    let rest = (self.began_at + interval).since(context.now());
                    self.resume_at = Some(context.now() + rest);
                    // The next turn sets the alarm for whichever pass is due first.
                    context.again();
                    Step::Idle
                }
                Some(Err(problem)) => return Some(problem),
            },
        };
        None
    }

    fn restart_interval(&mut self, context: &mut Context<'_>) {
        self.began_at = context.now();
        self.played_interval = context.jitter(context.tuning().played_audit_interval);
    }

    /// When the next pass is due, if none is under way.
    fn next_played_pass(&self, progress: &Progress, context: &Context<'_>) -> Option<Moment> {
        if !matches!(self.step, Step::Idle) || planted("audit-played-worlds-seldom") {
            return None;
        }
        let bytes = progress.bytes + progress.receipt_bytes;
        let scale = bytes.max(PROMPTLY_AUDITED_BYTES) as f64 / PROMPTLY_AUDITED_BYTES as f64;
        let mut processes = progress.processes.iter();
        let has_players =
            processes.any(|&(node, _, players)| node == context.config().node && players > 0);
        let may_wait = context.shard.activity.is_batching()
            && context.world != WorldId::DIRECTORY
            && bytes <= QUICKLY_AUDITED_BYTES
            && !has_players;
        let respite = context.tuning().played_audit_interval * u32::from(may_wait);
        Some(self.began_at + self.played_interval.mul_f64(scale) + respite)
    }
}

fn read(mut audit: Box<Audit>, known: Option<Vec<KnownLeaves>>, context: &mut Context<'_>) -> Step {
    let step = move || {
        known.into_iter().for_each(|it| audit.recall(it));
        Ok(match audit.step(AUDIT_STEP_BYTES)? {
            true => Outcome::Finished(audit.into_known()),
            false => Outcome::Unfinished(audit),
        })
    };
    Step::Reading(context.spawn("audit", step), context.now())
}
