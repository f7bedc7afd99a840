//! Keeping in the archive what only the directory knows of a world, so that a restore has it where no directory does.
//!
//! Each voter records its facts when they change, and makes sure of them again whenever it has surveyed the archive.
//! It assumes nothing about what an earlier process left there.

use reprise_archive::Facts;
use reprise_types::Moment;

use super::Brief;
use super::task::ArchiveTask;
use crate::host::context::Context;

#[derive(Default)]
pub(super) struct FactRecorder {
    /// What the archive is known to have, and how many surveys there had been by then.
    recorded: Option<(Facts, u64)>,
    /// What was last sent, and what differed from that before it.
    sent: (Facts, Facts),
    task: ArchiveTask<(Facts, u64)>,
    rest_until: Option<Moment>,
}

impl FactRecorder {
    pub(super) fn problem(&self) -> Option<&str> {
        self.task.problem.as_deref()
    }

    /// Whether the archive is known to say so.
    pub(super) fn has_recorded(&self, facts: &Facts) -> bool {
        self.sent.0 == *facts && (self.recorded.as_ref()).is_some_and(|it| it.0 == *facts)
    }

    /// The same for the settings alone, whatever their stamp.
    pub(super) fn has_settings(&self, facts: &Facts) -> bool {
        let recorded = self.recorded.as_ref().and_then(|it| it.0.settings.as_ref());
        recorded.map(|it| &it.1) == facts.settings.as_ref().map(|it| &it.1)
    }

    /// Has it ask the archive again.
    pub(super) fn doubt(&mut self) {
        self.recorded = None;
    }

    pub(super) fn is_busy(&self) -> bool {
        self.task.is_out()
    }

    pub(super) fn advance(
        &mut self,
        brief: &Brief<'_>,
        facts: &Facts,
        surveys: u64,
        context: &mut Context<'_>,
    ) {
        match self.task.take(context) {
            None => {}
            Some(Ok(recorded)) => {
                self.sent.1 = recorded.0.clone();
                (self.recorded, self.task.problem) = (Some(recorded), None);
            }
            Some(Err(error)) => {
                self.task.fail(&error);
                self.rest_until = Some(context.now() + brief.settings.interval);
            }
        }
        let is_sure = (self.recorded.as_ref()).is_some_and(|it| it.1 == surveys);
        if is_sure && self.has_recorded(facts)
            || self.task.is_out()
            || self.rest_until.is_some_and(|it| !context.has_come(it))
        {
            return;
        }

        if self.sent.0 != *facts {
            self.sent.1 = std::mem::replace(&mut self.sent.0, facts.clone());
        }
        let archive = brief
            .archive
            .clone()
            .sharing(context.host.heartbeats.clone());
        let (facts, earlier) = self.sent.clone();
        // An idle world has nothing to send, and must not be ended if its end could not then be archived.
        let is_about_to_end = brief.copy.is_urgent && facts.deletion.is_none();
        let job = move || {
            is_about_to_end.then(|| archive.probe()).transpose()?;
            archive.record(&facts, &earlier).map(|()| (facts, surveys))
        };
        self.task.send("archive the world's settings", context, job);
    }
}
