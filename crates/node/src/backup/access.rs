//! Marking in the archive that a world is closed to players or has been deleted, so that a restore keeps it so even
//! where no directory lists it.
//!
//! Each voter writes the mark when it finds the world closed, and removes it when it finds it opened.
//! It marks a deletion once the world's end is committed. Any other world asks nothing of the archive.

use reprise_archive::AccessMark;
use reprise_types::Moment;

use super::Brief;
use super::task::ArchiveTask;
use crate::host::context::Context;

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
    pub(super) fn has_recorded(&self, is_set: bool) -> bool {
        !self.is_in_doubt && self.is_marked == is_set
    }

    pub(super) fn advance(
        &mut self,
        brief: &Brief<'_>,
        mark: AccessMark,
        is_set: bool,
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
        if self.has_recorded(is_set)
            || self.task.is_out()
            || self.rest_until.is_some_and(|it| !context.has_come(it))
        {
            return;
        }

        self.is_in_doubt = true;
        let archive = brief.archive.clone();
        let job = move || archive.set_mark(mark, is_set).map(|()| is_set);
        self.task.send("archive the world's access", context, job);
    }
}
