//! Recomputing the state's hashes from its rows, its receipts and its module, now and then.
//!
//! The hash that copies compare is kept up to date by each write, so a bit that flips in a row
//! which no one writes would never change it.

use reprise_actor::{Pending, ToExecutor};
use reprise_types::Moment;
use reprise_world::Audit;

use crate::limits::AUDIT_STEP_BYTES;
use crate::replicator::context::Context;

#[derive(Default)]
pub(super) struct Auditor {
    step: Step,
    resume_at: Option<Moment>,
    /// When the present pass began.
    began_at: Moment,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Freezing(Pending<Audit>),
    Reading(Pending<Result<Option<Box<Audit>>, String>>, Moment),
    Resting(Box<Audit>),
}

impl Auditor {
    /// Returns what is wrong with the state, if it finds anything.
    pub(super) fn advance(&mut self, is_urgent: bool, context: &mut Context<'_>) -> Option<String> {
        let interval = context.tuning().audit_interval;
        let resume_at = *self
            .resume_at
            .get_or_insert_with(|| context.now() + context.jitter(interval / 2));
        if !is_urgent && !context.has_come(resume_at) {
            return None;
        }
        self.resume_at = Some(context.now());

        self.step = match std::mem::take(&mut self.step) {
            Step::Idle => {
                let (frozen, promise) = Pending::new(context.world);
                context.tell_executor(ToExecutor::Lend(promise));
                self.began_at = context.now();
                Step::Freezing(frozen)
            }
            Step::Freezing(frozen) => match frozen.take() {
                Some(audit) => read(Box::new(audit), context),
                None => Step::Freezing(frozen),
            },
            Step::Resting(audit) => read(audit, context),
            Step::Reading(result, since) => match result.take() {
                None => Step::Reading(result, since),
                Some(Ok(Some(audit))) => {
                    self.resume_at = Some(context.rest_after(since));
                    Step::Resting(audit)
                }
                Some(Ok(None)) => {
                    let rest = (self.began_at + interval).since(context.now());
                    self.resume_at = Some(context.wake_after(rest));
                    Step::Idle
                }
                Some(Err(problem)) => return Some(problem),
            },
        };
        None
    }
}

fn read(mut audit: Box<Audit>, context: &mut Context<'_>) -> Step {
    let step = move || Ok((!audit.step(AUDIT_STEP_BYTES)?).then_some(audit));
    Step::Reading(context.spawn("audit", step), context.now())
}
