//! Moving the log that waits for the archive from memory to the copy's [`Spool`], while the disk has room to spare.
//!
//! The spool is emptied before any world lacks that room. Otherwise each thorough [look](super::look) sends it.

use reprise_actor::Archiving;
use reprise_archive::{Spool, Timeline};
use reprise_types::{LogIndex, Moment};

use super::Brief;
use super::gather::Gatherer;
use super::task::ArchiveTask;
use crate::host::context::Context;

#[derive(Default)]
pub(super) struct Spooler {
    gatherer: Gatherer,
    task: ArchiveTask<Change>,
    /// Until when it takes nothing, since a job has failed.
    rest_until: Option<Moment>,
    /// Whether the spool is known to be empty. An earlier process may have left one.
    is_empty: bool,
}

pub(super) enum Change {
    /// It has that life's entries up to here.
    Kept(Timeline, LogIndex),
    /// It has been emptied, and had the entries up to here.
    Cleared(Option<LogIndex>),
}

pub(crate) fn spool_of(context: &Context<'_>) -> Spool {
    Spool::new(context.folder(), context.world)
}

impl Spooler {
    /// Returns what its last job has done.
    pub(super) fn advance(
        &mut self,
        settings: &Archiving,
        context: &mut Context<'_>,
    ) -> Option<Change> {
        let outcome = self.task.take(context);
        if let Some(outcome) = &outcome {
            self.is_empty = matches!(outcome, Ok(Change::Cleared(_)));
            self.rest_until = outcome.is_err().then(|| context.now() + settings.interval);
            self.task.problem = None;
        }
        self.rest_until.take_if(|it| context.has_come(*it));
        if !self.is_empty
            && !self.task.is_out()
            && self.rest_until.is_none()
            && !has_room(settings.spare_disk_bytes / 2, context)
        {
            let spool = spool_of(context);
            let clear = move || spool.clear().map(Change::Cleared);
            self.task.send_to_disk("empty the spool", context, clear);
        }
        outcome?.ok()
    }

    /// Goes on taking the entries in `(after, last]`. Returns whether it can.
    pub(super) fn take(
        &mut self,
        (after, last): (LogIndex, LogIndex),
        brief: &Brief<'_>,
        context: &mut Context<'_>,
    ) -> bool {
        if self.task.is_out() {
            return self.task.problem.is_none();
        }
        if after >= last
            || self.rest_until.is_some()
            || !has_room(brief.settings.spare_disk_bytes, context)
        {
            self.gatherer = Gatherer::default();
            return false;
        }
        if let Some(stretch) = self.gatherer.gather((after, last), brief, context) {
            let (spool, life) = (spool_of(context), brief.archive.life());
            let keep = move || {
                spool
                    .keep(life, &stretch)
                    .map(|()| Change::Kept(life, stretch.last()))
            };
            self.task.send_to_disk("spool the log", context, keep);
        }
        true
    }
}

fn has_room(bytes: u64, context: &Context<'_>) -> bool {
    let spare_bytes = context.host.fullness.spare_disk_bytes;
    !context.host.writes.is_full() && spare_bytes.unwrap_or(u64::MAX) > bytes
}
