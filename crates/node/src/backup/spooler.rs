//! Writing to the node's [`Spool`] what a copy that goes on cannot keep for the archive, while the disk has room to
//! spare: the log that overflows from memory, and the snapshot that a new era's life begins with.

use reprise_actor::Archiving;
use reprise_archive::{Spool, Spooled, Stretch, Timeline};
use reprise_snapshot::Snapshot;
use reprise_types::{LogIndex, Moment};

use super::Brief;
use super::gather::Gatherer;
use super::task::ArchiveTask;
use crate::host::context::Context;
use crate::host::requests::HostRequest;

#[derive(Default)]
pub(super) struct Spooler {
    gatherer: Gatherer,
    task: ArchiveTask<Kept>,
    /// Until when it takes nothing, since a job has failed.
    rest_until: Option<Moment>,
}

pub(super) enum Kept {
    /// That life's entries up to here.
    Log(Timeline, LogIndex),
    /// The pieces of a snapshot before this one, or else all of it.
    Snapshot(Option<u32>),
}

pub(super) fn spool_of(context: &Context<'_>) -> Spool {
    Spool::new(context.folder(), context.world)
}

impl Spooler {
    /// Returns what its last job has done.
    pub(super) fn advance(
        &mut self,
        settings: &Archiving,
        context: &mut Context<'_>,
    ) -> Option<Kept> {
        let outcome = self.task.take(context);
        if let Some(outcome) = &outcome {
            // Even a job that has failed may have left a file.
            context.request(HostRequest::Spooled);
            self.rest_until = outcome.is_err().then(|| context.now() + settings.interval);
            self.task.problem = None;
        }
        self.rest_until.take_if(|it| context.has_come(*it));
        outcome?.ok()
    }

    pub(super) fn is_busy(&self) -> bool {
        self.task.is_out()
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
        if after >= last || !self.can_write(0, brief, context) {
            self.gatherer = Gatherer::default();
            return false;
        }
        if let Some(stretch) =
            self.gatherer
                .gather((after, last), brief.copy.log, brief.settings, context)
        {
            let (spool, to) = (spool_of(context), brief.archive.destination());
            let keep = move || {
                spool.keep(&to, Spooled::Overflow, &stretch)?;
                Ok(Kept::Log(to.life, stretch.last()))
            };
            self.task.send_to_disk("spool the log", context, keep);
        }
        true
    }

    /// Goes on taking a snapshot, from this piece. Returns whether it can.
    pub(super) fn take_snapshot(
        &mut self,
        (snapshot, witness): (&Snapshot, &Stretch),
        first: u32,
        brief: &Brief<'_>,
        context: &mut Context<'_>,
    ) -> bool {
        if self.task.is_out() {
            return true;
        }
        if !self.can_write(
            snapshot.disk_bytes() * u64::from(first == 0),
            brief,
            context,
        ) {
            return false;
        }
        let (spool, to) = (spool_of(context), brief.archive.destination());
        let (snapshot, witness) = (snapshot.clone(), witness.clone());
        let (policy, count) = (brief.settings.policy, brief.settings.pieces_per_job);
        let keep = move || {
            spool
                .keep_snapshot(&to, (&snapshot, &witness), policy, first, count)
                .map(Kept::Snapshot)
        };
        self.task.send_to_disk("spool a snapshot", context, keep);
        true
    }

    fn can_write(&self, bytes: u64, brief: &Brief<'_>, context: &Context<'_>) -> bool {
        let needed = brief.settings.spare_disk_bytes.saturating_add(bytes);
        self.rest_until.is_none() && context.host.has_spare_disk(needed)
    }
}
