//! Marking in the archive that a world is closed to players, so that a restore keeps it closed even
//! where no directory lists it.
//!
//! Each voter writes the mark when it finds the world closed, and removes it when it finds it opened.
//! A world that has never been closed asks nothing of the archive.

use reprise_types::Moment;

use super::Brief;
use super::task::ArchiveTask;
use crate::replicator::context::Context;

#[derive(Default)]
pub(super) struct AccessMarker {
    /// Whether this copy last wrote the mark, and has not removed it since.
    is_marked: bool,
    /// Whether a change has been sent that is not known to have taken effect.
    is_in_doubt: bool,
    task: ArchiveTask<bool>,
    rest_until: Option<Moment>,
}

impl AccessMarker {
    pub(super) fn problem(&self) -> Option<&str> {
        self.task.problem.as_deref()
    }

    /// Whether the archive is known to say so.
    pub(super) fn has_recorded(&self, is_closed: bool) -> bool {
        !self.is_in_doubt && self.is_marked == is_closed
    }

    pub(super) fn advance(
        &mut self,
        brief: &Brief<'_>,
        is_closed: bool,
        context: &mut Context<'_>,
    ) {
        match self.task.take(context) {
            None => {}
            Some(Ok(is_marked)) => {
                *self = Self {
                    is_marked,
                    ..Self::default()
                };
            }
            Some(Err(error)) => {
                self.task.fail(&error);
                self.rest_until = Some(context.now() + brief.settings.interval);
            }
        }
        if self.has_recorded(is_closed)
            || self.task.is_out()
            || self.rest_until.is_some_and(|it| !context.has_come(it))
        {
            return;
        }

        self.is_in_doubt = true;
        let archive = brief.archive.clone();
        let job = move || archive.set_closed(is_closed).map(|()| is_closed);
        self.task.send("archive the world's access", context, job);
    }
}
