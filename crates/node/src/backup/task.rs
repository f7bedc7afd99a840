//! One job at a time that goes to the archive, and what went wrong with the last.

use reprise_actor::{Effect, Pending};
use reprise_archive::ArchiveError;
use reprise_types::Moment;
use reprise_types::probe::reached;

use crate::host::context::Context;
use crate::limits::ARCHIVE_TIMEOUT;

pub(super) type Outcome<T> = Result<T, ArchiveError>;

pub(super) struct ArchiveTask<T> {
    job: Option<(Pending<Outcome<T>>, Moment)>,
    pub problem: Option<String>,
}

impl<T> Default for ArchiveTask<T> {
    fn default() -> Self {
        Self {
            job: None,
            problem: None,
        }
    }
}

impl<T: Send + 'static> ArchiveTask<T> {
    pub(super) fn is_out(&self) -> bool {
        self.job.is_some()
    }

    pub(super) fn send(
        &mut self,
        name: &'static str,
        context: &mut Context<'_>,
        work: impl FnOnce() -> Outcome<T> + Send + 'static,
    ) {
        let (pending, promise) = Pending::new(context.world);
        (context.effects).push(Effect::remote_job(name, move || promise.keep(work())));
        self.job = Some((pending, context.wake_after(ARCHIVE_TIMEOUT)));
    }

    /// The same for one that stays on this machine, and so must not queue behind an archive that hangs.
    pub(super) fn send_to_disk(
        &mut self,
        name: &'static str,
        context: &mut Context<'_>,
        work: impl FnOnce() -> Outcome<T> + Send + 'static,
    ) {
        let pending = context.spawn(name, work);
        self.job = Some((pending, context.wake_after(ARCHIVE_TIMEOUT)));
    }

    /// The job's outcome, once. A job that hangs is waited for, lest they pile up, but is a problem.
    pub(super) fn take(&mut self, context: &mut Context<'_>) -> Option<Outcome<T>> {
        let (pending, overdue_at) = self.job.as_ref()?;
        let outcome = pending.take();
        if outcome.is_some() {
            self.job = None;
        } else if context.has_come(*overdue_at) && self.problem.is_none() {
            self.problem = Some(format!("no answer has come in {ARCHIVE_TIMEOUT:?}"));
        }
        outcome
    }

    pub(super) fn fail(&mut self, error: &ArchiveError) {
        reached("node: the archive fails");
        self.problem = Some(error.to_string());
    }
}
